package backfill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (c *cluster) askCard(card, object string) api.Answer {
	c.t.Helper()
	return c.ask(api.Question{Entity: "card", Key: card, Object: object, Window: api.Day})
}

// isRefusal fails the test for any other error than a refusal with these words.
func (c *cluster) isRefusal(err error, because string) bool {
	c.t.Helper()
	if _, ok := errors.AsType[*Refusal](err); ok && strings.Contains(err.Error(), because) {
		return true
	}
	c.must(err)
	return false
}

func TestKnownAFillFromATopicKeepsALateRecordFromBeingImported(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	good, late := payment{id: "good", time: s.now, card: "c1", amount: 5}, payment{id: "late", time: s.now - 20*minute, card: "c1", amount: 70}
	s.appendRecord(0, jsonOf(good), s.now)
	s.appendRecord(0, jsonOf(late), s.now)
	s.catchUp()
	s.want("c1", "n", day, "1?")
	s.evolve(cards(extra))
	s.passAndCatchUp(10 * minute)
	_, err := s.jobWithTopic("", Options{}).Fill(t.Context(), Fill{Objects: []string{"card.extra"}})
	s.must(err)
	_, err = s.job([]payment{late}).Import(t.Context(), Import{})
	knownbug.Expect(t, "journal/bugs/printed-cures-that-fail.md", s.isRefusal(err, "lately repair"), "the import of the dead letter is refused: %v", err)
}

func TestKnownARepairOfAnErasuresBucketLeavesItsGroupsFlagged(t *testing.T) {
	c := start(t, "  shop: {key: shop, objects: {cards: {counter: {by: card}, keep: 30d, bucket: 1d}}}")
	first := noon - 12*hour - 5*day
	var all []payment
	for i, hours := range []int64{1, 2, 10, 11, 25, 48} {
		all = append(all, payment{id: fmt.Sprint(i), time: first + hours*hour, card: []string{"c1", "c2", "c1", "c1", "c1", "c2"}[i], shop: "s1"})
	}
	c.load(all, Import{})
	c.eraseBy(requestFor("card", first+5*hour, "c1"))
	question := api.Question{Entity: "shop", Key: "s1", Object: "cards", Window: 20 * api.Day}
	if c.ask(question).Complete {
		t.Fatal("the erasure has flagged nothing")
	}
	repair := repairOf(codec.Period{From: first, To: first + day})
	repair.Events = countFor(repair, all)
	c.mustRepair(all, repair)
	got := c.ask(question)
	knownbug.Expect(t, "journal/bugs/printed-cures-that-fail.md", !got.Complete, "after the repair of their bucket, the groups are still flagged by %+v", got.Cause())
}

func TestKnownAShortSetsBacklogFlagsAnotherSetsFirstSightings(t *testing.T) {
	firstSightingBeside := func(keep string) api.Answer {
		brief := "  device: {key: device, objects: {amounts: {distinct: {of: amount, first_seen: true}, keep: " + keep + ", bucket: 1s}}}"
		s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, cards(shops, brief))}, false, false)
		for i := range 60 {
			s.pass(20 * second)
			for device := range 10 { // so that every shard has one
				s.appendRecord(0, jsonOf(payment{id: fmt.Sprint(i, "-", device), time: s.now, card: "c2", device: fmt.Sprint("d", device), shop: "s2", amount: 1}), s.now)
			}
		}
		s.live(payment{id: "first", time: s.now, card: "c1", shop: "s1"})
		s.catchUp()
		s.passAndCatchUp(2 * second)
		return s.ask(api.Question{Entity: "card", Key: "c1", Object: "shops", Member: api.StringValue("s1"), Seen: api.SeenFirst})
	}
	if got := firstSightingBeside("1h"); !got.Complete {
		t.Fatalf("beside a set that keeps the whole backlog, the cause is %+v", got.Cause())
	}
	got := firstSightingBeside("1m")
	knownbug.Expect(t, "journal/bugs/needless-flags-that-remain.md", got.Cause().Code == "first_seen", "a set of another entity type, which keeps 90 days, is flagged")
}

// badAmount is a record that is saved without its amount.
func badAmount(p payment) string {
	return strings.Replace(jsonOf(p), fmt.Sprint(`"amount":`, p.amount), `"amount":`+unknownAmount, 1)
}

func TestKnownABadFieldsCorrectionIsRefusedOnceAnObjectIsAdded(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	p := payment{id: "p", time: s.now, card: "c1", amount: 7}
	s.appendRecord(0, badAmount(p), s.now)
	s.catchUp()
	s.want("c1", "spend", day, "0?")
	s.evolve(cards(extra))
	knownbug.Expect(t, "journal/bugs/corrections-that-leave-a-flag.md", slices.Contains(s.live(p), codec.IDConflict), "the correction is an id_conflict")
}

func TestKnownACorrectionThatComesBeforeItsBadFieldFlagsTheEntity(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	p := payment{id: "p", time: s.now, card: "c1", amount: 7}
	s.live(p)
	s.want("c1", "spend", day, 7)
	s.appendRecord(0, badAmount(p), s.now)
	s.catchUp()
	got := s.askCard("c1", "n")
	knownbug.Expect(t, "journal/bugs/corrections-that-leave-a-flag.md", got.Value == 1 && !got.Complete, "the right count is flagged by %+v", got.Cause())
}

func TestKnownACorrectionLeavesTheFlagOfAnUnreadableKey(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	p := payment{id: "p", time: s.now, card: "c1", amount: 7}
	s.appendRecord(0, strings.Replace(jsonOf(p), `"c1"`, `["c1"]`, 1), s.now)
	s.catchUp()
	s.want("c2", "n", day, "0?")
	s.appendRecord(0, jsonOf(p), s.now)
	s.passAndCatchUp(minute)
	if got := s.askCard("c1", "spend"); got.Value != 7 {
		t.Fatalf("the correction gives %+v", got)
	}
	got := s.askCard("c2", "n")
	knownbug.Expect(t, "journal/bugs/corrections-that-leave-a-flag.md", !got.Complete, "another card is still flagged by %+v", got.Cause())
}

func TestKnownAFillRefusesTheCorrectedRowOfABadField(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	p := payment{id: "p", time: s.now, card: "c1", amount: 7}
	s.appendRecord(0, badAmount(p), s.now)
	s.appendRecord(0, jsonOf(p), s.now)
	s.catchUp()
	s.want("c1", "spend", day, 7)
	s.evolve(cards(extra))
	s.passAndCatchUp(10 * minute)
	err := s.cluster.fill([]payment{p}, Fill{Objects: []string{"card.extra"}})
	knownbug.Expect(t, "journal/bugs/corrections-that-leave-a-flag.md", s.isRefusal(err, "values"), "%v", err)
}

func TestKnownAnOldRowThatMovesCountsTwiceIfItsTimeIsTheLogs(t *testing.T) {
	s := streamOfPartitionedRows(t)
	s.appendChange(0, "c", 1, true, s.now)
	s.passAndCatchUp(hour)
	s.appendChange(0, "d", 1, true, s.now)
	s.appendChange(1, "c", 1, false, s.now)
	s.catchUp()
	got := s.askCard("c1", "spend")
	knownbug.Expect(t, "journal/bugs/records-that-are-misread-with-no-flag.md", got.Complete && got.Value == 200, "one payment of 100 sums to 200, trusted")
}

func TestKnownARepairOfADayInTheWrongZoneIsRefused(t *testing.T) {
	c, first := start(t, shops), noon-12*hour-5*day
	rows := series("p", 20_000, 4*day/20_000, first+3*day-second)
	for i := range rows {
		rows[i].time += c.random.Int64N(second)
	}
	c.load(changed(rows, func(p *payment) {
		if p.time >= first && p.time < first+day {
			p.time += 2 * hour
		}
	}), Import{})
	_, err := c.job(rows).Repair(t.Context(), repairOf(codec.Period{From: first, To: first + day + 2*hour}))
	knownbug.Expect(t, "journal/bugs/printed-cures-that-fail.md", c.isRefusal(err, "other times"), "a period that has every event by both of its times is refused")
}

func TestKnownARepairOfPaymentsFlagsATablesRows(t *testing.T) {
	c, payments := start(t, blocklist), series("p", 10, second, noon-hour)
	c.load(append(slices.Clone(payments), payment{id: "b", time: noon - hour, card: "c1", device: "block", shop: "stolen"}), Import{})
	c.want("c1", "blocked", 0, "stolen")
	options := Options{Force: true, Mapping: ingest.Mapping{Absent: []string{"shop"}}}
	_, err := c.jobOn(csvOf(payments), options).Repair(t.Context(), repairOf(codec.Period{From: noon - 2*hour, To: noon - 30*minute}))
	c.must(err)
	got := c.ask(api.Question{Entity: "card", Key: "c1", Object: "blocked"})
	knownbug.Expect(t, "journal/bugs/printed-cures-that-fail.md", !got.Complete, "no repair can leave the table out, and its row is flagged by %+v", got.Cause())
}

