package engine

import (
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// maxCopiedBytes bounds the rows that one query copies under its shard's lock. A reduction that needs more is incomplete.
const maxCopiedBytes = 16 << 20

// overreadBytes follow the last run of a copy, since a run is read by whole words without bounds checks.
const overreadBytes = 64

// copiedRows holds what eachRange has visited of a sequence, for a query's deferred reductions. Each picks its own rows from that.
type copiedRows struct {
	object        *object
	includesEvent bool
	extent        rowExtent
	ranges        []copiedRange
	data          []byte
	isTruncated   bool // by maxCopiedBytes
}

// copiedRange is some of a run's items, or a pending item.
type copiedRange struct {
	start, end int // of the run, or of the item's cells, in copiedRows.data
	low, high  int // of the run's items
	isLoose    bool
	time       int64 // of the item
}

// rowExtent says how far back reductions read: to the time from, or until they have found so many items before the time until.
type rowExtent struct {
	from, until int64
	items       int
}

func (e rowExtent) union(other rowExtent) rowExtent {
	return rowExtent{min(e.from, other.from), min(e.until, other.until), max(e.items, other.items)}
}

// rowCopies recycles the copies, since allocating one took as long as reducing it.
var rowCopies = sync.Pool{New: func() any { return new(copiedRows) }}

// extentOf returns the extent of a question to the view's object.
func (v *view) extentOf(ask *codec.Ask, reduction *codec.Reduction) rowExtent {
	extent := rowExtent{v.floor(ask.Start(v.now)), reduction.Before(ask.Reduction), ask.Skip + ask.Last}
	if ask.End != 0 {
		extent.until = min(extent.until, v.floor(ask.Until(v.now)))
	}
	if ask.All {
		extent.items = ask.Skip + v.Limit + 1
	}
	return extent
}

// copyRows returns a copy that has the rows of a view's question. If it must make one, that also serves the query's later questions.
func (st *recordState) copyRows(v *view) *copiedRows {
	extent := v.extentOf(&v.ask, v.reduction)
	covers := func(rows *copiedRows) bool {
		return rows.object == v.object && rows.includesEvent == v.includesEvent && rows.extent.union(extent) == rows.extent
	}
	if i := slices.IndexFunc(v.copies, covers); i >= 0 {
		return v.copies[i]
	}
	rows := rowCopies.Get().(*copiedRows)
	*rows = copiedRows{object: v.object, includesEvent: v.includesEvent, extent: st.addLaterExtents(v, extent), ranges: rows.ranges[:0], data: rows.data[:0]}
	widest := *v
	st.fillCopy(rows, st.selectObject(&widest, v.object, rows.extent.from), maxCopiedBytes-v.copiedBytes)
	v.copies, v.copiedBytes = append(v.copies, rows), v.copiedBytes+len(rows.data)
	return rows
}

// addLaterExtents widens an extent by the later reductions of the same rows.
func (st *recordState) addLaterExtents(v *view, extent rowExtent) rowExtent {
	var ask codec.Ask
	for n, rest := 0, v.laterAsks; n < api.MaxQuestions && rest.More() && !rest.IncludesEvent(); n++ {
		if rest.Ask(&ask); rest.Failed() || ask.Op != codec.OpReduce || ask.IsRider || ask.Object != v.ask.Object {
			continue
		}
		if reduction := v.askedUnder.reductions.Find(&ask); reduction != nil {
			extent = extent.union(v.extentOf(&ask, reduction))
		}
	}
	return extent
}

// fillCopy copies the rows of an extent from the newest on, until they pass room bytes.
func (st *recordState) fillCopy(rows *copiedRows, v *view, room int) {
	var (
		found   int
		lastRun *byte
		ofRun   copiedRange
	)
	wantsMore := func() bool {
		rows.isTruncated = len(rows.data) > room
		return !rows.isTruncated && found < rows.extent.items
	}
	st.eachRange(v, func(r run.Run, low, high int) bool {
		if !wantsMore() {
			return false
		}
		if lastRun != &r[0] { // pending items can cut one run into many ranges
			lastRun, ofRun.start, ofRun.end = &r[0], len(rows.data), len(rows.data)+len(r)
			rows.data = append(rows.data, r...)
		}
		ofRun.low, ofRun.high = low, high
		rows.ranges = append(rows.ranges, ofRun)
		found += min(max(r.CountBefore(rows.extent.until), low), high) - low
		return low == high || r.CountBefore(v.from) <= low
	}, func(item pendingItem) bool {
		if !wantsMore() {
			return false
		}
		rows.ranges = append(rows.ranges, copiedRange{start: len(rows.data), end: len(rows.data) + len(item.cells), isLoose: true, time: item.time})
		rows.data = append(rows.data, item.cells...)
		found += int(oneIf(item.time < rows.extent.until))
		return true
	})
	rows.data = append(rows.data, make([]byte, overreadBytes)...)
}

// eachBlock is recordState.eachBlock for the copy and a window from start on. It reports whether the walk needed rows that didn't fit.
func (rows *copiedRows) eachBlock(w *itemWalk, start int64, visit func(block codec.Block, items int) bool) (lacksRows bool) {
	moreStored := true
	for _, r := range rows.ranges {
		switch data := rows.data[r.start:r.end]; {
		case w.isSettled():
			return false
		case r.isLoose && r.time >= start:
			w.visitLoose(pendingItem{time: r.time, cells: data}, visit)
		case !r.isLoose && moreStored:
			moreStored = w.visitRun(data, r.low, r.high, visit)
		}
	}
	return moreStored && rows.isTruncated
}
