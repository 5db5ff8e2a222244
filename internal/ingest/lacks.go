package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/schema"
)

// A renamed field and an optional one are the same bytes, so only the user can tell them apart. This file finds the values
// that a record lacks, from that record and the mapping alone.
//
// An object needs its entity's key, the fields of its conditions and its input, unless the record's other values rule the
// object out. An object that takes the record also needs each part of its ID, and its change mark if --changes leaves some
// kinds out. A record lacks a value if it has no column for it. Mapping.Absent explains a lack. nulls.go has the rule for nulls.
//
// A sequence that takes the record needs its items' fields, except one that other objects need only from other records. Or else
// logins would need --absent amount, which would also hide a rename among payments. A table needs the fields of its `delete` too,
// and none from a record that deletes.

// ChangeMark is the name by which Mapping.Absent explains records that have no connector's mark.
const ChangeMark = "__op"

// Value is something that a record may lack: a field, a part of the ID, or the ChangeMark.
type Value struct {
	Name string
	// Source is a hash of the settings that say where the value is read from. A lack that was found under other settings may
	// have been a rename, so --absent doesn't explain it. Clusters remember it, so its making must never change.
	Source uint64
}

// Lack says that a record lacks a value which an object needs, and that the mapping doesn't explain why.
type Lack struct {
	Value
	Object schema.ObjectID
	Entity schema.EntityID
	// Kind limits Name to records like this one, as :type=login does. It may be empty.
	Kind string

	scope     scope
	ambiguity string // see Ambiguity
	isKey     bool   // the value is in the key of the object's entity
	isNull    bool   // the record has the column, and the value may be in another
	isUnset   bool   // that null is an unset Protobuf number
	index     int    // in plan.values
	isOfTable bool
	needsLoad bool // it is one of tableDoubts
	// isOfMapping says that the lack is a table's, which other settings would prevent. It refuses a new stream.
	isOfMapping bool
	// isDespiteNullable says that the null comes from only some of the value's parents; see nullparents.go.
	isDespiteNullable bool
	// isFurther says that the object needs the value only if another value that the record lacks has been renamed.
	isFurther bool
}

// Ambiguity names the record's two readings and their cures. It is empty if the record just lacks a value.
func (l Lack) Ambiguity() string {
	if l.isUnset {
		return explainUnset(strings.TrimPrefix(l.Name, unsetPrefix), "an undeclared column")
	}
	if l.isNull {
		names := []string{strings.TrimPrefix(l.Name, nullPrefix)}
		if l.isDespiteNullable {
			return explainNulls(names, "an undeclared column", AbsentFlag(names))
		}
		return explainNulls(names, "an undeclared column", nullableFlag(names))
	}
	return l.ambiguity
}

// Cures is Ambiguity for an established stream, whose answers are flagged already.
func (l Lack) Cures() string {
	if l.needsLoad {
		return l.ambiguity
	}
	return l.Ambiguity() + ". That last setting also ends the flag. After any other cure, repair from the time in the alert"
}

// IsOfTable reports whether the object is a table.
func (l Lack) IsOfTable() bool { return l.isOfTable }

// IsNull reports whether the record has a null for the value, which other records may yet show to be sound; see Companions.
func (l Lack) IsNull() bool { return l.isNull }

// valueSet holds indexes of plan.values.
type valueSet []uint64

func (p *plan) newValueSet() valueSet { return make(valueSet, len(p.values)/64+1) }

func (s valueSet) add(i int) { s[i/64] |= 1 << (i % 64) }

func (s valueSet) has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }

func (s valueSet) addAll(other valueSet) {
	for i, word := range other {
		s[i] |= word
	}
}

func (s valueSet) covers(other valueSet) bool {
	for i, word := range other {
		if word&^s[i] != 0 {
			return false
		}
	}
	return true
}

func (s valueSet) overlaps(other valueSet) bool {
	for i, word := range other {
		if s[i]&word != 0 {
			return true
		}
	}
	return false
}

