package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
)

// nearby has a data centre's network, and a few shards for each node.
var nearby = threeNodes.with(func(s *shape) { s.shards, s.latency = 24, 300*time.Microsecond })

func (s *story) slowDown(m *machine) (end func()) {
	return s.network.delay(8*time.Millisecond, s.network.around(m.id, true, false)...)
}

func (s *story) shardsLedBy(m *machine) (led int) {
	for id := range shardID(s.shards) {
		if v := m.view(id); v != nil && v.Leads {
			led++
		}
	}
	return led
}

// epochs grows by one with each handover or election.
func (s *story) epochs() (sum int) {
	for id := range shardID(s.shards) {
		sum += int(s.audit.newestEpoch[id])
	}
	return sum
}

// warmUp lets nodes measure their round trips, under load.
func (s *story) warmUp() {
	s.probes.start(10 * time.Millisecond)
	s.run(2 * time.Second)
}

func TestSlowNodeLosesItsPrimariesAndGetsThemBack(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			tell(t, nearby.with(func(s *shape) { s.nodes = nodes }), func(s *story) {
				s.warmUp()
				share, before := s.shardsLedBy(s.n1), s.epochs()
				end := s.slowDown(s.n1)
				s.run(time.Second)
				s.expect(s.shardsLedBy(s.n1) == 0, "after a second n1 leads %d shards", s.shardsLedBy(s.n1))
				s.run(12 * time.Second)
				end()
				s.run(4 * time.Second)
				s.expect(s.shardsLedBy(s.n1) == 0, "n1 had no probation")
				s.run(2 * time.Second)
				s.expect(s.shardsLedBy(s.n1) == share, "n1 leads %d of its %d shards", s.shardsLedBy(s.n1), share)
				s.expect(s.epochs()-before == 2*share, "its %d shards took %d epochs", share, s.epochs()-before)
				s.expect(s.stats["writes of unknown outcome"] == 0, "writes were left in doubt")
			})
		})
	}
}

// Only nodes that share a shard probe each other, so no later probe corrects what n1's former partners have found.
func TestANodeThatLostItsShardsWhileItWasSlowGetsTheCatalogBack(t *testing.T) {
	tell(t, nearby.with(func(s *shape) { s.nodes, s.shards, s.catalog = 4, 1, true }), func(s *story) {
		s.warmUp()
		end := s.slowDown(s.n1)
		s.until("the catalog's handover", func() bool { return s.primary(catalogID) == s.n2 })
		s.planner.want(0, 2, 3, 4)
		s.until("the move", func() bool { return s.n1.view(0) == nil })
		end()
		s.until("the catalog's return", func() bool { return s.primary(catalogID) == s.n1 })
	})
}

func TestNodeThatIsSlowNowAndThenIsLeftOutForLonger(t *testing.T) {
	tellOnce(t, nearby.with(func(s *shape) { s.shards = 1 }), func(s *story) {
		s.run(2 * time.Second)
		before := s.epochs()
		for range 8 {
			end := s.slowDown(s.n1)
			s.run(time.Second)
			end()
			s.run(7 * time.Second)
		}
		s.expect(s.epochs()-before == 3, "eight slow spells took %d epochs", s.epochs()-before)
	})
}

func TestNoPrimaryMovesUnlessOneNodeIsSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates minutes")
	}
	slowAll := func(s *story, by time.Duration) {
		for _, m := range s.machines {
			s.network.delay(by, s.network.around(m.id, true, false)...)
		}
	}
	for name, fault := range map[string]func(*story){
		"all are slow":      func(s *story) { slowAll(s, 8*time.Millisecond) },
		"all are very slow": func(s *story) { slowAll(s, 100*time.Millisecond) },
		"all are busy":      func(s *story) { s.network.conditions = conditions{late: 0.7, maxDelay: 40 * time.Millisecond} },
		"one link is slow":  func(s *story) { s.network.delay(8*time.Millisecond, link{1, 2}) },
		"one clock is slow": func(s *story) { s.n1.setRate(0.955) },
		"one clock is slow, and the others fast": func(s *story) {
			s.n1.setRate(0.955)
			s.n2.setRate(1.045)
			s.n3.setRate(1.045)
		},
		"one stalls briefly": func(s *story) {
			s.n1.process.pause()
			s.after(10*time.Millisecond, s.n1.process.resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, nearby.with(func(s *shape) { s.shards = 3 }), func(s *story) {
				s.warmUp()
				before := s.epochs()
				fault(s)
				s.run(20 * time.Second)
				s.expectService()
				s.expect(s.epochs() == before, "%d epochs began", s.epochs()-before)
			})
		})
	}
}

// Its peers elect others, since writes wait. The node isn't slow for that, and so is given its shard back, once.
func TestOneLongStallUnderLoadCostsAnElectionAndAHandover(t *testing.T) {
	skipIfShort(t)
	tell(t, nearby.with(func(s *shape) { s.shards = 3 }), func(s *story) {
		s.warmUp()
		before := s.epochs()
		s.pauseFor(250*time.Millisecond, s.n1)
		s.run(5 * time.Second)
		s.expect(s.shardsLedBy(s.n1) == 1, "n1 leads %d shards", s.shardsLedBy(s.n1))
		s.run(15 * time.Second)
		s.expectService()
		s.expect(s.epochs()-before <= 2, "%d epochs began", s.epochs()-before)
	})
}

