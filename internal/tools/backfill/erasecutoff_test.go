package backfill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// dailyMentions has buckets that span every cutoff of a test.
var dailyMentions = strings.ReplaceAll(mentions, "bucket: 1m", "bucket: 24h")

// eachInterruption kills an erasure after each of its commands in turn, and at last lets it end. It runs a test after each.
func eachInterruption(t *testing.T, prepare func(*testing.T) *cluster, request erasure.Request, test func(*cluster)) {
	for lives, isFinished := 2, false; !isFinished && !t.Failed(); lives++ {
		t.Run(fmt.Sprint(lives), func(t *testing.T) {
			c := prepare(t)
			c.lives = lives
			_, err := c.eraser().Erase(t.Context(), request)
			c.lives, isFinished = 0, err == nil
			test(c)
		})
	}
}

// withPaymentAhead has one payment at the shop, which is stamped ahead.
func withPaymentAhead(t *testing.T) *cluster {
	c := newCluster(t, 1, codec.NewestRules, dailyMentions)
	c.live(payment{id: "ahead", time: noon + 40*second, card: "c0", shop: "gone", amount: 1})
	return c
}

func TestARerunFinishesAnErasureAndKeepsLaterEvents(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"at once":            func(c *cluster) { c.pass(minute) },
		"off the blocklists": func(c *cluster) { c.pass(hour); c.fillBlocklists(); c.pass(hour) },
	} {
		t.Run(name, func(t *testing.T) {
			eachInterruption(t, withPaymentAhead, requestFor("shop", 0, "gone"), func(c *cluster) {
				first := c.erasureOf("shop")
				meanwhile(c)
				for shard := range c.copies {
					c.failOver(shard)
					c.failOver(shard)
				}
				c.payAtGone(2)
				report := c.eraseEverywhere("shop", "gone")
				got := report.Results[0]
				if first.Begun { // it had no cutoff yet, so the rerun gives it one
					c.wantOf(shopCount, 0)
					c.wantOf(visitCount, 0)
					c.wantNowhere("gone")
				} else {
					c.wantOnlySecondPayment()
				}
				if got.HasLater == first.Begun || got.Earlier == first.Begun || (got.Time == first.Time) == first.Begun || !got.Matched || report.Incomplete > 0 {
					c.t.Errorf("got %+v after %+v", report, first)
				}
			})
		})
	}
}

func TestARerunFinishesASecondRequest(t *testing.T) {
	prepare := func(t *testing.T) *cluster {
		c := withPaymentAhead(t)
		c.eraseEverywhere("shop", "gone")
		c.payAtGone(2)
		return c
	}
	eachInterruption(t, prepare, requestNow("shop", "gone"), func(c *cluster) {
		c.eraseEverywhere("shop", "gone")
		c.wantOf(visitCount, 0)
		c.wantNowhere("gone")
	})
}

// The first run is killed once a shard has accepted its third proposal, whose lead is longer than that of a first one.
func TestARerunsCutoffIsPastEveryEarlierProposal(t *testing.T) {
	c := withPaymentAhead(t)
	last := len(c.copies) - 1
	other := payment{card: "other"}
	for c.shardOf(other.card) != last {
		other.card += "0"
	}
	refusals := int64(0)
	c.onSubmit = func() {
		if c.submitting == last && c.erasureOf("shop").Begun {
			refusals++
			other.id, other.time = fmt.Sprint(refusals), noon+(40+refusals)*second
			c.live(other)
			if refusals == 2 {
				c.onSubmit, c.lives = nil, 3
			}
		}
	}
	if _, err := c.eraser().Erase(t.Context(), requestNow("shop", "gone")); !errors.Is(err, errKilled) {
		t.Fatalf("got %v", err)
	}
	c.lives = 0
	c.wantSavedEverywhere("gone", c.eraseEverywhere("shop", "gone").Results[0].Time+1)
}

func TestAnEventThatIsStampedAheadAndComesDuringAnErasureGoesEverywhereOrNowhere(t *testing.T) {
	counted := map[bool]int{}
	for before, hasCome := 0, true; hasCome; before++ {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		c.payAtGone(1)
		ahead, commands := payment{id: "ahead", time: noon + 20*second, card: "c0", shop: "gone", amount: 2}, 0
		c.onSubmit = func() {
			if commands++; commands == before+1 {
				c.live(ahead)
			}
		}
		counts := c.eraseEverywhere("shop", "gone").Results[0].Time < ahead.time
		if hasCome = commands > before; hasCome && counts {
			c.wantOnlySecondPayment()
		} else {
			c.wantOf(shopCount, 0)
			c.wantOf(visitCount, 0)
			c.wantNowhere("gone")
		}
		counted[counts]++
	}
	if counted[true] < 2 || counted[false] < 2 {
		t.Errorf("the event must fall on both sides of the cutoff: %v", counted)
	}
}

