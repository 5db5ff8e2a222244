package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

// A device stands for the merchant. Updates cost so much that the sale's events alone fill the nodes.
func TestKnownASaleWhoseEventsFillTheNodesFailsOtherChecks(t *testing.T) {
	skipIfShort(t)
	bug := knownbug.Open(t, "a-merchants-sale-loses-its-events")
	tellOnce(t, oneCore.with(func(s *shape) { s.applyPerUpdate *= 3 }), func(s *story) {
		v, sale := s.newService(20), &crowd{story: s, isBot: true}
		v.offer(0.1, 0)
		s.run(time.Second / 2)
		v.offer(0.7, 0)
		for range 4 {
			sale.callers = append(sale.callers, s.callers.add(client.Config{MaxPendingBytes: 128 << 20}))
		}
		sale.payAtDevice("sale", func() string { return fmt.Sprint("buyer", sale.sent) })
		sale.start(16_000)
		s.run(time.Second)
		sent, failed := v.payments.sent, v.payments.failed()
		s.run(3 * time.Second / 2)
		sale.perSecond = 0
		if sent, failed = v.payments.sent-sent, v.payments.failed()-failed; failed > sent/1000 {
			bug.Errorf("%d of %d ordinary checks failed", failed, sent)
		}
		v.offer(0, 0)
		s.until("the sale's events", func() bool { return sale.unsaved() == 0 })
	})
}
