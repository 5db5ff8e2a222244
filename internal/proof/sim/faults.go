package sim

import (
	"slices"
	"time"
)

type fault struct {
	name   string
	inject func(s *injector, m *machine)
}

var allFaults = []fault{
	{"kill", (*injector).kill},
	{"power cut", (*injector).powerCut},
	{"another host", (*injector).changeHost},
	{"power cut on all", (*injector).blackout},
	{"crash inside a disk call", (*injector).crashOnDisk},
	{"failed fsync", (*injector).failSync},
	{"planned restart", (*injector).leave},
	{"planned restart beside a dead node", (*injector).leaveBesideADeadNode},
	{"pause", (*injector).pause},
	{"slow node", (*injector).slowNode},
	{"slow replay", (*injector).slowReplay},
	{"node cut off", (*injector).isolate},
	{"partition", (*injector).partition},
	{"one-way cut", (*injector).cutLink},
	{"stalled stream", (*injector).stallStream},
	{"loss, delay and duplication", (*injector).degradeNetwork},
	{"stalled disk", (*injector).stallDisk},
	{"full disk", (*injector).fillDisk},
	{"full memory", (*injector).fillMemory},
	{"old disk", (*injector).oldDisk},
	{"empty disk", (*injector).emptyDisk},
	{"damaged disk", (*injector).damageDisk},
	{"cloned disk", (*injector).cloneDisk},
	{"clock jump", (*injector).jumpClock},
	{"handover", (*injector).handOver},
	{"move", (*injector).move},
	{"catalog down", (*injector).stopCatalog},
}

var callerFaults = []fault{
	{"client killed", (*injector).killCaller},
	{"client paused", (*injector).pauseCaller},
	{"client cut off", (*injector).cutCaller},
	{"node unreachable", (*injector).cutFromCallers},
	{"connections broken", (*injector).breakConnections},
	{"schema change", func(s *injector, _ *machine) { pick(s.rand, s.planner.changeSchema, s.planner.overlapSchema)() }},
}

// killCaller replaces a client with a new one, if the cluster has any.
func (s *injector) killCaller(*machine) {
	if all := s.callers.all; len(all) > 0 {
		s.stats["fault: client killed"]++
		i := s.rand.IntN(len(all))
		if s.chance(0.3) {
			all[i].close()
		}
		all[i].kill()
		all[i] = s.callers.newCaller(all[i].config)
	}
}

func (s *injector) pauseCaller(*machine) {
	if l := pick(s.rand, s.callers.all...); !l.paused {
		l.pause()
		s.lasts("client paused", l.resume)
	}
}

func (s *injector) cutCaller(m *machine) {
	l := pick(s.rand, s.callers.all...)
	links := []link{{l.id, m.id}, {m.id, l.id}}
	s.lasts("client cut off", s.callers.cut(pick(s.rand, links, links, links[:1], links[1:])...))
}

func (s *injector) cutFromCallers(m *machine) {
	s.lasts("node unreachable", s.callers.cut(s.callers.linksWith(m)...))
	if s.chance(0.5) {
		s.isolate(m)
	}
}

func (s *injector) breakConnections(m *machine) {
	if p := m.process; p != nil {
		s.stats["fault: connections broken"]++
		for _, k := range slices.Clone(p.connections) {
			k.reset()
		}
		if s.datagrams {
			s.callers.any().changePort()
		}
	}
}

func (s *injector) kill(m *machine) {
	m.kill()
	s.lasts("kill", m.start)
}

func (s *injector) powerCut(m *machine) {
	m.cutPower()
	s.lasts("power cut", m.start)
}

func (s *injector) changeHost(m *machine) {
	m.changeHost(len(m.marksLeft) > 0 && s.chance(0.7))
	s.lasts("another host", m.start)
}

func (s *injector) blackout(*machine) {
	s.stats["fault: power cut on all"]++
	for _, m := range s.machines[:s.nodes] {
		s.powerCut(m)
	}
}

