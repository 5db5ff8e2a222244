package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

// stutter stops a node for a third of the time, in pieces of 5 to 30 ms.
func (s *story) stutter(m *machine) (end func()) {
	isOver := false
	var stop func()
	stop = func() {
		if p, length := m.process, s.between(5*time.Millisecond, 30*time.Millisecond); !isOver {
			p.pause()
			s.after(length, p.resume)
			s.after(3*length, stop)
		}
	}
	stop()
	return func() { isOver = true }
}

// spoilLink loses a tenth of the frames that a node is sent. Those with messages arrive late instead, as TCP would have it.
func (s *story) spoilLink(m *machine) (end func()) {
	s.network.filter = func(f *replicaset.Frame) bool {
		isLost := f.To == m.id && s.chance(0.1)
		if isLost && len(f.Messages) > 0 {
			s.after(5*time.Millisecond, s.network.seal(f))
		}
		return !isLost && s.filter(f)
	}
	return func() { s.network.filter = s.filter }
}

// checking starts the checks of a few real clients, which save after.
func (s *story) checking(perSecond float64) *crowd {
	w := s.newCrowd(4).checkers(s.crowdCards(), true)
	w.start(perSecond)
	s.run(2 * time.Second)
	return w
}

var sixBusyNodes = crowded.with(func(s *shape) { s.nodes, s.shards = 6, 24 })

func TestANodeThatStuttersOrLosesPacketsIsLeftOutUntilItRecovers(t *testing.T) {
	for name, trouble := range map[string]func(*story, *machine) func(){"stutters": (*story).stutter, "loses packets": (*story).spoilLink} {
		for _, shape := range []shape{crowded, sixBusyNodes} {
			t.Run(fmt.Sprint(name, " among ", shape.nodes), func(t *testing.T) {
				t.Parallel()
				tell(t, shape, func(s *story) {
					w := s.checking(1000)
					share, began, end := s.shardsLedBy(s.n1), s.now, trouble(s, s.n1)
					s.until("n1's slowness", func() bool { return s.slowness(s.n1) != "" })
					found := s.now - began
					s.expectToLeadNothing(s.n1, time.Second-found)
					t.Logf("n1 was slow after %v, and led nothing after %v", found, s.now-began)
					w.perSecond = 0
					s.expect(s.timeLeading(s.n1, 7*time.Second) == 0, "n1 was given shards back") // which outlasts a probation
					s.expect(s.slowness(s.n1) == replica.AnswersLate, "n1 doesn't call itself slow")
					end()
					s.expect(s.runUntil(7*time.Second, func() bool { return s.shardsLedBy(s.n1) == share }), "n1 didn't get its shards back")
				})
			})
		}
	}
}

func TestNoNodeIsSlowWhereAllStutter(t *testing.T) {
	for _, shape := range []shape{crowded, sixBusyNodes} {
		tell(t, shape, func(s *story) {
			w := s.checking(300)
			var ends []func()
			for _, m := range s.machines {
				ends = append(ends, s.stutter(m))
			}
			for range 30 {
				s.run(100 * time.Millisecond)
				for _, m := range s.machines {
					s.expect(s.slowness(m) == "", "%v counts as slow", m)
				}
			}
			w.perSecond = 0
			for _, end := range ends {
				end()
			}
		})
	}
}

func TestANodeCollectsAtMostTwiceItsShareFromLateOnes(t *testing.T) {
	tellOnce(t, nearby, func(s *story) {
		s.warmUp()
		end := s.slowDown(s.n1)
		s.expectToLeadNothing(s.n1, time.Second)
		s.watch(func(f *replicaset.Frame) { // both of its peers find n2 slow, as they may in a larger cluster
			if f.Heartbeat != nil && f.To == 2 {
				f.Heartbeat.FindsYouSlow = true
			}
		})
		s.expect(s.runUntil(2*time.Minute, func() bool { return s.slowness(s.n2) != "" }), "n2 never counted as slow")
		s.run(time.Second)
		s.expect(s.shardsLedBy(s.n3) == 2*s.shards/3, "n3 leads %d of %d shards", s.shardsLedBy(s.n3), s.shards)
		end()
		s.endProbation(s.n2)
	})
}

