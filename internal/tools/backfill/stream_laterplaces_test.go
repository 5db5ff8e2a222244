package backfill

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestNoEarlierEventBringsAnErasedKeyIntoAFieldThatACheckHasGivenSince(t *testing.T) {
	text := cards(shops, "      log: {sequence: {fields: [shop], limit: 5}, keep: 24h}",
		"  shop: {key: device, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}",
		"  visit: {key: [card, shop], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}")
	for name, c := range map[string]struct {
		isLive             bool
		settled, unsettled int // other values on the blocklist
		other              any // what the set says of a shop that nobody has erased
	}{
		"a backlog":                           {other: 1},
		"a late event":                        {isLive: true, other: 1},
		"a list that is full of old erasures": {settled: codec.MaxBlocked, other: 1},
		"one that has no room":                {unsettled: codec.MaxBlocked - 1, other: "0?"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, text)}, false, false)
			s.blockOthers(c.settled)
			s.pass(20 * minute)
			s.catchUp()
			earlier := []payment{{id: "p", time: s.now, card: "c1", shop: "gone"}, {id: "q", time: s.now, card: "c2", shop: "other"}}
			for _, p := range earlier {
				if !c.isLive {
					s.appendRecord(0, jsonOf(p), s.now)
				}
			}
			s.pass(minute)
			s.erase("shop", "gone")
			s.blockOthers(c.unsettled)
			s.evolve(text + "\nchecks: {payment: {uses: {ask: shop.n, window: 1h, key: shop}}}")
			if c.isLive {
				s.live(earlier...)
			}
			s.catchUp()
			hasShop := func(card, shop string) api.Question {
				return api.Question{Entity: "card", Key: card, Object: "shops", Window: api.Day, Member: api.StringValue(shop)}
			}
			if s.ask(hasShop("c1", "gone")).Value != 0 {
				t.Error("the card's set has the erased key")
			}
			s.wantNowhere("gone")
			s.want("c1", "n", hour, 1)
			s.wantOf(hasShop("c2", "other"), c.other)

			s.pass(minute)
			s.live(payment{id: "later", time: s.now, card: "c3", shop: "gone"})
			s.wantOf(hasShop("c3", "gone"), 1)
		})
	}
}

func TestAnErasureReachesARowThatIsKeptForAlertsPastItsExpiry(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, cards("      last: {table: {fields: [shop]}, keep: 1h}", "  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}"))
	c.live(payment{id: "p", time: c.now, card: "c1", shop: "gone"})
	c.pass(hour + minute)
	c.eraseEverywhere("shop", "gone")
	c.wantNowhere("gone")
}
