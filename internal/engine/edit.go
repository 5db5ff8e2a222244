package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
)

// This file has the changes to one object that only history needs. They look the entity up each time, and aren't fast.

// viewOf returns all of an entity's object that has not expired. It is good until the next change.
func (st *store) viewOf(key []byte, o *object) view {
	v := view{object: o, key: key, now: st.stamp, from: o.horizon(st.stamp)}
	if s := st.index.Find(key, st.index.Hash(key)); s != nil {
		v.record = st.Block(s.Ref())
		section := v.record.Find(o.ID)
		v.from = max(v.from, st.cutFor(o, v.record))
		v.data, v.isTree = v.record[section.Start:section.End], section.Form() == block.FormTree
	}
	return v
}

// findAgain returns the slot of an update's record, after changes that may have reshaped the index.
func (st *store) findAgain(u *update) *keyindex.Slot {
	u.hash = st.index.Hash(u.key)
	return st.index.Find(u.key, u.hash)
}

// writeInput counts one input, however old it is.
func (st *store) writeInput(key []byte, in *input, time int64) {
	var record block.Editor
	hash := st.index.Hash(key)
	s := st.editRecord(&record, st.index.Find(key, hash), key, hash)
	st.writeObject(&record, in, time)
	s.Set(&record)
}

// editObject calls edit with an editor that is narrowed to an object's section, if the entity has one.
func (st *store) editObject(key []byte, o *object, edit func(record *block.Editor, s block.Section)) {
	hash := st.index.Hash(key)
	slot := st.index.Find(key, hash)
	if slot == nil {
		return
	}
	var record block.Editor
	st.editRecord(&record, slot, key, hash)
	if s := record.Block.Find(o.ID); s.Exists() {
		record.NarrowTo(s)
		edit(&record, s)
	}
	slot.Set(&record)
}

// replaceItems builds a sequence anew.
func (st *store) replaceItems(key []byte, o *object, items []run.Item) {
	st.editObject(key, o, func(record *block.Editor, s block.Section) {
		st.releaseSection(o, record.Block, s)
		record.RemoveSection(s)
	})
	for _, it := range items {
		st.writeInput(key, &input{object: o, cells: it.Cells}, it.Time)
	}
}

// bucketTotal returns a counter's total in one bucket.
func (st *store) bucketTotal(key []byte, o *object, bucket uint64) (_ table.Total, found bool) {
	v := st.viewOf(key, o)
	if v.isTree {
		buckets := st.treeAt(v.data, 0)
		if buckets.Root == 0 {
			return table.Total{}, false
		}
		var p tree.Path
		st.trees.Seek(&p, buckets, tree.Latest(bucket))
		v.data = st.Block(p.Leaf).Body()
	}
	var t table.Table
	t.Open(v.data)
	if i, found := t.Search(bucket); found && int64(bucket) >= v.from/o.Bucket {
		return t.Row(i).Total, true
	}
	return table.Total{}, false
}

// replaceRow removes a counter's bucket or a set's member, if there is one. A bucket may have one replacement.
func (st *store) replaceRow(key []byte, o *object, rowKey uint64, replacement ...table.Row) {
	st.editObject(key, o, func(record *block.Editor, s block.Section) {
		if s.Form() == block.FormInline {
			before := len(record.Block)
			st.scratch.Tables.Replace(record, rowKey, replacement...)
			st.usage[o.ordinal].bytes += int64(len(record.Block) - before)
			return
		}
		removed, found := st.trees.Replace(st.size(o), st.treeAt(record.Bytes(), 0), rowKey, replacement...)
		if found && o.content == tree.HoldsMembers {
			st.addToTree(o, st.treeAt(record.Bytes(), 1), o.bucketOf(removed), -1)
		}
	})
}

// keptItems returns a copy of the items that every copy of a sequence retains, from old to new.
func (st *store) keptItems(v *view) (items []run.Item) {
	if v.isTree {
		st.trees.EachLeaf(st.treeAt(v.data, 0), func(leaf block.Block) { items = run.Run(leaf.Body()).AppendItems(items, v.from) })
	} else {
		items = run.Run(v.data).AppendItems(nil, v.from)
	}
	kept := v.Limit
	if len(items) > kept && st.retainsFrom(items[len(items)-kept-1].Time) {
		kept++
	}
	return items[max(len(items)-kept, 0):]
}
