// Package sim runs a whole cluster on one goroutine, on a network, disks and
// clocks that a seed controls.
//
// The packages client, serve, host, replica, store and engine, and the wire between them, are the production code.
// This package stands in for what owns sockets, goroutines and clocks: the shells of a node (process.go, serving.go)
// and of the Go client (caller.go), and the catalog's planner. Probes (probe.go) also ask any node in any mode.
//
// Every answer is judged against a plain list of events (oracle.go), and every
// step against the protocol's invariants (audit.go). [Run] draws faults from a
// seed; the tests also script them. Nothing depends on the real clock or on the
// order of a map, so a seed always replays alike.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

type (
	nodeID  = shardmap.NodeID
	shardID = shardmap.ShardID
)

// shape is a cluster's size and settings. The sizes are tiny, so that a few
// seconds hold many checkpoints, trims and reused segments.
type shape struct {
	nodes, shards, copies int
	// catalog adds the catalog's group, which has up to five voters.
	catalog bool
	// These three go to every node. With a checkpointAge, nodes also scrub their logs.
	checkpointAge time.Duration
	logTail       uint64
	segmentBytes  int64
	// latency is the usual time of a message, and syncTime of an fsync.
	latency, syncTime time.Duration
	// round, if not zero, is how often a busy node proposes the writes that it has gathered, and fsyncs.
	round time.Duration
	// crowded says that the clients are many enough for a node to judge its own load.
	crowded bool
	// applyPerByte and applyPerUpdate are the speed of a crowded cluster's nodes.
	applyPerByte, applyPerUpdate time.Duration
	// perPacket is what each packet from or to a client takes from that.
	perPacket time.Duration
	// perAnswer is how long a node's event loop takes to answer one query.
	perAnswer time.Duration
	// onlyRealClients says that no probe races with checks.
	onlyRealClients bool
	// memoryBudget, if set, is each node's. It limits only heavy keys.
	memoryBudget int64
	// debtBudget, if set, is each node's memory for its debts.
	debtBudget int
	// oneCore has that loop also apply entries and pay for packets, as on a node with one core.
	oneCore bool
	// datagrams gives the clients tickets.
	datagrams bool
	// alsoOverTCP has a story told a second time, without datagrams.
	alsoOverTCP bool
	// onDisk keeps every object but the counts on disk.
	onDisk bool
	// longLoads adds the fault of a copy that takes long to load.
	longLoads bool
	// sparesDamaged takes no digest of a copy that is known to be damaged, since that would stop it within a few entries.
	sparesDamaged bool
	// ticksAtStart has a node tick before any of its copies has a view, as a real one does.
	ticksAtStart bool
	// drift is how far a clock's rate may be from true.
	drift float64
	// oldRules, unless it is zero, starts the cluster with an earlier release's rules. If upgradeAt isn't zero, it takes the newest then.
	oldRules  codec.Rules
	upgradeAt time.Duration
}

// cluster is one simulated world.
type cluster struct {
	shape
	schedule
	source *rand.ChaCha8
	rand   *rand.Rand
	trace  io.Writer
	stats  Stats

	pool     *engine.Pool
	codec    *codec.Codec
	machines []*machine // node i+1, and then any clones
	network  network
	planner  planner
	probes   probes
	callers  callers
	oracle   oracle
	audit    audit
}

// Violation is a broken promise or invariant.
type Violation struct {
	// Rule names what was broken, such as "durable" or "progress".
	Rule   string
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s, at %v: %s", v.Rule, v.At, v.Detail) }

// Stats counts what happened in a run, by name, to show what the seeds reach.
type Stats map[string]int

func newSource(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	for i := range 8 {
		key[i] = byte(seed >> (8 * i))
	}
	return rand.NewChaCha8(key)
}

// newCluster creates a cluster as `lately init` does, and starts its nodes.
func newCluster(source *rand.ChaCha8, s shape, trace io.Writer) *cluster {
	c := &cluster{shape: s, source: source, rand: rand.New(source), trace: trace, stats: Stats{}, pool: engine.NewSeededPool([32]byte{})}
	c.logf("%+v", s)
	c.pool.UseSmallFiles(4 << 10)
	c.planner.init(c)
	c.codec = codec.New(c.planner.latest.Schema, c.planner.latest.Secret, s.shards)
	c.network.init(c)
	c.probes.init(c)
	c.callers.c = c
	c.oracle.init(c)
	c.audit.init(c)
	for i := range s.nodes {
		c.machines = append(c.machines, newMachine(c, nodeID(i+1)))
	}
	for _, m := range c.machines {
		m.open(true)
	}
	return c
}

func (c *cluster) node(id nodeID) *machine { return c.machines[id-1] }

// fail ends the run. It panics, since a violation may be found at any depth.
func (c *cluster) fail(rule, format string, args ...any) {
	v := &Violation{rule, c.now, fmt.Sprintf(format, args...)}
	c.logf("VIOLATION %s: %s\n%s", rule, v.Detail, c.describe())
	panic(v)
}

func (c *cluster) logf(format string, args ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// describe lists every copy's state, for a failure's report.
func (c *cluster) describe() (text string) {
	for id, place := range c.planner.latest.Groups() {
		if len(place.Want) > 0 {
			text += fmt.Sprintf("%v: want %v, have %v\n", id, place.Want, place.Have)
		}
		for _, m := range c.machines {
			if s, ok := m.status(id); ok {
				text += fmt.Sprintf("  %v epoch %d primary n%d, %v, voters %v, checkpoint %d applied %d commit %d end %v, waits for %q %v, writes %s\n",
					m, s.Epoch, s.Primary, s.Trust, s.Voters, s.Checkpoint, s.Applied, s.Commit, s.End, s.Wait, s.WaitsFor, s.Writes.Label())
			}
		}
	}
	return text
}

func (c *cluster) chance(p float64) bool { return c.rand.Float64() < p }

func (c *cluster) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.rand.Int64N(int64(high-low)+1))
}

// about is usually near the given time, and now and then ten times as long.
func (c *cluster) about(usual time.Duration) time.Duration {
	if c.rand.Uint32()%64 == 0 {
		return c.between(usual, 10*usual)
	}
	return c.between(usual/2, usual*3/2)
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }
