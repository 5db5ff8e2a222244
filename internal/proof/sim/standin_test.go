package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// The disks are slow enough that an election or a handover takes longer than a check may.
func TestNoCheckOfACrowdNoticesAFailedNode(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const clients = 40
	failures := maps.Clone(primaryFailures)
	failures["cut off from its peers only"] = func(s *story) { s.isolate(s.n1) }
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.shards, s.latency = 48, 100*time.Microsecond }), func(s *story) {
				w := s.newCrowd(clients).checkers(s.crowdCards(), true)
				w.start(3000)
				s.run(time.Second)
				w.timeout, w.deadline = 10*time.Millisecond, 10*time.Millisecond
				exchanges := 0
				s.watch(func(f *replicaset.Frame) {
					for _, m := range f.Messages {
						if m.Kind == replica.Level {
							exchanges++
						}
					}
				})
				packets, checks, redirects := w.packets(), w.sent, s.stats["refused: not_primary"]
				fail(s)
				s.run(100 * time.Millisecond)
				s.n2.syncDelay, s.n3.syncDelay = 8*time.Millisecond, 8*time.Millisecond
				s.run(900 * time.Millisecond)
				packets, checks, redirects = w.packets()-packets, w.sent-checks, s.stats["refused: not_primary"]-redirects
				t.Logf("%d checks took %d packets, %d redirects and %d tail exchanges", checks, packets, redirects, exchanges)
				s.expect(s.shardsLedBy(s.n3) == s.shards/3, "n3, which is the planned successor of none, leads %d shards", s.shardsLedBy(s.n3))
				s.expect(exchanges < 100, "the stand-ins made %d tail exchanges", exchanges)
				extra := 60
				if primaryFailures[name] == nil { // clients still reach the primary, and learn of its loss only shard by shard
					extra = 80
				}
				s.expect(packets < 4*checks+clients*extra, "%d checks took %d packets", checks, packets)

				w.perSecond = 1000
				s.heal()
				s.until("the return of n1's shards", func() bool { return s.shardsLedBy(s.n1) == s.shards/3 })
				s.run(100 * time.Millisecond)
				w.perSecond = 0
				s.run(w.deadline)
			})
		})
	}
}

// untilN2StandsIn cuts the primary off until n2 has answered in its place.
func (s *story) untilN2StandsIn() {
	reconnect := s.isolate(s.n1)
	s.run(5 * time.Millisecond)
	s.expect(s.awaitReply(s.ask(s.n2, wire.Quorum)).answered(), "n2 didn't answer")
	reconnect()
}

// writeAndRead has n1 save a write, and the oracle then judge every node's answers. It returns how long the write took.
func (s *story) writeAndRead() (waited time.Duration) {
	w, began := s.probes.newWrite(0, 1, 0), s.now
	w.send(s.n1)
	s.until("the acknowledgement", func() bool { return w.outcomes != nil })
	waited = s.now - began
	s.readEverywhere(10 * time.Millisecond)
	return waited
}

func TestAStandInMissesNothingThatCommitsBehindItsBack(t *testing.T) {
	for name, then := range map[string]func(*story){
		"n3 runs":     func(*story) {},
		"n3 restarts": func(s *story) { s.restart(s.n3) },
	} {
		t.Run(name, func(t *testing.T) {
			tellUnderBothRules(t, datacentre, func(s *story) {
				s.untilN2StandsIn()
				s.isolate(s.n2)
				then(s)
				waited := s.writeAndRead()
				s.expect(waited < 250*time.Millisecond, "a write waited for %v", waited)
			})
		})
	}
}

func TestAStandInStopsAnsweringAloneOnceItsPrimaryIsBack(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.untilN2StandsIn()
		s.n2.process.applyStalled = true
		waited := s.writeAndRead()
		s.expect(waited < 40*time.Millisecond, "a write waited for %v", waited)
	})
}

func TestAStandInNeedsWhatOnlyTheOtherSecondaryHas(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.intercept(1, 2, replica.Append)
		s.intercept(0, 0, replica.Level)
		s.intercept(0, 0, replica.Poll)
		s.save()
		s.isolate(s.n1)
		s.readEverywhere(100 * time.Millisecond)
		s.expect(!s.awaitReply(s.ask(s.n2, wire.Quorum)).answered(), "n2 answers alone")
	})
}

func TestAStandInThatAloneIsCutOffDelaysNoWrite(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.partition(s.n1, s.n2)
		s.readEverywhere(100 * time.Millisecond)
		waited := s.writeAndRead()
		s.expect(waited < 40*time.Millisecond, "a write waited for %v", waited)
	})
}

func TestAWriteThatLeavesAFrozenPrimaryForItsSuccessorIsNoDuplicate(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.callers.cut(link{1, l.id})
		k := l.record(time.Minute, s.pay())
		s.until("the commit", k.payments[0].logged)
		s.n1.process.pause()
		for ; !k.ended(); s.run(20 * time.Millisecond) { // replies from others show that no firewall has forgotten the connection
			l.ask(looseTimeout, api.Check{Read: api.ReadSecondary}, s.oracle.anyKey(0))
		}
		s.expectSaved(k)
		s.expect(s.now-k.beganAt < 700*time.Millisecond, "it took %v", s.now-k.beganAt)
	})
}

func TestAStandInAnswersThroughAnElectionOnSlowDisks(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.loseN1()
		s.run(5 * time.Millisecond)
		s.n2.syncDelay, s.n3.syncDelay = 100*time.Millisecond, 100*time.Millisecond
		for s.n2.view(0).LeaseUntil == 0 {
			r := s.ask(s.n2, wire.Quorum)
			s.run(10 * time.Millisecond)
			s.expect(r.answered(), "a read got %v", r.reply.Status)
		}
		s.n2.syncDelay, s.n3.syncDelay = 0, 0
	})
}

func TestAStandInAnswersAtOnceWhileTheOtherSecondaryHearsThePrimary(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.untilN2StandsIn()
		s.partition(s.n1, s.n2)
		s.run(10 * time.Millisecond)
		r := &read{key: s.oracle.keyWithRoom(0, 0), mode: wire.Quorum, arrivedAt: s.now}
		s.n2.process.serveRead(r)
		s.expect(s.awaitReply(r).answered() && s.now-r.arrivedAt <= 10*time.Millisecond, "after %v, the read got %v", s.now-r.arrivedAt, r.reply.Status)
	})
}
