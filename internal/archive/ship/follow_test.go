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
	"github.com/latelydb/lately/internal/archive/bucket/buckettest"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// failingReads fails the reads of the objects whose names have a suffix.
type failingReads struct {
	*buckettest.Memory
	suffix string
}

func (b failingReads) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.HasSuffix(name, b.suffix) {
		return nil, io.ErrClosedPipe
	}
	return b.Memory.Get(ctx, name)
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

// putHistory writes a new archive with the shard's checkpoint on disk, and one run of empty entries with these stamps.
func (w *world) putHistory(after int, stamps ...int64) *follow.Source {
	a := archive.New(buckettest.NewMemory(), archive.Key{}, "memory")
	timeline, ctx, now := a.TimelineOf(w.m), w.t.Context(), time.Now().UnixMilli()
	must(timeline.PutCatalog(ctx, &archive.Catalog{Map: w.m}, 1, now))
	_, _, err := timeline.PutCheckpoint(ctx, func(out io.Writer) error {
		_, err := out.Write(w.shards[0].saved)
		return err
	})
	var run []byte
	for _, stamp := range must(stamps, err) {
		run = codec.AppendStamped(run, stamp, nil)
	}
	var segment archive.Segment
	segment.Reset("")
	segment.Add(0, codec.LogPosition{Index: uint64(after)}, run)
	must(0, timeline.PutSegment(ctx, archive.LogWriter{Node: 1}, now, segment))
	return must(follow.OpenSource(ctx, a, follow.Newest, func(error) {}))
}

func TestAStandbyJoinsANewArchiveOnlyIfThatHasItsHistory(t *testing.T) {
	const later = 60_000
	for name, test := range map[string]struct {
		// The run begins back entries before the standby's end. Its stamps count from the standby's.
		back            int
		stamps          []int64
		laterCheckpoint bool
		want            error
		gains           int
	}{
		"the same history":                     {back: 1, stamps: []int64{0, later}, gains: 1},
		"the same history, with time set back": {back: 2, stamps: []int64{later, 0, 1}, gains: 1},
		"another that has passed the standby":  {back: 2, stamps: []int64{later, later, later}, want: follow.ErrOtherHistory},
		"another that is still shorter":        {back: 2, stamps: []int64{later}, want: follow.ErrOtherHistory},
		"another that only a checkpoint shows": {stamps: []int64{later}, laterCheckpoint: true, want: follow.ErrOtherHistory},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, 1, time.Hour, 1<<20)
				w.work(5 * time.Second)
				time.Sleep(time.Second)
				w.setLinks(refuses, 0, 1, 2)
				synctest.Wait()
				standby, h := w.newSink(), w.shards[0]
				must(0, w.source(follow.Newest).Follower(standby).CatchUp(t.Context()))
				end := w.held(standby, 0)
				var stamps []int64
				for _, offset := range test.stamps {
					stamps = append(stamps, h.entries[end-1].Stamp+offset)
				}
				if test.laterCheckpoint {
					w.locked(func() {
						h.entries[end-1].Stamp += later
						w.checkpoint(0)
					})
				}
				time.Sleep(later * time.Millisecond)
				source := w.putHistory(end-test.back, stamps...)
				for range 2 { // a second process finds the same
					err := source.Follower(standby).CatchUp(t.Context())
					state := must(codec.ParseFollowState(must(standby.Query(t.Context(), 0, codec.FollowQuery()))))
					if gained := int(state.At.Index) - end; !errors.Is(err, test.want) || gained != test.gains {
						t.Errorf("the standby gained %d entries, with the error %v", gained, err)
					}
				}
			})
		})
	}
}