// fedObject is an object that the records feed. It takes a record that meets all its tests.
type fedObject struct {
	entity schema.EntityID
	id     schema.ObjectID
	tests  schema.Where  // that the key exists, then its own conditions, then that the input exists
	slots  [][]int       // of each test's field, or of the sources of a derived one
	key    []int         // the slots of its entity's key
	table  *schema.Table // nil unless it is one
	shown  []int         // the slots of a sequence's items' fields
	needs  valueSet      // slots, and all the values that aren't fields

	name          string
	keyParts      int // the first so many tests are the key's
	hasDerivedKey bool
	isFed         bool // neither Mapping.Set nor Mapping.Carries rules the object out
}

// addNeeds lists the values and the objects that need them. It follows the slots of the fields and of the ID, and a value has
// the index of its slot.
func (p *plan) addNeeds() {
	flatten := slices.Sorted(slices.Values(p.Flatten))
	for _, s := range p.slots {
		if s.field != nil {
			p.values = append(p.values, Value{s.name, hashSettings(s.columns, flatten, []string{p.Set[s.name]})})
		} else {
			p.values = append(p.values, Value{s.part, hashSettings(p.IDFrom)})
		}
	}
	p.values = append(p.values, Value{ChangeMark, hashSettings(flatten)})
	p.expected, p.nonNull = p.newValueSet(), p.newValueSet()
	for i, value := range p.values {
		if i < len(p.schema.Fields) && p.isNeverCarried(value.Name) {
			continue
		}
		if value.Name != "" && !slices.Contains(p.Absent, value.Name) {
			p.expected.add(i)
		}
		if value.Name != "" && i != p.markValue() && !p.allowsNull(value.Name) {
			p.nonNull.add(i)
		}
	}
	for _, entity := range p.schema.Entities {
		for _, object := range entity.AllObjects() {
			p.addObject(&entity, &object)
		}
	}
	for i := range p.schema.Fields {
		if p.slots[i].isUsed {
			p.usedSlots = append(p.usedSlots, i)
		}
	}
}

func hashSettings(settings ...[]string) uint64 { return xxh3.HashString(fmt.Sprintf("%q", settings)) }

func (p *plan) markValue() int { return len(p.values) - 1 }

func (p *plan) addObject(entity *schema.Entity, object *schema.Object) {
	if len(p.Objects) > 0 && !slices.Contains(p.Objects, object.ID) || !object.TakesEvents() {
		return
	}
	o := fedObject{entity: entity.ID, id: object.ID, table: object.Table, needs: p.newValueSet()}
	for _, field := range entity.Key {
		o.tests = append(o.tests, schema.Condition{Field: field, Op: schema.Exists})
	}
	o.tests = append(o.tests, object.Where...)
	for _, field := range []schema.FieldID{object.Input, object.NeededField()} {
		if field != schema.EventID {
			o.tests = append(o.tests, schema.Condition{Field: field, Op: schema.Exists})
		}
	}
	for _, test := range o.tests {
		var slots []int
		for _, source := range p.schema.Sources(test.Field) {
			slots = append(slots, p.slotOf(source))
		}
		o.slots = append(o.slots, slots)
	}
	o.key = slices.Concat(o.slots[:len(entity.Key)]...)
	tested, shown := slices.Concat(o.slots...), p.schema.Sources(object.Fields...)
	for _, test := range object.DeleteConditions() {
		shown = append(shown, p.schema.Sources(test.Field)...)
	}
	for i, field := range p.schema.Fields {
		s := &p.slots[i]
		if slices.Contains(tested, i) {
			s.isUsed, s.isTested = true, true
		} else if slices.Contains(shown, field.ID) {
			s.isUsed, o.shown = true, append(o.shown, i)
		}
	}
	for i := range p.values {
		if i >= len(p.schema.Fields) || slices.Contains(tested, i) {
			o.needs.add(i)
		}
	}
	o.name, o.keyParts = object.Name, len(entity.Key)
	o.hasDerivedKey = slices.ContainsFunc(entity.Key, func(field schema.FieldID) bool { return p.slotOf(field) == noSlot })
	p.findFeeding(&o, entity, object)
	p.objects = append(p.objects, o)
}

