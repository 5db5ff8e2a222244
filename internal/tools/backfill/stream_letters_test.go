package backfill

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// appendLate produces n payments of the card c1 that are 6 minutes old.
func (s *stream) appendLate(partition, n int) (payments []payment) {
	for range n {
		s.serial++
		p := payment{id: fmt.Sprint("late", s.serial), time: s.now - 6*minute, card: "c1"}
		payments, s.due[jsonOf(p)] = append(payments, p), true
		s.appendRecord(partition, jsonOf(p), s.now)
	}
	return payments
}

// mayCountOf has a new consumer read one partition, and returns what its dead letters say.
func (s *stream) mayCountOf(partition int) string {
	var mayCount []bool
	c := s.start()
	c.DeadLetter = func(_ context.Context, rejections []consume.Rejection) error {
		for _, r := range rejections {
			mayCount = append(mayCount, r.MayCount)
		}
		return nil
	}
	s.must(s.read(c, partition, len(s.logs[partition].records)))
	s.flushAll(c)
	return fmt.Sprint(mayCount)
}

func TestABacklogOfLateRecordsIsFlaggedForItsEntitiesUntilItIsImported(t *testing.T) {
	s := steadyStream(t, 1000)
	var late []payment
	for range 20 {
		late = append(late, s.appendLate(0, 1)...)
		s.appendPayments(0, 2) // of another producer
	}
	s.catchUp()
	s.want("c1", "count", 5*hour, "40?")
	s.want("c1", "count", 5*minute, 40)
	s.want("c2", "count", 5*hour, 0)
	s.chunk(api.Import{Job: "letters", Before: time.UnixMilli(s.now - 5*minute), Disjoint: true}, late...)
	s.want("c1", "count", 5*hour, 60)
}

func TestOneLateRecordIsFlaggedForItsEntitiesUntilItIsImported(t *testing.T) {
	s := steadyStream(t, 1000)
	s.appendPayments(0, 200)
	late := s.appendLate(0, 1)
	s.appendPayments(0, 200)
	s.catchUp()
	s.want("c1", "count", 5*hour, "400?")
	s.want("c1", "count", 5*minute, 400)
	s.want("c2", "count", 5*hour, 0)
	s.chunk(api.Import{Job: "letters", Before: time.UnixMilli(s.now - 5*minute), Disjoint: true}, late...)
	s.want("c1", "count", 5*hour, 401)
}

func TestOneLateRecordWhoseKeyIsRenamedIsFlagged(t *testing.T) {
	for name, keys := range map[string]string{"its only key": `"token":"c1"`, "one of two": `"token":"c1","device":"d1"`} {
		t.Run(name, func(t *testing.T) {
			s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, cards(devices))}, false, false)
			s.mayLose = true
			s.appendRecord(0, fmt.Sprintf(`{"id":"p","time":%d,"amount":1,%s}`, s.now-6*minute, keys), s.now)
			s.catchUp()
			s.want("c1", "n", hour, "0?")
		})
	}
}

func TestATrickleOfDeclaredJunkFlagsNothing(t *testing.T) {
	s := steadyStream(t, 10_000)
	s.mapping.UnreadableIsJunk = true
	for i := range 50 {
		s.appendRecord(0, fmt.Sprint("garbage ", i), s.now)
		s.due[fmt.Sprint("garbage ", i)] = true
		s.appendPayments(0, 30)
	}
	s.catchUp()
	s.want("c1", "count", 5*hour, 1500)
}

func TestRecordsThatAnotherProducersClockMakesLateAreFlagged(t *testing.T) {
	s := steadyStream(t, 100_000)
	s.mayLose = true
	for range 42 { // enough to let the clock jump twice
		s.appendBatch(0, "c2", 12*minute)
	}
	s.appendPayments(0, 3)
	s.pass(hour)
	s.catchUp()
	s.want("c1", "count", 5*hour, "0?")
	s.want("c2", "count", 5*hour, 8400)
}

func TestALetterMayCountIfAnotherEntitySavedItsEvent(t *testing.T) {
	s := steadyStream(t, 1000)
	s.withEntityType("shop")
	s.catchUp()
	s.appendRecord(0, jsonOf(payment{id: "p", time: s.now, card: "c1", shop: "s1", amount: 1}), s.now)
	s.appendRecord(0, jsonOf(payment{id: "p", time: s.now, card: "c2", shop: "s1", amount: 500}), s.now)
	if got := s.mayCountOf(0); got != "[true]" {
		t.Errorf("may-count is %s", got)
	}
	s.want("c2", "count", 5*hour, 1)
}

