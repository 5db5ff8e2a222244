package schema

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/zoneinfo"
)

// MaxFileBytes is the size limit of a schema file.
const MaxFileBytes = 1 << 20

// Parse reads a schema file, as version 1. An error names the line and the cause.
func Parse(file []byte) (*Schema, error) { return parse(file, &reader{}) }

// ParseStored is Parse for the file of a cluster that exists already. It accepts the misleading settings that earlier
// releases accepted, so that such a cluster still starts.
func ParseStored(file []byte) (*Schema, error) { return parse(file, &reader{acceptsMisleading: true}) }

func parse(file []byte, r *reader) (*Schema, error) {
	if len(file) > MaxFileBytes {
		return nil, fmt.Errorf("the schema is %d bytes long, and the limit is %d", len(file), MaxFileBytes)
	}
	root, err := decodeYAML(file, "schema")
	if err == nil && !r.acceptsMisleading {
		err = refuseTags(root)
	}
	if err != nil {
		return nil, err
	}
	if root == nil {
		return nil, &ParseError{Line: 1, Cause: "the schema is empty: it needs `fields` and `entities`"}
	}
	top := setting{r: r, node: root, line: root.Line}
	options := top.options("fields", "require", "remember_ids", "entities", "checks")

	s := &Schema{Version: 1, RememberIDs: api.MinRememberIDs.Milliseconds(), findZone: zoneinfo.Rules}
	if remember := options["remember_ids"]; remember.given() {
		s.RememberIDs = remember.duration(MaxRememberIDs)
		if s.RememberIDs < api.MinRememberIDs.Milliseconds() {
			remember.failf("must be at least %s, which retries rely on", api.FormatDuration(api.MinRememberIDs))
		}
	}
	derived := s.parseFields(options["fields"])
	s.parseDerived(derived)
	if options["require"].given() {
		s.parseRequire(options["require"])
	}
	for _, entity := range named(options["entities"], MaxEntities) {
		s.parseEntity(entity)
	}
	s.parseChecks(options["checks"])
	if top.r.err == nil {
		s.checkDerivedUses(derived)
	}
	if top.r.err != nil {
		return nil, top.r.err
	}
	s.findZone = nil
	comparisons := s.comparisons()
	for _, entity := range s.Entities {
		for i := range entity.Objects {
			if object := &entity.Objects[i]; object.Table == nil && object.Grouping == "" {
				object.Words = wordsOf(object.Fields, comparisons)
			}
		}
	}
	if err := s.checkSize(); err != nil && !r.acceptsMisleading {
		return nil, err
	}
	return s, nil
}

// comparison is a string that some condition compares a field with, and so likely one of its commonest values.
type comparison struct {
	field FieldID
	word  string
}

// comparisons lists the first MaxWords of each field, in the schema's order.
func (s *Schema) comparisons() (list []comparison) {
	words := map[FieldID][]string{}
	for _, entity := range s.Entities {
		for _, object := range entity.Objects {
			for _, c := range object.Where {
				for _, word := range c.Strings {
					if len(words[c.Field]) < MaxWords && !slices.Contains(words[c.Field], word) {
						words[c.Field], list = append(words[c.Field], word), append(list, comparison{c.Field, word})
					}
				}
			}
		}
	}
	return list
}

func wordsOf(fields []FieldID, comparisons []comparison) (words []string) {
	for _, c := range comparisons {
		if len(words) < MaxWords && slices.Contains(fields, c.field) && !slices.Contains(words, c.word) {
			words = append(words, c.word)
		}
	}
	return words
}

// ParseYAML returns a file's one document, or nil if it is empty. Errors call the file by its kind.
func ParseYAML(file []byte, kind string) (*yaml.Node, error) {
	root, err := decodeYAML(file, kind)
	if err != nil {
		return nil, err
	}
	return root, refuseTags(root)
}

func decodeYAML(file []byte, kind string) (*yaml.Node, error) {
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(file)); ; {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, syntaxError(err, file, kind)
		case document.Content[0].ShortTag() == "!!null": // after a closing "---"
		case root != nil:
			return nil, &ParseError{Line: document.Line, Cause: "a second YAML document starts here, but a " + kind + " is one"}
		default:
			root = document.Content[0]
		}
	}
}

