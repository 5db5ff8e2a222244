package erasure

import (
	"context"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/wire/codec"
)

// PartialCutoffs returns, in order, the cutoffs of the erasures that some shard has, and that not every shard is known to have whole.
// The period must cover the new erasures that were made while the shards' logs ended. Unfinished ones and repeats may be earlier.
//
// A shard's part of an erasure precedes the end of the search in its log. So an erasure is whole if every shard has ended
// the search for as many values of its cutoff as the others, and has begun no further one.
func (e *Eraser) PartialCutoffs(ctx context.Context, period codec.Period) (partial []int64, _ error) {
	e.codec = e.Cluster.Codec()
	known, _, err := e.compareSearches(ctx, period, nil)
	if err != nil {
		return nil, err
	}
	known, agreeing, err := e.compareSearches(ctx, period, known) // a shard lists an earlier cutoff only if it is asked, or has lately searched for it
	for cutoff := range known {
		if agreeing[cutoff] < e.codec.Shards() {
			partial = append(partial, cutoff)
		}
	}
	slices.Sort(partial)
	return partial, err
}

// compareSearches returns each cutoff with the count of some shard, and how many shards have ended just so many searches and no fewer.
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
			if _, isKnown := known[cutoff]; !isKnown {
				known[cutoff] = count
			}
			if count.Unended == 0 && count == known[cutoff] {
				agreeing[cutoff]++
			}
		}
		return err
	})
}

// ShardStates reads the state of every shard.
func (e *Eraser) ShardStates(ctx context.Context) (states []codec.ErasureState, err error) {
	err = e.withShardsSchema(ctx, func() (err error) {
		states, err = e.shardStates(ctx)
		return err
	})
	return states, err
}