// findFeeding judges an object by what the mapping says of all records.
func (p *plan) findFeeding(o *fedObject, entity *schema.Entity, object *schema.Object) {
	given := make(schema.Row, p.schema.RowLen())
	for i, field := range p.schema.Fields {
		given[field.ID] = p.slots[i].constant
	}
	o.isFed = p.Carries.MayFeed(p.schema, entity, object)
	for n, test := range object.Where {
		o.isFed = o.isFed && (given[test.Field].IsAbsent() || object.Where[n:n+1].Matches(given))
	}
	p.feedsTables, p.feedsOthers = p.feedsTables || o.isFed && isTable(*o), p.feedsOthers || o.isFed && !isTable(*o)
}

func (p *plan) slotOf(field schema.FieldID) int {
	return slices.IndexFunc(p.schema.Fields, func(f schema.Field) bool { return f.ID == field })
}

// findLacks follows a build that gave a valid or keyless row, and sets b.unexplained and b.lacks. hasColumn reports whether the record has a
// column for a slot, and mayHaveMoved whether an undeclared column may hold the value of a null one.
func (b *builder) findLacks(row schema.Row, hasColumn, mayHaveMoved func(slot int) bool) {
	b.learnCompanions(row)
	clear(b.unexplained)
	clear(b.ambiguousNulls)
	doubtsNulls := b.idChange != idStays && b.idChange != idStaysInDoubt // such an update is no event, wherever its values are
	lacksMark := b.lacksMark()
	for i := range b.values {
		isPresent := !lacksMark
		if i != b.markValue() {
			isPresent = hasColumn(i) || b.slots[i].isGiven()
		}
		switch {
		case !isPresent && b.expected.has(i) && !b.excuses(i, row, false):
			b.unexplained.add(i)
		case isPresent && doubtsNulls && b.isUnexplainedNull(i, row) && mayHaveMoved(i):
			b.unexplained.add(i)
			b.ambiguousNulls.add(i)
		}
	}
	b.lacks, b.ambiguous = b.lacks[:0], b.appendAmbiguous(b.ambiguous[:0], row)
	if !b.unexplained.overlaps(b.expected) {
		return
	}
	for i := range b.objects {
		if o := &b.objects[i]; b.unexplained.overlaps(o.needs) && o.mayTake(row, b.unexplained.has) {
			b.lacks = b.appendLacks(b.lacks, o, row)
		}
	}
	ofTests := b.lacks
	for i := range b.objects {
		if o := &b.objects[i]; len(o.shown) > 0 && o.tests.Matches(row) && (o.table == nil || !o.table.Deletes(row)) {
			b.lacks = b.appendItemLacks(b.lacks, o, ofTests)
		}
	}
}

// lacksMark reports whether an update could pass for this record, though the mapping doesn't count updates. Without --changes,
// that holds only for a record which shows that it comes from a connector.
func (b *builder) lacksMark() bool {
	return !b.isMarked && (b.leavesChangesOut() || len(b.Changes) == 0 && slices.ContainsFunc(b.clues, clue.isOfUnwrapped))
}

// appendItemLacks is for a sequence that takes the record. A further lack flags it under the name of the lack that this depends on.
func (b *builder) appendItemLacks(lacks []Lack, o *fedObject, ofTests []Lack) []Lack {
	first := len(lacks)
	add := func(value int) {
		if !slices.ContainsFunc(lacks[first:], func(l Lack) bool { return l.index == value }) {
			lacks = append(lacks, b.lackOf(value, o, false))
		}
	}
	for _, slot := range o.shown {
		if !b.slots[slot].isTested && b.unexplained.has(slot) {
			add(slot)
		}
	}
	var cause int
	for _, lack := range ofTests {
		if !lack.isFurther {
			cause = lack.index
		}
		if slices.Contains(o.shown, lack.index) {
			add(cause)
		}
	}
	return lacks
}

func (b *builder) lackOf(value int, o *fedObject, isFurther bool) Lack {
	l := Lack{Value: b.values[value], Object: o.id, Entity: o.entity, index: value, isOfTable: isTable(*o), isKey: slices.Contains(o.key, value), isNull: b.ambiguousNulls.has(value), isFurther: isFurther}
	if l.isNull {
		l.scope, l.isUnset = b.scopeOfNull(value, o), b.zeroed.has(value)
	}
	return l
}

