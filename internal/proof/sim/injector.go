package sim

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

// injector injects random faults, each of which undoes itself after a while.
type injector struct {
	*cluster
	faults []fault
	gap    time.Duration
	// longest bounds a fault. aimedChance is the chance of a fault at a critical moment.
	longest, nextAimedAt time.Duration
	aimedChance          float64
	// baseConditions are those of the network between faults.
	baseConditions conditions
	// manyDiskLosses lets several nodes have empty disks at once, which may need an operator.
	manyDiskLosses bool
	snapshots      map[nodeID]snapshot
	// undo holds what ends each fault that is still in force.
	undo          []func()
	over          bool
	clocksRightAt time.Duration
}

// newInjector takes a random subset of the faults. A few kinds, often repeated,
// reach deeper states than all kinds mixed, which mostly keep the cluster down.
func newInjector(c *cluster) *injector {
	s := &injector{cluster: c, snapshots: map[nodeID]snapshot{}, manyDiskLosses: c.chance(0.15)}
	s.gap = pick(c.rand, 150*time.Millisecond, 400*time.Millisecond, time.Second)
	for _, i := range c.rand.Perm(len(allFaults))[:pick(c.rand, 2, 4, 8, len(allFaults))] {
		s.faults = append(s.faults, allFaults[i])
	}
	if c.nodes > c.copies && c.chance(0.5) {
		s.faults = append(s.faults, fault{"move", (*injector).move})
	}
	if c.longLoads {
		s.faults = append(s.faults, fault{"a long load", (*injector).lagBehind})
	}
	if len(c.callers.all) > 0 {
		for _, i := range c.rand.Perm(len(callerFaults))[:pick(c.rand, 0, 1, 3, len(callerFaults))] {
			s.faults = append(s.faults, callerFaults[i])
		}
	}
	s.aimedChance = pick(c.rand, 0, 0.03, 0.15)
	s.longest = pick(c.rand, time.Second, 3*time.Second, 8*time.Second)
	c.network.filter = s.watch
	return s
}

// injectAtRandom injects faults at random times, until end is called.
func (s *injector) injectAtRandom() {
	if s.over {
		return
	}
	s.after(s.between(0, 2*s.gap), s.injectAtRandom)
	if m := s.anyNode(); s.chance(0.3) || s.snapshots[m.id].disk == nil {
		// A snapshot from before a repair would bring the loss back unannounced.
		if m.loss.kind != subtleLoss {
			s.snapshots[m.id] = m.snapshot()
		}
	}
	if s.chance(0.4) {
		s.inject(s.probes.guess(shardID(s.rand.IntN(s.shards)), true).id)
	} else {
		s.inject(s.anyNode().id)
	}
}

func (s *injector) inject(id nodeID) {
	if !s.over {
		f := pick(s.rand, s.faults...)
		s.logf("fault: %s, n%d", f.name, id)
		f.inject(s, s.node(id))
	}
}

// watch aims faults at the few milliseconds in which epochs, voters or trust
// change hands, which faults at random times would rarely hit.
func (s *injector) watch(f *replicaset.Frame) bool {
	if s.aimedChance > 0 && s.now >= s.nextAimedAt && slices.ContainsFunc(f.Messages, isCritical) && s.chance(s.aimedChance) {
		s.nextAimedAt = s.now + s.gap/2
		target := pick(s.rand, f.From, f.To)
		s.after(s.between(0, 2*(s.latency+s.syncTime)), func() { s.inject(target) })
	}
	return true
}

func isCritical(m replica.Message) bool {
	switch m.Kind {
	case replica.Vote, replica.VoteReply, replica.Release, replica.ProbeReply, replica.Offer, replica.Dismiss, replica.RelayReply:
		return true
	}
	return slices.ContainsFunc(m.Entries, func(e replica.Entry) bool { return e.Voters != nil })
}

func (s *injector) anyNode() *machine { return s.machines[s.rand.IntN(s.nodes)] }

// span is a fault's length: around a message, a heartbeat, a lease, or several.
func (s *injector) span() time.Duration {
	return s.between(0, pick(s.rand, 20*time.Millisecond, 300*time.Millisecond, time.Second, s.longest))
}

// lasts counts a fault, and undoes it after a span or when all faults end.
func (s *injector) lasts(name string, undo func()) {
	s.stats["fault: "+name]++
	done := false
	once := func() {
		if !done {
			done = true
			undo()
		}
	}
	s.undo = append(s.undo, once)
	if !s.over {
		s.after(s.span(), once)
	}
}

// end undoes every fault.
func (s *injector) end() {
	s.logf("the faults end")
	s.over = true
	for _, m := range s.machines {
		m.disk.CrashAt(0)
		m.disk.FailSync(false)
		m.onCrash = nil
		if m.clone {
			m.kill()
		}
	}
	for i := 0; i < len(s.undo); i++ {
		s.undo[i]()
	}
	for _, m := range s.machines[:s.nodes] {
		m.start()
	}
}
