package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

// One consumer that reads all of these records flags the stream after about 30 of the renamed ones.
func TestKnownARenamedFieldIsNoticedThroughRestarts(t *testing.T) {
	bug := knownbug.Open(t, "a-rename-is-missed-past-its-bound")
	s := startStreamed(t)
	var got lately.Answer
	sent := 0
	for _, batch := range []struct {
		records int
		name    string
	}{{10_100, "amount"}, {6000, "amt"}, {6000, "amt"}} {
		s.sendMany(batch.records, func(i int) string {
			return fmt.Sprintf(`{"id":"e%d","time":NOW,"type":"payment","outcome":"ok","card_id":"c0",%q:1}`, sent+i, batch.name)
		})
		sent += batch.records
		consumer, produced := s.consume(), time.Now()
		eventually(t, "the stream to catch up", streamTimeout, func() bool {
			asked := time.Now()
			got = s.spendOf(0)
			return got.Served.StreamLag > 0 && asked.Add(-got.Served.StreamLag).After(produced)
		})
		s.interrupt(consumer)
	}
	if got.Complete && got.Value != int64(sent) {
		bug.Errorf("after 12,000 records with amt for amount, the sum is %d of %d, and complete", got.Value, sent)
	}
}
