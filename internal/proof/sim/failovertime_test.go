package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// zones has the round trips and the disks of a cloud.
var zones = crowded.with(func(s *shape) { s.shards, s.latency, s.syncTime = 24, 500*time.Microsecond, 2*time.Millisecond })

// timedChecks is a crowd of checks that save after. badAt has the start of each that has failed or been flagged.
type timedChecks struct {
	*crowd
	badAt []time.Duration
}

// startChecks returns once the checks have run for long enough to show how the nodes behave.
func (s *story) startChecks() *timedChecks {
	w, cards := &timedChecks{crowd: s.newCrowd(20)}, s.crowdCards()
	w.send = func(l *caller, done func(*api.Error)) {
		card, began := pick(s.rand, cards...), s.now
		check := api.Check{Questions: countOf(card), Event: new(w.newEvent(l, card, 0, "")), Save: api.SaveAfter}
		l.start(client.NewCheck(l.view, l.options(w.timeout), check, nil, receiver[api.CheckResult](func(r api.CheckResult, err *api.Error) {
			if err != nil || r.Answers[0].Doubt() != "" {
				s.logf("the check of %v has failed or is flagged: %v %+v", began, err, r.Answers)
				w.badAt = append(w.badAt, began)
			}
			done(err)
		})), 2)
	}
	w.timeout = looseTimeout
	w.start(2000)
	s.run(time.Second)
	w.timeout, w.badAt = 10*time.Millisecond, nil
	return w
}

func TestChecksAreTrustedAgainSoonAfterANodeFails(t *testing.T) {
	// Some of the simulation's packets take half of a check's timeout. Waiting for the lease would cost over 300 checks.
	const limit, stragglers = 40 * time.Millisecond, 5
	failures := maps.Clone(primaryFailures)
	failures["cut off from its peers only"] = func(s *story) { s.isolate(s.n1) }
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, zones, func(s *story) {
				w, began := s.startChecks(), s.now
				fail(s)
				s.run(time.Second / 2)
				w.perSecond = 0
				late := slices.DeleteFunc(slices.Clone(w.badAt), func(at time.Duration) bool { return at < began+limit })
				t.Logf("%d checks failed or were flagged, and %d of them began after %v", len(w.badAt), len(late), limit)
				s.expect(len(late) <= stragglers, "%d checks that began after %v failed or were flagged", len(late), limit)
			})
		})
	}
}

func TestUnderTheOldRulesAnElectionWaitsForTheLease(t *testing.T) {
	tell(t, zones.with(func(s *shape) { s.oldRules = codec.RulesV6 }), func(s *story) {
		w := s.startChecks()
		s.n1.kill()
		s.neverLeads(s.n2, 3*replica.LeaseTime/4)
		w.perSecond = 0
	})
}

func (s *story) pauseFor(length time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.process.pause()
	}
	s.run(length)
	for _, m := range machines {
		m.process.resume()
	}
}

func TestNoElectionFollowsAPauseOfAllNodes(t *testing.T) {
	tell(t, zones, func(s *story) {
		w, elections := s.startChecks(), s.stats["elections"]
		for length := 8 * time.Millisecond; length < 200*time.Millisecond; length *= 2 {
			s.pauseFor(length, s.machines...)
			s.run(100 * time.Millisecond)
		}
		w.perSecond = 0
		s.expect(s.stats["elections"] == elections, "there were %d elections", s.stats["elections"]-elections)
	})
}

func TestNoElectionFollowsAPauseThatReachesOneNodeFirst(t *testing.T) {
	tell(t, zones, func(s *story) {
		w, elections := s.startChecks(), s.stats["elections"]
		s.n1.process.pause()
		s.until("a verdict", func() bool {
			return len(s.n2.process.host.SilentPeers()) > 0 && len(s.n3.process.host.SilentPeers()) > 0
		})
		s.pauseFor(60*time.Millisecond, s.n2, s.n3)
		s.after(4*time.Millisecond, s.n1.process.resume)
		s.run(100 * time.Millisecond)
		w.perSecond = 0
		s.expect(s.stats["elections"] == elections, "there were %d elections", s.stats["elections"]-elections)
	})
}

func TestAPauseThatANodeHasHadBeforeCostsNoElection(t *testing.T) {
	tell(t, zones, func(s *story) {
		w := s.startChecks()
		s.pauseFor(40*time.Millisecond, s.n1)
		s.expect(s.shardsLedBy(s.n2) > s.shards/3, "the first pause cost n1 no shard")
		w.perSecond = 200
		s.run(100 * time.Millisecond)
		s.until("the return of n1's shards", func() bool { return s.shardsLedBy(s.n1) == s.shards/3 })
		w.perSecond = 2000
		s.run(time.Second)
		elections := s.stats["elections"]
		s.pauseFor(40*time.Millisecond, s.n1)
		s.run(50 * time.Millisecond)
		w.perSecond = 0
		s.expect(s.stats["elections"] == elections, "the second pause cost %d elections", s.stats["elections"]-elections)
	})
}

