// Package erasure erases entities, and removes their keys from all others. The command, the HTTP API and the Go client share it.
//
// An erasure has a time, which the entity's shard gives it. It takes the keys in slices that fit a blocklist, and for each slice:
//
//  1. It puts the keys on every shard's blocklist, waiting for room.
//  2. It drops the entities. From then on their shards reject their earlier events.
//  3. It gives the blocklists the erasures' times, so that no earlier event can bring the keys into other entities.
//  4. It searches every shard for the keys that other entities hold already.
//  5. It records that the erasures are finished.
//
// Each command is safe to repeat, so a copy that arrives late erases nothing more.
package erasure

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Request names the entities to erase.
type Request struct {
	Entity string
	Keys   []Key // one that is given twice counts once, with its latest time
	// Now erases each key up to the present. Otherwise a key that was erased before only has that erasure finished.
	Now bool
}

// Key is the key of an entity.
type Key struct {
	Parts []string
	AsOf  int64 // if set, repeat the erasure of this time, and keep later events
}

// Result is what became of one key.
type Result struct {
	Parts    []string
	Time     int64 // of its erasure, or 0 if the call failed before that
	Earlier  bool  // it had been erased before, and this call has only finished that
	Matched  bool  // this erasure or an earlier one has found the key
	HasLater bool  // it has had events since Time, which are kept
}

// Report says what an erasure has done, even if it has failed.
type Report struct {
	Results        []Result // in the order of the request
	Entities       int      // other entities that were erased too, because their keys held an erased key
	Sequences      int      // sequences and lists from whose items a key was removed
	OutdatesBackup bool     // restoring the newest backup would undo a change
}

// ErrTimeNeeded refuses to guess whether a request repeats an erasure that a restore or a recovery has undone.
var ErrTimeNeeded = errors.New("a restore or a recovery may have undone erasures, and repeating one up to the present would erase its key's later events")

// target is one key's erasure. It outlasts a change of the schema, so that the next attempt doesn't erase again.
type target struct {
	Result
	asOf        int64
	key         []byte
	command     *codec.Erasure // that erases it, until its shard has confirmed that
	isNew       bool           // this call gave it its time
	finished    bool
	reach       int64
	blockedUpTo int64
}

// run is one call of Erase.
type run struct {
	*Eraser
	request    Request
	targets    []*target
	references []Reference // to the request's type

	mu        sync.Mutex // guards what follows, and the targets during a search
	entities  int
	sequences map[sequenceValue]bool
}

type sequenceValue struct {
	key    string
	object int
	value  uint64
}

// Erase erases entities of one type, whether or not the cluster has them. If any key is invalid, it erases none.
func (e *Eraser) Erase(ctx context.Context, request Request) (report Report, _ error) {
	if err := e.requireRules(ctx); err != nil {
		return report, err
	}
	r := &run{Eraser: e, request: request, sequences: map[sequenceValue]bool{}}
	err := e.withShardsSchema(ctx, func() error {
		if err := r.attempt(ctx); err != nil {
			return err
		}
		states, err := r.shardStates(ctx) // which also shows that no shard has a schema with more places to search
		report.OutdatesBackup = slices.ContainsFunc(states, func(s codec.ErasureState) bool { return s.Outdated })
		return err
	})
	for _, t := range r.targets {
		if t.command != nil {
			t.Time = 0
		}
		report.Results = append(report.Results, t.Result)
	}
	report.Entities, report.Sequences = r.entities, len(r.sequences)
	return report, err
}

func (r *run) attempt(ctx context.Context) error {
	states, err := r.shardStates(ctx)
	if err != nil {
		return err
	}
	if err := r.encodeKeys(); err != nil || len(r.targets) == 0 {
		return err
	}
	awaitsVouch := slices.ContainsFunc(states, func(s codec.ErasureState) bool { return s.AwaitsVouch })
	for _, t := range r.targets {
		switch {
		case t.asOf == 0 && awaitsVouch && !r.request.Now:
			return ErrTimeNeeded
		case t.asOf > states[r.codec.ShardOfKey(t.key)].Now:
			return api.Errorf(api.CodeInvalid, "%s is in the future, so no erasure has that time", time.UnixMilli(t.asOf).UTC().Format(time.RFC3339Nano))
		}
	}
	entity := codec.EntityOf(r.targets[0].key)
	r.references = slices.DeleteFunc(references(r.codec.Schema()), func(other Reference) bool { return other.Entity != entity })
	for targets := range slices.Chunk(r.targets, codec.MaxBlocked/len(r.references)) {
		if err := r.eraseSlice(ctx, targets); err != nil {
			return err
		}
	}
	return nil
}

// encodeKeys makes the targets. Those of an earlier attempt stay, unless the type's name has come to mean another type.
func (r *run) encodeKeys() error {
	var targets []*target
	byKey := map[string]*target{}
	for _, t := range r.targets {
		byKey[string(t.key)] = t
	}
	listed := map[*target]bool{}
	for _, given := range r.request.Keys {
		key, err := r.codec.Key(r.request.Entity, given.Parts)
		if err != nil {
			return err
		}
		t := byKey[string(key)]
		if t == nil {
			t = &target{Result: Result{Parts: given.Parts}, key: key}
			byKey[string(key)] = t
		}
		t.asOf = max(t.asOf, given.AsOf)
		if !listed[t] {
			targets, listed[t] = append(targets, t), true
		}
	}
	r.targets = targets
	return nil
}

