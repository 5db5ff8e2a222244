package erasure

import (
	"context"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// eachMention searches for the keys by each of the references that pass a test.
func (r *run) eachMention(ctx context.Context, targets []*target, isSearched func(Reference, *codec.Codec) bool,
	visit func(context.Context, *target, mention) (Extent, error),
) error {
	keys, byKey := make([]string, len(targets)), map[string]*target{}
	for i, t := range targets {
		keys[i] = string(t.key)
		byKey[keys[i]] = t
	}
	for _, reference := range r.references {
		if !isSearched(reference, r.codec) {
			continue
		}
		err := r.search(ctx, reference, keys, codec.Period{}, func(ctx context.Context, m mention) (Extent, error) { return visit(ctx, byKey[m.erased], m) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (m mention) sequenceValue() sequenceValue {
	return sequenceValue{string(m.Key), int(m.Object), m.Row}
}

// findItemsAhead finds the items that hold keys which are about to be erased, and may be stamped ahead. After the
// erasure, nothing tells such an item from that of a later event.
func (r *run) findItemsAhead(ctx context.Context, targets []*target) (found map[*target][]mention, _ error) {
	states, err := r.shardStates(ctx)
	if err != nil {
		return nil, err
	}
	now, newest := states[0].Now, int64(0)
	for _, s := range states {
		now, newest = min(now, s.Now), max(newest, s.Newest)
	}
	if newest <= now {
		return nil, nil
	}
	found = map[*target][]mention{}
	targets = slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return !t.isNew || t.command == nil })
	return found, r.eachMention(ctx, targets, Reference.inItems, func(_ context.Context, t *target, m mention) (Extent, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if first, _ := slices.BinarySearch(m.times, now+1); first < len(m.times) {
			m.Key, m.times = slices.Clone(m.Key), m.times[first:]
			found[t] = append(found[t], m)
		}
		return Extent{}, nil
	})
}

// redactItemsAhead takes the keys out of what findItemsAhead found. It comes before the drop, so that a run which only
// finishes the erasure can spare every item that is later than its time.
func (r *run) redactItemsAhead(ctx context.Context, targets []*target, found map[*target][]mention) error {
	if len(found) == 0 {
		return nil
	}
	ownField := r.references[0].Type.Key[0]
	byShard := make([]map[schema.FieldID][]codec.Part, r.codec.Shards())
	for _, t := range targets {
		for _, m := range found[t] {
			if byShard[m.shard] == nil {
				byShard[m.shard] = map[schema.FieldID][]codec.Part{}
			}
			for _, time := range m.times {
				m.Seen = time + 1
				byShard[m.shard][m.field] = append(byShard[m.shard][m.field], m.Part)
			}
			if m.field != ownField {
				t.command.NamedAhead = append(t.command.NamedAhead, m.times...)
			}
			t.Matched, t.command.Matched, r.sequences[m.sequenceValue()] = true, true, true
		}
		if len(found[t]) > 0 {
			times := slices.Compact(slices.Sorted(slices.Values(t.command.NamedAhead)))
			t.command.NamedAhead = times[:min(len(times), codec.MaxAheadEvents)]
		}
	}
	return r.eachShard(ctx, Erasing, func(ctx context.Context, shard int) error {
		for _, field := range slices.Sorted(maps.Keys(byShard[shard])) {
			batch := r.newRedactions(ctx, shard, field, true)
			for _, part := range byShard[shard][field] {
				if err := batch.Add(part); err != nil {
					return err
				}
			}
			if err := batch.Flush(); err != nil {
				return err
			}
		}
		return nil
	})
}

// knownReach is the time up to which the key is known to have had events that were stamped ahead, in any field, or else the
// erasure's time. Reach alone shows no such event, since other entities' events can extend it.
func (t *target) knownReach() int64 {
	reach := t.Time
	if len(t.ahead) > 0 || t.repeated > t.Time {
		reach = t.Reach
	}
	return slices.Max(append([]int64{reach}, t.namedAhead...))
}

// mayBeUndoneOn reports whether a restore or a recovery may have undone a shard's part of an earlier call's erasure.
func (t *target) mayBeUndoneOn(shard int) bool {
	return !t.isNew && t.watchedSince[shard].Undone.Contains(t.Time)
}

// removeMentions takes the keys out of all other entities.
func (r *run) removeMentions(ctx context.Context, targets []*target) error {
	return r.eachMention(ctx, targets, Reference.isHeld, func(ctx context.Context, t *target, m mention) (Extent, error) {
		if m.Object == 0 {
			return Extent{}, r.eraseHolder(ctx, t, m)
		}
		return r.judgeItems(t, m), nil
	})
}

// judgeItems is the visitor of a sequence or a list.
func (r *run) judgeItems(t *target, m mention) Extent {
	r.mu.Lock()
	defer r.mu.Unlock()
	extent := Extent{Before: t.Time + 1}
	if !t.isNew && !t.finished && !t.itemsAheadGone {
		extent.Before = t.Reach + 1 // events that were stamped ahead are erased too
	}
	if t.mayBeUndoneOn(m.shard) {
		extent.Before = max(extent.Before, t.knownReach()+1)
	}
	if !extent.Has(m.times[len(m.times)-1]) {
		t.HasLater = !t.isNew
	}
	if slices.ContainsFunc(m.times, extent.Has) {
		t.Matched, r.sequences[m.sequenceValue()] = true, true
	}
	return extent
}

// eraseHolder erases an entity whose key holds an erased one.
func (r *run) eraseHolder(ctx context.Context, t *target, m mention) error {
	before, err := r.stateOf(ctx, m.Key)
	if err != nil {
		return err
	}
	command := codec.Erasure{Action: codec.FinishHolder, Key: m.Key, Time: t.Time, Matched: true}
	if t.itemsAheadGone || t.isNew || t.mayBeUndoneOn(m.shard) {
		command.Reach = t.knownReach() // the holder may still have an event that was stamped ahead
	}
	switch {
	case t.finished:
		command.Action = codec.EraseWholeBuckets
	case t.isNew:
		command.Action, command.Count, command.WatchedSince = codec.EraseHolder, before.Count, t.watchedSince[m.shard].Now
	case t.repeated > t.Time:
		command.Action, command.Reach = codec.EraseAsOf, t.repeated
	}
	after, err := r.sendAndRead(ctx, command)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if after.Doubted && (after.Time != before.Time || after.Reach != before.Reach) {
		r.incomplete++
	}
	if after.Held && !t.isNew {
		t.HasLater = true
	} else {
		t.Matched = true
		r.entities++
	}
	return nil
}