// named gives a lack of the current record the name and the kind under which a stream reports it.
func (b *builder) named(l Lack, row schema.Row) Lack {
	if l.isUnset {
		l.Name = unsetPrefix + l.Name
		return l
	}
	if l.isNull {
		l.Name = nullPrefix + l.Name
	}
	if l.isDespiteNullable = l.isNull && !b.isNonNull(l.index, row); l.isDespiteNullable {
		l.Source = partlyNullSource(l.Source)
	}
	if l.index < len(b.schema.Fields) {
		l.Kind = b.kindSuffix(b.kindOf(row))
	}
	return l
}

// mayTake reports whether only the slots whose values are unknown can keep the object from taking a record. A value that is too long is
// unknown too, since it stands for a number that can't be read, or a field that can't be derived.
func (o *fedObject) mayTake(row schema.Row, isUnknown func(slot int) bool) bool {
	for n, slots := range o.slots {
		if !slices.ContainsFunc(slots, isUnknown) && !schema.IsTooLong(row[o.tests[n].Field]) && !o.tests[n:n+1].Matches(row) {
			return false
		}
	}
	return true
}

func (b *builder) appendLacks(lacks []Lack, o *fedObject, row schema.Row) []Lack {
	takes := true
	for n, slots := range o.slots {
		for _, slot := range slots {
			if b.unexplained.has(slot) {
				lacks = append(lacks, b.lackOf(slot, o, !takes))
			}
		}
		takes = takes && o.tests[n:n+1].Matches(row)
	}
	for i := len(b.schema.Fields); takes && i < len(b.values); i++ {
		if b.unexplained.has(i) {
			lacks = append(lacks, b.lackOf(i, o, false))
		}
	}
	return lacks
}

func (d *Decoder) findLacks() {
	d.json.listUndeclared()
	d.json.findLacks(d.values, d.json.hasColumn, d.json.mayHaveMoved)
}

// Lacks follows a Decode that gave a valid event or a KeylessError. The list is good until the next call.
func (d *Decoder) Lacks() []Lack {
	if d.isOnlyOfRows {
		return d.json.tables.doubts
	}
	ofRequiredKeys := d.requiredKeyLacks()
	d.findLacks()
	lacks := slices.DeleteFunc(d.json.lacks, func(l Lack) bool { return l.isFurther })
	for i, lack := range lacks {
		lacks[i] = d.json.named(lack, d.values)
	}
	return append(append(append(lacks, d.json.ambiguous...), ofRequiredKeys...), d.json.tables.doubts...)
}

// Explained lists the values whose lack the mapping explains, and the ambiguities that it settles.
func (d *Decoder) Explained() []Value {
	p := d.json.plan
	explained := slices.DeleteFunc(slices.Clone(p.values), func(v Value) bool { return !slices.Contains(p.Absent, v.Name) })
	for i, v := range p.values[:p.markValue()] {
		if p.slots[i].verbatim && !p.slots[i].zeroIsNull {
			explained = append(explained, Value{unsetPrefix + v.Name, v.Source})
		}
		if p.allowsNull(v.Name) {
			explained = append(explained, Value{nullPrefix + v.Name, v.Source})
		}
		if slices.Contains(p.Absent, v.Name) {
			explained = append(explained, Value{nullPrefix + v.Name, partlyNullSource(v.Source)})
		}
	}
	for _, a := range p.absences {
		explained = append(explained, Value{nullPrefix + a.setting, p.values[a.slot].Source})
		if !a.onlyNull {
			explained = append(explained, Value{a.setting, p.values[a.slot].Source}, Value{nullPrefix + a.setting, partlyNullSource(p.values[a.slot].Source)})
		}
	}
	return append(explained, p.confirmed()...)
}

// AdviceOnLacks names both cures for some values that a stream's records lack.
func AdviceOnLacks(names []string) string {
	advice := "If records may rightly lack them, give " + AbsentFlag(names) + ", which also ends the flag. " +
		"If one is there under another name, correct the mapping, as with --rename COLUMN=FIELD or --rename " + KeyColumn + "=FIELD, and then repair"
	if slices.Contains(names, ChangeMark) {
		advice += ". " + ChangeMark + " stands for a connector's mark of the kind of change, without which updates and deletes count"
	}
	return advice
}
