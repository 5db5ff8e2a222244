package sim

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

// runLostMajority takes most of shard 0's nodes away under load, has an
// operator recover what needs it, and then brings them back with their old history.
func (c *cluster) runLostMajority() {
	c.probes.start(20 * time.Millisecond)
	c.callers.start(100 * time.Millisecond)
	c.run(c.between(0, 500*time.Millisecond))
	want := c.planner.latest.Shards[0].Want
	for _, i := range c.rand.Perm(len(want))[:(len(want)+1)/2] {
		pick(c.rand, (*machine).kill, (*machine).cutPower)(c.node(want[i]))
		c.run(c.between(0, 100*time.Millisecond))
	}
	c.playOperator()
	c.run(c.between(0, time.Second))
	for _, m := range c.machines {
		m.start()
		c.run(c.between(0, 300*time.Millisecond))
	}
	c.expectService()
	c.expectSettled()
}

// runLostMachine cuts all power under load, and leaves one machine off. Once it is given up,
// every shard must serve whole. Then it returns after all, which must do no harm.
func (c *cluster) runLostMachine() {
	c.probes.start(20 * time.Millisecond)
	c.callers.start(100 * time.Millisecond)
	c.run(c.between(0, 500*time.Millisecond))
	for _, i := range c.rand.Perm(c.nodes) {
		c.machines[i].cutPower()
		c.run(c.between(0, 20*time.Millisecond))
	}
	lost := c.node(pick(c.rand, c.planner.latest.Shards[0].Want...))
	for _, m := range c.machines {
		if m != lost {
			m.start()
		}
	}
	c.run(c.between(0, time.Second))
	c.giveUp(lost)
	c.expectService()
	lost.start()
	c.expectService()
	c.expectSettled()
}

// giveUp vouches for every other disk, as `lately give-up` does.
func (c *cluster) giveUp(lost *machine) {
	c.logf("the operator gives %v up", lost)
	c.stats["machines given up"]++
	for _, m := range c.machines {
		if p := m.process; p != nil && m != lost {
			p.later(c.about(c.latency), func() {
				p.step(func() {
					for id := range p.shards.Groups() {
						p.host.Vouch(id, []nodeID{lost.id})
					}
				})
			})
		}
	}
}

// vouchWhenAsked plays an operator who runs `lately give-up` whenever a group waits because a disk is lost and another is unproven.
// The operator vouches truthfully, and only while a fault has really cost a disk, so a group that asks without cause fails the run.
func (c *cluster) vouchWhenAsked() {
	if !slices.ContainsFunc(c.machines[:c.nodes], func(m *machine) bool { return m.loss.kind != nothingLost }) {
		return
	}
	c.after(plannerTime, c.vouchWhenAsked)
	for id := range c.planner.latest.Groups() {
		asks := func(m *machine) bool {
			s, ok := m.status(id)
			return ok && s.Wait == replica.WaitForOperator
		}
		if !slices.ContainsFunc(c.machines, asks) {
			continue
		}
		for _, m := range c.machines {
			if s, ok := m.status(id); ok && s.Trust == replica.Unproven && m.loss.kind != subtleLoss {
				c.logf("the operator vouches for %v in %v", m, id)
				c.stats["copies vouched for beside a lost disk"]++
				m.process.step(func() { m.process.host.Vouch(id, nil) })
			}
		}
	}
}

// playOperator waits a few seconds, and then does what `lately recover` does: it
// promotes the longest log of each group that asks for it or has lost its majority.
func (c *cluster) playOperator() {
	c.run(3 * time.Second)
	for id, place := range c.planner.latest.Groups() {
		var best *machine
		var end replica.Position
		var newest replica.Epoch
		down := slices.DeleteFunc(slices.Clone(place.Have), func(n nodeID) bool { return c.node(n).process != nil })
		asks, led := 2*len(down) >= len(place.Have), false
		for _, m := range c.machines {
			if s, ok := m.status(id); ok {
				asks, led, newest = asks || s.Wait == replica.WaitForOperator, led || s.LeaseUntil > m.Mono(), max(newest, s.Epoch)
				if place.Holds(m.id) && (best == nil || end.Before(s.End)) {
					best, end = m, s.End
				}
			}
		}
		if asks && !led && best != nil {
			c.recover(best, id, newest)
		}
	}
}

func (c *cluster) recover(m *machine, id shardID, above replica.Epoch) {
	c.logf("the operator recovers %v on %v", id, m)
	c.stats["recoveries by an operator"]++
	c.oracle.recovered[id] = true
	m.process.step(func() {
		if refusal := m.process.host.Recover(id, above, nil); refusal != replicaset.Accepted {
			c.fail("progress", "%v refused to recover %v: %v", m, id, refusal)
		}
	})
}
