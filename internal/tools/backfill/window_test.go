package backfill

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnUnansweredChunkHoldsBackTheOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, codec.NewestRules, cards())
		job := c.job(series("e", 20_000, 1, noon-hour))
		const room = 2
		unanswered := job.window.enter()
		for range windowChunks - 1 - room {
			job.window.leave(job.window.enter())
		}
		var commands atomic.Int64
		c.onSubmit = func() { commands.Add(1) }
		go func() {
			if report, err := job.Import(t.Context(), Import{}); err != nil || report.Saved != 20_000 {
				t.Errorf("the import gave %+v, %v", report.Summary, err)
			}
		}()
		synctest.Wait()
		if sent := commands.Load(); sent != room {
			t.Errorf("%d chunks were sent, and the window had room for %d", sent, room)
		}
		job.window.leave(unanswered)
		synctest.Wait()
		if commands.Load() <= room {
			t.Error("the answer released no chunk")
		}
	})
}