func TestALateNodeKeepsItsShardsWhileItsPeersAreOverloaded(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore.with(func(s *shape) { s.alsoOverTCP = false }), func(s *story) {
		s.run(6 * time.Second) // the handovers of the start have their rest
		v, share := s.startService(20), s.shardsLedBy(s.n1)
		v.offer(2.2, 0.1)
		s.run(time.Second)
		end := s.network.delay(5*time.Millisecond, s.network.around(s.n1.id, true, false)...)
		s.until("n1's slowness", func() bool { return s.slowness(s.n1) != "" })
		s.run(time.Second / 2)
		s.expect(s.shardsLedBy(s.n1) == share, "n1 leads %d of its %d shards", s.shardsLedBy(s.n1), share)
		v.offer(0.1, 0.1)
		s.expectToLeadNothing(s.n1, 5*time.Second)
		v.offer(0, 0)
		end()
		s.endProbation(s.n1)
	})
}

func TestASecondaryOnProbationIsAskedBeforeOneThatIsStillSlow(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.untilHoldersAre(s.machines...)
		batches := map[nodeID]int{}
		s.watch(func(f *replicaset.Frame) {
			if f.Heartbeat != nil && f.From == 3 {
				f.Heartbeat.Slow = true
			}
			for _, m := range f.Tails.Forwards {
				batches[f.To] += min(len(m.Batches), 1)
			}
		})
		s.slowDown(s.n2)
		s.run(2 * time.Second)
		clear(batches)
		s.pendingChecks(l, 20)
		s.expect(batches[2] < batches[3]/2, "n2 was sent %d batches, and n3 %d", batches[2], batches[3])
		s.endProbation(s.n2)
	})
}

// useCores tells a node's host that its process has a share of its cores.
func (s *story) useCores(m *machine, share *float64) {
	const every = 50 * time.Millisecond
	var used time.Duration
	var report func()
	report = func() {
		if p := m.process; *share > 0 {
			used += time.Duration(*share * float64(every))
			p.step(func() { p.host.SampleCPUTime(func() time.Duration { return used }) })
			s.after(every, report)
		}
	}
	report()
}

func TestALateNodeThatFillsItsCoresIsSlowOnlyIfItStandsInForNone(t *testing.T) {
	for name, c := range map[string]struct {
		share            float64
		standsIn, isSlow bool
	}{"busy": {0.9, true, false}, "kept from its cores": {0.6, true, true}, "with slow cores": {0.9, false, true}} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, sixBusyNodes, func(s *story) {
				s.warmUp()
				late, share := s.n2, s.shardsLedBy(s.n2)
				if c.standsIn {
					s.n1.kill()
					s.until("an heir", func() bool { return s.shardsLedBy(late) > share })
				}
				s.useCores(late, &c.share)
				s.run(time.Second)
				end := s.slowDown(late)
				isSlow := s.runUntil(3*time.Second, func() bool { return s.slowness(late) != "" })
				s.expect(isSlow == c.isSlow, "the node counts as slow: %t", isSlow)
				c.share = 0
				end()
				s.endProbation(late)
			})
		})
	}
}

func TestTakingItsOwnShardsBackBesideASlowNodeExcusesNoLateness(t *testing.T) {
	tellOnce(t, sixBusyNodes, func(s *story) {
		s.warmUp()
		share := s.shardsLedBy(s.n2)
		endFirst := s.slowDown(s.n3)
		s.expectToLeadNothing(s.n3, 5*time.Second)
		s.n2.process.step(s.n2.process.host.Leave)
		s.expectToLeadNothing(s.n2, 5*time.Second)
		s.n2.process.step(s.n2.process.host.Stay)
		s.until("n2's shards", func() bool { return s.shardsLedBy(s.n2) == share })
		endFirst()
		end := s.slowDown(s.n2)
		s.expect(s.runUntil(3*time.Second, func() bool { return s.slowness(s.n2) != "" }), "n2 is excused")
		end()
		s.endProbation(s.n3)
		s.endProbation(s.n2)
	})
}

// Shards that fill a link don't stop the process, and those that fill its cores keep it busy.
func TestATakeoverDoesNotExcuseANodeThatStalls(t *testing.T) {
	tell(t, sixBusyNodes, func(s *story) {
		w, share := s.checking(1000), s.shardsLedBy(s.n2)
		endFirst := s.slowDown(s.n1)
		s.expectToLeadNothing(s.n1, 5*time.Second)
		s.until("an heir", func() bool { return s.shardsLedBy(s.n2) > share })
		end := s.stutter(s.n2)
		s.expect(s.runUntil(3*time.Second, func() bool { return s.slowness(s.n2) != "" }), "n2 is excused")
		w.perSecond = 0
		endFirst()
		end()
		s.endProbation(s.n1)
		s.endProbation(s.n2)
	})
}
