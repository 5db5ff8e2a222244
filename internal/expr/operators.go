package expr

import (
	"math"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"

	"github.com/latelydb/lately/internal/wire/api"
)

// The extra costs of the slower operations.
const (
	divisionCost = 2
	searchCost   = 8
	libraryCost  = 16 // a logarithm, a power, or a float's digits
)

func (c *compiler) unary(operator string, a Operand) Operand {
	if operator == "-" || operator == "+" {
		return c.arithmetic(operator, whole(int128{}), a)
	}
	c.need(operator, Bool, a)
	return c.emit(a.Type, operation{apply: func(out, a, _ *Value) { out.SetBool(!a.IsTrue()) }}, a, a)
}

func (c *compiler) binary(operator string, a, b Operand) Operand {
	switch operator {
	case "&&", "and", "||", "or":
		c.need(operator, Bool, a, b)
		return c.emit(Type{Kind: Bool}, logic(operator == "||" || operator == "or"), a, b)
	case "==", "!=", "<", "<=", ">", ">=":
		return c.comparison(operator, a, b)
	case "+", "-", "*", "/", "%":
		return c.arithmetic(operator, a, b)
	case "**":
		c.Unportable = operator
		return c.emit(Type{Kind: Float}, power, c.float(operator, a), c.float(operator, b))
	case "contains", "startsWith", "endsWith":
		c.need(operator, String, a, b)
		return c.emit(Type{Kind: Bool}, stringTest(operator, a.isStored, b.isStored), a, b)
	case "??": // the parser reads `a / b ?? 0` as `a / (b ?? 0)`
		return c.failf("the operator ?? is not supported; use coalesce()")
	}
	return c.failf("the operator %s is not supported", operator)
}

var stringTests = map[string]func(text, part string) bool{"contains": strings.Contains, "startsWith": strings.HasPrefix, "endsWith": strings.HasSuffix}

func stringTest(operator string, isStored, partIsStored bool) operation {
	test, searches := stringTests[operator], operator == "contains"
	return operation{extraCost: searchCost, apply: func(out, a, b *Value) {
		if partIsStored && len(a.text) > api.MaxStringBytes && IsAbbreviation(b.text) { // only such a text can hold the whole part
			out.state = unknown
			return
		}
		if !isStored || !IsAbbreviation(a.text) {
			out.SetBool(test(a.text, b.text))
			return
		}
		holds := test(a.text, b.text)
		if searches {
			holds = test(a.text[:surelyKept], b.text) || test(a.text[len(a.text)-surelyKept:], b.text)
		}
		if out.SetBool(holds); searches && !holds || len(b.text) > surelyKept {
			out.state = unknown
		}
	}}
}

// logic is SQL's OR if true is decisive, and otherwise its AND. A decisive argument settles the result, whatever the other is.
func logic(decisive bool) operation {
	return operation{takesNull: true, apply: func(out, a, b *Value) {
		if a.IsPresent() && a.IsTrue() == decisive || b.IsPresent() && b.IsTrue() == decisive {
			out.SetBool(decisive)
		} else if out.IsPresent() {
			out.SetBool(!decisive)
		}
	}}
}

// comparisons says whether each operator holds if its left side is less, equal or greater.
var comparisons = map[string][3]bool{
	"<": {true, false, false}, "<=": {true, true, false}, "==": {false, true, false},
	">": {false, false, true}, ">=": {false, true, true}, "!=": {true, false, true},
}

func (c *compiler) comparison(operator string, a, b Operand) Operand {
	orders := operator != "==" && operator != "!="
	if a.Type.Kind == nullLiteral {
		a, b = b, a
	}
	switch {
	case orders && (b.Type.Kind == nullLiteral || b.Type.Kind == Bool):
		return c.failf("%s can't order %v", operator, b.Type)
	case b.Type.Kind == nullLiteral:
		a = a.nullIfEmpty()
		return c.emit(Type{Kind: Bool}, operation{takesNull: true, apply: func(out, a, _ *Value) {
			if !a.IsUnknown() {
				out.SetBool(a.IsPresent() == (operator == "!="))
			}
		}}, a, a)
	case a.isEmptyString() || b.isEmptyString():
		return c.failf("an empty field is null, so compare with null and not with ''")
	}
	a, b = c.unifyPair(operator, a, b)
	t, holds := a.Type, comparisons[operator]
	return c.emit(Type{Kind: Bool}, operation{apply: func(out, a, b *Value) { out.SetBool(holds[t.Compare(a, b)+1]) }}, a, b)
}

func (o Operand) isEmptyString() bool {
	return o.Type.Kind == String && o.constant != nil && o.constant.IsPresent() && o.constant.text == ""
}