// crashOnDisk strikes a few disk calls from now, which on a node that is down means during recovery.
func (s *injector) crashOnDisk(m *machine) {
	m.disk.CrashAt(1 + s.rand.IntN(30))
	m.onCrash = func() { pick(s.rand, s.kill, s.powerCut)(m) }
}

func (s *injector) failSync(m *machine) {
	m.disk.FailSync(true)
	m.onCrash = func() { s.lasts("failed fsync", m.start) }
}

func (s *injector) leave(m *machine) {
	if p := m.process; p != nil {
		p.perform(func() { p.step(p.host.Leave) })
		s.lasts("planned restart", func() {
			if m.process == p {
				p.perform(func() { p.step(func() { p.host.LeaveReceipts() }) })
				s.lasts("last moments", func() { s.stop(m, p) })
			}
		})
	}
}

// stop ends a planned restart. The disk as it is then is the one old disk that may hold a receipt.
func (s *injector) stop(m *machine, p *process) {
	if m.process != p {
		return
	}
	p.host.KeepDebts()
	_ = p.store.Close() // another fault may make it fail
	if m.loss.kind != subtleLoss && s.snapshots != nil {
		s.snapshots[m.id] = m.snapshot()
	}
	s.rebootOrNot("planned stop", m)
}

// leaveBesideADeadNode is the case for which there are receipts.
func (s *injector) leaveBesideADeadNode(m *machine) {
	pick(s.rand, s.kill, s.isolate)(s.anyNode())
	s.leave(m)
}

func (s *injector) pause(m *machine) {
	if p := m.process; p != nil && !p.paused {
		p.pause()
		s.lasts("pause", p.resume)
	}
}

func (s *injector) slowNode(m *machine) {
	s.lasts("slow node", s.network.delay(8*time.Millisecond+4*s.latency, s.network.around(m.id, true, false)...))
}

func (s *injector) slowReplay(m *machine) {
	if p := m.process; p != nil {
		p.applyStalled = true
		s.lasts("slow replay", func() { p.applyStalled = false })
	}
}

func (s *injector) isolate(m *machine) {
	way := s.rand.IntN(4)
	s.lasts("node cut off", s.network.cut(s.network.around(m.id, way != 0, way != 1)...))
}

func (s *injector) partition(*machine) {
	var links []link
	side := s.rand.Uint32()
	for _, m := range s.machines[:s.nodes] {
		links = append(links, slices.DeleteFunc(s.network.around(m.id, true, false), func(l link) bool {
			return side>>l.from&1 == side>>l.to&1
		})...)
	}
	s.lasts("partition", s.network.cut(links...))
}

func (s *injector) cutLink(m *machine) {
	s.lasts("one-way cut", s.network.cut(pick(s.rand, s.network.around(m.id, true, true)...)))
}

// stallStream holds up one of the two connections from a node, and then delivers all that waited.
func (s *injector) stallStream(m *machine) {
	links := s.network.around(m.id, true, false)
	if s.chance(0.5) {
		links = []link{pick(s.rand, s.network.around(m.id, true, true)...)}
	}
	heartbeats := s.chance(0.3)
	for _, l := range links {
		s.lasts("stalled stream", s.network.stall(stream{l, heartbeats}))
	}
}

func (s *injector) degradeNetwork(*machine) {
	share := func() float64 { return pick(s.rand, 0, 0.02, 0.1, 0.4) }
	s.network.conditions = conditions{share(), share(), share(), pick(s.rand, 50*time.Millisecond, 700*time.Millisecond, 4*time.Second)}
	s.lasts("loss, delay and duplication", func() { s.network.conditions = s.baseConditions })
}

func (s *injector) stallDisk(m *machine) {
	m.diskStalled = true
	s.lasts("stalled disk", func() { m.diskStalled = false })
}

func (s *injector) fillDisk(m *machine) {
	m.setFull(true)
	if m.id%2 == 0 {
		m.disk.KeepFull() // the others get back what they free
	}
	s.lasts("full disk", func() { m.setFull(false) })
}

