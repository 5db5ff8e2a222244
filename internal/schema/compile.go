package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/reduce"
	"github.com/latelydb/lately/internal/wire/api"
)

// MaxOperations bounds the work of all the `expr` values of one check, and that of all derived fields.
const MaxOperations = 4096

var typesOfKinds = []Type{expr.Bool: Bool, expr.Int: Int, expr.Float: Float, expr.String: String, expr.Time: Time}

// TypeOf returns the type of an expression's result as a schema spells it.
func TypeOf(t expr.Type) Type {
	if t.Kind == expr.Decimal {
		return Decimal(int(t.Places))
	}
	return typesOfKinds[t.Kind]
}

func (t Type) inExpressions() expr.Type {
	if t.IsDecimal() {
		return expr.Type{Kind: expr.Decimal, Places: t.Places()}
	}
	return expr.Type{Kind: expr.Kind(max(slices.Index(typesOfKinds, t), 0))}
}

// CompiledCheck is a check whose types have been checked. It is immutable and safe for concurrent use.
type CompiledCheck struct {
	Results    []reduce.Result // of each value
	Reductions []*Reduction    // of each value; nil for one without
	Periods    []*Period       // likewise
	Hops       []Hop

	// Program computes all of the check's `expr` values from its event and its answers.
	Program     expr.Program
	Event       EventInputs
	Answers     []AnswerInput
	Expressions []Expression // each after those that it reads
}

// EventInputs says which registers of a program take parts of a check's event.
type EventInputs struct {
	Fields   []FieldID      // EventID stands for its ID
	Operands []expr.Operand // one for each of the Fields
	Time     *expr.Operand  // nil if the program doesn't read it
}

// AnswerInput says which registers take the answer of one of a check's values.
type AnswerInput struct {
	Value    int
	Fields   []string       // of its one item, which may be "time"; or only "", for the answer itself
	Operands []expr.Operand // one for each of the Fields
}

// Expression is a value with an `expr`.
type Expression struct {
	Value  int
	Result expr.Operand
	Reads  []int // the values that it names
}

// CheckMistake is what is wrong with one of a check's values.
type CheckMistake struct {
	Value int
	reduce.Mistake
}

// checkCompiler keeps the first mistake.
type checkCompiler struct {
	*CompiledCheck
	schema  *Schema
	check   *Check
	begun   []string // the expressions being compiled, each of which reads the next
	mistake *CheckMistake
}

// CompileCheck checks the types of a check's expressions and reductions. A check that Parse has accepted has no mistake.
func (s *Schema) CompileCheck(check *Check) (*CompiledCheck, *CheckMistake) {
	n := len(check.Values)
	c := checkCompiler{CompiledCheck: &CompiledCheck{Results: make([]reduce.Result, n), Reductions: make([]*Reduction, n)}, schema: s, check: check}
	c.Program.Zone, c.Periods = s.zone, make([]*Period, n)
	for i := 0; i < n && c.mistake == nil; i++ {
		if check.Values[i].Asks() {
			c.compileQuestion(i)
		}
	}
	for i := 0; i < n && c.mistake == nil; i++ {
		if check.Values[i].Over != nil {
			c.compileHop(i)
		}
	}
	for i := 0; i < n && c.mistake == nil; i++ {
		if !check.Values[i].Asks() {
			c.compileExpression(i)
		}
	}
	if c.mistake == nil {
		c.checkShadows()
	}
	return c.CompiledCheck, c.mistake
}

func (c *checkCompiler) fail(value int, setting string, cause error) {
	if c.mistake == nil {
		c.mistake = &CheckMistake{value, reduce.Mistake{Setting: setting, Cause: cause}}
	}
}

func (c *checkCompiler) compileQuestion(i int) {
	value, result := &c.check.Values[i], &c.Results[i]
	object := c.schema.askedObject(value)
	if object != nil && value.Since != "" {
		var mistake *reduce.Mistake
		if c.Periods[i], mistake = c.schema.compilePeriod(value, object); mistake != nil {
			c.fail(i, mistake.Setting, mistake.Cause)
		}
	}
	switch {
	case object == nil:
		c.fail(i, "ask", errors.New("names no object"))
	case value.Reduce != nil:
		if reduction, mistake := c.schema.CompileReduction(value); mistake != nil {
			c.fail(i, mistake.Setting, mistake.Cause)
		} else {
			c.Reductions[i], *result = reduction, reduction.Result
		}
	case value.Seen != "":
		result.Type.Kind = expr.Time
	case object.Grouping == GroupedBy:
		result.Columns = c.schema.groupColumns(object)
	case object.Table != nil:
		result.Columns, result.MaxItems = c.schema.columns(object.Fields...), 1
	case object.Kind == Sequence:
		result.Columns, result.MaxItems = c.schema.columns(object.Fields...), value.Last
	case value.Last > 0:
		result.Columns, result.MaxItems = c.schema.columns(object.Input), value.Last
	case object.Kind == Sum || object.Kind == Min || object.Kind == Max:
		result.Type = c.schema.columns(object.Input)[0].Type
	case object.Kind == Mean || object.Kind == Stddev:
		result.Type.Kind = expr.Float
	default:
		result.Type.Kind = expr.Int
	}
}

