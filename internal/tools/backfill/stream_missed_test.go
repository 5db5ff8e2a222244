package backfill

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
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
	s.readWithoutDeadLetters()
	s.want("c1", "n", day, 1)
	s.want("c2", "n", day, 0)
}

// readWithoutDeadLetters fails if a record of the first partition stops a consumer that has no dead-letter topic.
func (s *stream) readWithoutDeadLetters() {
	s.t.Helper()
	c := s.start()
	c.DeadLetter = nil
	s.must(s.read(c, 0, len(s.logs[0].records)))
	s.flushAll(c)
	s.catchUp()
}

func TestAnInvalidUpdateThatKeepsItsIDStopsNoStream(t *testing.T) {
	for name, members := range map[string]string{
		"an invalid amount": `"time":NOW,"amount":"$2"`,
		"two amounts":       `"time":NOW,"amount":2,"amount":3`,
		"an invalid time":   `"time":"soon","amount":2`,
	} {
		t.Run(name, func(t *testing.T) {
			s := streamOfCards(t, codec.NewestRules)
			s.mapping.Flatten, s.mapping.Changes = []string{"after"}, []string{"insert", "update"}
			expand := strings.NewReplacer("NOW", fmt.Sprint(s.now)).Replace
			const row = `{"id":"p","card":"c1","time":NOW,"amount":1}`
			s.appendRecord(0, expand(`{"op":"c","after":`+row+"}"), s.now)
			s.appendRecord(0, expand(`{"op":"u","before":`+row+`,"after":{"id":"p","card":"c1",`+members+"}}"), s.now)
			s.readWithoutDeadLetters()
			s.want("c1", "n", day, 1)
			s.want("c1", "spend", day, "1?")
			s.mapping.Ignore = []string{"before.amount"}
			s.catchUp()
			s.want("c1", "spend", day, 1)
		})
	}
}

func TestAnEmptyValueOrANullKeyStopsNoStream(t *testing.T) {
	const id, at = "kafka:headers.id", "kafka:headers.at"
	for name, c := range map[string]struct {
		rename           map[string]string
		key, value, want string
		hasHeaders       bool
	}{
		"the time is in the value": {map[string]string{id: "id"}, "c1", "", "0", true},
		"no headers":               {map[string]string{id: "id", at: "time", "kafka:key": "card"}, "c1", "", "0", false},
		"an event without data":    {map[string]string{id: "id", at: "time", "kafka:key": "card"}, "c1", "", "1", true},
		"the card is lacking":      {map[string]string{id: "id", at: "time"}, "c1", "", "0?", true},
		"other headers":            {map[string]string{id + "2": "id", at + "2": "time", "kafka:key": "card"}, "c1", "", "0?", true},
		"the key null":             {map[string]string{"kafka:key": "card"}, "null", `{"id":"p","time":NOW,"amount":1}`, "0", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := streamOfCards(t, codec.NewestRules)
			s.mapping.Rename = c.rename
			s.appendRecord(0, strings.ReplaceAll(c.value, "NOW", fmt.Sprint(s.now)), s.now)
			record := s.logs[0].records[0]
			record.Key = []byte(c.key)
			if c.hasHeaders {
				record.Headers = []kgo.RecordHeader{{Key: "id", Value: []byte("p")}, {Key: "at", Value: fmt.Append(nil, s.now)}}
			}
			s.readWithoutDeadLetters()
			s.want("c1", "n", day, c.want)
			s.mapping.Absent, s.mapping.UnreadableIsJunk = []string{"card"}, true
			s.catchUp()
			s.want("null", "n", day, 0)
		})
	}
}

