package expr

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

var saturday = time.Date(2027, 1, 9, 23, 30, 0, 0, time.UTC).UnixMilli()

var inputs = map[string]struct {
	Type
	api.Value
}{
	"n":       {Type{Kind: Int}, api.IntValue(7)},
	"huge":    {Type{Kind: Int}, api.IntValue(math.MaxInt64)},
	"none":    {Type{Kind: Int}, api.Value{}},
	"price":   {Type{Decimal, 2}, api.DecimalValue(1999, 2)},
	"wire":    {Type{Decimal, 6}, api.DecimalValue(50_000_000e6, 6)},
	"rate":    {Type{Kind: Float}, api.FloatValue(0.1)},
	"country": {Type{Kind: String}, api.StringValue("FR")},
	"long":    {Type{Kind: String}, api.StringValue(strings.Repeat("x", 2000))},
	"now":     {Type{Kind: Time}, api.IntValue(saturday)},
	"then":    {Type{Kind: Time}, api.IntValue(saturday - 90*60_000)},
}

// evaluate spells an expression's result and its type, or its mistake.
func evaluate(source string) string {
	var p Program
	values := map[int]api.Value{}
	result, err := p.Compile(source, func(name, _ string) (Operand, error) {
		input, known := inputs[name]
		if !known {
			return Operand{}, fmt.Errorf("no %s", name)
		}
		operand := p.Input(input.Type)
		values[operand.Register] = input.Value
		return operand, nil
	})
	if err != nil {
		return err.Error()
	}
	frame := p.Load(nil)
	for register, value := range values {
		frame[register].SetField(value)
	}
	p.Run(frame)
	switch v, t := &frame[result.Register], result.Type; {
	case v.IsUnknown():
		return "unknown"
	case !v.IsPresent():
		return "null"
	case t.Kind == Bool:
		return fmt.Sprint(v.IsTrue())
	case t.Kind == String:
		return v.Text()
	case t.Kind == Float:
		return fmt.Sprint(v.Float(), ", ", t)
	default:
		return fmt.Sprint(api.DecimalValue(v.Int(), t.Places), ", ", t)
	}
}

var results = map[string]string{
	// Precedence. Stored schemas rely on it, so a new version of the parser must not change it.
	"1 + 2 * 3 - 4 % 3":              "6, an int",
	"-2 ** 2":                        "-4, a float",
	"8 / 4 / 2":                      "1, a float",
	"true or false and false":        "true",
	"not true or true":               "true",
	"1 < n <= 7":                     "true",
	"n > 9 ? 1 : n > 5 ? 2 : 3":      "2, an int",
	"'é' < country || 0.25 == 1 / 4": "true",

	// Exact numbers.
	"0.1 + 0.2 == 0.3":         "true",
	"price * 3":                "59.97, a decimal",
	"price % 1":                "0.99, a decimal",
	"-n % 4":                   "-3, an int",
	"1_000.5 + 1e3":            "2000.5, a decimal",
	"huge - 1 < huge":          "true",
	"wire * wire > 1e15":       "true",
	"round(wire * wire, 2)":    "2500000000000000, a decimal",
	"n / 2":                    "3.5, a float",
	"0.3 / 0.1":                "3, a float",
	"rate == 0.1":              "true",
	"round(2.01 / 2, 2)":       "1.01, a decimal",
	"round(rate * 1e19)":       "1000000000000000000, an int",
	"round(-1000000 / 1, 12)":  "-1000000, a decimal",
	"round(rate * 1e20)":       "unknown",
	"round(rate * 1e300)":      "unknown",
	"round(rate * 1e-300, 18)": "0, a decimal",
	"round(9.2 / 1, 18)":       "9.2, a decimal",
	"round(-2.5)":              "-3, an int",
	"floor(-price)":            "-20, an int",
	"ceil(rate)":               "1, an int",
	"max(n, price, rate)":      "19.99, a float",
	"min(n, price)":            "7, a decimal",
	"abs(-rate)":               "0.1, a float",
	"price in [5, 19.990]":     "true",
	"country not in ['DE']":    "true",
	"country startsWith 'F'":   "true",
	"country endsWith 'F'":     "false",

	// Nulls.
	"n > 9 ? 'large' : ''":           "null",
	"(n > 9 ? country : '') != 'US'": "true",
	"none + 1":                       "null",
	"none != 1":                      "null",
	"none == null":                   "true",
	"nil != n":                       "true",
	"n > 5 || none > 3":              "true",
	"none > 3 || n > 9":              "null",
	"none > 3 && n > 9":              "false",
	"!(none > 3)":                    "null",
	"none > 3 ? 1 : 2":               "2, an int",
	"n > 3 ? null : 2":               "null",
	"coalesce(none, 0.5)":            "0.5, a decimal",
	"max(none, 1)":                   "null",
	"n / 0":                          "null",
	"rate / 0":                       "null",
	"n % 0":                          "null",
	"0 ** -1":                        "null",
	"ln(0)":                          "null",
	"sqrt(-1)":                       "null",
	"coalesce(n / 0, none, 0)":       "0, a float",

	// What can't be computed is never taken for null.
	"huge + 1":                    "unknown",
	"huge * huge * huge > 0":      "unknown",
	"coalesce(exp(1000), 0)":      "unknown",
	"long == 'x' ? 1 : 0":         "unknown",
	"long == null":                "unknown",
	"long == 'x' || n > 5":        "true",
	"n > 5 ? 1 : exp(1000)":       "1, a float",
	"km(91, 0, 0, 0)":             "unknown",
	"timestamp(1799000000) < now": "unknown",

	// Times and places.
	"hours(now - then)":                            "1.5, a float",
	"seconds(then - now)":                          "-5400, a float",
	"days(now - timestamp(1799451000000))":         "1, a float",
	"weekday(now) * 100 + hour(now)":               "523, an int",
	"round(km(48.8566, 2.3522, 51.5074, -0.1278))": "344, an int",
	"round(km(0, 0, 0, 180))":                      "20015, an int",
	"round(ln(exp(2)), 6)":                         "2, a decimal",
}

