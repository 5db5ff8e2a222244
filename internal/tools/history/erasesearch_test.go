package history

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/tools/consume"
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

// eraseAround erases the shop, and calls meanwhile between the drop of the shop and the search.
func (c *cluster) eraseAround(meanwhile func()) erasure.Report {
	c.onSubmit = func() {
		if c.ask(shopCount).Value == 0 {
			c.onSubmit = nil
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

func TestAnotherEntitysFastClockTakesNoKeyFromALaterItem(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, fewPayments)
	c.payAtGone(1)
	c.live(elsewhere(c.now + 30*second)...)
	c.live(payment{id: "ahead", time: c.now + 30*second, card: "c1", shop: "gone", amount: 5})
	c.eraseAround(func() { c.payAtGone(2) })
	c.wantOf(lastItems, "2gone 1")
	c.wantOf(api.Question{Entity: "card", Key: "c1", Object: "short", Last: 3}, "5")
	c.wantOf(visitOf("c1"), 0)
}

func TestALongerKeyKeepsOrFlagsTheEventsThatComeDuringTheSearch(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, fewPayments)
	export := []payment{c.payAtGone(1), {id: "idle", time: c.now, card: "idle", shop: "gone"}}
	c.live(export[1])
	report := c.eraseAround(func() {
		export = append(export, c.payAtGone(2))
		export = append(export, payment{id: "new", time: c.now, card: "new", shop: "gone"})
		c.live(export[3])
		c.live(elsewhere(c.now)...)
	})
	c.wantOf(visitOf("new"), 1)
	c.wantOf(visitOf("idle"), 0)
	if got := c.ask(visitCount); got.Complete || report.Incomplete != 1 {
		t.Errorf("a bucket with both kinds of event has %+v, and %d are reported", got, report.Incomplete)
	}
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon, To: noon + minute}, append(export, elsewhere(export[3].time)...))
	for card, want := range map[string]int{"c0": 1, "new": 1, "idle": 0} {
		c.wantOf(visitOf(card), want)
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

func TestASearchThatOutlastsTheWatchKeepsLaterEvents(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, fewPayments)
	c.payAtGone(1)
	c.eraseAround(func() {
		c.pass(6 * minute)
		c.payAtGone(2)
	})
	if got := c.ask(visitCount); got.Value != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestARepeatedErasureKeepsOutTheEventsThatWereStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	request, export := c.eraseAheadAndRestore()
	c.eraseBy(request)
	c.vouch()
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon - hour, To: noon + 15*minute}, export)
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
	return erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}}, []payment{ahead}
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

func TestFinishingAnErasureThatHadBlockedItsKeyKeepsALongerKeysLaterEvents(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(second)
	c.live(payment{id: "earlier", time: c.now, card: "c1", shop: "gone"})
	c.onSubmit = func() {
		if c.ask(shopCount).Value == 0 {
			c.onSubmit, c.lives = nil, 2
		}
	}
	eraser := erasure.Eraser{Cluster: c, Serial: true}
	if _, err := eraser.Erase(t.Context(), erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}}}}); err == nil {
		t.Fatal("the erasure wasn't interrupted")
	}
	c.lives = 0
	c.payAtGone(2)
	c.pass(hour)
	if report := c.eraseEverywhere("shop", "gone"); !report.Results[0].Earlier {
		t.Fatalf("got %+v", report)
	}
	c.wantOf(visitCount, 1)
	if got := c.ask(visitOf("c1")); got.Value != 0 {
		t.Errorf("the earlier event still counts: %+v", got)
	}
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
	c.live(payment{id: "later", time: ahead[1].time, card: "c0", shop: "gone", amount: 2})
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
	c.t = knownbug.Open(t, "an-erased-key-comes-back")
	c.wantNowhere("gone")
}

func TestARepeatFlagsALongerKeyWhoseEventWithinTheReachItKeepsOut(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	request, export := c.eraseAheadAndRestore()
	c.eraseBy(request)
	c.vouch()
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon - hour, To: noon + 15*minute}, append(export, payment{id: "later", time: noon + 10*second, card: "c1", shop: "gone"}))
	c.wantOf(visitOf("c1"), "0?")
	c.wantOf(visitOf("c2"), 0)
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
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	c.wantNowhere("gone")
}

func TestFinishingAnErasureKeepsALongerKeyThatHasOnlyLaterEvents(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(second)
	shard, command, _ := c.codec.Erase("shop", "gone") // as an earlier release's API does, which blocks nothing
	c.apply(shard, command)
	later := c.payAtGone(2)
	report, got := c.eraseEverywhere("shop", "gone"), c.ask(visitCount)
	if bug := knownbug.Open(t, "finishing-an-erasure-drops-a-longer-keys-later-events"); got.Value != 1 {
		bug.Errorf("got %+v", got)
		if got.Complete || report.Incomplete != 1 {
			t.Errorf("the loss is silent: got %+v, and %d are reported", got, report.Incomplete)
		}
	}
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon, To: noon + minute}, []payment{later})
	c.wantOf(visitCount, 1)
}

func TestALaterItemKeepsItsKeyBesideAnItemThatWasStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, fewPayments)
	c.live(payment{id: "ahead", time: c.now + 30*second, card: "c0", shop: "gone", amount: 1})
	c.eraseAround(func() { c.payAtGone(2) })
	c.wantOf(lastItems, "1 2gone")
}

func TestALaterItemKeepsItsKeyBetweenItemsThatWereStampedAhead(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, fewPayments)
	for _, ahead := range []int64{10, 20, 30} {
		c.live(payment{id: fmt.Sprint(ahead), time: c.now + ahead*second, card: "c0", shop: "gone", amount: 1})
	}
	c.eraseAround(func() { c.live(payment{id: "later", time: c.now + 25*second, card: "c0", shop: "gone", amount: 2}) })
	c.wantOf(lastItems, "1 2gone 1")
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
	c.wantOf(lastItems, "1 2gone")
}

