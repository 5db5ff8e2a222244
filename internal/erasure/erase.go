// Package erasure erases entities, and removes their keys from all others. The command, the HTTP API and the Go client share it.
//
// An erasure is a key and a cutoff in event time. A call takes the keys in slices that fit a blocklist, and for each slice:
//
//  1. It notes on each key's shard that an erasure has begun, so that a rerun doesn't take an earlier one for the last,
//     and whether the cluster holds the key.
//  2. It proposes a cutoff just past every shard's newest event. Each shard puts the keys on its blocklist, or refuses
//     because a later event has come. After a refusal it proposes a later cutoff.
//  3. It drops the entities, which makes the cutoff final, and then imposes that on every shard.
//  4. It searches every shard for the keys that other entities hold already.
//  5. It records that the erasures are finished, first on their keys' shards and then on all.
//
// Then it waits until the last cutoff has passed. A rerun or a repeat has its cutoff already, and imposes it in step 2.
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
	Keys   []Key // one that is given twice with the same places counts once, with its latest time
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
	Time     int64  // the cutoff of its erasure, or 0 if the call failed before that
	Reach    int64  // as in codec.ErasureState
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
	Incomplete     int      // entities with a bucket that spans the erasure and is in doubt until a repair
	OutdatesBackup bool     // restoring the newest backup would undo a change
}

// ErrTimeNeeded refuses to guess whether a request repeats an erasure that a restore or a recovery has undone.
var ErrTimeNeeded = errors.New("a restore or a recovery may have undone erasures, and repeating one up to the present would erase its key's later events")

// target is one key's erasure. It outlasts a change of the schema, so that the next attempt doesn't erase again.
type target struct {
	Result
	key           []byte
	id            string // the key, and for a repeat its places
	hasLostPlaces bool   // it is a repeat, in places that the schema no longer has
	asOf          int64
	givenReach    int64
	isNew         bool     // this call gives it its cutoff
	wasBegun      bool     // by a call that may have proposed one
	earliest      int64    // that a new cutoff may be
	cutoff        int64    // becomes Time once the entity is dropped
	pending       int64    // the latest cutoff that another call has left on any shard
	finished      bool     // by an earlier call or attempt
	searched      []uint64 // by that one, as in codec.Erasure.Places
	unsure        bool     // that one noted no places, so searched lists all that it may have had
}

// run is one call of Erase.
type run struct {
	*Eraser
	request     Request
	targets     []*target
	firstStates []codec.ErasureState // of the shards, from the start of the call
	references  []Reference          // to the request's type, for the slice under way

	mu         sync.Mutex // guards what follows, and the targets during a search
	entities   map[string]bool
	incomplete map[string]bool
	sequences  map[sequenceValue]bool
}

type sequenceValue struct {
	key    string
	object int
	value  uint64
}

// Erase erases entities of one type, whether or not the cluster has them. If any key is invalid, it erases none.
func (e *Eraser) Erase(ctx context.Context, request Request) (report Report, _ error) {
	r := &run{Eraser: e, request: request, entities: map[string]bool{}, incomplete: map[string]bool{}, sequences: map[sequenceValue]bool{}}
	err := e.withShardsSchema(ctx, func() error {
		if err := r.attempt(ctx); err != nil {
			return err
		}
		states, err := r.awaitCutoffs(ctx)
		report.OutdatesBackup = slices.ContainsFunc(states, func(s codec.ErasureState) bool { return s.Outdated })
		return err
	})
	for _, t := range r.targets {
		report.Results = append(report.Results, t.Result)
	}
	report.Entities, report.Sequences, report.Incomplete = len(r.entities), len(r.sequences), len(r.incomplete)
	return report, err
}

