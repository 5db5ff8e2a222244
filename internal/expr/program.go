// Package expr type-checks and evaluates the expressions of a schema. docs/expressions.md describes the language.
//
// The syntax and the parser are expr-lang's. The types and the evaluator are this package's, because nulls must follow
// SQL and decimals must stay exact, which no operator of that library does (journal/expressions.md).
//
// Expressions compile into one Program: a list of steps without jumps, each of which reads two registers and writes a
// third. So a run's cost is known beforehand, and a run never fails. Only lower and ip_prefix allocate. To use a Program:
//
//  1. Call Compile for each expression. Its Scope gives each name an Operand, from Input, RowInput or another Compile.
//  2. For each event, get a Frame from Load, set the inputs' registers, and call Run.
//  3. If there are row inputs, set them and call RunRow for each row.
//  4. Read the results from their registers.
package expr

import "time"

// Program holds compiled expressions. The zero value is empty. Once nothing more is compiled into it, it is safe for
// concurrent use.
type Program struct {
	// Zone, if it is set before Compile, finds the time zones that expressions name.
	Zone func(name string) (*time.Location, error)
	// Unportable is set by Compile, to a function or operator in the program whose last digits depend on the processor.
	Unportable string

	initial  Frame // holds the constants
	steps    []step
	rowSteps []step // those that depend on a row input
	// uncounted steps are left out of Operations, so that a schema which an earlier release stored stays within its limit.
	uncounted int
}

// Frame holds the registers of one run.
type Frame []Value

// Operand is an input or a result: a register, and the type of what it holds.
type Operand struct {
	Type     Type
	Register int

	perRow    bool
	isStored  bool // it may be a saved string, and so an abbreviation
	fitsInt64 bool // it needs no test of that
	// constant is set for a value that is known at compile time. It has no Register until a step reads it.
	constant *Value
	// A string that may be '' has two forms. A result is null in that case, and orEmpty is the form that later expressions compare.
	// That one's orNull leads back, for the tests for null.
	orEmpty, orNull *Operand
}

// operation computes out from a and b. One with a single argument ignores b.
type operation struct {
	// apply is called with out marked as present, unless the operation takesNull.
	apply func(out, a, b *Value)
	// takesNull makes apply see every argument, and out comes with the worse of their states. Otherwise an argument
	// that is null or unknown makes the result so.
	takesNull bool
	// extraCost is how many additions it is slower than an addition.
	extraCost int
}

type step struct {
	operation
	out, a, b int
}

// Input adds a register that the caller sets before Run.
func (p *Program) Input(t Type) Operand {
	p.initial = append(p.initial, Null)
	return Operand{Type: t, Register: len(p.initial) - 1}
}

// StoredInput is Input for a value that a shard has saved, where a long string is an abbreviation.
func (p *Program) StoredInput(t Type) Operand {
	input := p.Input(t)
	input.isStored = true
	return input
}

// RowInput adds a register that the caller sets before each RunRow.
func (p *Program) RowInput(t Type) Operand {
	input := p.StoredInput(t)
	input.perRow, input.fitsInt64 = true, true
	return input
}

// Load returns a frame whose inputs are null. It reuses the memory of an earlier one, which may be nil.
func (p *Program) Load(earlier Frame) Frame { return append(earlier[:0], p.initial...) }

// Run computes all that depends on no row input.
func (p *Program) Run(f Frame) { f.run(p.steps) }

// RunRow computes the rest.
func (p *Program) RunRow(f Frame) {
	if len(p.rowSteps) > 0 { // this test is inlined, and most reductions have none
		f.run(p.rowSteps)
	}
}

// Operations returns the number of steps in the program.
func (p *Program) Operations() int { return len(p.steps) + len(p.rowSteps) - p.uncounted }

// RowCost estimates the time of RunRow, in additions.
func (p *Program) RowCost() (cost int) {
	for i := range p.rowSteps {
		cost += 1 + p.rowSteps[i].extraCost
	}
	return cost
}

func (f Frame) run(steps []step) {
	for i := range steps {
		s := &steps[i]
		out, a, b := &f[s.out], &f[s.a], &f[s.b]
		out.state = max(a.state, b.state)
		if out.state == present || s.takesNull {
			s.apply(out, a, b)
		}
	}
}

func constant(t Type, v Value) Operand { return Operand{Type: t, constant: &v} }

// literalInt returns an int that is known at compile time and lies within bounds.
func (o Operand) literalInt(least, most int64) (n int, ok bool) {
	if o.Type.Kind != Int || o.constant == nil || !o.constant.IsPresent() || !o.constant.number.fitsInt64() {
		return 0, false
	}
	return int(o.constant.Int()), least <= o.constant.Int() && o.constant.Int() <= most
}

// literalText returns a string that is known at compile time, or else "".
func (o Operand) literalText() string {
	if o.Type.Kind != String || o.constant == nil || !o.constant.IsPresent() {
		return ""
	}
	return o.constant.text
}

// emit adds a step, or computes its result at once if both arguments are constants.
func (p *Program) emit(t Type, op operation, a, b Operand) Operand {
	if a.constant != nil && b.constant != nil {
		f := Frame{{}, *a.constant, *b.constant}
		f.run([]step{{op, 0, 1, 2}})
		return constant(t, f[0])
	}
	out := p.Input(t)
	out.perRow, out.isStored = a.perRow || b.perRow, a.isStored || b.isStored
	s := step{op, out.Register, p.inRegister(a).Register, p.inRegister(b).Register}
	if out.perRow {
		p.rowSteps = append(p.rowSteps, s)
	} else {
		p.steps = append(p.steps, s)
	}
	return out
}

func (p *Program) inRegister(o Operand) Operand {
	if o.constant == nil {
		return o
	}
	placed := p.Input(o.Type)
	p.initial[placed.Register] = *o.constant
	return placed
}
