package expr

import (
	"errors"
	"fmt"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"

	"github.com/latelydb/lately/internal/wire/api"
)

// Limits on one expression.
const (
	MaxBytes = 4096
	MaxTerms = 512 // names, literals, operators and calls
)

// Scope resolves `name`, or `name.field` if field isn't empty. It may compile other expressions into the same Program.
type Scope func(name, field string) (Operand, error)

// Compile adds an expression to the program, and returns its result. An exact result that passes 64 bits is Unknown.
// After an error the program must not be run.
func (p *Program) Compile(source string, scope Scope) (Operand, error) {
	if len(source) > MaxBytes {
		return Operand{}, fmt.Errorf("is %d bytes long, and the limit is %d", len(source), MaxBytes)
	}
	tree, err := parser.Parse(source)
	if syntax, ok := errors.AsType[*file.Error](err); ok {
		return Operand{}, fmt.Errorf("%s, at character %d", syntax.Message, syntax.From+1)
	} else if err != nil {
		return Operand{}, err
	}
	c := compiler{Program: p, source: []rune(source), scope: scope}
	result := c.compile(tree.Node)
	switch {
	case result.Type.Kind == nullLiteral:
		c.failf("is always null")
	case result.Type.Kind == Duration:
		c.failf("gives a duration; choose its unit with seconds(), minutes(), hours() or days()")
	case result.Type.Kind == String && c.hasEmptyLiteral:
		before, orEmpty := p.Operations(), p.inRegister(result)
		result = c.emit(result.Type, emptyToNull, orEmpty, orEmpty)
		result.orEmpty = &orEmpty
		p.uncounted += p.Operations() - before
	case result.Type.isExact() && !result.fitsInt64:
		result = c.emit(result.Type, narrow, result, result)
	}
	return p.inRegister(result), c.err
}

var narrow = operation{apply: func(out, a, _ *Value) { out.setExact(a.number, a.number.fitsInt64()) }}

// emptyToNull makes a result follow the rule of fields, of which an empty one is absent.
var emptyToNull = operation{apply: func(out, a, _ *Value) {
	if *out = *a; a.text == "" {
		out.state = null
	}
}}

// compiler compiles one expression, and keeps its first mistake. After one, operands are null, so that the type rules
// need no error check at each step.
type compiler struct {
	*Program
	source []rune
	scope  Scope
	terms  int
	err    error

	hasEmptyLiteral bool
}

var nullOperand = constant(Type{}, Null)

func (c *compiler) failf(format string, args ...any) Operand {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	return nullOperand
}

func (c *compiler) compile(node ast.Node) Operand {
	// The parser shares the middle of `a < b < c` between two comparisons, so terms can far outnumber the source's bytes.
	if c.terms++; c.terms > MaxTerms {
		c.failf("has over %d names, literals, operators and calls", MaxTerms)
	}
	if c.err != nil {
		return nullOperand
	}
	var v Value
	switch node := node.(type) {
	case *ast.NilNode:
		return nullOperand
	case *ast.BoolNode:
		v.SetBool(node.Value)
		return constant(Type{Kind: Bool}, v)
	case *ast.IntegerNode:
		return whole(widen(int64(node.Value)))
	case *ast.FloatNode:
		return c.fraction(node)
	case *ast.StringNode:
		c.hasEmptyLiteral = c.hasEmptyLiteral || node.Value == ""
		return constant(Type{Kind: String}, Value{text: node.Value})
	case *ast.IdentifierNode:
		return c.resolve(node.Value, "")
	case *ast.MemberNode:
		owner, isName := node.Node.(*ast.IdentifierNode)
		if field, isField := node.Property.(*ast.StringNode); isName && isField && field.Value != "" {
			return c.resolve(owner.Value, field.Value)
		}
	case *ast.UnaryNode:
		return c.unary(node.Operator, c.compile(node.Node))
	case *ast.BinaryNode:
		if node.Operator == "in" {
			return c.in(c.compile(node.Left), node.Right)
		}
		return c.binary(node.Operator, c.compile(node.Left), c.compile(node.Right))
	case *ast.ConditionalNode:
		return c.conditional(c.compile(node.Cond), c.compile(node.Exp1), c.compile(node.Exp2))
	case *ast.BuiltinNode:
		return c.call(node.Name, node.Arguments)
	case *ast.CallNode:
		if callee, isName := node.Callee.(*ast.IdentifierNode); isName {
			return c.call(callee.Value, node.Arguments)
		}
	}
	return c.failf("the syntax at character %d is not supported", node.Location().From+1)
}

