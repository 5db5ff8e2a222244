package judge

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

// tally is one object's value over a growing set of updates, for any window.
// A hot entity has about as many reads as updates, so both take O(log n).
type tally struct {
	object   object
	times    []int64 // every event time that may be added, ascending
	tree     []int64 // a Fenwick tree of weights over times
	total    int64
	lastSeen map[string]int64
}

func newTally(o object, updates []*update) *tally {
	t := &tally{object: o, lastSeen: map[string]int64{}}
	for _, u := range updates {
		t.times = append(t.times, u.TimeMs)
	}
	slices.Sort(t.times)
	t.times = slices.Compact(t.times)
	t.tree = make([]int64, len(t.times)+1)
	return t
}

func (t *tally) add(u *update) {
	weight := t.object.weight(u.Event)
	if weight == 0 {
		return
	}
	if t.object.member != nil {
		member := t.object.member(u.Event)
		if last, seen := t.lastSeen[member]; seen {
			if last >= u.TimeMs {
				return
			}
			t.addAt(last, -1)
		}
		t.lastSeen[member] = u.TimeMs
	}
	t.addAt(u.TimeMs, weight)
}

func (t *tally) addAt(timeMs, weight int64) {
	t.total += weight
	rank, _ := slices.BinarySearch(t.times, timeMs)
	for i := rank + 1; i < len(t.tree); i += i & -i {
		t.tree[i] += weight
	}
}

// since returns the total from a time on, or 1 or 0 for one member.
func (t *tally) since(fromMs int64, member string) int64 {
	if member != "" {
		if last, seen := t.lastSeen[member]; seen && last >= fromMs {
			return 1
		}
		return 0
	}
	sum := t.total
	rank, _ := slices.BinarySearch(t.times, fromMs)
	for i := rank; i > 0; i -= i & -i {
		sum -= t.tree[i]
	}
	return sum
}

// sweep returns, for each reading, the object's value over the updates whose
// moment is before the reading's cut.
func sweep(o object, updates []*update, readings []reading,
	moment func(*update) history.Instant, cut func(reading) history.Instant,
) []int64 {
	updates = slices.Clone(updates)
	slices.SortFunc(updates, func(a, b *update) int { return cmp.Compare(moment(a), moment(b)) })
	order := make([]int, len(readings))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(cut(readings[a]), cut(readings[b])) })

	t := newTally(o, updates)
	values := make([]int64, len(readings))
	for _, i := range order {
		r := readings[i]
		for len(updates) > 0 && moment(updates[0]) < cut(r) {
			t.add(updates[0])
			updates = updates[1:]
		}
		values[i] = t.since(coveredFrom(r), r.Member)
	}
	return values
}

// coveredFrom is the time from which an answer must hold every event. A full
// sequence answer may leave out events as old as its oldest item.
func coveredFrom(r reading) int64 {
	if r.Last > 0 && len(r.Items) >= r.Last {
		return r.Items[len(r.Items)-1].TimeMs + 1
	}
	return r.FromMs
}
