package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// entity is an entity type. It and its objects are immutable, and shared by a node's shards so that they stay cached.
type entity struct {
	id             schema.EntityID
	objects        []object // in the order of the layout's slots, and then their parts
	objectNumbers  []uint8  // by ID: one more than the index in objects, or 0
	slots          int
	maskBytes      int    // of an update's body
	plainSlots     uint64 // a bit for each slot whose object isPlain; 0 if there are over 64 slots
	ordinal        int    // among the schema's
	keepsFirstSeen bool   // some object does
	// mayEndWithEarlier says that an update's body may end with codec.EarlierFingerprints.
	mayEndWithEarlier bool
	*codec.EntityLayout
	onDisk objectSet // the objects that files or deferred updates may hold
	filed  objectSet // those of them that a merge writes
}

// object is one of an entity type's objects.
type object struct {
	*codec.Slot
	entity    schema.EntityID
	fold      table.Fold
	inputKind inputKind
	content   tree.Content // of its inline section
	last      bool         // no later object takes bytes from an update
	ordinal   int          // among all of the schema's objects
	parts     []object     // the hidden objects that it takes to answer for this one
	total     *object      // of a counter with groups; see groups.go
	hidden    bool
	isTable   bool  // see tables.go
	number    uint8 // its index among the entity's objects
	unit      int64 // of the times in its rows, in ms

	// These save each write and question a few loads.
	keep, bucket int64
	tag          uint32 // for block.Block.FindTag
	textColumns  uint32 // a bit for each of a sequence's fields that is a string
}

// inputKind is what an update carries for an object.
type inputKind uint8

const (
	inputNone inputKind = iota
	inputOne            // nothing either, but it counts as 1
	inputInt
	inputFloat
	inputMember
	inputItem
)

func inputKindOf(slot *codec.Slot) inputKind {
	switch {
	case slot.ID == codec.SeenObject:
		return inputNone
	case slot.Kind == schema.Count:
		return inputOne
	case slot.Kind == schema.Distinct:
		return inputMember
	case slot.Kind == schema.Sequence:
		return inputItem
	case slot.InputType == schema.Float:
		return inputFloat
	default:
		return inputInt
	}
}

// object returns nil if e is nil or has no such object.
func (e *entity) object(id schema.ObjectID) *object {
	if e == nil || int(id) >= len(e.objectNumbers) || e.objectNumbers[id] == 0 {
		return nil
	}
	return &e.objects[e.objectNumbers[id]-1]
}

// describeMask sets maskBytes and plainSlots.
func (e *entity) describeMask() {
	e.maskBytes = (e.slots + 7) / 8
	for i := range e.objects[:e.slots] {
		if e.objects[i].isPlain() && e.slots <= 64 {
			e.plainSlots |= 1 << i
		}
	}
}

// numberObjects sets objectNumbers, onDisk, filed, and each object's number.
func (e *entity) numberObjects() {
	for i := range e.objects {
		id := e.objects[i].ID
		if missing := int(id) + 1 - len(e.objectNumbers); missing > 0 {
			e.objectNumbers = append(e.objectNumbers, make([]uint8, missing)...)
		}
		e.objectNumbers[id] = uint8(i + 1)
		e.objects[i].number = uint8(i)
		if e.objects[i].OnDisk {
			e.onDisk.add(&e.objects[i])
			e.filed = e.onDisk
		}
	}
}

func newObject(entity schema.EntityID, slot *codec.Slot) object {
	if slot.Grouping != "" {
		return newGroupedObject(entity, slot)
	}
	o := object{Slot: slot, entity: entity, inputKind: inputKindOf(slot), unit: slot.Bucket, isTable: slot.Table != nil}
	switch {
	case slot.Kind == schema.Sequence || slot.FirstSeen:
		o.unit = 1
	case slot.Kind == schema.Min:
		o.fold = table.FoldMin
	case slot.Kind == schema.Max:
		o.fold = table.FoldMax
	case o.inputKind == inputFloat:
		o.fold = table.FoldFloat
	case slot.Kind != schema.Distinct:
		o.fold = table.FoldAdd
	}
	switch slot.Kind {
	case schema.Sequence:
		o.content = tree.HoldsItems
	case schema.Distinct:
		o.content = tree.HoldsMembers
	default:
		o.content = tree.HoldsBuckets
	}
	o.keep, o.bucket = slot.Keep, slot.Bucket
	o.tag = block.TagOf(slot.ID, block.FormTree)
	for i, column := range slot.Columns {
		if column.Type == schema.String && !o.isTable { // one row repeats nothing
			o.textColumns |= 1 << i
		}
	}
	return o
}

// storesLike reports whether the bytes of an earlier version of the object mean the same to this one.
func (o *object) storesLike(old *object) bool {
	return old.inputKind == o.inputKind && old.fold == o.fold && old.Bucket == o.Bucket && old.unit == o.unit && old.isTable == o.isTable &&
		old.Grouping == o.Grouping && (!o.isGrouped() || o.total.storesLike(old.total))
}

// idempotent reports whether the object is the same after taking an event twice.
func (o *object) idempotent() bool {
	return o.Kind == schema.Distinct || o.Kind == schema.Min || o.Kind == schema.Max || o.isList() || o.isTable
}

// floor rounds a time down to the object's bucket.
func (o *object) floor(time int64) int64 {
	if time <= 0 || o.bucket <= 1 {
		return max(time, 0)
	}
	return time - time%o.bucket
}

// horizon returns the earliest time that a question can reach at this stamp.
func (o *object) horizon(stamp int64) int64 { return o.floor(stamp - o.keep) }

// trimThreshold is the time before which a write trims what it finds. Waiting an eighth longer than needed lets one trim
// serve many writes, and questions ignore what has expired anyway.
func (o *object) trimThreshold(stamp int64) int64 { return stamp - o.keep - o.keep>>3 - o.unit }

// hasExpired reports whether a table or run may hold something before horizon.
func (st *recordState) hasExpired(o *object, c tree.Content, data []byte, horizon int64) bool {
	if len(data) == 0 {
		return false
	}
	if c == tree.HoldsItems {
		return run.Run(data).Oldest() < horizon || run.Run(data).Count() > st.retained(o)
	}
	var t table.Table
	t.Open(data)
	if c == tree.HoldsMembers {
		return t.Base < uint64(horizon/o.unit)
	}
	return t.Key(0) < uint64(horizon/o.Bucket)
}

func (st *recordState) trim(o *object, c tree.Content, ed *block.Editor, horizon int64) {
	switch c {
	case tree.HoldsBuckets:
		table.TrimBuckets(ed, uint64(horizon/o.Bucket))
	case tree.HoldsMembers:
		st.scratch.Tables.TrimMembers(ed, horizon/o.unit)
	case tree.HoldsItems:
		run.DropItems(ed, st.retained(o), horizon)
	}
}

func (o *object) ref() codec.ObjectRef { return codec.ObjectRef{Entity: o.entity, Object: o.ID} }
