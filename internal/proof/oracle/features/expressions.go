package features

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"
)

// term is a part of an expression.
type term struct {
	text string
	typ  typ
	eval func(*scope) any
}

// result evaluates a whole expression.
func (t term) result(s *scope) any { return within(t.eval(s), t.typ.places, 64) }

// within gives unknown for an exact number whose units pass 64 or 128 bits.
func within(value any, places, bits int) any {
	if number, isExact := value.(*big.Rat); isExact {
		if units := new(big.Rat).Mul(number, tenTo(places)).Num(); !units.IsInt64() && units.BitLen() >= bits {
			return unknown{}
		}
	}
	return value
}

func finite(f float64) any {
	switch {
	case math.IsNaN(f):
		return nil
	case math.IsInf(f, 0):
		return unknown{}
	case f == 0:
		return 0.0
	}
	return f
}

func nearest(number *big.Rat) any {
	f, _ := number.Float64()
	return f
}

func order(a, b any) int {
	switch a := a.(type) {
	case *big.Rat:
		return a.Cmp(b.(*big.Rat))
	case float64:
		return cmp.Compare(a, b.(float64))
	}
	return strings.Compare(fmt.Sprint(a), fmt.Sprint(b))
}

// fieldsOf returns a term for the time and for each field of an event.
func fieldsOf(prefix string, event func(*scope) *Event) []term {
	terms := []term{{prefix + "time", typ{kind: instant}, func(s *scope) any { return whole(event(s).Time) }}}
	for _, field := range fields {
		terms = append(terms, term{prefix + field.name, field.typ, func(s *scope) any { return event(s).values[field.name] }})
	}
	return terms
}

// combine returns a term that applies a function to the values of its parts.
func combine(format string, t typ, apply func(args []any) any, parts ...term) term {
	var texts []any
	for _, part := range parts {
		texts = append(texts, part.text)
	}
	return term{fmt.Sprintf(format, texts...), t, func(s *scope) any {
		var args []any
		for _, part := range parts {
			args = append(args, part.eval(s))
		}
		return within(apply(args), t.places, 128)
	}}
}

// strict makes a function give unknown if any argument is, and otherwise null if any is.
func strict(apply func(args []any) any) func(args []any) any {
	return func(args []any) any {
		switch {
		case slices.Contains(args, any(unknown{})):
			return unknown{}
		case slices.Contains(args, nil):
			return nil
		}
		return apply(args)
	}
}

func (t term) as(wanted typ) term {
	return combine("%s", wanted, strict(func(args []any) any {
		if t.typ.kind == exact && wanted.kind == float {
			return nearest(args[0].(*big.Rat))
		}
		return args[0]
	}), t)
}

func alike(a, b term) (term, term) {
	common := typ{max(a.typ.kind, b.typ.kind), max(a.typ.places, b.typ.places)}
	if common.kind == float {
		common.places = 0
	}
	return a.as(common), b.as(common)
}

func arithmetic(a term, operator string, b term) term {
	format, t := "(%s "+strings.ReplaceAll(operator, "%", "%%")+" %s)", typ{exact, a.typ.places + b.typ.places}
	if operator != "*" || a.typ.kind == float || b.typ.kind == float {
		a, b = alike(a, b)
		t = a.typ
	}
	if operator == "/" {
		t = typ{kind: float}
	}
	return combine(format, t, strict(func(args []any) any {
		if (operator == "/" || operator == "%") && spell(args[1]) == "0" {
			return nil
		}
		if x, isFloat := args[0].(float64); isFloat {
			y := args[1].(float64)
			return finite([]float64{x + y, x - y, x * y, x / y}[strings.Index("+-*/", operator)])
		}
		switch x, y, z := args[0].(*big.Rat), args[1].(*big.Rat), new(big.Rat); operator {
		case "+":
			return z.Add(x, y)
		case "-":
			return z.Sub(x, y)
		case "*":
			return z.Mul(x, y)
		case "/":
			return nearest(z.Quo(x, y))
		default:
			return z.Sub(x, z.Mul(y, truncated(z.Quo(x, y))))
		}
	}), a, b)
}

func truncated(x *big.Rat) *big.Rat { return new(big.Rat).SetInt(new(big.Int).Quo(x.Num(), x.Denom())) }

