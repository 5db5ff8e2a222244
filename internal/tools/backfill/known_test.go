package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
)

// wantOrFlag reports a complete answer about the last day that isn't the true one.
func (c *cluster) wantOrFlag(bug testing.TB, entity, key, object string, want int64) {
	bug.Helper()
	if got := c.ask(api.Question{Entity: entity, Key: key, Object: object, Window: 24 * time.Hour}); got.Complete && got.Value != want {
		bug.Errorf("%s.%s of %s is %d of %d, and complete", entity, object, key, got.Value, want)
	}
}

func TestAnObjectOnAYoungTypeLacksNoEventThatWasStampedAhead(t *testing.T) {
	c := start(t)
	var file []payment
	for i := range 6 { // so that some device is on another shard than the card
		file = append(file, payment{id: fmt.Sprint(i), time: noon + 50*second, card: "c1", device: fmt.Sprint("d", i), amount: 100})
	}
	c.live(file...)
	c.evolve(cards(devices))
	c.pass(5 * second)
	c.evolve(cards(strings.Replace(devices, "objects: {", "objects: {spend: {counter: {sum: amount}, keep: 24h, bucket: 1s}, ", 1)))
	c.pass(62 * second)
	c.must(c.fill(file, Fill{Objects: []string{"device.uses", "device.spend"}}))
	for _, p := range file {
		c.wantOrFlag(t, "device", p.device, "uses", 1)
		c.wantOrFlag(t, "device", p.device, "spend", 100)
	}
}

func TestKnownAnUnwatchedElectionCutsUnreadRecords(t *testing.T) {
	s := steadyStream(t, 1000)
	s.appendPayments(0, 10)
	s.catchUp()
	s.appendPayments(0, 20)
	s.truncateAt(&s.logs[0], 10)
	s.catchUp()
	bug := knownbug.Open(t, "an-unwatched-election-cuts-unread-records")
	if got := s.ask(api.Question{Entity: "card", Key: "c1", Object: "count", Window: 5 * time.Hour}); got.Complete && got.Value != 30 {
		bug.Errorf("the count is %d of 30, and complete", got.Value)
	}
}