func TestANodeLeadsAgainSoonAfterAStall(t *testing.T) {
	tell(t, nearby.with(func(s *shape) { s.shards = 3 }), func(s *story) {
		s.warmUp()
		s.run(4 * time.Second) // the handovers of the start have their rest
		s.pauseFor(250*time.Millisecond, s.n1)
		s.until("the election", func() bool { return s.shardsLedBy(s.n1) == 0 })
		s.expect(s.runUntil(2*time.Second, func() bool { return s.shardsLedBy(s.n1) == 1 }), "n1 leads nothing")
	})
}

// Several late heartbeats in a row are then likely, and long averages have yet to rise.
func TestNoPrimaryMovesAsAllBecomeBusy(t *testing.T) {
	tellTimes(t, nearby.with(func(s *shape) { s.shards = 3 }), 200, func(s *story) {
		s.run(2 * time.Second)
		before := s.epochs()
		s.network.conditions = conditions{late: 0.7, maxDelay: 40 * time.Millisecond}
		s.run(2 * time.Second)
		s.expect(s.epochs() == before, "%d epochs began", s.epochs()-before)
	})
}

func TestSlowNodeLeadsWhatNoOtherCan(t *testing.T) {
	tell(t, nearby.with(func(s *shape) { s.shards = 1 }), func(s *story) {
		s.warmUp()
		s.slowDown(s.n1)
		s.until("the handover", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
		for _, m := range []*machine{s.n2, s.n3} {
			m.process.step(m.process.host.Leave)
		}
		s.expect(s.runUntil(time.Second, func() bool { return s.leads(s.n1) }), "the stopping nodes kept the shard")
		s.n2.kill()
		s.n3.kill()
	})
}

func TestAnImportBesideASlowNodeFailsNoLiveEvent(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, crowded.with(func(s *shape) { s.applyPerByte = 100 * time.Nanosecond }), func(s *story) {
		s.n1.applyDelay = 400 * time.Nanosecond
		live := s.newWriters(4, 100)
		live.timeout = 200 * time.Millisecond
		live.start(1000)
		s.run(time.Second)
		s.expect(live.shed+live.timedOut == 0, "live events failed without an import")

		// As over HTTP, the next chunk of each shard leaves when its last is answered.
		importer, began, payload := s.newCrowd(1), time.UnixMilli(s.trueMs()), strings.Repeat("p", 1000)
		l := importer.callers[0]
		var importInto func(card string)
		importInto = func(card string) {
			importer.sent++
			chunk := client.Import{Import: api.Import{Job: "history", Chunk: uint64(importer.sent), Before: began, Disjoint: true}, Recorded: began}
			for i := range 50 {
				event := importer.newEvent(l, card, i, payload)
				event.Time = began.Add(-time.Minute)
				chunk.Events = append(chunk.Events, event)
			}
			l.start(client.NewImport(l.view, l.options(0), chunk, receiver[[]api.Result](func(_ []api.Result, err *api.Error) {
				s.expect(err == nil || err.Retryable, "a chunk failed: %v", err)
				if live.perSecond > 0 {
					s.after(time.Millisecond, func() { importInto(card) })
				}
			})), len(chunk.Events))
		}
		for _, card := range s.crowdCards()[:s.shards] {
			importInto(card)
		}
		s.run(3 * time.Second)
		live.perSecond = 0
		s.expect(importer.sent > 80, "only %d chunks were sent, of about 120 that n1 can apply", importer.sent)
		if failed := live.shed + live.timedOut; failed > live.sent/100 {
			t.Errorf("%d of %d live calls failed", failed, live.sent)
		}
	})
}

// Every node has the same quota, so none would serve its peers' shards better.
func TestNodesWithEqualCPUQuotasKeepTheirPrimaries(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, nearby.with(func(s *shape) { s.shards = 3 }), func(s *story) {
		s.warmUp()
		before := s.epochs()
		for _, m := range s.machines {
			// The periods differ a little, so that the nodes' pauses overlap in every way.
			period := 100*time.Millisecond + time.Duration(m.id*m.id)*100*time.Microsecond
			var throttle func()
			throttle = func() {
				m.process.pause()
				s.after(period/2, m.process.resume)
				s.after(period, throttle)
			}
			throttle()
		}
		s.run(2 * time.Minute)
		if handovers := s.epochs() - before; handovers > 0 {
			t.Errorf("%d primaries were handed over", handovers)
		}
	})
}

// A delay around the hot shard's primary stands for the link that its writes fill.
func TestAHotShardMovesOnlyItsFirstNodesPrimaries(t *testing.T) {
	tell(t, sixShards, func(s *story) {
		const hot = 0
		movesOfOthers := func() int { return s.epochs() - int(s.audit.newestEpoch[hot]) }
		s.run(2 * time.Second)
		share, before := s.shardsLedBy(s.n1), movesOfOthers()
		for range 120 {
			end := func() {}
			for _, m := range s.machines {
				if v := m.view(hot); v != nil && v.Leads {
					end = s.slowDown(m)
					break
				}
			}
			s.run(100 * time.Millisecond)
			end()
		}
		// The first node can't be told from a faulty one, so its shards may leave and return.
		moves := movesOfOthers() - before
		s.expect(moves <= 2*share, "the other shards moved %d times, want at most %d", moves, 2*share)
	})
}

func TestANodeThatFailsJustAfterATakeoverHandsOverInTheEnd(t *testing.T) {
	tellOnce(t, sixShards, func(s *story) {
		s.run(2 * time.Second)
		end := s.slowDown(s.n1)
		s.expectToLeadNothing(s.n1, 5*time.Second)
		end()
		s.slowDown(s.n2)
		s.expectToLeadNothing(s.n2, 65*time.Second)
		s.endProbation(s.n2)
	})
}
