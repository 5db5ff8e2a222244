package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

// snapshotWithMark returns the function that takes a machine's disk and its mark back to this moment.
func (s *story) snapshotWithMark(m *machine) (goBack func()) {
	old, oldMark := m.snapshot(), *m.mark
	return func() {
		m.restore(old)
		*m.mark, m.rolledBack = oldMark, true
		clear(m.promised) // or the audit would end the story before the node can hear from a peer
		m.start()
	}
}

func TestAMachineThatGoesBackWithItsMarkIsToldByAPeerThatHeardItSince(t *testing.T) {
	for name, passes := range map[string]func(*replicaset.Frame) bool{
		"by any frame":           nil,
		"by the election itself": func(f *replicaset.Frame) bool { return !f.ShowsLife() },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				s.save()
				s.run(time.Second)
				goBack := s.snapshotWithMark(s.n2)
				reconnect := s.partition(s.n1, s.n3)
				s.save()
				s.run(time.Second)
				s.n1.kill()
				s.network.filter = passes
				goBack()
				s.readEverywhere(5 * time.Second) // the oracle refuses an answer that lacks the write
				s.expect(s.n2.process.host.Counters().Rollbacks == 1, "n2 didn't learn of its rollback once")
				s.network.filter = nil
				reconnect()
				s.n1.start()
				s.expectSettled()
				s.expectAnswersAgain(t)
			})
		})
	}
}

// loseAWriteOfN2 has n1 and n2 save a write that n3 lacks, and ends n1. It returns the function that takes n2 back to before that.
func (s *story) loseAWriteOfN2() (goBack func()) {
	s.save()
	s.run(time.Second)
	goBack = s.snapshotWithMark(s.n2)
	s.partition(s.n1, s.n3)
	s.save()
	s.run(time.Second)
	s.n1.kill()
	return goBack
}

func TestAMachineThatGoesBackWithItsMarkIsToldByAPeerThatHasRestarted(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		goBack := s.loseAWriteOfN2()
		s.n3.kill()
		goBack()
		s.run(time.Second)
		s.n3.start()
		s.readEverywhere(5 * time.Second) // the oracle refuses an answer that lacks the write
		s.expect(s.n2.process.host.Counters().Rollbacks == 1, "n2 didn't learn of its rollback once")
	})
}

// As below, n1's frames bear the counts of a future, in which it has had a few more round trips.
func TestAMachineThatGoesBackIsToldHoweverLongItIsCutOff(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.rolledBack = true
		reconnect := s.network.cut(s.network.around(s.n1.id, false, true)...)
		s.network.filter = func(f *replicaset.Frame) bool {
			if f.From == s.n1.id {
				f.Watermarks.Sender.Frames += 3
				f.Watermarks.Sender.Rounds += 3
			}
			return true
		}
		s.run(200 * time.Millisecond)
		s.network.filter = func(f *replicaset.Frame) bool { return f.From != s.n1.id }
		s.run(3 * time.Second)
		s.network.filter = nil
		reconnect()
		s.until("n1 learns of its rollback", func() bool { return s.n1.process.host.Counters().Rollbacks == 1 })
		s.expectSettled()
	})
}

// The simulator can't copy a process. So the primary's frames bear, for a while, the counts of a future that it then has no memory of.
func TestAMachineThatGoesBackIsToldThoughItsLogIsLongEnough(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.rolledBack = true
		reconnect := s.network.cut(s.network.around(s.n1.id, false, true)...)
		s.network.filter = func(f *replicaset.Frame) bool {
			if f.From == s.n1.id {
				f.Watermarks.Sender.Frames += 10_000
			}
			return true
		}
		s.run(200 * time.Millisecond)
		s.network.filter = nil
		s.probes.newWrite(0, 20, 0).send(s.n1)
		s.run(100 * time.Millisecond)
		reconnect()
		s.until("n1 learns of its rollback", func() bool { return s.n1.process.host.Counters().Rollbacks == 1 })
		s.expectSettled()
	})
}

// A caller finds a rollback by the origin that began with it, so that must outlast the failovers before the caller's next call.
func TestAnOriginOutlastsFailoversAndEndsWhenAllNodesRestart(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		saveAndSettle := func() *machine {
			s.expectSettled()
			s.save()
			s.run(time.Second)
			return s.machines[slices.IndexFunc(s.machines, s.leads)]
		}
		primary := saveAndSettle()
		first := primary.view(0).Origin
		for range 3 {
			primary.kill()
			s.save()
			primary.start()
			primary = saveAndSettle()
			s.expect(first.Start != 0 && primary.view(0).Origin == first, "the origin %v became %v", first, primary.view(0).Origin)
		}
		committed := s.state(primary).Commit
		for _, m := range s.machines {
			s.restart(m)
		}
		next := saveAndSettle().view(0).Origin
		s.expect(next.Start > committed && next.ID != first.ID, "the origin %v follows %v, which reached %d", next, first, committed)
	})
}
