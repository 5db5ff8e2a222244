package codec

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// AppendRemoval appends an update that deletes an entity's row from a table, and gives nothing to any other object. row has the
// entity's key and an ID. A key that is too long has no row, so it gets no update.
func (e *Encoder) AppendRemoval(updates []Update, buf []byte, table ObjectRef, row schema.Row, time int64) ([]Update, []byte) {
	if slices.ContainsFunc(row, schema.IsTooLong) {
		return updates, buf
	}
	clear(e.row)
	copy(e.row, row)
	entity := &e.codec.layout.Entities[slices.IndexFunc(e.codec.layout.Entities, func(l EntityLayout) bool { return l.ID == table.Entity })]
	slot := slices.IndexFunc(entity.Slots, func(s Slot) bool { return s.ID == table.Object })
	id, start := e.identify(row[schema.EventID].Text()), len(buf)
	buf, key := appendTimeAndKey(buf, entity, e.row, time)
	shard := e.codec.ShardOfKey(key)

	mask := make([]byte, entity.MaskBytes())
	mask[slot/8] = 1 << (slot % 8)
	buf = append(append(buf, id[:]...), mask...)
	if deletion := entity.Slots[slot].appendDeletion(nil); slot == len(entity.Objects)-1 { // as in appendInputs
		buf = append(buf, deletion...)
	} else {
		buf = AppendBytes(buf, deletion)
	}
	buf = append(buf, e.earlier...)
	return append(updates, Update{Shard: shard, Entity: entity.ID, Data: buf[start:len(buf):len(buf)]}), buf
}
