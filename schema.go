package lately

import (
	"time"

	"github.com/latelydb/lately/internal/schema"
)

// Schema describes what a cluster keeps.
type Schema struct {
	Version  uint32 // rises with each change
	Fields   []SchemaField
	Entities []Entity
	Checks   []NamedCheck
}

// SchemaField is a field that events may carry, or that is derived from those.
type SchemaField struct {
	Name   string
	Type   string // as the schema's file spells it, such as "int"
	Derive string // the expression of a derived field, which senders don't give
}

// Entity is a type of entity, such as a card.
type Entity struct {
	Name    string
	Key     []string // the names of the fields that make its key
	Objects []Object
}

// Object is something that each entity of a type keeps, and that a Question can ask about.
type Object struct {
	Name      string
	Kind      string        // such as "count", "sum", "distinct" or "sequence"
	MaxWindow time.Duration // the longest window that it answers, which the schema calls keep
	Limit     int           // the most items that a sequence holds, or the most groups of a counter with By
	By        string        // of a counter: the field by which it is grouped, if any. Its answers are then items, one for each group.
}

// NamedCheck is a set of questions that Check.Name can ask for.
type NamedCheck struct {
	Name   string
	Values []string // their names, in the order of a result's Answers
	Shadow []string // likewise, of its Shadow
}

// Schema returns the newest schema that the client knows. It must not be changed.
func (c *Client) Schema() *Schema {
	current, described := c.transport.Schema(), c.schema.Load()
	if described == nil || described.from != current { // a recovery may give one version to two schemas
		described = &describedSchema{describe(current), current}
		c.schema.Store(described)
	}
	return described.Schema
}

// describedSchema caches the public form of a schema.
type describedSchema struct {
	*Schema
	from *schema.Schema
}

// Field returns the field with this name, or nil.
func (s *Schema) Field(name string) *SchemaField {
	return find(s.Fields, func(f *SchemaField) bool { return f.Name == name })
}

// Entity returns the entity type with this name, or nil.
func (s *Schema) Entity(name string) *Entity {
	return find(s.Entities, func(e *Entity) bool { return e.Name == name })
}

// Object returns the object with this name, or nil.
func (e *Entity) Object(name string) *Object {
	return find(e.Objects, func(o *Object) bool { return o.Name == name })
}

func find[T any](list []T, matches func(*T) bool) *T {
	for i := range list {
		if matches(&list[i]) {
			return &list[i]
		}
	}
	return nil
}

func describe(s *schema.Schema) *Schema {
	described := &Schema{Version: s.Version}
	for _, field := range s.Fields {
		described.Fields = append(described.Fields, SchemaField{Name: field.Name, Type: string(field.Type)})
	}
	for _, field := range s.DerivedFields() {
		described.Fields = append(described.Fields, SchemaField{Name: field.Name, Type: string(field.Type), Derive: field.Derive})
	}
	for _, e := range s.Entities {
		entity := Entity{Name: e.Name}
		for _, id := range e.Key {
			entity.Key = append(entity.Key, s.FieldByID(id).Name)
		}
		for _, o := range e.Objects {
			keep := time.Duration(o.Keep) * time.Millisecond
			object := Object{Name: o.Name, Kind: string(o.Kind), MaxWindow: keep}
			if o.Grouping == schema.GroupedBy {
				object.By, object.Limit = s.FieldByID(o.Fields[0]).Name, o.Limit
			} else if o.Kind == schema.Sequence {
				object.Limit = o.Limit
			}
			entity.Objects = append(entity.Objects, object)
		}
		described.Entities = append(described.Entities, entity)
	}
	for _, c := range s.Checks {
		check := NamedCheck{Name: c.Name}
		check.Values, check.Shadow = c.SplitNames()
		described.Checks = append(described.Checks, check)
	}
	return described
}
