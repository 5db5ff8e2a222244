package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// plan is a Mapping that has been checked against a schema. Every format puts a record's values into the plan's
// slots, and from there on all formats are treated alike.
type plan struct {
	*Mapping
	schema  *schema.Schema
	times   *timeRules
	effects *effects

	slots     []slot // the schema's fields in their order, then the ID's parts, the time's parts, the date, earlierSlots, and dropped fields
	idSlots   []int  // empty with MakeIDs
	timeSlots []int
	keySlots  []int // only of a snapshot, which has no idSlots
	folders   []folderValue
	dateSlot  int // of a column named date, which completes a bare time of day; noSlot with TimeFrom

	firstDropped int    // the first slot of a dropped field
	folderClues  []clue // with their values
	otherFolders []otherFolder
	isOfParquet  bool
	derivations  []neededDerivation

	// If updates or deletes count, laterSlots are idSlots and then the fields that objects use. Each has one of earlierSlots; see updates.go.
	laterSlots, earlierSlots []int

	// See lacks.go.
	values   []Value
	expected valueSet // those whose lack the mapping doesn't explain
	nonNull  valueSet // those whose null it doesn't explain

	companions *Companions
	objects    []fedObject
	usedSlots  []int // of the fields that those use
	// Whether the records may feed a table, and an object that is none.
	feedsTables, feedsOthers bool

	// See kinds.go.
	absences  []absence
	kindField *schema.Field // may be nil
}

const noSlot = -1

// slot is one value that an event is made from.
type slot struct {
	name    string   // the field's, or "id", "time" or "date"
	columns []string // those that the mapping names for it; if there are none, its name finds one
	field   *schema.Field
	kind    schema.Type

	times         *timeRules // nil unless isTime
	constant      api.Value  // from Set, or from a folder
	inFolder      bool       // a folder of the file's path names it; a column's value comes first
	plain         bool       // it takes strings, and the mapping gives none a special meaning
	verbatim      bool
	numeric       bool
	identifier    bool // its name says that it is an ID
	isKeyOrMember bool // of an entity or a set
	isCompared    bool // it is one of those, an event's ID, a group, or a check's key or member, so that another spelling changes an answer
	mayBeCast     bool // it is compared and in a file, so its text may be what a data frame made of numbers and nulls; see looksCast
	isTime        bool
	hasLocalClock bool // it is a number field, and its Parquet column has timestamps without a zone
	retyped       bool // a dropped field had its name and another type
	isUsed        bool // by some object
	isTested      bool // by some fedObject

	zeroIsNull     bool
	ignoresUpdates bool // Ignore names its column in the row before an update

	// part is its column, if it is one of several parts of the ID. Verbatim may name that, to confirm this part's spelling
	// and change no reading: for "id" it would also take a binary part for text.
	part          string
	partConfirmed bool
}

// isGiven reports whether the field's value comes from outside the records.
func (s *slot) isGiven() bool { return s.inFolder || !s.constant.IsAbsent() }

// newPlan takes a mapping that has been merged, and records its effects in e.
func newPlan(s *schema.Schema, m *Mapping, e *effects) (*plan, error) {
	p := &plan{Mapping: m, schema: s, effects: e, dateSlot: noSlot}
	if err := p.check(); err != nil {
		return nil, err
	}
	var err error
	p.times, err = newTimeRules("", p.TimeFormat, p.TimeZone, e)
	if err != nil {
		return nil, err
	}
	whole := cmp.Or(p.WholeSchema, s)
	for i := range s.Fields {
		field := &s.Fields[i]
		slot := p.addFieldSlot(field)
		slot.isKeyOrMember = isKeyOrMember(s, field.ID)
		slot.isCompared = isKeyOrMember(whole, field.ID) || isGroupOrAsked(whole, field.ID)
		if err := p.addFieldTimes(slot); err != nil {
			return nil, err
		}
		if text, isSet := p.Set[field.Name]; isSet {
			slot.constant, err = field.Type.Convert(api.StringValue(text))
			if err != nil {
				return nil, fmt.Errorf("--set %s: %w", field.Name, err)
			}
		}
	}
	if !p.MakeIDs && !p.isOfSnapshot() {
		p.idSlots = p.addParts("id", p.IDFrom)
	}
	for n, i := range p.idSlots {
		p.slots[i].isCompared = true
		if len(p.IDFrom) > 1 {
			p.slots[i].part, p.slots[i].partConfirmed = p.IDFrom[n], slices.Contains(p.Verbatim, p.IDFrom[n])
		}
	}
	p.addNeeds()
	p.addDerivations()
	if err := p.addKinds(); err != nil {
		return nil, err
	}
	if p.isOfSnapshot() {
		err = p.addSnapshotSlots()
	} else {
		p.addTimeSlots()
	}
	p.addEarlierSlots()
	p.addDroppedSlots()
	return p, err
}

