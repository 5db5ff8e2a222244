package erasure

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Partial is an erasure that some shard has, and that not every shard is known to have whole.
type Partial struct {
	Cutoff int64
	// HadEnded says that some shard has its last command. The others may also have failed, or may still be running.
	HadEnded bool
}

// FindPartial returns the partial erasures in the order of their cutoffs. It looks only while a restore, a promotion or a recovery
// awaits its vouch. It needs no keys, so it finds those too that no command could finish.
//
// A shard's part of an erasure precedes the end of the search in its log. So an erasure is whole if every shard has ended
// the search for as many values of its cutoff as the others, and has begun no further one.
func (e *Eraser) FindPartial(ctx context.Context) (partial []Partial, _ error) {
	e.codec = e.Cluster.Codec()
	period, err := e.unvouchedPeriod(ctx)
	if err != nil || period.Empty() {
		return nil, err
	}
	known, _, err := e.compareSearches(ctx, period, nil)
	if err != nil {
		return nil, err
	}
	known, agreeing, err := e.compareSearches(ctx, period, known) // a shard lists an earlier cutoff only if it is asked, or has lately searched for it
	for _, cutoff := range slices.Sorted(maps.Keys(known)) {
		if agreeing[cutoff] < e.codec.Shards() {
			partial = append(partial, Partial{cutoff, known[cutoff].Ended > 0})
		}
	}
	return partial, err
}

// compareSearches returns each cutoff with the most searches that any shard has ended, and how many shards have ended so many and begun no more.
func (e *Eraser) compareSearches(ctx context.Context, period codec.Period, asked codec.Searches) (known codec.Searches, agreeing map[int64]int, _ error) {
	known, agreeing = codec.Searches{}, map[int64]int{}
	question := codec.Inspection{Kind: codec.InspectSearches, Period: period, Batch: asked.AppendTo(nil)}
	var mu sync.Mutex
	return known, agreeing, e.eachShard(ctx, Finding, func(ctx context.Context, shard int) error {
		answer, err := e.inspect(ctx, shard, question)
		if err != nil {
			return err
		}
		searches, err := codec.ParseSearches(answer)
		mu.Lock()
		defer mu.Unlock()
		for cutoff, count := range searches {
			if most, isKnown := known[cutoff]; !isKnown || count.Ended > most.Ended {
				known[cutoff], agreeing[cutoff] = codec.SearchCount{Ended: count.Ended}, 0
			}
			if count == known[cutoff] {
				agreeing[cutoff]++
			}
		}
		return err
	})
}

// unvouchedPeriod covers the cutoffs of the new erasures of which any shard may have lost a part. Unfinished ones and repeats may be earlier.
func (e *Eraser) unvouchedPeriod(ctx context.Context) (all codec.Period, _ error) {
	var mu sync.Mutex
	err := e.eachShard(ctx, Finding, func(ctx context.Context, shard int) error {
		answer, err := e.inspect(ctx, shard, codec.Inspection{Kind: codec.InspectUnvouched})
		if err != nil {
			return err
		}
		r := codec.NewReader(answer)
		period := r.Period()
		if !r.Done() {
			return codec.ErrMalformed
		}
		mu.Lock()
		defer mu.Unlock()
		all = all.Hull(period)
		return nil
	})
	return all, err
}
