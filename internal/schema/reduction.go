package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/reduce"
)

// reductionSettings are those of a check's value that go only with `reduce`.
var reductionSettings = []string{"of", "by", "q", "weight", "top", "half_life", "if", "until", "before_event"}

// parseReduction returns nil if a value has no `reduce`. CompileCheck tests whether the settings go together.
func parseReduction(options map[string]setting) *reduce.Definition {
	if !options["reduce"].given() {
		refuseAny(options, reductionSettings, "goes only with reduce")
		return nil
	}
	return &reduce.Definition{
		Function:    reduce.Function(options["reduce"].text()),
		Of:          optional(options["of"], setting.expression),
		By:          optional(options["by"], setting.text),
		Q:           optional(options["q"], setting.text),
		Weight:      optional(options["weight"], setting.text),
		Top:         optional(options["top"], func(top setting) int { return top.count(reduce.MaxTop) }),
		HalfLife:    optional(options["half_life"], func(halfLife setting) Millis { return halfLife.duration(MaxKeep) }),
		If:          optional(options["if"], setting.expression),
		Until:       optional(options["until"], setting.expression),
		BeforeEvent: optional(options["before_event"], func(flag setting) bool { return flag.value(Bool).Bool() }),
	}
}

// optional reads a setting, or returns zero if the file leaves it out.
func optional[T any](s setting, read func(setting) T) (value T) {
	if s.given() {
		value = read(s)
	}
	return value
}

func (s setting) expression() string {
	source := strings.TrimSpace(s.text())
	if source == "" {
		s.failf("has no value")
	}
	return source
}

// formatReduction returns a reduction's settings, each after a comma.
func formatReduction(d *reduce.Definition) (text string) {
	if d == nil {
		return ""
	}
	add := func(given bool, name string, value any) {
		if given {
			text += fmt.Sprintf(", %s: %v", name, value)
		}
	}
	add(true, "reduce", d.Function)
	add(d.Of != "", "of", formatString(d.Of))
	add(d.By != "", "by", formatString(d.By))
	add(d.Q != "", "q", d.Q)
	add(d.Weight != "", "weight", formatString(d.Weight))
	add(d.Top != 0, "top", d.Top)
	add(d.HalfLife != 0, "half_life", formatMillis(d.HalfLife))
	add(d.If != "", "if", strconv.Quote(d.If))
	add(d.Until != "", "until", strconv.Quote(d.Until))
	add(d.BeforeEvent, "before_event", true)
	return text
}

// Reduction is a compiled `reduce` of a check.
type Reduction struct {
	*reduce.Reduction
	Event EventInputs
	// EventsRow lists the columns by which to recognize the event's own row, with its ID first. It is nil without BeforeEvent.
	EventsRow []EventColumn
}

// EventColumn is a column of a sequence in which every try of an event has the same value.
type EventColumn struct {
	Column int
	Value  expr.Operand // the event's
	IsID   bool
}

// CompileReduction compiles a value that has a Reduce.
func (s *Schema) CompileReduction(v *CheckValue) (*Reduction, *reduce.Mistake) {
	r, sequence := new(Reduction), s.askedObject(v)
	if sequence != nil && sequence.Grouping == GroupedBy {
		columns := s.groupColumns(sequence)
		return r, cmp.Or(checkTimeless(v.Reduce), r.compile(s, v.Reduce, columns))
	}
	if sequence == nil || sequence.Kind != Sequence || sequence.Table != nil {
		return nil, &reduce.Mistake{Setting: "ask", Cause: errors.New("names no sequence")}
	}
	return r, r.compile(s, v.Reduce, s.columns(sequence.Fields...))
}

func (r *Reduction) compile(s *Schema, definition *reduce.Definition, columns []reduce.Column) (mistake *reduce.Mistake) {
	program := &expr.Program{Zone: s.zone}
	if definition.BeforeEvent {
		for i, column := range columns {
			value, err := r.Event.resolve(s, program, column.Name)
			if err != nil {
				return &reduce.Mistake{Setting: "ask", Cause: err}
			}
			switch derived := s.derivedField(column.Name); {
			case column.Name == eventIDField.Name:
				r.EventsRow = slices.Insert(r.EventsRow, 0, EventColumn{i, value, true})
			case derived == nil || !s.readsTime(derived.ID): // a retry may have another time
				r.EventsRow = append(r.EventsRow, EventColumn{i, value, false})
			}
		}
	}
	r.Reduction, mistake = reduce.Compile(definition, columns, program, func(field string) (expr.Operand, error) {
		return r.Event.resolve(s, program, field)
	})
	return mistake
}

func (s *Schema) readsTime(id FieldID) bool {
	field := s.compiledField(id)
	return field != nil && field.readsTime
}
