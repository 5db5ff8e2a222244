package schema_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestConvert(t *testing.T) {
	text, number, integer, float := api.StringValue, api.NumberValue, api.IntValue, api.FloatValue
	refused := api.Value{}
	for _, c := range []struct {
		to       schema.Type
		in, want api.Value
	}{
		{schema.Int, text("12"), integer(12)},
		{schema.Int, number("12.0"), integer(12)},
		{schema.Int, number("9007199254740993"), integer(9007199254740993)},
		{schema.Int, float(1 - 1<<53), integer(1 - 1<<53)},
		{schema.Int, float(-1 << 53), refused},
		{schema.Int, number("4.0000123412341235e+17"), refused},
		{schema.String, number("4.0000123412341235e+17"), refused},
		{schema.String, number("9007199254740992.0"), refused},
		{schema.String, float(4.0000123412341235e+17), refused},
		{schema.String, number("400001234123412345.000"), text("400001234123412345")},
		{schema.Float, number("4e17"), float(4e17)},
		{schema.Int, float(1 << 63), refused},
		{schema.Int, number("12.000000000000000001"), refused},
		{schema.Int, number("9223372036854775808"), refused},
		{schema.Int, text("1,299"), refused},
		{schema.Int, api.BoolValue(true), refused},
		{schema.String, number("123"), text("123")},
		{schema.String, number("123.0"), text("123")},
		{schema.String, float(123), text("123")},
		{schema.String, number("123456789012345678901234567890"), text("123456789012345678901234567890")},
		{schema.String, text("07"), text("07")},
		{schema.String, text(strings.Repeat("x", 1024)), text(strings.Repeat("x", 1024))},
		{schema.String, text(strings.Repeat("x", 1025)), refused},
		{schema.String, api.CompositeValue(), refused},
		{schema.String, api.MalformedValue(), refused},
		{schema.Float, number("0.1"), float(0.1)},
		{schema.Float, number("-0.0"), float(0)},
		{schema.Float, integer(1 << 53), float(1 << 53)},
		{schema.Float, number("9007199254740993"), refused},
		{schema.Float, integer(math.MaxInt64), refused},
		{schema.Float, number("1e999"), refused},
		{schema.Float, text("NaN"), refused},
		{schema.Bool, text("TRUE"), api.BoolValue(true)},
		{schema.Bool, number("0"), api.BoolValue(false)},
		{schema.Bool, number("2"), refused},
	} {
		if got, err := c.to.Convert(c.in); got != c.want || (err != nil) != (c.want == refused) {
			t.Errorf("%v as %s = %v, %v; want %v", c.in, c.to, got, err, c.want)
		}
	}
}

func eventOf(fields ...api.Field) *api.Event {
	return &api.Event{ID: "e1", Time: time.UnixMilli(1799143200250), Fields: fields}
}

func TestWhere(t *testing.T) {
	amount, kind := func(n int64) api.Field { return api.Int("amount", n) }, func(s string) api.Field { return api.String("type", s) }
	for _, c := range []struct {
		where      string
		match, not []api.Field
	}{
		{"type: [a, b]", []api.Field{kind("a"), kind("b")}, []api.Field{kind("c"), kind("A"), kind("")}},
		{"type: 007", []api.Field{kind("007")}, []api.Field{kind("7")}},
		{"type: {not: [a, b]}", []api.Field{kind("c"), kind("")}, []api.Field{kind("a"), kind("b")}},
		{"type: {not: a, exists: true}", []api.Field{kind("c")}, []api.Field{kind("a"), kind("")}},
		{"amount: {exists: false}", []api.Field{kind("a")}, []api.Field{amount(0)}},
		{"amount: {gt: 1, lte: 3}", []api.Field{amount(2), amount(3)}, []api.Field{amount(1), amount(4)}},
		{"amount: {gte: -1, lt: 3}", []api.Field{amount(-1), amount(0)}, []api.Field{amount(-2), amount(3), kind("a")}},
		{"amount: {gt: 9007199254740992}", []api.Field{amount(1<<53 + 1)}, []api.Field{amount(1 << 53)}},
		{"score: {lt: 0.5}", []api.Field{api.Float("score", 0.4), api.Int("score", 0)}, []api.Field{api.Float("score", 0.5)}},
		{"test: false", []api.Field{api.Bool("test", false)}, []api.Field{api.Bool("test", true), kind("a")}},
	} {
		s := mustParse(t, fmt.Sprintf(`
fields: {k: string, type: string, amount: int, score: float, test: bool}
entities: {e: {key: k, objects: {o: {counter: {}, where: {%s}, keep: 1h, bucket: 1s}}}}`, c.where))
		row := make(schema.Row, s.RowLen())
		for i, field := range append(c.match, c.not...) {
			if _, err := s.Bind(row, eventOf(api.String("k", "k1"), field)); err != nil {
				t.Fatal(err)
			}
			if got := s.Entities[0].Objects[0].Takes(row); got != (i < len(c.match)) {
				t.Errorf("{%s} on %v = %v", c.where, field, got)
			}
		}
	}
}

func TestBindRefuses(t *testing.T) {
	s := mustParse(t, everything)
	view, payment, card := api.String("type", "view"), api.String("type", "payment"), api.String("card", "c1")
	for want, event := range map[string]*api.Event{
		"id: is missing":          {Time: time.Now()},
		"id: is 1025 bytes":       {ID: strings.Repeat("x", 1025)},
		"time: is missing":        {ID: "e1"},
		"type: is missing":        eventOf(card),
		"card: is missing":        eventOf(payment, api.String("crad", "c1"), api.Int("amount", 1)),
		`amount: "1.5" can't`:     eventOf(view, card, api.Float("amount", 1.5)),
		"card: is given twice":    eventOf(view, card, api.String("card", "c2")),
		"one of card, card with ": eventOf(view, api.Int("shop", 1)),
	} {
		if _, err := s.Bind(make(schema.Row, s.RowLen()), event); err == nil || err.Code != api.CodeInvalid || !strings.Contains(err.Message, want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestBindCountsUndeclaredFieldsWithoutAllocating(t *testing.T) {
	s := mustParse(t, string(examples.Tallowmere))
	row := make(schema.Row, s.RowLen())
	event := eventOf(api.String("card_id", "c1"), api.Field{Name: "amount", Value: api.NumberValue("12")}, api.Field{Name: "cart", Value: api.CompositeValue()})
	allocations := testing.AllocsPerRun(10, func() {
		if undeclared, err := s.Bind(row, event); undeclared != 1 || err != nil {
			t.Fatalf("Bind = %d, %v", undeclared, err)
		}
	})
	if allocations != 0 || row[s.Field("amount").ID] != api.IntValue(12) {
		t.Errorf("%v allocations, row %v", allocations, row)
	}
}
