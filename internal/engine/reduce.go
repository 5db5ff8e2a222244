package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A query whose reductions cost at most maxReductionCost computes them in place, under its shard's lock. Any other counts as
// large: it copies their rows, and reduces the copies once it holds no lock. So no reduction keeps an event loop or a shard's
// writes waiting for much longer than a list of the same rows would.
const (
	// maxReductionCost is in the units of reduce.Reduction.RowCost, and comes to about one slice of an event loop.
	maxReductionCost = 40_000
	// Each bytesPerRow of a block count as one more row, since long strings are slow to compare and to hash.
	bytesPerRow = 128
	// sliceCost is that of finding a block within its run. Pending items can cut one run into many.
	sliceCost = 200
)

// reductionWork is what a query's reductions have done so far.
type reductionWork struct {
	askedUnder    *parsedSchema // the query's version, or nil if the shard doesn't have that
	mayDefer      bool
	isLong        bool // they are known to pass maxReductionCost
	reductionCost int
	deferred      []deferredReduction
	copies        []*copiedRows // for those
	copiedBytes   int
	searchCost    int // of the searches for a retry's first try
	laterAsks     codec.Reader
	historyStarts map[codec.ObjectRef]int64 // the shard's
}

// findReduction sets v.reduction, and reports whether there is one. A question names it by its place in one version of the schema.
// rest holds the query's later questions.
func (st *recordState) findReduction(v *view, rest codec.Reader) bool {
	if v.askedUnder == nil {
		return false
	}
	// A long query is found before any of it is done. Otherwise each check of a hot entity would take a whole slice of an event
	// loop, only to be deferred.
	if isFirst := v.reduction == nil; isFirst {
		v.isLong = st.foreseeCost(*v, rest, false) > maxReductionCost && st.foreseeCost(*v, rest, true) > maxReductionCost
	}
	v.reduction, v.laterAsks = v.askedUnder.reductions.Find(&v.ask), rest
	return v.reduction != nil
}

// foreseeCost adds up the reductions that can't stop early, from the view's question on. Unless byWindow is set, it counts all of
// a sequence's rows, which is quicker.
func (st *recordState) foreseeCost(v view, rest codec.Reader, byWindow bool) (cost int) {
	e := st.entity(v.entity)
	for n := 0; n < api.MaxQuestions && !rest.Failed() && cost <= maxReductionCost; n++ {
		if v.ask.Op == codec.OpReduce && (n == 0 || !v.ask.IsRider) {
			if r, o := v.askedUnder.reductions.Find(&v.ask), e.object(v.ask.Object); r != nil && o != nil && !r.MayStopEarly() {
				st.selectObject(&v, o, max(v.ask.Start(v.now), 0))
				cost += r.RowCost * min(st.storedItems(&v, byWindow)+len(v.pendingItems()), v.ask.Last)
			}
		}
		rest.IncludesEvent()
		rest.Ask(&v.ask) // which fails after the last
	}
	return cost
}

// storedItems counts a sequence's items, or only those in the window of the view's question.
func (st *recordState) storedItems(v *view, byWindow bool) int {
	switch {
	case !byWindow && v.isTree:
		return int(st.treeOf(v, 0).Rows)
	case !byWindow:
		return run.Run(v.data).Count()
	}
	w := st.newItemWalk(v)
	if w.until = math.MaxInt64; v.ask.End != 0 {
		w.until = v.ask.Until(v.now)
	}
	st.eachRun(v, func(r run.Run) bool {
		_, _, more := w.pick(r, 0, r.Count())
		return more
	})
	return w.picked
}

// appendReduction answers a question with codec.OpReduce, or defers it.
func (st *store) appendReduction(dst []byte, v *view, gap codec.Gap, from int64) []byte {
	presentGap := gap // what is left of it if the reduction needs no old row
	if gap != codec.GapNone {
		presentGap = st.gap(v, math.MaxInt64)
	}
	reducer := v.reduction.Begin(v.ask.Reduction, v.now, presentGap)
	defer reducer.Release()
	hasEarlierTry := reducer.IsRetry() && st.mayHaveEarlierTry(v, reducer)
	if hasEarlierTry {
		reducer.SetGap(codec.GapOwnEvent)
	}
	v.until = min(v.until, reducer.Before)
	// Even in a long query, one that stops early takes less time than copying its rows would.
	w, inPlace := st.newItemWalk(v), !v.isLong || v.mayDefer && v.reduction.MayStopEarly()
	isCut := inPlace && st.eachBlock(v, &w, func(block codec.Block, items int) bool {
		v.reductionCost += v.reduction.RowCost*(items+len(block.Items)/bytesPerRow) + sliceCost*int(oneIf(!block.Bare))
		inPlace = v.reductionCost <= maxReductionCost
		return inPlace && reducer.Add(&block)
	})
	v.isLong = v.isLong || !inPlace
	switch {
	case inPlace:
		if gap != presentGap && w.isSettled() && w.picked > 0 {
			gap = st.periodGap(v, codec.Period{From: reducer.Oldest(), To: math.MaxInt64}, false)
		}
		if gap != presentGap && gap != codec.GapNone {
			reducer.SetGap(gap)
		}
		dst = reducer.AppendAnswer(dst, isCut || needsEarlierHistory(from, v.historyFrom(), &w, reducer), from)
		if len(dst) > v.maxLength {
			v.unwritten++
		}
	case v.mayDefer:
		v.deferred = append(v.deferred, deferredReduction{
			Reduction: v.reduction, arguments: v.ask.Reduction, rows: st.copyRows(v), offset: len(dst), gap: gap, from: from, now: v.now,
			walk: st.newItemWalk(v), isCutAtLimit: st.cutOff(w.limit, w.limit, v.start), hasEarlierTry: hasEarlierTry, historyFrom: v.historyFrom(),
		})
	default:
		v.unwritten++ // so the read ends with NeedsRoom
	}
	return dst
}

