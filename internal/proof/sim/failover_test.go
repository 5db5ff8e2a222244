package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// These scripts take real clients through failures. The oracle also judges each of their calls (call.go).

var (
	savingAfter = checkOptions{save: api.SaveAfter}
	// datacentre is fast enough for a timeout of 10 ms.
	datacentre = withRounds.with(func(s *shape) {
		s.latency, s.syncTime, s.onlyRealClients = 100*time.Microsecond, 300*time.Microsecond, true
	})
)

// newClient returns a client that has both of its connections to the primary.
func (s *story) newClient() *caller {
	l := s.callers.add(client.Config{})
	s.awaitResults(l.record(looseTimeout, s.pay()))
	s.awaitResults(l.check(looseTimeout, savingAfter, s.pay()))
	return l
}

func (s *story) pay() *payment { return s.callers.newPayment(0, 0, false) }

func (s *story) awaitEnd(k *call) *call {
	s.until(fmt.Sprint("the end of ", k), k.ended)
	return k
}

func (s *story) awaitResults(k *call) *call {
	s.until(fmt.Sprint("the result of ", k), func() bool { return !k.unfinished() })
	return k
}

func (s *story) expectSaved(calls ...*call) {
	for _, k := range calls {
		result := s.awaitResults(k).results[0]
		s.expect(result.Status == api.Saved, "the event of %v is %v: %v", k, result.Status, result.Err)
	}
}

// pendingChecks has a client make checks one after another, each of which must be answered as pending.
func (s *story) pendingChecks(l *caller, count int) (calls []*call) {
	for range count {
		k := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
		s.expect(k.pending, "%v was not pending: %v", k, k.err)
		calls = append(calls, k)
	}
	return calls
}

func (k *call) counted() int { return bits.OnesCount64(k.answers[0].shown) }

var primaryFailures = map[string]func(*story){
	"killed":        func(s *story) { s.n1.kill() },
	"frozen":        func(s *story) { s.n1.process.pause() },
	"without power": func(s *story) { s.n1.cutPower() },
	"cut off": func(s *story) {
		s.isolate(s.n1)
		s.callers.cut(s.callers.linksWith(s.n1)...)
	},
}

// Only the primary knows of the first ten attempts. The burst goes on until its successor no longer says that it may miss any.
func TestABurstStopsAtItsLimitThoughThePrimaryFails(t *testing.T) {
	t.Run("with a prompt election", func(t *testing.T) { testBurstThroughAFailure(t, false) })
	t.Run("with a stand-in", func(t *testing.T) { testBurstThroughAFailure(t, true) })
}

func testBurstThroughAFailure(t *testing.T, holdsElection bool) {
	for name, fail := range primaryFailures {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				clients := []*caller{s.newClient(), s.newClient(), s.newClient()}
				s.oracle.keyWithRoom(0, eventsPerKey)
				s.intercept(1, 0, replica.Append)
				var calls []*call
				for i := range 10 {
					calls = append(calls, s.pendingChecks(clients[i%len(clients)], 1)...)
				}
				if fail(s); holdsElection {
					s.after(replica.LeaseTime, s.intercept(0, 0, replica.Poll).lift)
				}
				for i := range 40 {
					if i == 30 {
						s.run(map[bool]time.Duration{true: replicaset.MayMissFor, false: (flow.PendingTimeout + flow.MarkingTime)}[name == "killed"] + 5*time.Second)
					}
					calls = append(calls, clients[i%len(clients)].check(100*time.Millisecond, savingAfter, s.pay()))
					s.run(120 * time.Millisecond)
				}
				s.expectSaved(calls...)
				approved, flagged := 0, 0
				for _, k := range calls {
					s.expect(k.err == nil, "%v failed: %v", k, k.err)
					if k.answers[0].served.MayMissConcurrent {
						flagged++
					} else if k.counted() <= 10 {
						approved++
					}
				}
				last := calls[len(calls)-1]
				s.expect(approved == 10 && (flagged > 0 || !holdsElection), "%d attempts were approved without a flag, and %d were flagged", approved, flagged)
				s.expect(last.counted() == 50 && !last.answers[0].served.MayMissConcurrent, "the last attempt got %+v", last.answers[0])
			})
		})
	}
}

