package schema_test

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

func edited(t *testing.T, oldAndNew ...string) *schema.Schema {
	t.Helper()
	file := strings.NewReplacer(oldAndNew...).Replace(everything)
	if file == everything {
		t.Fatalf("%q changes nothing", oldAndNew)
	}
	return mustParse(t, file)
}

func TestEvolve(t *testing.T) {
	old := mustParse(t, everything)
	for _, c := range []struct {
		from, to, diff string
		err            error
	}{
		{"shop: int", "shop: int, ip: string", "[+ field ip: string]", nil},
		{"keep: 24h", "keep: 7d", "[~ object card.shops: keep 24h -> 7d]", nil},
		{"keep: 24h", "keep: 24h, store: disk", "[~ object card.shops: store memory -> disk]", nil},
		{"limit: 3", "limit: 4", "[~ object card.latest: limit 3 -> 4]", nil},
		{"max_members: 10", "max_members: 20", "[~ object card.shops: max_members 10 -> 20]", nil},
		{"  - type\n", "  - card\n", "[+ require: {fields: [card]} - require: {fields: [type]}]", nil},
		{"remember_ids: 1h", "remember_ids: 2h", "[~ remember_ids: 1h -> 2h]", nil},

		{"keep: 24h", "keep: 1h", "[~ object card.shops: keep 24h -> 1h (drops data)]", schema.ErrDropsData},
		{"remember_ids: 1h", "", "[~ remember_ids: 1h -> 10m (drops data)]", schema.ErrDropsData},
		{"    seen: {keep: 90d}\n", "", "[- seen of card (drops data)]", schema.ErrDropsData},
		{"      most:", "      #", "[- object card.most (drops data)]", schema.ErrDropsData},
		{"pair:", "duo:", "[+ entity duo: key [card, shop] + seen of duo: keep 30d - entity pair (drops data)]", schema.ErrDropsData},

		{"shop: int", "shop: string", "[! field shop: int -> string]", schema.ErrChangesMeaning},
		{"key: [card, shop]", "key: [shop, card]", "[! entity pair: key [card, shop] -> key [shop, card]]", schema.ErrChangesMeaning},
		{"max: score", "min: score", "[! object card.most: {counter: {max: score}", schema.ErrChangesMeaning},
		{"lt: 100", "lte: 100", "[! object card.small:", schema.ErrChangesMeaning},
		{"bucket: 1s", "bucket: 2s", "[! object card.small:", schema.ErrChangesMeaning},
		{"of: shop", "of: type", "[! object card.shops:", schema.ErrChangesMeaning},
		{"first_seen: true", "first_seen: false", "[! object card.shops:", schema.ErrChangesMeaning},
		{"limit: 3", "limit: 2", "[! object card.latest:", schema.ErrChangesMeaning},
		{"[id, amount]", "[id, amount, type]", "[! object card.latest:", schema.ErrChangesMeaning},
	} {
		_, changes, err := schema.Evolve(old, edited(t, c.from, c.to), false)
		if !errors.Is(err, c.err) || !strings.HasPrefix(fmt.Sprint(changes), c.diff) {
			t.Errorf("%q: got %v, %v; want %s, %v", c.to, changes, err, c.diff, c.err)
		}
		next, _, err := schema.Evolve(old, edited(t, c.from, c.to), true)
		if refused := errors.Is(c.err, schema.ErrChangesMeaning); refused != (err != nil) || (!refused && next.Version != 2) {
			t.Errorf("%q, allowed to drop: got %v", c.to, err)
		}
	}
	if !reflect.DeepEqual(old, mustParse(t, everything)) {
		t.Error("Evolve changed the old version")
	}
}

func TestEvolveIgnoresOrderAndSpelling(t *testing.T) {
	old := mustParse(t, everything)
	next, changes, err := schema.Evolve(old, edited(t,
		"type: string, amount: int", "amount: int, type: string", "gte: 1, lt: 100", "lt: 100.0, gte: 1",
		`[refund, "a, b"]`, `["a, b", refund]`, "[id, amount]", "[amount, id]", "keep: 24h", "keep: 1d",
	), false)
	if next != old || len(changes) != 0 || err != nil {
		t.Errorf("got %v, %v", changes, err)
	}
}

func TestEvolveKeepsIDsAndNeverReusesOne(t *testing.T) {
	v1 := mustParse(t, everything)
	v2, _, err := schema.Evolve(v1, edited(t, "fields: {", "fields: {ip: string, ", "      small:", "      #"), true)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(v2.Entity("card").Objects, v1.Entity("card").Objects[1:]) || !reflect.DeepEqual(v2.Require, v1.Require) {
		t.Errorf("a new first field disturbed what was kept: %+v", v2)
	}
	v3, _, err := schema.Evolve(v2, edited(t, "fields: {", "fields: {email: string, "), false)
	if err != nil {
		t.Fatal(err)
	}
	if small := v3.Entity("card").Object("small"); small.ID != v1.LastObject+1 || small.AddedIn != 3 {
		t.Errorf("the object that came back is %+v", small)
	}
	if email := v3.Field("email"); email.ID != v2.Field("ip").ID+1 {
		t.Errorf("the new field is %+v", email)
	}
}

func TestATypeGetsItsIDBackOnlyWithItsKey(t *testing.T) {
	const base = "entities:\n  dev: {key: dev, seen: {keep: 1d}}\n"
	without := mustParse(t, "fields: {dev: string}\n"+base)
	userBy := func(key string) *schema.Schema {
		return mustParse(t, "fields: {dev: string, login: string, customer: string}\n"+base+"  user: {key: "+key+", seen: {keep: 1d}}\n")
	}
	s := userBy("login")
	apply := func(wanted *schema.Schema, remembers bool) {
		next, _, err := schema.Evolve(s, wanted, true)
		if err != nil {
			t.Fatal(err)
		}
		if remembers {
			next.RememberFields(s)
		}
		s = next
	}
	for i, step := range []struct {
		key       string
		remembers bool
		id        schema.EntityID
	}{
		{"login", false, 2}, {"login", true, 2}, {"customer", true, 3}, {"[login, dev]", true, 4}, {"[dev, login]", true, 5},
		{"login", true, 2}, {"customer", true, 3},
	} {
		apply(without, step.remembers)
		if !step.remembers && s.DroppedTypes != nil {
			t.Errorf("a schema for nodes of an earlier release has %v", s.DroppedTypes)
		}
		apply(userBy(step.key), step.remembers)
		if got := s.Entity("user").ID; got != step.id {
			t.Errorf("step %d: with the key %s the type has the ID %d, want %d", i, step.key, got, step.id)
		}
	}
}
