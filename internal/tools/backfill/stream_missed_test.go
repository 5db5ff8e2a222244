package backfill

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestOneDeadLetterFlagsOnlyWhatItWouldHaveUpdated(t *testing.T) {
	const atShop = "      here: {counter: {}, where: {shop: s1}, keep: 24h, bucket: 1m}"
	for name, c := range map[string]struct {
		record             string
		n, here, otherCard string
	}{
		"an invalid amount":      {`{"id":"q","time":NOW,"card":"c1","shop":"s2","amount":1.5}`, "1?", "0", "0"},
		"an invalid condition":   {`{"id":"q","time":NOW,"card":"c1","shop":[],"amount":1}`, "1?", "0?", "0"},
		"no ID":                  {`{"time":NOW,"card":"c1","shop":"s1","amount":1}`, "1?", "0?", "0"},
		"no time":                {`{"id":"q","card":"c1","shop":"s2","amount":1}`, "1?", "0", "0"},
		"a time that is ahead":   {`{"id":"q","time":LATER,"card":"c1","shop":"s1","amount":1}`, "1?", "0?", "0"},
		"a reused ID":            {`{"id":"p","time":NOW,"card":"c1","shop":"s1","amount":1}`, "1?", "0?", "0"},
		"an unreadable key":      {`{"id":"q","time":NOW,"card":[],"shop":"s2","amount":1}`, "1?", "0", "0?"},
		"two values for the key": {`{"id":"q","time":NOW,"card":"c3","card":"c2","shop":"s2","amount":1}`, "1?", "0", "0?"},
		"broken JSON":            {`{"id":"q","time":NOW,"ca`, "1?", "0?", "0?"},
		"a null key":             {`{"id":"q","time":NOW,"card":null,"shop":"s1","amount":1.5}`, "1", "0", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, cards(atShop))}, false, false)
			s.mayLose = true
			p := payment{id: "p", time: s.now, card: "c1"}
			s.appendRecord(0, jsonOf(p), s.now)
			s.catchUp()
			s.appendRecord(0, strings.NewReplacer("NOW", fmt.Sprint(s.now), "LATER", fmt.Sprint(s.now+hour)).Replace(c.record), s.now)
			s.catchUp()
			s.passAndCatchUp(hour)
			s.want("c1", "n", day, c.n)
			s.want("c1", "here", day, c.here)
			s.want("c2", "n", day, c.otherCard)
			s.want("c1", "n", 30*minute, 0)

			repair := repairOf(codec.Period{From: p.time - 10*minute, To: p.time + minute})
			repair.Events = 2
			_, err := s.job([]payment{p, {id: "q", time: p.time, card: "c1"}}).Repair(t.Context(), repair)
			s.must(err)
			s.want("c1", "n", day, 2)
			s.want("c2", "n", day, 0)
		})
	}
}

func TestARecordWithNoReadableKeyAlertsUntilItIsCalledJunk(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.appendRecord(0, "ping", s.now)
	s.catchUp()
	if lacked := s.copies[0][0].LackedValues(); len(lacked) == 0 || lacked[0].Name != "ambiguous key" {
		t.Errorf("the alert would name %v", lacked)
	}
	s.want("c1", "n", day, "0?")
	s.mapping.UnreadableIsJunk = true
	s.catchUp()
	s.want("c1", "n", day, 0)
}

func TestARunOfInvalidRecordsWhoseKeysAreNullIsFlagged(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	for i := range 10 {
		s.appendRecord(0, fmt.Sprintf(`{"uid":"q%d","time":%d,"card":null,"token":"c1","amount":1}`, i, s.now), s.now)
	}
	s.catchUp()
	s.want("c1", "n", day, "0?")
}

func TestAnUpdateThatKeepsItsIDAndClearsItsKeyStopsNoStream(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.mapping.Flatten, s.mapping.Changes = []string{"after"}, []string{"insert", "update"}
	row := func(card string) string { return fmt.Sprintf(`{"id":"p","time":%d,"card":%s,"amount":1}`, s.now, card) }
	s.appendRecord(0, `{"op":"c","after":`+row(`"c1"`)+"}", s.now)
	s.appendRecord(0, `{"op":"u","before":`+row(`"c1"`)+`,"after":`+row("null")+"}", s.now)
	c := s.start()
	c.DeadLetter = nil
	s.must(s.read(c, 0, 2))
	s.flushAll(c)
	s.catchUp()
	s.want("c1", "n", day, "1?")
	s.mapping.Ignore = []string{"before.card"}
	s.catchUp()
	s.want("c1", "n", day, 1)
}
