package backfill

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// fewPayments has shops that count only payments of 1, so that other events reach only the other entities.
const fewPayments = `
fields: {card: string, device: string, shop: string, amount: int}
entities:
  shop: {key: shop, objects: {n: {counter: {}, where: {amount: 1}, keep: 24h, bucket: 1m}}}
  visit: {key: [card, shop], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}
  card: {key: card, objects: {short: {sequence: {fields: [amount, shop], limit: 3}, keep: 24h}}}
`

func visitOf(card string) api.Question {
	return api.Question{Entity: "visit", KeyParts: []string{card, "gone"}, Object: "n", Window: api.Day}
}

// erasureOf reads the state of the key "gone".
func (c *cluster) erasureOf(entity string) codec.ErasureState {
	key, _ := c.codec.Key(entity, []string{"gone"})
	answer, err := c.Query(c.t.Context(), c.codec.ShardOfKey(key), codec.Inspection{Kind: codec.InspectErasure, Key: key}.Query())
	c.must(err)
	state, err := codec.ParseErasureState(answer)
	c.must(err)
	return state
}

// eraseAround erases the shop. Between the drop of the shop and the search, it lets the cutoff pass and calls meanwhile.
func (c *cluster) eraseAround(meanwhile func()) erasure.Report {
	c.onSubmit = func() {
		if c.ask(shopCount).Value == 0 {
			c.onSubmit = nil
			c.pass(c.erasureOf("shop").Time + 1 - c.now)
			meanwhile()
		}
	}
	return c.eraseEverywhere("shop", "gone")
}

// elsewhere returns events of a time for every shard.
func elsewhere(time int64) (others []payment) {
	for i := range 40 {
		others = append(others, payment{id: fmt.Sprint("other", i), time: time, card: fmt.Sprint("other", i), shop: "other"})
	}
	return others
}

func TestTheEventsThatComeDuringTheSearchCountExactly(t *testing.T) {
	for _, pause := range []int64{0, 6 * minute} {
		c := newCluster(t, 1, codec.NewestRules, fewPayments)
		c.payAtGone(1)
		c.live(elsewhere(c.now + 30*second)...)
		c.live(payment{id: "idle", time: c.now + 20*second, card: "idle", shop: "gone", amount: 5}, payment{id: "ahead", time: c.now + 10*second, card: "c0", shop: "gone", amount: 3})
		report := c.eraseAround(func() {
			c.pass(pause)
			c.payAtGone(2)
			c.live(payment{id: "new", time: c.now, card: "new", shop: "gone"})
		})
		for card, want := range map[string]int{"c0": 1, "new": 1, "idle": 0} {
			c.wantOf(visitOf(card), want)
		}
		c.wantOf(lastItems, "2gone 3 1")
		c.wantOf(api.Question{Entity: "card", Key: "idle", Object: "short", Last: 3}, "5")
		if report.Incomplete != 0 {
			t.Errorf("got %+v", report)
		}
	}
}

// One copy may have swept the record, and another not.
func TestALongerKeyWhoseEventsHaveExpiredCountsAsNewDuringTheSearch(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, fewPayments)
	c.payAtGone(3)
	c.pass(25 * hour)
	c.live(payment{id: "recent", time: c.now, card: "c1", shop: "gone", amount: 1})
	c.eraseAround(func() { c.payAtGone(2) })
	c.wantOf(visitCount, 1)
}

func TestARepeatedErasureKeepsOutTheEventsThatWereStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	request, export := c.eraseAheadAndRestore()
	c.eraseBy(request)
	c.vouch()
	c.pass(20 * minute)
	c.repairCounted(codec.Period{From: noon - hour, To: noon + 15*minute}, export)
	c.wantNowhere("gone")
}

// eraseAheadAndRestore undoes an erasure of an event that was stamped ahead, and returns the request that repeats it.
func (c *cluster) eraseAheadAndRestore() (erasure.Request, []payment) {
	b := c.backUp()
	c.pass(second)
	ahead := payment{id: "ahead", time: c.now + 20*second, card: "c0", shop: "gone", amount: 1}
	c.live(ahead)
	first := c.eraseEverywhere("shop", "gone").Results[0]
	c.pass(2 * minute)
	c.restore(b)
	return erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time}}}, []payment{ahead}
}

func TestARetryAfterARestoreCannotReviveAnEventThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	request, export := c.eraseAheadAndRestore()
	c.eraseBy(request)
	c.live(export...)
	c.wantNowhere("gone")
}

