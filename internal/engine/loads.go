package engine

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A load brings a snapshot of a table. Its rows are no events: they have no IDs, enter no ledger, and feed nothing else. Each counts as soon
// as it is saved. Only the load's end completes a new table, or removes the rows that the snapshot lacks. It removes them by raising the time
// before which versions don't count, so that takes no walk, and the sweep frees them as if they had expired.

// noLoads must not be changed.
var noLoads codec.Loads

func (st *recordState) loadsOf(o *object) *codec.Loads { return cmp.Or(st.history(o).loads, &noLoads) }

// replacedAsOf returns the time before which a load has removed all of a table's versions, or 0.
func (st *recordState) replacedAsOf(o *object) int64 {
	if !o.isTable {
		return 0
	}
	return st.loadsOf(o).ReplacedAsOf
}

// tableOf returns nil unless the schema has such a table.
func (p *parsedSchema) tableOf(ref codec.ObjectRef) *object {
	if o := p.entity(ref.Entity).object(ref.Object); o != nil && o.isTable {
		return o
	}
	return nil
}

// isInterrupted reports whether the rows that a load has not reached are in doubt. While a later load runs, they are as good as before it
// began, and nobody has been told that it has ended.
func (st *recordState) isInterrupted(o *object, now int64) bool {
	l := st.loadsOf(o)
	return l.Unfinished && (l.LoadedAsOf == 0 || st.history(o).followsInterrupted || now-l.ActiveAt > codec.LoadSilence.Milliseconds())
}

func (st *store) applyLoadStep(step *codec.LoadStep) codec.Outcome {
	o := st.tableOf(step.Table)
	switch {
	case step.Version != st.schema.Version && (step.Action == codec.LoadBegins || step.Action == codec.LoadEnds):
		return codec.WrongSchema
	case o == nil:
		return codec.Invalid
	case step.Action == codec.LoadGivesUp:
		return st.noteLoadActive(o, &step.Load, 0)
	case step.Action == codec.LoadGoesOn:
		return st.noteLoadActive(o, &step.Load, st.stamp)
	case step.Action == codec.LoadEnds:
		return st.endLoad(o, &step.Load)
	default:
		return st.beginLoad(o, &step.Load)
	}
}

func (st *store) beginLoad(o *object, load *codec.Load) codec.Outcome {
	loads := st.loadsOf(o)
	switch {
	case *load == loads.Last:
		return codec.Duplicate
	case load.Number <= loads.Last.Number:
		return codec.Overtaken
	case load.AsOf > st.stamp+maxEarliness:
		return codec.TooEarly
	}
	if h := st.history(o); st.rules >= codec.RulesV8 {
		h.followsInterrupted, h.newestAsOf = st.isInterrupted(o, st.stamp), max(h.newestAsOf, loads.Last.AsOf)
	}
	begun := *loads
	begun.Last, begun.Unfinished, begun.ActiveAt = *load, true, st.stamp
	begun.OldestAsOf = min(cmp.Or(loads.OldestAsOf, load.AsOf), load.AsOf)
	st.history(o).loads = &begun
	return codec.Saved
}

// noteLoadActive sets ActiveAt, unless the load has ended or been given up.
func (st *store) noteLoadActive(o *object, load *codec.Load, at int64) codec.Outcome {
	loads := st.loadsOf(o)
	if *load != loads.Last || !loads.Unfinished || loads.ActiveAt == 0 {
		return codec.Duplicate
	}
	loads.ActiveAt = at
	return codec.Saved
}

func (st *store) endLoad(o *object, load *codec.Load) codec.Outcome {
	loads := st.loadsOf(o)
	switch {
	case *load != loads.Last:
		return codec.Overtaken
	case !loads.Unfinished:
		return codec.Duplicate
	case st.awaitsShards(st.entity(o.entity)):
		return codec.Unavailable // the table is still missing events
	}
	loads.Unfinished, loads.LoadedAsOf = false, max(loads.LoadedAsOf, load.AsOf)
	if load.Replaces && load.AsOf >= loads.ReplacedAsOf {
		loads.ReplacedAsOf, loads.ReplacedBy, loads.ReplacedKeys, loads.ReplacedEndsOpen = load.AsOf, load.Number, load.Keys, load.EndsOpen
	}
	st.completeAddedTable(o)
	st.noteRevision()
	return codec.Saved
}

// noteAdded notes that a table has missed the events that were saved until now.
func (h *history) noteAdded(o *object, stamp int64) {
	if o.isTable && o.TakesEvents() {
		h.loads = cmp.Or(h.loads, new(codec.Loads))
		h.loads.AddedAt = stamp
	}
}

// awaitedAsOf returns the time of the oldest snapshot that has all that an added table lacks. That is earlier than completeFrom, which
// allows for events that were stamped ahead: a snapshot has a change once it was made, whatever its stamp.
func (st *recordState) awaitedAsOf(o *object) int64 {
	if h := st.history(o); h.gap == codec.GapAdded {
		return min(h.completeFrom, st.loadsOf(o).AddedAt)
	}
	return 0
}

// completeAddedTable ends the gap of an added table once a snapshot and its events leave no time between them.
func (st *store) completeAddedTable(o *object) {
	if h, asOf := st.history(o), st.loadsOf(o).WholeAsOf(); h.gap == codec.GapAdded && asOf > 0 && asOf >= st.awaitedAsOf(o) {
		st.keepNewTypeGap(st.entity(o.entity))
		h.completeFrom = 0
	}
}

