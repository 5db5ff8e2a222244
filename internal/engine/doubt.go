package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A doubt is a period for which a repair could not make one entity's object exact. Windows that start before its end
// are incomplete. It is kept as a note, and a later repair settles it by covering the part that a window reaches.

// The rows of a doubt's note.
const (
	doubtFrom = iota
	doubtTo
	doubtRevision
	doubtObject // from RulesV4 on, since the note's key is only a hash
)

// repairRecord is a repair of all entities that has ended.
type repairRecord struct {
	codec.Period
	revision uint64 // when it began
}

// maxRepairRecords bounds the list before RulesV4. The doubts that an older repair settled then count again.
const maxRepairRecords = 64

// recordRepair lists a repair of all entities that has ended. Under RulesV4 the list has just those that can settle a doubt.
func (st *gapState) recordRepair(ended repairRecord) {
	if st.rules < codec.RulesV4 {
		st.repairs = append(st.repairs, ended)
		st.repairs = slices.Delete(st.repairs, 0, max(len(st.repairs)-maxRepairRecords, 0))
		return
	}
	oldest := st.longestHorizon()
	if st.keepsFirstSightings() {
		oldest = 0 // the doubt of a first sighting outlasts the horizon
	}
	st.repairs = slices.DeleteFunc(st.repairs, func(r repairRecord) bool { return r.To <= oldest || ended.Covers(r.Period) })
	if ended.From < st.doubtsBefore {
		st.repairs = append(st.repairs, ended)
	}
}

// repairedSince reports whether repairs that began after a revision have covered a period: one repair, or under RulesV4
// several together.
func (st *gapState) repairedSince(revision uint64, p codec.Period) bool {
	return p.CoveredBy(func(yield func(codec.Period) bool) {
		for _, r := range st.repairs {
			if r.revision > revision && (st.rules >= codec.RulesV4 || r.Covers(p)) && !yield(r.Period) {
				return
			}
		}
	})
}

func (st *gapState) doubtNote(key []byte, o *object) noteKey {
	low, high := st.hasher.Sum128(key)
	return newNoteKey(noteDoubt, low^mix(uint64(o.ID)), high)
}

// doubt notes that the repair under way leaves a period of an object inexact.
func (st *gapState) doubt(key []byte, o *object, p codec.Period) {
	note := st.doubtNote(key, o)
	if st.rules >= codec.RulesV4 && st.inRepair(key) && st.isBeingSettled(note) {
		st.dropNote(note) // or the new doubt would renew it
	}
	st.extendDoubt(note, p)
	if st.rules >= codec.RulesV4 {
		st.writeNote(note, doubtObject, o.doubtName())
	}
}

// isBeingSettled reports whether the repair under way covers a doubt from before it began. The repair's own loss marks that
// period until a repair of it ends.
func (st *gapState) isBeingSettled(note noteKey) bool {
	revision, found := st.readNote(note, doubtRevision)
	return found && st.repairing && uint64(revision) < st.repair.revision && st.repair.period.Covers(st.openDoubt(note, 0))
}

func (st *gapState) extendDoubt(note noteKey, p codec.Period) {
	p = p.Hull(st.openDoubt(note, 0))
	st.writeNote(note, doubtFrom, p.From)
	st.writeNote(note, doubtTo, p.To)
	st.writeNote(note, doubtRevision, int64(st.repair.revision))
	st.doubtsBefore = max(st.doubtsBefore, p.To)
	st.noteGapUntil(p.To)
}

// openDoubt returns the part of a doubt from a time on, unless a later repair has covered that.
func (st *gapState) openDoubt(note noteKey, from int64) codec.Period {
	to, found := st.readNote(note, doubtTo)
	if !found || to <= from {
		return codec.Period{}
	}
	start, _ := st.readNote(note, doubtFrom)
	revision, _ := st.readNote(note, doubtRevision)
	open := codec.Period{From: max(start, from), To: to}
	if st.repairedSince(uint64(revision), open) {
		return codec.Period{}
	}
	return open
}

// doubtIn returns the part of a period for which a repair has left an object inexact.
func (st *gapState) doubtIn(key []byte, o *object, p codec.Period) codec.Period {
	if p.From >= st.doubtsBefore {
		return codec.Period{}
	}
	open := st.openDoubt(st.doubtNote(key, o), p.From)
	open.To = min(open.To, p.To)
	return open
}

// answersAfter reports whether a question for a sequence's last items finds them all without reaching into a doubt. That
// ends just after the oldest item that the repair kept, and what is missing came before that item.
func (st *gapState) answersAfter(v *view, doubt codec.Period) bool {
	if v.ask.Op != codec.OpItems || v.content != tree.HoldsItems || v.isGrouped() {
		return false
	}
	w := st.newItemWalk(v)
	w.from = max(v.from, doubt.To-1)
	st.eachRun(v, func(r run.Run) bool {
		_, _, more := w.pick(r, 0, r.Count())
		return more
	})
	return w.wanted == 0
}

// dropDoubts drops an entity's doubts that lie within a period.
func (st *gapState) dropDoubts(e *entity, key []byte, p codec.Period) {
	if st.doubtsBefore == 0 {
		return
	}
	notes := []noteKey{missedNote(st.hasher.Sum64(key))}
	for i := range e.objects {
		notes = append(notes, st.doubtNote(key, &e.objects[i]))
	}
	for _, note := range notes {
		if doubt := st.openDoubt(note, 0); doubt.Empty() || p.Covers(doubt) {
			st.dropNote(note)
		}
	}
}