func TestALateResendMayCountWhileAnotherPartitionCanBringItsOriginal(t *testing.T) {
	s := steadyStream(t, 1000)
	p := payment{id: "p", time: s.now, card: "c1"}
	s.appendRecord(0, jsonOf(p), s.now)
	s.pass(6 * minute)
	s.appendRecord(1, jsonOf(p), s.now)
	if got := s.mayCountOf(1); got != "[true]" {
		t.Errorf("may-count is %s", got)
	}
	s.catchUp()
	s.want("c1", "count", 5*hour, 1)
}

// carryingStream is a steady stream that is said to carry all events.
func carryingStream(t *testing.T) *stream {
	s := steadyStream(t, 1000)
	s.settings.CarriesAll = true
	s.catchUp()
	return s
}

func TestAnEventThatARestoreLostIsFlaggedIfItsRecordIsLate(t *testing.T) {
	for _, recordComes := range []string{"before the restore", "after the gap has closed"} {
		s := carryingStream(t)
		b := s.backUp()
		p := payment{id: "p", time: s.now, card: "c1"}
		s.live(p)
		s.pass(6 * minute)
		if recordComes == "before the restore" {
			s.appendRecord(0, jsonOf(p), s.now)
			s.catchUp() // a duplicate
		}
		s.restore(b)
		s.vouch("payments")
		s.due[jsonOf(p)] = false
		s.catchUp()
		s.pass(12 * minute)
		s.catchUp()
		if recordComes != "before the restore" {
			s.appendRecord(0, jsonOf(p), s.now)
			s.catchUp()
		}
		s.want("c1", "count", hour, "0?")
		s.want("c2", "count", hour, 0)
	}
}

// The record stands for one that was valid under the schema of its time.
func TestAnEventThatARestoreLostIsFlaggedIfItsRecordIsInvalid(t *testing.T) {
	s := carryingStream(t)
	b := s.backUp()
	p := payment{id: "p", time: s.now, card: "c1"}
	s.live(p)
	s.appendInvalid(p)
	s.catchUp()
	s.want("c1", "count", hour, 1) // the card has an event of that ID
	s.restore(b)
	s.mayLose = true
	s.vouch("payments")
	s.catchUp()
	s.pass(12 * minute)
	s.catchUp()
	s.want("c1", "count", hour, "0?")
}

func (s *stream) appendInvalid(p payment) {
	record := strings.Replace(jsonOf(p), `"amount":0`, `"amount":"high"`, 1)
	s.appendRecord(0, record, s.now)
	s.due[record] = true
}

func TestAnInvalidRecordFromAfterARestoreLetsItsGapClose(t *testing.T) {
	s := carryingStream(t)
	s.restore(s.backUp())
	s.vouch("payments")
	s.pass(12 * minute)
	s.appendInvalid(payment{id: "p", time: s.now, card: "c1"})
	s.catchUp()
	s.want("c1", "count", hour, "0?")
	s.want("c2", "count", hour, 0)
}

// promote replaces each shard with one that has followed an archive up to the backup.
func (c *cluster) promote(b backup) {
	for shard, pages := range b.pages {
		for i, replaced := range c.copies[shard] {
			replaced.Close()
			c.copies[shard][i] = c.newShard(shard)
		}
		c.apply(shard, codec.SetRules(codec.NewestRules))
		c.apply(shard, codec.Follow{Action: codec.BeginCheckpoint, Checkpoint: 1}.Command())
		for number, page := range pages {
			c.apply(shard, codec.Follow{Action: codec.LoadPage, Checkpoint: 1, Number: uint64(number), Data: page}.Command())
		}
	}
	c.everywhere(codec.Follow{Action: codec.EndCheckpoint, Checkpoint: 1}.Command())
	c.everywhere(codec.Follow{Action: codec.StopFollowing}.Command())
	c.startCatalog(b.jobs)
}