func TestAStandInIsHandedTheClientsPendingEvents(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.intercept(1, 0, replica.Append)
		before := s.pendingChecks(l, 5)[4]
		s.n1.kill()
		after := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
		s.expect(after.answers[0].served.Role == api.RoleQuorum, "no secondary stood in: %+v, %v", after.answers[0].served, after.err)
		s.expect(after.counted() == before.counted()+1, "a check counted %d events, and the next %d", before.counted(), after.counted())
	})
}

// Neither secondary can answer, so each check goes from one to the other.
func TestStandInsAreHandedEachEventOnce(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.intercept(1, 0, replica.Append)
		s.pendingChecks(l, 200)
		s.n1.kill()
		s.partition(s.n2, s.n3)
		before := l.core.Stats().Requests
		for range 20 {
			l.check(looseTimeout, savingAfter, s.pay())
			s.run(50 * time.Millisecond)
		}
		requests := l.core.Stats().Requests - before
		s.expect(requests < 2000, "an outage of a second took %d requests", requests)
	})
}

// Only the primary knows the attempts that race, so a check that can wait for it does.
func TestACheckThatSavesAfterWaitsForASlowPrimary(t *testing.T) {
	for _, holdsElection := range []bool{false, true} {
		tell(t, datacentre, func(s *story) {
			l := s.newClient()
			if holdsElection { // so that only a stand-in could answer sooner
				s.intercept(0, 0, replica.Poll)
			}
			s.n1.process.pause()
			s.after(350*time.Millisecond, s.n1.process.resume)
			k := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
			s.expect(k.answers[0].served.Role == api.RolePrimary, "it was served by %+v: %v", k.answers[0].served, k.err)
		})
	}
}

func TestChecksWithATightTimeoutOutliveTheirPrimary(t *testing.T) {
	for name, fail := range primaryFailures {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				l := s.newClient()
				var calls []*call
				s.after(100*time.Millisecond, func() { fail(s) })
				for range 550 {
					calls = append(calls, l.check(10*time.Millisecond, savingAfter, s.pay()))
					s.run(2 * time.Millisecond)
				}
				s.expectSaved(calls...)
				failed := slices.DeleteFunc(calls, func(k *call) bool { return k.err == nil })
				s.expect(len(failed) < 5, "%d of a second's 500 checks failed: %v", len(failed), failed)
			})
		})
	}
}

// The primary can't commit, and is frozen just as the secondaries return.
func TestPendingEventsCountOrAreGivenUpAloud(t *testing.T) {
	for _, outage := range []time.Duration{api.MaxLateness - 10*time.Second, flow.PendingTimeout + 5*time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				l := s.newClient()
				s.intercept(1, 0, replica.Append)
				calls := s.pendingChecks(l, 11)
				s.n2.kill()
				s.n3.kill()
				s.rules = nil
				s.run(outage)
				s.n1.process.pause()
				s.n2.start()
				s.n3.start()
				if outage < api.MaxLateness {
					s.expectSaved(calls...)
					return
				}
				for _, k := range calls {
					k.payments[0].parts[0].key.hasMarkedEvent = true // by n1, which has counted it
					s.expect(!k.unfinished() && k.payments[0].giveUps == 1, "%v has the results %v, and was given up %d times", k, k.results, k.payments[0].giveUps)
				}
			})
		})
	}
}

func TestAnEventThatWasSentOnceIsNoDuplicate(t *testing.T) {
	calls := map[string]func(*story, *caller) *call{
		"record":     func(s *story, l *caller) *call { return l.record(time.Minute, s.pay()) },
		"save first": func(s *story, l *caller) *call { return l.check(time.Minute, checkOptions{}, s.pay()) },
		"save after": func(s *story, l *caller) *call { return l.check(time.Minute, savingAfter, s.pay()) },
	}
	for name, start := range calls {
		for _, failure := range []string{"killed", "without power"} {
			t.Run(name+", "+failure, func(t *testing.T) {
				tell(t, datacentre, func(s *story) {
					l := s.newClient()
					s.callers.cut(link{1, l.id})
					k := start(s, l)
					s.until("the commit", k.payments[0].logged)
					primaryFailures[failure](s)
					l.pause()
					s.probes.start(100 * time.Millisecond)
					s.run(12 * time.Second)
					l.resume()
					s.expectSaved(k)
				})
			})
		}
	}
}