// fillTable is completeSince for a table.
func (st *store) fillTable(o *object, since int64) {
	if h := st.history(o); st.mayEventsComplete(o) {
		h.completeFrom = min(h.completeFrom, since)
		st.completeAddedTable(o)
	}
}

// tableWithRun returns nil unless some table's last load has that Run.
func (st *recordState) tableWithRun(run uint64) *object {
	i := slices.IndexFunc(st.objects, func(o *object) bool { return st.history(o).loads != nil && st.loadsOf(o).Last.Run == run })
	if i < 0 {
		return nil
	}
	return st.objects[i]
}

// LoadsWithRun returns the loads of the table whose last load has that Run, or none.
func (s *Shard) LoadsWithRun(run uint64) codec.Loads {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.serving() {
		return noLoads
	}
	if table := s.store.tableWithRun(run); table != nil {
		return *s.store.loadsOf(table)
	}
	return noLoads
}

// openRows is openImport for a load's rows.
func (b *batchState) openRows(st *store) codec.Outcome {
	table := st.tableWithRun(b.chunk.Job)
	if table == nil {
		return codec.Overtaken
	}
	b.table = table
	loads := st.loadsOf(b.table)
	switch {
	case !loads.Unfinished:
		return codec.Duplicate
	case loads.ActiveAt == 0:
		return codec.Overtaken
	case loads.Last.AsOf < st.oldestLoadableAsOf(b.table):
		return codec.TooLate
	}
	loads.ActiveAt, st.disk.importedAt = st.stamp, st.stamp
	return codec.Saved
}

// unblockedBefore returns a time after all the erasures that the blocklist may have dropped.
func (st *erasureState) unblockedBefore() int64 {
	return max(st.cutoffs.unblockedBefore, st.olderErasuresEnd())
}

// oldestLoadableAsOf returns the time before which a snapshot could bring an erased key into a table, or 0.
func (st *erasureState) oldestLoadableAsOf(table *object) int64 {
	if st.mayHoldErasedKeys(table) {
		return max(st.history(table).unblockedBefore, st.unblockedBefore())
	}
	return st.history(table).unblockedBefore
}

// mayHoldErasedKeys reports whether only the blocklist can keep some erased keys out of a table: those in its fields, or in its entities' own keys.
func (st *erasureState) mayHoldErasedKeys(o *object) bool {
	e := st.entity(o.entity)
	return slices.ContainsFunc(st.blocked.references, func(r codec.Reference) bool { return r.InKeyOf(e.id, e.Key) || e.mayHoldIn(o, r.Fields) })
}

// saveRow saves a row of the load that openRows has accepted.
func (b *batchState) saveRow(st *store, u *update, s *keyindex.Slot) codec.Outcome {
	switch {
	case len(u.inputs) != 1 || u.inputs[0].object.ID != b.table.ID || u.time != st.loadsOf(b.table).Last.AsOf || u.omitted != nil:
		return codec.Invalid
	case st.erased(u, false):
		return codec.Erased
	}
	st.write(u, s, fillOnly)
	return codec.Saved
}

// describeTable answers codec.InspectTable.
func (st *store) describeTable(dst []byte, q *codec.Inspection, now int64) ([]byte, error) {
	ref, wantsStreams := q.InspectedTable()
	o := st.tableOf(ref)
	if o == nil {
		return nil, ErrWrongSchema
	}
	state := codec.TableState{Loads: *st.loadsOf(o), Now: max(now, st.stamp), AwaitsAsOf: st.awaitedAsOf(o), HasErasures: st.erasures || st.hasBlocked}
	if wantsStreams {
		st.describeStreamsOf(o, &state)
	}
	state.UnblockedBefore = st.oldestLoadableAsOf(o)
	return state.AppendTo(dst), nil
}

// countErasedRows answers codec.InspectionOfRows.
func (st *store) countErasedRows(dst, rows []byte) ([]byte, error) {
	const anyTime = 1
	var batch codec.Batch
	if !batch.Open(rows) {
		return nil, ErrInvalid
	} else if batch.Version != st.schema.Version {
		return nil, ErrWrongSchema
	}
	var count uint64
	inputs := make([]input, len(st.objects))
	for range batch.Count {
		key, body, _ := batch.Next()
		e := st.entityOf(key)
		if e.parseInputs(body, inputs) != 1 || !inputs[0].object.isTable {
			return nil, ErrInvalid
		}
		if st.isErasedAt(key, anyTime) || st.holdsBlockedValue(heldItem{e, key, inputs[0].object, inputs[0].cells}, anyTime) {
			count++
		}
	}
	return varint.Append(dst, count), nil
}

// holdsBlockedValue reports whether an item's fields have a key that was erased after a time.
func (st *erasureState) holdsBlockedValue(item heldItem, time int64) bool {
	for i, reference := range st.blocked.references {
		if held := item.keyIn(reference.Fields); held != nil && st.blocked.has(i, st.hasher.Sum64(held), time) {
			return true
		}
	}
	return false
}

// appendLoads appends the part of a snapshot's state that only tables have.
func (st *recordState) appendLoads(dst []byte) []byte {
	for _, o := range st.allObjects() {
		if o.isTable {
			dst = st.loadsOf(o).AppendTo(dst)
		}
	}
	return dst
}

func (st *recordState) readLoads(r *codec.Reader) {
	for _, o := range st.allObjects() {
		if !o.isTable {
			continue
		}
		if loads := r.Loads(); loads != noLoads {
			st.history(o).loads = &loads
		}
	}
}