func TestStreamsCloseAPromotionsGap(t *testing.T) {
	for _, sourceStops := range []bool{false, true} {
		s := carryingStream(t)
		b := s.backUp()
		s.appendPayments(0, 50)
		s.catchUp()
		s.promote(b)
		s.want("c1", "count", hour, "0?")
		s.pass(20 * minute)
		s.appendPayments(0, 7)
		if sourceStops {
			s.everywhere(codec.SourceStopped())
		}
		s.pass(12 * minute)
		s.catchUp()
		s.want("c1", "count", hour, "57?")
		s.vouch("payments")
		if s.catchUp(); !sourceStops {
			s.want("c1", "count", hour, "57?")
			s.pass(12 * minute)
			s.catchUp()
		}
		s.want("c1", "count", hour, 57)
	}
}

func TestStreamsCloseARestoresGapOnlyOnceAllAreNamed(t *testing.T) {
	s := carryingStream(t)
	b := s.backUp()
	newer := &stream{world: s.world, topicID: 9, settings: consume.Settings{Name: "newer", HeldIDs: 1000, CarriesAll: true, Disjoint: true}}
	newer.appendRecord(0, jsonOf(payment{id: "early", time: s.now - hour, card: "c2"}), s.now-hour)
	newer.appendPayments(0, 50)
	catchUp := func(streams ...*stream) {
		for _, one := range streams {
			c := one.start()
			for number := range one.logs {
				one.must(one.read(c, number, 100))
			}
			one.flushAll(c)
		}
	}
	catchUp(newer)
	s.restore(b)
	vouch := func(streams ...string) func() (Report, error) {
		return func() (Report, error) {
			_, err := s.jobOn("", Options{}).vouch(t.Context(), streams...)
			return Report{}, err
		}
	}
	s.pass(12 * minute)
	s.vouch()
	catchUp(s)
	s.want("c1", "count", 30*minute, "0?")
	s.refused(`no stream "newer"`, vouch("payments", "newer"))

	newer.settings.CarriesAll = false
	catchUp(newer)
	s.refused("without --carries-all-events", vouch("payments", "newer"))
	newer.settings.CarriesAll = true
	catchUp(newer, s)
	s.refused(`lacks "newer"`, vouch("payments"))
	s.want("c1", "count", 30*minute, "50?")
	s.vouch("payments", "newer")
	s.failOver(0)
	catchUp(s)
	s.want("c1", "count", 30*minute, 50)

	s.restore(s.backUp()) // the names were for the earlier restore
	s.vouch()
	s.pass(12 * minute)
	catchUp(s, newer)
	s.want("c1", "count", 30*minute, "50?")
}

func TestOneStreamsHistoryDoesNotVoidAnothersDisjoint(t *testing.T) {
	first := steadyStream(t, 100_000)
	began := first.now
	history := func(s *stream) {
		for i := range int64(9000) {
			s.appendRecord(int(i%2), jsonOf(payment{id: fmt.Sprint(s.settings.Name, i), time: began + i*second, card: "c1"}), began+i*second)
		}
	}
	history(first)
	first.pass(3 * hour)
	first.catchUp()
	first.pass(second)

	other := &stream{world: first.world, topicID: 9, settings: consume.Settings{Name: "other", HeldIDs: 100_000, Disjoint: true}}
	history(other)
	c := other.start()
	for number := range other.logs {
		other.must(other.read(c, number, 9000))
	}
	other.flushAll(c)
	first.want("c1", "count", 5*hour, 18_000)
}

func TestAStreamThatWasRetiredUnderOldRulesCountsOnce(t *testing.T) {
	w := &world{cluster: newCluster(t, 1, codec.RulesV2, cards())}
	open := func(name string, id byte) *stream {
		s := &stream{world: w, topicID: id, mayLose: true, deadLettered: map[string]bool{}}
		s.settings = consume.Settings{Name: name, HeldIDs: 1000, Disjoint: true}
		return s
	}
	retired, other := open("retired", 1), open("other", 2)
	readAll := func(s *stream) {
		c := s.start()
		for number := range s.logs {
			s.must(s.read(c, number, 10))
		}
		s.flushAll(c)
	}
	retired.appendPayments(0, 10)
	readAll(retired)
	readAll(other)
	w.everywhere(codec.RetireStream("retired"))
	w.everywhere(codec.SetRules(codec.RulesV3))
	w.everywhere(codec.SetRules(codec.NewestRules))
	w.pass(12 * minute)
	readAll(other)
	w.pass(second)
	readAll(retired)
	w.want("c1", "n", hour, "10?")
}

