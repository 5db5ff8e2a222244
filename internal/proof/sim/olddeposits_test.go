package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

// longerThanIDsLast is too long for a shard to tell whether it has saved a deposit.
const longerThanIDsLast = 11 * time.Minute

func TestADeadSendersEventIsMarkedAfterALongRefusalOfAllWrites(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.segmentBytes = roomySegments.segmentBytes }), func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.expectSaved(s.pendingChecks(sender, 1)...)
		s.keepFull(s.machines...)
		for range 3 {
			for _, m := range s.machines {
				m.process.store.Log().Rotate()
			}
			s.run(21 * time.Second)
		}
		s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.DiskExhausted })
		k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
		s.expect(k.err == nil, "%v failed: %v", k, k.err)
		s.killSender(sender, other)
		k.payments[0].parts[0].key.hasMarkedEvent = true
		s.run(longerThanIDsLast)
		for _, m := range s.machines {
			m.setFull(false)
		}
		s.run(20 * time.Second)
		got := s.answerAbout(other, k)
		s.expect(!got.complete, "the card is complete without an event that a check has counted: %+v", got)
	})
}

func TestAHolderThatWasLongAwayMarksNoSavedEvent(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.callers.cut(link{l.id, 2})
		s.expectSaved(s.pendingChecks(l, 3)...)
		heal := s.isolate(s.n3)
		calls := s.pendingChecks(l, 3)
		s.expectSaved(calls...)
		s.run(longerThanIDsLast)
		heal()
		s.run(5 * time.Second)
		s.expectCounted(l, calls)
	})
}

// countAloneOnN1 cuts n1 off, and has it count an event that no other node knows until the sender's links are reconnected.
func (s *story) countAloneOnN1(sender *caller) (k *call, reconnect func()) {
	s.expectSaved(s.pendingChecks(sender, 1)...)
	reconnect = s.callers.cut(link{sender.id, 2}, link{sender.id, 3})
	s.isolate(s.n1)
	k = s.awaitEnd(sender.check(30*time.Millisecond, savingAfter, s.pay()))
	s.expect(k.err == nil, "%v failed: %v", k, k.err)
	return k, reconnect
}

func TestACopyThatWasLongAwayHasADeadSendersEventMarked(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){
		"cut off":            func(*story) {},
		"frozen":             func(s *story) { s.n1.process.pause() },
		"stopped":            func(s *story) { s.stopCleanly(s.n1) },
		"its copy has moved": func(s *story) { s.run(time.Minute); s.planner.want(0, 2, 3, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, datacentre.with(func(s *shape) { s.nodes = 4 }), func(s *story) {
				near, far := s.newClient(), s.newClient()
				k, _ := s.countAloneOnN1(near)
				s.killSender(near, far)
				k.payments[0].parts[0].key.hasMarkedEvent = true
				s.run(5 * time.Second)
				for _, conn := range slices.Concat(s.n2.process.connections, s.n3.process.connections) {
					if conn.caller == near {
						conn.reset() // as TCP's keepalives do
					}
				}
				meanwhile(s)
				s.run(longerThanIDsLast)
				s.heal()
				s.run(5 * time.Second)
				s.expect(!s.answerAbout(far, k).complete, "the card is complete without an event that a check has counted")
				s.expect(s.stats[shardsMarked] == 0, "the whole shard was marked")
			})
		})
	}
}

func TestACopyThatWasLongAwayMarksNoEventThatItsSenderHasSaved(t *testing.T) {
	for name, end := range map[string]func(*story, *caller){
		"the sender is idle":    func(*story, *caller) {},
		"the sender has closed": (*story).finish,
	} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, datacentre, func(s *story) {
				near, far := s.newClient(), s.newClient()
				k, reconnect := s.countAloneOnN1(near)
				s.callers.cut(s.callers.linksWith(s.n1)...)
				reconnect()
				s.expectSaved(k)
				s.run(time.Minute)
				end(s, near)
				s.run(longerThanIDsLast)
				s.heal()
				s.run(5 * time.Second)
				s.expectCounted(far, []*call{k})
				s.expect(!s.n1.process.host.ReadPath().HoldsUnsavedEvents(), "the old hints have stayed")
			})
		})
	}
}
