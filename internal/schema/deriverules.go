package schema

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/latelydb/lately/internal/expr"
)

// This file reads, prints and evolves derived fields, and says where a schema may use them.

// parseDerived follows the fields that senders give, so that an expression can read any of those.
func (s *Schema) parseDerived(entries []setting) {
	if len(entries) == 0 {
		return
	}
	s.Derived = new(Derivation)
	var sources []setting
	for _, entry := range entries {
		source := entry.options("derive")["derive"]
		s.LastField++
		s.Derived.Fields = append(s.Derived.Fields, DerivedField{Field{ID: s.LastField, Name: entry.name, AddedIn: 1}, source.expression()})
		sources = append(sources, source)
	}
	d := s.newDeriver()
	for i := range s.Derived.Fields {
		field := &s.Derived.Fields[i]
		var err error
		if field.Type, err = d.add(s, field.Derive); err != nil {
			sources[i].failf("%v", err)
			return
		}
		if err := expr.FindMisleading(field.Derive, s.hasField); err != nil {
			sources[i].misleadsf("%v", err)
		}
	}
}

// checkDerivedUses follows the rest of a file without mistakes.
func (s *Schema) checkDerivedUses(entries []setting) {
	keys := s.keyFieldNames()
	for i, field := range s.DerivedFields() {
		readsTime := s.compiledField(field.ID).readsTime
		switch key := s.exposedKey(&field, keys); {
		case readsTime && slices.Contains(keys, field.Name):
			entries[i].failf("reads the time, so it can't be in a key: a retry may have another time, and would count for a second entity")
		case readsTime && slices.ContainsFunc(s.Require, func(r Requirement) bool { return r.reads(field.ID) }):
			entries[i].failf("reads the time, so require can't use it: a retry may have another time, and be rejected though its first try counts")
		case key != "":
			entries[i].failf("%s", describeExposure(key))
		}
	}
}

func (r *Requirement) reads(id FieldID) bool {
	return slices.Contains(r.Fields, id) || slices.ContainsFunc(r.Where, func(c Condition) bool { return c.Field == id })
}

// keyFieldNames lists the fields in which an erasure looks for its key, or has looked under an earlier version.
func (s *Schema) keyFieldNames() (names []string) {
	for _, known := range s.KnownTypes() {
		names = append(names, known.Key...)
	}
	for _, key := range slices.Concat(s.checkKeys(), s.DroppedCheckKeys) {
		names = append(names, key.Key...)
	}
	return names
}

// exposedKey returns a key field that a derived field may give away, or "". An erasure removes a key only from the fields that
// hold it as it is. A bool gives no key away, and neither does a set's hash of its member.
func (s *Schema) exposedKey(field *DerivedField, keys []string) string {
	stores := func(o Object) bool {
		return slices.Contains(o.Fields, field.ID) || o.Input == field.ID && (o.Kind != Distinct || o.List > 0)
	}
	holds := func(e Entity) bool { return slices.Contains(e.Key, field.ID) || slices.ContainsFunc(e.Objects, stores) }
	compiled := s.compiledField(field.ID)
	if compiled == nil || field.Type == Bool || !slices.ContainsFunc(s.Entities, holds) {
		return ""
	}
	for _, id := range compiled.reads {
		if name := s.FieldByID(id).Name; slices.Contains(keys, name) {
			return name
		}
	}
	return ""
}

func describeExposure(key string) string {
	return fmt.Sprintf("derives from the key field %s, and erasing a key would leave it readable; "+
		"use it only in where, in checks and in sets without list, or have senders give it", key)
}

// formatField returns the definition of a sent or derived field, or "" if the schema has none of this name.
func (s *Schema) formatField(name string) string {
	if derived := s.derivedField(name); derived != nil {
		return "{derive: " + strconv.Quote(derived.Derive) + "}"
	}
	if field := s.Field(name); field != nil {
		return string(field.Type)
	}
	return ""
}

// isRespelled reports whether a derived field's expression has changed in a way that keeps its meaning.
func (e *evolution) isRespelled(name string) bool {
	was, wanted := e.old.derivedField(name), e.wanted.derivedField(name)
	return was != nil && wanted != nil && was.Derive != wanted.Derive && expr.Equivalent(was.Derive, wanted.Derive)
}

func (e *evolution) evolveDerived() {
	if e.wanted.Derived == nil {
		return
	}
	e.next.Derived = new(Derivation)
	for _, field := range e.wanted.Derived.Fields {
		if key := e.wanted.exposedKey(&field, e.old.keyFieldNames()); key != "" { // an import would bring erased keys back
			e.note(Change{Action: Refuse, What: "field " + field.Name, Detail: describeExposure(key)})
		}
		field.Field = e.evolveField(field.Field)
		e.next.Derived.Fields = append(e.next.Derived.Fields, field)
	}
}