func (p *plan) addTimeSlots() {
	p.timeSlots = p.addParts("time", p.TimeFrom)
	if len(p.TimeFrom) == 0 {
		p.dateSlot = p.addSlot("date", schema.String, nil)
	}
}

func isKeyOrMember(s *schema.Schema, field schema.FieldID) bool {
	isSetOfField := func(o schema.Object) bool {
		return o.Kind == schema.Distinct && slices.Contains(s.Sources(o.Input), field)
	}
	return slices.ContainsFunc(s.Entities, func(e schema.Entity) bool {
		return slices.Contains(s.Sources(e.Key...), field) || slices.ContainsFunc(e.Objects, isSetOfField)
	})
}

// isGroupOrAsked reports whether a counter has groups by a field, or a check takes a key or a member from it.
func isGroupOrAsked(s *schema.Schema, field schema.FieldID) bool {
	var compared []schema.FieldID
	for _, entity := range s.Entities {
		for _, object := range entity.Objects {
			compared = append(compared, object.NeededField())
		}
	}
	for _, check := range s.Checks {
		for _, value := range check.Values {
			names := append([]string{value.Member}, value.Key...)
			for _, name := range names {
				if asked := s.AnyField(name); asked != nil {
					compared = append(compared, asked.ID)
				}
			}
		}
	}
	return slices.Contains(s.Sources(compared...), field)
}

func (p *plan) check() error {
	var idParts []string
	if len(p.IDFrom) > 1 {
		idParts = p.IDFrom
	}
	for _, setting := range []struct {
		flag        string
		fields, and []string
	}{
		{"--rename", slices.Sorted(maps.Values(p.Rename)), []string{"id", "time"}},
		{"--set", slices.Sorted(maps.Keys(p.Set)), nil},
		{"--absent", slices.DeleteFunc(slices.Clone(p.Absent), p.namesKind), append([]string{ChangeMark, earlierRow, placeInLog}, idParts...)},
		{"--nullable", p.withoutDerived(slices.DeleteFunc(slices.Clone(p.Nullable), p.namesKind)), idParts},
		{"--verbatim", p.Verbatim, append([]string{"id", "time", ChangeMark, earlierRow, KeyColumn}, idParts...)},
		{"--time-fields", slices.Sorted(maps.Keys(p.fieldFormats())), nil},
		{"--numeric", p.Numeric, []string{"id"}},
		{"--zero-is-null", p.ZeroIsNull, []string{"id"}},
	} {
		for _, name := range setting.fields {
			switch {
			case p.knowsField(name) || slices.Contains(setting.and, name):
			case p.isOfSnapshot():
				return fmt.Errorf("%s: neither the table nor its key has a field %s", setting.flag, api.Quote(name))
			default:
				return fmt.Errorf("%s: the schema has no field %s", setting.flag, api.Quote(name))
			}
		}
	}
	for _, column := range p.Uncompared {
		if !slices.Contains(p.IDFrom, column) && p.Rename[column] != "id" {
			return fmt.Errorf("--uncompared: %s is no part of the ID", api.Quote(column))
		}
	}
	for _, name := range p.Changes {
		if !slices.Contains(rowKinds, Change(name)) {
			return fmt.Errorf("--changes: %s is not insert, update, delete or snapshot", api.Quote(name))
		}
	}
	for name, value := range p.Set {
		if value == "" || len(p.renamedTo(name)) > 0 {
			return fmt.Errorf("--set %s needs a value, and no --rename to that field", name)
		}
	}
	renamesID := len(p.renamedTo("id")) > 0
	switch {
	case len(p.IDFrom) > 0 && p.MakeIDs, renamesID && (len(p.IDFrom) > 0 || p.MakeIDs):
		return errors.New("give only one of --rename COLUMN=id, --id-from and --make-ids")
	case len(p.TimeFrom) > 0 && len(p.renamedTo("time")) > 0:
		return errors.New("give only one of --rename COLUMN=time and --time-from")
	case p.DecimalComma && p.DecimalPoint:
		return errors.New("give only one of --decimal-comma and --decimal-point")
	}
	return nil
}

// knowsField reports whether the schema has a field, or has dropped it.
func (p *plan) knowsField(name string) bool {
	return p.schema.Field(name) != nil || slices.ContainsFunc(p.schema.DroppedFields, func(f schema.DroppedField) bool { return f.Name == name })
}

