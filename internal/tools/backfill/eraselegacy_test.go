package backfill

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These tests are of erasures from before RulesV5, which may have a reach.

const allSteps = math.MaxInt

// eraseUnderV4 takes the first steps of an erasure as RulesV4 made it, and reports whether those were all. The second drops the entity.
// It searches only the field shop.
func (c *cluster) eraseUnderV4(entity string, count int) (isFinished bool) {
	erased, shop, version := c.codec.Schema().Entity(entity), c.codec.Schema().Field("shop").ID, c.codec.Schema().Version
	key, _ := c.codec.Key(entity, []string{"gone"})
	inKey, inCell, _ := c.codec.MentionHashes(shop, "gone")
	erase := func(action codec.LegacyErasureAction, key []byte, namedAhead ...int64) func() {
		command := codec.LegacyErasure{Version: version, Action: action, Key: key, Time: c.now, WatchedSince: c.now, Matched: true, NamedAhead: namedAhead}
		return func() { c.wantOutcomes(c.apply(c.codec.ShardOfKey(key), command.Command()), codec.Saved) }
	}
	blocking := codec.Blocking{Version: version, Reference: codec.Reference{Entity: erased.ID, Fields: []schema.FieldID{shop}}}
	blocking.Add(codec.AllEvents, inCell, c.now)
	steps := []func(){func() { c.everywhere(blocking.Command()) }, erase(codec.EraseNow, key)}
	var namedAhead []int64
	mentions := codec.NewMentions(shop, []uint64{inKey, inCell})
	for shard := range c.copies {
		ask := func(q codec.Inspection) ([]byte, error) { return c.Query(c.t.Context(), shard, q.Query()) }
		c.must(codec.Inspection{Kind: codec.InspectMentions, Batch: mentions.Bytes()}.EachPart(ask, func(part codec.Part) error {
			step := erase(codec.EraseHolder, part.Key)
			if part.Object != 0 {
				redaction := codec.Redaction{Version: version, Field: shop, Parts: []codec.Part{part}, OneMoment: part.Seen > c.now+1}
				step = func() { c.wantOutcomes(c.apply(shard, redaction.Command()), codec.Saved) }
				if redaction.OneMoment && erased.Key[0] != shop {
					namedAhead = append(namedAhead, part.Seen-1)
					steps[1] = erase(codec.EraseNow, key, namedAhead...)
				}
			}
			if codec.EntityOf(part.Key) != erased.ID {
				steps = append(steps, step)
			}
			return nil
		}))
	}
	steps = append(steps, erase(codec.FinishErasure, key))
	for _, step := range steps[:min(count, len(steps))] {
		step()
	}
	return count >= len(steps)
}

func (c *cluster) upgrade() {
	c.everywhere(codec.SetRules(codec.NewestRules))
	for shard := range c.copies {
		c.failOver(shard)
		c.failOver(shard)
	}
}

// These two events have the shop. The first comes before an erasure at noon, and the second after it, within its reach.
var (
	erasedAhead = payment{id: "ahead", time: noon + 40*second, card: "c1", shop: "gone", amount: 1}
	withinReach = payment{id: "later", time: noon + 10*second, card: "c0", shop: "gone", amount: 2}
)

// wantOnlyWithinReach checks that erasedAhead counts nowhere, and that every answer has withinReach or is flagged.
func (c *cluster) wantOnlyWithinReach() {
	c.t.Helper()
	if visits, items := c.ask(visitOf("c1")), spell(c.ask(api.Question{Entity: "card", Key: "c1", Object: "short", Last: 3})); visits.Value != 0 || items != "1" {
		c.t.Errorf("the erased event has left %d visits, and the items %q", visits.Value, items)
	}
	lastItem := lastItems
	lastItem.Last = 1
	for i, q := range []api.Question{shopCount, visitCount, lastItem} {
		if got := c.ask(q); spell(got) != []string{"1", "1", "2gone"}[i] && (got.Complete || spell(got) != []string{"0", "0", "2"}[i]) {
			c.t.Errorf("the %s has %s, and complete is %v", q.Entity, spell(got), got.Complete)
		}
	}
}

