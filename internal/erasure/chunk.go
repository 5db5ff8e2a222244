package erasure

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// FindKeysIn looks up the erased keys that some events of history name. With the result in their chunk, the events can be imported
// without bringing those keys into other entities. That holds under the version of the schema that it returns.
func (e *Eraser) FindKeysIn(ctx context.Context, events []api.Event) (erased codec.ErasedKeys, version uint32, _ error) {
	err := e.withShardsSchema(ctx, func() (err error) {
		erased, err = e.findKeys(ctx, e.earliestMentions(events))
		return err
	})
	return erased, e.codec.Schema().Version, err
}

// clockSlack is more than the clocks of two nodes that give stamps can differ by, in milliseconds.
const clockSlack = 5000

func (e *Eraser) findKeys(ctx context.Context, earliest map[string]int64) (found codec.ErasedKeys, _ error) {
	if len(earliest) == 0 {
		return codec.ErasedKeys{LookedAt: codec.NamesNoKey}, nil
	}
	keys := slices.Sorted(maps.Keys(earliest))
	before, err := e.stateOf(ctx, []byte(keys[0]))
	if err != nil {
		return found, err
	}
	rejected, err := e.findRejected(ctx, keys, earliest)
	if err != nil {
		return found, err
	}
	erased, err := e.Extents(ctx, rejected)
	if err != nil {
		return found, err
	}
	if e.codec.Schema().Version != before.Version {
		return found, errSchemaDiffers
	}
	if refusal := RefuseInherited(e.codec.Schema(), erased); refusal != nil {
		return found, refusal
	}
	return codec.ErasedKeys{LookedAt: before.Now - clockSlack, Blockings: e.blockingsOf(HeldReferences(e.codec), WithoutHolders(e.codec, erased))}, nil
}

// findRejected asks each key's own shard, which never forgets an erasure, whether it rejects the earliest event that names it.
func (e *Eraser) findRejected(ctx context.Context, keys []string, earliest map[string]int64) (map[string]int64, error) {
	byShard := make([][]string, e.codec.Shards())
	for _, key := range keys {
		shard := e.codec.ShardOfKey([]byte(key))
		byShard[shard] = append(byShard[shard], key)
	}
	var mu sync.Mutex
	rejected := map[string]int64{}
	return rejected, e.eachShard(ctx, Finding, func(ctx context.Context, shard int) error {
		for keys := range slices.Chunk(byShard[shard], codec.MaxInspectedUpdates) {
			var probes codec.Builder
			probes.ResetImport(e.codec, codec.ChunkHeader{})
			for _, key := range keys {
				probes.Add(codec.AppendProbe(nil, earliest[key], []byte(key), [codec.IDBytes]byte{}))
			}
			outcomes, err := e.inspect(ctx, shard, codec.Inspection{Kind: codec.InspectUpdates, Batch: probes.AppendTo(nil)})
			if err != nil {
				return err
			}
			if len(outcomes) != len(keys) {
				return codec.ErrMalformed
			}
			mu.Lock()
			for i, key := range keys {
				if codec.Outcome(outcomes[i]) == codec.Erased {
					rejected[key] = earliest[key]
				}
			}
			mu.Unlock()
		}
		return nil
	})
}

// earliestMentions returns, for each encoded key that other entities could hold or whose type may inherit erasures, the time
// of the earliest event that names it.
func (e *Eraser) earliestMentions(events []api.Event) map[string]int64 {
	references := slices.DeleteFunc(erasableReferences(e.codec.Schema()), func(r Reference) bool {
		return !r.isHeld(e.codec) && (!r.IsOwnKey() || !MayInherit(r.Type))
	})
	earliest := map[string]int64{}
	row := make(schema.Row, e.codec.Schema().RowLen())
	for _, event := range events {
		if api.CheckTime(event.Time) != nil {
			continue
		}
		e.codec.Schema().BindWhatFits(row, &event)
		for _, r := range references {
			for key := range r.KeysIn(e.codec, row) {
				if time, seen := earliest[string(key)]; !seen || event.Time.UnixMilli() < time {
					earliest[string(key)] = event.Time.UnixMilli()
				}
			}
		}
	}
	return earliest
}
