// Package schema describes what a cluster keeps: event fields, entity types and their objects. It parses the YAML
// form, converts an event's values to their fields' types, matches conditions, and evolves one version into the next.
//
// A Schema is plain data, and immutable once made. Its JSON form travels in the shard map and in each shard's log.
package schema

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Numeric IDs start at 1, stay the same from version to version, and are never reused. Object IDs are unique across
// all entity types.
type (
	// FieldID identifies a field, and is its index in a Row.
	FieldID uint16
	// EntityID identifies an entity type.
	EntityID uint16
	// ObjectID identifies an object.
	ObjectID uint16
)

// EventID stands for the event's own ID among a sequence's fields.
const EventID FieldID = 0

// Limits on a schema.
const (
	MaxFields         = 256
	MaxEntities       = 32
	MaxObjects        = 64 // of one entity type
	MaxKeyFields      = 8
	MaxSequenceFields = 32
	MaxSequenceLimit  = 10_000
	MaxList           = 100
	MaxWords          = 32
	MaxBuckets        = 1 << 24 // keep divided by bucket
	MaxKeep           = Millis(20 * 366 * api.Day / time.Millisecond)
	MinKeepOnDisk     = Millis(time.Hour / time.Millisecond)
	MaxRememberIDs    = Millis(30 * api.Day / time.Millisecond)
	DefaultMaxMembers = 16_000_000
	MaxMaxMembers     = 1_000_000_000
)

// Millis is a duration in milliseconds, the unit of all times inside Lately.
type Millis = int64

// Schema is one version of a cluster's schema.
type Schema struct {
	Version     uint32        `json:"version"`
	RememberIDs Millis        `json:"remember_ids_ms"`
	Fields      []Field       `json:"fields"`
	Derived     *Derivation   `json:"derived,omitempty"` // nil if no field is derived
	Require     []Requirement `json:"require,omitempty"`
	Entities    []Entity      `json:"entities"`
	Checks      []Check       `json:"checks,omitempty"`

	// Zones has the rules of each time zone that the schema names, so that no result depends on a machine's files or on a client's release.
	Zones    map[string][]byte                 `json:"zones,omitempty"`
	findZone func(name string) ([]byte, error) // set only while a file is parsed

	// Overlaps has shards take the previous version's checks and live events too, until clients have had time to learn of this one.
	// It is set if OnlyAddsTo holds, and needs rules of version 7.
	Overlaps bool `json:"overlaps,omitempty"`

	// OnTrial lists the objects that the extend right may fill. It needs rules of version 8: see NoteTrials.
	OnTrial []ObjectName `json:"on_trial,omitempty"`

	fieldsByName map[string]*Field // set only by ForBinding

	// The highest IDs that any version has used.
	LastField  FieldID  `json:"last_field"`
	LastEntity EntityID `json:"last_entity"`
	LastObject ObjectID `json:"last_object"`

	// An entity type that is added again with its name and key gets its ID back, and so its keys their shards, which know
	// of its erasures. Its objects are new. DroppedEntities has the dropped types whose keys RememberFields didn't record,
	// which are matched by name alone.
	DroppedTypes    []DroppedType       `json:"dropped_types,omitempty"`
	DroppedEntities map[string]EntityID `json:"dropped_entities,omitempty"`

	DroppedCheckKeys []DroppedCheckKey `json:"dropped_check_keys,omitempty"`

	// FieldsKnownFrom is the earliest version whose fields follow from Fields and DroppedFields. It is 0 until
	// RememberFields has seen the fields change.
	FieldsKnownFrom uint32         `json:"fields_known_from,omitempty"`
	DroppedFields   []DroppedField `json:"dropped_fields,omitempty"`
}

// Type is a field's type.
type Type string

// The field types, besides those that Decimal returns.
const (
	String Type = "string"
	Int    Type = "int"
	Float  Type = "float"
	Bool   Type = "bool"
	Time   Type = "time" // its values are ints of Unix milliseconds; a field of it needs rules of version 7
)

// Field is a declared event field.
type Field struct {
	ID      FieldID `json:"id"`
	Name    string  `json:"name"`
	Type    Type    `json:"type"`
	AddedIn uint32  `json:"added_in"`
}

// Requirement makes an event invalid if it matches Where and lacks one of Fields.
type Requirement struct {
	Where  Where     `json:"where,omitempty"`
	Fields []FieldID `json:"fields"`
}

// Entity is a type of entity. An event updates the entity whose key fields it carries, all of them.
type Entity struct {
	ID      EntityID  `json:"id"`
	Name    string    `json:"name"`
	Key     []FieldID `json:"key"`
	Objects []Object  `json:"objects"`
	AddedIn uint32    `json:"added_in"`
	// ChecksPerKey, if not zero, is how many checks a second one key may get without being hot. It needs rules of version 7.
	ChecksPerKey int `json:"checks_per_key,omitempty"`

	// SeenKeep, if not zero, makes the entity note the earliest and latest time of any event that carries its key
	// and matches SeenWhere, and remember both for this long after the latest.
	SeenKeep    Millis `json:"seen_keep_ms,omitempty"`
	SeenWhere   Where  `json:"seen_where,omitempty"`
	SeenAddedIn uint32 `json:"seen_added_in,omitempty"`
	SeenOnDisk  bool   `json:"seen_on_disk,omitempty"`
}

// Kind is a kind of object.
type Kind string

// The kinds of object. All but the last two are counters.
const (
	Count    Kind = "count"
	Sum      Kind = "sum"
	Min      Kind = "min"
	Max      Kind = "max"
	Mean     Kind = "mean"
	Stddev   Kind = "stddev" // of a sample
	Distinct Kind = "distinct"
	Sequence Kind = "sequence"
)