func (p *plan) renamedTo(field string) (columns []string) {
	for _, column := range slices.Sorted(maps.Keys(p.Rename)) {
		if p.Rename[column] == field {
			columns = append(columns, column)
		}
	}
	return columns
}

func (p *plan) addSlot(name string, kind schema.Type, columns []string) int {
	nameWords := words(name)
	p.slots = append(p.slots, slot{
		name:       name,
		columns:    columns,
		kind:       kind,
		plain:      kind == schema.String && len(p.Null) == 0 && !slices.Contains(p.Numeric, name) && !slices.Contains(p.ZeroIsNull, name),
		zeroIsNull: slices.Contains(p.ZeroIsNull, name),
		verbatim:   slices.Contains(p.Verbatim, name),
		numeric:    slices.Contains(p.Numeric, name),
		identifier: len(nameWords) > 0 && nameWords[len(nameWords)-1] == "id",
	})
	return len(p.slots) - 1
}

// addParts adds a slot for each of the columns, or one slot if there are none.
func (p *plan) addParts(name string, columns []string) (slots []int) {
	if len(columns) == 0 {
		return []int{p.addSlot(name, schema.String, p.renamedTo(name))}
	}
	for _, column := range columns {
		slots = append(slots, p.addSlot(name, schema.String, []string{column}))
	}
	return slots
}

// match is how well a column's name fits a slot. rivals.go says which of several is read.
type match uint8

const (
	noMatch    match = iota
	looseMatch       // but for case and punctuation, as "Card ID" and card.id fit card_id
	exactMatch
)

// column is a name in the data, and what it means.
type column struct {
	name      string
	feeds     []feed
	excluded  bool   // by Ignore
	besideRow string // see memberBesideRow
	mayRival  bool   // see rivals.go
}

type feed struct {
	slot  int
	match match
}

// resolve finds the slots that a column feeds.
func (p *plan) resolve(name string) column {
	c := column{name: name, besideRow: p.memberBesideRow(name)}
	local := name
	for i, object := range p.Flatten {
		member, found := strings.CutPrefix(name, object+".")
		if !found {
			continue
		}
		p.effects.flatten[i].mark()
		if len(member) < len(local) {
			local = member
		}
	}
	for i, ignored := range p.Ignore {
		if IsWithin(name, ignored) {
			c.excluded = true
			p.effects.ignore[i].mark()
		}
	}
	// Canal's maps of types name every column of the row, and hold none of its values.
	c.excluded = c.excluded || strings.HasPrefix(name, "mysqlType.") || strings.HasPrefix(name, "sqlType.")
	_, renamed := p.Rename[name]
	isOwnName := local == "id" || local == "time" || p.schema.Field(local) != nil && !slices.Contains(p.Copies, local)
	c.mayRival = p.mayRival(local)
	folded := fold(local)
	for i := range p.slots {
		switch s := &p.slots[i]; {
		case slices.Contains(s.columns, name):
			c.feeds = append(c.feeds, feed{i, exactMatch})
		case len(s.columns) > 0 || (!s.constant.IsAbsent() && !s.inFolder) || renamed || c.excluded || slices.Contains(p.earlierSlots, i):
		case local == s.name:
			c.feeds = append(c.feeds, feed{i, exactMatch})
		case !isOwnName && folded == fold(s.name):
			c.feeds = append(c.feeds, feed{i, looseMatch})
		}
	}
	c.feeds = append(p.earlierFeeds(name), c.feeds...)
	return c
}

// opens reports whether the mapping takes this column for an object or an array.
func (p *plan) opens(name string) bool {
	return slices.Contains(p.Flatten, name) || p.readsInside(name)
}

// readsInside reports whether the mapping names a column within this one.
func (p *plan) readsInside(name string) bool {
	inside := func(column string) bool { return column != name && IsWithin(column, name) }
	return slices.ContainsFunc(p.Flatten, inside) ||
		slices.ContainsFunc(p.slots, func(s slot) bool { return slices.ContainsFunc(s.columns, inside) })
}

// flagFor names the flag that gave a slot its columns.
func (p *plan) flagFor(s *slot) string {
	switch {
	case s.field == nil && s.name == "id" && len(p.IDFrom) > 0:
		return "--id-from"
	case s.field == nil && s.name == "time" && len(p.TimeFrom) > 0:
		return "--time-from"
	}
	return "--rename"
}

// addFieldSlot reads a field of the type time as an int that is among the TimeFields.
func (p *plan) addFieldSlot(field *schema.Field) *slot {
	kind := field.Type
	if kind == schema.Time {
		kind = schema.Int
	}
	s := &p.slots[p.addSlot(field.Name, kind, p.renamedTo(field.Name))]
	s.field, s.isTime = field, field.Type == schema.Time
	return s
}
