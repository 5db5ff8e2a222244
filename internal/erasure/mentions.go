package erasure

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// eachMention searches all other entities for the targets' keys. visit is as a visitor.
func (r *run) eachMention(ctx context.Context, targets []*target, visit func(context.Context, *target, Reference, mention) (Extent, error)) error {
	keys, byKey := make([]string, len(targets)), map[string]*target{}
	for i, t := range targets {
		keys[i] = string(t.key)
		byKey[keys[i]] = t
	}
	for _, reference := range r.references {
		if !reference.isHeld(r.codec) {
			continue
		}
		err := r.search(ctx, reference, keys, func(ctx context.Context, m mention) (Extent, error) {
			return visit(ctx, byKey[m.erased], reference, m)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findInOthers looks for the new erasures' keys that have no record of their own, and notes on their shards which it has found.
// It must run before anything is erased: the holder may be in the same request, and a rerun can't see what a killed call has removed.
func (r *run) findInOthers(ctx context.Context, targets []*target) error {
	sought := slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return t.Matched || !t.isNew || t.Time != 0 })
	err := r.eachMention(ctx, sought, func(_ context.Context, t *target, _ Reference, _ mention) (Extent, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		t.Matched = true
		return Extent{}, nil
	})
	if err != nil {
		return err
	}
	return r.eachTarget(ctx, Finding, slices.DeleteFunc(sought, func(t *target) bool { return !t.Matched }), r.begin)
}

// removeMentions takes the keys out of all other entities.
func (r *run) removeMentions(ctx context.Context, targets []*target, states []codec.ErasureState) error {
	return r.eachMention(ctx, targets, func(ctx context.Context, t *target, reference Reference, m mention) (Extent, error) {
		if m.Object == 0 {
			return Extent{}, r.eraseHolder(ctx, t, reference, m)
		}
		return r.judgeItems(t, m, states[m.shard]), nil
	})
}

// mayBeUndoneOn reports whether a shard may lack its part of the erasure.
func (t *target) mayBeUndoneOn(shard codec.ErasureState) bool {
	return !t.finished || shard.Undone.Contains(t.cutoff)
}

// judgeItems is the visitor of a sequence, a list or a set.
func (r *run) judgeItems(t *target, m mention, shard codec.ErasureState) Extent {
	r.mu.Lock()
	defer r.mu.Unlock()
	extent := Extent{Before: t.Time + 1}
	if t.mayBeUndoneOn(shard) {
		extent.DoubtfulBefore = t.Reach + 1
	}
	end := max(extent.Before, extent.DoubtfulBefore)
	if m.newest >= end {
		t.HasLater = !t.isNew
	}
	t.Matched = t.Matched || m.oldest < end
	if m.oldest < end && !m.inSet {
		r.sequences[sequenceValue{string(m.Key), int(m.Object), m.Row}] = true
	}
	return extent
}

// eraseHolder erases an entity whose key holds an erased one.
func (r *run) eraseHolder(ctx context.Context, t *target, reference Reference, m mention) error {
	wasSearched := t.finished && (reference.IsOwnKey() || slices.Contains(t.searched, reference.place))
	command := codec.Erasure{Action: codec.DropHolder, Key: m.Key, Time: t.Time, Reach: t.Reach, Matched: true, Finished: wasSearched}
	command.Unsure = wasSearched && t.unsure && !reference.IsOwnKey()
	after, err := r.sendAndRead(ctx, command)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if after.Doubted && !t.isNew {
		r.incomplete[string(m.Key)] = true
	}
	if after.Held && !t.isNew {
		t.HasLater = true
	} else {
		t.Matched, r.entities[string(m.Key)] = true, true
	}
	return nil
}