func (s *injector) fillMemory(m *machine) {
	m.memoryFull = true
	s.lasts("full memory", func() { m.memoryFull = false })
}

// rebootOrNot leaves the mark in place half of the time.
func (s *injector) rebootOrNot(name string, m *machine) {
	if s.chance(0.5) {
		m.cutPower()
	} else {
		m.kill()
	}
	s.lasts(name, m.start)
}

func (s *injector) oldDisk(m *machine) {
	if old, ok := s.snapshots[m.id]; ok && m.mayLose(subtleLoss, false) {
		m.lose(subtleLoss)
		m.restore(old)
		m.marksLeft = nil // one of them may be as old, and a mark that comes back with its disk can't be detected
		if m.hasOldMark {
			m.boot()
		}
		s.rebootOrNot("old disk", m)
	}
}

func (s *injector) emptyDisk(m *machine) {
	if m.mayLose(evidentLoss, s.manyDiskLosses) {
		m.lose(evidentLoss)
		m.wipe()
		s.rebootOrNot("empty disk", m)
	}
}

func (s *injector) damageDisk(m *machine) {
	if m.mayLose(subtleLoss, false) {
		m.lose(subtleLoss)
		m.damage()
		if p := m.process; p != nil {
			s.lasts("damage while running", func() {
				if m.process == p {
					s.rebootOrNot("damaged disk", m)
				}
			})
		} else {
			s.rebootOrNot("damaged disk", m)
		}
	}
}

func (s *injector) cloneDisk(m *machine) {
	if m.mayLose(subtleLoss, false) {
		s.stats["fault: cloned disk"]++
		unnoticed := m.loss.kind != nothingLost && !m.loss.noticed
		m.lose(subtleLoss)
		m.loss.noticed = !unnoticed // the original is repaired without a restart
		m.cloneFor(s.span())
	}
}

// jumpClock keeps to one node at a time: a majority of equally wrong clocks can't be told from the truth.
func (s *injector) jumpClock(m *machine) {
	if s.now < s.clocksRightAt {
		return
	}
	jump := pick(s.rand, 800*time.Millisecond, 3*time.Second, 10*time.Minute, 26*time.Hour)
	m.jumpMs = pick[int64](s.rand, -1, 1) * jump.Milliseconds()
	s.logf("%v's clock jumps by %d ms", m, m.jumpMs)
	s.clocksRightAt = never
	// Readings of the wrong clock may still be on their way.
	s.lasts("clock jump", func() { m.jumpMs, s.clocksRightAt = 0, s.now+500*time.Millisecond })
}

func (s *injector) anyGroup() (shardID, []nodeID) {
	id := shardID(s.rand.IntN(s.shards))
	if s.catalog && s.chance(0.3) {
		id = catalogID
	}
	return id, slices.Clone(s.planner.latest.Group(id).Want)
}

func (s *injector) handOver(*machine) {
	id, want := s.anyGroup()
	s.rand.Shuffle(len(want), func(i, j int) { want[i], want[j] = want[j], want[i] })
	s.stats["fault: handover"]++
	s.planner.want(id, want...)
}

// move replaces one copy or several, and may change their number, whether or not an earlier move is finished.
func (s *injector) move(*machine) {
	id, want := s.anyGroup()
	if to := s.anyNode().id; s.chance(0.1) && len(want) > 3 {
		want = want[1:]
	} else if s.chance(0.1) && len(want) < 5 && !slices.Contains(want, to) {
		want = append(want, to)
	}
	for range pick(s.rand, 1, 1, 5) {
		if to := s.anyNode().id; !slices.Contains(want, to) {
			want[s.rand.IntN(len(want))] = to
			s.stats["fault: move"]++
		}
	}
	s.planner.want(id, want...)
}

func (s *injector) stopCatalog(*machine) {
	s.planner.down = true
	s.lasts("catalog down", func() { s.planner.down = false })
}
