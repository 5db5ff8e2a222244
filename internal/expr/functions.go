package expr

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/expr-lang/expr/ast"

	"github.com/latelydb/lately/internal/wire/api"
)

// function checks the types of a call's arguments, and emits its steps.
type function struct {
	parameters  string // for messages
	least, most int    // arguments
	compile     func(c *compiler, name string, args []Operand) Operand
}

var functions = map[string]function{
	"coalesce":        {"a, b, ...", 2, MaxTerms, (*compiler).coalesce},
	"min":             {"a, b, ...", 2, MaxTerms, (*compiler).extreme},
	"max":             {"a, b, ...", 2, MaxTerms, (*compiler).extreme},
	"abs":             {"number", 1, 1, (*compiler).abs},
	"round":           {"number[, places]", 1, 2, (*compiler).round},
	"floor":           {"number", 1, 1, (*compiler).floorOrCeil},
	"ceil":            {"number", 1, 1, (*compiler).floorOrCeil},
	"km":              {"lat1, lon1, lat2, lon2", 4, 4, (*compiler).kilometres},
	"timestamp":       {"milliseconds", 1, 1, (*compiler).timestamp},
	"sqrt":            ofFloat(math.Sqrt),
	"exp":             ofFloat(math.Exp),
	"ln":              ofFloat(logarithm),
	"seconds":         durationIn(time.Second),
	"minutes":         durationIn(time.Minute),
	"hours":           durationIn(time.Hour),
	"days":            durationIn(api.Day),
	"hour":            partOfTime(time.Time.Hour),
	"date":            partOfTime(dateNumber),
	"lower":           {"string", 1, 1, (*compiler).lower},
	"trim":            {"string", 1, 1, (*compiler).trim},
	"left":            {"string, count", 2, 2, (*compiler).leftOrRight},
	"right":           {"string, count", 2, 2, (*compiler).leftOrRight},
	"substring_index": {"string, separator, count", 3, 3, (*compiler).substringIndex},
	"ip_prefix":       {"address, IPv4 bits, IPv6 bits", 3, 3, (*compiler).ipPrefix},
	"weekday":         partOfTime(func(t time.Time) int { return int(t.Weekday()+7-time.Monday) % 7 }),
}

func (c *compiler) call(name string, arguments []ast.Node) Operand {
	f, known := functions[name]
	switch {
	case !known:
		return c.failf("%s is not a function; the choices are %s", api.Quote(name), strings.Join(slices.Sorted(maps.Keys(functions)), ", "))
	case len(arguments) < f.least || len(arguments) > f.most:
		return c.failf("%s has the wrong number of arguments; write %[1]s(%s)", name, f.parameters)
	}
	if name == "ln" || name == "exp" || name == "km" {
		c.Unportable = name
	}
	return f.compile(c, name, c.compileAll(arguments))
}

// fold combines arguments of one type from left to right.
func (c *compiler) fold(op operation, args []Operand) Operand {
	result := args[0]
	for _, next := range args[1:] {
		result = c.emit(result.Type, op, result, next)
	}
	return result
}

func (c *compiler) coalesce(name string, args []Operand) Operand {
	c.unify(name, args)
	for i := range len(args) - 1 {
		args[i] = args[i].nullIfEmpty()
	}
	return c.fold(replacing(null), args)
}

func (c *compiler) extreme(name string, args []Operand) Operand {
	t, wantsLess := c.unify(name, args), name == "min"
	if t.Kind == Bool {
		return c.failf("%s can't order %v", name, t)
	}
	return c.fold(operation{apply: func(out, a, b *Value) {
		if (t.Compare(b, a) < 0) == wantsLess {
			a = b
		}
		*out = *a
	}}, args)
}

func (c *compiler) abs(name string, args []Operand) Operand {
	c.needNumbers(name, args...)
	apply := func(out, a, _ *Value) { out.number = a.number.abs() }
	if args[0].Type.Kind == Float {
		apply = func(out, a, _ *Value) { out.SetFloat(math.Abs(a.Float())) }
	}
	return c.emit(args[0].Type, operation{apply: apply}, args[0], args[0])
}

// round rounds halves away from zero, and gives an int, or with a second argument a decimal.
func (c *compiler) round(name string, args []Operand) Operand {
	x, result := args[0], Type{Kind: Int}
	c.needNumbers(name, x)
	if len(args) == 2 {
		places, isLiteral := args[1].literalInt(0, api.MaxPlaces)
		if !isLiteral {
			return c.failf("the places of round must be a literal from 0 to %d", api.MaxPlaces)
		}
		result = Type{Decimal, uint8(places)}
	}
	if x.Type.Kind == Float {
		x = c.truncateFloat(x, result.Places+1)
	}
	if x.Type.Places <= result.Places {
		return c.convert(x, result)
	}
	return c.emit(result, dividing(func(out, a, unit *Value) {
		quotient, remainder := a.number.divide(unit.number)
		if 2*remainder.abs().low >= unit.number.low {
			quotient, _ = quotient.add(widen(1).negatedIf(remainder.isNegative()))
		}
		out.number = quotient
	}), x, whole(powerOfTen(x.Type.Places-result.Places)))
}

