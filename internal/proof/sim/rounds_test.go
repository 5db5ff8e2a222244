package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
)

// inRounds has rounds so long that a script can act between two of them, yet shorter than the wait before a resend.
var inRounds = threeNodes.with(func(s *shape) { s.round = 100 * time.Millisecond })

func (p *process) emptyRound() {
	p.step(func() { p.host.BeginRound(flow.Waiting{Bytes: 1, Quiet: true}) })
}

// offerBetweenRounds has n1 propose a round soon after both secondaries have had one of their own.
func (s *story) offerBetweenRounds(awaited bool) *write {
	s.n1.process.emptyRound()
	s.run(s.round * 5 / 4)
	s.n2.process.emptyRound()
	s.n3.process.emptyRound()
	w := s.probes.newWrite(0, 1, 0)
	w.awaited = awaited
	s.n1.process.serveWrite(w)
	s.run(s.round / 2)
	return w
}

func TestDeferredEntriesAreAcknowledgedOnlyAfterTheRoundsFsync(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		w := s.offerBetweenRounds(false)
		for _, m := range []*machine{s.n2, s.n3} {
			s.expect(s.state(m).End == s.state(s.n1).End, "the entry didn't reach %v", m)
			s.expect(m.process.synced < m.process.store.End(), "%v fsynced before its round", m)
		}
		s.expect(w.outcomes == nil, "a write that was on one disk was acknowledged")
		s.run(s.round * 3 / 4)
		s.expect(w.outcomes != nil, "the secondaries' rounds didn't commit the write")
	})
}

func TestPowerCutBetweenRoundsLosesNoAcknowledgedWrite(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.n1.diskStalled = true
		s.offerBetweenRounds(false)
		for _, m := range s.machines {
			m.cutPower()
		}
	})
}

func TestAwaitedWriteDoesNotWaitForARound(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.expect(s.offerBetweenRounds(true).outcomes != nil, "the write waited for the secondaries' rounds")
	})
}

func TestDeferredEntriesDoNotWaitOnANodeThatHasHadNoRound(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.n1.process.emptyRound()
		s.run(s.round * 5 / 4)
		w := s.probes.newWrite(0, 1, 0)
		s.n1.process.serveWrite(w)
		s.run(s.round / 2)
		s.expect(w.outcomes != nil, "idle secondaries waited for a round")
	})
}

func TestEntriesAndHeartbeatsCauseNoReviewOfACopy(t *testing.T) {
	tellOnce(t, crowded.with(func(s *shape) { s.shards = 12 }), func(s *story) {
		w := s.newWriters(4, 10)
		w.start(3000)
		s.run(time.Second)
		reviews, entries := s.n1.process.host.Status().Reviews, s.state(s.n1).End.Index
		s.run(time.Second)
		w.perSecond = 0
		reviews, entries = s.n1.process.host.Status().Reviews-reviews, s.state(s.n1).End.Index-entries
		const ticks = 10
		s.expect(entries > 4*ticks && int(reviews) <= 2*ticks*s.shards, "with %d entries of a shard, each copy was reviewed %d times", entries, int(reviews)/s.shards)
	})
}

func TestTheFastTicksOfOneShardCauseNoReviewOfTheOthers(t *testing.T) {
	tellOnce(t, threeNodes.with(func(s *shape) { s.shards = 24 }), func(s *story) {
		s.run(time.Second)
		p := s.n2.process
		reviews := p.host.Counters().Reviews
		for range 100 {
			p.step(func() { p.host.TicketFor(0) })
			s.run(10 * time.Millisecond)
		}
		const beats = 10
		each := int(p.host.Counters().Reviews-reviews) / s.shards
		s.expect(each <= 4*beats, "each copy was reviewed %d times", each)
	})
}

// fleetRound is the time between a fleet's rounds, and fleetPromised the wait for an acknowledgement that the docs give there.
const fleetRound, fleetPromised = 24 * time.Millisecond, 100 * time.Millisecond

var smallFleet = crowded.with(func(s *shape) { s.nodes, s.shards, s.round = 14, 28, fleetRound })

func TestANodeOfAFleetFsyncsOnceInARoundAtAnyLoad(t *testing.T) {
	skipIfShort(t)
	for name, c := range map[string]struct {
		clients, perSecond, payloadBytes int
		blocking                         bool
	}{
		"quiet streams":        {20, 500, 10, false},
		"large rounds":         {2, 12000, 1000, false},
		"many blocked callers": {200, 3000, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, smallFleet.with(func(s *shape) { s.applyPerByte = time.Nanosecond }), func(s *story) {
				w := s.newWriters(c.clients, c.payloadBytes)
				w.deadline, w.blocking = fleetPromised, c.blocking
				w.start(float64(c.perSecond))
				s.run(time.Second)
				before := s.stats["fsyncs"]
				s.run(time.Second / 2)
				w.perSecond = 0
				perRound := float64(s.stats["fsyncs"]-before) / float64(s.nodes) / float64(time.Second/2/fleetRound)
				s.expect(perRound < 1.2, "a node made %.1f fsyncs in a round", perRound)
				s.run(fleetPromised)
				s.expect(w.served == w.sent && w.served > 0, "%d of %d events were saved", w.served, w.sent)
			})
		})
	}
}

