package ship

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
)

// failingReads fails the reads of the objects whose names have a suffix.
type failingReads struct {
	*memoryBucket
	suffix string
}

func (b failingReads) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.HasSuffix(name, b.suffix) {
		return nil, io.ErrClosedPipe
	}
	return b.memoryBucket.Get(ctx, name)
}

func TestAStandbyKeepsAShardUntilItHasAllOfTheNextCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 1, time.Hour, 1<<20)
		w.work(5 * time.Second)
		w.setLinks(refuses, 0, 1, 2)
		synctest.Wait()
		standby, flaky := w.newSink(), archive.New(failingReads{w.bucket, "-000001"}, archive.Key{}, "memory")
		f := must(follow.OpenSource(t.Context(), flaky, follow.Newest, func(error) {})).Follower(standby)
		must(0, f.CatchUp(t.Context()))
		before := w.held(standby, 0)

		// The log goes on after a gap, and the checkpoint that closes it has two files.
		w.work(time.Second)
		w.locked(func() { w.checkpoint(0) })
		timeline := flaky.TimelineOf(w.m)
		next, _, err := timeline.PutChanges(t.Context(), func(out io.Writer, beginFile func(uint64) bool) error {
			saved := w.shards[0].saved
			must(out.Write(saved[:len(saved)-1]))
			beginFile(1)
			_, err := out.Write(saved[len(saved)-1:])
			return err
		})
		var segment archive.Segment
		segment.Reset("")
		segment.Add(0, must(next, err).At)
		must(0, timeline.PutSegment(t.Context(), archive.LogWriter{Node: 1}, time.Now().UnixMilli(), segment))

		if err := f.CatchUp(t.Context()); !errors.Is(err, io.ErrClosedPipe) || w.held(standby, 0) != before {
			t.Errorf("after %v, the standby has %d of its %d entries", err, w.held(standby, 0), before)
		}
		if must(0, w.source(follow.Newest).Follower(standby).CatchUp(t.Context())); w.held(standby, 0) != int(next.At.Index) {
			t.Errorf("the archive works again, and the standby has %d of %d entries", w.held(standby, 0), next.At.Index)
		}
	})
}
