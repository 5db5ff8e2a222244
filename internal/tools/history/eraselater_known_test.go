package history

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownALaterItemWithinARepeatsReachKeepsTheKeyOrIsFlagged(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	b := c.backUp()
	ahead := payment{id: "ahead", time: c.now + 40*second, card: "c1", shop: "gone"}
	c.live(ahead)
	first := c.eraseEverywhere("shop", "gone").Results[0]
	c.pass(second)
	later := payment{id: "later", time: c.now, card: "c0", shop: "gone", amount: 2}
	c.live(later)
	c.wantOf(lastItems, "2gone")

	c.pass(2 * minute)
	c.restore(b)
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	c.vouch()
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon - hour, To: noon + 10*minute}, []payment{ahead, later})
	got := c.ask(lastItems)
	if bug := knownbug.Open(t, "a-repeated-erasure-revives-events-stamped-ahead"); got.Complete && spell(got) != "2gone" {
		bug.Errorf("the items are %q, and complete", spell(got))
	}
}

// cardsOfDevices adds a sequence that has cards in their own field to the schema payees.
const cardsOfDevices = "  device: {key: device, objects: {sent: {sequence: {fields: [amount, card], limit: 3}, keep: 24h}}}\nchecks:"

func TestKnownASequenceThatLacksOnlyAnErasedPayeeIsComplete(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(payees, "checks:", cardsOfDevices, 1))
	export := c.laterAtAnErasedPayeesTime(payment{card: "gone", device: "d0", shop: "other"})
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.t = knownbug.Open(t, "a-job-takes-a-payees-later-events")
	c.wantOf(sentBy("early"), "9")
}

func TestKnownAFillRevivesNoKeyOfAnEventThatWasStampedAheadBeforeItsTypeWasAdded(t *testing.T) {
	const withoutShop = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  card: {key: card, objects: {sent: {sequence: {fields: [amount, shop], limit: 3}, keep: 24h}}}
`
	const withShop = withoutShop + "  shop: {key: shop, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}\n"
	c := newCluster(t, 1, codec.NewestRules, withoutShop)
	c.live(payeeAhead...)
	c.evolve(withShop)
	c.eraseEverywhere("shop", "gone")
	c.wantNowhere("gone")
	c.evolve(strings.Replace(withShop, "{sent:", "{again: {sequence: {fields: [shop], limit: 3}, keep: 24h}, sent:", 1))
	c.pass(hour)
	c.must(c.fill(payeeAhead, Fill{Objects: []string{"card.again"}, Since: time.UnixMilli(noon - day)}))
	c.t = knownbug.Open(t, "an-erased-key-comes-back")
	c.wantNowhere("gone")
}