func rounded(x term, places int) term {
	return combine(fmt.Sprintf("round(%%s, %d)", places), typ{exact, places}, strict(func(args []any) any {
		number, _ := new(big.Rat).SetString(spell(args[0]))
		number.Mul(number, tenTo(places))
		if x.typ.kind == float && truncated(new(big.Rat).Mul(number, whole(10))).Num().BitLen() >= 128 {
			return unknown{}
		}
		return number.Quo(truncated(number.Add(number, big.NewRat(int64(number.Sign()), 2))), tenTo(places))
	}), x)
}

func floorOrCeil(name string, x term) term {
	return combine(name+"(%s)", typ{}, strict(func(args []any) any {
		number, isExact := args[0].(*big.Rat)
		if !isExact && math.Abs(args[0].(float64)) >= 1<<63 {
			return unknown{}
		} else if !isExact {
			number = new(big.Rat).SetFloat64(args[0].(float64))
		}
		floor := new(big.Rat).SetInt(new(big.Int).Div(number.Num(), number.Denom()))
		if name == "ceil" && !number.IsInt() {
			return floor.Add(floor, whole(1))
		}
		return floor
	}), x)
}

func literal(text string) term {
	number, _ := new(big.Rat).SetString(text)
	places, _ := number.FloatPrec()
	return constant(text, typ{exact, places}, number)
}

func constant(text string, t typ, value any) term {
	return term{text, t, func(*scope) any { return value }}
}

// drawer draws expressions of some named terms.
type drawer struct {
	random *rand.Rand
	leaves []term
}

func (d *drawer) draw(k kind, depth int) term {
	switch choice := d.random.IntN(10); {
	case depth == 0 || choice == 0:
		return d.leaf(k)
	case k == text && choice > 5:
		return ofText(pick(d.random, slices.Sorted(maps.Keys(textFunctions))...), d.draw(text, depth-1))
	case choice <= 3 || k == text || k == instant:
		return d.choice(k, depth-1)
	case k == boolean:
		return d.condition(depth - 1)
	case k == float:
		return d.float(depth - 1)
	}
	return d.exact(depth - 1)
}

func (d *drawer) number(depth int) term { return d.draw(pick(d.random, exact, exact, float), depth) }

func (d *drawer) leaf(k kind) term {
	switch isLiteral := d.random.IntN(4) == 0; {
	case isLiteral && k == exact:
		return literal(pick(d.random, "0", "1", "2", "100", "0.1", "0.5", "19.99", "1000000"))
	case isLiteral && k == text:
		word := pick(d.random, "bank", "ba", "é", "books")
		return constant("'"+word+"'", typ{kind: text}, word)
	}
	return pick(d.random, slices.DeleteFunc(slices.Clone(d.leaves), func(t term) bool { return t.typ.kind != k })...)
}

// choice draws a term that gives one of two values.
func (d *drawer) choice(k kind, depth int) term {
	a, b := d.draw(k, depth), d.draw(k, depth)
	if k == float {
		b = d.number(depth)
	}
	a, b = alike(a, b)
	switch name := pick(d.random, "?", "coalesce", "min", "max"); {
	case name == "?":
		return combine("(%s ? %s : %s)", a.typ, func(args []any) any {
			return map[any]any{true: args[1], false: args[2], nil: args[2], unknown{}: unknown{}}[args[0]]
		}, d.draw(boolean, depth), a, b)
	case name == "coalesce" || k == boolean:
		return combine("coalesce(%s, %s)", a.typ, func(args []any) any { return cmp.Or(args...) }, a, b)
	case name == "min":
		return combine("min(%s, %s)", a.typ, strict(func(args []any) any { return slices.MinFunc(args, order) }), a, b)
	}
	return combine("max(%s, %s)", a.typ, strict(func(args []any) any { return slices.MaxFunc(args, order) }), a, b)
}

func (d *drawer) exact(depth int) term {
	a, b := d.draw(exact, depth), d.draw(exact, depth)
	switch operator := pick(d.random, "+", "-", "*", "*", "%", "round", "floor", "ceil", "abs", "clock"); {
	case operator == "clock":
		return partOfTime(pick(d.random, "hour", "weekday", "date"), d.draw(instant, depth))
	case operator == "round" || a.typ.places+b.typ.places > 14: // a quantile may add four places
		return rounded(d.number(depth), d.random.IntN(4))
	case operator == "floor" || operator == "ceil":
		return floorOrCeil(operator, d.number(depth))
	case operator == "abs":
		return combine("abs(-%s)", a.typ, strict(func(args []any) any { return new(big.Rat).Abs(args[0].(*big.Rat)) }), a)
	default:
		return arithmetic(a, operator, b)
	}
}

