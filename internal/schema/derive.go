package schema

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/wire/api"
)

// Derivation holds the fields that whoever binds an event computes from its other fields.
//
// They are kept apart from Schema.Fields, which lists what senders give. So no fingerprint covers them, no column
// of a file feeds them, and a value that is sent under one's name is ignored as undeclared.
type Derivation struct {
	Fields []DerivedField `json:"fields"`

	compileOnce sync.Once
	compiled    *deriver
}

// DerivedField is a field with a `derive`. Its ID is from the same series as those of other fields.
type DerivedField struct {
	Field
	Derive string `json:"derive"`
}

// DerivedFields returns the derived fields, each after those that it reads.
func (s *Schema) DerivedFields() []DerivedField {
	if s.Derived == nil {
		return nil
	}
	return s.Derived.Fields
}

func (s *Schema) derivedField(name string) *DerivedField {
	if i := slices.IndexFunc(s.DerivedFields(), func(f DerivedField) bool { return f.Name == name }); i >= 0 {
		return &s.Derived.Fields[i]
	}
	return nil
}

// DerivedKeyField returns a derived field of an entity type's key, or nil.
func (s *Schema) DerivedKeyField(entity string) *DerivedField {
	e := s.Entity(entity)
	if i := slices.IndexFunc(s.DerivedFields(), func(f DerivedField) bool { return e != nil && slices.Contains(e.Key, f.ID) }); i >= 0 {
		return &s.Derived.Fields[i]
	}
	return nil
}

// AnyField is Field, but also finds a derived one.
func (s *Schema) AnyField(name string) *Field {
	if derived := s.derivedField(name); derived != nil {
		return &derived.Field
	}
	return s.Field(name)
}

// deriver computes all of a schema's derived fields with one program.
type deriver struct {
	program expr.Program
	event   EventInputs
	fields  []compiledField // one for each of Derivation.Fields
	frames  sync.Pool
}

type compiledField struct {
	result    expr.Operand
	reads     []FieldID // directly or through other derived fields, which it lists too
	readsTime bool
}

func (s *Schema) newDeriver() *deriver {
	return &deriver{program: expr.Program{Zone: s.zone}, frames: sync.Pool{New: func() any { return new(expr.Frame) }}}
}

// add compiles the next derived field.
func (d *deriver) add(s *Schema, source string) (Type, error) {
	var (
		field compiledField
		err   error
	)
	field.result, err = d.program.Compile(source, func(name, member string) (expr.Operand, error) {
		if name == "event" && member != "" {
			name = member
		} else if member != "" {
			return expr.Operand{}, fmt.Errorf("%s.%s: a derived field reads only its event", name, member)
		}
		return d.resolve(s, &field, name)
	})
	switch {
	case err != nil:
		return "", err
	case d.program.Unportable != "":
		return "", fmt.Errorf("can't use %s, whose last digits depend on the processor; use it in a check", d.program.Unportable)
	case d.program.Operations() > MaxOperations:
		return "", fmt.Errorf("takes the derived fields past their limit of %d operations", MaxOperations)
	}
	d.fields = append(d.fields, field)
	return TypeOf(field.result.Type), nil
}

func (d *deriver) resolve(s *Schema, reader *compiledField, name string) (expr.Operand, error) {
	if field := s.AnyField(name); field != nil {
		reader.reads = union(reader.reads, field.ID)
	}
	i := slices.IndexFunc(s.DerivedFields(), func(f DerivedField) bool { return f.Name == name })
	switch {
	case i < 0:
		reader.readsTime = reader.readsTime || name == "time"
		return d.event.resolve(s, &d.program, name)
	case i >= len(d.fields):
		return expr.Operand{}, fmt.Errorf("can read only the derived fields above it, and %s is none of those", name)
	}
	reader.reads, reader.readsTime = union(reader.reads, d.fields[i].reads...), reader.readsTime || d.fields[i].readsTime
	return d.fields[i].result, nil
}

func union(ids []FieldID, more ...FieldID) []FieldID {
	for _, id := range more {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// deriver compiles the derived fields once. It leaves all of them out if Parse would have refused one.
func (s *Schema) deriver() *deriver {
	s.Derived.compileOnce.Do(func() {
		s.Derived.compiled = s.newDeriver()
		for _, field := range s.Derived.Fields {
			if t, err := s.Derived.compiled.add(s, field.Derive); err != nil || t != field.Type {
				s.Derived.compiled = s.newDeriver()
				return
			}
		}
	})
	return s.Derived.compiled
}

// compiledField returns nil unless the field is derived.
func (s *Schema) compiledField(id FieldID) *compiledField {
	if i := slices.IndexFunc(s.DerivedFields(), func(f DerivedField) bool { return f.ID == id }); i >= 0 && i < len(s.deriver().fields) {
		return &s.deriver().fields[i]
	}
	return nil
}

// Sources replaces each derived field among some with the sent fields that it is computed from.
func (s *Schema) Sources(ids ...FieldID) (sent []FieldID) {
	for _, id := range ids {
		if sent = union(sent, id); s.compiledField(id) != nil {
			sent = union(sent, s.compiledField(id).reads...)
		}
	}
	return slices.DeleteFunc(sent, func(id FieldID) bool { return s.compiledField(id) != nil })
}

// underivable stands for a derived value that exists and can't be computed, such as one that overflows. It is a string that is too
// long, since neither can be a key or be asked about. It is not UTF-8, so no string that was sent equals it.
var underivable = api.StringValue(strings.Repeat("\xff", api.MaxStringBytes+1))

// Derive sets the derived fields of a row that has its ID and its other fields.
func (s *Schema) Derive(row Row, eventTime time.Time) {
	if s.Derived == nil {
		return
	}
	d := s.deriver()
	pooled := d.frames.Get().(*expr.Frame)
	frame := d.program.Load(*pooled)
	for i, id := range d.event.Fields {
		if input := &frame[d.event.Operands[i].Register]; d.event.Operands[i].Type.Kind == expr.String && !row[id].IsAbsent() {
			input.SetText(row[id].Text()) // even if it is too long, since a part of it may fit
		} else {
			input.SetField(row[id])
		}
	}
	if at := d.event.Time; at != nil && api.CheckTime(eventTime) == nil {
		frame[at.Register].SetInt(eventTime.UnixMilli())
	} else if at != nil {
		frame[at.Register] = expr.Unknown
	}
	d.program.Run(frame)
	for i := range s.Derived.Fields {
		value := underivable
		if i < len(d.fields) {
			if result := &frame[d.fields[i].result.Register]; !result.IsUnknown() && utf8.ValidString(result.Text()) {
				value = result.Field(d.fields[i].result.Type)
			}
		}
		row[s.Derived.Fields[i].ID] = value
	}
	clear(frame) // a pooled frame must not keep the event's text
	*pooled = frame
	d.frames.Put(pooled)
}

// bindDerived is the last step of binding. Like bindFields, it accepts a value that can't be stored only if it has somewhere to list it.
func (s *Schema) bindDerived(row Row, eventTime time.Time, long *LongFields) *api.Error {
	s.Derive(row, eventTime)
	for i := range s.Derived.Fields {
		switch field := &s.Derived.Fields[i]; {
		case !IsTooLong(row[field.ID]):
		case long == nil:
			return api.Errorf(api.CodeInvalid, "%s: can't be derived, since a number or a time in %q is out of range", field.Name, field.Derive)
		default:
			long.add(field.ID)
		}
	}
	return nil
}
