package erasure

import (
	"context"
	"slices"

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
		err := r.search(ctx, reference, keys, func(ctx context.Context, m mention) (Extent, error) { return visit(ctx, byKey[m.erased], m) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (m mention) sequenceValue() sequenceValue {
	return sequenceValue{string(m.Key), int(m.Object), m.Row}
}

// noteItemsAhead finds the items that hold keys which are about to be erased, if any may be stamped ahead. After the
// erasure, nothing tells such an item from that of a later event.
func (r *run) noteItemsAhead(ctx context.Context, targets []*target) error {
	states, err := r.shardStates(ctx)
	if err != nil {
		return err
	}
	now, newest := states[0].Now, int64(0)
	for _, s := range states {
		now, newest = min(now, s.Now), max(newest, s.Newest)
	}
	if newest <= now {
		return nil
	}
	targets = slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return !t.isNew || t.command == nil })
	return r.eachMention(ctx, targets, Reference.inItems, func(_ context.Context, _ *target, m mention) (Extent, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, time := range m.times {
			if value := m.sequenceValue(); time > now {
				r.itemsAhead[value] = append(r.itemsAhead[value], time)
			}
		}
		return Extent{}, nil
	})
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
	switch { // events that were stamped ahead are erased too
	case t.isNew:
		extent = newExtent(t.Time+1, r.itemsAhead[m.sequenceValue()])
	case !t.finished:
		extent.Before = t.Reach + 1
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
	command := codec.Erasure{Action: codec.EraseAsOf, Key: m.Key, Time: t.Time, Matched: true}
	if t.finished {
		command.Action = codec.EraseWholeBuckets
	} else if t.isNew {
		command.Action, command.Count, command.WatchedSince = codec.EraseHolder, before.Count, t.watchedSince[m.shard].Now
	} else {
		command.Reach = t.repeated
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
