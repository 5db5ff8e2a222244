package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
)

// A virtual machine may lose most of its CPU for a moment. Its node then refuses writes, as it would in an overload.
func TestAPassingStallShedsNothing(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const payloadBytes, perSecond = 1000, 1500
	const usual, stalled = 100 * time.Nanosecond, 3 * time.Microsecond
	for _, clients := range []int{2, 200} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.applyPerByte = usual }), func(s *story) {
				w := s.newWriters(clients, payloadBytes)
				w.start(perSecond)
				s.run(time.Second / 2)
				s.applyPerByte = stalled
				s.run(time.Second / 2)
				s.applyPerByte = usual
				s.run(time.Second)
				w.perSecond = 0
				s.run(promised)
				s.expect(s.stats["refused: write_backlog"] > 0, "the stall caused no refusal")
				s.expect(w.served == w.sent, "%d of %d events were saved, and %d shed", w.served, w.sent, w.shed)
			})
		})
	}
}