func TestARepeatReachesLongerKeysThatTheBackupCopiedBeforeTheErasure(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(second)
	for i := range 20 {
		c.live(payment{id: fmt.Sprint(i), time: c.now, card: fmt.Sprint("c", i), shop: "gone"})
	}
	b := c.backUp()
	erasedAt := c.eraseEverywhere("shop", "gone").Results[0].Time
	key, _ := c.codec.Key("shop", []string{"gone"})
	shard := c.codec.ShardOfKey(key)
	b.pages[shard] = c.backUp().pages[shard]
	c.pass(2 * minute)
	c.restore(b)
	c.live(elsewhere(c.now)...)
	c.eraseBy(requestFor("shop", erasedAt, "gone"))
	c.wantNowhere("gone")
}

func TestARetryOfEventsThatWereStampedAheadLosesTheKeyAndALaterEventKeepsIt(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	ahead := []payment{
		{id: "a", time: noon + 10*second, card: "c1", shop: "gone", amount: 1}, {id: "b", time: noon + 20*second, card: "c0", shop: "gone", amount: 1},
	}
	c.live(append(elsewhere(noon+30*second), ahead...)...) // they reach only the shops
	c.evolve(mentions)
	for shard := range c.copies {
		c.failOver(shard)
		c.failOver(shard)
	}
	c.eraseEverywhere("shop", "gone")
	c.live(ahead...)
	c.wantNowhere("gone")
	c.live(payment{id: "later", time: c.now, card: "c0", shop: "gone", amount: 2})
	if visits, items := c.ask(visitCount), spell(c.ask(lastItems)); visits.Value != 1 || items != "2gone 1" {
		t.Errorf("got %d visits, and the items %q", visits.Value, items)
	}
}

func TestTheRetryOfAnEventBehindManyThatWereStampedAheadCannotBringAKeyBack(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	var ahead []payment
	for i := range codec.MaxAheadEvents + 1 {
		ahead = append(ahead, payment{id: fmt.Sprint(i), time: noon + 20*second, card: "c0", shop: "gone", amount: 1})
	}
	c.live(ahead...) // they reach only the shop
	c.evolve(mentions)
	c.eraseEverywhere("shop", "gone")
	c.live(ahead[:codec.MaxAheadEvents]...)
	c.wantNowhere("gone")
	c.live(ahead[codec.MaxAheadEvents])
	c.wantNowhere("gone")
}

// restoreEventAhead undoes an erasure by a backup that has an event which was stamped ahead.
func restoreEventAhead(t *testing.T) (*cluster, erasure.Result) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(30 * second)
	c.live(payment{id: "ahead", time: c.now + 40*second, card: "c0", shop: "gone", amount: 1}) // in the next bucket
	b := c.backUp()
	first := c.eraseEverywhere("shop", "gone").Results[0]
	c.pass(2 * minute)
	c.restore(b)
	return c, first
}

func TestARepeatErasesTheBackupsEventsThatWereStampedAhead(t *testing.T) {
	c, first := restoreEventAhead(t)
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time}}})
	c.wantNowhere("gone")
}

func TestARepairKeepsALaterEventBesideOneThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	export := []payment{{id: "ahead", time: noon + 50*second, card: "c0", shop: "gone", amount: 1}}
	c.live(export[0])
	c.eraseEverywhere("shop", "gone")
	export = append(export, c.payAtGone(2))
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOf(shopCount, 1)
	c.wantOf(visitCount, 1)
	c.wantOf(lastItems, "2gone 1")
}

// spansAround returns other entities' events, which give every shard's ledger a span around a time.
func spansAround(time int64) (payments []payment) {
	for i := range 40 {
		for _, at := range []int64{time - 5*second, time + 5*second} {
			payments = append(payments, payment{id: fmt.Sprint(i, "-", at), time: at, card: fmt.Sprint("other", i), shop: fmt.Sprint("s", i)})
		}
	}
	return payments
}

// The event has reached only the shop. Its retry lands before each of the erasure's commands in turn.
func TestARetryDuringAnErasureCannotBringBackAnEventThatWasStampedAhead(t *testing.T) {
	for before, isRetried := 0, true; isRetried; before++ {
		c := newCluster(t, 1, codec.NewestRules, onlyShops)
		ahead := payment{id: "ahead", time: noon + 20*second, card: "c0", shop: "gone", amount: 1}
		c.live(ahead)
		c.evolve(mentions)
		isRetried = false
		commands := 0
		c.onSubmit = func() {
			if commands == before {
				c.pass(1)
				c.live(ahead)
				c.pass(1)
				isRetried = true
			}
			commands++
		}
		c.eraseEverywhere("shop", "gone")
		c.wantNowhere("gone")
		if t.Failed() {
			t.Fatalf("the retry came before command %d", before)
		}
	}
}
