package sim

import (
	"slices"
	"testing"
	"time"
)

const dayAheadMs = int64(26 * time.Hour / time.Millisecond)

var fiveNodes = threeNodes.with(func(s *shape) { s.nodes = 5 })

func (s *story) trustsClock(m *machine) bool { return m.process.host.Status().ClockAgrees }

func (s *story) neverTrustsClock(span time.Duration, machines ...*machine) {
	s.expect(!s.runUntil(span, func() bool { return slices.ContainsFunc(machines, s.trustsClock) }), "a wrong clock was trusted")
}

// putInZones gives each node the zone at its place in the list.
func (s *story) putInZones(zones ...string) {
	s.planner.publish(0, s.planner.latest.Group(0))
	for i, zone := range zones {
		s.planner.latest.Nodes[i].Zone = zone
	}
	for _, m := range s.machines {
		s.tellOnly(m)
	}
	s.run(time.Second)
}

// Two nodes share a bad time server, and are a majority of the shard's copies, but not of the cluster.
func TestTwoWrongClocksAmongFive(t *testing.T) {
	for name, upset := range map[string]func(*story){
		"they step":    func(*story) {},
		"they restart": func(s *story) { s.restart(s.n1); s.restart(s.n2) },
		"they hear only each other": func(s *story) {
			for _, m := range s.machines[2:] {
				s.isolate(m)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, shape := range []shape{fiveNodes, fiveCopies} {
				tell(t, shape, func(s *story) {
					s.probes.start(10 * time.Millisecond)
					s.n2.jumpMs = dayAheadMs
					s.run(3 * time.Second)
					s.n1.jumpMs = dayAheadMs
					s.n1.process.step(func() {}) // in which the node reads its clock
					upset(s)
					s.neverTrustsClock(4*time.Second, s.n1, s.n2)
					s.n1.jumpMs, s.n2.jumpMs = 0, 0
				})
			}
		})
	}
}

func TestOneWrongClockAndOneNodeDown(t *testing.T) {
	for name, jumpsMs := range map[string][3]int64{"one is far off": {2000, 0, 0}, "the one between two is down": {600, 0, -600}} {
		t.Run(name, func(t *testing.T) {
			for _, downFirst := range []bool{false, true} {
				tell(t, threeNodes, func(s *story) {
					if downFirst {
						s.n2.kill()
					}
					s.n1.jumpMs, s.n3.jumpMs = jumpsMs[0], jumpsMs[2]
					s.run(3 * time.Second)
					s.n2.kill()
					s.run(3 * time.Second)
					s.expect(s.counts(s.save()), "the event doesn't count")
					s.n1.jumpMs, s.n3.jumpMs = 0, 0
				})
			}
		})
	}
}

// The zone that is down has most of the nodes, and so most of each survivor's references.
func TestClocksWhileAZoneIsDown(t *testing.T) {
	for name, upset := range map[string]func(*story){
		"one node restarts":  func(s *story) { s.restart(s.n1) },
		"both nodes restart": func(s *story) { s.restart(s.n1); s.restart(s.n2) },
		"one clock steps":    func(s *story) { s.n1.jumpMs = dayAheadMs },
		"one clock steps and is set right, and then the other steps": func(s *story) {
			s.n1.jumpMs = dayAheadMs
			s.run(2 * time.Second)
			s.n1.jumpMs = 0
			s.run(2 * time.Second)
			s.n2.jumpMs = dayAheadMs
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, fiveNodes, func(s *story) {
				s.putInZones("a", "b", "c", "c", "c")
				for _, m := range s.machines[2:] {
					m.kill()
				}
				s.run(2 * time.Second)
				upset(s)
				s.run(2 * time.Second)
				s.expect(s.counts(s.save()), "the event doesn't count")
				s.n1.jumpMs, s.n2.jumpMs = 0, 0
			})
		})
	}
}

// Erased data leaves a node's files with its next checkpoint.
func TestAClockThatIsBehindDelaysNoCheckpoint(t *testing.T) {
	const age = 3 * time.Second
	tell(t, threeNodes.with(func(s *shape) { s.checkpointAge = age }), func(s *story) {
		s.n3.jumpMs = -dayAheadMs
		s.save()
		saved := s.state(s.n1).Commit
		s.expect(s.runUntil(2*age, func() bool { return s.state(s.n3).Checkpoint >= saved }), "n3 has no checkpoint with the event")
		s.n3.jumpMs = 0
	})
}

func TestTwoClocksThatDriftTogetherCarryNoTrustAlong(t *testing.T) {
	for _, shape := range []shape{fiveNodes, fiveCopies} {
		tell(t, shape, func(s *story) {
			s.probes.start(10 * time.Millisecond)
			s.isolate(s.machines[4]) // so that the right clocks are no majority
			for range 30 {
				s.n1.jumpMs += 400
				s.n2.jumpMs += 400
				s.run(250 * time.Millisecond)
			}
			s.neverTrustsClock(2*time.Second, s.n1, s.n2)
			s.n1.jumpMs, s.n2.jumpMs = 0, 0
		})
	}
}