func TestANewStreamCannotBringBackAKeyThatLeftTheBlocklists(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	old := payment{id: "old", time: noon - hour, card: "c0", shop: "gone", amount: 1}
	c.eraseLongAgo("shop", "gone")
	s := &stream{world: &world{cluster: c}, topicID: 9, settings: consume.Settings{Name: "new", HeldIDs: 1000, Disjoint: true}}
	s.appendRecord(0, jsonOf(old), old.time)
	reader := s.start()
	s.must(s.read(reader, 0, 1))
	s.flushAll(reader)
	if items := spell(c.ask(lastItems)); items == "" {
		t.Fatal("the stream has brought nothing")
	}
	c.t = knownbug.Open(t, "an-erased-key-comes-back")
	c.wantNowhere("gone")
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

func TestAnImportFlagsALongerKeyWhoseEventWithinARepeatsReachItKeepsOut(t *testing.T) {
	erasedAt := noon - 3*hour
	c := newCluster(t, 1, codec.NewestRules, mentions)
	earlier := append(spansAround(erasedAt+10*second), payment{id: "earlier", time: erasedAt - minute, card: "c0", shop: "gone"})
	c.load(earlier, Import{})
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}, AsOf: erasedAt, Reach: erasedAt + 30*second}}})
	later := []payment{{id: "later", time: erasedAt + 10*second, card: "c1", shop: "gone"}}
	for range 2 {
		c.load(later, Import{Disjoint: true})
		c.wantOf(visitOf("c1"), "0?")
		c.wantOf(visitOf("c2"), 0)
	}
}

func TestASecondRepeatAddsTheReachThatTheFirstLacked(t *testing.T) {
	for _, retriedBetween := range []bool{false, true} {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		request, export := c.eraseAheadAndRestore()
		c.eraseBy(requestFor("shop", request.Keys[0].AsOf, "gone"))
		if retriedBetween {
			c.live(export...)
		}
		if got := c.eraseBy(request).Results[0]; got.Reach != request.Keys[0].Reach {
			t.Errorf("got %+v", got)
		}
		c.live(export...)
		c.wantNowhere("gone")

		c.pass(2 * minute)
		c.payAtGone(2)
		if got := c.eraseBy(request).Results[0]; !got.Earlier || !got.HasLater {
			t.Errorf("a third repeat got %+v", got)
		}
	}
}

func TestASecondRepeatsReachErasesALongerKeyThatTheFirstHadKept(t *testing.T) {
	c, first := restoreEventAhead(t)
	c.eraseBy(requestFor("shop", first.Time, "gone"))
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	c.wantNowhere("gone")
}

func TestAnImportFlagsAnEntityWhoseEventAfterItsErasureItKeepsOut(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, onlyShops)
	erasedAt := noon - 3*hour
	earlier := spansAround(erasedAt + 10*second)
	c.load(earlier, Import{})
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}, AsOf: erasedAt, Reach: erasedAt + 30*second}}})
	c.repair(codec.Period{From: erasedAt - hour, To: erasedAt + hour}, earlier)
	c.wantOf(shopCount, 0)
	for range 2 {
		c.load([]payment{{id: "later", time: erasedAt + 10*second, card: "c1", shop: "gone"}}, Import{Disjoint: true})
		c.wantOf(shopCount, "0?")
	}
}

func TestErasingAgainCompletesALongerKeyThatARepeatHadFlagged(t *testing.T) {
	eraseAgain := func() (*cluster, []payment) {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		request, export := c.eraseAheadAndRestore()
		c.eraseBy(request)
		c.vouch()
		c.pass(20 * minute)
		c.repair(codec.Period{From: noon - hour, To: noon + 15*minute}, export)
		c.wantOf(visitOf("c0"), "0?")
		c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
		c.wantOf(shopCount, 0)
		return c, export
	}
	c, export := eraseAgain()
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOf(visitOf("c0"), 0)

	c, _ = eraseAgain()
	c.wantOf(visitOf("c0"), 0)
	c.payAtGone(2)
	c.wantOf(visitOf("c0"), 1)

	c.pass(6 * minute)
	c.fillBlocklists()
	c.t = knownbug.Open(t, "erasing-again-leaves-a-longer-key-flagged")
	c.wantOf(visitOf("c0"), 1)
}

func TestAnInterruptedSecondErasureLeavesALongerKeyFlaggedOrErased(t *testing.T) {
	for lives, isFinished := 1, false; !isFinished; lives++ {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		request, export := c.eraseAheadAndRestore()
		c.eraseBy(request)
		c.vouch()
		c.pass(20 * minute)
		c.repair(codec.Period{From: noon - hour, To: noon + 15*minute}, export)
		c.payAtGone(2)
		c.pass(2 * minute)
		c.lives = lives
		_, err := c.eraser().Erase(t.Context(), erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
		c.lives, isFinished = 0, err == nil
		if got := c.ask(visitCount); got.Complete && got.Value != 0 {
			t.Errorf("after %d commands: got %+v", lives, got)
		}
	}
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

func TestKnownAnEventThatIsStampedAheadAndComesDuringAnErasureGoesEverywhereOrNowhere(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.onSubmit = func() {
		c.onSubmit = nil
		c.live(payment{id: "ahead", time: noon + 20*second, card: "c0", shop: "gone", amount: 1})
	}
	c.eraseEverywhere("shop", "gone")
	c.wantOf(shopCount, 0)
	c.t = knownbug.Open(t, "an-erased-key-comes-back")
	c.wantNowhere("gone")
}
