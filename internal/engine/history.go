package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// history is what a shard must know of an object's past to say when it is complete, and to let an import fill it.
type history struct {
	// Windows that start before completeFrom are incomplete, for the reason gap.
	completeFrom int64
	gap          codec.Gap

	// Every event at or after fedFrom reached the object as an ordinary write. Earlier ones may come by an ordinary
	// write, by an import for this object alone, or by both, so fill remembers those that have come. It is kept until
	// they have expired, or until fillUntil if that is set. An object that an event can't double has none.
	fedFrom   int64
	fill      *dedup.Table
	fillUntil int64

	cuts    []cut
	orphans codec.Period // spans the expired sightings that were imported and extended nothing

	lateFirsts lateFirsts
	loads      *codec.Loads // of a table; nil until there is something to note
	cureNeeds
}

func (h *history) cause() codec.Cause {
	if h.gap == codec.GapStream {
		return codec.Cause{Why: api.WhyStreamLoss, Period: codec.Period{To: h.completeFrom}}
	}
	return codec.Cause{Why: h.gap.Why(), Period: codec.Period{To: h.completeFrom}}
}

// cut says that when an era began, the object's data before horizon had expired. It must stay so even though the
// horizon then moved back, because some copies have trimmed it and others haven't.
type cut struct {
	era     uint16
	horizon int64
}

// cutAll is the horizon of a cut that discards all earlier data.
const cutAll = math.MaxInt64

func (st *recordState) history(o *object) *history { return &st.histories[o.ordinal] }

// allObjects returns the schema's objects, or none if the store has no schema.
func (st *recordState) allObjects() []*object {
	if st.parsedSchema == nil {
		return nil
	}
	return st.objects
}

// owner returns the object whose data a record's section holds, or nil if it was dropped.
func (st *recordState) owner(e *entity, record block.Block, s block.Section) *object {
	if o := e.object(s.Object()); o != nil && st.cutFor(o, record) != cutAll {
		return o
	}
	return nil
}

// horizonFor returns the time before which the object's data in a block may be trimmed.
func (st *recordState) horizonFor(o *object, b block.Block) int64 {
	return max(st.storedFrom(o), st.cutFor(o, b))
}

// cutFor returns the latest horizon among the cuts that were made since a block was last trimmed, or 0.
func (st *recordState) cutFor(o *object, b block.Block) (horizon int64) {
	if b.Era() == st.Era {
		return 0
	}
	return st.cutSince(o, b.Era())
}

// cutSince returns the latest horizon among the cuts that were made after an era, or 0.
func (st *recordState) cutSince(o *object, era uint16) (horizon int64) {
	cuts := st.history(o).cuts
	for i := len(cuts) - 1; i >= 0 && cuts[i].era > era; i-- {
		horizon = max(horizon, cuts[i].horizon)
	}
	return horizon
}

// cutAt records an object's present horizon before a change moves it back, so that what has expired stays expired on
// every copy. The caller must have started a new era.
func (st *onceState) cutAt(o *object) (horizon int64) {
	h := st.history(o)
	if !st.filling(o) {
		h.fedFrom = 0
		if h.fill != nil {
			h.fill.Forget()
		}
	}
	horizon = o.horizon(st.stamp)
	h.cuts = append(h.cuts, cut{st.Era, horizon})
	return horizon
}

// markIncomplete notes that the object is missing events before a time, and opens it to an import of them.
func (st *onceState) markIncomplete(o *object, h *history, before int64, gap codec.Gap) {
	st.noteGapUntil(before)
	if before > h.completeFrom {
		h.completeFrom, h.gap = before, gap
	}
	if o.idempotent() {
		return
	}
	if h.fill == nil {
		table := dedup.NewTable(st.idHeap, 0)
		h.fill = &table
	}
	h.fedFrom, h.fillUntil = max(h.fedFrom, before), 0
}

// completeSince notes that the object has been given all that it lacked from a time on.
func (st *store) completeSince(o *object, since int64) {
	if st.missesUpdates(o) || st.history(o).repairUpTo > 0 {
		return
	}
	st.keepNewTypeGap(st.entity(o.entity))
	if o.isTable {
		st.fillTable(o, since)
		return
	}
	h := st.history(o)
	h.completeFrom = min(h.completeFrom, since)
	if st.filling(o) && h.completeFrom <= o.horizon(st.stamp) {
		h.fillUntil = st.stamp + st.schema.RememberIDs
	}
}

// fillMode says what a write does about an object that is being filled.
type fillMode uint8

const (
	noteInFill    fillMode = iota // it counts the update unless the object has it, and notes it
	lookInFill                    // the same, but it notes nothing
	rewriteInFill                 // it counts the update in any case, since a repair has removed it, and notes it
	fillOnly                      // as noteInFill, but the entity's other objects don't get the update, so a mark of it as missing stays
)

func (st *onceState) filling(o *object) bool {
	h := st.history(o)
	return h.fill != nil && o.horizon(st.stamp) < h.fedFrom && (h.fillUntil == 0 || st.idClock() <= h.fillUntil)
}

// noteFill reports whether the object is being filled and holds the update already. If not, it notes that it is about to.
func (st *onceState) noteFill(o *object, u *update, mode fillMode) (held bool) {
	h, id := st.history(o), u.id
	if mode != rewriteInFill && st.holdsOtherTry(o, u) {
		return true
	}
	if u.time >= h.fedFrom || !st.filling(o) {
		return false
	}
	// An event that expired and is let in again is noted anew.
	for i := len(h.cuts) - 1; i >= 0; i-- {
		if h.cuts[i].horizon > u.time {
			id.Low ^= mix(uint64(h.cuts[i].era))
			break
		}
	}
	// So is an event that a repair has removed.
	id.Low ^= st.lastRemoval(u)
	if mode != lookInFill && h.fill.Len() < dedup.MaxIDs {
		held = !h.fill.Add(&id)
	} else {
		_, held = h.fill.Find(id)
	}
	return held && mode != rewriteInFill
}

// removedPeriod is a repair that began while some object was being filled, under RulesV4.
type removedPeriod struct {
	repairRecord
	entity uint64 // as in a loss
}

// noteRemoval outdates the IDs that the objects which are being filled have of the events of the repair that begins.
func (st *onceState) noteRemoval() {
	r, filling, oldest := &st.repair, slices.ContainsFunc(st.objects, st.filling), st.longestHorizon()
	st.revisions.removed = slices.DeleteFunc(st.revisions.removed, func(p removedPeriod) bool {
		return !filling || p.To <= oldest || r.period.Covers(p.Period) && (r.entity == 0 || r.entity == p.entity)
	})
	if filling {
		st.revisions.removed = append(st.revisions.removed, removedPeriod{repairRecord{r.period, r.revision}, r.entity})
	}
}

// lastRemoval returns a hash of the last repair that removed an entity's events of an update's time, or 0.
func (st *onceState) lastRemoval(u *update) uint64 {
	if len(st.revisions.removed) == 0 {
		return 0
	}
	entity := st.lossKey(u.key)
	for _, p := range slices.Backward(st.revisions.removed) {
		if p.Contains(u.time) && (p.entity == 0 || p.entity == entity) {
			return mix(^p.revision)
		}
	}
	return 0
}

// idTables lists the shard's own tables of IDs, then the objects' fills.
func (st *onceState) idTables() []*dedup.Table {
	tables := []*dedup.Table{&st.ids.Table, &st.streams.backlog.Table, &st.laterIDs}
	for _, h := range st.histories {
		if h.fill != nil {
			tables = append(tables, h.fill)
		}
	}
	return tables
}
