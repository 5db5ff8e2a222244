package engine

import (
	"cmp"
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (o *object) canAnswer(ask *codec.Ask) bool {
	switch {
	case !ask.Since && ask.Span > o.keep:
		return false
	case o.isTable:
		return ask.Op == codec.OpItems && ask.Last == 1 && ask.End == 0 && ask.Skip == 0
	case o.hasAt():
		return ask.Op == codec.OpValue
	case o.isGrouped():
		return ask.Op == codec.OpItems || ask.Op == codec.OpReduce
	case ask.Op == codec.OpItems:
		return o.content == tree.HoldsItems || (o.List > 0 && !ask.All && ask.End == 0)
	case ask.Op == codec.OpReduce:
		return o.content == tree.HoldsItems
	case ask.Op == codec.OpValue:
		return o.content == tree.HoldsBuckets || (o.content == tree.HoldsMembers && ask.End == 0)
	default:
		return o.content == tree.HoldsMembers && (ask.Op != codec.OpFirst || o.FirstSeen)
	}
}

// view is one entity's object, as a question sees it.
type view struct {
	*object
	ask    codec.Ask
	key    []byte
	now    int64
	record block.Block // nil for an entity that has none
	data   []byte      // of the object's section
	isTree bool
	trees  *tree.Forest // that the record names; nil for the shard's
	start  int64        // of the window
	from   int64        // what is earlier is outside the window, or has expired
	until  int64        // this and what is later is outside it too

	reduction *codec.Reduction // of an ask with codec.OpReduce

	cause codec.Cause // see blame

	// For the whole query:
	counted        uint64         // the bits of the flagCounters that have counted it
	composed       *workspace     // nil unless some of the entity's objects are there
	lacksDisk      bool           // the read knows nothing of the objects on disk
	pending        *pendingTotals // nil unless the query counts what is pending
	lacksPending   bool           // the entity has pending updates that the read can't count
	mayLackPending bool           // as in the query
	holdsOwnEvent  bool           // the answers have the event that the query is to leave out
	lacksOwnTime   bool           // that event has no time, so it may be any whose ID the shard has forgotten
	includesEvent  bool           // the query has passed its mark after which questions don't leave the event out
	maxLength      int            // of the buffer that takes its answers
	unwritten      int            // bytes of items that didn't fit
	leaves         int            // of sequences, visited so far
	reductionWork
}

// selectObject points a view at an object of its entity, for a window that starts at from.
func (st *recordState) selectObject(v *view, o *object, from int64) *view {
	var s block.Section
	v.object = o
	v.start = from
	v.from = from
	if v.composed != nil {
		v.record, v.trees = v.composed.holding(o)
	}
	if v.record != nil {
		s, v.from = v.record.FindTag(o.tag), max(from, st.cutFor(o, v.record))
	}
	v.data, v.isTree = v.record[s.Start:s.End], s.Form() == block.FormTree
	return v
}

func (st *store) answer(dst []byte, v *view) []byte {
	o, ask := v.object, &v.ask
	from := o.floor(ask.Start(v.now))
	if ask.Since && from < st.readableFrom(o, v.now) || ask.End != 0 && !ask.Ago && ask.End <= o.horizon(v.now) {
		return codec.AppendAnswer(dst, codec.FormPastKeep, codec.GapNone, from, 0)
	}
	v.until = math.MaxInt64
	if ask.End != 0 {
		v.until = o.floor(ask.Until(v.now))
		dst = codec.AppendUntil(dst, v.until)
	}
	if st.selectObject(v, o, from); o.isTable {
		return st.appendRow(dst, v)
	} else if o.isGrouped() {
		return st.appendGroups(dst, v)
	}
	gap := st.gap(v, from)
	var (
		form  codec.Form
		value int64
	)
	switch {
	case ask.Op == codec.OpItems && o.List > 0:
		gap = cmp.Or(gap, st.gap(st.selectObject(v, &o.parts[0], from), from))
		return st.appendItems(dst, v, gap, from)
	case ask.Op == codec.OpItems:
		if gap != codec.GapNone {
			gap = st.gap(v, st.oldestNeeded(v, from))
		}
		return st.appendItems(dst, v, gap, from)
	case ask.Op == codec.OpReduce:
		return st.appendReduction(dst, v, gap, from)
	case ask.Op != codec.OpValue:
		var ofErasure codec.Gap
		form, value, ofErasure = st.member(v, ask)
		gap = cmp.Or(gap, ofErasure)
		if ask.Op == codec.OpFirst && form == codec.FormTime && gap == codec.GapNone && st.rules >= codec.RulesV2 {
			gap = st.firstSeenGap(v, value)
		}
	case o.fold != table.FoldNone && len(o.parts) > 0:
		form, value = st.statistic(v, from)
	case o.fold != table.FoldNone:
		form, value = st.count(v)
	default:
		value = st.storedMembers(v) + v.pendingMembers()
	}
	return codec.AppendAnswer(dst, form, gap, from, value)
}

func (st *recordState) storedMembers(v *view) int64 {
	if v.isTree {
		return st.membersInTree(st.treeOf(v, 1), uint64(v.from/v.bucket))
	}
	return table.MembersSince(v.data, v.from/v.unit)
}

// gap says why an object may have the wrong events from some time on: the window's start, or the oldest item that an answer needs.
func (st *store) gap(v *view, from int64) codec.Gap {
	if v.lacksDisk && v.OnDisk {
		return codec.GapDisk
	}
	if st.hasNewTypes && st.awaitsShards(st.entity(v.entity)) {
		return v.blame(codec.Cause{Why: api.WhyObjectAdded, Period: codec.Period{To: api.MaxTimeMillis}})
	}
	if from < st.allCompleteFrom {
		window := codec.Period{From: from, To: math.MaxInt64}
		if v.hasBuckets() { // in a sequence, later events displace earlier ones
			window.To = v.until
		}
		if gap := st.periodGap(v, window, false); gap != codec.GapNone {
			return gap
		}
	}
	if st.streaming && isBehind(st.provedReached(), v.now, v.until) {
		if gap := st.lagGap(v); gap != codec.GapNone {
			return gap
		}
	}
	if record := v.record; st.overflows && (v.inputKind == inputMember || v.isGrouped()) && record != nil {
		if s := record.Overflow(v.ID); s.Exists() && codec.LoadTime(record[s.Start:]) >= v.from {
			return codec.GapMaxMembers
		}
	}
	switch {
	case v.inputKind == inputMember && v.keepsOutPendingSince(v.start):
		return codec.GapMaxMembers
	case v.mayLackPending && (!v.hasBuckets() || v.until > int64(st.settledAt)-maxLateness):
		return v.blame(codec.Cause{Why: api.WhyPendingLost, Period: codec.Period{From: max(int64(st.settledAt)-maxLateness, 0), To: v.now + maxEarliness + 1}})
	case v.lacksPending:
		return v.blame(codec.Cause{Why: api.WhyEventsWaiting, Period: codec.Period{From: v.now - maxLateness, To: api.MaxTimeMillis}})
	case v.omitsPendingSince(v.start):
		at := v.pending.of(v.object).omittedAt
		return v.blame(codec.Cause{Why: api.WhyBadField, Period: codec.Period{From: at, To: at + 1}})
	case v.holdsOwnEvent, v.lacksOwnTime && !v.includesEvent && len(v.data) > 0 && v.from <= st.forgottenUpTo():
		return codec.GapOwnEvent
	}
	return codec.GapNone
}

// storedSighting returns a member's sighting, if its last is in the view's window.
func (st *recordState) storedSighting(v *view, member uint64) (_ sighting, found bool) {
	data, from := v.data, v.from
	if v.isTree {
		data = nil
		if members := st.treeOf(v, 0); members.Root != 0 {
			var p tree.Path
			st.trees.Seek(&p, members, tree.Latest(member))
			leaf := st.Block(p.Leaf)
			data, from = leaf.Body(), max(from, st.cutFor(v.object, leaf))
		}
	}
	var t table.Table
	t.Open(data)
	i, found := t.Search(member)
	if !found {
		return sighting{}, false
	}
	r := t.Row(i)
	return sighting{(r.A - r.B) * v.unit, r.A * v.unit}, r.A >= from/v.unit
}

func (st *store) member(v *view, ask *codec.Ask) (_ codec.Form, _ int64, gap codec.Gap) {
	seen, found := v.pendingSighting(ask.Member)
	if found {
		found = seen.last >= v.start
		if st.lingers(v.object) {
			seen.first = st.firstOfRun(v, ask.Member, seen.first)
		}
	} else {
		seen, found = st.storedSighting(v, ask.Member)
	}
	var isDoubted bool
	seen.first, isDoubted = st.undoubtedFirst(v.object, seen.first)
	if found && st.hidesMembers() && seen.first <= st.erasedUpTo {
		seen, found, gap = st.withoutErased(v, seen)
	}
	switch {
	case ask.Op == codec.OpMember && found:
		return codec.FormInt, 1, gap
	case ask.Op == codec.OpMember:
		return codec.FormInt, 0, gap
	case !found:
		return codec.FormNone, 0, gap
	case ask.Op == codec.OpFirst && isDoubted && gap == codec.GapNone:
		return codec.FormTime, seen.first, v.blame(codec.Cause{Why: api.WhyFirstSeen, Period: codec.Period{To: seen.last + 1}})
	case ask.Op == codec.OpFirst:
		return codec.FormTime, seen.first, gap
	default:
		return codec.FormTime, seen.last, gap
	}
}