// mayHaveEarlierTry reports whether a retry's first try may have had an earlier time, so that the two have different pasts. The
// reduction itself can't tell, since a row between the two times may end it.
func (st *recordState) mayHaveEarlierTry(v *view, reducer *codec.Reducer) bool {
	hasRowBetween := func(from, until int64) (found bool) {
		search := *v
		w := itemWalk{from: max(v.from, from), until: until, limit: v.Limit, wanted: v.Limit}
		st.eachBlock(&search, &w, func(block codec.Block, items int) bool {
			v.searchCost += items * len(v.Columns)
			found = reducer.MayHaveEventsRow(&block)
			return !found && v.searchCost <= maxReductionCost
		})
		return found
	}
	at := reducer.Before
	if at == math.MaxInt64 || hasRowBetween(at, at+1) {
		return false
	}
	longestRetry := st.schema.RememberIDs + (api.MaxLateness + api.MaxEarliness).Milliseconds()
	return hasRowBetween(at-longestRetry, at) || v.searchCost > maxReductionCost
}

// SetHistoryStarts tells the shard of a replay that each object has only the events from some time on. A reduction that earlier events
// could change is then incomplete. Call it before the shard is read.
func (s *Shard) SetHistoryStarts(starts map[codec.ObjectRef]int64) { s.historyStarts = starts }

func (v *view) historyFrom() int64 {
	return v.historyStarts[codec.ObjectRef{Entity: v.entity, Object: v.ID}]
}

// needsEarlierHistory reports whether events from before a replay's start could change a finished reduction. See SetHistoryStarts.
func needsEarlierHistory(from, historyFrom int64, w *itemWalk, reducer *codec.Reducer) bool {
	return historyFrom > 0 && from < historyFrom && (!w.isSettled() || reducer.Oldest() < historyFrom)
}

// DeferredReductions holds the reductions that a read has left out of its answer. The zero value holds none.
type DeferredReductions struct {
	reductions []deferredReduction
	copies     []*copiedRows
	start      int // of the answer in its buffer
}

type deferredReduction struct {
	*codec.Reduction
	arguments []byte
	rows      *copiedRows
	groups    codec.Block // in the place of rows, for a counter
	offset    int         // in the answer
	gap       codec.Gap
	from, now int64
	walk      itemWalk
	// isCutAtLimit says that the sequence may have lost an item of the window if it has just as many as its limit.
	isCutAtLimit  bool
	hasEarlierTry bool
	historyFrom   int64
}

// Finish takes what ReadDeferring has returned, and puts the answers of the deferred reductions in their places. It needs no lock,
// but the query must not have changed. Afterwards d holds none.
func (d *DeferredReductions) Finish(answer []byte, err error) ([]byte, error) {
	defer d.recycle()
	for i := len(d.reductions) - 1; i >= 0; i-- {
		reduced, failure := d.reductions[i].answer()
		if failure != nil {
			return answer[:d.start], failure
		}
		if answer = slices.Insert(answer, d.reductions[i].offset, reduced...); len(answer)-d.start > maxAnswerBytes {
			return answer[:d.start], ErrTooLarge
		}
	}
	return answer, err
}

func (d *DeferredReductions) recycle() {
	for _, rows := range d.copies {
		rowCopies.Put(rows)
	}
	d.reductions, d.copies = nil, nil
}

func (r *deferredReduction) answer() (_ []byte, err error) {
	defer failOnPanic(&err)
	if r.rows == nil {
		return r.appendOfGroups(nil), nil
	}
	reducer, w := r.Begin(r.arguments, r.now, r.gap), &r.walk
	defer reducer.Release()
	if r.hasEarlierTry {
		reducer.SetGap(codec.GapOwnEvent)
	}
	lacksRows := r.rows.eachBlock(w, r.from, func(block codec.Block, _ int) bool { return reducer.Add(&block) })
	isCut := !w.isSettled() && (lacksRows || w.passed > w.limit || w.passed == w.limit && r.isCutAtLimit)
	return reducer.AppendAnswer(nil, isCut || needsEarlierHistory(r.from, r.historyFrom, w, reducer), r.from), nil
}