// IsCounter reports whether the kind keeps one number for each time bucket.
func (k Kind) IsCounter() bool { return k != Distinct && k != Sequence }

// Object is something that each entity of a type keeps. Under one ID, only Keep, MaxMembers and Limit ever change.
type Object struct {
	ID      ObjectID `json:"id"`
	Name    string   `json:"name"`
	Kind    Kind     `json:"kind"`
	Where   Where    `json:"where,omitempty"`
	Keep    Millis   `json:"keep_ms"`
	Bucket  Millis   `json:"bucket_ms,omitempty"` // zero for a sequence
	AddedIn uint32   `json:"added_in"`            // an object of version 1 is complete from the start
	OnDisk  bool     `json:"on_disk,omitempty"`   // it has `store: disk`

	Input       FieldID   `json:"input,omitempty"`        // any counter but Count (a number) and Distinct (any)
	MaxMembers  int       `json:"max_members,omitempty"`  // Distinct
	FirstSeen   bool      `json:"first_seen,omitempty"`   // Distinct: also keep when each member was first seen
	OfList      bool      `json:"of_list,omitempty"`      // Distinct: its Input is a List, and it takes each element
	List        int       `json:"list,omitempty"`         // Distinct: also keep the values of so many of its newest members
	Fields      []FieldID `json:"fields,omitempty"`       // Sequence; may hold EventID
	Words       []string  `json:"words,omitempty"`        // Sequence: strings that its items hold as an index; fixed when it is added
	Limit       int       `json:"limit,omitempty"`        // Sequence; it can only rise
	LimitRaised bool      `json:"limit_raised,omitempty"` // Sequence: some version has raised Limit
	Table       *Table    `json:"table,omitempty"`        // Sequence: it is a table, which needs rules of version 7
	Grouping    Grouping  `json:"grouping,omitempty"`     // a counter: it has groups, and also Fields and a Limit
}

// Parts returns how many hidden objects the engine keeps beside this one: the count and the two halves of the sum of
// squares, or a set's list. They take the IDs that follow its own, and count toward MaxObjects.
func (o *Object) Parts() int {
	switch {
	case o.Kind == Stddev:
		return 3
	case o.Kind == Mean || o.List > 0:
		return 1
	default:
		return 0
	}
}

// UsesDisk reports whether any object has `store: disk`.
func (s *Schema) UsesDisk() bool {
	return slices.ContainsFunc(s.Entities, func(e Entity) bool {
		return slices.ContainsFunc(e.AllObjects(), func(o Object) bool { return o.OnDisk })
	})
}

// ObjectCount counts the entity's objects with their parts.
func (e *Entity) ObjectCount() (count int) {
	for i := range e.Objects {
		count += 1 + e.Objects[i].Parts()
	}
	return count
}

var eventIDField = Field{ID: EventID, Name: "id", Type: String, AddedIn: 1}

// Field returns the field that senders give under this name, or nil.
func (s *Schema) Field(name string) *Field {
	if s.fieldsByName != nil {
		return s.fieldsByName[name]
	}
	for i := range s.Fields {
		if s.Fields[i].Name == name {
			return &s.Fields[i]
		}
	}
	return nil
}

// FieldByID returns the sent or derived field with this ID, or nil. EventID gives a string field named "id".
func (s *Schema) FieldByID(id FieldID) *Field {
	if id == EventID {
		return &eventIDField
	}
	for i := range s.Fields {
		if s.Fields[i].ID == id {
			return &s.Fields[i]
		}
	}
	for i := range s.DerivedFields() {
		if field := &s.Derived.Fields[i].Field; field.ID == id {
			return field
		}
	}
	return nil
}

// AllFields returns the fields that senders give, and then the derived ones.
func (s *Schema) AllFields() []Field {
	all := slices.Clip(s.Fields)
	for _, derived := range s.DerivedFields() {
		all = append(all, derived.Field)
	}
	return all
}

// Entity returns the entity type with this name, or nil.
func (s *Schema) Entity(name string) *Entity {
	for i := range s.Entities {
		if s.Entities[i].Name == name {
			return &s.Entities[i]
		}
	}
	return nil
}

// EntityByID returns the entity type with this ID, or nil.
func (s *Schema) EntityByID(id EntityID) *Entity {
	for i := range s.Entities {
		if s.Entities[i].ID == id {
			return &s.Entities[i]
		}
	}
	return nil
}

// LongestWindow returns the age in milliseconds beyond which no object counts an event. It allows for a window whose start is
// rounded down to a bucket.
func (s *Schema) LongestWindow() int64 { return s.longestWindowOf((*Object).TakesEvents) }

// LongestCountingWindow is LongestWindow without the tables, which no event can count in twice. The catalog applies its log by this, so a
// change needs new rules.
func (s *Schema) LongestCountingWindow() int64 {
	return s.longestWindowOf(func(o *Object) bool { return o.Table == nil })
}

func (s *Schema) longestWindowOf(includes func(*Object) bool) (longest int64) {
	for _, entity := range s.Entities {
		longest = max(longest, entity.SeenKeep)
		for i := range entity.Objects {
			if object := &entity.Objects[i]; includes(object) {
				longest = max(longest, object.Keep+object.Bucket)
			}
		}
	}
	return longest
}

// Object returns the object with this name, or nil.
func (e *Entity) Object(name string) *Object {
	for i := range e.Objects {
		if e.Objects[i].Name == name {
			return &e.Objects[i]
		}
	}
	return nil
}

// ObjectByID returns the object with this ID, or nil.
func (e *Entity) ObjectByID(id ObjectID) *Object {
	for i := range e.Objects {
		if e.Objects[i].ID == id {
			return &e.Objects[i]
		}
	}
	return nil
}
