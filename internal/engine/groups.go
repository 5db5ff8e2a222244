package engine

import (
	"encoding/binary"
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A counter with a schema.Grouping is stored as a sequence with one item for each group, at the time of the group's latest event. The item
// holds an ordinary counter's table, and the era in which that was last written:
//
//	the group's cell | an absent cell | a cell of bytes: era u16 | table
//
// So a group expires, is saved, goes to disk and loses an erased key as any item does. An input has no third cell of bytes, and can't pass for an item.
// Only a write to a group trims its table, so every copy has the same bytes. All erased groups become one, whose cell is absent.
//
// This file writes groups, and groupindex.go finds them. groupread.go answers from them, grouphistory.go has what repairs do to them, grouperasure.go the erasure of a
// group's value, and groupsat.go the counters with `at`.

const (
	eraBytes = 2
	// maxGroupRows is reached only after a clock was set back, which leaves buckets in the future.
	maxGroupRows = schema.MaxGroupBuckets + 200
)

// newGroupedObject returns a sequence whose total describes the counter that each of its items holds.
func newGroupedObject(entity schema.EntityID, slot *codec.Slot) object {
	plain := *slot
	plain.Grouping, plain.Columns = "", nil
	o := newObject(entity, &plain)
	o.total = new(o)
	o.Slot, o.inputKind, o.content, o.fold = slot, inputItem, tree.HoldsItems, table.FoldNone
	return o
}

func (o *object) isGrouped() bool { return o.total != nil }

// hasBuckets reports whether the object is a counter, with or without groups.
func (o *object) hasBuckets() bool { return o.content == tree.HoldsBuckets || o.isGrouped() }

func runnableGrouping(o *schema.Object) bool {
	return (o.Grouping == schema.GroupedBy || o.Grouping == schema.GroupedAt) && o.Kind.IsCounter() && o.Parts() == 0 && !o.LimitRaised && len(o.Words) == 0 &&
		len(o.Fields) == 1+int(oneIf(o.Kind != schema.Count)) && within(int64(o.Limit), 1, schema.MaxSequenceLimit) && o.GroupBuckets() <= schema.MaxGroupBuckets
}

// groupInput splits an input into the group's cell, and what the group's counter takes.
func (o *object) groupInput(cells []byte) (group []byte, counted input, isValid bool) {
	r := codec.NewReader(cells)
	if r.More() || !o.hasAt() { // a count's input is empty if its event lacks the time
		r.Cell()
	}
	group, counted, isValid = cells[:len(cells)-len(r.Rest())], input{object: o.total, value: 1}, true
	if o.Kind != schema.Count {
		counted.value, isValid = r.NumberCell()
	}
	if o.total.inputKind == inputFloat {
		isValid = isValid && math.Abs(table.FloatOf(counted.value)) <= math.MaxFloat64
		if o.total.fold != table.FoldFloat {
			counted.value = table.Ordered(counted.value)
		}
	}
	return group, counted, isValid && r.Done()
}

// storedGroup is an item, taken apart.
type storedGroup struct {
	cell    []byte
	era     uint16
	buckets []byte // nil if the cells were those of an input
	cutoff  int64  // of an input; see grouperasure.go
}

func firstCell(cells []byte) []byte {
	r := codec.NewReader(cells)
	r.Cell()
	return cells[:len(cells)-len(r.Rest())]
}

func storedGroupOf(cells []byte) (g storedGroup) {
	g.cell = firstCell(cells)
	r := codec.NewReader(cells[len(g.cell):])
	r.Cell()
	if form, number, data := r.Cell(); len(data) > eraBytes {
		g.era, g.buckets = binary.LittleEndian.Uint16(data), data[eraBytes:]
	} else if form == codec.CellNumber && number != 0 {
		g.cutoff = codec.Unzigzag(number - 1)
	}
	return g
}

// appendGroupHead appends what lies between a group's cell and a table of some length.
func appendGroupHead(dst []byte, era uint16, length int) []byte {
	dst = binary.AppendUvarint(append(dst, codec.CellNumber), uint64(eraBytes+length)<<codec.CellFormBits|codec.CellBytes)
	return binary.LittleEndian.AppendUint16(dst, era)
}

// validGroups checks a valid run of a snapshot, whose bytes may be forged.
func validGroups(r run.Run) bool {
	isValid := r.Count() == 0 || len(r.Sizes()) == 0
	r.EachItem(func(_ int64, cells []byte) bool {
		buckets := storedGroupOf(cells).buckets
		isValid = isValid && buckets != nil && table.ValidCounter(buckets, maxGroupRows)
		return isValid
	})
	return isValid
}

// heldGroup is where a counter has a group.
type heldGroup struct {
	storedGroup
	time  int64
	index int       // in its run
	path  tree.Path // to that, if it is a leaf
}

// writeGroup folds an input, or a whole item, into the counter that record is narrowed to. It reports false if that has no room.
func (st *recordState) writeGroup(record *block.Editor, form block.Form, in *input, time int64) (added bool) {
	var held heldGroup
	o, given := in.object, storedGroupOf(in.cells)
	if o.hasAt() && given.buckets == nil {
		var start int64
		if given.cell, start = o.groupAt(make([]byte, 0, binary.MaxVarintLen64), given.cell, time); start < o.horizon(st.stamp) {
			return true
		}
	}
	groups := st.dropExpiredGroups(o, record, form)
	// A counter that is being built anew gets each item once, except for those that have lost their value.
	isNew := given.buckets != nil && given.cell[0] != codec.CellNumber || !st.findGroup(&held, record, form, given.cell)
	if !isNew && given.cutoff > 0 && held.time <= given.cutoff {
		return st.writeGroup(record, st.setErasedAside(o, record, form, &held), in, time)
	}
	if isNew && groups >= o.Limit {
		return false
	}
	item := st.NewBlock(held.buckets, len(in.cells)+2*binary.MaxVarintLen64)
	defer item.Free()
	table.TrimBuckets(&item, uint64(st.groupFrom(o, &held.storedGroup)/o.bucket))
	if given.buckets == nil {
		_, counted, _ := o.groupInput(in.cells)
		st.scratch.Tables.Add(&item, o.total.fold, uint64(time/o.bucket), counted.value)
	} else {
		st.scratch.Tables.Merge(&item, o.total.fold, given.buckets, uint64(st.groupFrom(o, &given)/o.bucket))
	}
	if rows := table.Rows(item.Bytes()); rows == 0 || rows > maxGroupRows {
		return rows == 0
	}
	if !isNew {
		st.removeGroup(o, record, form, &held)
	}
	var space [1 + binary.MaxVarintLen32 + eraBytes]byte
	head := appendGroupHead(space[:0], st.Era, len(item.Bytes()))
	cells := item.Splice(0, 0, len(given.cell)+len(head))
	copy(cells[copy(cells, given.cell):], head)
	st.writeItem(record, form, &input{object: o, cells: cells}, max(time, held.time))
	return true
}

// groupFrom returns the time before which a group's buckets have expired, even if the horizon has moved back since.
func (st *recordState) groupFrom(o *object, g *storedGroup) int64 {
	if g.buckets == nil || g.era == st.Era {
		return o.horizon(st.stamp)
	}
	return max(o.horizon(st.stamp), st.cutSince(o, g.era))
}

// dropExpiredGroups returns how many groups are left. Every copy then has the same, however it was swept.
func (st *recordState) dropExpiredGroups(o *object, record *block.Editor, form block.Form) (groups int) {
	if form != block.FormTree {
		run.DropItems(record, math.MaxInt, o.horizon(st.stamp))
		return run.Run(record.Bytes()).Count()
	}
	t := st.treeAt(record.Bytes(), 0)
	st.trimFront(o, t, o.horizon(st.stamp), math.MaxInt)
	return int(t.Rows)
}

// findGroup goes through the leaves from the newest on, since a busy group has had an event lately, unless the tree has an index.
func (st *recordState) findGroup(held *heldGroup, record *block.Editor, form block.Form, cell []byte) (found bool) {
	if form != block.FormTree {
		return held.findIn(record.Bytes(), cell)
	}
	t := st.treeAt(record.Bytes(), 0)
	return t.Root != 0 && st.findGroupInTree(held, t, cell)
}

func (held *heldGroup) findIn(r run.Run, cell []byte) (found bool) {
	if held.index, held.time = r.IndexOfStart(cell); held.index >= 0 {
		held.storedGroup = storedGroupOf(r.CellsOf(held.index))
	}
	return held.index >= 0
}

func (st *recordState) removeGroup(o *object, record *block.Editor, form block.Form, held *heldGroup) {
	if form != block.FormTree {
		run.RemoveItem(record, held.index)
		return
	}
	var leaf tree.LeafEdit
	leaf.Open(&st.trees, &held.path)
	run.RemoveItem(&leaf.Editor, held.index)
	st.trees.CloseLeaf(st.size(o), &held.path, &leaf)
}