// FinishOrRenew is Erase, but then gives a new cutoff to each key whose earlier erasure that has only finished, unless the key has had
// events since. A rerun and a second request look alike. This loses no saved event in the one case, and keeps out those that
// are still on their way in the other.
func (e *Eraser) FinishOrRenew(ctx context.Context, request Request) (Report, error) {
	report, err := e.Erase(ctx, request)
	again := Request{Entity: request.Entity, Now: true}
	var renewed []*Result
	for i, result := range report.Results {
		if result.Earlier && !result.HasLater {
			again.Keys, renewed = append(again.Keys, Key{Parts: result.Parts}), append(renewed, &report.Results[i])
		}
	}
	if err != nil || len(renewed) == 0 || slices.ContainsFunc(request.Keys, func(k Key) bool { return k.AsOf != 0 }) {
		return report, err
	}
	second, err := e.Erase(ctx, again)
	for i, result := range second.Results {
		if result.Time != 0 {
			*renewed[i] = result
		}
	}
	report.OutdatesBackup = report.OutdatesBackup || second.OutdatesBackup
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
		switch ahead := time.UnixMilli(t.asOf).Sub(time.UnixMilli(states[r.codec.ShardOfKey(t.key)].Now)); {
		case t.asOf == 0 && awaitsVouch && !r.request.Now:
			return ErrTimeNeeded
		case ahead > 0 && ahead <= 2*api.MaxEarliness && r.WaitsForAsOf:
			if err := r.wait(ctx, WaitingForCutoff, ahead); err != nil {
				return err
			}
			return r.attempt(ctx)
		case ahead > 0:
			return api.Errorf(api.CodeInvalid, "%s is in the future, so no erasure has that time", FormatTime(t.asOf))
		}
	}
	byPlaces := map[string][]*target{}
	for _, t := range r.targets {
		byPlaces[t.In.String()] = append(byPlaces[t.In.String()], t)
	}
	for _, places := range slices.Sorted(maps.Keys(byPlaces)) {
		r.references = ParsePlaces(places).references(r.codec.Schema(), r.codec.Schema().Entity(r.request.Entity))
		for targets := range slices.Chunk(byPlaces[places], codec.MaxBlocked/r.entriesPerKey()) {
			if err := r.eraseOrHalve(ctx, targets); err != nil {
				return err
			}
		}
	}
	return nil
}

// encodeKeys makes the targets. Those of an earlier attempt stay, unless the type's name has come to mean another type.
func (r *run) encodeKeys() error {
	var targets []*target
	byID := map[string]*target{}
	for _, t := range r.targets {
		byID[t.id] = t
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
		id := string(key)
		if given.AsOf != 0 {
			id = places.String() + " " + id
		}
		t := byID[id]
		if t == nil {
			t = &target{Result: Result{Parts: given.Parts}, key: key, id: id}
			byID[id] = t
		}
		t.In, t.hasLostPlaces = t.In.with(places), len(places) > len(finder.present)
		t.asOf, t.givenReach = max(t.asOf, given.AsOf), max(t.givenReach, given.Reach)
		if !listed[t] {
			targets, listed[t] = append(targets, t), true
		}
	}
	r.targets = targets
	return nil
}

// eraseOrHalve halves a slice whose proposals are so large that events overtake them all.
func (r *run) eraseOrHalve(ctx context.Context, targets []*target) error {
	if err := r.eraseSlice(ctx, targets); !isExactly(err, errTooSlow) || len(targets) == 1 {
		return err
	}
	if err := r.eraseOrHalve(ctx, targets[:len(targets)/2]); err != nil {
		return err
	}
	return r.eraseOrHalve(ctx, targets[len(targets)/2:])
}

func (r *run) eraseSlice(ctx context.Context, targets []*target) error {
	states, err := r.shardStates(ctx)
	if err != nil {
		return err
	}
	if !r.WaitsForRoom && slices.ContainsFunc(states, func(s codec.ErasureState) bool { return s.Room < len(targets)*r.entriesPerKey() }) {
		return errBlocklistFull // before the other shards have erased their parts
	}
	if err := r.findPending(ctx, targets, states); err != nil {
		return err
	}
	if err := r.eachTarget(ctx, Finding, targets, r.plan); err != nil {
		return err
	}
	if err := r.findInOthers(ctx, targets); err != nil {
		return err
	}
	needsCutoff := func(t *target) bool { return t.isNew && t.Time == 0 }
	if err := r.imposeCutoffs(ctx, slices.DeleteFunc(slices.Clone(targets), needsCutoff), states); err != nil {
		return err
	}
	if err := r.agreeOnCutoff(ctx, slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return !needsCutoff(t) })); err != nil {
		return err
	}
	if err := r.eachTarget(ctx, Erasing, targets, r.drop); err != nil {
		return err
	}
	// An import that has looked the keys up until now has missed this erasure. The shards note that, and keep its chunks from bringing them back.
	if err := r.onceThereIsRoom(ctx, func() error { return r.sendCutoffs(ctx, codec.ImposeCutoff, targets, states) }); err != nil {
		return err
	}
	if err := r.removeMentions(ctx, targets, states); err != nil {
		return err
	}
	err = r.eachTarget(ctx, Erasing, targets, func(ctx context.Context, t *target) error {
		t.finished, t.searched, t.unsure = true, placesOf(r.references), false
		return r.send(ctx, codec.Erasure{Action: codec.EndErasure, Key: t.key, Time: t.Time, Matched: t.Matched, Places: t.searched})
	})
	if err != nil {
		return err
	}
	if err := r.sendCutoffs(ctx, codec.EndSearch, targets, states); !isExactly(err, errOvertaken) {
		return err
	}
	return errRecovered
}