func TestAnErasureOvertakesASenderWhoseClockIsFast(t *testing.T) {
	c := withPaymentAhead(t)
	c.onSubmit = func() { // each command takes longer than the first lead
		c.pass(2 * firstLead)
		c.live(payment{id: fmt.Sprint(c.now), time: c.now + minute, card: fmt.Sprint("other", c.now), shop: "other"})
	}
	if got := c.eraseEverywhere("shop", "gone").Results[0]; got.Time > noon+70*second || got.Time >= c.now {
		t.Errorf("the cutoff is %d ms after the start, and the call took %d", got.Time-noon, c.now-noon)
	}
	c.wantNowhere("gone")
}

func TestAnErasureThatEndsBeforeItsCutoffSaysSo(t *testing.T) {
	c := withPaymentAhead(t)
	eraser := c.eraser()
	eraser.Sleep = func(context.Context, time.Duration) bool { return false }
	if _, err := eraser.Erase(t.Context(), requestNow("shop", "gone")); err == nil || !strings.Contains(err.Error(), "done, as of 2027-01-05T12:00:40.100Z") {
		t.Errorf("got %v", err)
	}
	c.wantNowhere("gone")
}

func TestAnErasureThatCannotWaitForRoomChangesNothing(t *testing.T) {
	c := withPaymentAhead(t)
	c.fillBlocklists()
	eraser, commands := c.eraser(), c.index
	eraser.WaitsForRoom = false
	if _, err := eraser.Erase(t.Context(), requestNow("shop", "gone")); !errors.Is(err, codec.BlocklistFull.Err()) || c.index != commands {
		t.Errorf("got %v after %d commands", err, c.index-commands)
	}
}

func TestAbandonedErasuresHoldUpNoOther(t *testing.T) {
	t.Parallel()
	slowtest.SkipUnlessRace(t)
	c := withPaymentAhead(t)
	shop := c.codec.Schema().Entity("shop")
	for round := range uint64(4) {
		abandoned := codec.Cutoff{Blocking: codec.Blocking{Version: c.codec.Schema().Version, Reference: codec.Reference{Entity: shop.ID, Fields: shop.Key}}}
		for hash := range uint64(codec.MaxBlocked) {
			abandoned.Add(codec.AllEvents, round<<32|hash, c.now+minute)
		}
		c.everywhere(abandoned.Command())
		c.failOver(0)
		c.pass(7 * minute)
	}
	c.eraseAround(func() { c.payAtGone(2) })
	c.wantOnlySecondPayment()
}

func TestAnErasureFailsIfAShardIsRecoveredAfterItsSearch(t *testing.T) {
	c := withPaymentAhead(t)
	key, _ := c.codec.Key("visit", visitCount.KeyParts)
	shard := c.codec.ShardOfKey(key)
	var old backup
	c.onSubmit = func() {
		if c.ask(visitCount).Value == 1 {
			old = c.backUp()
			return
		}
		c.onSubmit = nil
		c.recoverFrom(shard, old.pages[shard])
	}
	report, err := c.eraser().Erase(t.Context(), requestNow("shop", "gone"))
	if err == nil {
		t.Fatal("the erasure has succeeded, and the longer key is back")
	}
	c.pass(minute)
	c.eraseBy(requestFor("shop", report.Results[0].Time, "gone"))
	c.wantNowhere("gone")
}

func TestARepeatKeepsTheLaterEventsOfAnErasureThatTheBackupHas(t *testing.T) {
	for _, age := range []int64{second, hour} {
		c := withPaymentAhead(t)
		first := c.eraseEverywhere("shop", "gone").Results[0]
		c.payAtGone(2)
		c.live(payment{id: "new", time: c.now, card: "new", shop: "gone"})
		c.pass(age)
		c.restore(c.backUp())
		c.pass(hour)
		c.eraseBy(requestNow("shop", "another"))
		report := c.eraseBy(requestFor("shop", first.Time, "gone"))
		if old, added, items := c.ask(visitCount), c.ask(visitOf("new")), spell(c.ask(lastItems)); old.Value != 1 || added.Value != 1 || items != "2gone 1" || report.Incomplete > 0 {
			t.Errorf("got %d and %d visits, the items %q, and %+v", old.Value, added.Value, items, report)
		}
	}
}

func TestErasingAgainCompletesALongerKeyThatARepeatHadFlagged(t *testing.T) {
	t.Parallel()
	prepare := func(t *testing.T) *cluster {
		c := newCluster(t, 1, codec.NewestRules, mentions)
		first := c.payAtGone(1)
		c.payAtGone(2)
		c.eraseBy(requestFor("shop", first.time, "gone"))
		c.wantOf(visitCount, "0?") // it has a doubt, and no record
		return c
	}
	eachInterruption(t, prepare, requestNow("shop", "gone"), func(c *cluster) {
		if !c.erasureOf("shop").Finished || c.erasureOf("shop").Begun {
			c.wantOf(visitCount, "0?")
		}
		c.eraseEverywhere("shop", "gone")
		c.wantOf(visitCount, 0)
		c.payAtGone(3)
		c.pass(6 * minute)
		c.fillBlocklists()
		c.wantOf(visitCount, 1)
	})
}

