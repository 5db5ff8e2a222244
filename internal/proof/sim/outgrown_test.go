package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const smallBudget = 2 << 20

// fill has the shards take three times smallBudget.
func (s *story) fill() {
	w, payload := s.newCrowd(1), strings.Repeat("p", 900)
	w.send = func(l *caller, done func(*api.Error)) {
		events := []api.Event{w.newEvent(l, fmt.Sprint("new", w.sent), 0, payload)}
		events[0].Time = events[0].Time.Add(-4 * time.Minute) // so it expires ahead of the events that the oracle knows
		l.start(client.NewRecord(l.view, l.options(0), events, receiver[[]api.Result](func(_ []api.Result, err *api.Error) { done(err) })), 1)
	}
	s.run(5 * time.Second)
	w.start(2000)
	s.until("enough data", func() bool { return s.n1.process.stateBytes() > 3*smallBudget })
	w.perSecond = 0
	s.run(time.Second)
}

// outgrow has the shards take three times n3's budget while that is down, and starts it again. It returns the most that n3 has used since.
func (s *story) outgrow() (peak func() int64) {
	s.run(time.Second)
	s.n3.kill()
	s.n3.stateBudget = smallBudget
	s.fill()
	s.n3.start()
	var most int64
	var watch func()
	watch = func() {
		if s.n3.process != nil && s.n3.stateBudget > 0 {
			most = max(most, s.n3.process.stateBytes())
			s.after(10*time.Millisecond, watch)
		}
	}
	watch()
	s.until("n3's overflow", func() bool { return s.n3.process.host.IsOutgrown() })
	s.run(2 * time.Second)
	return func() int64 { return most }
}

func (s *story) expectWritesEverywhere() {
	w := s.newWriters(1, 10)
	w.start(200)
	w.expectPrompt(time.Second)
}

func TestAReturningNodeStopsAtItsBudgetAndStopsNoWrites(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, logTail := range map[string]uint64{"from the log": 64 << 20, "from checkpoints": 256 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.shards, s.logTail = 24, logTail }), func(s *story) {
				peak := s.outgrow()
				s.run(20 * time.Second)
				s.expectWritesEverywhere()
				t.Logf("n3 took %d KiB, and fetched %d checkpoints", peak()>>10, s.stats["checkpoints fetched"])
				s.expect(peak() < 2*smallBudget, "n3 took %d bytes", peak())
				for id := range shardID(s.shards) {
					s.expect(!s.n3.view(id).Leads, "n3 leads %v", id)
				}
				s.n3.stateBudget = 0 // the cure, after which the story's end finds all copies equal
				s.restart(s.n3)
			})
		})
	}
}

func TestAnOutgrownNodeStillMakesAMajorityForReads(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, crowded, func(s *story) {
		peak := s.outgrow()
		s.n1.kill()
		s.untilLeads(s.n2)
		s.until("an answer", func() bool { return s.awaitReply(s.ask(s.n2, wire.Primary)).answered() })
		s.run(5 * time.Second)
		s.expect(s.n2.view(0).Writes == replicaset.MemoryFull, "with one copy that applies, the shard says %q", s.n2.view(0).Writes)
		s.n1.start()
		s.run(5 * time.Second)
		s.expectWritesEverywhere()
		t.Logf("n3 took %d KiB", peak()>>10)
		s.expect(s.n3.process.stateBytes() < 2*smallBudget, "n3 has %d bytes", s.n3.process.stateBytes())
		s.n3.stateBudget = 0
	})
}

func TestAnOutgrownNodeRejoinsOnceTheDataHasExpired(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, crowded.with(func(s *shape) { s.shards = 6 }), func(s *story) {
		s.outgrow()
		s.run(50 * time.Minute)
		s.expect(s.n3.process.host.IsOutgrown(), "n3 has rejoined with %d bytes", s.n1.process.stateBytes())
		s.expect(s.runUntil(9*time.Minute, func() bool { return !s.n3.process.host.IsOutgrown() }), "n3 has %d bytes, and n1 %d", s.n3.process.stateBytes(), s.n1.process.stateBytes())
	})
}

func TestNodesThatAreAllOutgrownStillAnswer(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.saveMany(5)
		for _, m := range s.machines {
			m.stateBudget = 16
			s.restart(m)
		}
		s.readUntil(s.now+refusalLimit, s.oracle.anyKey(0), wire.Primary, nil)
		for _, m := range s.machines {
			s.expect(m.process.host.IsOutgrown(), "%v is not outgrown", m)
			m.stateBudget = 0
		}
	})
}

// expectWritesOnceExpired waits for the expiry of what fill has saved.
func (s *story) expectWritesOnceExpired(limited ...*machine) {
	s.run(57 * time.Minute)
	for _, m := range limited {
		s.expect(!m.process.host.IsOutgrown() && m.process.stateBytes() < smallBudget/2, "%v has %d bytes, and n1 %d", m, m.process.stateBytes(), s.n1.process.stateBytes())
	}
	s.expectWritesEverywhere()
}

func TestOutgrownNodesThatAMajorityNeedsRejoinOnceTheDataHasExpired(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, story := range map[string]func(*story){
		"two of three": func(s *story) {
			s.fill()
			for _, m := range []*machine{s.n2, s.n3} {
				m.stateBudget = smallBudget
				s.restart(m)
				s.until("an overflow", func() bool { return m.process.host.IsOutgrown() })
				s.run(5 * time.Second)
			}
			s.expectWritesOnceExpired(s.n2, s.n3)
		},
		"one beside a dead one": func(s *story) {
			s.outgrow()
			s.n2.kill()
			s.expectWritesOnceExpired(s.n3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.shards, s.logTail = 3, 64<<20 }), story)
		})
	}
}

func TestUnderRules7ANodePastItsBudgetStopsNoWritesOnceTheDataHasExpired(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	t.Parallel()
	tellOnce(t, crowded.with(func(s *shape) { s.shards, s.oldRules = 3, codec.RulesV7 }), func(s *story) {
		s.fill()
		s.n3.stateBudget = smallBudget
		s.restart(s.n3)
		s.expectWritesOnceExpired(s.n3)
	})
}