var errRecovered = api.Errorf(api.CodeUnavailable, "a shard was recovered during the erasure, which may have undone its part")

// shardStates fails if a shard has been recovered since the call began. That may also have undone the slices that are finished.
func (r *run) shardStates(ctx context.Context) ([]codec.ErasureState, error) {
	states, err := r.Eraser.shardStates(ctx)
	switch {
	case err != nil:
	case r.firstStates == nil:
		r.firstStates = states
	case !slices.EqualFunc(states, r.firstStates, func(a, b codec.ErasureState) bool { return a.RecoveredAt == b.RecoveredAt }):
		err = errRecovered
	}
	return states, err
}

// plan decides whether a key is erased now, is erased as of a given time, or only has its last erasure finished.
func (r *run) plan(ctx context.Context, t *target) error {
	if t.Time != 0 {
		return nil // an earlier attempt has dropped it
	}
	places := placesOf(r.references)
	last, err := r.stateOf(ctx, t.key, places...)
	if err != nil {
		return err
	}
	t.Matched = t.Matched || last.Matched || last.Held
	// No event is stamped further ahead, and a late copy of the command must not reach further than the first.
	reach := min(t.givenReach, last.Now+api.MaxEarliness.Milliseconds())
	// A call that succeeds clears Begun, even if another has failed beside it and left a later cutoff on some shards.
	isBegun := last.Begun || t.pending > last.Time
	switch {
	case t.hasLostPlaces && t.asOf < last.Time: // the later erasure may not have searched them
		t.cutoff, t.Reach = t.asOf, reach
		t.resume(last, places)
	case t.asOf > last.Time, t.asOf > 0 && reach > last.Reach:
		t.cutoff, t.Reach = max(t.asOf, last.Time), reach
	case t.asOf == 0 && (last.Time == 0 || isBegun || r.request.Now):
		t.isNew, t.wasBegun, t.earliest = true, isBegun, max(last.Reach+1, last.Now)
		return r.begin(ctx, t)
	default:
		t.cutoff, t.Reach = last.Time, last.Reach
		t.resume(last, places)
	}
	return nil
}

// begin notes on the key's shard that a new erasure has begun, and whether the key was found.
func (r *run) begin(ctx context.Context, t *target) error {
	return r.send(ctx, codec.Erasure{Action: codec.BeginErasure, Key: t.key, Time: t.earliest, Matched: t.Matched})
}

// resume notes how far earlier calls have got with the target's cutoff. last is its key's state, for those places.
func (t *target) resume(last codec.ErasureState, places []uint64) {
	t.Earlier, t.finished, t.searched, t.unsure = !t.isNew, last.Finished, nil, !last.HasPlaces
	for i, place := range places {
		if t.unsure || i < len(last.InPlaces) && last.InPlaces[i] >= t.cutoff {
			t.searched = append(t.searched, place)
		}
	}
}

// drop erases the entity, once every shard has its cutoff.
func (r *run) drop(ctx context.Context, t *target) error {
	command := codec.Erasure{Action: codec.DropEntity, Key: t.key, Time: t.cutoff, Reach: t.Reach, Matched: t.Matched}
	if !t.finished { // a finished erasure gains a place only once that has been searched
		command.Places = placesOf(r.references)
	}
	if err := r.send(ctx, command); err != nil {
		return err
	}
	if t.Time = t.cutoff; t.isNew {
		return nil
	}
	state, err := r.stateOf(ctx, t.key)
	t.HasLater = state.Held
	r.mu.Lock()
	defer r.mu.Unlock()
	if state.Doubted && !t.Earlier {
		r.incomplete[string(t.key)] = true
	}
	return err
}

// CountKnown returns how many of the keys the cluster holds, or has erased.
func (e *Eraser) CountKnown(ctx context.Context, entity string, keys [][]string) (known int, _ error) {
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