// named returns the entries of a mapping that must have some.
func named(s setting, most int) []setting {
	entries := s.entries()
	switch {
	case len(entries) == 0:
		s.failf("is missing or empty")
	case len(entries) > most:
		s.failf("has %d entries, and the limit is %d", len(entries), most)
		return nil
	}
	return entries
}

// parseFields reads the fields that senders give, and returns the entries of the others.
func (s *Schema) parseFields(fields setting) (derived []setting) {
	for _, entry := range named(fields, MaxFields) {
		switch {
		case entry.name == "id" || entry.name == "time":
			entry.failf("every event has an id and a time, so neither is declared")
		case entry.is(yaml.MappingNode):
			derived = append(derived, entry)
		default:
			s.parseField(entry)
		}
	}
	return derived
}

func (s *Schema) parseField(entry setting) {
	t, err := parseType(entry.text())
	if err != nil {
		entry.failf("%v", err)
	}
	s.LastField++
	s.Fields = append(s.Fields, Field{ID: s.LastField, Name: entry.name, Type: t, AddedIn: 1})
}

// parseRequire reads a list of field names, which every event must carry, and of {where, fields} rules.
func (s *Schema) parseRequire(require setting) {
	for _, element := range require.list() {
		fields, where := element, Where(nil)
		if element.is(yaml.MappingNode) {
			options := element.options("where", "fields")
			fields, where = options["fields"], s.parseWhere(options["where"])
		}
		s.Require = append(s.Require, Requirement{Where: where, Fields: listFields(fields, MaxFields, false, s.declared)})
	}
}

func (s *Schema) parseEntity(entry setting) {
	options := entry.options("key", "seen", "objects", "checks_per_key")
	s.LastEntity++
	entity := Entity{ID: s.LastEntity, Name: entry.name, Key: s.fieldList(options["key"], MaxKeyFields, false), AddedIn: 1}
	if rate := options["checks_per_key"]; rate.given() {
		entity.ChecksPerKey = rate.count(math.MaxInt32)
	}
	if seen := options["seen"]; seen.given() {
		if !seen.is(yaml.MappingNode) {
			seen.failf("must say how long to remember an idle entity, as in `seen: {keep: 90d}`")
		}
		settings := seen.options("keep", "where", "store")
		entity.SeenKeep, entity.SeenWhere, entity.SeenAddedIn = settings["keep"].duration(MaxKeep), s.parseWhere(settings["where"]), 1
		entity.SeenOnDisk = parseStore(settings["store"], entity.SeenKeep)
	}
	if options["objects"].given() || entity.SeenKeep == 0 {
		for _, object := range named(options["objects"], MaxObjects) {
			entity.Objects = append(entity.Objects, s.parseObject(object))
		}
	}
	if count := entity.ObjectCount(); count > MaxObjects {
		options["objects"].failf("count as %d, and the limit is %d; a mean or a set with a list counts as 2, and a stddev as 4", count, MaxObjects)
	}
	if count := entity.SetsOfLists(); count > MaxSetsOfLists {
		options["objects"].failf("have %d sets that take a list, and the limit is %d", count, MaxSetsOfLists)
	}
	s.Entities = append(s.Entities, entity)
}