func TestAnErasureThatRulesV4BeganIsFinished(t *testing.T) {
	for steps, isFinished := 2, false; !isFinished; steps++ {
		c := newCluster(t, 1, codec.RulesV4, mentions)
		c.live(erasedAhead, payment{id: "earlier", time: noon - hour, card: "earlier", shop: "gone"})
		isFinished = c.eraseUnderV4("shop", steps)
		c.pass(10 * second)
		c.live(withinReach)
		c.upgrade()
		if got := c.eraseEverywhere("shop", "gone").Results[0]; !got.Earlier || got.Time != noon || got.Reach != erasedAhead.time || !c.erasureOf("shop").Finished {
			t.Errorf("after %d steps: got %+v", steps, got)
		}
		c.wantOf(shopCount, 1)
		c.wantOf(visitCount, 1)
		c.wantOnlyWithinReach()
		if got := c.ask(visitOf("earlier")); got.Value != 0 {
			t.Errorf("after %d steps: the earlier event still counts", steps)
		}
		c.pass(hour)
		c.repair(codec.Period{From: noon, To: noon + minute}, []payment{erasedAhead, withinReach})
		c.wantOnlyWithinReach()
	}
}

func TestARepairWithinAnOldReachRevivesNothingAndFlagsWhatItKeepsOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, codec.RulesV4, mentions)
	c.live(erasedAhead)
	c.eraseUnderV4("shop", allSteps)
	c.pass(10 * second)
	c.live(withinReach)
	c.upgrade()
	c.pass(hour)
	c.fillBlocklists()
	period, export := codec.Period{From: noon, To: noon + minute}, []payment{erasedAhead, withinReach}
	c.repair(period, export)
	c.wantOf(shopCount, 1)
	c.wantOnlyWithinReach()

	c.eraseBy(requestNow("shop", "gone"))
	c.wantOf(visitCount, 0)
	c.repair(period, export)
	c.wantOf(lastItems, "2")
	c.wantNowhere("gone")
}

func TestARepeatWithAReachRevivesNothingAndFlagsWhatItKeepsOut(t *testing.T) {
	export := []payment{erasedAhead, withinReach}
	for _, reaches := range [][]int64{{erasedAhead.time}, {0, erasedAhead.time}} { // the first repeat may lack the reach
		for _, backedUp := range [][]payment{nil, export} {
			c := newCluster(t, 1, codec.NewestRules, mentions)
			c.live(backedUp...)
			c.restore(c.backUp())
			c.pass(2 * minute)
			var repeat erasure.Request
			for _, reach := range reaches {
				repeat = erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: []string{"gone"}, AsOf: noon, Reach: reach}}}
				if got := c.eraseBy(repeat).Results[0]; got.Reach != reach {
					t.Errorf("got %+v", got)
				}
				c.live(export...)
			}
			c.wantNowhere("gone")
			c.vouch()
			c.pass(hour)
			repair := repairOf(codec.Period{From: noon - hour, To: noon + 10*minute})
			repair.Events = len(export)
			_, err := c.job(export).Repair(t.Context(), repair)
			c.must(err)
			c.wantOnlyWithinReach()
			c.wantOf(visitOf("c2"), 0)
			c.payAtGone(3)
			if got := c.eraseBy(repeat).Results[0]; !got.Earlier || !got.HasLater || c.ask(shopCount).Value != 1 {
				t.Errorf("one more repeat got %+v", got)
			}
		}
	}
}

// Nothing shows on which side of such an erasure a bucket's events came.
func TestFinishingAnErasureThatBlockedNothingKeepsAndFlagsTheBucket(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV3, mentions)
	c.pass(second)
	c.erase("shop", "gone")
	c.upgrade()
	later := c.payAtGone(2)
	if report := c.eraseEverywhere("shop", "gone"); report.Incomplete != 1 {
		t.Errorf("got %+v", report)
	}
	c.wantOf(visitCount, "1?")
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon, To: noon + minute}, []payment{later})
	c.wantOf(visitCount, 1)
}

func TestFinishingAnOlderErasureReportsAMixedBucketUntilItIsSettled(t *testing.T) {
	for _, repairs := range []bool{true, false} {
		c := newCluster(t, 1, codec.RulesV4, dailyMentions)
		erased := payment{id: "erased", time: noon, card: "c0", shop: "gone"}
		c.live(erased)
		c.pass(second)
		c.eraseUnderV4("shop", 2)
		c.pass(2 * minute)
		later := c.payAtGone(2)
		c.upgrade()
		for range 2 {
			if report := c.eraseEverywhere("shop", "gone"); report.Incomplete != 1 {
				t.Errorf("got %+v", report)
			}
			c.wantOf(visitCount, "2?")
		}
		if !repairs {
			c.eraseBy(requestNow("shop", "gone"))
			c.wantOf(visitCount, 0)
			c.wantNowhere("gone")
			continue
		}
		c.pass(13 * hour)
		c.repair(codec.Period{From: noon - 12*hour, To: noon + 12*hour}, []payment{erased, later})
		c.wantOf(visitCount, 1)
		if report := c.eraseEverywhere("shop", "gone"); report.Incomplete != 0 {
			t.Errorf("after the repair, got %+v", report)
		}
	}
}

