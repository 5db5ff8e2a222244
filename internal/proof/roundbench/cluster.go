package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	nodes, clients, consumers = 3, 200, 2
	// turn is the time between two turns of a node's loop.
	turn = 400 * time.Microsecond
	// firstMs is the wall clock's time at the start.
	firstMs = 1_800_000_000_000
)

type clock struct{ at time.Duration }

func (c *clock) Now() replicaset.Time { return replicaset.Time{Mono: c.at, WallMs: c.WallMs()} }
func (c *clock) Mono() time.Duration  { return c.at }
func (c *clock) WallMs() int64        { return firstMs + c.at.Milliseconds() }

// counts stands in for the clients' connections, and for the nodes' metrics.
type counts struct{ answers, updates, entries int }

func (c *counts) Send([]byte)               {}
func (c *counts) Unsent() int               { return 0 }
func (c *counts) Refused(why string, n int) { panic("a node refused a request: " + why) }
func (c *counts) Answered(shardmap.ShardID) { c.answers++ }
func (c *counts) StoodIn()                  {}
func (c *counts) Acknowledged(_ shardmap.ShardID, outcomes []byte, _ time.Duration) {
	c.entries, c.updates = c.entries+1, c.updates+len(outcomes)
}

// request is a client's message, with the time at which it arrives.
type request struct {
	at      time.Duration
	session int
	message []byte
}

// node stands in for package eventloop.
type node struct {
	id       shardmap.NodeID
	store    *store.Store
	host     *replicaset.Host
	server   *requests.Server
	worker   *requests.Worker
	applier  store.Applier
	sessions []*requests.Session
	requests []request
	frames   []*replicaset.Frame
	tasks    flow.ApplyQueue[*store.Task]
	applied  []*store.Task
	tickAt   time.Duration
	mustSync bool
}

// The phases of a turn.
const (
	checking = iota
	admitting
	stepping
	applying
	phases
)

// cluster is three nodes that take their turns one after another.
type cluster struct {
	clock
	counts
	nodes  []*node
	buffer []byte
	// spent is the real time that each phase has taken.
	spent [phases]time.Duration
}

// newMap makes each node the primary of every third shard.
func newMap(s *schema.Schema, shards int) *shardmap.Map {
	m := &shardmap.Map{Cluster: [16]byte{1}, Secret: [16]byte{2}, Version: 1, Schema: s, Rules: codec.NewestRules}
	var ring []shardmap.NodeID
	for id := range shardmap.NodeID(nodes) {
		m.Nodes, ring = append(m.Nodes, shardmap.Node{ID: id + 1, Name: fmt.Sprint(id + 1), State: shardmap.Active}), append(ring, id+1)
	}
	for i := range shards {
		want := slices.Concat(ring[i%nodes:], ring[:i%nodes])
		m.Shards = append(m.Shards, shardmap.Shard{Want: want, Have: want})
	}
	return m
}

func newCluster(m *shardmap.Map, dir string) *cluster {
	c := &cluster{clock: clock{time.Millisecond}}
	for _, member := range m.Nodes {
		pool, at := engine.NewPool(), c.Now()
		s, state, err := store.Open(store.Config{
			FS: disk.OS, Dir: must(os.MkdirTemp(dir, "")), Mark: &mark.Mem{TailBytes: 6 << 20}, Pool: pool, Self: member.ID, Map: m, Bootstrap: true, WallMs: at.WallMs,
		})
		n := &node{id: member.ID, store: must(s, err)}
		n.host = replicaset.New(replicaset.Config{Self: n.id, Map: m, Store: s, State: state, Rand: rand.New(rand.NewPCG(uint64(n.id), 1)), Boot: 1}, at)
		n.server = requests.New(requests.Config{Self: n.id, Map: m, ReadPath: n.host.ReadPath(), Clock: &c.clock, Metrics: &c.counts, MemoryBudget: 1 << 40, MemoryUsed: pool.Used})
		n.worker = n.server.NewWorker()
		n.applier = store.Applier{Store: s, Prefetch: n.server.PrefetchProposal, Done: func(token any, at replica.Position, result []byte, known codec.KnownClaims) {
			n.worker.Applied(token.(*requests.Proposal), at, result, known)
		}}
		for range clients + consumers {
			n.sessions = append(n.sessions, n.server.NewSession(&c.counts, func() wire.Rights { return wire.AllRights }, func(string) {}))
		}
		c.nodes = append(c.nodes, n)
	}
	return c
}

func (c *cluster) step(n *node, synced replica.Address) {
	began, h := time.Now(), n.host
	h.Advance(c.Now())
	for _, f := range n.frames {
		h.Receive(f)
		f.Recycle()
	}
	h.Prefetch(len(n.applied), func(i int) shardmap.ShardID { return n.applied[i].Group })
	for _, t := range n.applied {
		h.Applied(t)
	}
	if n.frames, n.applied = n.frames[:0], n.applied[:0]; synced != 0 {
		h.Synced(synced)
	}
	if c.at >= n.tickAt {
		h.Tick()
	}
	n.server.Step(h, c.at, n.tasks.Backlog(c.at))
	out := h.Flush()
	for _, f := range out.Frames {
		c.buffer = f.AppendHead(c.buffer[:0])
		for i := range f.Messages {
			c.buffer = f.Messages[i].Append(c.buffer)
		}
		received := replicaset.NewFrame()
		received.From, received.To = f.From, f.To
		must(0, received.Decode(c.buffer))
		c.nodes[f.To-1].frames = append(c.nodes[f.To-1].frames, received)
		f.Recycle()
	}
	for _, t := range out.Tasks {
		n.tasks.Push(c.at, t, t.Work(), t.Awaited)
	}
	n.server.Stepped(c.at, out)
	n.tickAt, n.mustSync = out.TickAt, n.mustSync || out.Sync
	n.worker.SendConfirmed(c.at)
	c.spent[stepping] += time.Since(began)
}

func (c *cluster) turn(n *node) {
	if c.at%time.Second < turn {
		n.server.EndHotPeriod(time.UnixMilli(c.WallMs()))
	}
	n.worker.Begin(c.at)
	for phase, isConsumer := range [...]bool{checking: false, admitting: true} {
		began := time.Now()
		for _, r := range n.requests {
			if r.at > c.at {
				break
			}
			if r.session >= clients == isConsumer {
				must(0, n.worker.Receive(n.sessions[r.session], r.message, c.at))
			}
		}
		n.worker.End()
		c.spent[phase] += time.Since(began)
	}
	for len(n.requests) > 0 && n.requests[0].at <= c.at {
		n.requests = n.requests[1:]
	}
	if n.mustSync {
		n.mustSync = false
		c.step(n, must(n.store.Sync()))
	}
	c.step(n, 0)
	began := time.Now()
	n.applied = n.tasks.Take(c.at, n.applied, turn)
	n.applier.Run(n.applied)
	n.worker.RunDue(c.at, true)
	c.spent[applying] += time.Since(began)
}

func (c *cluster) runUntil(end time.Duration) {
	for ; c.at < end; c.at += turn {
		for _, n := range c.nodes {
			c.turn(n)
		}
	}
}

func (c *cluster) close() {
	for _, n := range c.nodes {
		must(0, n.store.Close())
	}
}
