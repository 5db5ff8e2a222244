package ingest

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestADroppedFieldIsReadButNeverRefused(t *testing.T) {
	const entities = "}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}}"
	old := parseSchema(t, []byte("fields: {card: string, risk_score: int"+entities))
	s, _, err := schema.Evolve(old, parseSchema(t, []byte("fields: {card: string"+entities)), false)
	if err != nil {
		t.Fatal(err)
	}
	s.RememberFields(old)
	file := "id,time,card,risk_score\ne1,2027-01-05T12:00:00Z,c1,high\n"
	if got := loadNamed(t, s, "risk_score=high/a.csv", file, Mapping{}); got.err != nil || len(got.events) != 1 {
		t.Errorf("a file whose dropped field can't be read gave %+v", got)
	}
	for _, c := range []struct {
		members string
		rename  map[string]string
		isRead  bool
	}{
		{`"risk_score": 7`, nil, true},
		{`"Risk Score": "7"`, nil, true},
		{`"r": 7`, map[string]string{"r": "risk_score"}, true},
		{`"risk_score": 7, "risk_score": 8`, nil, true},
		{`"risk_score": "high"`, nil, false},
		{`"risk_score": {"a": 1}`, nil, false},
	} {
		d, err := NewDecoder(s, &Mapping{Rename: c.rename})
		if err != nil {
			t.Fatal(err)
		}
		event, err := d.Decode(`{"id": "e1", "time": "2027-01-05T12:00:00Z", "card": "c1", `+c.members+"}", nil)
		if err != nil || slices.Contains(event.Fields, api.Field{Name: "risk_score", Value: api.IntValue(7)}) != c.isRead {
			t.Errorf("%s gave %v, %v", c.members, event.Fields, err)
		}
	}
}

func TestAFieldThatWasDeclaredAgainIsReadInItsEarlierTypeToo(t *testing.T) {
	const entities = "}\nentities: {card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}}"
	s := parseSchema(t, []byte("fields: {card: string, price: string"+entities))
	earlier := s.Field("price").ID
	for _, price := range []string{"", ", price: float", ""} {
		next, _, err := schema.Evolve(s, parseSchema(t, []byte("fields: {card: string"+price+entities)), true)
		if err != nil {
			t.Fatal(err)
		}
		next.RememberFields(s)
		s = next
		d, err := NewDecoder(s, &Mapping{})
		if err != nil {
			t.Fatal(err)
		}
		event, err := d.Decode(`{"id": "e1", "time": "2027-01-05T12:00:00Z", "card": "c1", "price": "12.50"}`, nil)
		row := make(schema.Row, s.RowLen())
		s.BindDropped(row, event.Fields)
		if err != nil || row[earlier] != api.StringValue("12.50") {
			t.Errorf("with %q the earlier field is %v, and the error %v", price, row[earlier], err)
		}
	}
}
