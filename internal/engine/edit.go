package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the changes to one object that only history needs. They look the entity up each time, and aren't fast.

// viewOf returns all of an entity's object that has not expired. It is good until the next change.
func (st *store) viewOf(key []byte, o *object) view {
	v := view{object: o, key: key, now: st.stamp, from: o.horizon(st.stamp)}
	if s := st.find(key, st.hash(key)); s != nil {
		v.record = st.block(s.ref())
		section := v.record.find(o.ID)
		v.from = st.horizonFor(o, v.record)
		v.data, v.isTree = v.record[section.start:section.end], section.form() == formTree
	}
	return v
}

// findAgain returns the slot of an update's record, after changes that may have reshaped the index.
func (st *store) findAgain(u *update) *slot {
	u.hash = st.hash(u.key)
	return st.find(u.key, u.hash)
}

// writeInput counts one input, however old it is.
func (st *store) writeInput(key []byte, in *input, time int64) {
	var record editor
	hash := st.hash(key)
	s := st.editRecord(&record, st.find(key, hash), key, hash)
	st.writeObject(&record, in, time)
	s.set(&record)
}

// editObject calls edit with an editor that is narrowed to an object's section, if the entity has one.
func (st *store) editObject(key []byte, o *object, edit func(record *editor, s section)) {
	hash := st.hash(key)
	slot := st.find(key, hash)
	if slot == nil {
		return
	}
	var record editor
	st.editRecord(&record, slot, key, hash)
	if s := record.block.find(o.ID); s.exists() {
		record.narrowTo(s)
		edit(&record, s)
	}
	slot.set(&record)
}

// replaceItems builds a sequence anew.
func (st *store) replaceItems(key []byte, o *object, items []item) {
	st.editObject(key, o, func(record *editor, s section) {
		st.releaseSection(o, record.block, s)
		record.removeSection(s)
	})
	for _, it := range items {
		st.writeInput(key, &input{object: o, cells: it.cells}, it.time)
	}
}

// removeRow removes a counter's bucket or a set's member.
func (st *store) removeRow(key []byte, o *object, rowKey uint64) {
	st.editObject(key, o, func(record *editor, s section) {
		if s.form() == formInline {
			before := len(record.block)
			st.removeFromTable(record, rowKey)
			st.sizes[o.ordinal] += int64(len(record.block) - before)
			return
		}
		removed, found := st.removeFromTree(o, st.treeAt(record.bytes(), 0), rowKey)
		if found && o.content == holdsMembers {
			st.addToTree(o, st.treeAt(record.bytes(), 1), o.bucketOf(removed), -1)
		}
	})
}

func (st *store) removeFromTable(ed *editor, key uint64) (removed row, found bool) {
	var t table
	t.open(ed.bytes())
	i, found := t.search(key)
	if !found {
		return row{}, false
	}
	removed = t.row(i)
	st.scratch.rows = slices.Delete(t.appendRows(st.scratch.rows[:0]), i, i+1)
	ed.replace(st.encodeTable(st.scratch.rows, t.isSet()))
	return removed, true
}

func (st *store) removeFromTree(o *object, t *tree, key uint64) (removed row, found bool) {
	if t.root == 0 {
		return row{}, false
	}
	var (
		p    path
		leaf leafEdit
		rest table
	)
	st.seek(&p, t, latest(key))
	leaf.open(st, &p)
	removed, found = st.removeFromTable(&leaf.editor, key)
	if t.fold.summarised() {
		rest.open(leaf.bytes())
		sum := t.fold.rows(t.fold.identity(), &rest, 0)
		for level := int(t.height) - 1; level >= 0; level-- {
			st.branchAt(&p, level).sum = sum
			sum = t.fold.branches(st.branches(p.nodes[level]))
		}
	}
	st.closeLeaf(o, &p, &leaf)
	return removed, found
}

// item is one of a sequence's, with its cells as an update has them.
type item struct {
	time  int64
	cells []byte
}

// keptItems returns a copy of the items that every copy of a sequence retains, from old to new.
func (st *store) keptItems(v *view) (items []item) {
	if v.isTree {
		st.eachLeaf(st.treeAt(v.data, 0), func(leaf block) { items = run(leaf.body()).appendItems(items, v.from) })
	} else {
		items = run(v.data).appendItems(nil, v.from)
	}
	kept := v.Limit
	if len(items) > kept && st.retainsFrom(items[len(items)-kept-1].time) {
		kept++
	}
	return items[max(len(items)-kept, 0):]
}

func (r run) appendItems(items []item, from int64) []item {
	if r.count() == 0 {
		return items
	}
	for at, time := r.itemsAt(), r.oldest(); at < len(r); {
		gap, cellsAt, end := r.item(at)
		if at > r.itemsAt() {
			time += gap
		}
		if time >= from {
			items = append(items, item{time, r.expandCells(cellsAt, end)})
		}
		at = end
	}
	return items
}

// expandCells returns a copy of some cells, with each name spelt out.
func (r run) expandCells(at, end int) []byte {
	cells := make([]byte, 0, end-at)
	for at < end {
		form, number, next := r.cell(at)
		if form == codec.CellName {
			name := r[r.nameAt(number):][:r.sizes()[number]]
			cells = append(appendUvarints(cells, uint64(len(name))<<codec.CellFormBits|codec.CellBytes), name...)
		} else {
			cells = append(cells, r[at:next]...)
		}
		at = next
	}
	return cells
}
