package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

var withDatagrams = datacentre.with(func(s *shape) { s.datagrams = true })

// checksInDatagrams makes one check, which must succeed, and reports whether its request went in a datagram.
func (s *story) checksInDatagrams(l *caller) bool {
	before := s.stats["requests in datagrams"]
	s.expectSaved(s.pendingChecks(l, 1)...)
	return s.stats["requests in datagrams"] > before
}

func TestACheckCostsTwoDatagramsAndNoDial(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		const checks = 20
		l := s.callers.add(client.Config{})
		s.expectSaved(s.pendingChecks(l, 1)...)
		before := l.packets
		s.expectSaved(s.pendingChecks(l, checks)...)
		// The last acknowledgements have no answer to ride on.
		s.expect(l.dials == 0 && l.packets-before <= 2*checks+2, "%d checks took %d packets and %d dials", checks, l.packets-before, l.dials)
	})
}

func TestADoubledRequestIsSavedAndNoDuplicate(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.newClient()
		s.network.conditions = conditions{duplication: 0.7}
		for range 10 {
			s.expect(s.checksInDatagrams(l), "a check used TCP")
			s.expectSaved(l.check(looseTimeout, checkOptions{save: api.SaveFirst}, s.pay()))
		}
		s.network.conditions = conditions{}
	})
}

func TestALostDatagramCostsNeitherARetryNorAnExactAnswer(t *testing.T) {
	for lost, name := range []string{"request", "answer", "acknowledgement"} {
		t.Run(name, func(t *testing.T) {
			tell(t, withDatagrams, func(s *story) {
				l, sent := s.newClient(), 0
				s.network.dropsDatagram = func(link, []byte) bool { sent++; return sent == lost+1 }
				k := l.check(looseTimeout, checkOptions{save: api.SaveAfter, excludes: true}, s.pay())
				s.expectSaved(k)
				retries := l.core.Stats().Retries
				s.expect(sent > lost+1 && k.err == nil && k.answers[0].complete && retries == 0, "%d datagrams and %d retries gave %+v: %v", sent, retries, k.answers, k.err)
			})
		})
	}
}

var blockedPaths = map[string]func(link, []byte) bool{
	"all":        func(link, []byte) bool { return true },
	"requests":   func(l link, _ []byte) bool { return l.from >= firstCallerID },
	"replies":    func(l link, _ []byte) bool { return l.to >= firstCallerID },
	"large ones": func(_ link, packet []byte) bool { return len(packet) > 100 },
}

func TestChecksUseTCPOnceThePathDropsDatagrams(t *testing.T) {
	for name, drops := range blockedPaths {
		t.Run(name, func(t *testing.T) {
			tell(t, withDatagrams, func(s *story) {
				l := s.newClient()
				s.network.dropsDatagram = drops
				k := s.awaitResults(l.check(looseTimeout, savingAfter, s.pay()))
				s.expect(k.payments[0].logged() && !s.checksInDatagrams(l), "%v has the result %v", k, k.results[0].Status)
			})
		})
	}
}

// busyFleetClient has a channel to each node, and uses them all.
func (s *story) busyFleetClient() (*crowd, *caller) {
	w := s.newCrowd(1).checkers(s.crowdCards(), true)
	l := w.callers[0]
	l.step(l.core.Connect)
	w.timeout = 20 * time.Millisecond
	w.start(200)
	s.run(time.Second / 2)
	return w, l
}

func (w *crowd) expectRecoveryWithin(limit time.Duration) {
	w.run(limit)
	failed := w.failed()
	w.run(time.Second / 2)
	w.perSecond = 0
	w.expect(w.failed() == failed, "after %v, %d more checks failed", limit, w.failed()-failed)
}

func tellOfFleetWithDatagrams(t *testing.T, script func(*story)) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow")
	}
	tellOnce(t, crowded.with(func(s *shape) { s.nodes, s.shards, s.datagrams = 24, 24, true }), script)
}

func TestAFleetsClientSoonUsesTCPOnceAllDatagramsAreDropped(t *testing.T) {
	tellOfFleetWithDatagrams(t, func(s *story) {
		w, _ := s.busyFleetClient()
		s.network.dropsDatagram = blockedPaths["all"]
		w.expectRecoveryWithin(4 * time.Second)
	})
}

