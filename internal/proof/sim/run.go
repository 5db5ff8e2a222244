package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

const (
	// From FirstDatagramSeed on, all seeds have clients, which use datagrams.
	FirstDatagramSeed = 1_000_000_000_000
	// From FirstRealClientsSeed on, only every second seed has datagrams, and only clients send checks that save after.
	FirstRealClientsSeed = 2 * FirstDatagramSeed
	// FirstDiskSeed, added to any of those seeds, keeps most objects on disk.
	FirstDiskSeed = 10 * FirstDatagramSeed
	// FirstLongLoadSeed, added to any of those, has other faults strike while a copy loads a checkpoint.
	FirstLongLoadSeed = 10 * FirstDiskSeed

	catalogID = shardmap.Catalog
	// refusalLimit is how long writes and reads may be refused.
	refusalLimit = 10 * time.Second
	// recoveryLimit is how soon clients must be back to normal once a cause has gone.
	recoveryLimit = 2 * time.Second
)

// Run simulates one seed: random faults under load, recovery, and then one
// fault that lasts, the loss of a majority, or a power cut from which one machine doesn't return. It writes every step to trace, unless that is nil. The error
// is a *Violation.
func Run(seed uint64, trace io.Writer) (stats Stats, err error) {
	source := newSource(seed)
	s := randomShape(rand.New(source))
	if s.longLoads, seed = seed >= FirstLongLoadSeed, seed%FirstLongLoadSeed; s.longLoads {
		s.logTail = 1 << 10
	}
	if s.onDisk, seed = seed >= FirstDiskSeed, seed%FirstDiskSeed; !s.onDisk && !s.longLoads {
		s = s.withRulesOf(seed)
	}
	c := newCluster(source, s, trace)
	c.onlyRealClients = seed >= FirstRealClientsSeed
	c.datagrams = seed >= FirstDatagramSeed && (!c.onlyRealClients || seed%2 == 1)
	return c.stats, c.catch(func() {
		c.runRandomFaults()
		switch ending := c.rand.IntN(10); {
		case ending == 0:
			c.runLostMajority()
		case ending == 1:
			c.runLostMachine()
		case c.longLoads:
			c.runFaultBesideALoad()
		default:
			c.runLastingFault()
		}
		c.stats["simulated seconds"] = int(c.now.Seconds())
	})
}

func randomShape(r *rand.Rand) shape {
	s := shape{
		nodes: pick(r, 3, 3, 3, 4, 4, 5, 6, 7), shards: pick(r, 1, 1, 2, 3), copies: 3, catalog: r.IntN(8) == 0,
		logTail: pick[uint64](r, 1<<10, 4<<10, 1<<20), segmentBytes: pick[int64](r, 1<<10, 8<<10),
		latency:       pick(r, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond),
		syncTime:      pick(r, 300*time.Microsecond, 3*time.Millisecond, 30*time.Millisecond),
		checkpointAge: pick(r, 0, 0, time.Second),
		drift:         pick(r, 0, 0.001, 0.04),
		// Real rounds are shorter, but with so few clients only long ones overlap.
		round: pick(r, 0, 0, 12*time.Millisecond, 100*time.Millisecond),
	}
	if s.nodes >= 5 && r.IntN(3) == 0 {
		s.copies = 5
	}
	if r.IntN(32) == 0 {
		s.nodes = 13 // a fleet, whose nodes hold acknowledgements for longer
	}
	return s
}

