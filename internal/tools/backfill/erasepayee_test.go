package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func routeOf(device string) api.Question {
	return api.Question{Entity: "route", KeyParts: []string{device, "gone"}, Object: "n", Window: api.Day}
}

func sentBy(card string) api.Question {
	return api.Question{Entity: "card", Key: card, Object: "sent", Last: 3}
}

// erasePayee erases a card that has an event which is stamped ahead, and is the payee of another. Then it saves three
// payments to it from each of 20 cards. It returns all the events once their IDs are forgotten.
func (c *cluster) erasePayee(more ...payment) []payment {
	export := append(spansAround(noon+10*second),
		payment{id: "own", time: noon + 50*second, card: "gone", device: "d", shop: "other"},
		payment{id: "ahead", time: noon + 40*second, card: "early", device: "early", shop: "gone", amount: 9})
	c.live(export...)
	c.eraseEverywhere("card", "gone")
	for i := range 20 {
		for amount := int64(1); amount <= 3; amount++ {
			c.pass(10)
			more = append(more, payment{id: fmt.Sprint("later", i, "-", amount), time: c.now, card: fmt.Sprint("c", i), device: fmt.Sprint("d", i), shop: "gone", amount: amount})
		}
	}
	c.live(more...)
	c.pass(hour)
	c.live(elsewhere(c.now)...)
	return append(export, more...)
}

func TestAJobKeepsLaterEventsThatNameAnErasedKeyAsTheirPayee(t *testing.T) {
	for name, job := range map[string]func(*cluster, []payment){
		"repair": func(c *cluster, export []payment) { c.repair(codec.Period{From: noon, To: noon + minute}, export) },
		"fill": func(c *cluster, export []payment) {
			c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
			c.pass(20 * minute)
			c.must(c.fill(append(export, elsewhere(c.now-20*minute)...), Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, payees)
			export := c.erasePayee()
			job(c, export)
			for i := range 20 {
				c.wantOf(routeOf(fmt.Sprint("d", i)), 3)
				c.wantOf(sentBy(fmt.Sprint("c", i)), "3gone 2gone 1gone")
			}
			c.wantOf(routeOf("early"), 0)
			c.wantOf(sentBy("early"), "9")
		})
	}
}

func TestARepairKeepsAPayeesLaterEventsWhoseItemsWerePushedOut(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	var newer []payment
	for i := range 60 {
		newer = append(newer, payment{id: fmt.Sprint("newer", i), time: noon + 2*second, card: fmt.Sprint("c", i/3), shop: "other"})
	}
	c.repair(codec.Period{From: noon, To: noon + minute}, c.erasePayee(newer...))
	for i := range 20 {
		c.wantOf(routeOf(fmt.Sprint("d", i)), 3)
	}
}

func TestARerunOfAKilledRepairKeepsOnlyAPayeesLaterEvents(t *testing.T) {
	t.Parallel()
	period := codec.Period{From: noon, To: noon + minute}
	for seed := range uint64(4) {
		for lives, isFinished := 1, false; !isFinished; lives++ {
			c := newCluster(t, seed, codec.NewestRules, payees)
			export := c.erasePayee()
			c.lives = lives
			_, err := c.job(export).Repair(t.Context(), repairOf(period))
			c.lives, isFinished = 0, err == nil
			c.repair(period, export)
			for i := range 20 {
				c.wantOf(routeOf(fmt.Sprint("d", i)), 3)
				c.wantOf(sentBy(fmt.Sprint("c", i)), "3gone 2gone 1gone")
			}
			c.wantOf(sentBy("early"), "9")
		}
	}
}

var payeeAhead = []payment{{id: "ahead", time: noon + 40*second, card: "early", device: "early", shop: "gone", amount: 9}}

func TestARepairCannotBringBackAPayeeThatWasStampedAhead(t *testing.T) {
	for erasures := 1; erasures <= 2; erasures++ {
		c := newCluster(t, 1, codec.NewestRules, payees)
		c.live(payeeAhead...)
		for range erasures {
			c.eraseBy(requestNow("card", "gone"))
			c.pass(second)
		}
		later := payment{id: "later", time: c.now, card: "c0", shop: "gone", amount: 2}
		c.live(later)
		c.pass(hour)
		for shard := range c.copies {
			c.failOver(shard)
			c.failOver(shard)
		}
		c.repair(codec.Period{From: noon, To: noon + minute}, append(payeeAhead, later))
		c.wantOf(routeOf("early"), 0)
		c.wantOf(sentBy("early"), "9")
		c.wantOf(sentBy("c0"), "2gone")
	}
}