// The retry is encoded anew, so the shard can't recognise it.
func TestAnEventThatIsSentAgainUnderANewSchemaIsNoDuplicate(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		reconnect := s.callers.cut(link{1, l.id})
		k := l.record(time.Minute, s.pay())
		s.until("the commit", k.payments[0].logged)
		s.planner.changeSchema()
		s.run(recoveryLimit)
		reconnect()
		result := s.awaitResults(k).results[0]
		s.expect(result.Status == api.Unknown, "the event is %v", result.Status)
	})
}

// The primary hears no acknowledgement and gives its epoch up. Its successor commits the write.
func TestAnAbandonedWriteThatCommitsIsNoDuplicate(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.intercept(0, 1, replica.Ack)
		s.keepFromStanding(s.n1)
		s.expectSaved(l.record(time.Minute, s.pay()))
	})
}

// handTo moves shard 0's primary at once.
func (s *story) handTo(m *machine, others ...nodeID) {
	s.planner.want(0, append([]nodeID{m.id}, others...)...)
	for _, each := range s.machines {
		s.tellOnly(each)
	}
	s.untilLeads(m)
}

// n1 passes its tail to n2 with an event that it has just admitted. n2 saves that, and n1 leads again before its own next round.
func TestAWriteThatOutwaitsAnotherPrimaryIsNoDuplicate(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		l := s.newClient()
		s.expectSaved(s.pendingChecks(l, 1)...)
		s.planner.want(0, 2, 1, 3)
		s.tellOnly(s.n1)
		var calls []*call
		for !s.leads(s.n2) {
			calls = append(calls, l.check(looseTimeout, savingAfter, s.pay()))
			s.run(s.between(0, 2*time.Millisecond))
		}
		s.handTo(s.n1, 2, 3)
		s.expectSaved(calls...)
	})
}

// The first attempt is slow on its way to n1. A second saves the event at n2, whose reply is lost, and n1 then leads again.
func TestALateDuplicateIsNotTakenForTheResult(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		endDelay := s.network.delay(time.Second, link{l.id, 1})
		k := l.record(time.Minute, s.pay())
		s.run(20 * time.Millisecond)
		endDelay()
		s.handTo(s.n2, 1, 3)
		s.until("the commit", k.payments[0].logged)
		s.callers.cut(link{2, l.id})
		s.handTo(s.n1, 2, 3)
		s.expect(s.now-k.beganAt < time.Second, "the first attempt has arrived already")
		s.expectSaved(k)
	})
}

// Here the path to n1 stays slow, for new connections too. So the client keeps the one on which the first attempt is answered.
func TestADuplicateThatOvertakesTheReplyToARetrySettlesNothing(t *testing.T) {
	const delay = 800 * time.Millisecond
	tell(t, datacentre, func(s *story) {
		s.run(time.Second) // no shard is handed to a node that started less than a second ago
		l := s.newClient()
		endDelay := s.network.delay(delay, link{l.id, 1})
		k := l.record(time.Minute, s.pay())
		s.handTo(s.n2, 1, 3)
		s.until("the commit", k.payments[0].logged)
		reconnect := s.callers.cut(link{2, l.id})
		s.handTo(s.n1, 2, 3)
		s.expect(s.now-k.beganAt < delay && !k.ended(), "the first attempt has arrived already, or the reply to the second")
		s.run(k.beganAt + delay + 50*time.Millisecond - s.now)
		s.expect(!k.ended(), "the reply to the first attempt has ended %v", k)
		endDelay()
		reconnect()
		s.expectSaved(k)
	})
}

func TestAnEventIsPendingOnlyOnceEachOfItsPrimariesHasTakenIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l, onlyExcluding := s.newClient(), checkOptions{save: api.SaveAfter, excludes: true, omitsIncluding: true}
		taken := s.awaitEnd(l.check(looseTimeout, onlyExcluding, s.callers.newPayment(0, 0, true)))
		s.expect(taken.pending, "an event that no question counts is not pending")
		for _, m := range s.machines {
			m.memoryFull = true
		}
		s.run(time.Second)
		refused := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
		s.expect(refused.err == nil && !refused.pending, "the check of a refused event got %v, and pending is %t", refused.err, refused.pending)
		for _, m := range s.machines {
			m.memoryFull = false
		}
		s.expectSaved(taken, refused)
	})
}

