package engine

import (
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Some objects answer with the help of hidden ones, their parts. A part is an ordinary counter or sequence, so expiry,
// snapshots, fills and repairs need nothing more for it. Clients know nothing of parts: the engine feeds them from
// their owner's input.

// The parts of a mean or a standard deviation, whose owner keeps the sum.
const (
	partCount = iota
	partLowSquares
	partHighSquares
)

// newObjects returns an entity's objects, followed by their parts.
func newObjects(layout *codec.EntityLayout) []object {
	objects := make([]object, len(layout.Slots), layout.ObjectCount()+1)
	for i := range layout.Slots {
		owner, first := &layout.Slots[i], len(objects)
		for n := range owner.Parts() {
			part := newObject(layout.ID, partSlot(owner, n))
			part.hidden, part.textColumns = true, 0 // a list's values never repeat, so names would save nothing
			objects = append(objects, part)
		}
		objects[i] = newObject(layout.ID, owner)
		objects[i].parts = objects[first:]
	}
	return objects
}

func partSlot(owner *codec.Slot, n int) *codec.Slot {
	part := &codec.Slot{InputType: owner.InputType, FullName: owner.FullName, Object: schema.Object{
		ID: owner.ID + 1 + schema.ObjectID(n), Name: owner.Name, Kind: schema.Sum, Keep: owner.Keep, Bucket: owner.Bucket, AddedIn: owner.AddedIn,
		OnDisk: owner.OnDisk,
	}}
	switch {
	case owner.List > 0: // it keeps exact times, but expires a bucket at a time, as its set does
		part.Kind = schema.Sequence
		part.Limit = owner.List
		part.Columns = owner.Columns
	case n == partCount:
		part.Kind = schema.Count
	}
	return part
}

// feedParts fills inputs with those of the parts of in's object, and returns how many. r is at what follows in.
func (in *input) feedParts(r *codec.Reader, inputs []input) int {
	o := in.object
	if o.List > 0 {
		inputs[0] = input{object: &o.parts[0], cells: r.Listed(uint64(in.value))}
		if len(inputs[0].cells) == 0 || !o.validCells(inputs[0].cells) {
			r.Fail()
		}
		return 1
	}
	inputs[partCount] = input{object: &o.parts[partCount], value: 1}
	if o.Kind == schema.Mean {
		return 1
	}
	low, high := square(o.fold, in.value)
	inputs[partLowSquares] = input{object: &o.parts[partLowSquares], value: low}
	if high == 0 {
		return 2
	}
	inputs[partHighSquares] = input{object: &o.parts[partHighSquares], value: high}
	return 3
}

// sizeOf returns the bytes of an object and its parts, over all entities.
func (st *recordState) sizeOf(o *object) int64 {
	size := st.usage[o.ordinal].bytes
	for i := range o.parts {
		size += st.usage[o.parts[i].ordinal].bytes
	}
	return size
}
