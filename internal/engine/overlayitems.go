package engine

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/engine/run"
)

// pendingItem is an item that is in no run. Its cells use no names.
type pendingItem struct {
	time   int64
	cells  []byte
	update int // in its overlay
}

// eachRange is eachRun with the pending items in their places. It visits a run's items from low up to high, or else
// one loose item. Each visitor says whether it wants more.
func (st *recordState) eachRange(v *view, visitRun func(r run.Run, low, high int) bool, visitLoose func(pendingItem) bool) {
	loose := v.pendingItems()
	if len(loose) > 0 && v.isList() {
		loose = st.relist(v, loose)
		v.data, v.isTree = nil, false
	}
	moreStored, moreLoose := true, true
	st.eachRun(v, func(r run.Run) bool {
		high := r.Count()
		// Of equal times, the later saved comes first.
		for ; moreStored && moreLoose && len(loose) > 0 && loose[len(loose)-1].time >= r.Oldest(); loose = loose[:len(loose)-1] {
			item := loose[len(loose)-1]
			low := r.CountBefore(item.time + 1)
			moreStored = low == high || visitRun(r, low, high)
			moreLoose, high = visitLoose(item), low
		}
		return moreStored && moreLoose && visitRun(r, 0, high)
	})
	for i := len(loose) - 1; moreLoose && i >= 0; i-- {
		moreLoose = visitLoose(loose[i])
	}
}

// relist returns all the items of a set's list as they would be after the pending ones, in the order of time and then of saving.
func (st *recordState) relist(v *view, pending []pendingItem) []pendingItem {
	var runs []run.Run
	st.eachRun(v, func(r run.Run) bool {
		runs = append(runs, r)
		return true
	})
	var items []pendingItem
	for _, r := range slices.Backward(runs) {
		time := r.Oldest()
		for at := r.ItemsAt(); at < len(r); {
			gap, cellsAt, end := r.Item(at)
			if at > r.ItemsAt() {
				time += gap
			}
			at = end
			if time >= v.from {
				items = append(items, pendingItem{time: time, cells: r[cellsAt:end]})
			}
		}
	}
	items = append(items, pending...)
	latest := make(map[string]int, len(items))
	var room [16]byte
	for i, item := range items {
		member := st.memberOfItem(room[:0], v.object, item.cells)
		if earlier, found := latest[string(member)]; !found || items[earlier].time <= item.time {
			latest[string(member)] = i
		}
	}
	kept := items[:0]
	for i, item := range items {
		if latest[string(st.memberOfItem(room[:0], v.object, item.cells))] == i || isOfUnknownMember(item.cells) {
			kept = append(kept, item)
		}
	}
	slices.SortStableFunc(kept, func(a, b pendingItem) int { return cmp.Compare(a.time, b.time) })
	return kept
}
