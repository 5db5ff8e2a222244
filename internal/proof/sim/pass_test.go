package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/api"
)

// In these stories each of three nodes is a zone, and a secondary passes the primary's answers on.

const betweenZones = 500 * time.Microsecond

// nearZones have so little delay of their own that it never adds up to a trip between zones.
var nearZones = withDatagrams.with(func(s *shape) { s.latency = 20 * time.Microsecond })

// clientBeside puts the zones apart, and returns a client in a node's zone that has channels to all.
func (s *story) clientBeside(near *machine) *caller {
	s.putInZones("a", "b", "c")
	l := s.callers.add(client.Config{})
	for _, m := range s.machines {
		s.network.delay(betweenZones, s.network.around(m.id, true, false)...)
		if m != near {
			s.network.delay(betweenZones, link{l.id, m.id}, link{m.id, l.id})
		}
	}
	l.step(l.core.Connect)
	s.run(time.Second)
	s.pendingChecks(l, 20)
	s.untilHoldersAre(s.n1, s.n2, s.n3)
	s.pendingChecks(l, 20)
	return l
}

// waitsOf makes checks one by one, none of which may be flagged. It returns their waits, shortest first.
func (s *story) waitsOf(l *caller, checks int) (waits []time.Duration) {
	for range checks {
		k := s.awaitEnd(l.check(10*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.pending && !k.answers[0].served.MayMissConcurrent, "%v got %+v: %v", k, k.answers[0], k.err)
		waits = append(waits, k.endedAt-k.beganAt)
	}
	slices.Sort(waits)
	return waits
}

func TestACheckTakesOneRoundTripBetweenZones(t *testing.T) {
	for near := range nodeID(3) {
		t.Run(fmt.Sprint("beside n", near+1), func(t *testing.T) {
			tell(t, nearZones, func(s *story) {
				waits := s.waitsOf(s.clientBeside(s.node(near+1)), 100)
				s.expect(waits[90] < 3*betweenZones, "the checks took %v", waits)
			})
		})
	}
}

func TestAClientFindsItsZoneAfterAMisleadingStart(t *testing.T) {
	tellOnce(t, nearZones, func(s *story) {
		l := s.clientBeside(s.n2)
		s.network.delay(betweenZones, link{l.id, 2}, link{2, l.id})
		s.network.delay(-betweenZones+50*time.Microsecond, link{l.id, 3}, link{3, l.id})
		s.expect(s.waitsOf(l, 20)[0] >= 3*betweenZones, "the answers take no detour")
		for seconds := 0; s.waitsOf(l, 200)[180] >= 3*betweenZones; seconds++ {
			s.expect(seconds < 40, "the answers still take a detour")
			s.run(time.Second)
		}
	})
}

func TestATroubledSecondaryCostsNoCheck(t *testing.T) {
	for name, trouble := range map[string]func(*story, *caller){
		"dead": func(s *story, _ *caller) { s.n3.cutPower() },
		"loses a tenth of its frames": func(s *story, _ *caller) {
			s.network.filter = func(f *replicaset.Frame) bool { return f.To != 3 || !s.chance(0.1) }
		},
		"often stopped": func(s *story, _ *caller) {
			for at := time.Duration(0); at < time.Second; at += 50 * time.Millisecond {
				s.after(at, s.n3.process.pause)
				s.after(at+s.between(5*time.Millisecond, 30*time.Millisecond), s.n3.process.resume)
			}
		},
		"can't reach the client": func(s *story, l *caller) { s.network.cut(link{3, l.id}) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nearZones, func(s *story) {
				l := s.clientBeside(s.n3)
				trouble(s, l)
				waits := s.waitsOf(l, 400)
				s.expect(waits[399] < 6*time.Millisecond && waits[340] < 5*betweenZones, "the checks took %v", waits[340:])
			})
		})
	}
}

// dropConfirms leaves passed answers as the only ones.
func (s *story) dropConfirms(change func(*tail.Forward)) {
	s.watch(func(f *replicaset.Frame) {
		f.Tails.Confirms = nil
		for i := range f.Tails.Forwards {
			change(&f.Tails.Forwards[i])
		}
	})
}