func (d *drawer) float(depth int) term {
	switch operator := pick(d.random, "+", "-", "*", "/", "/", "sqrt", "minutes"); operator {
	case "sqrt":
		return combine("sqrt(%s)", typ{kind: float}, strict(func(args []any) any { return finite(math.Sqrt(args[0].(float64))) }), d.number(depth).as(typ{kind: float}))
	case "minutes":
		return combine("minutes(%s - %s)", typ{kind: float}, strict(func(args []any) any {
			span := new(big.Rat).Sub(args[0].(*big.Rat), args[1].(*big.Rat))
			return nearest(span.Quo(span, whole(60_000)))
		}), d.draw(instant, depth), d.draw(instant, depth))
	case "/":
		return arithmetic(d.number(depth), operator, d.number(depth))
	default:
		return arithmetic(d.draw(float, depth), operator, d.number(depth))
	}
}

func (d *drawer) condition(depth int) term {
	t := typ{kind: boolean}
	switch operator := pick(d.random, "&&", "||", "!", "null", "in", "contains", "<", "<=", "==", "!=", ">=", ">"); operator {
	case "&&", "||":
		return combine("(%s "+operator+" %s)", t, func(args []any) any {
			if slices.Contains(args, any(operator == "||")) {
				return operator == "||"
			}
			return strict(func([]any) any { return operator == "&&" })(args)
		}, d.draw(boolean, depth), d.draw(boolean, depth))
	case "!":
		return combine("(!%s)", t, strict(func(args []any) any { return args[0] == false }), d.draw(boolean, depth))
	case "null":
		return combine("(%s == null)", t, func(args []any) any {
			if args[0] == (unknown{}) {
				return args[0]
			}
			return args[0] == nil
		}, d.draw(kind(d.random.IntN(5)), depth))
	case "in":
		return combine("(%s not in [100, 0, -1])", t, strict(func(args []any) any { return !slices.Contains([]string{"100", "0", "-1"}, spell(args[0])) }), d.number(depth))
	case "contains":
		return combine("(%s contains %s)", t, strict(func(args []any) any { return strings.Contains(spell(args[0]), spell(args[1])) }), d.draw(text, depth), d.draw(text, depth))
	default:
		a, b := alike(d.number(depth), d.number(depth))
		if k := pick(d.random, exact, exact, text, instant); k != exact {
			a, b = d.draw(k, depth), d.draw(k, depth)
		}
		return comparison(a, operator, b)
	}
}

func comparison(a term, operator string, b term) term {
	return combine("(%s "+operator+" %s)", typ{kind: boolean}, strict(func(args []any) any {
		return strings.Contains(strings.Replace(operator, "!=", "<>", 1), "<=>"[order(args[0], args[1])+1:][:1])
	}), a, b)
}

// textFunctions has, for each call, a pattern whose first group is the part of the string that the call keeps.
var textFunctions = map[string]*regexp.Regexp{
	"lower(%s)":                    regexp.MustCompile(`(.*)`),
	"trim(%s)":                     regexp.MustCompile(`^ *(.*?) *$`),
	"left(%s, 2)":                  regexp.MustCompile(`^(.{0,2})`),
	"right(%s, 4)":                 regexp.MustCompile(`(.{0,4})$`),
	"substring_index(%s, 'o', 2)":  regexp.MustCompile(`^([^o]*o?[^o]*)`),
	"substring_index(%s, 'a', -1)": regexp.MustCompile(`([^a]*)$`),
}

var capital = regexp.MustCompile(`[A-Z]`)

func ofText(call string, x term) term {
	return combine(call, x.typ, strict(func(args []any) any {
		switch kept := textFunctions[call].FindStringSubmatch(spell(args[0]))[1]; {
		case kept == "":
			return nil
		case call == "lower(%s)":
			return capital.ReplaceAllStringFunc(kept, strings.ToLower)
		default:
			return kept
		}
	}), x)
}

// partOfTime reads the clock of a zone that is always 5 hours and 45 minutes ahead of UTC.
func partOfTime(name string, x term) term {
	return combine(name+"(%s, 'Asia/Kathmandu')", typ{}, strict(func(args []any) any {
		const hour, day = 3_600_000, 86_400_000
		local := args[0].(*big.Rat).Num().Int64() + 23*hour/4
		date, _ := new(big.Rat).SetString(time.UnixMilli(local).UTC().Format("20060102"))
		return map[string]any{"hour": whole(local % day / hour), "weekday": whole((local/day + 3) % 7), "date": date}[name]
	}), x)
}