func TestAShardOfRulesV5RefusesEarlierKindsOfErasure(t *testing.T) {
	c := withPaymentAhead(t)
	key, _ := c.codec.Key("shop", []string{"gone"})
	shard, first := c.codec.ShardOfKey(key), append([]byte{byte(codec.KindErase)}, key...)
	fourth := codec.LegacyErasure{Version: c.codec.Schema().Version, Key: key}
	c.wantOutcomes(append(c.apply(shard, first), c.apply(shard, fourth.Command())...), codec.Invalid, codec.Invalid)
	c.wantOf(shopCount, 1)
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

func TestAFilesEventThatMayFollowAnErasureIsFlagged(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV4, onlyShops)
	export := []payment{{id: "ahead", time: noon + 50*second, shop: "gone"}, {id: "missed", time: noon + 10*second, shop: "gone"}}
	c.live(export[0])
	c.eraseUnderV4("shop", allSteps)
	c.upgrade()
	c.pass(hour)
	period := codec.Period{From: noon, To: noon + minute}
	c.repair(period, export[:1])
	c.wantOf(shopCount, 0) // the shard knows the time of the entity's last event
	c.repair(period, export)
	if got := c.ask(shopCount); got.Complete {
		t.Errorf("got %+v", got)
	}
	c.eraseBy(requestNow("shop", "gone"))
	c.repair(period, export)
	c.wantOf(shopCount, 0)
}

func TestALongerKeyIsFlaggedWhenAFilesEventMayFollowAnErasure(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV4, mentions)
	export := []payment{{id: "ahead", time: noon + 50*second, card: "c1", shop: "gone"}, {id: "missed", time: noon + 10*second, card: "c0", shop: "gone"}}
	c.live(export[0])
	c.eraseUnderV4("shop", allSteps)
	c.upgrade()
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	if got := c.ask(visitCount); got.Complete && got.Value != 1 {
		t.Errorf("got %d, complete", got.Value)
	}
	c.wantOf(visitOf("c1"), 0)
	c.eraseBy(requestNow("shop", "gone"))
	c.wantOf(visitCount, 0)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOf(visitCount, 0)
}

// wantRightOrFlagged checks that an answer is either right, or incomplete.
func (c *cluster) wantRightOrFlagged(q api.Question, want string) {
	c.t.Helper()
	if got := c.ask(q); got.Complete && spell(got) != want {
		c.t.Errorf("%+v: got %q, complete, and want %q", q, spell(got), want)
	}
}

func lastSentBy(card string) api.Question {
	q := sentBy(card)
	q.Last = 1
	return q
}

