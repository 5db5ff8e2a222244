package transport

import (
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnAddedTypeIsDeclaredFilledOnlyAfterTheSwitch(t *testing.T) {
	const cards = "fields: {card: string, ip: string}\nentities:\n  card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}\n"
	var current *schema.Schema
	for _, text := range []string{cards, cards + "  ip: {key: ip, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}\n"} {
		wanted, err := schema.Parse([]byte(text))
		if err == nil && current != nil {
			wanted, _, err = schema.Evolve(current, wanted, false)
		}
		if err != nil {
			t.Fatal(err)
		}
		current = wanted
	}
	for _, c := range []struct {
		rules     codec.Rules
		object    string
		isRefused bool
	}{{codec.RulesV5, "ip.n", true}, {codec.RulesV5, "card.n", false}, {codec.RulesV6, "ip.n", false}} {
		if err := refuseUnmarkable(codec.New(current, [16]byte{}, 1), c.rules, []string{c.object}); (err != nil) != c.isRefused {
			t.Errorf("%s under rules %d: got %v", c.object, c.rules, err)
		}
	}
}