func TestACheckForThePrimaryAloneIsNotAnsweredThroughAHandover(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.syncTime = 3 * time.Millisecond }), func(s *story) {
		l := s.newClient()
		for _, want := range [][]nodeID{{2, 3, 1}, {3, 1, 2}, {1, 2, 3}} {
			s.planner.want(0, want...)
			for !s.leads(s.node(want[0])) {
				l.check(looseTimeout, checkOptions{read: api.ReadPrimaryOnly}, s.pay())
				s.run(time.Millisecond)
			}
		}
	})
}

// The new primary logs writes at once, and holds reads until it has replayed. It would then find the event applied.
func TestAnEventDoesNotOvertakeTheQuestionThatExcludesIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.n2.process.applyStalled = true
		s.save()
		s.run(200 * time.Millisecond) // its next task will then have all later entries
		s.keepFromStanding(s.n3)
		s.n1.kill()
		s.untilLeads(s.n2)
		s.awaitEnd(l.ask(50*time.Millisecond, api.Check{}, s.oracle.anyKey(0))) // by which the client finds the primary
		k := l.check(looseTimeout, checkOptions{save: api.SaveAfter, excludes: true}, s.pay())
		s.run(100 * time.Millisecond)
		s.n2.process.applyStalled = false
		s.expectSaved(k)
		s.expect(k.err == nil && k.answers[1].complete, "the question that excludes the event got %+v: %v", k.answers[1], k.err)
	})
}

func TestAQuestionThatExcludesItsEventCountsAllOthersWhenAskedAgain(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l, other := s.newClient(), s.newClient()
		s.intercept(1, 0, replica.Append)
		earlier := s.pendingChecks(other, 3)[2]
		reconnect := s.callers.cut(link{1, l.id})
		k := l.check(looseTimeout, checkOptions{save: api.SaveAfter, excludes: true, omitsIncluding: true}, s.pay())
		first := l.check(looseTimeout, checkOptions{excludes: true, omitsIncluding: true}, s.pay())
		s.run(20 * time.Millisecond)
		reconnect()
		for _, conn := range slices.Clone(s.n1.process.connections) {
			if conn.caller == l {
				conn.reset()
				conn.disconnect("connection reset", false)
			}
		}
		s.run(20 * time.Millisecond)
		s.rules = nil
		s.expectSaved(k, first)
		s.expect(k.counted() == earlier.counted()+1 && first.counted() == earlier.counted()+1, "after %d events, the checks counted %d and %d", earlier.counted(), k.counted(), first.counted())
	})
}

// A client hears of a new schema from a refusal, and must ask again before it sends the event again.
func TestChecksExcludeTheirEventsThroughChangesOfTheSchema(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		clients := []*caller{s.newClient(), s.newClient()}
		var calls []*call
		for i := range 300 {
			if i%100 == 0 {
				s.planner.changeSchema()
			}
			how := checkOptions{save: pick(s.rand, api.SaveAfter, api.SaveFirst), excludes: true}
			calls = append(calls, pick(s.rand, clients...).check(looseTimeout, how, s.callers.newPayment(0, 0, true)))
			s.run(s.between(0, 10*time.Millisecond))
		}
		s.expectSaved(calls...)
		for _, k := range calls {
			s.expect(k.err == nil && !slices.ContainsFunc(k.answers, func(a answer) bool { return !a.complete }), "%v got %+v: %v", k, k.answers, k.err)
		}
	})
}

func TestNoCheckIsRefusedThroughASchemaThatOnlyAdds(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		clients := []*caller{s.newClient(), s.newClient()}
		var calls []*call
		for i := range 400 {
			if i == 20 {
				s.planner.overlapSchema()
			}
			calls = append(calls, pick(s.rand, clients...).check(looseTimeout, checkOptions{save: api.SaveAfter}, s.callers.newPayment(0, 0, true)))
			s.run(s.between(0, 10*time.Millisecond))
		}
		s.expectSaved(calls...)
		version := s.planner.latest.Schema.Version
		for _, l := range clients {
			s.expect(l.view.Schema.Version == version && s.stats["refreshes that calls await"] == 0, "a client has version %d, after %v", l.view.Schema.Version, s.stats)
		}
		shard := s.primary(0).view(0).Machine.Shard
		s.expect(shard.OldestSchemaVersion() == version, "the shard still takes version %d", shard.OldestSchemaVersion())
	})
}