func TestAPassedEventOutlivesItsSenderAndItsPrimary(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		sender, other := s.clientBeside(s.n3), s.newClient()
		s.dropConfirms(func(*tail.Forward) {})
		s.oracle.keyWithRoom(0, eventsPerKey)
		s.intercept(1, 0, replica.Append)
		var calls []*call
		for range 10 { // a Forward that another frame has overtaken isn't passed
			if k := s.awaitEnd(sender.check(5*time.Millisecond, checkOptions{save: api.SaveAfter, read: api.ReadPrimaryOnly}, s.pay())); k.pending {
				calls = append(calls, k)
			}
		}
		s.expect(len(calls) >= 5, "only %d events are pending", len(calls))
		s.killSender(sender)
		s.n1.cutPower()
		s.watch(func(*replicaset.Frame) {})
		s.expectNothingLost(other, calls)
	})
}

func TestASecondaryPassesNothingThatItCouldNotConfirm(t *testing.T) {
	for name, trouble := range map[string]func(*story){
		"it has missed a batch": func(s *story) {
			s.dropConfirms(func(m *tail.Forward) { m.After, m.Batches = m.Through, nil })
		},
		"it has lost its memory": func(s *story) {
			s.dropConfirms(func(m *tail.Forward) { m.PassAs = tail.NewHolder(m.PassAs.Node(), 0) })
		},
		"it has heard more of the primary than that remembers": func(s *story) {
			s.n1.rolledBack = true
			s.network.cut(s.network.around(1, false, true)...)
			s.watch(func(f *replicaset.Frame) {
				if f.From == 1 {
					f.Watermarks.Sender.Frames += 10_000
				}
			})
			s.run(110 * time.Millisecond)
			s.dropConfirms(func(*tail.Forward) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nearZones, func(s *story) {
				l := s.clientBeside(s.n3)
				s.intercept(1, 0, replica.Append)
				trouble(s)
				passed := s.stats[answersPassed]
				k := s.awaitEnd(l.check(10*time.Millisecond, checkOptions{save: api.SaveAfter, read: api.ReadPrimaryOnly}, s.pay()))
				s.expect(!k.pending && s.stats[answersPassed] == passed, "%v got %+v", k, k.answers[0])
				s.watch(func(*replicaset.Frame) {})
			})
		})
	}
}

// The old primary hears nothing, and its clock shows no delay. Only the secondaries can keep its answer from the client.
func TestADeposedPrimarysAnswerIsNotPassedOn(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		l, other := s.clientBeside(s.n3), s.newClient()
		var late []func()
		s.network.filter = func(f *replicaset.Frame) bool {
			if f.From == 1 && len(f.Tails.Forwards) > 0 && len(f.Tails.Forwards[0].Passes) > 0 {
				late = append(late, s.network.seal(f))
			}
			return f.From != 1 && f.To != 1
		}
		s.awaitEnd(l.check(10*time.Millisecond, checkOptions{save: api.SaveAfter, read: api.ReadPrimaryOnly}, s.pay()))
		s.until("a new primary", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
		s.expectSaved(other.record(electionLimit, s.pay()))
		passed := s.stats[answersPassed]
		for _, arrive := range late {
			arrive()
		}
		s.run(10 * time.Millisecond)
		s.expect(len(late) > 0 && s.stats[answersPassed] == passed, "of %d answers, %d were passed on", len(late), s.stats[answersPassed]-passed)
		s.watch(func(*replicaset.Frame) {})
	})
}

// n2 shares the primary's zone, and so is no holder, though it is the nearest.
func TestAnEventIsNotPassedAsPendingWithinItsPrimarysZone(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		l := s.clientBeside(s.n2)
		s.putInZones("a", "a", "b")
		s.untilHoldersAre(s.n1, s.n3)
		s.intercept(1, 0, replica.Append)
		resume := s.dropForwards(s.n3)
		k := s.awaitEnd(l.check(10*time.Millisecond, checkOptions{save: api.SaveAfter, read: api.ReadPrimaryOnly}, s.pay()))
		s.expect(!k.pending, "%v is pending in one zone", k)
		resume()
	})
}

// While a fourth voter shares n3's vote, n1 and n3 are no majority.
func TestHalfAVotePassesNothing(t *testing.T) {
	tell(t, nearZones.with(func(s *shape) { s.nodes = 4 }), func(s *story) {
		l := s.clientBeside(s.n3)
		s.planner.want(0, 1, 2, 4)
		s.until("a fourth voter", func() bool { return len(s.state(s.n1).Voters) == 4 })
		s.intercept(1, 0, replica.Append)
		resume := s.dropForwards(s.n2, s.node(4))
		k := s.awaitEnd(l.ask(10*time.Millisecond, api.Check{Read: api.ReadPrimaryOnly}, s.oracle.keyWithRoom(0, 1)))
		s.expect(k.err != nil, "%v was answered", k)
		resume()
	})
}

