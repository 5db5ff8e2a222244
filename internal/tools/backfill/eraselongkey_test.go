package backfill

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// In tenants, the field amount is a tenant's number.
const tenants = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card: {key: [amount, card], objects: {paid: {sequence: {fields: [shop], limit: 9}, keep: 24h}}}
  tenant: {key: amount, objects: {cards: {distinct: {of: card, list: 9}, keep: 24h, bucket: 1m}}}
  device: {key: device, objects: {used: {sequence: {fields: [amount, card, shop], limit: 9}, keep: 24h}}}
checks:
  transfer: {payee: {ask: card.paid, key: [amount, shop]}}
`

func requestOf(entity string, parts ...string) erasure.Request {
	return erasure.Request{Entity: entity, Keys: []erasure.Key{{Parts: parts}}}
}

// wantItems checks the amount, card and shop of each item.
func (c *cluster) wantItems(object string, key []string, want string) {
	c.t.Helper()
	q := api.Question{KeyParts: key, Last: 9, Window: api.Day}
	q.Entity, q.Object, _ = strings.Cut(object, ".")
	var items []string
	answer := c.ask(q)
	for item := range answer.Items.All() {
		items = append(items, item.Get("amount").String()+"/"+item.Get("card").Text()+"/"+item.Get("shop").Text())
	}
	if got := strings.Join(items, " "); got != want || !answer.Complete {
		c.t.Errorf("%s of %v has %q (%s), want %q", object, key, got, answer.Reason, want)
	}
}

func TestAKeyOfTwoFieldsLeavesOtherEntitiesItemsHoweverTheyCome(t *testing.T) {
	t.Parallel()
	file := []payment{
		{id: "from", time: noon - 3, amount: 7, card: "gone", shop: "friend", device: "d"},
		{id: "to", time: noon - 2, amount: 7, card: "friend", shop: "gone", device: "d"},
		{id: "alone", time: noon - 1, amount: 7, card: "gone", device: "d"},
		{id: "namesake", time: noon, amount: 8, card: "gone", device: "d"},
	}
	erase := func(c *cluster) { c.eraseBy(requestOf("card", "7", "gone")) }
	for name, run := range map[string]func(*cluster){
		"before": func(c *cluster) { c.live(file...); erase(c) },
		"late":   func(c *cluster) { erase(c); c.live(file...) },
		"chunk":  func(c *cluster) { erase(c); c.evictErasures(); c.chunk(api.Import{Job: "j"}, file...) },
		"import": func(c *cluster) { erase(c); c.evictErasures(); c.load(file, Import{}) },
		"repair": func(c *cluster) {
			c.live(file...)
			erase(c)
			c.evictErasures()
			c.repair(codec.Period{From: noon - minute, To: noon + minute}, file)
		},
	} {
		for _, store := range []string{"memory", "disk"} {
			t.Run(name+"/"+store, func(t *testing.T) {
				c := newCluster(t, 1, codec.NewestRules, strings.ReplaceAll(tenants, "keep: 24h", "keep: 24h, store: "+store))
				run(c)
				c.wantItems("device.used", []string{"d"}, "8/gone/ // 7/friend/ 7//friend")
				c.wantItems("card.paid", []string{"7", "friend"}, "//")
				c.wantItems("tenant.cards", []string{"7"}, "// /friend/")
				c.wantItems("tenant.cards", []string{"8"}, "/gone/")
				c.eraseBy(requestOf("card", "8", "gone"))
				c.eraseBy(requestOf("card", "7", "friend"))
				c.wantNowhere("gone")
				c.wantNowhere("friend")
			})
		}
	}
}

func TestHistoryKeepsTheOtherFieldOfALongerKeyThatWentWithAnErasedOne(t *testing.T) {
	file := []payment{{id: "p", time: noon, amount: 1, card: "gone", shop: "s", device: "d"}}
	c := newCluster(t, 1, codec.NewestRules, mentions+"  device: {key: device, objects: {used: {sequence: {fields: [amount, card, shop], limit: 9}, keep: 24h}}}\n")
	c.live(file...)
	c.eraseBy(requestOf("visit", "another card", "s")) // so that the shards look for visits first
	c.eraseEverywhere("card", "gone")
	c.chunk(api.Import{Job: "j"}, payment{id: "q", time: noon - hour, amount: 2, card: "gone", shop: "s", device: "d"})
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, file)
	c.wantItems("device.used", []string{"d"}, "1//s 2//s")
}
