package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/knownbug"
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
// payments to it from each of 20 cards, within the erasure's reach. It returns all the events once their IDs are forgotten.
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

func TestAnItemIsFlaggedIfItLosesAPayeeThatMayBeOfALaterEvent(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	period := codec.Period{From: noon, To: noon + minute}
	export := append(c.erasePayee(), payment{id: "missed", time: noon + 10*second, card: "missed", device: "missed", shop: "gone", amount: 7})
	for range 2 {
		c.repair(period, export)
		c.wantOf(sentBy("missed"), "7?")
		c.wantOf(routeOf("missed"), "0?")
	}
	c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
	c.repair(period, export)
	c.wantOf(sentBy("missed"), "7")
	c.wantOf(routeOf("missed"), 0)
}

var payeeAhead = []payment{{id: "ahead", time: noon + 40*second, card: "early", device: "early", shop: "gone", amount: 9}}

func TestARepairLeavesNoTraceOfAPayeeThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.live(payeeAhead...)
	c.eraseEverywhere("card", "gone")
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, payeeAhead)
	c.wantOf(routeOf("early"), 0)
	c.wantNowhere("gone")
}

func TestARepairCannotBringBackAPayeeThatWasStampedAhead(t *testing.T) {
	for erasures := 1; erasures <= 2; erasures++ {
		c := newCluster(t, 1, codec.NewestRules, payees)
		c.live(payeeAhead...)
		for range erasures {
			c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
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

func TestKnownAListThatLacksNoPayeeIsComplete(t *testing.T) {
	asList := strings.NewReplacer("{sequence: {fields: [amount, shop], limit: 3},", "{distinct: {of: shop, list: 3}, bucket: 1m,", "ask: card.sent,", "ask: card.sent, window: 1h,")
	c := newCluster(t, 1, codec.NewestRules, asList.Replace(payees))
	c.repair(codec.Period{From: noon, To: noon + minute}, c.erasePayee())
	c.t = knownbug.Open(t, "a-job-takes-a-payees-later-events")
	for i := range 20 {
		c.wantOf(sentBy(fmt.Sprint("c", i)), "gone")
	}
}

func TestAJobKeepsOrFlagsLaterItemsWithTheTimeOfAnErasedPayee(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.live(payeeAhead...)
	c.eraseEverywhere("card", "gone")
	c.pass(40 * second)
	export := []payment{payeeAhead[0], {id: "later", time: c.now, card: "c0", device: "d0", shop: "gone", amount: 2}}
	c.live(export[1])
	c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	c.pass(hour)
	c.must(c.fill(export, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	c.wantOf(sentBy("c0"), "2gone")
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	if got := c.ask(sentBy("c0")); got.Complete && spell(got) != "2gone" {
		t.Errorf("got %q, complete", spell(got))
	}
	c.wantOf(routeOf("d0"), 1)
	if got := spell(c.ask(sentBy("early"))); strings.Contains(got, "gone") {
		t.Errorf("the erased item is %q", got)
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

func TestKnownARepeatErasesAPayeeThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.live(payeeAhead...)
	b := c.backUp()
	first := c.eraseEverywhere("card", "gone").Results[0]
	c.pass(2 * minute)
	c.restore(b)
	c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	c.t = knownbug.Open(t, "an-erased-key-comes-back")
	c.wantNowhere("gone")
}

func TestALongerKeyIsFlaggedThoughItsShardHasTheItemOfTheEventThatIsKeptOut(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	export := append(spansAround(noon+10*second), payment{id: "ahead", time: noon + 50*second, card: "early", shop: "gone"})
	c.live(export...)
	c.eraseEverywhere("shop", "gone")
	for i := range 20 {
		export = append(export, payment{id: fmt.Sprint(i), time: noon + 10*second, card: fmt.Sprint("c", i), shop: "gone"})
	}
	c.pass(hour)
	c.live(elsewhere(c.now)...)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	for i := range 20 {
		c.wantOf(visitOf(fmt.Sprint("c", i)), "0?")
	}
}

func (c *cluster) wantNoVisit(card string) {
	c.t.Helper()
	if got := c.ask(visitOf(card)); got.Value != 0 {
		c.t.Errorf("the erased event of %s still counts: %+v", card, got)
	}
}

func TestFinishingAnErasureTakesEventsThatWereStampedAheadAndKeepsLaterOnes(t *testing.T) {
	for lives, isFinished := 1, false; !isFinished; lives++ { // the first run is killed after each of its commands
		c := newCluster(t, 1, codec.NewestRules, mentions)
		c.pass(30 * second)
		c.live(payment{id: "ahead", time: c.now + 40*second, card: "c1", shop: "gone", amount: 1}) // in the next bucket
		c.lives = lives
		_, err := c.eraser().Erase(t.Context(), requestFor("shop", 0, "gone"))
		c.lives, isFinished = 0, err == nil
		if key, _ := c.codec.Key("shop", []string{"gone"}); c.erasureOf(key).Time == 0 {
			continue
		}
		c.payAtGone(2)
		c.pass(hour)
		c.eraseEverywhere("shop", "gone")
		c.wantOf(shopCount, 1)
		c.wantOf(visitCount, 1)
		c.wantOf(lastItems, "2gone")
		c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "short", Last: 3}, "1")
		c.wantNoVisit("c1")
		c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
		c.wantOf(visitOf("c1"), 0)
		if t.Failed() {
			t.Fatalf("the first run was killed after %d commands", lives)
		}
	}
}

// eraseAmidFastClocks erases the shop while others have events that are stamped ahead, and is killed just after the drop.
func (c *cluster) eraseAmidFastClocks(others int, own payment) {
	for i := range others {
		c.live(payment{id: fmt.Sprint("other", i), time: c.now + 50*second, shop: fmt.Sprint("s", i)})
	}
	c.live(own)
	key, _ := c.codec.Key("shop", []string{"gone"})
	for lives := 1; c.erasureOf(key).Time == 0; lives++ {
		c.lives = lives
		if _, err := c.eraser().Erase(c.t.Context(), requestFor("shop", 0, "gone")); err == nil {
			c.t.Fatal("the erasure wasn't interrupted")
		}
		c.lives = 0
	}
	if state := c.erasureOf(key); state.Reach <= state.Time {
		c.t.Fatal("the erasure has no reach")
	}
}

func TestOtherEntitiesFastClocksTakeNoLaterEventFromALongerKeyInARerun(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(50 * second)
	c.eraseAmidFastClocks(2500, payment{id: "earlier", time: c.now - minute, card: "c0", shop: "gone", amount: 1})
	c.pass(20 * second) // into the next bucket
	c.payAtGone(2)
	c.eraseEverywhere("shop", "gone")
	if got := c.ask(visitCount); got.Value != 1 {
		t.Errorf("got %+v", got)
	}
	c.wantOf(lastItems, "2gone 1")
}

func TestKnownARerunErasesAnEventBehindManyThatWereStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(50 * second)
	c.eraseAmidFastClocks(4*codec.MaxAheadEvents, payment{id: "ahead", time: c.now + 40*second, card: "c0", shop: "gone", amount: 1})
	c.eraseEverywhere("shop", "gone")
	c.t = knownbug.Open(t, "an-erased-key-comes-back")
	c.wantNowhere("gone")
}

func (c *cluster) erasureOf(key []byte) codec.ErasureState {
	answer, err := c.Query(c.t.Context(), c.codec.ShardOfKey(key), codec.Inspection{Kind: codec.InspectErasure, Key: key}.Query())
	c.must(err)
	state, err := codec.ParseErasureState(answer)
	c.must(err)
	return state
}

func TestALongerKeyThatGetsAnEventDuringTheSearchLosesOneThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(30 * second)
	c.live(payment{id: "now", time: c.now, card: "c0", shop: "gone"}, payment{id: "ahead", time: c.now + 40*second, card: "c0", shop: "gone"})
	c.eraseAround(func() { c.payAtGone(2) })
	c.pass(2 * minute)
	c.wantOf(visitCount, "0?")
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
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	c.wantNowhere("gone")
}

func TestARepeatKeepsTheLaterEventsOfAnErasureThatTheBackupHas(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.live(payment{id: "ahead", time: c.now + 40*second, card: "c1", shop: "gone"})
	first := c.eraseEverywhere("shop", "gone").Results[0]
	c.payAtGone(2)
	c.pass(hour)
	c.live(elsewhere(c.now)...)
	c.restore(c.backUp())
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	if visits, items := c.ask(visitCount), c.ask(lastItems); visits.Value != 1 || !strings.HasPrefix(spell(items), "2gone") {
		t.Errorf("got %d visits, and the items %q", visits.Value, spell(items))
	}
}
