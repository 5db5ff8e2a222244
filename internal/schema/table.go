package schema

import (
	"errors"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/latelydb/lately/internal/wire/api"
)

// Table marks a Sequence that holds one row for each entity: its newest item, unless that is a deletion. Loads bring rows, and so do
// the events that meet the object's Where. Unlike other objects, a table without a Where takes no events.
type Table struct {
	// Delete picks, among the events that the table takes, those that remove the row. If it is empty, none does.
	Delete Where `json:"delete,omitempty"`
}

// Deletes reports whether an event that the table takes removes the row.
func (t *Table) Deletes(row Row) bool { return len(t.Delete) > 0 && t.Delete.Matches(row) }

// TakesEvents is false for a table that only loads feed.
func (o *Object) TakesEvents() bool { return len(o.Where) > 0 || o.Table == nil }

// DeleteConditions returns those of a table, and nil for any other object.
func (o *Object) DeleteConditions() Where {
	if o.Table == nil {
		return nil
	}
	return o.Table.Delete
}

// HasTables reports whether any object is a table.
func (s *Schema) HasTables() bool {
	return slices.ContainsFunc(s.Entities, func(e Entity) bool {
		return slices.ContainsFunc(e.Objects, func(o Object) bool { return o.Table != nil })
	})
}

// ForRowsOf returns the schema by which the files of a table's load are read. It declares only the fields of the key, the row and `delete`,
// and its one object takes every record.
func (s *Schema) ForRowsOf(e *Entity, table *Object) *Schema {
	needed := slices.Concat(e.Key, table.Fields)
	for _, c := range table.Table.Delete {
		needed = append(needed, c.Field)
	}
	needed = s.Sources(needed...)
	return &Schema{
		Version: 1, RememberIDs: s.RememberIDs, Derived: s.Derived, Zones: s.Zones, LastField: s.LastField, LastEntity: s.LastEntity, LastObject: s.LastObject,
		Fields: slices.DeleteFunc(slices.Clone(s.Fields), func(f Field) bool { return !slices.Contains(needed, f.ID) }),
		Entities: []Entity{{ID: e.ID, Name: e.Name, Key: e.Key, Objects: []Object{
			{ID: table.ID, Name: table.Name, Kind: Sequence, Fields: table.Fields, Limit: 1, Keep: table.Keep},
		}}},
	}
}

// parseTable follows the object's Where.
func (s *Schema) parseTable(object *Object, table setting) {
	if !table.is(yaml.MappingNode) && !table.isNull() {
		table.failf("must be a mapping, as in `table: {fields: [segment, score]}`, or `table: {}` for a list of keys")
	}
	options := table.options("fields", "delete")
	object.Kind, object.Limit, object.Table = Sequence, 1, &Table{Delete: s.parseWhere(options["delete"])}
	if fields := options["fields"]; fields.given() {
		if object.Fields = s.fieldList(fields, MaxSequenceFields, true); slices.Contains(object.Fields, EventID) {
			fields.failf("a loaded row has no event's id, so it can't be listed")
		}
	}
	switch deletion := options["delete"]; {
	case !deletion.given():
	case len(object.Table.Delete) == 0:
		deletion.failf("needs a condition, as in `delete: {type: unblock}`")
	case !object.TakesEvents():
		deletion.failf("picks among the events that the table takes, and without `where` it takes none")
	default:
		s.checkDeletion(deletion, object)
	}
}

// checkDeletion refuses a `delete` that lists a string which the table's `where` keeps out.
func (s *Schema) checkDeletion(deletion setting, table *Object) {
	for _, c := range table.Table.Delete {
		for _, text := range c.Strings {
			keepsOut := func(w Condition) bool { return w.Field == c.Field && !w.holds(api.StringValue(text)) }
			if c.Op == In && slices.ContainsFunc(table.Where, keepsOut) {
				deletion.failf("picks among the events that the table takes, and its `where` leaves out %s: %s; list that value there too", s.FieldByID(c.Field).Name, api.Quote(text))
			}
		}
	}
}

func (s *Schema) formatTable(o *Object) string {
	settings := ""
	if len(o.Fields) > 0 {
		settings = ", fields: [" + s.formatFields(o.Fields) + "]"
	}
	settings += s.formatConditions("delete", o.Table.Delete)
	text := "{table: {" + settings[min(len(", "), len(settings)):] + "}" + s.formatWhere(o.Where)
	if o.Keep != MaxKeep {
		text += ", keep: " + formatMillis(o.Keep)
	}
	return text + formatStore(o.OnDisk) + "}"
}

// checkTableOptions refuses the options that only a sequence's many items give a meaning.
func (o *Object) checkTableOptions(q *api.Question) error {
	switch {
	case o.Table == nil:
	case q.Last != 0:
		return fmt.Errorf("last: %s is a table, and has one row at most", o.Name)
	case q.Skip != 0:
		return fmt.Errorf("skip: %s is a table, and has one row at most", o.Name)
	case q.Ago != 0:
		return errors.New("ago: a table keeps no earlier rows; lately replay gives those")
	case !q.Until.IsZero():
		return errors.New("until: a table keeps no earlier rows; lately replay gives those")
	}
	return nil
}
