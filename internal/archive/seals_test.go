package archive

import (
	"context"
	"errors"
	"testing"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const sealedFor = 7

// steppedBucket runs something ahead of its next write.
type steppedBucket struct {
	bucket.Bucket
	beforePut func()
}

func (b *steppedBucket) Put(ctx context.Context, name string, data []byte) error {
	if run := b.beforePut; run != nil {
		b.beforePut = nil
		run()
	}
	return b.Bucket.Put(ctx, name, data)
}

func claimedTimeline(t *testing.T) (Timeline, *steppedBucket) {
	b := &steppedBucket{Bucket: bucket.Directory(t.TempDir())}
	timeline := New(b, Key{}, "").TimelineOf(new(shardmap.Map))
	if err := timeline.Claim(t.Context(), sealedFor); err != nil {
		t.Fatal(err)
	}
	return timeline, b
}

func TestASealIsNeverBothUsedAndRevoked(t *testing.T) {
	sides := [2]func(Timeline, context.Context, uint64) error{Timeline.UseSeal, Timeline.RevokeSeal}
	for i, refusal := range []error{ErrSealUsed, ErrSealRevoked} {
		winner, loser := sides[i], sides[1-i]
		timeline, _ := claimedTimeline(t)
		for try := range 2 {
			if won, lost := winner(timeline, t.Context(), sealedFor), loser(timeline, t.Context(), sealedFor); won != nil || !errors.Is(lost, refusal) {
				t.Errorf("at try %d, the first side got %v, and the second %v", try, won, lost)
			}
		}

		timeline, b := claimedTimeline(t)
		var won error
		b.beforePut = func() { won = winner(timeline, t.Context(), sealedFor) }
		if lost := loser(timeline, t.Context(), sealedFor); won != nil || !errors.Is(lost, refusal) {
			t.Errorf("a side that came between the other's listing and its write got %v, and the other %v", won, lost)
		}
	}
}

func TestAnEmptyLocationRevokesNoSeal(t *testing.T) {
	if err := Keyless(t.TempDir()).TimelineOf(new(shardmap.Map)).RevokeSeal(t.Context(), sealedFor); !errors.Is(err, errNoClaim) {
		t.Errorf("got %v", err)
	}
}
