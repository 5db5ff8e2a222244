package history

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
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

func TestARunOfLateRecordsIsFlaggedForItsEntitiesUntilItIsImported(t *testing.T) {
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

func TestATrickleOfDeadLettersFlagsNothing(t *testing.T) {
	s := steadyStream(t, 10_000)
	for i := range 50 {
		s.appendLate(0, 1)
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
		s.vouch()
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

func TestStreamsCloseARestoresGapOnlyAfterTheVouch(t *testing.T) {
	s := carryingStream(t)
	s.restore(s.backUp())
	s.pass(12 * minute)
	s.catchUp()
	if !s.hasLoss(codec.GapRestore) {
		t.Fatal("the gap closed while a stream that the backup lacks could still come")
	}
	s.vouch()
	s.catchUp()
	s.want("c1", "count", hour, 0)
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
		c.Rules = func() codec.Rules { return w.Map().Rules }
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

func TestKnownAFastClockInABacklogHidesNoLag(t *testing.T) {
	bug := knownbug.Open(t, "a-fast-clock-in-a-backlog")
	s := steadyStream(t, 100_000)
	for partition := range s.logs {
		for range 42 {
			s.appendBatch(partition, "c2", 12*minute)
		}
	}
	arrived := s.now
	s.pass(hour)
	c := s.start()
	for number, log := range s.logs {
		s.must(s.read(c, number, len(log.records)-1))
	}
	c.Heartbeat(s.now, nil)
	s.flushAll(c)
	if reached := s.copies[0][0].StreamsReached(); reached > arrived {
		bug.Errorf("the lag is %d ms, and a record has been unread for %d", s.now-reached, s.now-arrived)
	}
}

func TestKnownARunOfReusedIDsIsFlagged(t *testing.T) {
	bug := knownbug.Open(t, "answers-lack-dead-letters")
	s := steadyStream(t, 1000)
	for amount := range int64(50) {
		p := payment{id: "always the same", time: s.now, card: "c1", amount: amount}
		s.due[jsonOf(p)] = amount > 0
		s.appendRecord(0, jsonOf(p), s.now)
	}
	s.catchUp()
	if answer := s.ask(api.Question{Entity: "card", Key: "c1", Object: "count", Window: time.Hour}); answer.Complete {
		bug.Errorf("49 of 50 records are dead letters, and the count is %d, complete", answer.Value)
	}
}

func TestKnownTheImportOfALargeRunEndsItsFlag(t *testing.T) {
	bug := knownbug.Open(t, "an-import-leaves-late-records-flagged")
	s := steadyStream(t, 1000)
	late := s.appendLate(0, 3000)
	s.catchUp()
	s.chunk(api.Import{Job: "letters", Before: time.UnixMilli(s.now - 5*minute), Disjoint: true}, late...)
	answer := s.ask(api.Question{Entity: "card", Key: "c1", Object: "count", Window: time.Hour})
	if answer.Value != 3000 {
		t.Fatalf("%d events count", answer.Value)
	}
	if !answer.Complete {
		bug.Errorf("every letter is imported, and the answer says: %s", answer.Reason)
	}
}