func TestOneDeadLetterWhoseRequiredValueIsRenamedIsFlagged(t *testing.T) {
	for name, c := range map[string]struct{ members, otherCard string }{
		"its only key is null": {`"card":null,"token":"c1","device":null,"amount":1`, "0?"},
		"one key is null":      {`"card":null,"token":"c1","device":"d1","amount":1`, "0?"},
		"one key is excused":   {`"token":"c1","device":"d1","amount":1`, "0?"},
		"its amount is null":   {`"card":"c1","device":"d1","amount":null,"amt":1`, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, cards(devices, "require: [{fields: [card, amount]}]"))}, false, false)
			s.mayLose, s.mapping.Absent = true, []string{"card"}
			s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,%s}`, s.now, c.members), s.now)
			s.catchUp()
			s.catchUp() // a restart with --absent ends nothing
			s.want("c1", "spend", day, "0?")
			s.want("c2", "spend", day, c.otherCard)
		})
	}
}

func TestAFilledObjectInheritsTheMarksOfEarlierDeadLetters(t *testing.T) {
	for letter, ofOthers := range map[string]string{`{"id":"bad","time":NOW,"card":"c1","amount":"much"}`: "0", "garbage": "0?"} {
		s := streamOfCards(t, codec.NewestRules)
		file := []payment{{id: "p", time: s.now, card: "c1"}}
		s.appendRecord(0, jsonOf(file[0]), s.now)
		s.appendRecord(0, strings.Replace(letter, "NOW", fmt.Sprint(s.now), 1), s.now)
		s.passAndCatchUp(hour)
		s.evolve(cards("      twin: {counter: {}, keep: 24h, bucket: 1s}"))
		s.passAndCatchUp(hour)
		s.must(s.cluster.fill(file, Fill{Objects: []string{"card.twin"}}))
		s.want("c1", "twin", day, "1?")
		s.want("c2", "twin", day, ofOthers)

		s.repairCounted(codec.Period{From: noon - hour, To: noon + hour}, append(file, payment{id: "bad", time: file[0].time, card: "c1"}))
		s.want("c1", "twin", day, 2)
	}
}

func TestAnyFilledObjectIsFlaggedForAnEarlierDeadLetter(t *testing.T) {
	const (
		head    = "fields: {card: string, device: string, shop: string, amount: int}\nentities:\n  card:\n    key: card\n    objects:\n"
		old     = "      n: {counter: {}, where: {shop: s1}, keep: 24h, bucket: 1s}\n"
		counter = "      fresh: {counter: {}, keep: 24h, bucket: 1s}"
		set     = "      fresh: {distinct: {of: shop}, keep: 24h, bucket: 1s}"
		newType = "  device: {key: device, objects: {fresh: {counter: {}, keep: 24h, bucket: 1s}}}"
	)
	for name, c := range map[string]struct {
		objects, entity, letter string
		flagsOthers             bool
	}{
		"a set":                            {old + set, "card", `"card":"k","shop":"s1","amount":1.5`, false},
		"no old object took it":            {old + counter, "card", `"card":"k","shop":"s2","amount":1.5`, false},
		"none took it, and it has no key":  {old + counter, "card", `"card":[],"shop":"s2"`, true},
		"the marked object is dropped":     {counter, "card", `"card":"k","shop":"s1","amount":1.5`, false},
		"a new type":                       {old + newType, "device", `"card":"k","shop":"s1","amount":1.5`, true},
		"a new type, and none took it":     {old + newType, "device", `"card":"k","shop":"s2","amount":1.5`, true},
		"a new type, and it can't be read": {old + newType, "device", `"ca`, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, head+old)}, false, false)
			s.mayLose = true
			file := []payment{{id: "p", time: s.now, card: "k", device: "k", shop: "s0"}}
			s.appendRecord(0, jsonOf(file[0]), s.now)
			s.appendRecord(0, fmt.Sprintf(`{"id":"q","time":%d,"device":"k",%s}`, s.now, c.letter), s.now)
			s.passAndCatchUp(hour)
			s.evolve(head + c.objects)
			s.passAndCatchUp(hour)
			s.must(s.cluster.fill(file, Fill{Objects: []string{c.entity + ".fresh"}}))
			want := func(key string, window time.Duration, value int64, isComplete bool) {
				t.Helper()
				if got := s.ask(api.Question{Entity: c.entity, Key: key, Object: "fresh", Window: window}); got.Value != value || got.Complete != isComplete {
					t.Errorf("%s in %s: got %d, complete: %t; want %d, %t", key, window, got.Value, got.Complete, value, isComplete)
				}
			}
			want("k", 3*time.Hour, 1, false)
			want("k", 90*time.Minute, 0, true)
			want("other", 3*time.Hour, 0, !c.flagsOthers)

			s.repairCounted(codec.Period{From: noon - hour, To: noon + hour}, append(file, payment{id: "q", time: file[0].time, card: "k", device: "k", shop: "s1"}))
			want("k", 3*time.Hour, 2, true)
			want("other", 3*time.Hour, 0, true)
		})
	}
}

