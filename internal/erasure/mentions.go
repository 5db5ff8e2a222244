package erasure

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// eachMention searches for the keys by each of the references that pass a test.
func (r *run) eachMention(ctx context.Context, targets []*target, isSearched func(Reference, *codec.Codec) bool,
	visit func(context.Context, *target, mention) (before int64, _ error),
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
		err := r.search(ctx, reference, keys, func(ctx context.Context, m mention) (int64, error) { return visit(ctx, byKey[m.erased], m) })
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
	return r.eachMention(ctx, targets, Reference.inItems, func(_ context.Context, _ *target, m mention) (int64, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if value := m.sequenceValue(); m.Object != 0 && m.Seen-1 > now {
			r.newestItems[value] = max(r.newestItems[value], m.Seen-1)
		}
		return 0, nil
	})
}

// removeMentions takes the keys out of all other entities.
func (r *run) removeMentions(ctx context.Context, targets []*target) error {
	return r.eachMention(ctx, targets, Reference.isHeld, func(ctx context.Context, t *target, m mention) (int64, error) {
		if m.Object == 0 {
			return 0, r.eraseHolder(ctx, t, m)
		}
		return r.judgeItem(t, m), nil
	})
}

// judgeItem is the visitor of an item.
func (r *run) judgeItem(t *target, m mention) (before int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	upTo := t.Time
	switch { // events that were stamped ahead are erased too
	case t.isNew:
		upTo = max(upTo, r.newestItems[m.sequenceValue()])
	case !t.finished:
		upTo = t.Reach
	}
	if m.Seen > upTo+1 {
		t.HasLater = !t.isNew
		return 0
	}
	t.Matched, r.sequences[m.sequenceValue()] = true, true
	return upTo + 1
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
	}
	if err := r.send(ctx, command); err != nil {
		return err
	}
	after, err := r.stateOf(ctx, m.Key)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if after.Doubted && after.Time != before.Time {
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