func (r *run) eraseSlice(ctx context.Context, targets []*target) error {
	if err := r.eachTarget(ctx, Finding, targets, r.plan); err != nil {
		return err
	}
	before, err := r.reserve(ctx, targets)
	if err != nil {
		return err
	}
	if err := r.eachTarget(ctx, Erasing, targets, r.drop); err != nil {
		return err
	}
	if _, err := r.block(ctx, targets); err != nil {
		return err
	}
	if err := r.removeMentions(ctx, targets, before); err != nil {
		return err
	}
	return r.eachTarget(ctx, Erasing, targets, func(ctx context.Context, t *target) error {
		return r.send(ctx, codec.Erasure{Action: codec.FinishErasure, Key: t.key, Time: t.Time, Matched: t.Matched})
	})
}

// plan decides whether a key is erased now, is erased as of a given time, or only has its last erasure finished.
func (r *run) plan(ctx context.Context, t *target) error {
	if t.command != nil || t.Time != 0 {
		return nil // an earlier attempt has decided
	}
	last, err := r.stateOf(ctx, t.key)
	if err != nil {
		return err
	}
	t.Matched = last.Matched || last.Held
	switch {
	case t.asOf > last.Time:
		t.Time, t.command = t.asOf, &codec.Erasure{Action: codec.EraseAsOf, Key: t.key, Time: t.asOf, Matched: t.Matched}
	case last.Time == 0 || r.request.Now && t.asOf == 0:
		t.isNew, t.command = true, &codec.Erasure{Action: codec.EraseNow, Key: t.key, Count: last.Count, Matched: t.Matched}
	default:
		t.Time, t.Earlier, t.finished = last.Time, true, last.Finished
		t.reach, t.HasLater = last.Reach, last.Held
	}
	return nil
}

// drop erases the entity, and learns the erasure's time.
func (r *run) drop(ctx context.Context, t *target) error {
	if t.command == nil {
		return nil
	}
	if err := r.send(ctx, *t.command); err != nil {
		return err
	}
	state, err := r.stateOf(ctx, t.key)
	if err != nil {
		return err
	}
	t.command, t.HasLater = nil, state.Held && !t.isNew
	t.Time, t.reach, t.blockedUpTo = state.Time, state.Reach, state.Time
	return nil
}

// removeMentions searches for the keys. before has the shards' states from just before the entities were dropped.
func (r *run) removeMentions(ctx context.Context, targets []*target, before []codec.ErasureState) error {
	keys, byKey := make([]string, len(targets)), map[string]*target{}
	for i, t := range targets {
		keys[i] = string(t.key)
		byKey[keys[i]] = t
	}
	for _, reference := range r.references {
		if !reference.isHeld(r.codec) {
			continue
		}
		err := r.search(ctx, reference, keys, func(ctx context.Context, m mention) (int64, error) {
			if m.Object == 0 {
				return 0, r.eraseHolder(ctx, byKey[m.erased], m.Key)
			}
			return r.judgeItem(byKey[m.erased], m, before[m.shard].Newest), nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// judgeItem is the visitor of an item. newest is the time of the latest event that its shard had before a new erasure.
func (r *run) judgeItem(t *target, m mention, newest int64) (before int64) {
	upTo := t.Time
	if !t.finished { // events that were stamped ahead are erased too
		upTo = t.reach
	}
	if t.isNew {
		upTo = max(upTo, newest)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Seen > upTo+1 {
		t.HasLater = !t.isNew
		return 0
	}
	t.Matched, r.sequences[sequenceValue{string(m.Key), int(m.Object), m.Row}] = true, true
	return upTo + 1
}

// eraseHolder erases an entity whose key holds an erased one.
func (r *run) eraseHolder(ctx context.Context, t *target, key []byte) error {
	holder, err := r.stateOf(ctx, key)
	if err != nil {
		return err
	}
	command := codec.Erasure{Action: codec.EraseAsOf, Key: key, Time: t.Time, Matched: true}
	if t.finished {
		command.Action = codec.EraseWholeBuckets
	} else if t.isNew {
		// A bucket can't be divided. Unless the erased entity shows that events have come since, the holder goes whole.
		erased, err := r.stateOf(ctx, t.key)
		if err != nil {
			return err
		}
		if !erased.Held && (holder.Time < t.Time || holder.Time == t.Time && holder.Held) {
			command = codec.Erasure{Action: codec.EraseNow, Key: key, Count: holder.Count, Matched: true}
		}
	}
	if err := r.send(ctx, command); err != nil {
		return err
	}
	if !t.isNew {
		if holder, err = r.stateOf(ctx, key); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if holder.Held && !t.isNew {
		t.HasLater = true
	} else {
		t.Matched = true
		r.entities++
	}
	return nil
}

// CountKnown returns how many of the keys the cluster holds, or has erased.
func (e *Eraser) CountKnown(ctx context.Context, entity string, keys [][]string) (known int, _ error) {
	if err := e.requireRules(ctx); err != nil {
		return 0, err
	}
	err := e.withShardsSchema(ctx, func() error {
		known = 0
		var mu sync.Mutex
		return e.each(ctx, Finding, len(keys), keysAtOnce, func(ctx context.Context, i int) error {
			key, invalid := e.codec.Key(entity, keys[i])
			if invalid != nil {
				return nil // as a number with spaces is
			}
			state, err := e.stateOf(ctx, key)
			mu.Lock()
			defer mu.Unlock()
			if state.Held || state.Time > 0 {
				known++
			}
			return err
		})
	})
	return known, err
}