func TestAPauseThatNobodyWaitsForCostsNoElection(t *testing.T) {
	tell(t, zones, func(s *story) {
		s.run(2 * time.Second)
		elections := s.stats["elections"]
		s.pauseFor(250*time.Millisecond, s.n1)
		s.run(time.Second)
		s.expect(s.stats["elections"] == elections, "there were %d elections", s.stats["elections"]-elections)
	})
}

func TestOneSecondaryAloneRevokesNoLease(t *testing.T) {
	tellUnderBothRules(t, datacentre, func(s *story) {
		s.run(replica.LeaseTime) // the first lease was binding
		s.partition(s.n1, s.n2)
		s.ask(s.n2, wire.Quorum)
		s.neverLeads(s.n2, time.Second)
	})
}

// loseN1 cuts the primary off, and has its successor notice.
func (s *story) loseN1() (reconnect func()) {
	s.run(replica.LeaseTime)
	reconnect = s.isolate(s.n1)
	s.run(5 * time.Millisecond)
	s.ask(s.n2, wire.Quorum)
	return reconnect
}

func TestThePlannedSuccessorWinsAtOnceThoughItsLogIsShorter(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.intercept(1, 2, replica.Append)
		s.intercept(2, 3, replica.Level)
		s.save()
		s.loseN1()
		s.expect(s.runUntil(40*time.Millisecond, func() bool { return s.leads(s.n2) }), "n2 wasn't elected")
	})
}

func TestAPrimaryThatSpeaksDuringItsSuccessorsElectionCausesNoOutage(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		votes := s.intercept(2, 3, replica.Vote)
		s.loseN1()
		s.until("n2's candidacy", func() bool { return len(votes.held) > 0 })
		delete(s.network.cuts, link{1, 3})
		s.offer(s.n1)
		s.network.cut(link{1, 3})
		votes.deliver()
		s.expect(s.runUntil(20*time.Millisecond, func() bool { return s.leads(s.n3) }), "n3 wasn't elected")
	})
}

// The old primary and the last secondary are no majority, and have no way to tell that the others have gone on.
func TestFiveCopiesKeepABindingLease(t *testing.T) {
	tell(t, fiveCopies, func(s *story) {
		s.loseN1()
		s.neverLeads(s.n2, 3*replica.LeaseTime/4)
	})
}

func TestASuccessorThatFailsJustAfterAHandoverIsReplacedAtOnce(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.handOverToN2()
		s.run(150 * time.Millisecond) // for a heartbeat
		s.isolate(s.n2)
		s.run(5 * time.Millisecond)
		s.ask(s.n3, wire.Quorum)
		s.expect(s.runUntil(40*time.Millisecond, func() bool { return s.leads(s.n3) }), "n3 wasn't elected")
	})
}

// n1 has logged a schema that nobody else knows of. If its log won the next election, the shard would refuse n2's pending events.
func TestAWinnersPendingEventsOutliveItsPredecessorsUncommittedSchema(t *testing.T) {
	for _, reach := range []string{"n2 alone", "n3's memory", "n3's disk"} {
		t.Run(reach, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				sender, far := s.newClient(), s.newClient()
				s.untilHoldersAre(s.machines...)
				s.run(replica.LeaseTime)
				s.save()
				s.run(10 * time.Millisecond)
				entries := s.intercept(0, 0, replica.Append)
				s.logSchemaThatOnlyN1Knows()
				reconnect := s.isolate(s.n1)
				s.run(5 * time.Millisecond)
				s.n1.process.pause()
				s.watch(func(*replicaset.Frame) {})
				if reach != "n2 alone" {
					entries.lift()
				}
				s.ask(s.n2, wire.Quorum)
				s.untilLeads(s.n2)
				if s.n3.diskStalled = reach == "n3's memory"; reach == "n3's disk" {
					s.until("n2's first commit", func() bool { return s.n2.view(0).LeaseUntil != 0 })
				}
				k := s.awaitEnd(sender.check(100*time.Millisecond, savingAfter, s.pay()))
				s.expect(k.err == nil && k.answers[0].served.Node == "n2" && (k.pending || reach != "n3's disk"), "%v got %+v: %v", k, k.answers, k.err)

				s.killSender(sender)
				s.n2.kill()
				s.n3.kill()
				s.n3.diskStalled = false
				s.n3.start()
				s.rules, s.planner.down = nil, false
				reconnect()
				s.n1.process.resume()
				if s.run(electionLimit); k.pending {
					s.expectCounted(far, []*call{k})
				}
			})
		})
	}
}

func (s *story) logSchemaThatOnlyN1Knows() {
	s.planner.changeSchema()
	s.planner.down = true
	s.watch(func(f *replicaset.Frame) { f.Heartbeat = nil }) // which would spread the map
	s.tellOnly(s.n1)
	s.until("the schema's entry", func() bool { return s.n1.view(0).LoggedSchema > s.n1.view(0).SchemaVersion })
}
