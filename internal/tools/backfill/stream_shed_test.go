package backfill

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestShedIDsAreFreedAndTheirPeriodIsIncomplete(t *testing.T) {
	const events = 200
	s := steadyStream(t, 1<<20)
	for i := range events {
		p := payment{id: fmt.Sprint(i), time: s.now, card: "c1"}
		s.live(p)
		s.produce(jsonOf(p), s.now)
		s.pass(minute)
	}
	for shard := range s.copies {
		s.apply(shard, codec.ShedIDs())
	}
	if kept := s.mostIDs(); kept < events/3 || kept > 2*events/3 {
		t.Errorf("%d of %d IDs are kept", kept, events)
	}
	s.mayLose = true
	s.catchUp()
	s.want("c1", "count", 5*hour, "200?")
	s.want("c1", "count", 15*minute, 15)
}

// backlogOfOneCard has ten minutes of a card's events, a second apart and in two partitions, wait for half an hour.
func backlogOfOneCard(t *testing.T, heldIDs uint64) *stream {
	s := steadyStream(t, heldIDs)
	for i := range 600 {
		s.appendRecord(i%2, jsonOf(payment{id: fmt.Sprint(i), time: s.now, card: "c1"}), s.now)
		s.now += second
	}
	s.now += 30 * minute
	c := s.start()
	s.must(s.read(c, 0, 250))
	s.flushAll(c)
	return s
}

func TestAHotKeysBacklogKeepsTheIDsThatACurrentStreamWould(t *testing.T) {
	s := backlogOfOneCard(t, 20)
	s.catchUp() // which fails on a dead letter
	s.want("c1", "count", 5*hour, 600)
}

func TestEventsThatMayRepeatAShedBacklogAreDeadLetters(t *testing.T) {
	s := backlogOfOneCard(t, 1<<20)
	for shard := range s.copies {
		s.apply(shard, codec.ShedIDs())
	}
	if kept := s.mostIDs(); kept > 125 {
		t.Errorf("%d of 250 IDs are kept", kept)
	}
	s.mayLose = true
	s.catchUp()
	if len(s.deadLettered) == 0 || !s.hasLoss(codec.GapStream) {
		t.Errorf("events from the time of the shed IDs gave %d dead letters, and a gap: %v", len(s.deadLettered), s.hasLoss(codec.GapStream))
	}
}
