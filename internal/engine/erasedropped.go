package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// erasureOfDroppedType reports whether a key is of a type that the schema has dropped, and if so the time of its erasure, or 0.
// Other entities can still hold such a key, so an import or a repair asks for it.
//
// An erasure under earlier rules gives 0. It may be inherited from a type with another key, and isInherited can't tell without the type.
func (st *store) erasureOfDroppedType(key []byte) (time int64, isDropped bool) {
	id := codec.EntityOf(key)
	i := slices.IndexFunc(st.schema.DroppedTypes, func(t schema.DroppedType) bool { return t.ID == id })
	if i < 0 || st.entityOf(key) != nil {
		return 0, false
	}
	low, high := st.hasher.Sum128(key)
	if first, found := st.readNote(firstTypeNote(id), 0); found {
		low ^= uint64(first) ^ st.hashType(st.schema.DroppedTypes[i]) // as in erasureHash
	}
	note := newNoteKey(noteErasure, low, high)
	if _, underV4 := st.readNote(note, erasureFinished); underV4 {
		time, _ = st.readNote(note, erasureStamp)
	}
	return time, true
}
