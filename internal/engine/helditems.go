package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file finds another entity's key in an item of a sequence or a list, and takes it out.

// heldItem is an item's cells, with the object and the entity that have it.
type heldItem struct {
	entity *entity
	key    []byte
	object *object
	cells  []byte
}

// mayHoldIn reports whether the items of one of the entity type's objects can have a key in some fields.
func (e *entity) mayHoldIn(o *object, fields []schema.FieldID) bool {
	return o.content == tree.HoldsItems && codec.Reference{Fields: fields}.InItemsOf(e.Key, o.Columns)
}

// keyIn returns the bytes whose hash is the codec's BlockedHash of the key that the item has in some fields, or nil if it lacks one
// of them. Of several fields, its entity's key may supply some, but not all.
func (it heldItem) keyIn(fields []schema.FieldID) (held []byte) {
	if !it.entity.mayHoldIn(it.object, fields) {
		return nil
	}
	if len(fields) == 1 {
		return it.cell(fields[0])
	}
	for n, field := range fields {
		last := n == len(fields)-1
		switch at, cell := slices.Index(it.entity.Key, field), it.cell(field); {
		case at >= 0 && last:
			held = append(held, codec.KeyPart(it.key, at, len(it.entity.Key))...)
		case at >= 0:
			held = codec.AppendBytes(held, codec.KeyPart(it.key, at, len(it.entity.Key)))
		case cell == nil:
			return nil
		default:
			held = codec.AppendCellAsPart(held, it.object.Columns[it.object.columnOf(field)].Type, cell, last)
		}
	}
	return held
}

// cell returns nil if the item has no value in the field.
func (it heldItem) cell(field schema.FieldID) (cell []byte) {
	if column := it.object.columnOf(field); column >= 0 {
		cell, _, _ = it.object.cellAt(it.cells, column)
	}
	return cell
}

// withoutKey returns a copy of an item's cells, without the key that keyIn has found in some fields.
func (st *recordState) withoutKey(it heldItem, fields []schema.FieldID) []byte {
	if len(fields) > 1 {
		fields = it.fieldsToBlank(st.schema, fields)
	}
	for _, field := range fields {
		hash, start, end := st.mentionAt(it.object, it.cells, it.object.columnOf(field))
		it.cells = slices.Concat(it.cells[:start], st.blankFor(it.object, hash), it.cells[end:])
	}
	return it.cells
}

// fieldsToBlank spares a field that another key in the item has too, such as a tenant. An erasure of that key couldn't find it otherwise.
// If that would spare every field, it spares none.
func (it heldItem) fieldsToBlank(s *schema.Schema, erased []schema.FieldID) []schema.FieldID {
	inCells := without(erased, it.entity.Key)
	unshared := inCells
	for _, other := range codec.References(s) {
		holdsErased, hasOwnCell := len(without(inCells, other.Fields)) == 0, len(without(without(other.Fields, erased), it.entity.Key)) > 0
		if !holdsErased && hasOwnCell && it.keyIn(other.Fields) != nil {
			unshared = without(unshared, other.Fields)
		}
	}
	if len(unshared) == 0 {
		return inCells
	}
	return unshared
}

// without returns the fields that aren't among the others, each once.
func without(fields, others []schema.FieldID) (rest []schema.FieldID) {
	for _, field := range fields {
		if !slices.Contains(others, field) && !slices.Contains(rest, field) {
			rest = append(rest, field)
		}
	}
	return rest
}

// searchedFields returns the fields in which a search or a redaction looks at items.
func searchedFields(field schema.FieldID, longKey codec.Reference) []schema.FieldID {
	if len(longKey.Fields) > 0 {
		return longKey.Fields
	}
	return []schema.FieldID{field}
}

// KeysIn calls visit with the key that each of an update's items has in some fields, as the codec's CellHash takes it.
func (r *UpdateReader) KeysIn(key, body []byte, fields []schema.FieldID, visit func(held []byte)) {
	e := r.schema.entityOf(key)
	for _, in := range r.inputs[:max(e.parseInputs(body, r.inputs[:]), 0)] {
		if held := (heldItem{e, key, in.object, in.cells}).keyIn(fields); held != nil {
			visit(held)
		}
	}
}
