package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the changes to one object that only history needs. They look the entity up each time, and aren't fast.

// adoptFor precedes each access to an object in this file, so that their callers needn't know where it is stored.
func (st *recordState) adoptFor(key []byte, o *object) {
	if o.OnDisk {
		st.adopt(key)
	}
}

// viewOf returns all of an entity's object that has not expired. It is good until the next change. It may adopt the entity, so a
// read must call it only on a workspace.
func (st *recordState) viewOf(key []byte, o *object) view {
	v := view{object: o, key: key, now: st.stamp, from: max(o.horizon(st.stamp), st.replacedAsOf(o))}
	if w := st.disk.workspace; w != nil {
		v.record, v.trees = w.holding(o)
	} else {
		st.adoptFor(key, o)
		v.record = st.findRecord(key)
	}
	if v.record != nil {
		section := v.record.Find(o.ID)
		v.from = max(v.from, st.cutFor(o, v.record))
		v.data, v.isTree = v.record[section.Start:section.End], section.Form() == block.FormTree
	}
	return v
}

// writeInput counts one input, however old it is.
func (st *recordState) writeInput(key []byte, in *input, time int64) {
	var record block.Editor
	st.adoptFor(key, in.object)
	s := st.openRecord(&record, key)
	st.writeObject(&record, in, time)
	s.Set(&record)
}

// editObject calls edit with an editor that is narrowed to an object's section, if the entity has one.
func (st *recordState) editObject(key []byte, o *object, edit func(record *block.Editor, s block.Section)) {
	st.adoptFor(key, o)
	if st.findRecord(key) == nil {
		return
	}
	var record block.Editor
	slot := st.openRecord(&record, key)
	if s := record.Block.Find(o.ID); s.Exists() {
		record.NarrowTo(s)
		edit(&record, s)
	}
	slot.Set(&record)
}

// replaceItems builds a sequence anew. It frees the old tree at once, since an erasure of many keys rebuilds one sequence
// many times, and would fill the memory before the sweep came by.
func (st *recordState) replaceItems(key []byte, o *object, items []run.Item) {
	st.editObject(key, o, func(record *block.Editor, s block.Section) {
		st.releaseSection(o, record.Block, s)
		if s.Form() == block.FormTree {
			st.freeDeadTree(st.treeAt(record.Block[s.Start:], 0))
		}
		record.RemoveSection(s)
	})
	for _, it := range items {
		st.writeInput(key, &input{object: o, cells: it.Cells}, it.Time)
	}
}

// bucketTotal returns a counter's total in one bucket.
func (st *recordState) bucketTotal(key []byte, o *object, bucket uint64) (_ table.Total, found bool) {
	v := st.viewOf(key, o)
	if v.isTree {
		buckets := st.treeOf(&v, 0)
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
func (st *recordState) replaceRow(key []byte, o *object, rowKey uint64, replacement ...table.Row) {
	st.editObject(key, o, func(record *block.Editor, s block.Section) {
		if s.Form() == block.FormInline {
			before := len(record.Block)
			st.scratch.Tables.Replace(record, rowKey, replacement...)
			st.usage[o.ordinal].bytes += int64(len(record.Block) - before)
			return
		}
		if o.content == tree.HoldsMembers {
			// A leaf of an earlier era may have members that the set's counts have dropped, and must not lose again.
			st.seekMember(new(tree.Path), o, st.treeAt(record.Bytes(), 0), rowKey)
		}
		removed, found := st.trees.Replace(st.size(o), st.treeAt(record.Bytes(), 0), rowKey, replacement...)
		if found && o.content == tree.HoldsMembers {
			st.addToTree(o, st.treeAt(record.Bytes(), 1), o.bucketOf(removed), -1)
		}
	})
}

// replaceMember gives a set's member just these sightings, or removes it if the first has expired.
func (st *recordState) replaceMember(part *codec.Part, o *object, times ...int64) {
	st.replaceRow(part.Key, o, part.Row)
	if len(times) == 0 || times[0] < st.storedFrom(o) {
		return
	}
	for _, time := range times {
		st.writeInput(part.Key, &input{object: o, value: int64(part.Row)}, time)
	}
}

// keptItems returns a copy of the items that every copy of a sequence retains, from old to new.
func (st *recordState) keptItems(v *view) (items []run.Item) {
	if v.isTree {
		st.trees.EachLeaf(st.treeOf(v, 0), func(leaf block.Block) { items = run.Run(leaf.Body()).AppendItems(items, v.from) })
	} else {
		items = run.Run(v.data).AppendItems(nil, v.from)
	}
	kept := st.limitOf(v)
	if len(items) > kept && st.retainsFrom(items[len(items)-kept-1].Time) {
		kept++
	}
	return items[max(len(items)-kept, 0):]
}