func TestAListThatLacksNoPayeeIsComplete(t *testing.T) {
	asList := strings.NewReplacer("{sequence: {fields: [amount, shop], limit: 3},", "{distinct: {of: shop, list: 3}, bucket: 1m,", "ask: card.sent,", "ask: card.sent, window: 1h,")
	c := newCluster(t, 1, codec.NewestRules, asList.Replace(payees))
	c.repair(codec.Period{From: noon, To: noon + minute}, c.erasePayee())
	for i := range 20 {
		c.wantOf(sentBy(fmt.Sprint("c", i)), "gone")
	}
}

func TestAFillBringsNoErasedPayeeIntoALongerKeyThatIsNewerThanTheErasure(t *testing.T) {
	withoutItems := strings.Replace(payees, "[amount, shop]", "[amount]", 1)
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(withoutItems, "  route:", "  # route:", 1))
	export := append(spansAround(noon+40*second), payeeAhead[0], payment{id: "own", time: noon + 50*second, card: "gone"})
	c.live(export...)
	c.eraseEverywhere("card", "gone")
	c.pass(hour)
	c.evolve(withoutItems)
	c.pass(2 * minute)
	export = append(export, payment{id: "later", time: c.now, card: "c0", device: "early", shop: "gone"})
	c.live(export[len(export)-1])
	c.pass(hour)
	c.live(elsewhere(c.now)...)
	c.must(c.fill(export, Fill{Objects: []string{"route.n"}, Since: time.UnixMilli(noon - day)}))
	if got := c.ask(routeOf("early")); got.Value != 1 {
		t.Errorf("got %d", got.Value)
	}
}

func TestFinishingAnErasureTakesAPayeesLongerKeyThatWasStampedAhead(t *testing.T) {
	for lives, isFinished := 1, false; !isFinished; lives++ {
		c := newCluster(t, 1, codec.NewestRules, payees)
		c.pass(30 * second)
		c.live(payment{id: "ahead", time: c.now + 40*second, card: "early", device: "early", shop: "gone"}) // in the next bucket
		c.lives = lives
		_, err := c.eraser().Erase(t.Context(), requestFor("card", 0, "gone"))
		c.lives, isFinished = 0, err == nil
		c.pass(hour)
		c.eraseEverywhere("card", "gone")
		c.wantNowhere("gone")
	}
}

func TestARepeatErasesAPayeeThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.live(payeeAhead...)
	b := c.backUp()
	first := c.eraseEverywhere("card", "gone").Results[0]
	c.pass(2 * minute)
	c.restore(b)
	c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time}}})
	c.wantNowhere("gone")
}

func TestARepeatTakesEventsThatWereStampedAheadFromTheShardsThatLostTheErasure(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(30 * second)
	for i := range 20 {
		c.live(payment{id: fmt.Sprint(i), time: c.now + 40*second, card: fmt.Sprint("c", i), shop: "gone"})
	}
	b := c.backUp()
	first := c.eraseEverywhere("shop", "gone").Results[0]
	c.pass(2 * minute)
	key, _ := c.codec.Key("shop", []string{"gone"})
	for shard := range c.copies {
		if shard != c.codec.ShardOfKey(key) {
			c.recoverFrom(shard, b.pages[shard])
		}
	}
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time}}})
	c.wantNowhere("gone")
}

func TestAFillRevivesNoKeyOfAnEventThatWasStampedAheadBeforeItsTypeWasAdded(t *testing.T) {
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
	c.wantNowhere("gone")
}

func TestAFillTakesAnErasedPayeeFromAnItemThatARecoveryBroughtBack(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	ahead := payeeAhead[0]
	for c.shardOf(ahead.card) == c.shardOf("gone") {
		ahead.card += "0"
	}
	c.live(ahead)
	b := c.backUp()
	c.eraseEverywhere("card", "gone")
	c.pass(2 * minute)
	c.recoverFrom(c.shardOf(ahead.card), b.pages[c.shardOf(ahead.card)])
	c.wantOf(sentBy(ahead.card), "9gone?")
	c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	c.pass(hour)
	c.must(c.fill([]payment{ahead}, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	c.wantOf(sentBy(ahead.card), "9?")
}

func TestAFillInARestoresGapKeepsALaterItemsPayee(t *testing.T) {
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, payees)}, true, false)
	began := s.now
	export := append(spansAround(began+10*second), payment{id: "own", time: began + 50*second, card: "gone"})
	s.live(export...)
	s.eraseEverywhere("card", "gone")
	s.pass(10 * second)
	export = append(export, payment{id: "later", time: s.now, card: "c0", device: "d0", shop: "gone", amount: 2})
	s.live(export[len(export)-1])
	for _, p := range export {
		s.appendRecord(0, jsonOf(p), s.now)
	}
	s.catchUp()
	s.pass(minute)
	s.restore(s.backUp())
	s.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	s.pass(hour)
	s.catchUp()
	s.wantOf(sentBy("c0"), "2gone?")
	s.must(s.cluster.fill(export, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	s.vouch("payments")
	s.catchUp()
	s.wantOf(sentBy("c0"), "2gone")
}
