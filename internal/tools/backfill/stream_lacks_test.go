package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func streamOfCards(t *testing.T, rules codec.Rules) *stream {
	s := newStream(&world{cluster: newCluster(t, 1, rules, cards())}, false, false)
	s.mayLose = true
	s.catchUp()
	return s
}

// appendRenamed produces a payment of 5 whose amount is named x.
func (s *stream) appendRenamed() payment {
	s.serial++
	p := payment{id: fmt.Sprint("renamed", s.serial), time: s.now, card: "c1", amount: 5}
	s.appendRecord(0, strings.Replace(jsonOf(p), "amount", "x", 1), s.now)
	return p
}

func (s *stream) passAndCatchUp(millis int64) {
	s.pass(millis)
	s.catchUp()
}

func spendAgo(ago int64) api.Question {
	return api.Question{Entity: "card", Key: "c1", Object: "spend", Window: 10 * time.Minute, Ago: time.Duration(ago) * time.Millisecond}
}

func TestAfterARenameOnlyARepairEndsTheFlag(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	p := s.appendRenamed()
	s.passAndCatchUp(hour)
	s.mapping = ingest.Mapping{Rename: map[string]string{"x": "amount"}, Absent: []string{"amount"}}
	s.catchUp()
	s.want("c1", "n", day, 1)
	s.want("c1", "spend", day, "0?")
	s.want("c1", "spend", 30*minute, 0)
	s.wantOf(spendAgo(2*hour), 0)
	if lacked := s.copies[0][0].LackedValues(); len(lacked) != 1 || lacked[0].Name != "amount" || lacked[0].Since != p.time {
		t.Errorf("the alert would name %v", lacked)
	}
	_, err := s.job([]payment{p}).Repair(t.Context(), counted(repairOf(codec.Period{From: p.time, To: p.time + minute}), []payment{p}))
	s.must(err)
	s.want("c1", "spend", day, 5)
	if lacked := s.copies[0][0].LackedValues(); len(lacked) > 0 {
		t.Errorf("after the repair, the alert would name %v", lacked)
	}
}

func TestALaterLackDoesNotFlagARepairedPeriod(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.appendRenamed()
	s.passAndCatchUp(hour)
	p := s.appendRenamed()
	s.passAndCatchUp(hour)
	_, err := s.job([]payment{p}).Repair(t.Context(), counted(repairOf(codec.Period{From: p.time - 20*minute, To: p.time + minute}), []payment{p}))
	s.must(err)
	s.appendRenamed()
	s.catchUp()
	s.wantOf(spendAgo(115*minute), "0?")
	s.wantOf(spendAgo(55*minute), 5)
	s.want("c1", "spend", minute, "0?")
}

func TestOneStreamsAbsentDoesNotExplainAnothersLack(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.appendRenamed()
	s.catchUp()
	other := &stream{world: s.world, topicID: 9, settings: s.settings, mapping: ingest.Mapping{Absent: []string{"amount"}}}
	other.settings.Name = "other"
	other.start()
	s.want("c1", "n", day, 1)
	s.want("c1", "spend", day, "0?")
}

func TestAStreamThatIsOverAMinuteBehindFlagsTheWindowsThatItHasNotReached(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.appendRecord(0, jsonOf(payment{id: "p", time: s.now - 4*minute, card: "c1", amount: 5}), s.now)
	s.pass(minute)
	s.want("c1", "spend", day, 0)
	s.pass(1)
	s.want("c1", "spend", day, "0?")
	s.wantOf(spendAgo(3*minute), "0?")
	s.wantOf(spendAgo(12*minute), 0)
	s.catchUp()
	s.want("c1", "spend", day, 5)
	s.passAndCatchUp(hour) // the topic is idle
	s.want("c1", "spend", day, 5)
}

func TestARecordWithNoReadableTimeFlagsAllEarlierWindowsUntilItIsRepaired(t *testing.T) {
	for name, c := range map[string]struct {
		record, otherCard string
		count             int
		isJunk            bool
	}{
		"its key can be read":  {`{"id":"q","card":"c1","amount":1}`, "0", 1, false},
		"garbage":              {"garbage", "0?", 1, false},
		"a flood, though junk": {"garbage", "0?", 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := streamOfCards(t, codec.NewestRules)
			s.mapping.UnreadableIsJunk = c.isJunk
			p := payment{id: "p", time: s.now, card: "c1", amount: 5}
			s.appendRecord(0, jsonOf(p), s.now)
			for range c.count {
				s.wantOf(spendAgo(5*hour), 0)
				s.appendRecord(0, c.record, s.now)
				s.catchUp()
			}
			s.passAndCatchUp(hour)
			s.wantOf(spendAgo(5*hour), "0?")
			ofOther := spendAgo(5 * hour)
			ofOther.Key = "c2"
			s.wantOf(ofOther, c.otherCard)
			s.want("c1", "spend", 30*minute, 0)
			s.repairCounted(codec.Period{From: p.time - 10*minute, To: p.time + 3*minute}, []payment{p})
			s.want("c1", "spend", day, 5)
		})
	}
}

