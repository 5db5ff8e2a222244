package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A rescued event must be the event that was admitted: ahead of the new primary's writes, and with a stamp of its own time.

// n2 hears nothing of the roster that lists n3, and wins with the log that n3 sends it.
func TestASuccessorWithAnOldRosterSavesPendingEventsAheadOfItsWrites(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.syncTime = 10 * time.Millisecond }), func(s *story) {
		s.partition(s.n1, s.n2)
		s.n2.process.applyStalled = true
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.n1, s.n3)
		pending := s.hideEvents(near)
		s.keepFromStanding(s.n3)
		var waiting []*call
		s.n1.kill()
		for range 10 {
			waiting = append(waiting, far.check(looseTimeout, checkOptions{save: api.SaveFirst}, s.pay()))
		}
		s.untilLeads(s.n2)
		s.run(50 * time.Millisecond)
		s.n2.process.applyStalled = false
		for _, k := range waiting {
			got := s.awaitEnd(k).answers[0]
			lacks := func(p *call) bool { return got.shown&p.event().bit == 0 }
			s.expect(k.err == nil && !got.served.MayMissConcurrent && !slices.ContainsFunc(pending, lacks), "%v got %+v: %v", k, got, k.err)
		}
	})
}

// An idle shard's last entry is up to 20 seconds old.
func TestARescuedEventsIDIsRememberedForItsWholeTime(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.expect(s.await(2*time.Minute, func() bool { return s.n1.WallMs()-s.n1.view(0).Machine.Shard.Stamp() > 15_000 }), "the shard is never idle")
		k := s.hideEvents(near)[0]
		s.n1.kill()
		s.run(electionLimit)
		s.expectCounted(far, []*call{k})
		updates, _, _, _ := s.codec.NewEncoder().AppendCheckEvent(nil, nil, &k.payments[0].Event)
		key, body, _ := codec.SplitUpdate(updates[0].Data)
		s.run(k.beganAt + api.MinRememberIDs - time.Second - s.now)
		s.saveMany(2) // an entry expires what was due at the last
		s.expect(s.primary(0).view(0).Machine.Shard.HasSaved(key, body), "the shard has forgotten the ID within %v", api.MinRememberIDs)
	})
}

func TestNoCopyTrustsAnAnswerBetweenALossOfPendingEventsAndItsMark(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"a power cut":                       (*story).blackout,
		"one holder reboots, one is silent": (*story).leaveOnlyASilentHolder,
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, datacentre, 3, func(s *story) {
				calls, _ := s.hideEventsFromN3()
				fail(s)
				e, roles := calls[0].event(), map[wire.Role]bool{}
				for end := s.now + replicaset.MayMissFor + 5*time.Second; s.now < end; s.run(8 * time.Millisecond) {
					if s.oracle.marked[0] {
						end = min(end, s.now+time.Second)
					}
					for _, m := range s.machines {
						for _, mode := range []wire.Mode{wire.Primary, wire.Quorum, wire.Secondary} {
							s.askAndThen(m, e.key, mode, func(r *read, isComplete bool) {
								roles[r.reply.Role] = true
								s.expect(!isComplete, "a %v answer lacks a pending event, and is complete", r.reply.Role)
							})
						}
					}
				}
				s.expect(s.oracle.marked[0] && roles[wire.RolePrimary], "the shard is marked: %v; these have answered: %v", s.oracle.marked[0], roles)
			})
		})
	}
}

// askAndThen calls judge if the node has answered within a few milliseconds.
func (s *story) askAndThen(m *machine, k *key, mode wire.Mode, judge func(r *read, isComplete bool)) {
	if m.process == nil {
		return
	}
	r := &read{key: k, mode: mode, arrivedAt: s.now}
	m.process.readStalling(r, 0)
	s.after(20*time.Millisecond, func() {
		var values [2]api.Answer
		if r.answered() && r.encoded().Decode(r.reply.Body, values[:]) == nil {
			judge(r, values[0].Complete)
		}
	})
}

func TestOneMachinesLossOfItsMemoryMakesNoAnswerIncomplete(t *testing.T) {
	for _, id := range []nodeID{1, 2} {
		tell(t, datacentre, func(s *story) {
			s.pendingChecks(s.callers.add(client.Config{}), 1)
			s.untilHoldersAre(s.machines...)
			s.reboot(s.node(id))
			inDoubt := func(m *machine) bool {
				v := m.view(0)
				return v != nil && v.MayLackPending && (v.LeaseUntil != 0 || v.FreshAsOf != 0 || v.Confirmed != 0)
			}
			s.expect(!s.runUntil(electionLimit, func() bool { return slices.ContainsFunc(s.machines, inDoubt) }), "a copy doubts the shard's pending events")
		})
	}
}