// A promoted cluster declines the ticket of the one that it has replaced.
func TestANewTicketBringsDatagramsBackToNodesThatDeclinedTheLast(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.callers.add(client.Config{})
		l.core.SetTicket(ticketIssuer.Issue(datagram.Holder{}, s.trueMs()-2*datagram.TicketLifetime.Milliseconds()), time.UnixMilli(s.trueMs()))
		s.expect(!s.checksInDatagrams(l), "a node has taken the old ticket")
		l.useDatagrams()
		s.run(3 * time.Second)
		s.expect(s.checksInDatagrams(l), "a check used TCP")
	})
}

func TestAFleetsClientIsSoonBackOnItsChannelsAfterACut(t *testing.T) {
	tellOfFleetWithDatagrams(t, func(s *story) {
		w, l := s.busyFleetClient()
		for _, m := range s.machines {
			s.network.cuts[link{l.id, m.id}]++
		}
		s.run(7 * time.Second)
		clear(s.network.cuts)
		w.expectRecoveryWithin(2 * time.Second)
		s.expect(l.dials < s.nodes/2, "the cut cost %d dials", l.dials)
	})
}

func TestAClientThatIsNeverIdleMovesToDatagramsWithoutARetry(t *testing.T) {
	tellOnce(t, crowded.with(func(s *shape) { s.nodes, s.shards = 3, 6 }), func(s *story) {
		w := s.newCrowd(1).checkers(s.crowdCards(), true)
		l := w.callers[0]
		w.start(2000)
		s.run(time.Second / 2)
		failed, retries := w.failed(), l.core.Stats().Retries
		l.useDatagrams()
		s.run(5 * time.Second)
		w.perSecond = 0
		after := l.core.Stats()
		s.expect(after.Channels == s.nodes && after.Retries == retries && w.failed() == failed, "%d checks failed, and the client has %+v", w.failed()-failed, after)
	})
}

func TestACheckGetsPastANewPortAtOnce(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.newClient()
		dials := l.dials
		l.changePort()
		k := l.check(50*time.Millisecond, savingAfter, s.pay())
		s.expectSaved(k)
		s.expect(k.err == nil && l.dials == dials, "after %d dials: %v", l.dials-dials, k.err)
	})
}

func TestAMachineThatWasFrozenWithItsClocksAnswersNoDatagram(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.newClient()
		frozenAt := s.now
		s.n1.process.pause()
		s.isolate(s.n1)
		w := s.save()
		s.run(datagram.MaxAhead + time.Second)
		s.n1.bootedAt, s.n1.jumpMs = s.n1.bootedAt+s.now-frozenAt, (frozenAt - s.now).Milliseconds()
		s.n1.process.resume()
		for range 30 { // the oracle refuses an answer that lacks w
			k := s.awaitEnd(l.ask(looseTimeout, api.Check{}, w.key))
			s.expect(k.err == nil, "%v failed: %v", k, k.err)
			s.run(50 * time.Millisecond)
		}
		s.n1.jumpMs = 0
	})
}

func TestOneFastClockGetsNoDatagramRefused(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		const hourMs = 3_600_000
		for _, ahead := range []struct{ issuer, caller int64 }{{hourMs, 0}, {0, hourMs}} {
			l := s.newClient()
			l.core.SetTicket(ticketIssuer.Issue(datagram.Holder{}, s.trueMs()+ahead.issuer), time.UnixMilli(s.trueMs()+ahead.caller))
			s.expect(s.checksInDatagrams(l), "with clocks ahead by %+v, a check used TCP", ahead)
		}
	})
}

// Without the refusal, the check would wait for half of its timeout.
func TestARefusedDatagramShowsThatAPrimaryIsDead(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.newClient()
		s.n1.kill()
		k := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
		took, sent := k.endedAt-k.beganAt, l.core.Stats().Datagrams
		s.expect(k.err == nil && took < 100*time.Millisecond && sent < 50, "the check took %v and %d datagrams: %v", took, sent, k.err)
	})
}

func (s *story) connectedClient() *caller {
	l := s.callers.add(client.Config{})
	l.step(l.core.Connect)
	s.until("the client has connected", func() bool { return !l.core.Connecting() })
	return l
}

