// Package reduce turns the rows of a sequence into one value, or into a short list. docs/expressions.md describes each function.
//
// It knows nothing of how rows are stored or sent. Compile checks a Definition against a sequence's columns, once for each
// version of the schema. A Reducer then takes one entity's rows, newest first.
package reduce

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/wire/api"
)

// MaxTop is the highest Top.
const MaxTop = 100

// Function says what a reduction gives.
type Function string

// The functions.
const (
	Count    Function = "count"
	Sum      Function = "sum"
	Mean     Function = "mean"
	Min      Function = "min"
	Max      Function = "max"
	Quantile Function = "quantile"
	Distinct Function = "distinct"
	Any      Function = "any"
	Latest   Function = "latest"
	First    Function = "first"
	Largest  Function = "largest"
)

// Definition is a reduction as a schema holds it. Of, If and Until are expressions of a row and of the check's event.
type Definition struct {
	Function Function `json:"function"`
	Of       string   `json:"of,omitempty"`
	By       string   `json:"by,omitempty"`     // a column, each of whose values gets a result
	Q        string   `json:"q,omitempty"`      // a decimal from 0 to 1
	Weight   string   `json:"weight,omitempty"` // a column that says how many times each row counts
	Top      int      `json:"top,omitempty"`
	HalfLife int64    `json:"half_life_ms,omitempty"`
	If       string   `json:"if,omitempty"`
	Until    string   `json:"until,omitempty"`
	// BeforeEvent is for whoever reads the rows, who must leave out those that aren't earlier than the event.
	BeforeEvent bool `json:"before_event,omitempty"`
}

// MayStopEarly reports whether the newest rows can settle the result.
func (d *Definition) MayStopEarly() bool {
	return d.Until != "" || d.Function == Any || d.Function == Latest
}

// NeedsOf reports whether the function reduces an expression of each row.
func (d *Definition) NeedsOf() bool { return slices.Contains(settings[d.Function].needs, "of") }

// settings lists what each function needs, and what else it allows. All of them take If, Until and BeforeEvent.
var settings = map[Function]struct{ needs, allows []string }{
	Count:    {nil, []string{"by", "top"}},
	Sum:      {[]string{"of"}, []string{"by", "top", "half_life"}},
	Mean:     {[]string{"of"}, []string{"by", "top"}},
	Min:      {[]string{"of"}, []string{"by", "top"}},
	Max:      {[]string{"of"}, []string{"by", "top"}},
	Quantile: {[]string{"of", "q"}, []string{"weight"}},
	Distinct: {[]string{"of"}, nil},
	Any:      {},
	Latest:   {nil, []string{"top"}},
	First:    {},
	Largest:  {[]string{"of"}, []string{"top"}},
}

// Column is a field of a row. Every row also has a time.
type Column struct {
	Name string
	Type expr.Type
}

// Result describes a value of a check.
type Result struct {
	Type     expr.Type // unless it is a list
	Columns  []Column  // of a list's items; nil for a single value
	MaxItems int       // of a list; 0 if only the sequence's limit bounds it
}

// Mistake is what is wrong with one setting of a Definition.
type Mistake struct {
	Setting string // as a schema file spells it
	Cause   error
}

// Reduction is a compiled Definition. It is immutable and safe for concurrent use.
type Reduction struct {
	Definition
	Result Result
	// Columns is how many of the sequence's leading columns a Reducer needs of each row.
	Columns int
	// RowCost estimates the time for one row, with its decoding, in the additions that expr counts.
	RowCost int

	program           *expr.Program
	time              expr.Operand // the registers of the columns follow this one
	by                expr.Operand
	of, filter, until expr.Operand // without an Of, of is the time, which every row has
	types             []expr.Type  // of the time, and of each column
	// ofPlace is the cell of a row that holds its `of`. It is the last, which selectRows fills, unless every row counts and `of` is a column.
	ofPlace        int
	enough         int // how many rows settle the result, or 0 if all are needed
	newAccumulator func(expr.Frame) accumulator
}

// compiler keeps the first mistake.
type compiler struct {
	*Reduction
	columns []Column
	inputs  []expr.Operand // one for each column
	event   func(field string) (expr.Operand, error)
	mistake *Mistake
}

func (c *compiler) failf(setting, format string, args ...any) {
	if c.mistake == nil {
		c.mistake = &Mistake{setting, fmt.Errorf(format, args...)}
	}
}

// Compile compiles a definition into an empty program. event gives the input of that program that holds a field of the
// check's event, or its "time" or "id".
func Compile(d *Definition, columns []Column, program *expr.Program, event func(field string) (expr.Operand, error)) (*Reduction, *Mistake) {
	c := compiler{Reduction: &Reduction{Definition: *d, program: program}, columns: columns, event: event}
	c.checkSettings()
	c.time = program.RowInput(expr.Type{Kind: expr.Time})
	c.types = []expr.Type{c.time.Type}
	for _, column := range columns {
		c.inputs, c.types = append(c.inputs, program.RowInput(column.Type)), append(c.types, column.Type)
	}
	c.of, c.filter, c.until = c.expression("of", d.Of), c.condition("if", d.If), c.condition("until", d.Until)
	if c.mistake == nil {
		c.placeOf()
		c.chooseAccumulator()
	}
	if c.mistake != nil {
		return nil, c.mistake
	}
	c.RowCost += rowCost + c.Columns + program.RowCost()
	return c.Reduction, nil
}

