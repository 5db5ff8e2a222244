package sim

import "time"

// loadPoll is how often a load that is held up looks whether it may end.
const loadPoll = 20 * time.Millisecond

// afterLoad runs the end of a fetch. Holding it up stands for a state of any size.
func (p *process) afterLoad(end func()) {
	if p.loadsHeldUp > 0 {
		p.later(loadPoll, func() { p.afterLoad(end) })
		return
	}
	p.onDisk(end)
}

// holdUpLoads lets none of the machine's fetches end, until the result is called.
func (m *machine) holdUpLoads() (release func()) {
	m.loadsHeldUp++
	return func() { m.loadsHeldUp-- }
}

// lagBehind keeps a node away until the logs are trimmed. It returns to a long load, just as another fault strikes.
func (s *injector) lagBehind(m *machine) {
	s.stats["fault: a long load"]++
	m.kill()
	s.after(s.between(500*time.Millisecond, 2*time.Second), func() {
		if s.over {
			return
		}
		s.undo = append(s.undo, m.holdUpLoads())
		m.start()
		s.after(s.span(), func() {
			if !s.over {
				pick(s.rand, s.kill, s.isolate, s.pause, s.stallDisk)(s.anyNode())
			}
		})
	})
}

// runFaultBesideALoad checks that one failure refuses no write for long, although a load that a majority needs never ends.
func (c *cluster) runFaultBesideALoad() {
	s, want := &injector{cluster: c, over: true}, c.planner.latest.Shards[0].Want
	at := c.rand.Perm(len(want))
	loader, victim := c.node(want[at[0]]), c.node(want[at[1]])
	c.probes.start(30 * time.Millisecond)
	loader.kill()
	c.run(4 * time.Second)
	loader.holdUpLoads()
	loader.start()
	c.run(c.between(0, time.Second))
	c.logf("a lasting fault strikes %v, while %v loads", victim, loader)
	pick(c.rand, s.kill, s.powerCut, s.pause, s.isolate, s.stallDisk)(victim)
	c.run(c.between(0, time.Second))
	c.expectService()
}