func (s *Schema) parseObject(entry setting) Object {
	options := entry.options("counter", "distinct", "sequence", "table", "where", "keep", "bucket", "store")
	s.LastObject++
	object := Object{ID: s.LastObject, Name: entry.name, AddedIn: 1}
	kind := oneOf(options, "counter", "distinct", "sequence", "table")
	switch kind.name {
	case "table": // see below
	case "counter":
		s.parseCounter(&object, kind)
	case "distinct":
		s.parseDistinct(&object, kind)
	case "sequence":
		sequence := kind.options("fields", "limit")
		object.Kind = Sequence
		object.Fields = s.fieldList(sequence["fields"], MaxSequenceFields, true)
		object.Limit = sequence["limit"].count(MaxSequenceLimit)
	default:
		entry.failf("needs one of counter, distinct, sequence, table")
	}
	s.LastObject += ObjectID(object.Parts())
	object.Where = s.parseWhere(options["where"])
	if kind.name == "table" {
		s.parseTable(&object, kind)
	}
	if object.Keep = MaxKeep; object.Table == nil || options["keep"].given() {
		object.Keep = options["keep"].duration(MaxKeep)
	}
	object.OnDisk = parseStore(options["store"], object.Keep)

	bucket := options["bucket"]
	if object.Kind == Sequence {
		if bucket.given() {
			bucket.failf("a %s keeps exact times, and has no bucket", kind.name)
		}
		return object
	}
	if !bucket.given() {
		bucket.failf("is missing; it is the step in which windows move, such as 1s for a keep of 1h, or 1h for 30d")
	}
	object.Bucket = bucket.duration(MaxKeep)
	if object.Bucket > object.Keep {
		bucket.failf("is longer than keep (%s)", formatMillis(object.Keep))
	} else if object.Bucket > 0 && object.Keep/object.Bucket > MaxBuckets {
		bucket.failf("cuts keep into %d buckets, and the limit is %d: use longer ones", object.Keep/object.Bucket, MaxBuckets)
	}
	object.boundGroups(bucket)
	return object
}

func parseStore(store setting, keep Millis) (onDisk bool) {
	switch {
	case !store.given() || store.text() == "memory":
		return false
	case store.text() != "disk":
		store.failf("must be memory or disk")
	case keep < MinKeepOnDisk:
		store.failf("needs a keep of at least %s: a shorter window costs less in memory", formatMillis(MinKeepOnDisk))
	}
	return true
}

// oneOf returns the one of these options that is given, or a setting without a name.
func oneOf(options map[string]setting, names ...string) setting {
	var chosen setting
	for _, name := range names {
		if option := options[name]; option.given() {
			if chosen.name != "" {
				option.failf("can't go with %s: make them two objects", chosen.name)
			}
			chosen = option
		}
	}
	return chosen
}

func (s *Schema) parseCounter(object *Object, counter setting) {
	object.Kind = Count
	kinds := []string{"sum", "min", "max", "mean", "stddev"}
	options := counter.options(append(kinds, "by", "at", "max_members")...)
	if input := oneOf(options, kinds...); input.name != "" {
		field := s.declared(input, input.text())
		if !field.Type.IsNumber() {
			input.failf("needs an int, decimal or float field, and %s is %s", field.Name, field.Type.described())
		}
		object.Kind, object.Input = Kind(input.name), field.ID
	}
	s.parseGrouping(object, options)
}

func (s *Schema) parseDistinct(object *Object, distinct setting) {
	options := distinct.options("of", "max_members", "first_seen", "list")
	object.Kind, object.MaxMembers = Distinct, DefaultMaxMembers
	field := s.declared(options["of"], options["of"].text())
	if object.Input, object.OfList = field.ID, field.Type == List; object.OfList {
		refuseAny(options, []string{"list"}, "can't keep the elements of a list, since an erasure doesn't search those")
	}
	if options["max_members"].given() {
		object.MaxMembers = options["max_members"].count(MaxMaxMembers)
	}
	if options["list"].given() {
		object.List = options["list"].count(MaxList)
	}
	if options["first_seen"].given() {
		object.FirstSeen = options["first_seen"].value(Bool).Bool()
	}
}

// declared returns the field that a setting names. If there is none it fails, and returns a stand-in.
func (s *Schema) declared(at setting, name string) *Field {
	if field := s.AnyField(name); field != nil {
		return field
	}
	at.failf("%s is not declared under `fields`", api.Quote(name))
	return &eventIDField
}

func (s *Schema) fieldList(list setting, most int, inSequence bool) []FieldID {
	return listFields(list, most, inSequence, s.single)
}

func listFields(list setting, most int, inSequence bool, find func(setting, string) *Field) []FieldID {
	var ids []FieldID
	for _, element := range list.list() {
		name, id := element.text(), EventID
		if inSequence && name == "time" {
			element.failf("every item has its time, so it is not listed")
		} else if !inSequence || name != "id" {
			id = find(element, name).ID
		}
		if slices.Contains(ids, id) {
			element.failf("lists %s twice", name)
			break
		}
		ids = append(ids, id)
	}
	if len(ids) > most {
		list.failf("lists %d fields, and the limit is %d", len(ids), most)
	}
	return ids
}