func TestConnectingCostsFourDatagramsForEachNodeAndNoDial(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.connectedClient()
		s.expect(l.core.Stats().Channels == s.nodes && l.packets == 4*s.nodes && l.dials == 0, "%d packets and %d dials gave %+v", l.packets, l.dials, l.core.Stats())
		s.run(10 * time.Second)
		s.expect(l.packets == 4*s.nodes, "the idle channels took %d more packets", l.packets-4*s.nodes)
	})
}

func TestAnIdleChannelCostsOnlyItsTwoHellos(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.callers.add(client.Config{})
		l.step(l.core.Connect)
		s.run(20 * time.Second)
		s.expect(int(l.core.Stats().Datagrams) == 2*s.nodes, "the client has %+v", l.core.Stats())
	})
}

func TestAFleetsNodeThatStallsWhileAClientConnectsCostsNoDial(t *testing.T) {
	tell(t, withDatagrams.with(func(s *shape) { s.nodes = 13 }), func(s *story) {
		s.network.dropsDatagram = func(l link, _ []byte) bool { return l.to == s.n1.id }
		l := s.connectedClient()
		s.network.dropsDatagram = nil
		s.run(3 * time.Second)
		s.expect(l.core.Stats().Channels == s.nodes && l.dials == 0, "%d dials gave %+v", l.dials, l.core.Stats())
	})
}

func TestNodesThatAnswerHellosLateAreNotTakenForAFirewall(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.callers.add(client.Config{})
		for _, n := range []nodeID{s.n1.id, s.n2.id, s.n3.id} {
			s.network.delays[link{n, l.id}] = 400 * time.Millisecond
		}
		l.step(l.core.Connect)
		s.run(10 * time.Second)
		s.expect(l.core.Stats().Channels == s.nodes, "the client has %+v", l.core.Stats())
	})
}

func TestAStallOfAllNodesCostsAClientWithChannelsNoHandshake(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		l := s.connectedClient()
		s.n1.process.pause()
		s.n2.process.pause()
		s.n3.process.pause()
		var calls []*call
		for range 20 {
			calls = append(calls, l.check(10*time.Second, savingAfter, s.pay()), l.record(10*time.Second, s.pay()))
			s.run(100 * time.Millisecond)
		}
		s.n1.process.resume()
		s.n2.process.resume()
		s.n3.process.resume()
		s.expectSaved(calls...)
		s.expect(l.dials == 0 && l.refreshedAt == 0, "the client made %d dials, and last fetched the map at %v", l.dials, l.refreshedAt)
	})
}

func TestOnlyTheNodeThatDatagramsMissIsDialed(t *testing.T) {
	tell(t, withDatagrams, func(s *story) {
		s.network.dropsDatagram = func(l link, _ []byte) bool { return l.to == s.n1.id }
		l := s.connectedClient()
		s.run(5 * time.Second)
		k := s.awaitEnd(l.check(20*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.pending && l.core.Stats().Channels == s.nodes-1 && l.dials == 1, "after %d dials, with %+v: %v", l.dials, l.core.Stats(), k.err)
	})
}

func TestAClientFindsOutByItselfWhetherDatagramsGetThrough(t *testing.T) {
	for name, drops := range blockedPaths {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, withDatagrams, func(s *story) {
				s.network.dropsDatagram = drops
				l := s.connectedClient()
				k := s.awaitEnd(l.check(20*time.Millisecond, savingAfter, s.pay()))
				s.expect(k.pending, "the first check waited for a channel: %v", k.err)

				s.network.dropsDatagram = nil
				s.run(65 * time.Second)
				s.expect(s.checksInDatagrams(l) && l.core.Stats().Retries == 0, "the client keeps to TCP, or has retried: %+v", l.core.Stats())
			})
		})
	}
}

func TestANewClientOfASmallClusterDialsTheOneNodeThatIsClosedToDatagrams(t *testing.T) {
	tellOnce(t, lossy, func(s *story) {
		s.network.dropsDatagram = func(l link, _ []byte) bool { return l.to == s.n2.id }
		w := s.newCrowd(1).checkers(s.crowdCards(), true)
		l := w.callers[0]
		l.step(l.core.Connect)
		s.until("the end of Connect", func() bool { return !l.core.Connecting() })
		stats := l.core.Stats()
		s.expect(s.now-l.bornAt < time.Second/2 && stats.Connections == 3 && stats.Channels == 2, "after %v, the client has %+v", s.now-l.bornAt, stats)
		w.start(200)
		w.expectPrompt(promisedAnswer)
	})
}
