package erasure

import (
	"context"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// reserve puts keys on every shard's blocklist before they are erased. Their entries then only need a later time, so the
// search can follow the erasure at once. It returns the shards' states from just before the erasure.
func (r *run) reserve(ctx context.Context, targets []*target) ([]codec.ErasureState, error) {
	for {
		states, err := r.shardStates(ctx)
		if err != nil {
			return nil, err
		}
		for _, t := range targets {
			t.blockedUpTo = t.Time
			if t.Time == 0 {
				t.blockedUpTo = states[r.codec.ShardOfKey(t.key)].Now
			}
		}
		// After a wait the entries are old enough to be pushed out, so they are renewed.
		if waited, err := r.block(ctx, targets); err != nil || !waited {
			return states, err
		}
	}
}

// block adds keys to every shard's blocklist, also if nothing can hold them yet: the schema may gain a sequence of them.
func (r *run) block(ctx context.Context, targets []*target) (waited bool, _ error) {
	var commands [][]byte
	for _, reference := range r.references {
		// One command has them all, since a shard may make room by dropping what an earlier one added.
		blocking := codec.Blocking{Version: r.codec.Schema().Version, Reference: reference.Reference}
		for _, t := range targets {
			if hash, err := r.codec.BlockedHash(reference.Reference, t.key); err == nil {
				blocking.Hashes, blocking.Times = append(blocking.Hashes, hash), append(blocking.Times, t.blockedUpTo)
			}
		}
		if len(blocking.Hashes) > 0 {
			commands = append(commands, blocking.Command())
		}
		commands = append(commands, r.blockingsAhead(reference, targets)...)
	}
	for _, command := range commands {
		for {
			err := r.eachShard(ctx, Blocking, func(ctx context.Context, shard int) error { return r.submit(ctx, shard, command) })
			if err == nil {
				break
			}
			if !isExactly(err, errBlocklistFull) || r.WaitForRoom == nil {
				return waited, err
			}
			waited = true
			r.stage.Store(Waiting)
			if err := r.WaitForRoom(ctx); err != nil {
				return waited, err
			}
		}
	}
	return waited, nil
}

// blockingsAhead returns the commands that keep erased keys out of the events which were stamped later than their erasures.
func (r *run) blockingsAhead(reference Reference, targets []*target) (commands [][]byte) {
	var hashes []uint64
	var times []int64
	for _, t := range targets {
		hash, err := r.codec.BlockedHash(reference.Reference, t.key)
		if err != nil {
			continue
		}
		if t.repeated > t.Time {
			hashes, times = append(hashes, codec.DoubtfulEvents.Of(hash)), append(times, t.repeated)
		}
		for _, id := range t.ahead {
			hashes, times = append(hashes, codec.OneEvent(id).Of(hash)), append(times, t.Reach)
		}
	}
	for start := 0; start < len(hashes); start += codec.MaxBlocked {
		end := min(start+codec.MaxBlocked, len(hashes))
		blocking := codec.Blocking{Version: r.codec.Schema().Version, Reference: reference.Reference, Hashes: hashes[start:end], Times: times[start:end]}
		commands = append(commands, blocking.Command())
	}
	return commands
}

// blockAgain puts encoded keys that were erased earlier back on the blocklists.
func (e *Eraser) blockAgain(ctx context.Context, erased map[string]Extent) error {
	if len(erased) == 0 || e.Cluster.Map().Rules < codec.RulesV4 {
		return nil
	}
	return e.withShardsSchema(ctx, func() error {
		for _, reference := range HeldReferences(e.codec) {
			var targets []*target
			for _, key := range slices.Sorted(maps.Keys(erased)) {
				if codec.EntityOf([]byte(key)) == reference.Entity && len(targets) < codec.MaxBlocked {
					targets = append(targets, &target{key: []byte(key), blockedUpTo: erased[key].Before - 1})
				}
			}
			if _, err := (&run{Eraser: e, references: []Reference{reference}}).block(ctx, targets); err != nil {
				return err
			}
		}
		return nil
	})
}
