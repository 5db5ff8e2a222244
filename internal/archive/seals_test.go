package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const sealedFor = 7

// steppedBucket runs something ahead of its next write that is no intent.
type steppedBucket struct {
	bucket.Bucket
	beforePut func()
}

func (b *steppedBucket) Put(ctx context.Context, name string, data []byte) error {
	if run := b.beforePut; run != nil && !strings.HasSuffix(name, intentSuffix) {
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

func TestASealIsNeverBothUsedAndRevoked(t *testing.T) { synctest.Test(t, useAndRevoke) }

func useAndRevoke(t *testing.T) {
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

// slowBucket delays each write, and its reply.
type slowBucket struct {
	bucket.Bucket
	random *rand.Rand
}

func (b slowBucket) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(time.Duration(b.random.IntN(200)) * time.Millisecond)
	defer time.Sleep(time.Duration(b.random.IntN(200)) * time.Millisecond)
	return b.Bucket.Put(ctx, name, data)
}

func TestOneOfAPromotionAndAReleaseThatRaceGoesOn(t *testing.T) {
	for seed := range uint64(30) {
		_, shared := claimedTimeline(t)
		synctest.Test(t, func(t *testing.T) {
			var errs [2]error
			var sides sync.WaitGroup
			for i, side := range []func(Timeline, context.Context, uint64) error{Timeline.UseSeal, Timeline.RevokeSeal} {
				timeline := New(slowBucket{shared.Bucket, rand.New(rand.NewPCG(seed, uint64(i)))}, Key{}, "").TimelineOf(new(shardmap.Map))
				sides.Go(func() { errs[i] = side(timeline, t.Context(), sealedFor) })
			}
			if sides.Wait(); (errs[0] == nil) == (errs[1] == nil) {
				t.Errorf("with the seed %d, the promotion got %v, and the release %v", seed, errs[0], errs[1])
			}
		})
	}
}

func TestAnEmptyLocationRevokesNoSeal(t *testing.T) {
	if err := Keyless(t.TempDir()).TimelineOf(new(shardmap.Map)).RevokeSeal(t.Context(), sealedFor); !errors.Is(err, errNoClaim) {
		t.Errorf("got %v", err)
	}
}