// askedObject returns the object that a value reads, or nil.
func (s *Schema) askedObject(v *CheckValue) *Object {
	switch entity := s.Entity(v.Entity); {
	case entity == nil:
		return nil
	case v.AskedObject() == "" && v.Seen != "":
		return new(entity.SeenObject())
	default:
		return entity.Object(v.AskedObject())
	}
}

func (s *Schema) columns(fields ...FieldID) []reduce.Column {
	columns := make([]reduce.Column, len(fields))
	for i, id := range fields {
		if field := s.FieldByID(id); field != nil {
			columns[i] = reduce.Column{Name: field.Name, Type: field.Type.inExpressions()}
		}
	}
	return columns
}

// compileExpression compiles a value once, after the expressions that it reads.
func (c *checkCompiler) compileExpression(i int) expr.Operand {
	if done := slices.IndexFunc(c.Expressions, func(e Expression) bool { return e.Value == i }); done >= 0 {
		return c.Expressions[done].Result
	}
	e, value := Expression{Value: i}, &c.check.Values[i]
	c.begun = append(c.begun, value.Name)
	result, err := c.Program.Compile(value.Expr, func(name, field string) (expr.Operand, error) { return c.resolve(&e, name, field) })
	c.begun = c.begun[:len(c.begun)-1]
	switch {
	case err != nil:
		c.fail(i, "expr", err)
	case c.Program.Operations() > MaxOperations:
		c.fail(i, "expr", fmt.Errorf("takes the check's expressions past their limit of %d operations", MaxOperations))
	}
	e.Result, c.Results[i].Type = result, result.Type
	c.Expressions = append(c.Expressions, e)
	return result
}

func (c *checkCompiler) resolve(reader *Expression, name, field string) (expr.Operand, error) {
	if name == "event" && field != "" {
		return c.Event.resolve(c.schema, &c.Program, field)
	}
	i := slices.IndexFunc(c.check.Values, func(v CheckValue) bool { return v.Name == name })
	switch begun := slices.Index(c.begun, name); {
	case i < 0 && (c.schema.AnyField(name) != nil || name == "time" || name == "id"):
		return expr.Operand{}, fmt.Errorf("the check has no value %s; for the event's field, write event.%s", api.Quote(name), name)
	case i < 0:
		return expr.Operand{}, fmt.Errorf("the check has no value %s", api.Quote(name))
	case begun >= 0:
		return expr.Operand{}, fmt.Errorf("values depend on themselves: %s -> %s", strings.Join(c.begun[begun:], " -> "), name)
	}
	if !slices.Contains(reader.Reads, i) {
		reader.Reads = append(reader.Reads, i)
	}
	if !c.check.Values[i].Asks() && field == "" {
		return c.compileExpression(i), nil
	}
	t, err := typeWithin(&c.Results[i], name, field)
	if err != nil {
		return expr.Operand{}, err
	}
	return c.answerInput(i, field, t), nil
}

// typeWithin returns the type of a value, or of a field of its one item.
func typeWithin(result *reduce.Result, name, field string) (t expr.Type, err error) {
	column := slices.IndexFunc(result.Columns, func(c reduce.Column) bool { return c.Name == field })
	switch isList := result.Columns != nil; {
	case !isList && field == "":
		return result.Type, nil
	case !isList:
		return t, fmt.Errorf("%s is a single value, and has no fields", name)
	case result.MaxItems != 1:
		return t, fmt.Errorf("%s is a list; give it a `reduce`, or `last: 1` or `top: 1` to read one item's fields", name)
	case field == "":
		return t, fmt.Errorf("%s is an item; name one of its fields, as in %[1]s.time", name)
	case field == "time":
		return expr.Type{Kind: expr.Time}, nil
	case column < 0:
		return t, fmt.Errorf("%s has no field %s", name, api.Quote(field))
	}
	return result.Columns[column].Type, nil
}

func (c *checkCompiler) answerInput(value int, field string, t expr.Type) expr.Operand {
	at := slices.IndexFunc(c.Answers, func(in AnswerInput) bool { return in.Value == value })
	if at < 0 {
		at, c.Answers = len(c.Answers), append(c.Answers, AnswerInput{Value: value})
	}
	in := &c.Answers[at]
	if !slices.Contains(in.Fields, field) {
		in.Fields, in.Operands = append(in.Fields, field), append(in.Operands, c.Program.StoredInput(t))
	}
	return in.Operands[slices.Index(in.Fields, field)]
}

// resolve returns the input for `event.NAME`, which it adds to the program the first time.
func (in *EventInputs) resolve(s *Schema, program *expr.Program, name string) (expr.Operand, error) {
	field := s.AnyField(name)
	switch {
	case name == "time":
		if in.Time == nil {
			in.Time = new(program.Input(Time.inExpressions()))
		}
		return *in.Time, nil
	case name == "id":
		field = &eventIDField
	case field == nil:
		return expr.Operand{}, fmt.Errorf("%s is not declared under `fields`", api.Quote(name))
	case field.Type == List:
		return expr.Operand{}, errIsList(name)
	}
	if !slices.Contains(in.Fields, field.ID) {
		in.Fields, in.Operands = append(in.Fields, field.ID), append(in.Operands, program.Input(field.Type.inExpressions()))
	}
	return in.Operands[slices.Index(in.Fields, field.ID)], nil
}
