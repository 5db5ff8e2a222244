package table

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
)

// TrimMembers removes from the set in ed the members that were last seen before horizon.
func (w *Writer) TrimMembers(ed *block.Editor, horizon int64) {
	var t Table
	t.Open(ed.Bytes())
	w.rows = slices.DeleteFunc(t.AppendRows(w.rows[:0]), func(r Row) bool { return r.A < horizon })
	ed.Replace(w.Encode(w.rows, true))
}

// MembersSince counts the members of a table in the pool that were last seen at or after from.
func MembersSince(data []byte, from int64) (count int64) {
	if len(data) == 0 {
		return 0
	}
	t := packedAt(arena.MemOf(data), 0)
	stride, threshold := t.stride()+t.bWidth(), from-int64(t.base())
	if threshold <= 0 {
		return int64(uint32(len(data)-t.first()) / uint32(stride))
	}
	for at, mask := t.first()+memberKeyWidth, arena.Mask(t.aWidth()); at < len(data); at += stride {
		count += 1 + (int64(t.Word(at)&mask)-threshold)>>63
	}
	return count
}