// catch turns a violation, or a panic in the code under test, into an error.
func (c *cluster) catch(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			err = cause
		default:
			err = &Violation{"crash", c.now, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	run()
	return nil
}

func (c *cluster) runRandomFaults() {
	if c.datagrams || c.onlyRealClients || c.chance(0.4) {
		c.callers.addRandom()
	}
	s := newInjector(c)
	if c.chance(0.3) || c.datagrams && c.chance(0.5) {
		s.baseConditions = conditions{0.01, 0.03, 0.02, c.between(0, 2*time.Second)}
	}
	c.network.conditions = s.baseConditions
	c.probes.bulky, c.probes.readStalls = pick(c.rand, 0, 0, 0, 0, 0, 0, 0, 0.15), pick(c.rand, 0, 0, 0.01)
	c.probes.start(pick(c.rand, 10*time.Millisecond, 30*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond))
	c.callers.start(pick(c.rand, 30*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond))
	c.after(c.between(0, time.Second), s.injectAtRandom)
	if c.onDisk && c.chance(0.5) {
		c.after(c.between(time.Second, 3*time.Second), s.damageDataFile)
	}
	if c.longLoads {
		s.lagBehind(s.anyNode())
		c.run(2 * time.Second)
	}
	c.run(c.between(3*time.Second, 10*time.Second))

	s.baseConditions, c.network.conditions, c.probes.bulky, c.probes.readStalls = conditions{}, conditions{}, 0, 0
	s.end()
	c.vouchWhenAsked()
	if s.manyDiskLosses {
		c.playOperator()
	}
	c.expectService()
	servedAt := c.now
	c.expectSettled()
	// A dead clone's late frame makes its original suspect, so the faults aren't over until the last has arrived.
	if c.now < c.network.lateUntil {
		c.run(c.network.lateUntil - c.now)
		c.expectSettled()
	}
	c.oracle.expectNoDoubt()
	c.callers.expectPendingSavedOrMarked()
	c.callers.expectNormal(max(servedAt, c.network.lateUntil) + recoveryLimit)
}

// runLastingFault checks that one failure, of any kind, refuses no write for long.
func (c *cluster) runLastingFault() {
	s := &injector{cluster: c, over: true}
	m := c.node(c.planner.latest.Shards[0].Want[pick(c.rand, 0, 0, 1)])
	c.probes.start(100 * time.Millisecond)
	if c.callers.start(50 * time.Millisecond); len(c.callers.all) > 0 {
		c.run(c.between(0, 300*time.Millisecond))
	}
	c.logf("a lasting fault strikes %v", m)
	pick(c.rand, s.kill, s.powerCut, s.pause, s.isolate, s.cutLink, s.stallStream, s.stallDisk, s.fillDisk, s.jumpClock, s.leave, s.killCaller)(m)
	struckAt := c.now
	c.run(c.between(0, time.Second))
	c.callers.gap = 0
	c.expectService()
	c.callers.expectPendingSaved(struckAt + refusalLimit)
}

// expectService waits for every shard to take a write and to answer for all its keys.
func (c *cluster) expectService() {
	deadline := c.now + refusalLimit
	for shard := range shardID(c.shards) {
		// Whatever any copy has shown is committed, and so comes before the next write.
		keys, seen := slices.Concat(c.oracle.keys[shard], c.oracle.devices[shard]), []uint64{}
		for _, k := range keys {
			seen = append(seen, k.seenEvents())
		}
		w := c.probes.newWrite(shard, 1, 0)
		w.keepTrying(int(refusalLimit / writeTimeout))
		if !c.runUntil(deadline-c.now, func() bool { return w.outcomes != nil }) {
			c.fail("progress", "%v took no write for %v", shard, refusalLimit)
		}
		for i, k := range keys {
			r := c.readUntil(deadline, k, wire.Primary, nil)
			if lost := seen[i] &^ r.shown; lost != 0 && !c.oracle.recovered[shard] {
				c.fail("durable", "the events %b of %s were once counted, and are gone", lost, k.name)
			}
		}
	}
}

// primary returns the machine that leads the newest epoch, or else any.
func (c *cluster) primary(id shardID) *machine {
	for _, m := range c.machines {
		if v := m.view(id); v != nil && v.Leads && v.Epoch == c.audit.newestEpoch[id] {
			return m
		}
	}
	return c.machines[0]
}

// readOnce waits for one read's reply, as long as a client would.
func (c *cluster) readOnce(m *machine, k *key, mode wire.Mode) *read {
	r := &read{key: k, mode: mode}
	r.send(c, m)
	c.runUntil(2*flow.MaxHold, func() bool { return r.done })
	return r
}

// readUntil repeats a read until it is answered, at the machine or else at any primary.
func (c *cluster) readUntil(deadline time.Duration, k *key, mode wire.Mode, m *machine) *read {
	for ; c.now < deadline; c.run(20 * time.Millisecond) {
		at := m
		if at == nil {
			at = c.primary(k.shard)
		}
		if r := c.readOnce(at, k, mode); r.answered() && !r.lacksDisk {
			return r
		}
	}
	c.fail("progress", "%v answered no read of mode %v for %v", k.shard, mode, refusalLimit)
	return nil
}

// expectSettled stops the clients, and waits until every copy is where it is wanted,
// trusted, level with its primary, equal to it and answering.
func (c *cluster) expectSettled() {
	c.probes.gap, c.callers.gap = 0, 0
	if !c.await(2*refusalLimit, c.atRest) {
		c.fail("progress", "the cluster did not come to rest in %v", 2*refusalLimit)
	}
	c.expectRepairs()
	for id, place := range c.planner.latest.Groups() {
		for _, node := range place.Want {
			m := c.node(node)
			v := m.view(id)
			c.audit.digest(m, id, v.Epoch.Branch(), v.Machine)
			if id != catalogID && !v.Leads {
				c.readUntil(c.now+refusalLimit, c.oracle.anyKey(id), wire.Secondary, m)
			}
		}
	}
}

func (c *cluster) atRest() bool {
	for id, place := range c.planner.latest.Groups() {
		if len(place.Want) == 0 {
			continue
		}
		primary, ok := c.node(place.Want[0]).status(id)
		if !ok || primary.LeaseUntil == 0 || !sameSet(primary.Voters, place.Want) || place.Moving() {
			return false
		}
		for _, m := range c.machines {
			s, ok := m.status(id)
			wanted := !m.clone && slices.Contains(place.Want, m.id)
			if ok != wanted || ok && (!s.Trusted || s.Epoch != primary.Epoch || s.Applied != primary.End.Index || c.lacksRules(s.Machine) || s.Machine.Damage() != nil) {
				return false
			}
		}
	}
	return true
}
