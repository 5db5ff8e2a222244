package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// erase drops an entity, and leaves a note of the time up to which its events stay out.
func (st *store) erase(key []byte) codec.Outcome {
	if !st.owns(key) || codec.EntityOf(key) == 0 {
		return codec.Invalid
	}
	e := st.entityOf(key)
	if e == nil {
		return codec.WrongSchema // the sender's name for it may now mean a type with another ID
	}
	st.dropKey(key)
	st.dropSplitTotals(e, key)
	note := st.erasureNote(key)
	upTo, _ := st.readNote(note, 0)
	upTo = max(upTo, st.stamp)
	if st.rules >= codec.RulesV2 {
		upTo = max(upTo, st.ahead.newest(st.boundHash(key)))
		st.erasedUpTo = max(st.erasedUpTo, upTo)
		st.dropDoubts(e, key, codec.Period{To: math.MaxInt64})
	} else {
		upTo = max(upTo, st.newest)
	}
	st.writeNote(note, 0, upTo)
	st.erasures = true
	st.noteRevision()
	return codec.Saved
}

// dropKey drops the record of a key, and reports whether there was one.
func (st *store) dropKey(key []byte) bool {
	hash := st.index.Hash(key)
	s := st.index.Find(key, hash)
	if s == nil {
		return false
	}
	var record block.Editor
	record.Open(&st.Heap, s.Ref())
	st.preserveRecord(record.Block)
	st.dropRecord(&record)
	st.index.Remove(hash, s)
	return true
}

func (st *store) erasureNote(entityKey []byte) noteKey {
	low, high := st.hasher.Sum128(entityKey)
	return newNoteKey(noteErasure, low, high)
}

// erased reports whether an event is from before an erasure of one of its entities.
func (st *store) erased(key []byte, time int64) bool {
	if !st.erasures || (st.rules >= codec.RulesV2 && time > st.erasedUpTo) {
		return false
	}
	upTo, found := st.readNote(st.erasureNote(key), 0)
	return found && time <= upTo
}

// aheadTable knows which entities have events that are stamped later than the present, since an erasure must keep
// those out too, and must let in what happens next to any other entity. Entities that meet in a slot stand for all
// of that slot's, until the present has caught up with them.
type aheadTable struct{ slots *[aheadSlots]aheadSlot }

type aheadSlot struct {
	entity uint64 // its boundHash, or anyEntity
	time   int64
}

const (
	aheadSlots = 256
	anyEntity  = 0
)

func (a *aheadTable) slot(number uint64) *aheadSlot {
	if a.slots == nil {
		a.slots = new([aheadSlots]aheadSlot)
	}
	return &a.slots[number%aheadSlots]
}

func (a *aheadTable) add(entity uint64, time, stamp int64) {
	s := a.slot(entity)
	if s.time > stamp && s.entity != entity {
		entity = anyEntity
	}
	s.entity, s.time = entity, max(s.time, time)
}

// newest returns a time that is no earlier than any event of the entity, unless the present is later than all of them.
func (a *aheadTable) newest(entity uint64) int64 {
	if s := a.slot(entity); s.entity == entity || s.entity == anyEntity {
		return s.time
	}
	return 0
}

// assume makes the table say that any entity may have an event at a time, and none later.
func (a *aheadTable) assume(time int64) {
	for i := range uint64(aheadSlots) {
		*a.slot(i) = aheadSlot{anyEntity, time}
	}
}

// appendTo leaves out the slots that the present has caught up with, which are as good as empty.
func (a *aheadTable) appendTo(dst []byte, stamp int64) []byte {
	if a.slots != nil {
		for i, s := range a.slots {
			if s.time > stamp {
				dst = appendUvarints(dst, uint64(i+1), s.entity, uint64(s.time))
			}
		}
	}
	return append(dst, 0)
}

func (a *aheadTable) read(r *codec.Reader) {
	for number := r.Int(aheadSlots); number > 0; number = r.Int(aheadSlots) {
		*a.slot(uint64(number - 1)) = aheadSlot{r.Uvarint(), readTime(r)}
	}
}
