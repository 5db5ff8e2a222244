package backfill

import (
	"testing"

	"github.com/latelydb/lately/internal/tools/consume"
)

func TestABacklogDoesNotOvertakeAnImportOfEarlierTimes(t *testing.T) {
	for _, unique := range []bool{false, true} {
		s := steadyStream(t, 100_000)
		s.batchBytes = 1 << 10
		earlier := series("earlier", 200, second, s.now-hour)
		const records = 100
		s.appendPayments(0, records)
		s.pass(hour)
		c, taken := s.start(), 0
		var takeOne func()
		takeOne = func() {
			s.onSubmit = nil
			if taken++; taken < records {
				s.must(s.read(c, 0, 1))
				s.flushAll(c)
				s.onSubmit = takeOne
			}
		}
		s.onSubmit = takeOne
		s.wantSummary(s.cluster.load(earlier, Import{UniqueIDs: unique}), Summary{Saved: len(earlier)})
		if taken < 2 || taken >= records {
			t.Errorf("the import took %d commands, and the backlog lasts for %d", taken, records)
		}
		s.onSubmit = nil
		s.catchUp()
		s.want("c1", "count", 5*hour, len(earlier)+records)
	}
}

func TestABacklogOvertakesAnImportOfItsOwnEvents(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		s := steadyStream(t, 100_000)
		events, bringer := series("both", 20, second, s.now), s
		if isNew { // its times are settled when the import compares them
			bringer = &stream{world: s.world, topicID: 9, settings: consume.Settings{Name: "new", HeldIDs: 1000, Disjoint: true}}
		}
		for _, p := range events {
			bringer.appendRecord(0, jsonOf(p), p.time)
		}
		s.pass(hour)
		if isNew {
			s.catchUp()
		}
		s.onSubmit = func() {
			s.onSubmit = nil
			c := bringer.start()
			for number := range bringer.logs {
				s.must(bringer.read(c, number, len(events)))
			}
			s.flushAll(c)
			s.pass(second) // the stream is current, so the shard forgets their IDs
		}
		s.cluster.load(events, Import{})
		s.want("c1", "count", 5*hour, len(events))
	}
}