// The later payments come before the time of the erased one, or at that very time.
func TestAJobWithinAnOldReachRevivesNoPayeeAndFlagsWhatItKeepsOut(t *testing.T) {
	t.Parallel()
	for _, after := range []int64{10 * second, 40 * second} {
		for steps, isFinished := 2, false; !isFinished && !t.Failed(); steps++ {
			t.Run(fmt.Sprint(after, " ", steps), func(t *testing.T) {
				c := newCluster(t, 1, codec.RulesV4, payees)
				export := append(spansAround(noon+after), payeeAhead[0])
				c.live(export...)
				isFinished = c.eraseUnderV4("card", steps)
				c.pass(after)
				later := payment{id: "later", time: c.now, card: "c0", device: "d0", shop: "gone", amount: 2}
				c.live(later)
				export = append(export, later, payment{id: "missed", time: c.now, card: "missed", device: "missed", shop: "gone", amount: 7})
				c.upgrade()
				c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
				c.pass(hour)
				c.fillBlocklists()
				c.must(c.fill(export[:len(export)-1], Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
				c.wantOf(sentBy("c0"), "2gone")
				filled := routeOf("d0")
				filled.Object = "m"
				c.wantRightOrFlagged(filled, "1")

				c.repair(codec.Period{From: noon, To: noon + minute}, export)
				for range 2 { // before and after the erasure is finished
					c.wantRightOrFlagged(lastSentBy("c0"), "2gone")
					c.wantRightOrFlagged(routeOf("d0"), "1")
					c.wantOf(lastSentBy("missed"), "7?")
					c.wantOf(routeOf("missed"), "0?")
					if items, count := spell(c.ask(sentBy("early"))), c.ask(routeOf("early")).Value; items != "9" || count != 0 {
						t.Errorf("the erased payment has left the items %q, and a count of %d", items, count)
					}
					c.eraseEverywhere("card", "gone")
				}

				c.eraseBy(requestNow("card", "gone"))
				c.repair(codec.Period{From: noon, To: noon + minute}, export)
				c.wantOf(sentBy("missed"), "7")
				c.wantOf(routeOf("missed"), 0)
				c.wantNowhere("gone")
			})
		}
	}
}

func TestAJobKeepsOrFlagsALaterItemsPayeeAfterAnErasureUnderRulesV3(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV3, payees)
	export := append(spansAround(noon+10*second), payeeAhead[0], payment{id: "own", time: noon + 50*second, card: "gone"})
	c.live(export...)
	c.erase("card", "gone") // as its API did, with no search
	c.pass(10 * second)
	export = append(export, payment{id: "later", time: c.now, card: "c0", device: "d0", shop: "gone", amount: 2})
	c.live(export[len(export)-1])
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	c.pass(hour)
	c.must(c.fill(export, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	c.wantOf(sentBy("c0"), "2gone")
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantRightOrFlagged(sentBy("c0"), "2gone")
	if got := spell(c.ask(sentBy("early"))); got != "9" {
		t.Errorf("the erased item is %q", got)
	}
}

// Before each command of the rerun in turn, a new longer key gets an event and the schema changes.
func TestFinishingAnOlderErasureTakesNoLaterEvent(t *testing.T) {
	t.Parallel()
	for steps, isFinished := 2, false; !isFinished && !t.Failed(); steps++ {
		for before, hasChanged := 0, true; hasChanged; before++ {
			t.Run(fmt.Sprint(steps, " ", before), func(t *testing.T) {
				c, commands := newCluster(t, 1, codec.RulesV4, dailyMentions), 0
				hasChanged = false
				c.live(erasedAhead)
				isFinished = c.eraseUnderV4("shop", steps)
				c.pass(2 * minute)
				c.payAtGone(2)
				c.upgrade()
				c.onSubmit = func() {
					if commands++; commands > before {
						c.onSubmit, hasChanged = nil, true
						c.pass(10 * minute)
						c.live(payment{id: "new", time: c.now, card: "new", shop: "gone"})
						c.eraseEverywhere("shop", "another") // so that the shards forget a search that has ended
						c.evolve(strings.Replace(dailyMentions, "{n:", "{m: {counter: {}, keep: 1h, bucket: 1m}, n:", 1))
					}
				}
				c.eraseEverywhere("shop", "gone")
				c.wantOf(visitCount, 1)
				if !hasChanged {
					return
				}
				c.wantOf(shopCount, 2)
				c.wantOf(visitOf("new"), 1)
			})
		}
	}
}

func TestARerunOfAnOlderErasureFlagsALongerKeyInTheFieldOfANewCheck(t *testing.T) {
	withoutCheck, _, _ := strings.Cut(payees, "checks:")
	c := newCluster(t, 1, codec.RulesV4, withoutCheck)
	c.live(payment{id: "early", time: noon, card: "early", device: "early", shop: "gone"})
	c.pass(second)
	key, _ := c.codec.Key("card", []string{"gone"})
	for _, action := range []codec.LegacyErasureAction{codec.EraseNow, codec.FinishErasure} {
		command := codec.LegacyErasure{Version: c.codec.Schema().Version, Action: action, Key: key, Time: c.now, WatchedSince: c.now, Matched: true}
		c.wantOutcomes(c.apply(c.codec.ShardOfKey(key), command.Command()), codec.Saved)
	}
	c.upgrade()
	c.pass(second)
	c.live(payment{id: "later", time: c.now, card: "later", device: "later", shop: "gone"})
	c.pass(hour)
	c.live(elsewhere(c.now)...)
	c.evolve(payees)
	for range 2 {
		c.eraseEverywhere("card", "gone")
		if got := c.ask(routeOf("early")); got.Complete {
			t.Errorf("the bucket may hold the erased payment, and answers %v as complete", got.Value)
		}
		if got := c.ask(routeOf("later")); got.Value != 1 {
			t.Errorf("the payment that followed the erasure counts %v times", got.Value)
		}
	}
	c.eraseBy(requestNow("card", "gone"))
	c.wantOf(routeOf("early"), 0)
}
