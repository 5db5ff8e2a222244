package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An object whose `store` goes from disk to memory is returning. A copy goes on treating it as on disk, in a parsedSchema of its
// own, until it has merged each range twice. The first merge makes resident what the file had, and from then on no update defers the
// object. The second does the same for the updates that were deferred during the first.
const mergesToReturn = 2

// withReturning returns the schema that a copy runs while some objects are returning, or nil if it lacks one of them.
func (p *parsedSchema) withReturning(returning []codec.ObjectRef) *parsedSchema {
	if len(returning) == 0 {
		return p
	}
	own := parseSchemaText(p.text)
	own.returning = returning
	for _, ref := range returning {
		e := own.entity(ref.Entity)
		o := e.object(ref.Object)
		if o == nil {
			return nil
		}
		o.OnDisk = true
		e.onDisk.add(o)
	}
	return own
}

// moveToMemory precedes a change of the schema, and returns the next one as the copy must run it.
func (st *recordState) moveToMemory(next *parsedSchema) *parsedSchema {
	var returning []codec.ObjectRef
	for _, o := range next.objects {
		e := st.entity(o.entity)
		old := e.object(o.ID)
		if !st.usesDisk || o.OnDisk || old == nil || !old.OnDisk {
			continue
		}
		returning = append(returning, codec.ObjectRef{Entity: o.entity, Object: o.ID})
		for i := 0; e.filed.has(old) && i < len(st.disk.ranges); i++ {
			st.disk.ranges[i].mergesOwed = mergesToReturn
		}
	}
	return next.withReturning(returning)
}

// postponesReturn reports whether memory lacks the room for a range's returning objects. Its merges then keep them in the files.
func (p *Pool) postponesReturn(r *hashRange) bool {
	return r.mergesOwed == mergesToReturn && p.Used() >= p.returnLimit
}

// filed returns the entity type's objects that the merge writes to its file.
func (m *Merge) filed(e *entity) *objectSet {
	if m.postponesReturn {
		return &e.onDisk
	}
	return &e.filed
}

// bringBack makes an entity's returning objects resident, if they hold anything.
func (st *recordState) bringBack(w *workspace, key []byte, home *hashRange, entry []byte) {
	w.compose(key, st.findRecord(key), home, entry)
	if w.trimAll(); w.entryBytes(w.entity.returning(), w.record.Block) == 0 {
		return
	}
	var record block.Editor
	slot := st.openRecord(&record, key)
	w.copyTo(st, &record, &w.recordState, w.record.Block, w.entity.returning())
	st.noteChange(&record)
	slot.Set(&record)
}

// returning returns the entity type's objects that are on their way back to memory.
func (e *entity) returning() objectSet {
	return objectSet{e.onDisk[0] &^ e.filed[0], e.onDisk[1] &^ e.filed[1]}
}

// endReturn follows a merge. Once no range owes one, the copy runs the schema as it is written.
func (st *recordState) endReturn() {
	if len(st.returning) > 0 && !slices.ContainsFunc(st.disk.ranges, func(r hashRange) bool { return r.mergesOwed > 0 }) {
		st.parsedSchema = st.shared.parseSchema(st.text)
		st.disk.returns++
	}
}
