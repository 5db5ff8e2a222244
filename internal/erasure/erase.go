// Package erasure erases entities, and removes their keys from all others. The command, the HTTP API and the Go client share it.
//
// An erasure has a time, which the entity's shard gives it. It takes the keys in slices that fit a blocklist, and for each slice:
//
//  1. It blocks the keys for their events that are stamped ahead, finds the items that those have made already, and puts the keys
//     on every shard's blocklist, waiting for room. Then it removes the keys from those items.
//  2. It drops the entities. From then on their shards reject their earlier events.
//  3. It gives the blocklists the erasures' times, so that no earlier event can bring the keys into other entities.
//     They also get the IDs of the erased events that were stamped ahead and came meanwhile.
//  4. It searches every shard for the keys that other entities hold already.
//  5. It records that the erasures are finished.
//
// Each command is safe to repeat, so a copy that arrives late erases nothing more.
package erasure

import (
	"context"
	"errors"
	"maps"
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
	AsOf  int64  // if set, repeat the erasure of this time, and keep later events
	Reach int64  // with AsOf: as in that erasure's Result
	In    Places // likewise, if known
}

// Result is what became of one key.
type Result struct {
	Parts    []string
	Time     int64  // of its erasure, or 0 if the call failed before that
	Reach    int64  // if later than Time, it may have had events that were stamped ahead until then
	In       Places // where it searched
	Earlier  bool   // it had been erased before, and this call has only finished that
	Matched  bool   // this erasure or an earlier one has found the key
	HasLater bool   // it has had events since Time, which are kept
}

// Report says what an erasure has done, even if it has failed.
type Report struct {
	Results        []Result // in the order of the request
	Entities       int      // other entities that were erased too, because their keys held an erased key
	Sequences      int      // sequences and lists from whose items a key was removed
	Incomplete     int      // entities that lost later events with a bucket that spans the erasure, and need a repair
	OutdatesBackup bool     // restoring the newest backup would undo a change
}

// ErrTimeNeeded refuses to guess whether a request repeats an erasure that a restore or a recovery has undone.
var ErrTimeNeeded = errors.New("a restore or a recovery may have undone erasures, and repeating one up to the present would erase its key's later events")

// target is one key's erasure. It outlasts a change of the schema, so that the next attempt doesn't erase again.
type target struct {
	Result
	asOf           int64
	givenReach     int64
	key            []byte
	command        *codec.Erasure // that erases it, until its shard has confirmed that
	isNew          bool           // this call gave it its time
	followsAnother bool           // it is new, and the key had been erased before
	finished       bool
	watchedSince   []codec.ErasureState // the shards' states from just before a new erasure blocked the key
	blockedUpTo    int64
	repeated       int64    // as in its codec.ErasureState
	ahead          []uint64 // likewise
	inherited      bool     // likewise
	namedAhead     []int64  // likewise
	itemsAheadGone bool     // likewise, if this call only finishes the erasure
}

// run is one call of Erase.
type run struct {
	*Eraser
	request    Request
	targets    []*target
	references []Reference // to the request's type, for the slice under way

	mu         sync.Mutex // guards what follows, and the targets during a search
	entities   int
	incomplete int
	sequences  map[sequenceValue]bool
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
	report.Entities, report.Sequences, report.Incomplete = r.entities, len(r.sequences), r.incomplete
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
	byPlaces := map[string][]*target{}
	for _, t := range r.targets {
		byPlaces[t.In.String()] = append(byPlaces[t.In.String()], t)
	}
	for _, places := range slices.Sorted(maps.Keys(byPlaces)) {
		r.references = ParsePlaces(places).references(r.codec.Schema(), r.codec.Schema().Entity(r.request.Entity))
		for targets := range slices.Chunk(byPlaces[places], codec.MaxBlocked/len(r.references)) {
			if err := r.eraseSlice(ctx, targets); err != nil {
				return err
			}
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
	finder := newPlaceFinder(r.codec.Schema(), r.request.Entity)
	for _, given := range r.request.Keys {
		places, err := finder.placesFor(given)
		if err != nil {
			return err
		}
		key, err := r.codec.Key(r.request.Entity, given.Parts)
		if err != nil {
			return err
		}
		t := byKey[string(key)]
		if t == nil {
			t = &target{Result: Result{Parts: given.Parts}, key: key}
			byKey[string(key)] = t
		}
		t.In = t.In.with(places)
		t.asOf, t.givenReach = max(t.asOf, given.AsOf), max(t.givenReach, given.Reach)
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
	if err := r.blockAhead(ctx, targets); err != nil {
		return err
	}
	itemsAhead, err := r.findItemsAhead(ctx, targets)
	if err != nil {
		return err
	}
	before, err := r.reserve(ctx, targets)
	if err != nil {
		return err
	}
	for _, t := range targets {
		if t.watchedSince == nil {
			t.watchedSince = before
		}
	}
	if err := r.redactItemsAhead(ctx, targets, itemsAhead); err != nil {
		return err
	}
	if err := r.eachTarget(ctx, Erasing, targets, r.drop); err != nil {
		return err
	}
	if _, err := r.block(ctx, targets); err != nil {
		return err
	}
	if err := r.blockAhead(ctx, targets); err != nil {
		return err
	}
	if err := r.removeMentions(ctx, targets); err != nil {
		return err
	}
	if err := r.settleDoubts(ctx, targets); err != nil {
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
	// No event is stamped further ahead, and a late copy of the command must not reach further than the first.
	reach := min(t.givenReach, last.Now+api.MaxEarliness.Milliseconds())
	switch {
	case t.asOf > last.Time, t.asOf > 0 && reach > last.Reach:
		t.Time = max(t.asOf, last.Time)
		t.command = &codec.Erasure{Action: codec.EraseAsOf, Key: t.key, Time: t.Time, Reach: reach, Matched: t.Matched}
	case last.Time == 0 || r.request.Now && t.asOf == 0:
		t.isNew, t.command = true, &codec.Erasure{Action: codec.EraseNow, Key: t.key, Count: last.Count, Matched: t.Matched}
		t.ahead, t.Reach, t.followsAnother = last.HeldAhead, last.HeldReach, last.Time > 0
	default:
		t.Time, t.Earlier, t.finished = last.Time, true, last.Finished
		t.Reach, t.HasLater = last.Reach, last.Held
		t.repeated, t.ahead, t.namedAhead = last.Repeated, last.Ahead, last.NamedAhead
		t.itemsAheadGone = last.ItemsAheadGone
	}
	return nil
}

// drop erases the entity, and learns the erasure's time.
func (r *run) drop(ctx context.Context, t *target) error {
	if t.command == nil {
		return nil
	}
	state, err := r.sendAndRead(ctx, *t.command)
	if err == nil && t.isNew && state.Time < t.blockedUpTo {
		// Another call's erasure came first, but this one has blocked the key for longer. All shards must agree on the time.
		t.command.Count = state.Count
		state, err = r.sendAndRead(ctx, *t.command)
	}
	if err != nil {
		return err
	}
	t.command, t.HasLater = nil, state.Held && !t.isNew
	t.Time, t.Reach, t.blockedUpTo = state.Time, state.Reach, state.Time
	t.repeated, t.ahead, t.namedAhead = state.Repeated, state.Ahead, state.NamedAhead
	r.mu.Lock()
	defer r.mu.Unlock()
	if state.Doubted && !t.isNew {
		r.incomplete++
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