// The dial for writes fails, while the connection for reads is idle and stays open.
func TestAClientReturnsToANodeThatItHasAnIdleConnectionTo(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.callers.add(client.Config{})
		s.awaitEnd(l.ask(looseTimeout, api.Check{}, s.oracle.anyKey(0)))
		reconnect := s.callers.cut(s.callers.linksWith(s.n1)...)
		var payments []*payment
		for range 200 { // too many to share the connection for reads
			payments = append(payments, s.pay())
		}
		l.record(20*time.Millisecond, payments...)
		s.run(wire.ConnectTimeout + 20*time.Millisecond)
		reconnect()
		var last *call
		for end := s.now + recoveryLimit; s.now < end; s.run(50 * time.Millisecond) {
			last = l.ask(looseTimeout, api.Check{}, s.oracle.anyKey(0))
		}
		s.expect(last.answers[0].served.Role == api.RolePrimary, "the client still avoids n1: %+v, %v", last.answers[0].served, last.err)
	})
}

func TestAnIdleClientForgetsThatANodeWasGone(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.n1.kill()
		s.awaitEnd(l.ask(looseTimeout, api.Check{}, s.oracle.anyKey(0)))
		s.run(5 * time.Second)
		s.n1.start()
		s.expectSettled()
		s.run(recoveryLimit)
		k := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
		s.expect(k.pending && k.answers[0].served.Role == api.RolePrimary, "it was served by %+v: %v", k.answers[0].served, k.err)
	})
}

func TestANodeThatHoldsAReadIsSeldomPinged(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		for range 10 { // by which it connects to both secondaries
			s.awaitEnd(l.ask(looseTimeout, api.Check{Read: api.ReadSecondary}, s.oracle.anyKey(0)))
		}
		s.n1.kill()
		s.partition(s.n2, s.n3)
		k := l.ask(looseTimeout, api.Check{}, s.oracle.anyKey(0))
		s.run(10 * time.Millisecond)
		before := l.packets
		s.run(200 * time.Millisecond)
		s.expect(!k.ended() && l.packets-before <= 12, "a held read took %d packets in 200 ms: %v", l.packets-before, k.err)
	})
}

func TestACallEndsAtItsTimeout(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		for _, m := range s.machines {
			m.process.pause()
		}
		for _, k := range []*call{l.record(50*time.Millisecond, s.pay()), l.check(20*time.Millisecond, checkOptions{}, s.pay())} {
			s.expect(s.awaitEnd(k).err != nil, "%v succeeded", k)
		}
	})
}

func TestWritesGoOnWhenCallersLoseThePrimary(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		l := s.newClient()
		s.expectSaved(l.record(time.Second, s.pay()))
		s.callers.cut(s.callers.linksWith(s.n1)...)
		s.expectSaved(l.record(5*time.Second, s.pay()))
		s.run(10 * time.Second)
		s.expectSaved(l.record(time.Second, s.pay()))
	})
}

// savesPastACut cuts a client off from the primary, and reports whether one of its next calls, 10 s apart, saves its event.
func (s *story) savesPastACut(timeout time.Duration, calls int) bool {
	l := s.newClient()
	s.expectSaved(l.record(time.Second, s.pay()))
	s.callers.cut(s.callers.linksWith(s.n1)...)
	for range calls {
		s.run(10 * time.Second)
		if s.awaitEnd(l.record(timeout, s.pay())).err == nil {
			return true
		}
	}
	return false
}

// Calls that are too short to find the cut by themselves must find it together, also with pauses between them.
func TestAQuietCallerGetsPastACutFromItsPrimary(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		if !s.savesPastACut(time.Second, 6) {
			t.Error("no event is saved within a minute of the cut")
		}
	})
}

// Such a call has ended before the client would ask another copy.
func TestOneShortCallIsEnoughToFindAWayPastACut(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.expect(s.savesPastACut(200*time.Millisecond, 2), "the second call after the cut saves nothing")
	})
}