func TestExplainingALackLeavesTheFlagOfADeadLetterWithADerivedKey(t *testing.T) {
	const derived = "fields: {pan: string, token: string, amount: int, card: {derive: 'coalesce(token, pan)'}}\n" +
		"entities: {card: {key: card, objects: {n: {counter: {}, keep: 24h, bucket: 1s}}}}"
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, derived)}, false, false)
	s.mayLose = true
	s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"pan":"c1","amount":1.5}`, s.now), s.now)
	s.catchUp()
	s.mapping.Absent = []string{"token"}
	s.catchUp()
	s.want("c1", "n", day, "0?")
	s.want("c2", "n", day, 0)
}

func TestARecordThatHasOnlyItsPlaceInTheLogLacksItsKindOfChange(t *testing.T) {
	s := streamOfCards(t, codec.NewestRules)
	s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"card":"c1","amount":1,"__lsn":7}`, s.now), s.now)
	s.catchUp()
	s.want("c1", "n", day, "1?")
	s.mapping.Absent = append(s.mapping.Absent, "__op")
	s.catchUp()
	s.want("c1", "n", day, 1)
}

// Either of a record's two times may be the wrong one.
func TestADeadLetterIsFlaggedThoughItsRecordsTimestampIsOld(t *testing.T) {
	for stamped, timestamp := range map[string]func(now int64) int64{
		"in seconds": func(now int64) int64 { return now / second },
		"not at all": func(int64) int64 { return -1 },
		"earlier":    func(now int64) int64 { return now - 20*minute },
	} {
		for kind, record := range map[string]string{
			"sound":   `{"id":"q","time":NOW,"card":"c1","amount":1}`,
			"invalid": `{"id":"q","time":NOW,"card":"c1","amount":1.5}`,
			"undated": `{"id":"q","card":"c1","amount":1}`,
		} {
			t.Run(kind+" and stamped "+stamped, func(t *testing.T) {
				s, window := streamOfCards(t, codec.NewestRules), 5*minute
				if kind == "undated" {
					window = hour
				}
				s.passAndCatchUp(second)
				p := payment{id: "q", time: s.now, card: "c1"}
				s.appendRecord(0, strings.ReplaceAll(record, "NOW", fmt.Sprint(s.now)), timestamp(s.now))
				s.passAndCatchUp(second)
				s.want("c1", "n", window, "0?")
				s.want("c2", "n", window, 0)

				s.passAndCatchUp(20 * minute)
				repair := repairOf(codec.Period{From: p.time - 30*minute, To: p.time + 2*minute})
				repair.Events = 1
				_, err := s.job([]payment{p}).Repair(t.Context(), repair)
				s.must(err)
				s.want("c1", "n", hour, 1)
			})
		}
	}
}

func TestARunOfRecordsWithAPlaceholderForTheirTimeIsFlaggedWhenItCame(t *testing.T) {
	for _, perConsumer := range []int{10, 1} {
		s := streamOfCards(t, codec.NewestRules)
		var payments []payment
		for i := range 10 {
			p := payment{id: fmt.Sprint("p", i), time: s.now, card: fmt.Sprint("c", min(i, 1))}
			payments, p.time = append(payments, p), time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
			if s.appendRecord(0, jsonOf(p), s.now); (i+1)%perConsumer == 0 {
				s.passAndCatchUp(second)
			}
		}
		s.want("c0", "n", hour, "0?")
		s.want("c1", "n", hour, "0?")
		s.want("c2", "n", hour, 0)

		s.passAndCatchUp(20 * minute)
		repair := repairOf(codec.Period{From: payments[0].time - minute, To: payments[0].time + minute})
		repair.Events = 10
		_, err := s.job(payments).Repair(t.Context(), repair)
		s.must(err)
		s.want("c1", "n", hour, 9)
	}
}

// A producer stamps its records by the same clock as its events.
func TestARunFromAClockThatWasResetIsFlaggedWhenItCame(t *testing.T) {
	for _, perConsumer := range []int{10, 1} {
		s := streamOfCards(t, codec.NewestRules)
		healthy := payment{id: "h", time: s.now, card: "c2"}
		s.appendRecord(0, jsonOf(healthy), s.now)
		s.passAndCatchUp(second)
		payments := []payment{healthy}
		for i := range 10 {
			p := payment{id: fmt.Sprint("p", i), time: s.now, card: fmt.Sprint("c", min(i, 1))}
			payments, p.time = append(payments, p), time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
			if s.appendRecord(0, jsonOf(p), p.time); (i+1)%perConsumer == 0 {
				s.passAndCatchUp(second)
			}
		}
		s.want("c0", "n", hour, "0?")
		s.want("c1", "n", hour, "0?")
		s.want("c2", "n", hour, 1)

		s.passAndCatchUp(20 * minute)
		s.repairCounted(codec.Period{From: healthy.time - minute, To: healthy.time + minute}, payments)
		s.want("c1", "n", hour, 9)
	}
}
