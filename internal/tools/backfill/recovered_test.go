package backfill

import (
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/wire/codec"
)

// recoverAtCommand takes the shard of c1 back to its present state, just before a job's nth command of a kind.
func (c *cluster) recoverAtCommand(kind codec.Kind, n int) {
	shard := c.shardOf("c1")
	old := pagesOf(c.copies[shard][0])
	c.onCommand = func(command []byte) {
		if codec.KindOf(command) != kind {
			return
		}
		if n--; n == 0 {
			c.recoverFrom(shard, old)
		}
	}
}

// closeRecoverysGap vouches, and repairs the minutes around noon, which had no events.
func (c *cluster) closeRecoverysGap() {
	c.vouch()
	c.pass(20 * minute)
	_, err := c.jobOn(csvOf(nil), Options{Force: true}).Repair(c.t.Context(), repairOf(codec.Period{From: noon - 10*minute, To: noon + 10*minute}))
	c.must(err)
}

func TestAJobThatMeetsARecoveryFailsAndCanBeRunAgain(t *testing.T) {
	file := series("p", manyRows, 100, noon-hour)
	t.Run("an import", func(t *testing.T) {
		c, first := start(t), series("first", 1, 0, noon-2*hour)
		c.load(first, Import{})
		c.recoverAtCommand(codec.KindImport, 2)
		if _, err := c.job(file).Import(t.Context(), Import{}); !errors.Is(err, job.ErrRecovered) {
			t.Fatalf("got %v", err)
		}
		c.load(file, Import{})
		c.closeRecoverysGap()
		c.want("c1", "n", day, 1+manyRows)
	})
	t.Run("a fill", func(t *testing.T) {
		c, fill := start(t), Fill{Objects: []string{"card.extra"}}
		c.load(file, Import{})
		c.evolve(cards(extra))
		c.recoverAtCommand(codec.KindImport, 2)
		if err := c.fill(file, fill); !errors.Is(err, job.ErrRecovered) {
			t.Fatalf("got %v", err)
		}
		c.must(c.fill(file, fill))
		c.closeRecoverysGap()
		c.want("c1", "extra", day, manyRows)
	})
}