// Each job has events of the cutoff's very millisecond and of the next, which no shard has seen, and the erasure may be unfinished.
func TestAJobDividesEventsExactlyAtTheCutoff(t *testing.T) {
	const pair = "  pair: {key: [card, device], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}\nchecks:"
	saved := append(spansAround(noon+10*second), payeeAhead[0], payment{id: "own", time: noon + 50*second, card: "gone"})
	prepare := func(t *testing.T) *cluster {
		c := newCluster(t, 1, codec.NewestRules, strings.Replace(payees, "checks:", pair, 1))
		c.live(saved...)
		return c
	}
	for name, job := range map[string]func(*cluster, []payment){
		"import": func(c *cluster, missed []payment) { c.load(missed, Import{Disjoint: true}) },
		"repair": func(c *cluster, missed []payment) {
			c.repair(codec.Period{From: noon, To: noon + 2*minute}, append(missed, saved...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachInterruption(t, prepare, requestFor("card", 0, "gone"), func(c *cluster) {
				if c.erasureOf("card").Begun {
					c.eraseEverywhere("card", "gone")
				}
				var missed []payment
				for n := range int64(2) {
					at := c.erasureOf("card").Time + n
					missed = append(missed, payment{id: fmt.Sprint("to", n), time: at, card: "c0", device: "d0", shop: "gone", amount: n + 1},
						payment{id: fmt.Sprint("from", n), time: at, card: "gone", device: "d0", shop: "other", amount: n + 1})
				}
				c.pass(hour)
				job(c, missed)
				for range 2 { // before and after the erasure is finished
					c.wantOf(sentBy("c0"), "2gone 1")
					c.wantOf(sentBy("gone"), "2other")
					c.wantOf(routeOf("d0"), 1)
					c.wantOf(api.Question{Entity: "pair", KeyParts: []string{"gone", "d0"}, Object: "n", Window: api.Day}, 1)
					c.eraseEverywhere("card", "gone")
				}
				c.wantOf(sentBy("early"), "9")
				c.wantOf(routeOf("early"), 0)
			})
		})
	}
}

func TestARemovedChecksFieldKeepsAKeyThatWasErasedAfterwards(t *testing.T) {
	t.Parallel()
	withoutCheck, _, _ := strings.Cut(payees, "checks:")
	c := newCluster(t, 1, codec.NewestRules, payees)
	export := []payment{{id: "1", time: noon, card: "c0", device: "d", shop: "gone", amount: 1}, {id: "2", time: noon + second, card: "c0", device: "d", shop: "gone", amount: 2}}
	c.live(export[0])
	c.eraseEverywhere("card", "gone")
	c.evolve(withoutCheck)
	c.live(export[1]) // this shop is no card
	c.eraseBy(requestNow("card", "gone"))
	c.pass(20 * minute)
	c.fillBlocklists()
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOf(sentBy("c0"), "2gone 1")
	c.wantOf(routeOf("d"), 1)
}

func TestANewStreamCannotBringBackAKeyThatLeftTheBlocklists(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	old := payment{id: "old", time: noon, card: "c0", shop: "gone", amount: 1}
	c.eraseLongAgo("shop", "gone")
	s := &stream{world: &world{cluster: c}, settings: consume.Settings{Name: "new", HeldIDs: 1000, Disjoint: true}, mayLose: true, deadLettered: map[string]bool{}}
	s.appendRecord(0, jsonOf(old), old.time)
	_, err := consume.Shards{Cluster: c, AtOnce: 1}.Register(t.Context(), s.describe, &s.settings)
	if err == nil || !strings.Contains(err.Error(), "Give --start 2027-01-05T12:05:01Z") {
		t.Fatalf("got %v", err)
	}

	// A record that the consumer couldn't foresee is rejected by the shards.
	s.logs[0] = partitionLog{}
	s.appendRecord(0, jsonOf(payment{id: "new", time: c.now, card: "c0", shop: "stays", amount: 2}), c.now)
	s.appendRecord(0, jsonOf(old), old.time)
	s.catchUp()
	if items := spell(c.ask(lastItems)); items != "2stays" || !s.deadLettered[jsonOf(old)] {
		t.Errorf("the items are %q, and the dead letters %v", items, s.deadLettered)
	}
	c.wantNowhere("gone")
}

func TestAnErasureTakesTheKeyFromItemsOfAClockThatWasSetBack(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(hour)
	c.payAtGone(1)
	c.now = noon
	c.everywhere(codec.Rewind())
	c.eraseEverywhere("shop", "gone")
	c.wantNowhere("gone")
}
