package schema

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestDecimalsConvertExactlyOrNotAtAll(t *testing.T) {
	tenth, fifth := 0.1, 0.2
	for _, c := range []struct {
		to   Type
		from api.Value
		want string // the value, or a part of the error
	}{
		{Decimal(2), api.NumberValue("19.99"), "19.99"},
		{Decimal(2), api.StringValue("-25.00"), "-25"},
		{Decimal(2), api.StringValue("-0.0"), "0"},
		{Decimal(2), api.StringValue("-.05"), "-0.05"},
		{Decimal(2), api.NumberValue("1999e-2"), "19.99"},
		{Decimal(2), api.NumberValue("19.990000"), "19.99"},
		{Decimal(2), api.NumberValue("92233720368547758.07"), "92233720368547758.07"},
		{Decimal(2), api.NumberValue("-92233720368547758.08"), "-92233720368547758.08"},
		{Decimal(18), api.NumberValue("1e-18"), "0.000000000000000001"},
		{Decimal(2), api.NumberValue("1234567.8899999999"), "1234567.89"},
		{Decimal(2), api.NumberValue("-98765432.0999999940"), "-98765432.1"},
		{Decimal(2), api.NumberValue("0.1000000000000000001"), "has more than the 2 digits after the point"},
		{Decimal(2), api.NumberValue("900719925474099.125"), "has more than the 2 digits after the point"},
		{Decimal(2), api.IntValue(20), "20"},
		{Decimal(2), api.FloatValue(19.99), "19.99"},
		{Decimal(6), api.DecimalValue(1999, 2), "19.99"},
		{Decimal(1), api.DecimalValue(1990, 2), "19.9"},
		{Int, api.DecimalValue(2000, 2), "20"},
		{Float, api.DecimalValue(1999, 2), "19.99"},
		{String, api.DecimalValue(1990, 2), "19.9"},

		{Decimal(2), api.NumberValue("19.999"), "has more than the 2 digits after the point"},
		{Decimal(2), api.FloatValue(tenth + fifth), "has more than the 2 digits after the point"},
		{Decimal(2), api.NumberValue("92233720368547758.08"), "is too large for a decimal(2), which reaches 92233720368547758.07"},
		{Decimal(2), api.IntValue(math.MaxInt64), "is too large"},
		{Decimal(2), api.StringValue("12,50"), "can't be taken as a decimal(2)"},
		{Decimal(2), api.FloatValue(math.NaN()), "can't be taken as a decimal(2)"},
		{Decimal(2), api.BoolValue(true), "can't be taken as a decimal(2)"},
		{Int, api.DecimalValue(1999, 2), "can't be taken as a 64-bit int"},
	} {
		got, err := c.to.Convert(c.from)
		if (err == nil && got.String() != c.want) || (err != nil && (!strings.Contains(c.want, " ") || !strings.Contains(err.Error(), c.want))) {
			t.Errorf("%v as %s: got %v, %v; want %s", c.from, c.to, got, err, c.want)
		}
	}
}

func TestADecimalsTextIsItsValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		places := random.IntN(api.MaxPlaces + 1)
		v := api.DecimalValue(int64(random.Uint64())>>random.IntN(64), uint8(places))
		want := new(big.Rat).SetFrac(big.NewInt(v.Int()), new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(places)), nil))
		if got, ok := new(big.Rat).SetString(v.String()); !ok || got.Cmp(want) != 0 {
			t.Fatalf("%d units with %d places are spelled %s", v.Int(), places, v)
		}
		if back, err := Decimal(places).Convert(api.NumberValue(v.String())); back != v {
			t.Fatalf("%s came back as %s, %v", v, back, err)
		}
	}
}

func TestDecimalFieldsInASchema(t *testing.T) {
	parse := func(fieldType string) (*Schema, error) {
		return Parse([]byte("fields: {k: string, price: " + fieldType + `}
entities: {e: {key: k, objects: {small: {counter: {sum: price}, where: {price: {gt: 0.1, lte: 19.99, not: 5.50}}, keep: 1h, bucket: 1m}}}}`))
	}
	s, err := parse("decimal(2)")
	if err != nil {
		t.Fatal(err)
	}
	for price, want := range map[string]bool{"0.10": false, "0.11": true, "5.5": false, "19.99": true, "20": false} {
		row := make(Row, s.RowLen())
		row[s.Field("price").ID], _ = Decimal(2).Convert(api.NumberValue(price))
		if s.Entities[0].Objects[0].Takes(row) != want {
			t.Errorf("a price of %s: want taken %v", price, want)
		}
	}
	if text := string(s.YAML()); !strings.Contains(text, "price: decimal(2)") || !strings.Contains(text, "{gt: 0.1, lte: 19.99, not: 5.5}") {
		t.Errorf("it is written as\n%s", text)
	}
	finer, _ := parse("decimal")
	if _, _, err := Evolve(s, finer, true); err == nil || !strings.Contains(err.Error(), "decimal(2) -> decimal(6)") {
		t.Errorf("a change of places: %v", err)
	}
	for _, bad := range []string{"decimal(19)", "decimal(258)", "decimal(-1)", `"decimal(10,2)"`, "decimal(2", "decimal()"} {
		if _, err := parse(bad); err == nil || !strings.Contains(err.Error(), "as in decimal(2)") {
			t.Errorf("%s: %v", bad, err)
		}
	}
}
