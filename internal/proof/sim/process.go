package sim

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/wal"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	applyTime = 200 * time.Microsecond
	// maintenanceInterval is the pace of the shell's own work: spare segments, sweeps and room.
	maintenanceInterval = 250 * time.Millisecond
)

// process is one life of a node. It does what package eventloop does, with an event
// for each thing that a goroutine would do later.
type process struct {
	*machine
	host    *replicaset.Host
	store   *store.Store
	applier store.Applier
	serving
	// tasks and applying are for a crowded cluster, where applying takes its time.
	tasks    flow.ApplyQueue[*store.Task]
	applying bool

	dead    bool
	paused  bool
	backlog []func() // what fell due during a pause
	// applyStalled holds up the applier, as a long replay would.
	applyStalled bool

	tickAt time.Duration // on its own clock; zero if no tick is scheduled
	// syncDue says that another fsync was asked for while one was under way.
	syncing, syncDue bool
	synced           replica.Address
	spaceManagedAt   replica.Address
	// loggedIn has the last epoch in which the process, as primary, has logged each event. A successor does so without a probe.
	loggedIn map[*event]uint64
	// updatedIn has the last epoch in which it has logged any update of each shard.
	updatedIn map[shardID]replica.Epoch
	// inHand counts the admitted probes of each event that have no reply yet, and checked is when its check was answered.
	inHand      map[*event]int
	checked     map[*event]time.Duration
	incarnation uint64
}

func newProcess(m *machine, s *store.Store, state store.State) *process {
	p := &process{machine: m, store: s, incarnation: state.Incarnations[m.id], synced: s.End()}
	p.loggedIn, p.updatedIn = map[*event]uint64{}, map[shardID]replica.Epoch{}
	p.inHand, p.checked = map[*event]int{}, map[*event]time.Duration{}
	p.applier = store.Applier{Store: s, Done: p.entryApplied}
	p.host = replicaset.New(replicaset.Config{
		Self: m.id, Map: m.shards, Store: s, State: state, Rand: m.c.rand, LogTail: m.c.logTail, CheckpointAge: m.c.checkpointAge,
		Round: m.c.round, Boot: wire.Boot(m.id), DebtBudget: m.c.debtBudget,
	}, m.time())
	p.startServing()
	p.later(m.c.between(0, maintenanceInterval), p.maintain)
	if m.c.onDisk {
		p.mergeNowAndThen()
	}
	return p
}

func (p *process) end() {
	p.dead = true
	p.c.oracle.endDoubts(p)
	for _, k := range slices.Clone(p.connections) {
		k.reset()
	}
}

func (p *process) later(wait time.Duration, run func()) { p.c.push(wait, p, run) }

// unless runs something after the wait, or as soon after that as the stall is over.
func (p *process) unless(stalled *bool, wait time.Duration, run func()) {
	p.later(wait, func() {
		if *stalled {
			p.unless(stalled, 30*time.Millisecond, run)
		} else {
			run()
		}
	})
}

// onDisk runs something once the disk has had time for it.
func (p *process) onDisk(run func()) { p.unless(&p.diskStalled, p.c.about(p.c.syncTime), run) }

func (p *process) perform(run func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, run)
	default:
		run()
		if !p.dead && p.disk.Crashed() {
			p.crashed()
		}
	}
}

func (p *process) pause() {
	p.c.logf("%v is paused", p)
	p.paused = true
}

// resume wakes the process's goroutines in any order.
func (p *process) resume() {
	p.c.logf("%v resumes", p)
	p.paused = false
	for _, run := range p.backlog {
		p.later(p.c.between(0, time.Millisecond), run)
	}
	p.backlog = nil
}

// step gives the host some input, and does what it asks.
func (p *process) step(input func()) {
	if p.dead || p.disk.Crashed() {
		return
	}
	p.host.Advance(p.time())
	input()
	p.server.Step(p.host, p.Mono(), p.tasks.Backlog(p.Mono()))
	out := p.host.Flush()
	p.c.audit.rollbacks(p)

	for _, id := range out.Changed {
		p.c.audit.view(p, id)
	}
	for _, f := range out.Frames {
		p.send(f)
		f.Recycle()
	}
	p.sendPasses(out.Passes)
	if out.Sync {
		p.sync()
	}
	if p.c.crowded {
		p.queueTasks(out.Tasks)
	} else if len(out.Tasks) > 0 {
		p.apply(slices.Clone(out.Tasks))
	}
	p.server.Stepped(p.Mono(), out)
	for _, f := range out.Fetches {
		p.fetch(f)
	}
	for _, id := range out.TestDials {
		p.later(p.c.about(2*p.c.latency), func() {
			worked := p.c.network.reach(p.machine, id) != nil && !p.c.node(id).dropsNewConnections
			p.step(func() { p.host.Dialed(id, worked) })
		})
	}
	for _, m := range out.Retired {
		p.later(p.c.about(applyTime), m.Close)
	}
	for _, c := range out.Obsolete {
		p.onDisk(func() { p.check("removing a checkpoint", p.store.Remove(c)) })
	}
	if trim := out.Trim; trim != 0 {
		p.onDisk(func() {
			p.c.stats["trims"]++
			p.check("trimming", p.store.Log().Trim(wal.LSN(trim)))
		})
	}
	p.scheduleTick(out.TickAt)
	p.runDue()
}