func TestASkippedUpdateThatLacksAPartOfItsIDFlagsItsObjects(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping = ingest.Mapping{Flatten: []string{"after"}, IDFrom: []string{"after.order", "after.step"}, Changes: []string{"update"}}
	for _, c := range []struct{ column, want string }{{"step", "5"}, {"x", "5?"}} {
		const update = `{"op":"u","before":{"order":%[1]q,%[1]q:1,"card":"c1","amount":5},"after":{"order":%[1]q,%[1]q:2,"card":"c1","amount":5,"time":%d}}`
		s.appendRecord(0, fmt.Sprintf(update, c.column, s.now), s.now)
		s.catchUp()
		s.want("c1", "spend", day, c.want)
	}
	s.mapping.Absent = []string{"after.step"}
	s.catchUp()
	s.want("c1", "spend", day, 5)
}

func TestARecordThatLacksItsOnlyKeyFlagsItsObjectsUntilItIsExplained(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	for _, c := range []struct{ key, want string }{{`"card":null`, "0"}, {`"x":"c1"`, "0?"}} {
		s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"amount":5,%s}`, s.now, c.key), s.now)
		s.catchUp()
		s.want("c1", "n", day, c.want)
	}
	s.mapping.Absent = []string{"card"}
	s.catchUp()
	s.want("c1", "n", day, 0)
}

func TestALetterAfterARestartMarksEarlierOnesUnlessTheyWereMarkedAndRepaired(t *testing.T) {
	for earlier, want := range map[int]string{8: "5", 9: "5?", 10: "5"} {
		s := streamOfCards(t, codec.NewestRules)
		p := payment{id: "p", time: s.now, card: "c1", amount: 5}
		s.mapping.UnreadableIsJunk = true
		appendInvalid := func() {
			s.appendRecord(0, fmt.Sprintf(`{"id":"q","time":%d,"card":[],"amount":1}`, s.now), s.now)
		}
		s.appendRecord(0, jsonOf(p), s.now)
		for range earlier {
			appendInvalid()
		}
		s.catchUp()
		s.passAndCatchUp(hour)
		if earlier == 10 {
			_, err := s.job([]payment{p}).Repair(t.Context(), counted(repairOf(codec.Period{From: p.time - 20*minute, To: p.time + 3*minute}), []payment{p}))
			s.must(err)
		}
		appendInvalid()
		s.catchUp()
		s.wantOf(spendAgo(55*minute), want)
		s.want("c1", "spend", minute, map[bool]string{true: "0", false: "0?"}[earlier == 8])
	}
}

func TestALateResendHidesNoLackFromAFeedWithoutDeadLetters(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	first := jsonOf(payment{id: "p", time: s.now, card: "c1", amount: 5})
	s.appendRecord(0, first, s.now)
	s.passAndCatchUp(6 * minute)
	s.appendRecord(0, first, s.now)
	s.appendRenamed()
	c := s.start()
	c.DeadLetter = nil
	s.must(s.read(c, 0, 2))
	s.flushAll(c)
	s.want("c1", "n", day, 2)
	s.want("c1", "spend", day, "5?")
}

func TestAnAbsentForOneKindOfRecordEndsOnlyThatKindsFlag(t *testing.T) {
	const byShop = "      here: {counter: {}, where: {shop: s1}, keep: 24h, bucket: 1m}"
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, cards(byShop))}, false, false)
	s.mayLose = true
	for _, shop := range []string{"s1", "s2", "s3"} {
		s.appendRecord(0, fmt.Sprintf(`{"id":%[1]q,"time":%d,"card":"c1","shop":%[1]q}`, shop, s.now), s.now)
	}
	for i, absent := range []string{"device", "amount:shop=s1", "amount:shop=s2", "amount"} {
		s.mapping.Absent = []string{absent}
		s.catchUp()
		if lacked := s.copies[0][0].LackedValues(); len(lacked) != 3-i {
			t.Errorf("after --absent %s, the alert would name %v", absent, lacked)
		}
	}
	s.want("c1", "spend", day, 0)
}

func TestTheUpdateOfAnOldRowsUsedValueFlagsItsObjectUntilItIsIgnored(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping = ingest.Mapping{Flatten: []string{"after"}, Changes: []string{"insert", "update"}}
	before, after := payment{id: "p", time: s.now, card: "c1", amount: 5}, payment{id: "p", time: s.now, card: "c1", amount: 7}
	s.appendRecord(0, `{"op":"c","after":`+jsonOf(before)+"}", s.now)
	s.passAndCatchUp(hour)
	s.appendRecord(0, `{"op":"u","before":`+jsonOf(before)+`,"after":`+jsonOf(after)+"}", s.now)
	s.catchUp()
	s.want("c1", "n", day, 1)
	s.want("c1", "spend", day, "5?")
	s.mapping.Ignore = []string{"before.amount"}
	s.catchUp()
	s.want("c1", "spend", day, 5)
}

func TestAValueThatReturnsIsAnEventIfTheIDHasAnUncomparedPlaceInTheLog(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping = ingest.Mapping{
		Flatten: []string{"after"}, Changes: []string{"update"}, IDFrom: []string{"after.id", "after.shop", "source.lsn"}, Uncompared: []string{"source.lsn"},
	}
	row := func(shop string) string { return jsonOf(payment{id: "p", time: s.now, card: "c1", shop: shop}) }
	shops := []string{"a", "b", "a", "b", "b"}
	for lsn, shop := range shops[1:] {
		s.appendRecord(0, fmt.Sprintf(`{"op":"u","source":{"lsn":%d},"before":%s,"after":%s}`, lsn, row(shops[lsn]), row(shop)), s.now)
	}
	s.catchUp()
	s.want("c1", "n", day, 3)
}

func TestANullBesideANewColumnIsFlaggedUntilNullableExplainsIt(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	for i, columns := range []string{`"amount":5`, `"amount":null,"x":7`} {
		s.appendRecord(0, fmt.Sprintf(`{"id":"p%d","time":%d,"card":"c1",%s}`, i, s.now, columns), s.now)
	}
	s.passAndCatchUp(second)
	s.want("c1", "spend", day, "5?")
	s.want("c1", "n", day, 2)

	s.mapping = ingest.Mapping{Rename: map[string]string{"amount": "amount", "x": "amount"}, Nullable: []string{"amount"}}
	s.catchUp()
	s.want("c1", "spend", day, "5?") // it was a rename, so only a repair may end the flag

	s.mapping.Rename = nil
	s.catchUp()
	s.want("c1", "spend", day, 5)
	s.appendRenamed()
	s.passAndCatchUp(second)
	s.want("c1", "spend", day, "5?")
}

func TestANullBesideAColumnThatHasComeWithTheFieldFlagsNothing(t *testing.T) {
	for _, order := range []string{"the null comes first", "the null comes after a restart"} {
		s := streamOfCards(t, codec.NewestRules)
		send := func(id, members string) {
			s.appendRecord(0, fmt.Sprintf(`{"id":%q,"time":%d,"card":"c1",%s}`, id, s.now, members), s.now)
		}
		if order == "the null comes first" {
			send("first", `"amount":null,"currency":"EUR"`)
		}
		send("whole", `"amount":5,"currency":"EUR"`)
		s.catchUp()
		send("null", `"amount":null,"currency":"EUR"`)
		s.catchUp()
		s.want("c1", "spend", day, 5)
		send("renamed", `"amount":null,"currency":"EUR","total":7`)
		s.catchUp()
		s.want("c1", "spend", day, "5?")
	}
}

func TestAColumnThatMovesBesideANullParentIsFlaggedThoughTheFieldIsNullable(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping.Rename, s.mapping.Nullable = map[string]string{"payment.amount": "amount", "topup.amount": "amount"}, []string{"amount"}
	s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"card":"c1","topup":null,"amt":5}`, s.now), s.now)
	s.catchUp()
	s.catchUp() // a restart with --nullable ends nothing
	s.want("c1", "spend", day, "0?")
	s.want("c2", "spend", day, 0)
	s.mapping.Absent = []string{"amount"}
	s.catchUp()
	s.want("c1", "spend", day, 0)
}
