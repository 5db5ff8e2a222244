package history

import (
	"runtime"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// The manual's bound on memory rests on this estimate.
func TestALoadedShardTakesNoMoreThanItsEstimate(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, cards())
	job := c.job(series("e", 20_000, 1, noon-hour))
	defer job.end()
	_, err := job.prepare(t.Context(), selection{period: codec.Period{To: noon}})
	c.must(err)
	key, _ := c.codec.Key("card", []string{"c1"})
	s := &shard{job: job, number: c.codec.ShardOfKey(key)}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	updates, err := job.spool.load(s.number, &job.rows)
	c.must(err)
	updates = job.rows.dropRepeats(updates)
	unsent, err := s.findNew(t.Context(), job.ledgers[s.number], updates, false)
	c.must(err)
	runtime.ReadMemStats(&after)
	if took, estimate := int64(after.TotalAlloc-before.TotalAlloc), job.spool.loadedSize(s.number); len(unsent) != 20_000 || took > estimate {
		t.Errorf("%d updates took %d bytes, and the estimate is %d", len(unsent), took, estimate)
	}
}