func (c *compiler) in(a Operand, right ast.Node) Operand {
	var operands []Operand
	if list, isList := right.(*ast.ArrayNode); isList {
		operands = c.compileAll(list.Nodes)
	}
	if len(operands) == 0 || slices.ContainsFunc(operands, func(o Operand) bool { return o.constant == nil }) {
		return c.failf("in needs a list of literals, as in ['FR', 'DE']")
	}
	operands = append(operands, a)
	t, members := c.unify("in", operands), make([]*Value, len(operands)-1)
	for i := range members {
		if members[i] = operands[i].constant; !members[i].IsPresent() || operands[i].isEmptyString() {
			return c.failf("in can't find null or ''; use == null")
		}
	}
	slices.SortFunc(members, t.Compare)
	a = operands[len(members)]
	return c.emit(Type{Kind: Bool}, operation{extraCost: searchCost, apply: func(out, a, _ *Value) {
		_, found := slices.BinarySearchFunc(members, a, t.Compare)
		out.SetBool(found)
	}}, a, a)
}

// conditional is SQL's CASE: a null condition chooses the second branch.
func (c *compiler) conditional(condition, then, otherwise Operand) Operand {
	c.need("the condition of ?:", Bool, condition)
	then, otherwise = c.unifyPair("?:", then, otherwise)
	chosen := c.emit(then.Type, operation{takesNull: true, apply: func(out, condition, then *Value) {
		if condition.IsTrue() {
			*out = *then
		} else if !condition.IsUnknown() {
			out.state = notChosen
		}
	}}, condition, then)
	return c.emit(then.Type, replacing(notChosen), chosen, otherwise)
}

// replacing gives its first argument, or its second if the first has a state.
func replacing(replaced state) operation {
	return operation{takesNull: true, apply: func(out, a, b *Value) {
		if a.state == replaced {
			a = b
		}
		*out = *a
	}}
}

func (c *compiler) arithmetic(operator string, a, b Operand) Operand {
	if operator == "-" && a.Type.Kind == Time && b.Type.Kind == Time {
		return c.emit(Type{Kind: Duration}, exactArithmetic[operator], a, b)
	}
	c.needNumbers(operator, a, b)
	switch exact := a.Type.isExact() && b.Type.isExact(); {
	case !exact && operator == "%":
		return c.failf("%% needs ints or decimals; round() a float first")
	case !exact:
		return c.emit(Type{Kind: Float}, floatArithmetic[operator], c.float(operator, a), c.float(operator, b))
	case operator == "*":
		product := Type{max(a.Type.Kind, b.Type.Kind), a.Type.Places + b.Type.Places}
		if product.Places > api.MaxPlaces {
			return c.failf("a product would have %d digits after the point, and the limit is %d; round() a factor first", product.Places, api.MaxPlaces)
		}
		return c.emit(product, multiplyExact, a, b)
	}
	a, b = c.unifyPair(operator, a, b)
	if operator == "/" {
		return c.emit(Type{Kind: Float}, divideExact, a, b)
	}
	return c.emit(a.Type, exactArithmetic[operator], a, b)
}

// dividing returns an operation that gives null for a zero divisor, be it exact or a float.
func dividing(apply func(out, a, b *Value)) operation {
	return operation{extraCost: divisionCost, apply: func(out, a, b *Value) {
		if b.number.isZero() {
			out.state = null
		} else {
			apply(out, a, b)
		}
	}}
}

var (
	multiplyExact = operation{apply: func(out, a, b *Value) { out.setExact(a.number.multiply(b.number)) }}
	divideExact   = dividing(func(out, a, b *Value) { out.SetFloat(a.number.ratio(b.number)) })

	exactArithmetic = map[string]operation{
		"+": {apply: func(out, a, b *Value) { out.setExact(a.number.add(b.number)) }},
		"-": {apply: func(out, a, b *Value) { out.setExact(a.number.add(b.number.negatedIf(true))) }},
		"%": dividing(func(out, a, b *Value) { _, out.number = a.number.divide(b.number) }),
	}
	floatArithmetic = map[string]operation{
		"+": {apply: func(out, a, b *Value) { out.SetFloat(a.Float() + b.Float()) }},
		"-": {apply: func(out, a, b *Value) { out.SetFloat(a.Float() - b.Float()) }},
		"*": {apply: func(out, a, b *Value) { out.SetFloat(a.Float() * b.Float()) }},
		"/": dividing(func(out, a, b *Value) { out.SetFloat(a.Float() / b.Float()) }),
	}
	power = operation{extraCost: libraryCost, apply: func(out, a, b *Value) {
		if a.Float() == 0 && b.Float() < 0 { // a zero divisor
			out.state = null
		} else {
			out.SetFloat(math.Pow(a.Float(), b.Float()))
		}
	}}
)