// placeOf sets enough and ofPlace.
func (c *compiler) placeOf() {
	if c.Of == "" {
		c.of = c.time
	}
	if c.Function == Any || c.Function == Latest {
		c.enough = max(c.Top, 1)
	}
	c.ofPlace = c.of.Register - c.time.Register
	if c.ofPlace >= len(c.types) || c.ofPlace < 0 || c.If != "" || c.MayStopEarly() {
		c.ofPlace = len(c.types)
		c.RowCost += selectingCost
	}
}

func (c *compiler) checkSettings() {
	takes, known := settings[c.Function]
	if !known {
		choices := strings.ReplaceAll(strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(settings))), "[]"), " ", ", ")
		c.failf("reduce", "%s is not a reduction; the choices are %s", api.Quote(string(c.Function)), choices)
	}
	given := map[string]bool{"of": c.Of != "", "by": c.By != "", "q": c.Q != "", "weight": c.Weight != "", "top": c.Top != 0, "half_life": c.HalfLife != 0}
	for _, setting := range slices.Sorted(maps.Keys(given)) {
		switch needed := slices.Contains(takes.needs, setting); {
		case needed && !given[setting]:
			c.failf(setting, "is missing, and `reduce: %s` needs it", c.Function)
		case given[setting] && !needed && !slices.Contains(takes.allows, setting):
			c.failf(setting, "can't go with `reduce: %s`", c.Function)
		}
	}
	if c.Top < 0 || c.Top > MaxTop {
		c.failf("top", "must be from 1 to %d", MaxTop)
	}
	if c.Top != 0 && c.By == "" && slices.Contains(takes.allows, "by") {
		c.failf("top", "needs `by`; to reduce only the newest rows, use `last`")
	}
}

func (c *compiler) expression(setting, source string) (result expr.Operand) {
	if source == "" {
		return result
	}
	result, err := c.program.Compile(source, c.resolve)
	if err != nil {
		c.failf(setting, "%w", err)
	}
	return result
}

func (c *compiler) condition(setting, source string) expr.Operand {
	result := c.expression(setting, source)
	if source != "" && result.Type.Kind != expr.Bool {
		c.failf(setting, "must give a bool, and gives %v", result.Type)
	}
	return result
}

func (c *compiler) resolve(name, field string) (expr.Operand, error) {
	switch {
	case name == "event" && field != "":
		return c.event(field)
	case field != "":
		return expr.Operand{}, fmt.Errorf("%s.%s: a reduction reads only its row and the event", name, field)
	case name == "time":
		return c.time, nil
	}
	return c.column(name)
}

func (c *compiler) column(name string) (expr.Operand, error) {
	var names []string
	for i, column := range c.columns {
		if column.Name == name {
			c.Columns = max(c.Columns, i+1)
			return c.inputs[i], nil
		}
		names = append(names, column.Name)
	}
	return expr.Operand{}, fmt.Errorf("the rows have no field %s; they have %s", api.Quote(name), strings.Join(names, ", "))
}

// The parts of RowCost, from BenchmarkReduce in package engine.
const (
	rowCost       = 4
	selectingCost = 4
	decayCost     = 2
	hashingCost   = 8
	sortingCost   = 6
)

func (c *compiler) chooseAccumulator() {
	r := c.Reduction
	switch r.Function {
	case Any:
		r.Result.Type, r.newAccumulator = expr.Type{Kind: expr.Bool}, func(expr.Frame) accumulator { return new(anyRow) }
	case Distinct:
		r.Result.Type, r.newAccumulator = expr.Type{Kind: expr.Int}, func(expr.Frame) accumulator { return &distinct{numbering: newNumbering(r.of.Type)} }
		r.RowCost += hashingCost
	case Quantile:
		c.compileQuantile()
	case Latest, First, Largest:
		r.Result, r.Columns = Result{Columns: c.columns, MaxItems: max(r.Top, 1)}, len(c.columns)
		r.newAccumulator = func(expr.Frame) accumulator { return &chosenRows{Reduction: r} }
		r.RowCost += sortingCost + len(c.columns) + r.Top/4
	default:
		c.compileStatistic()
	}
}

func (c *compiler) needNumber() {
	if !c.of.Type.IsNumber() {
		c.failf("of", "must give a number for `reduce: %s`, and gives %v", c.Function, c.of.Type)
	}
}

// formula is an expression that finishes a result, so that its types, nulls and overflows are those of any other.
type formula struct {
	program expr.Program
	result  expr.Operand
}

// newFormula compiles an expression of some inputs, which compute takes in the same order.
func (c *compiler) newFormula(source string, inputs ...Column) *formula {
	f, operands := new(formula), map[string]expr.Operand{}
	for _, input := range inputs {
		operands[input.Name] = f.program.Input(input.Type)
	}
	var err error
	f.result, err = f.program.Compile(source, func(name, _ string) (expr.Operand, error) { return operands[name], nil })
	if err != nil {
		c.failf("of", "%w", err)
	}
	return f
}

func (f *formula) compute(frame *expr.Frame, inputs ...expr.Value) expr.Value {
	*frame = f.program.Load(*frame)
	copy(*frame, inputs)
	f.program.Run(*frame)
	return (*frame)[f.result.Register]
}