func TestResults(t *testing.T) {
	for source, want := range results {
		if got := evaluate(source); got != want {
			t.Errorf("%s gives %s, want %s", source, got, want)
		}
	}
}

func TestMistakes(t *testing.T) {
	for source, want := range map[string]string{
		"n +":                           "unexpected token",
		"n = 1":                         "at character 3",
		"m > 1":                         "no m",
		"n + country":                   "+ needs a number, and has a string",
		"country == 1":                  "== can't combine a string and an int",
		"country == ''":                 "compare with null",
		"n && true":                     "&& needs a bool, and has an int",
		"n ? 1 : 2":                     "needs a bool",
		"n < null":                      "can't order null",
		"null":                          "is always null",
		"now - then":                    "choose its unit",
		"now - then > 5":                "can't combine a duration and an int",
		"hours(n)":                      "hours needs a duration",
		"rate % 1":                      "round() a float first",
		"wire*wire*wire*wire":           "24 digits after the point",
		"round(rate, n)":                "must be a literal from 0 to 18",
		"n in [n]":                      "list of literals",
		"n in 1..5":                     "list of literals",
		"n in [1, null]":                "use == null",
		"n / none ?? 0":                 "use coalesce()",
		"n ^ 2":                         "the operator ^ is not supported",
		"country matches 'F.'":          "the operator matches is not supported",
		"now()":                         `"now" is not a function; the choices are abs, ceil,`,
		"all([1], # > 0)":               `"all" is not a function`,
		"abs(1, 2)":                     "write abs(number)",
		"let x = 1; x":                  "is not supported",
		"country.lower()":               "is not supported",
		strings.Repeat("n+", 300) + "n": "has over 512 names",
		strings.Repeat(" ", 5000) + "n": "the limit is 4096",
		strings.Repeat("(0 < ", 60) + "n" + strings.Repeat(" < 9 ? 1 : 0)", 60): "has over 512 names",
	} {
		if got := evaluate(source); !strings.Contains(got, want) {
			t.Errorf("%.60s gives %s, want %s", source, got, want)
		}
	}
}

func TestWideArithmeticAgreesWithBigNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() int128 {
		n := int128{low: random.Uint64() >> (1 + random.IntN(64))}.shiftLeft(random.IntN(65))
		n.low |= random.Uint64N(2)
		return n.negatedIf(random.IntN(2) == 0)
	}
	toBig := func(n int128) *big.Int {
		z := big.NewInt(int64(n.high))
		return z.Add(z.Lsh(z, 64), new(big.Int).SetUint64(n.low))
	}
	for range 50_000 {
		a, b := draw(), draw()
		x, y := toBig(a), toBig(b)
		expect := func(what string, want *big.Int) func(int128, bool) {
			return func(got int128, fits bool) {
				if fits != (want.BitLen() < 128) || fits && toBig(got).Cmp(want) != 0 {
					t.Fatalf("the %s of %v and %v is %v, %v; want %v", what, x, y, toBig(got), fits, want)
				}
			}
		}
		expect("sum", new(big.Int).Add(x, y))(a.add(b))
		expect("product", new(big.Int).Mul(x, y))(a.multiply(b))
		if b.isZero() {
			continue
		}
		quotient, remainder := a.divide(b)
		expect("quotient", new(big.Int).Quo(x, y))(quotient, true)
		expect("remainder", new(big.Int).Rem(x, y))(remainder, true)
		if want, _ := new(big.Rat).SetFrac(x, y).Float64(); a.ratio(b) != want {
			t.Fatalf("%v / %v is %v, want %v", x, y, a.ratio(b), want)
		}
	}
}

// FuzzEvaluate finds sources that panic.
func FuzzEvaluate(f *testing.F) {
	for source := range results {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		if got := evaluate(source); strings.HasSuffix(got, "NaN, a float") || strings.HasSuffix(got, "Inf, a float") {
			t.Errorf("%s gives %s", source, got)
		}
	})
}