// truncateFloat takes a float to mean the shortest decimal that reads as it, so that 2.01 / 2 is 1.005 and rounds up.
func (c *compiler) truncateFloat(x Operand, places uint8) Operand {
	return c.emit(Type{Decimal, places}, operation{extraCost: 2 * libraryCost, apply: func(out, a, _ *Value) {
		var space [32]byte
		mantissa, exponent, _ := strings.Cut(string(strconv.AppendFloat(space[:0], a.Float(), 'e', -1, 64)), "e")
		const mantissaPlaces = 16
		digits, _, _ := api.ParseUnits(mantissa, mantissaPlaces)
		power, _ := strconv.Atoi(exponent)
		out.setExact(timesPowerOfTen(digits, power+int(places)-mantissaPlaces))
	}}, x, x)
}

func (c *compiler) floorOrCeil(name string, args []Operand) Operand {
	c.needNumbers(name, args...)
	x, down, ofFloat := args[0], name == "floor", math.Ceil
	if down {
		ofFloat = math.Floor
	}
	if x.Type.Kind == Float {
		return c.emit(Type{Kind: Int}, operation{apply: func(out, a, _ *Value) {
			f := ofFloat(a.Float())
			out.setExact(widen(int64(f)), math.Abs(f) < 1<<63)
		}}, x, x)
	}
	return c.emit(Type{Kind: Int}, dividing(func(out, a, unit *Value) {
		quotient, remainder := a.number.divide(unit.number)
		if !remainder.isZero() && remainder.isNegative() == down {
			quotient, _ = quotient.add(widen(1).negatedIf(down))
		}
		out.number = quotient
	}), x, whole(powerOfTen(x.Type.Places)))
}

func ofFloat(f func(float64) float64) function {
	return function{"number", 1, 1, func(c *compiler, name string, args []Operand) Operand {
		x := c.float(name, args[0])
		return c.emit(x.Type, operation{extraCost: libraryCost, apply: func(out, a, _ *Value) { out.SetFloat(f(a.Float())) }}, x, x)
	}}
}

// logarithm leaves the logarithm of zero undefined, so that it is null and doesn't count as an overflow.
func logarithm(x float64) float64 {
	if x == 0 {
		return math.NaN()
	}
	return math.Log(x)
}

// kilometres gives the great-circle distance between two points. A step has two arguments, so each point is first
// packed into one register, as two floats in radians.
func (c *compiler) kilometres(name string, args []Operand) Operand {
	const (
		earthDiameter = 2 * 6371.0088
		degree        = math.Pi / 180
	)
	point := func(lat, lon Operand) Operand {
		return c.emit(Type{}, operation{apply: func(out, lat, lon *Value) {
			if math.Abs(lat.Float()) > 90 || math.Abs(lon.Float()) > 360 {
				out.state = unknown
			}
			out.number = int128{math.Float64bits(lat.Float() * degree), math.Float64bits(lon.Float() * degree)}
		}}, c.float(name, lat), c.float(name, lon))
	}
	return c.emit(Type{Kind: Float}, operation{extraCost: 2 * libraryCost, apply: func(out, a, b *Value) {
		latA, latB := math.Float64frombits(a.number.high), math.Float64frombits(b.number.high)
		north, east := math.Sin((latB-latA)/2), math.Sin((b.Float()-a.Float())/2)
		haversine := north*north + math.Cos(latA)*math.Cos(latB)*east*east
		out.SetFloat(earthDiameter * math.Asin(math.Sqrt(min(haversine, 1))))
	}}, point(args[0], args[1]), point(args[2], args[3]))
}

// timestamp makes a time of an int. One outside the range of events' times, such as a count of seconds, is Unknown.
func (c *compiler) timestamp(name string, args []Operand) Operand {
	c.need(name, Int, args...)
	return c.emit(Type{Kind: Time}, operation{apply: func(out, a, _ *Value) {
		out.setExact(a.number, a.number.fitsInt64() && a.Int() >= api.MinTimeMillis && a.Int() < api.MaxTimeMillis)
	}}, args[0], args[0])
}

func durationIn(unit time.Duration) function {
	return function{"later - earlier", 1, 1, func(c *compiler, name string, args []Operand) Operand {
		c.need(name, Duration, args...)
		return c.emit(Type{Kind: Float}, divideExact, args[0], whole(widen(unit.Milliseconds())))
	}}
}

func partOfTime(part func(time.Time) int) function {
	return function{"time[, zone]", 1, 2, func(c *compiler, name string, args []Operand) Operand {
		c.need(name, Time, args[0])
		zone, cost := time.UTC, divisionCost
		if len(args) == 2 {
			if args[1].literalText() == "" || c.Zone == nil {
				return c.failf("the zone of %s must be a literal, such as 'America/New_York'", name)
			}
			var err error
			if zone, err = c.Zone(args[1].literalText()); err != nil {
				return c.failf("%w", err)
			}
			cost = 4 * libraryCost
		}
		return c.emit(Type{Kind: Int}, operation{extraCost: cost, apply: func(out, a, _ *Value) {
			out.SetInt(int64(part(time.UnixMilli(a.Int()).In(zone))))
		}}, args[0], args[0])
	}}
}

// dateNumber gives 20270105 for January 5, 2027.
func dateNumber(t time.Time) int {
	year, month, day := t.Date()
	return year*10000 + int(month)*100 + day
}
