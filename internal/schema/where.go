package schema

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/latelydb/lately/internal/wire/api"
)

// Where is a list of conditions that must all hold. An empty one matches every event.
type Where []Condition

// Op is the test that a Condition makes.
type Op string

// An absent field fails every test but Not and Absent.
const (
	In     Op = "in"  // the value is one of the operands
	Not    Op = "not" // the opposite of In
	Lt     Op = "lt"
	Lte    Op = "lte"
	Gt     Op = "gt"
	Gte    Op = "gte"
	Exists Op = "exists"
	Absent Op = "absent"
)

// Condition tests one field. Its operands are in the list of the field's type; an order test has exactly one.
// Those of a decimal field are its units, in Ints.
type Condition struct {
	Field   FieldID   `json:"field"`
	Op      Op        `json:"op"`
	Strings []string  `json:"strings,omitempty"`
	Ints    []int64   `json:"ints,omitempty"`
	Floats  []float64 `json:"floats,omitempty"`
	Bools   []bool    `json:"bools,omitempty"`
}

// Matches reports whether the event in row meets every condition.
func (w Where) Matches(row Row) bool {
	for i := range w {
		if !w[i].holds(row[w[i].Field]) {
			return false
		}
	}
	return true
}

func (c *Condition) holds(v api.Value) bool {
	switch c.Op {
	case In:
		return c.lists(v)
	case Not:
		return !c.lists(v)
	case Exists:
		return !v.IsAbsent()
	case Absent:
		return v.IsAbsent()
	default: // a number's field holds a string if that is too long, or if the field can't be derived
		return !v.IsAbsent() && v.Kind() != api.KindString && c.orders(v)
	}
}

func (c *Condition) lists(v api.Value) bool {
	switch v.Kind() {
	case api.KindString:
		return slices.Contains(c.Strings, v.Text())
	case api.KindInt, api.KindDecimal:
		return slices.Contains(c.Ints, v.Int())
	case api.KindFloat:
		return slices.Contains(c.Floats, v.Float())
	case api.KindBool:
		return slices.Contains(c.Bools, v.Bool())
	default:
		return false
	}
}

func (c *Condition) orders(v api.Value) bool {
	var order int
	if v.Kind() != api.KindFloat {
		order = cmp.Compare(v.Int(), c.Ints[0])
	} else {
		order = cmp.Compare(v.Float(), c.Floats[0])
	}
	switch c.Op {
	case Lt:
		return order < 0
	case Lte:
		return order <= 0
	case Gt:
		return order > 0
	default:
		return order >= 0
	}
}

func (s *Schema) parseWhere(where setting) Where {
	var conditions Where
	for _, entry := range where.entries() {
		field := s.declared(entry, entry.name)
		if !entry.is(yaml.MappingNode) {
			conditions = append(conditions, s.parseCondition(field, In, entry))
			continue
		}
		tests := []string{"gt", "gte", "lt", "lte", "not", "exists"}
		options, before := entry.options(tests...), len(conditions)
		for _, test := range tests {
			if options[test].given() {
				conditions = append(conditions, s.parseCondition(field, Op(test), options[test]))
			}
		}
		if len(conditions) == before {
			entry.failf("needs a value, a list, or some of %s", strings.Join(tests, ", "))
		}
		if entry.given() && isEmptyRange(conditions[before:]) {
			entry.misleadsf("can never hold, since no value is within both bounds")
		}
	}
	return conditions
}

// isEmptyRange reports whether the least value that a lower bound of one field allows fails an upper bound.
func isEmptyRange(conditions Where) bool {
	for _, lower := range conditions {
		if lower.Op != Gt && lower.Op != Gte {
			continue
		}
		least := lower.leastValue()
		if slices.ContainsFunc(conditions, func(c Condition) bool { return (c.Op == Lt || c.Op == Lte) && !c.orders(least) }) {
			return true
		}
	}
	return false
}

// leastValue is the least value that meets a lower bound.
func (c *Condition) leastValue() api.Value {
	switch {
	case c.Op == Gte && c.Floats != nil:
		return api.FloatValue(c.Floats[0])
	case c.Op == Gte:
		return api.IntValue(c.Ints[0])
	case c.Floats != nil:
		return api.FloatValue(math.Nextafter(c.Floats[0], math.Inf(1)))
	}
	return api.IntValue(min(c.Ints[0], math.MaxInt64-1) + 1)
}

func (s *Schema) parseCondition(field *Field, op Op, operand setting) Condition {
	c := Condition{Field: field.ID, Op: op}
	if field.Type == List && op != Exists {
		operand.failf("%v", errIsList(field.Name))
	}
	operands := []setting{operand}
	switch op {
	case Exists:
		if !operand.value(Bool).Bool() {
			c.Op = Absent
		}
		return c
	case In, Not:
		operands = operand.list()
	default:
		if !field.Type.IsNumber() {
			operand.failf("compares numbers, and %s is %s", field.Name, field.Type.described())
		}
	}
	for _, element := range operands {
		if other := s.referencedField(element); other != nil {
			element.misleadsf("refers to the field %s, and fields can't be compared with each other; derive a bool field that compares them, and test that", other.Name)
		}
		if element.is(yaml.ScalarNode) && element.node.Style == 0 && comparisonPrefix.MatchString(element.node.Value) {
			element.misleadsf("begins like a comparison; write the value alone, {not: VALUE} or {lt: NUMBER}, or quote it if all of it is the value")
		}
		if element.is(yaml.ScalarNode) && field.Type.IsNumber() && strings.ContainsAny(element.node.Value, "<>") {
			element.failf("is no number; write a comparison as {lt: NUMBER}, or with lte, gt or gte")
		}
		if element.isNull() {
			element.failf("has no value; to test for an absent field, write {exists: false}")
		} else if element.is(yaml.ScalarNode) && element.node.Style == 0 && field.Type == String && strings.Contains(element.node.Value, ",") {
			element.failf("has a comma: write a list as [a, b], or quote the value")
		}
		switch v := element.value(field.Type); field.Type {
		case String:
			c.Strings = append(c.Strings, v.Text())
		case Float:
			c.Floats = append(c.Floats, v.Float())
		case Bool:
			c.Bools = append(c.Bools, v.Bool())
		default:
			c.Ints = append(c.Ints, v.Int())
		}
	}
	return c
}

// comparisonPrefix matches the operators of other rule languages, which YAML reads as a part of the text.
var comparisonPrefix = regexp.MustCompile(`^(?:[<=≠≤≥]|[~^/]=|(?i:not) )`)

// fieldReference matches the ways in which other rule languages name a field: $f, ${f}, $.f, @f, {{ f }} and event.f.
var fieldReference = regexp.MustCompile(`^(?:[$@{(][$.{( ]*(?:event\.)?|event\.)([^{}() ]+)[}) ]*$`)

// referencedField returns the declared field that an operand is meant to stand for, or nil if it is a plain value.
func (s *Schema) referencedField(operand setting) *Field {
	if !operand.is(yaml.ScalarNode) {
		return nil
	}
	if match := fieldReference.FindStringSubmatch(operand.node.Value); match != nil {
		return s.AnyField(match[1])
	}
	return nil
}
