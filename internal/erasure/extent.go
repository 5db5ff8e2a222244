package erasure

import (
	"context"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Extent says which of a key's events are erased: all before a time, and some later ones, which were stamped ahead. Other
// events of that minute came after the erasure, and count.
type Extent struct {
	Before    int64
	at        []int64 // in order, and none is before Before
	inherited bool    // as in codec.ErasureState

	named    []int64         // in order: the times of erased events that name the key only in another field
	presumed []int64         // in order: the times of events that may instead be later ones. See PresumedExtents
	shown    []int64         // those of them at which a later event's item has the key, so that no search may redact by time
	unclear  []int64         // the same for an item that may instead be an erased one, which only the erasure may redact
	holders  map[string]bool // the longer keys whose own shards can judge those events
}

func newExtent(before int64, times []int64) Extent {
	later := slices.DeleteFunc(slices.Sorted(slices.Values(times)), func(time int64) bool { return time < before })
	return Extent{Before: before, at: slices.Clone(slices.Compact(later))}
}

// Union returns the extent of the events that are in either.
func (e Extent) Union(other Extent) Extent {
	union := newExtent(max(e.Before, other.Before), slices.Concat(e.at, other.at))
	union.inherited = e.inherited || other.inherited
	union.named = newExtent(union.Before, slices.Concat(e.named, other.named)).at
	union.presumed = newExtent(union.Before, slices.Concat(e.presumed, other.presumed)).at
	if len(union.presumed) > 0 {
		union.shown = slices.Concat(e.shown, other.shown)
		union.unclear = slices.Concat(e.unclear, other.unclear)
		union.holders = map[string]bool{}
		maps.Copy(union.holders, e.holders)
		maps.Copy(union.holders, other.holders)
	}
	return union
}

// In returns the extent of the events that have the key in a reference's fields. The key's shard judges each event that has
// it in its own fields, so the times of other fields' events don't apply to those.
func (e Extent) In(r Reference) Extent {
	if r.IsOwnKey() {
		e.named, e.presumed = nil, nil
	}
	return e
}

// Has reports whether the events of a time are erased.
func (e Extent) Has(time int64) bool { return e.HasFor(nil, time) }

// Presumes reports whether the events of a time are taken for erased, though they may be later ones.
func (e Extent) Presumes(time int64) bool {
	return !e.isKnown(time) && e.Has(time)
}

// isKnown reports whether the events of a time are erased without a presumption.
func (e Extent) isKnown(time int64) bool {
	_, found := slices.BinarySearch(e.at, time)
	_, isNamed := slices.BinarySearch(e.named, time)
	return found || isNamed || time < e.Before
}

func (e Extent) isRedactedAt(time int64) bool {
	return !e.Presumes(time) || !slices.Contains(e.shown, time) && !slices.Contains(e.unclear, time)
}

// HasFor is Has for the entity with a longer key, which is encoded.
func (e Extent) HasFor(holder []byte, time int64) bool {
	_, isPresumed := slices.BinarySearch(e.presumed, time)
	return e.isKnown(time) || isPresumed && !e.holders[string(holder)]
}

// Extents makes the extents of erased keys, which are encoded, from the times of events that their shards reject.
func (e *Eraser) Extents(ctx context.Context, rejected map[string][]int64) (map[string]Extent, error) {
	extents, _, err := e.readExtents(ctx, rejected)
	return extents, err
}

func (e *Eraser) readExtents(ctx context.Context, rejected map[string][]int64) (_ map[string]Extent, targets []*target, _ error) {
	for key, times := range rejected {
		targets = append(targets, &target{key: []byte(key), Result: Result{Time: slices.Max(times)}})
	}
	if len(targets) > 0 && e.Cluster.Map().Rules >= codec.RulesV4 { // earlier shards tell no time, and redact only up to one
		slices.SortFunc(targets, func(a, b *target) int { return slices.Compare(a.key, b.key) })
		err := e.withShardsSchema(ctx, func() error {
			return e.eachTarget(ctx, Finding, targets, func(ctx context.Context, t *target) error {
				state, err := e.stateOf(ctx, t.key)
				t.Time, t.inherited = state.Time, state.Inherited
				t.finished, t.repeated, t.namedAhead = state.Finished, state.Repeated, state.NamedAhead
				t.itemsAheadGone = state.ItemsAheadGone
				return err
			})
		})
		if err != nil {
			return nil, nil, err
		}
	}
	extents := map[string]Extent{}
	for _, t := range targets {
		extent := newExtent(t.Time+1, rejected[string(t.key)])
		extent.inherited = t.inherited
		extents[string(t.key)] = extent
	}
	return extents, targets, nil
}
