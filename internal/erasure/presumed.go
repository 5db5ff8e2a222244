package erasure

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/wire/codec"
)

// PresumedExtents is Extents for events that name their keys only in another field, such as a payee. The key's shard never got
// those, so within an erasure's reach it rejects the later ones too. It knows the times of the erased items. For the other events,
// what the other entities hold decides:
//
//   - An erasure takes the key from the items that are stamped ahead before it drops the entity. So if an item has the key, the events
//     of that time came later. That doesn't hold for a repeat or an earlier release's erasure until it is finished.
//   - Once the erasure is finished, a longer key that exists has its own record of it, or had no event before it, unless its type
//     was added later.
//
// Any other such event is presumed to be erased, and what loses the key for it is flagged.
func (e *Eraser) PresumedExtents(ctx context.Context, rejected map[string][]int64) (map[string]Extent, error) {
	extents, targets, err := e.readExtents(ctx, rejected)
	if err != nil {
		return nil, err
	}
	searched := map[string]*target{}
	var period codec.Period
	for _, t := range targets {
		extent := extents[string(t.key)]
		isErased := func(time int64) bool { return time <= t.repeated }
		extent.presumed = slices.DeleteFunc(slices.Clone(extent.at), isErased)
		if len(extent.presumed) == 0 {
			continue
		}
		extent.at = slices.DeleteFunc(extent.at, func(time int64) bool { return !isErased(time) })
		extent.holders = map[string]bool{}
		extents[string(t.key)], searched[string(t.key)] = extent, t
		period = period.Hull(codec.Period{From: extent.presumed[0], To: slices.Max(extent.presumed) + 1})
	}
	if len(searched) == 0 {
		return extents, nil
	}
	if err := e.withShardsSchema(ctx, func() error { return e.findLaterEvents(ctx, extents, searched, period) }); err != nil {
		return nil, err
	}
	for _, t := range targets {
		extents[string(t.key)] = extents[string(t.key)].decide(t.namedAhead)
	}
	return extents, nil
}

// decide leaves a time presumed only if it has both an erased item and a later one, or neither.
func (e Extent) decide(erasedItems []int64) Extent {
	candidates := e.presumed
	e.presumed = nil
	for _, time := range candidates {
		switch isErased := slices.Contains(erasedItems, time); {
		case isErased == slices.Contains(e.shown, time):
			e.presumed = append(e.presumed, time)
		case isErased:
			e.named = append(e.named, time)
		}
	}
	return e
}

// findLaterEvents sets shown, unclear and holders in some keys' extents, whose presumed times lie in a period.
func (e *Eraser) findLaterEvents(ctx context.Context, extents map[string]Extent, targets map[string]*target, period codec.Period) error {
	states, err := e.shardStates(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	spare := func(_ context.Context, m mention) (Extent, error) {
		mu.Lock()
		defer mu.Unlock()
		extent, t := extents[m.erased], targets[m.erased]
		times := &extent.shown
		switch {
		case states[m.shard].Undone.Contains(extent.Before - 1), !t.finished && !t.itemsAheadGone: // the shard may have the erased events
			times = &extent.unclear
		case m.Object == 0 && t.finished:
			extent.holders[string(m.Key)] = e.codec.Schema().EntityByID(codec.EntityOf(m.Key)).AddedIn <= 1
		}
		for _, time := range m.times {
			if _, found := slices.BinarySearch(extent.presumed, time); found && !slices.Contains(*times, time) {
				*times = append(*times, time)
			}
		}
		extents[m.erased] = extent
		return Extent{}, nil
	}
	for _, r := range HeldReferences(e.codec) {
		ofType := slices.DeleteFunc(slices.Sorted(maps.Keys(targets)), func(key string) bool { return codec.EntityOf([]byte(key)) != r.Entity })
		if err := e.search(ctx, r, ofType, period, spare); err != nil {
			return err
		}
	}
	return nil
}