// The other secondary confirms every batch in time, so the primary never asks again.
func TestASecondaryThatHasMissedAForwardSoonPassesAgain(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		const checks = 100
		callers, hasLost, passed := []*caller{s.clientBeside(s.n2), s.clientBeside(s.n3)}, false, 0
		type batchAt struct {
			node   nodeID
			number tail.Number
		}
		given := map[batchAt]int{}
		s.intercept(1, 0, replica.Append)
		s.watch(func(f *replicaset.Frame) {
			if f.To == 3 && !hasLost && slices.ContainsFunc(f.Tails.Forwards, func(m tail.Forward) bool { return len(m.Batches) > 0 }) {
				f.Tails.Forwards, hasLost = nil, true
			}
			for _, m := range f.Tails.Forwards {
				for range tail.Passes(m.Passes) {
					given[batchAt{f.To, m.Through}]++
				}
			}
			for _, m := range f.Tails.Confirms {
				if f.From == 3 && m.HasPassed {
					passed += given[batchAt{3, m.Through}]
					delete(given, batchAt{3, m.Through}) // a repeated Confirm stands for no further answer
				}
			}
		})
		for i := range 2 * checks {
			callers[i%2].check(looseTimeout, savingAfter, s.pay())
			s.run(100 * time.Microsecond)
		}
		s.expect(hasLost && passed > checks/2 && passed <= checks, "n3 passed %d of %d answers", passed, checks)
	})
}

func TestALostForwardSendsNoAnswerToASlowSecondary(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		l, toN2, toN3 := s.clientBeside(s.n2), 0, 0
		s.watch(func(f *replicaset.Frame) {
			if f.From == 3 && f.Heartbeat != nil {
				f.Heartbeat.Slow = true
			}
			switch {
			case !slices.ContainsFunc(f.Tails.Forwards, func(m tail.Forward) bool { return len(m.Passes) > 0 }):
			case f.To == 3:
				toN3++
			default:
				if toN2++; toN2%100 == 0 {
					f.Tails.Forwards = nil
				}
			}
		})
		s.run(200 * time.Millisecond)
		for range 400 {
			l.check(looseTimeout, savingAfter, s.pay())
			s.run(2 * time.Millisecond)
		}
		s.expect(toN3 == 0, "n3 was sent %d answers", toN3)
		s.watch(func(*replicaset.Frame) {})
	})
}

// Each node leads a shard, and has clients in its zone.
func TestBusyNodesSendConfirmsWithTheirForwards(t *testing.T) {
	tell(t, nearZones.with(func(s *shape) { s.shards = 3 }), func(s *story) {
		callers, alone, riding := []*caller{s.clientBeside(s.n1), s.clientBeside(s.n2), s.clientBeside(s.n3)}, 0, 0
		s.watch(func(f *replicaset.Frame) {
			if len(f.Tails.Forwards) > 0 {
				riding += len(f.Tails.Confirms)
			} else {
				alone += len(f.Tails.Confirms)
			}
		})
		var calls []*call
		for i := range 900 {
			calls = append(calls, callers[i%3].ask(10*time.Millisecond, api.Check{}, s.oracle.keyWithRoom(shardID(i/3%3), 1)))
			s.run(s.between(0, 100*time.Microsecond))
		}
		for _, k := range calls {
			s.expect(s.awaitEnd(k).err == nil, "%v failed: %v", k, k.err)
		}
		s.expect(riding > 2*alone, "%d rode with a Forward, and %d left alone", riding, alone)
		s.watch(func(*replicaset.Frame) {})
	})
}

// Its batches go through the two secondaries in turn, of which one is further away. No client asks again before its answer is confirmed.
func TestABusyShardsAnswersAreSentOnce(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		const checks = 400
		w := &crowd{callers: []*caller{s.clientBeside(s.n2)}}
		for i := range 15 {
			w.callers = append(w.callers, s.clientBeside(s.node(nodeID(3-i%2))))
			for _, m := range s.machines {
				s.network.delay(-betweenZones, s.network.around(m.id, true, false)...)
			}
		}
		s.network.delay(300*time.Microsecond, link{3, 1})
		before := w.packets()
		for i := range checks {
			w.callers[i%len(w.callers)].ask(looseTimeout, api.Check{}, s.oracle.keyWithRoom(0, 1))
			s.run(200 * time.Microsecond)
		}
		s.run(10 * time.Millisecond)
		s.expect(w.packets()-before < 2*checks+checks/5, "%d checks took %d packets of their clients", checks, w.packets()-before)
	})
}
