package engine

import (
	"hash/crc64"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An object with a schema.Table is a sequence that retains one item: the newest version of the entity's row, which may be a deletion. So
// snapshots, data files, erasures and pending updates treat it as any sequence. This file has what differs, and loads.go has the loads.
// Package table is unrelated: it encodes counters and sets.

// rowVersion is an item of a table. The zero value stands for none.
type rowVersion struct {
	time   int64
	cells  []byte // of its fields
	origin codec.Origin
}

func (o *object) versionAt(time int64, item []byte) rowVersion {
	cells, origin := o.SplitVersion(item)
	return rowVersion{time, cells, origin}
}

// versionIn returns the one item of a run, which may be empty.
func (o *object) versionIn(r run.Run) rowVersion {
	if r.Count() == 0 {
		return rowVersion{}
	}
	_, cellsAt, end := r.Item(r.ItemsAt())
	return o.versionAt(r.Newest(), r[cellsAt:end])
}

// takesVersion reports whether an item that is being saved takes the place of the one in a run. In one millisecond the later one wins, except
// that no load undoes an event.
func (o *object) takesVersion(held run.Run, item []byte, time int64) bool {
	if held.Count() == 0 || held.Newest() < time {
		return true
	}
	return held.Newest() == time && (o.versionIn(held).origin.IsLoad() || !o.versionAt(time, item).origin.IsLoad())
}

// precedes reports whether a load has yet to reach the version.
func (held rowVersion) precedes(asOf int64, load codec.Origin) bool {
	return held.time < asOf || held.time == asOf && held.origin.IsLoad() && held.origin < load
}

func (held rowVersion) isByEventIn(p codec.Period) bool {
	return held.time > 0 && !held.origin.IsLoad() && p.Contains(held.time)
}

// checksum covers all of a version but its time. It is odd, and so neither 0 nor codec.NoTrueRow.
func (held rowVersion) checksum() uint64 {
	return (crc64.Checksum(held.cells, checksumTable)^uint64(held.origin))<<1 | 1
}

var checksumTable = crc64.MakeTable(crc64.ECMA)

// isCutTo reports whether a part describes the same version, with its time cut to a whole second as many exports have it.
func (held rowVersion) isCutTo(part *codec.Part) bool {
	return part.Seen-1 == held.time-held.time%1000 && part.Row == held.checksum()
}

// doubtWrongRow is a repair's removal for a table. It can't undo an event, since the version before that is gone. So it flags a row
// or a deletion of the period that no true event replaces, until a later event or load does. It reports whether there is one.
func (r removal) doubtWrongRow(part *codec.Part, table *object, horizon int64) (isWrong bool) {
	if r.rules < codec.RulesV8 || part.Row == 0 { // an earlier release's command sends the part back as it was listed
		return false
	}
	held := r.storedVersion(new(r.viewOf(part.Key, table)))
	if !held.isByEventIn(r.period) || held.time < max(horizon, r.replacedAsOf(table), part.Seen) || held.isCutTo(part) {
		return false
	}
	r.addDoubt(part.Key, table, codec.Period{From: held.time, To: held.time + 2}) // as in doubtItem
	return true
}

// setRow is addToRun for a table.
func (st *recordState) setRow(o *object, ed *block.Editor, item []byte, time int64) {
	if o.takesVersion(ed.Bytes(), item, time) {
		st.scratch.Runs.SetOnlyItem(ed, time, item)
	}
}

// runOfLargeRow returns the one run of a table whose row was too large for its record.
func (st *recordState) runOfLargeRow(t *tree.Tree) run.Run {
	if t.Root == 0 {
		return nil
	}
	var p tree.Path
	st.trees.Seek(&p, t, tree.Latest(math.MaxUint64))
	return st.Block(p.Leaf).Body()
}

// storedVersion returns the version that a view's table stores, even if that no longer counts.
func (st *recordState) storedVersion(v *view) rowVersion {
	if v.isTree {
		return v.versionIn(st.runOfLargeRow(st.treeOf(v, 0)))
	}
	return v.versionIn(v.data)
}

// appendRow answers a question to a table, with a list of its row or an empty one.
func (st *store) appendRow(dst []byte, v *view) []byte {
	row, loads := st.storedVersion(v), st.loadsOf(v.object)
	if row.time < v.from || row.precedes(loads.ReplacedAsOf, loads.ReplacedBy) {
		row = rowVersion{}
	}
	if pending := v.pendingItems(); len(pending) > 0 {
		if newest := pending[len(pending)-1]; newest.time >= max(row.time, loads.ReplacedAsOf) {
			row = v.versionAt(newest.time, newest.cells)
		}
	}
	dst = codec.BeginItems(dst, st.rowGap(v, row, loads), v.start)
	start, count := len(dst), 0
	if row.time > 0 && row.origin != codec.DeletedByEvent {
		item := codec.Block{Newest: row.time, Items: row.cells, Bare: true}
		if count = 1; len(dst)+item.Size() <= v.maxLength {
			dst = item.AppendTo(dst)
		} else {
			v.unwritten += item.Size()
		}
	}
	codec.EndItems(dst, start, count)
	return dst
}

// rowGap says why a table may lack a newer version than it has. Nothing from before that version matters, nor from before a load that has
// replaced the table.
func (st *store) rowGap(v *view, row rowVersion, loads *codec.Loads) codec.Gap {
	from, h := max(v.start, row.time, loads.ReplacedAsOf), st.history(v.object)
	switch {
	case v.lacksDisk && v.OnDisk:
		return codec.GapDisk
	case from < st.unloadedBefore(v.object, loads), st.isInterrupted(v.object, v.now) && v.start <= loads.Last.AsOf && row.precedes(loads.Last.AsOf, loads.Last.Number):
		return v.blame(notLoaded)
	case v.historyStarts != nil && v.TakesEvents() && max(from, loads.WholeAsOf()) < v.historyFrom():
		return v.blame(notLoaded)
	case v.TakesEvents():
		return st.gap(v, from)
	case from < h.completeFrom:
		return v.blame(h.cause())
	}
	if i := slices.IndexFunc(st.losses, isUndone); i >= 0 {
		return v.blame(st.losses[i].cause())
	}
	return codec.GapNone
}

var notLoaded = codec.Cause{Why: api.WhyNotLoaded, Period: codec.Period{To: api.MaxTimeMillis}}

// unloadedBefore returns the time before which a table lacks rows for want of a load, or 0.
func (st *recordState) unloadedBefore(o *object, loads *codec.Loads) int64 {
	switch h := st.history(o); {
	case loads.LoadedAsOf == 0 && !o.TakesEvents():
		return api.MaxTimeMillis
	case h.gap == codec.GapAdded:
		return h.completeFrom
	}
	return 0
}

// eventsMatterFrom returns the time of the oldest event whose lack can change an answer of an object.
func (st *recordState) eventsMatterFrom(o *object, now int64) int64 {
	if !o.TakesEvents() {
		return api.MaxTimeMillis
	}
	return max(o.horizon(now), st.replacedAsOf(o))
}

// addTables lists the tables that await a load.
func (l *gapList) addTables() {
	for _, o := range l.st.objects {
		if !o.isTable {
			continue
		}
		gap := Gap{Why: notLoaded.Why, Source: o.FullName, Period: notLoaded.Period, Objects: []string{o.FullName}, AllEntities: true, NeedsCure: true}
		if l.st.unloadedBefore(o, l.st.loadsOf(o)) > o.horizon(l.now) || l.st.isInterrupted(o, l.now) {
			l.gaps = append(l.gaps, gap)
		}
		if h := l.st.history(o); h.gap != codec.GapAdded && h.completeFrom > max(o.horizon(l.now), l.st.replacedAsOf(o)) && !l.st.mayEventsComplete(o) {
			cause := h.cause()
			gap.Why, gap.Source, gap.Period, gap.Table = cause.Why, sourceName(&cause, o), cause.Period, o.FullName
			l.gaps = append(l.gaps, gap)
		}
	}
}

// rewindTables precedes a stamp that is set back. A version from the future outranks the true ones until its time has come.
func (st *store) rewindTables(stamp, present int64) {
	for _, o := range st.allObjects() {
		if !o.isTable {
			continue
		}
		h, loads := st.history(o), st.loadsOf(o)
		loaded := max(loads.Last.AsOf, loads.LoadedAsOf, h.newestAsOf)
		latest := loaded
		if o.TakesEvents() {
			latest = max(latest, st.newest)
		}
		// An event may be stamped up to present by a right clock, and a load may not.
		if latest >= present || loaded > stamp && st.rules >= codec.RulesV8 {
			st.markIncomplete(o, h, latest+1, codec.GapRewind)
		}
		if loads.Unfinished && loads.ActiveAt > stamp && st.rules >= codec.RulesV8 {
			loads.ActiveAt = 0 // its silence would go unnoticed until then
		}
	}
}