func TestAFastClockInABacklogHidesNoLag(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		current := steadyStream(t, 100_000)
		s := current
		if isNew {
			s = &stream{world: s.world, topicID: 9, settings: consume.Settings{Name: "new", HeldIDs: 100_000}}
		}
		for partition := range s.logs {
			for range 42 {
				s.appendBatch(partition, "c2", 12*minute)
			}
		}
		arrived := s.now
		s.pass(hour)
		if isNew {
			current.catchUp()
		}
		c := s.start()
		for number, log := range s.logs {
			s.must(s.read(c, number, len(log.records)-1))
		}
		c.Heartbeat(s.now, nil)
		s.flushAll(c)
		s.failOver(0)
		for _, held := range s.copies[0] {
			if reached := held.StreamsReached(); reached > arrived || reached == 0 || !isNew && reached != arrived {
				t.Errorf("new: %v: the lag is %d ms, and a record has been unread for %d", isNew, s.now-reached, s.now-arrived)
			}
		}
		s.catchUp() // which requires a lag of 0
	}
}

func TestReusedIDsAreFlaggedHoweverRare(t *testing.T) {
	for _, c := range []struct {
		reuses, between int
		want            string
	}{{0, 0, "1"}, {9, 0, "1?"}, {10, 0, "1?"}, {10, 10, "1?"}, {50, 11, "1?"}} {
		s := steadyStream(t, 10_000)
		cards := []string{"c1", "c2", "c3", "c4"} // of several shards
		for _, card := range cards {
			s.appendRecord(0, jsonOf(payment{id: "always the same", time: s.now, card: card}), s.now)
		}
		for n := range c.reuses {
			p := payment{id: "always the same", time: s.now, card: cards[n%len(cards)], amount: int64(n + 1)}
			s.due[jsonOf(p)] = true
			s.appendRecord(0, jsonOf(p), s.now)
			for other := range c.between {
				s.appendRecord(0, jsonOf(payment{id: fmt.Sprint(n, "-", other), time: s.now, card: "other"}), s.now)
			}
		}
		s.mayLose = c.want == "1?"
		s.catchUp()
		for _, card := range cards {
			s.want(card, "count", hour, c.want)
		}
	}
}

func TestABackdatedRecordIsLateIfItProvablyArrivedLate(t *testing.T) {
	for age, want := range map[int64]int{5 * minute: 1, 5*minute + 1: 0} {
		s := steadyStream(t, 1000)
		s.appendRecord(0, jsonOf(payment{id: "p", time: s.now - age, card: "c1"}), s.now-age)
		if got := s.mayCountOf(0); got != []string{"[true]", "[]"}[want] {
			t.Errorf("at an age of %d ms, may-count is %s", age, got)
		}
		s.want("c1", "count", hour, []string{"0?", "1"}[want])
	}
}

func TestAnImportNamesTheRepairForLateRecordsThatStayFlagged(t *testing.T) {
	for count, wereSaved := range map[int]bool{20: true, 7000: false} {
		s := carryingStream(t)
		late := series("late", count, 10, s.now-hour)
		if wereSaved {
			s.cluster.load(late, Import{UniqueIDs: true})
		}
		for _, p := range late {
			s.due[jsonOf(p)] = true
			s.appendRecord(0, jsonOf(p), s.now)
		}
		s.catchUp()
		advice := strings.Join(s.cluster.load(late, Import{}).Advice, "\n")
		s.want("c1", "count", 5*hour, fmt.Sprint(count, "?"))
		var from, to string
		_, command, _ := strings.Cut(advice, "lately repair ")
		if _, err := fmt.Sscanf(command, "--from %s --to %s", &from, &to); err != nil {
			t.Fatalf("the import said %q", advice)
		}
		parse := func(text string) time.Time {
			at, err := time.Parse(time.RFC3339, text)
			s.must(err)
			return at
		}
		_, err := s.job(late).Repair(t.Context(), Repair{From: parse(from), To: parse(to), Events: len(late)})
		s.must(err)
		s.want("c1", "count", 5*hour, count)
	}
}

func TestALargeBatchIsReadInParts(t *testing.T) {
	const records = 50_000
	s := steadyStream(t, 1000)
	for range records {
		s.appendRecord(0, "garbage", s.now)
	}
	var most, all int
	c := s.start()
	c.DeadLetter = func(_ context.Context, rejections []consume.Rejection) error {
		most, all = max(most, len(rejections)), all+len(rejections)
		return nil
	}
	s.must(s.read(c, 0, records))
	if most > records/2 || all != records {
		t.Errorf("%d dead letters, of which %d were in memory together", all, most)
	}
}