func (p *process) check(doing string, err error) {
	if err != nil && !errors.Is(err, disk.ErrFull) {
		p.diskError(doing, err)
	}
}

func (p *process) scheduleTick(at time.Duration) {
	if p.tickAt != 0 && p.tickAt <= at {
		return
	}
	p.tickAt = at
	p.later(time.Duration(float64(at-p.Mono())/p.rate)+50*time.Microsecond, func() {
		if p.tickAt == at {
			p.tickAt = 0
			p.step(p.host.Tick)
		}
	})
}

func (p *process) send(f *replicaset.Frame) {
	p.incarnation = f.Incarnation
	if f.DeferSync {
		p.c.stats["frames of small rounds"]++
	}
	for i := range f.Messages {
		m := &f.Messages[i]
		if _, err := p.store.Fill(m.Group, m.Entries, nil); err != nil {
			p.unreadable(m.Group, err)
			return
		}
	}
	p.c.network.send(p.machine, f)
}

func (p *process) unreadable(id shardID, err error) {
	if errors.Is(err, wal.ErrTrimmed) {
		return
	}
	p.c.audit.expectDamage(p, err)
	p.later(0, func() { p.step(func() { p.host.Unreadable(id) }) })
}

// sync takes what was appended until the write begins, and reports later, so
// that a crash can fall before it, inside it, or before anyone knows of it.
func (p *process) sync() {
	if p.syncing {
		p.syncDue = true
		return
	}
	p.syncing = true
	p.c.stats["fsyncs"]++
	p.onDisk(func() {
		p.syncDue = false
		synced, err := p.store.Sync()
		p.check("syncing", err)
		wait := p.c.about(p.c.syncTime/4) + p.syncDelay
		if err != nil {
			p.c.stats["syncs on a full disk"]++
			wait = 100 * time.Millisecond
		}
		p.later(wait, func() {
			p.syncing, p.synced = false, synced
			p.step(func() { p.host.Synced(synced) })
			if int64(synced-p.spaceManagedAt) > p.c.segmentBytes/4 {
				p.onDisk(func() { p.manageSpace(); p.reportRoom() })
			}
			if p.syncDue && !p.syncing && p.store.End() > synced {
				p.sync()
			}
		})
	})
}

func (p *process) apply(tasks []*store.Task) {
	branches := make([]uint64, len(tasks))
	for i, t := range tasks {
		if v := p.view(t.Group); v != nil {
			branches[i] = v.Epoch.Branch()
		}
	}
	p.unless(&p.applyStalled, p.c.about(applyTime), func() {
		p.applier.Run(tasks)
		var finished []*store.Task
		for i, t := range tasks {
			if p.adoptFor(t) {
				continue
			}
			finished = append(finished, t)
			p.c.audit.applied(p, t, branches[i])
			if t.Snapshot != nil {
				p.writeSnapshot(t.Snapshot)
			}
		}
		p.judgeApplied()
		p.runDue()
		p.later(p.c.about(applyTime/4), func() {
			p.step(func() {
				for _, t := range finished {
					p.host.Applied(t)
				}
			})
			p.reportOverflow()
		})
	})
}

// queueTasks gives tasks to a node's one applier, whose speed is then the node's capacity for writes.
func (p *process) queueTasks(tasks []*store.Task) {
	for _, t := range tasks {
		p.tasks.Push(p.Mono(), t, t.Work(), t.Awaited)
	}
	if p.c.oneCore && len(tasks) > 0 {
		p.scheduleTurn()
	}
	if p.applying || p.c.oneCore {
		return
	}
	batch := p.tasks.Take(p.Mono(), nil, time.Millisecond)
	if len(batch) == 0 {
		return
	}
	took := time.Duration(p.packets)*p.c.perPacket + p.timeToApply(batch)
	p.packets, p.applying = 0, true
	p.later(took, func() {
		p.applying = false
		p.apply(batch)
		p.queueTasks(nil)
	})
}

