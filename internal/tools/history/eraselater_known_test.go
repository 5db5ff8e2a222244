package history

import (
	"testing"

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