func TestALoneCallerThatPausesIsAcknowledgedAtOnce(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, crowded.with(func(s *shape) { s.nodes, s.shards = 14, 28 }), func(s *story) {
		others := s.newWriters(20, 10)
		others.start(3000)
		s.run(time.Second / 2)
		meanWait := func(pause time.Duration) time.Duration {
			const warmUp, calls = 10, 30
			lone, waited := s.newWriters(1, 10), time.Duration(0)
			lone.blocking = true
			for i := range warmUp + calls {
				began, ended := s.now, false
				lone.sent++
				lone.send(lone.callers[0], func(err *api.Error) {
					s.expect(err == nil, "a call failed: %v", err)
					ended = true
				})
				s.until("an acknowledgement", func() bool { return ended })
				if i >= warmUp {
					waited += s.now - began
				}
				s.run(pause)
			}
			return waited / calls
		}
		eager, pausing := meanWait(0), meanWait(5*time.Millisecond)
		s.expect(pausing <= 2*eager, "a caller that pauses waits %v, and one that doesn't %v", pausing, eager)
		others.perSecond = 0
	})
}

// After a start all copies fall due together. Those that are left until they are overdue would be written at full speed.
func TestASteadyLoadNeverHurriesACheckpoint(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, crowded.with(func(s *shape) { s.logTail, s.segmentBytes = 2<<20, 128<<10 }), func(s *story) {
		w := s.newWriters(2, 500)
		w.start(400)
		s.run(12 * time.Second)
		w.perSecond = 0
		all, hurried := s.stats["checkpoints"], s.stats["checkpoints at full speed"]
		s.expect(all >= s.nodes*s.shards && hurried == 0, "%d of %d checkpoints were written at full speed", hurried, all)
	})
}

// watchHeartbeats calls see for each one that is sent in the next second.
func (s *story) watchHeartbeats(see func(*replicaset.Frame)) {
	s.network.filter = func(f *replicaset.Frame) bool {
		if f.Heartbeat != nil {
			see(f)
		}
		return s.filter(f)
	}
	s.run(time.Second)
	s.network.filter = s.filter
}

func TestAFleetsReferencesFallSilentOnceTheClocksAgree(t *testing.T) {
	tellOnce(t, smallFleet, func(s *story) {
		s.run(5 * time.Second)
		s.watchHeartbeats(func(f *replicaset.Frame) {
			s.expect(slices.Contains(s.node(f.From).process.shards.Peers(f.From), f.To), "n%d still sends heartbeats to n%d", f.From, f.To)
		})
	})
}

func TestABusyFleetsHeartbeatsShareItsRoundsPackets(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, smallFleet, func(s *story) {
		s.run(5 * time.Second)
		w, all, sharing := s.newWriters(2, 10), 0, 0
		w.start(3000)
		s.run(time.Second / 2)
		s.watchHeartbeats(func(f *replicaset.Frame) {
			all++
			if f.SharesPacket {
				sharing++
			}
		})
		w.perSecond = 0
		s.expect(2*sharing > all, "%d of %d heartbeats shared a packet", sharing, all)
	})
}

func TestALeaseOutlastsAStallOfTheConnectionsThatItsHeartbeatsShared(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, smallFleet, func(s *story) {
		w := s.newWriters(20, 10)
		w.start(3000)
		s.run(time.Second / 2)
		for _, m := range s.machines[1:] {
			s.network.stalled[stream{link{s.n1.id, m.id}, false}] = []func(){}
			s.network.stalled[stream{link{m.id, s.n1.id}, false}] = []func(){}
		}
		p := s.n1.process
		s.expect(!s.runUntil(time.Second, func() bool { return p.view(0).LeaseUntil <= p.Mono() }), "n1 lost its lease")
		w.perSecond = 0
		clear(s.network.stalled)
	})
}

// An event waits for its primary's round, and then for the first of its secondaries'. If those came just before, it would take two rounds.
func TestAFleetsRoundsSpreadOutSoThatNoEventTakesTwo(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, smallFleet, func(s *story) {
		w := s.newWriters(0, 10)
		w.callers = append(w.callers, s.callers.add(client.Config{Gather: -1}))
		w.start(3000)
		s.run(time.Second)
		w.expectPrompt(fleetRound * 7 / 4)
	})
}
