package backfill

import (
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// withoutShops is the schema mentions without the type shop. Its field stays.
var withoutShops = strings.Replace(mentions, "  shop: {key:", "  # shop: {key:", 1)

func visitsTo(shop string) api.Question {
	return api.Question{Entity: "visit", KeyParts: []string{"c0", shop}, Object: "n", Window: api.Day}
}

func TestARepairBringsNoErasedKeyIntoTheFieldOfADroppedType(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	export := []payment{{id: "1", time: c.now, card: "c0", shop: "gone", amount: 1}}
	c.live(export...)
	c.eraseLongAgo("shop", "gone")
	c.evolve(withoutShops)
	c.pass(20 * minute)
	c.wantNowhere("gone")
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantNowhere("gone")

	c.evolve(mentions)
	c.eraseBy(requestNow("shop", "gone"))
	c.wantNowhere("gone")
}

func TestADroppedTypesErasureKeepsOutOnlyItsKeysEarlierEvents(t *testing.T) {
	file := []payment{
		{id: "other", time: noon - minute, card: "c0", shop: "stays", amount: 1},
		{id: "erased", time: noon + firstLead, card: "c0", shop: "gone", amount: 2},
		{id: "later", time: noon + firstLead + 1, card: "c0", shop: "gone", amount: 3},
	}
	for name, send := range map[string]func(*cluster){
		"import": func(c *cluster) { c.load(file, Import{}) },
		"repair": func(c *cluster) { c.repair(codec.Period{From: noon - hour, To: noon + minute}, file) },
		"chunk":  func(c *cluster) { c.chunk(api.Import{Job: "j"}, file...) },
	} {
		for blocklists, erase := range map[string]func(*cluster){
			"on the blocklists":  func(c *cluster) { c.eraseEverywhere("shop", "gone") },
			"off the blocklists": func(c *cluster) { c.eraseLongAgo("shop", "gone") },
		} {
			t.Run(name+" "+blocklists, func(t *testing.T) {
				c := newCluster(t, 1, codec.NewestRules, mentions)
				erase(c)
				c.evolve(withoutShops)
				c.pass(hour)
				send(c)
				c.wantOf(lastItems, "3gone 2 1stays")
				c.wantOf(visitsTo("gone"), 1)
				c.wantOf(visitsTo("stays"), 1)
			})
		}
	}
}

func TestAFillOfARenamedTypeRevivesNoErasedKey(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, keyedType("user", "device"))
	c.load(usersFile, Import{})
	c.eraseLongAgo("user", "17")
	c.evolve(keyedType("customer", "device"))
	c.pass(hour)
	c.must(c.fillUsers("customer"))
	c.wantOf(userCount("customer"), 0)
	c.wantOf(api.Question{Entity: "customer", Key: "99", Object: "n", Window: api.Day}, 1)
}

func TestARepairBringsNoKeyThatAnEarlierReleaseErasedIntoTheFieldOfADroppedType(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV3, mentions)
	c.erase("shop", "gone")
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.evolve(withoutShops)
	c.pass(hour)
	c.repair(codec.Period{From: noon - hour, To: noon + minute}, []payment{{id: "1", time: noon - minute, card: "c0", shop: "gone", amount: 1}})
	c.wantNowhere("gone")
}
