package backfill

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
	updates, err := job.spool.load(s.number, &job.rows, new(loadBuffer))
	c.must(err)
	updates = job.rows.dropRepeats(updates)
	verdicts, err := s.compareAgain(t.Context(), job.ledgers[s.number], new(note), updates, 0)
	c.must(err)
	unsent, _ := job.findNew(job.ledgers[s.number], updates, verdicts)
	runtime.ReadMemStats(&after)
	if took, estimate := int64(after.TotalAlloc-before.TotalAlloc), job.spool.loadedSize(s.number); len(unsent) != 20_000 || took > estimate {
		t.Errorf("%d updates took %d bytes, and the estimate is %d", len(unsent), took, estimate)
	}
}

// Each shard has one command in flight, so an import's speed depends on how many shards fit in its memory.
func TestAShardThatIsSendingLeavesMostOfItsMemoryToOthers(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, cards())
	job := c.job(series("e", 20_000, 1, noon-hour))
	key, _ := c.codec.Key("card", []string{"c1"})
	commands := 0
	c.onSubmit = func() {
		commands++
		rest := loadedBytes - job.spool.loadedSize(c.codec.ShardOfKey(key))/2
		if !job.memory.TryAcquire(rest) {
			t.Errorf("command %d left while its shard had more than half of the memory that it took to load", commands)
			return
		}
		job.memory.Release(rest)
	}
	report, err := job.Import(t.Context(), Import{})
	if err != nil || report.Saved != 20_000 || commands < 2 {
		t.Fatalf("%d commands gave %+v, %v", commands, report.Summary, err)
	}
	if !job.memory.TryAcquire(loadedBytes) {
		t.Error("some memory is still reserved")
	}
}

func TestAnImportThatIsOvertakenLoadsItsShardAgain(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, cards())
	commands := 0
	c.onSubmit = func() {
		commands++
		if commands == 2 {
			c.load(series("other", 10, 1, noon-3*hour), Import{UniqueIDs: true, Disjoint: true})
		}
	}
	c.load(series("e", 20_000, 1, noon-hour), Import{UniqueIDs: true})
	c.want("c1", "n", day, 20_010)
}