func (c *compiler) compileAll(nodes []ast.Node) []Operand {
	operands := make([]Operand, len(nodes))
	for i, node := range nodes {
		operands[i] = c.compile(node)
	}
	return operands
}

func whole(n int128) Operand { return constant(Type{Kind: Int}, Value{number: n}) }

// fraction reads a literal such as 0.1 from the source, since the parser has rounded it. It is a decimal if one can hold it.
func (c *compiler) fraction(node *ast.FloatNode) Operand {
	text := strings.ReplaceAll(string(c.source[node.Location().From:node.Location().To]), "_", "")
	for places := range uint8(api.MaxPlaces + 1) {
		if units, exact, ok := api.ParseUnits(text, int(places)); ok && exact {
			return constant(Type{Decimal, places}, Value{number: widen(units)})
		}
	}
	var v Value
	v.SetFloat(node.Value)
	return constant(Type{Kind: Float}, v)
}

func (c *compiler) resolve(name, field string) Operand {
	if name == "null" && field == "" {
		return nullOperand
	}
	operand, err := c.scope(name, field)
	if err != nil {
		return c.failf("%w", err)
	}
	if operand.orEmpty == nil {
		return operand
	}
	orEmpty := *operand.orEmpty
	orEmpty.orNull, c.hasEmptyLiteral = &operand, true
	return orEmpty
}

// nullIfEmpty returns the form of an operand that is tested for null.
func (o Operand) nullIfEmpty() Operand {
	if o.orNull != nil {
		return *o.orNull
	}
	return o
}

// unify converts operands, in place, to the narrowest type that holds them all, and returns that type.
func (c *compiler) unify(what string, operands []Operand) (common Type) {
	for _, o := range operands {
		switch t := o.Type; {
		case t.Kind == nullLiteral:
		case common.Kind == nullLiteral || t == common:
			common = t
		case t.isExact() && common.isExact():
			common = Type{Decimal, max(t.Places, common.Places)}
		case t.IsNumber() && common.IsNumber():
			common = Type{Kind: Float}
		default:
			c.failf("%s can't combine %v and %v", what, common, t)
		}
	}
	for i, o := range operands {
		operands[i] = c.convert(o, common)
	}
	return common
}

func (c *compiler) unifyPair(what string, a, b Operand) (Operand, Operand) {
	pair := []Operand{a, b}
	c.unify(what, pair)
	return pair[0], pair[1]
}

// convert gives an exact number more places, or makes it a float.
func (c *compiler) convert(o Operand, to Type) Operand {
	switch {
	case o.Type.isExact() && to.Kind == Float:
		return c.emit(to, divideExact, o, whole(powerOfTen(o.Type.Places)))
	case o.Type.isExact() && to.Places > o.Type.Places:
		return c.emit(to, multiplyExact, o, whole(powerOfTen(to.Places-o.Type.Places)))
	}
	o.Type = to
	return o
}

// need fails unless every operand is of a kind.
func (c *compiler) need(what string, kind Kind, operands ...Operand) {
	for _, o := range operands {
		if o.Type.Kind != kind {
			c.failf("%s needs %v, and has %v", what, Type{Kind: kind}, o.Type)
		}
	}
}

func (c *compiler) needNumbers(what string, operands ...Operand) {
	for _, o := range operands {
		if !o.Type.IsNumber() {
			c.failf("%s needs a number, and has %v", what, o.Type)
		}
	}
}

// float converts any number to a float.
func (c *compiler) float(what string, o Operand) Operand {
	c.needNumbers(what, o)
	return c.convert(o, Type{Kind: Float})
}
