package schema

import (
	"strings"
	"testing"
)

func TestOnlyAddedObjectsAndChangedChecksMayOverlap(t *testing.T) {
	const before = `
fields: {card: string, amount: int}
entities:
  card:
    key: card
    objects:
      n: {counter: {}, keep: 1h, bucket: 1s}
checks: {c: {n: {ask: card.n, window: 1m}}}`
	for _, c := range []struct {
		from, to string
		want     bool
	}{
		{"objects:", "objects:\n      mean: {counter: {mean: amount}, keep: 1h, bucket: 1s}", true},
		{"window: 1m", "window: 2m", true},
		{"objects:", "objects:\n      last: {table: {fields: [amount]}, keep: 1h}", false},
		{"keep: 1h", "keep: 2h", false},
		{"amount: int", "amount: int, shop: string", false},
		{"objects:", "seen: {keep: 1h}\n    objects:", false},
		{"entities:", "entities:\n  sum: {key: amount, objects: {n: {counter: {}, keep: 1h, bucket: 1s}}}", false},
		{"entities:", "require: [{fields: [amount]}]\nentities:", false},
	} {
		old, err := Parse([]byte(before))
		if err != nil {
			t.Fatal(err)
		}
		wanted, err := Parse([]byte(strings.Replace(before, c.from, c.to, 1)))
		if err != nil {
			t.Fatal(err)
		}
		next, changes, err := Evolve(old, wanted, true)
		if err != nil {
			t.Fatal(err)
		}
		if next.OnlyAddsTo(old, changes) != c.want {
			t.Errorf("%q: got %t", c.to, !c.want)
		}
	}
}
