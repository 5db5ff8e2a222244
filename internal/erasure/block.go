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
	// One command has all of a reference's keys, since a shard may make room by dropping what an earlier one added.
	commands := r.blockings(targets, func(b *codec.Blocking, t *target, hash uint64) { b.Add(codec.AllEvents, hash, t.blockedUpTo) })
	return r.submitBlockings(ctx, commands)
}

// blockAhead keeps keys out of their erased events that were stamped later than the erasures. reserve must not renew these
// entries with its own, since both together may not fit.
func (r *run) blockAhead(ctx context.Context, targets []*target) error {
	_, err := r.submitBlockings(ctx, r.blockings(targets, func(b *codec.Blocking, t *target, hash uint64) {
		if t.repeated > t.Time {
			b.Add(codec.DoubtfulEvents, hash, t.repeated)
		}
		for _, id := range t.ahead {
			b.Add(codec.OneEvent(id), hash, t.Reach)
		}
	}))
	return err
}

// settleDoubts completes the longer keys that an earlier erasure of the same keys has left flagged and without a record.
// It doesn't wait for room, since without it they only stay flagged.
func (r *run) settleDoubts(ctx context.Context, targets []*target) error {
	commands := r.blockings(targets, func(b *codec.Blocking, t *target, hash uint64) {
		if t.followsAnother && (Reference{Reference: b.Reference}).inKeys(r.codec) {
			b.Add(codec.SettledDoubts, hash, t.Time)
		}
	})
	return r.eachShard(ctx, Blocking, func(ctx context.Context, shard int) error {
		for _, command := range commands {
			if err := r.submit(ctx, shard, command); err != nil && !isExactly(err, errBlocklistFull) {
				return err
			}
		}
		return nil
	})
}

// blockings returns the commands with the entries that add gives for each reference and key.
func (r *run) blockings(targets []*target, add func(_ *codec.Blocking, _ *target, hash uint64)) (commands [][]byte) {
	for _, reference := range r.references {
		blocking := codec.Blocking{Version: r.codec.Schema().Version, Reference: reference.Reference}
		for _, t := range targets {
			if hash, err := r.codec.BlockedHash(reference.Reference, t.key); err == nil {
				add(&blocking, t, hash)
			}
		}
		commands = append(commands, blocking.Commands()...)
	}
	return commands
}

// submitBlockings sends commands to every shard, and waits for room if it may.
func (r *run) submitBlockings(ctx context.Context, commands [][]byte) (waited bool, _ error) {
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