func (p *process) timeToApply(batch []*store.Task) (took time.Duration) {
	for _, t := range batch {
		entries := slices.Clone(t.Entries) // some may be on disk, where their size doesn't show
		_, err := p.store.Fill(t.Group, entries, nil)
		p.check("reading entries back", err)
		t.Took = 0
		for _, e := range entries {
			t.Took += time.Duration(len(e.Data)) * (p.c.applyPerByte + p.applyDelay)
			for command := range codec.Commands(e.Data) {
				t.Took += time.Duration(codec.Count(command)) * p.c.applyPerUpdate
			}
		}
		took += t.Took
	}
	return took
}

func (p *process) writeSnapshot(snapshot *store.Snapshot) {
	p.later(p.c.about(5*time.Millisecond)+p.checkpointRest, func() {
		p.onDisk(func() {
			done, err := snapshot.Step()
			if !done {
				p.writeSnapshot(snapshot)
				return
			}
			p.c.stats["checkpoints"]++
			if snapshot.DueWithin() == 0 {
				p.c.stats["checkpoints at full speed"]++
			}
			if p.c.trace != nil {
				p.c.logf("%v checkpoint of %v at %v: %v", p, snapshot.Group, snapshot.Base.Position, err)
			}
			p.step(func() { p.host.Checkpointed(snapshot, err) })
		})
	})
}

// fetch copies a peer's checkpoint. The stream may break off anywhere.
func (p *process) fetch(f replicaset.Fetch) {
	c := p.c
	var stream bytes.Buffer
	if from := c.network.reach(p.machine, f.From); from != nil {
		from.later(c.about(c.latency), func() {
			hasOne := true
			if f.AtLeast != 0 {
				c.stats["fetches for damaged data files"]++
				from.step(func() { hasOne = from.host.EnsureCheckpoint(f.Group, f.AtLeast) })
			}
			if checkpoint, ok := from.host.Checkpoint(f.Group); ok && hasOne {
				if err := from.store.Send(checkpoint, &stream); err != nil {
					from.verifyData()
					from.unreadable(f.Group, err)
				}
			}
		})
	}
	p.later(10*c.latency+c.about(30*time.Millisecond), func() {
		if c.chance(c.network.loss) {
			stream.Truncate(stream.Len() / 2)
		}
		p.afterLoad(func() {
			checkpoint, machine, err := p.store.Receive(f.Group, &stream, nil)
			c.logf("%v fetched %v at %v from n%d: %v", p, f.Group, checkpoint.Base.Position, f.From, err)
			if err == nil {
				c.stats["checkpoints fetched"]++
			}
			p.step(func() { p.host.Fetched(f, checkpoint, machine) })
			p.reportOverflow()
		})
	})
}

func (p *process) maintain() {
	p.later(maintenanceInterval, p.maintain)
	if v := p.view(shardID(p.c.rand.IntN(p.c.shards))); v != nil {
		v.Machine.Sweep()
	}
	if !p.diskStalled && p.c.checkpointAge != 0 && p.c.chance(0.2) {
		p.check("scrubbing", p.store.Scrub())
	} else if !p.diskStalled {
		p.manageSpace()
	}
	p.reportRoom()
}

func (p *process) reportRoom() {
	room := replicaset.Room{DiskFull: p.store.Space().Full}
	if p.memoryFull {
		room.Memory = pressure.Full
	}
	use := replicaset.MemoryUse{Budget: math.MaxInt32}
	if p.stateBudget > 0 {
		use = replicaset.MemoryUse{Used: p.stateBytes(), Budget: p.stateBudget, Margin: p.stateBudget / 16}
		if use.Used >= use.Budget {
			room.Memory = pressure.Full
		}
	}
	p.step(func() {
		p.host.SetMemoryUse(use)
		p.host.SetRoom(room)
	})
}

// reportOverflow stands for the look at its memory that a real node takes in each step.
func (p *process) reportOverflow() {
	if p.stateBudget > 0 && !p.dead && p.stateBytes() > p.stateBudget {
		p.reportRoom()
	}
}

func (p *process) stateBytes() (bytes int64) {
	for _, m := range p.machines() {
		bytes += m.Bytes()
	}
	return bytes
}

func (p *process) manageSpace() {
	p.check("managing the disk", p.store.ManageSpace(p.machines()))
	p.spaceManagedAt = p.synced
}