// The cluster has two events just after the period, and the file has one of them just before the period's end.
func TestKnownARepairDoublesAnOldEventThatSharesItsSpan(t *testing.T) {
	c, end := start(t), noon+10*minute
	c.pass(end + second - c.now)
	c.live(payment{id: "moved", time: c.now, card: "c1", amount: 10}, payment{id: "other", time: c.now, card: "c1", amount: 10})
	c.pass(2 * hour)
	rows := c.sendAtCommit("later", c.now+80*minute, 700, 0, 0) // which take the place of the events that the shard names
	repair := repairOf(codec.Period{From: noon, To: end})
	repair.Events = 1
	_, err := c.job([]payment{{id: "moved", time: end - second, card: "c1", amount: 10}}).Repair(t.Context(), repair)
	c.isRefusal(err, "time")
	got := c.askCard("c1", "n")
	knownbug.Expect(t, "journal/bugs/jobs-that-miss-a-wrong-file.md", got.Complete && got.Value == int64(len(rows))+3, "the event counts twice, trusted")
}

func TestKnownAnAddressInHexadecimalOrWithItsLowestByteFirstMissesItsNetwork(t *testing.T) {
	text := strings.Replace(cards("  network: {key: subnet, objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}"), "amount: int", `amount: int, subnet: {derive: "ip_prefix(device, 24, 64)"}`, 1)
	question := api.Question{Entity: "network", Key: "203.0.113.0/24", Object: "n", Window: api.Day}
	for name, address := range map[string]string{"hexadecimal": "cb007101", "lowest byte first": "24182987"} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, text)}, false, false)
			s.mayLose = true
			s.appendRecord(0, jsonOf(payment{id: "text", time: s.now, card: "c1", device: "203.0.113.1"}), s.now)
			s.catchUp()
			s.wantOf(question, 1)
			s.appendRecord(0, jsonOf(payment{id: "other", time: s.now, card: "c1", device: address}), s.now)
			s.catchUp()
			s.want("c1", "n", day, 2)
			got := s.ask(question)
			knownbug.Expect(t, "journal/bugs/an-address-as-a-number-counted-for-no-network.md", got.Complete && got.Value == 1, "the network counts one of its two events, trusted")
		})
	}
}

// The catalog outlives the recovery, so it could have known of the load.
func TestKnownAVouchMissesALoadThatEveryShardHasLost(t *testing.T) {
	c := start(t, blocklist)
	c.loadBlocked(true, "card,shop\nc2,lost\n")
	var old [][][]byte
	for _, copies := range c.copies {
		old = append(old, pagesOf(copies[0]))
	}
	c.pass(hour)
	c.loadBlocked(false, "card,shop\nc1,stolen\n")
	c.want("c1", "blocked", 0, "stolen")
	c.pass(hour)
	for shard, pages := range old {
		c.recoverFrom(shard, pages)
	}
	if _, err := c.jobOn("", Options{}).vouch(t.Context()); !c.isRefusal(err, "lately load") {
		c.pass(8 * minute)
		c.removeBy(codec.Period{From: noon - hour, To: c.now - 6*minute}, nil) // the gap has no events
	}
	got := c.ask(api.Question{Entity: "card", Key: "c1", Object: "blocked"})
	knownbug.Expect(t, "journal/bugs/a-vouch-hides-what-a-restore-has-undone.md", got.Complete && spell(got) == "", "a blocked card has no row, trusted")
}

func TestKnownALoadThatIsKilledTwiceBeforeAVouchIsRefused(t *testing.T) {
	const rows = "card,shop\nc1,stolen\n"
	c := start(t, blocklist)
	c.loadBlocked(true, "card,shop\nc2,lost\n")
	c.restore(c.backUp())
	c.pass(minute)
	c.onCommand = func([]byte) { c.lives = 1 } // only the first shard hears of the load
	for range 2 {
		c.lives = 0
		if err := c.tryLoadBlocked(false, rows); !errors.Is(err, errKilled) {
			t.Fatalf("the load ended with %v", err)
		}
	}
	c.onCommand, c.lives = nil, 0
	err := c.tryLoadBlocked(false, rows)
	if err != nil && !strings.Contains(err.Error(), "has lost loads") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "journal/bugs/a-vouch-hides-what-a-restore-has-undone.md", err != nil, "no shard has lost a load, but: %v", err)
}
