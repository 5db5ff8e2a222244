package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// updatesPerEvent makes an event need several nodes, as a real one does.
const updatesPerEvent = 2

// crowd is many separate clients of a cluster without faults. They pace their writes by package flow, as the real
// client does, and so do the nodes. It judges how soon events are answered, and how many. The oracle judges answers.
type crowd struct {
	c       *cluster
	clients []*crowdClient
	keys    []string // one for each shard
	payload string
	// perSecond is the events of all clients together. Zero stops them.
	perSecond float64
	// deadline, unless it is zero, is the longest that an event may wait.
	deadline time.Duration

	sent, saved, shed, packets int
}

type crowdClient struct {
	*crowd
	callers  flow.Callers
	inFlight int
	conns    []*crowdConn // by node
}

// crowdConn is both ends of a client's connection to a node.
type crowdConn struct {
	*crowdClient
	node     *machine
	queue    sendQueue
	gathered []*crowdUpdate
	window   flow.Window
	refused  []*crowdUpdate
	waiting  flow.Waitlist[*crowdEvent]

	sender  flow.Sender
	replies heldReplies
	outbox  []func()
}

type crowdEvent struct {
	number   int
	calledAt time.Duration
	shards   [updatesPerEvent]shardID
	unsaved  int
}

type crowdUpdate struct {
	conn    *crowdConn
	event   *crowdEvent
	shard   shardID
	command []byte
	// replyBy is on the node's clock.
	replyBy time.Duration
}

func newCrowd(c *cluster, clients, payloadBytes int) *crowd {
	w := &crowd{c: c, payload: strings.Repeat("p", payloadBytes)}
	for shard := range shardID(c.shards) {
		w.keys = append(w.keys, c.oracle.nameIn(shard, "crowd"))
	}
	for range clients {
		client := &crowdClient{crowd: w}
		for _, m := range c.machines {
			client.conns = append(client.conns, &crowdConn{crowdClient: client, node: m})
		}
		w.clients = append(w.clients, client)
	}
	return w
}

// start sends events at random moments, from random clients.
func (w *crowd) start(perSecond float64) {
	w.perSecond = perSecond
	w.arrive()
}

func (w *crowd) arrive() {
	c := w.c
	if w.perSecond == 0 {
		return
	}
	c.after(time.Duration(c.rand.ExpFloat64()/w.perSecond*float64(time.Second)), w.arrive)
	w.sent++
	e := &crowdEvent{number: w.sent, calledAt: c.now, unsaved: updatesPerEvent}
	for i := range e.shards {
		e.shards[i] = shardID(c.rand.IntN(c.shards))
	}
	pick(c.rand, w.clients...).record(e)
	if deadline := w.deadline; deadline > 0 {
		c.after(deadline, func() {
			if e.unsaved > 0 {
				c.fail("deadline", "event %d has waited for %v, without any fault", e.number, deadline)
			}
		})
	}
}

func (l *crowdClient) connTo(shard shardID) *crowdConn {
	return l.conns[l.c.planner.latest.Shards[shard].Want[0]-1]
}

func (l *crowdClient) record(e *crowdEvent) {
	l.callers.Called(l.c.now)
	fullest := l.connTo(e.shards[0])
	for _, shard := range e.shards {
		if k := l.connTo(shard); k.window.Fullness() > fullest.window.Fullness() {
			fullest = k
		}
	}
	if fullest.window.Fullness() >= 1 {
		fullest.waiting.Push(l.c.now, e, 0)
	} else {
		l.gather(e)
	}
	l.progress()
}

func (l *crowdClient) gather(e *crowdEvent) {
	c := l.c
	for i, shard := range e.shards {
		var batch codec.Builder
		batch.Reset(c.clients.encoder)
		batch.Add(c.clients.encode(fmt.Sprint("crowd", len(l.clients), ".", e.number, ".", i), c.trueMs(), api.String("key", l.keys[shard]), api.String("ballast", l.payload)))
		k := l.connTo(shard)
		u := &crowdUpdate{conn: k, event: e, shard: shard, command: batch.AppendTo(nil)}
		if k.queue.Empty() {
			c.after(flow.Gather, k.sendIfDue)
		}
		k.gathered = append(k.gathered, u)
		k.queue.Add(c.now, len(u.command))
		k.window.Add(len(u.command))
	}
}

// progress lets waiting events go or expire, and sends at once if the client is idle.
func (l *crowdClient) progress() {
	now := l.c.now
	for _, k := range l.conns {
		for _, expired := k.waiting.Expired(now, 0); expired; _, expired = k.waiting.Expired(now, 0) {
			l.shed++
			l.callers.Answered(now)
		}
		if k.window.Limited() && k.window.BeginFlight(now, k.queue.Bytes()) {
			k.sendFlight()
		}
	}
	if l.inFlight == 0 && now >= l.callers.ExpectedBy() {
		for _, k := range l.conns {
			if !k.queue.Backlogged {
				k.sendQueue(true)
			}
		}
	}
}

func (k *crowdConn) sendIfDue() {
	if k.c.now >= k.queue.Due(flow.Gather) {
		k.sendQueue(false)
	} else if !k.queue.Empty() && !k.queue.Backlogged {
		k.c.after(flow.Gather, k.sendIfDue)
	}
}

func (k *crowdConn) sendQueue(idle bool) {
	if len(k.gathered) == 0 {
		return
	}
	updates, replyWithin := k.gathered, k.queue.Take(k.c.now, flow.Gather)
	if idle {
		replyWithin = 0
	}
	k.gathered, k.inFlight = nil, k.inFlight+len(updates)
	k.send(updates, replyWithin)
}

// sendFlight sends all that a window with a bound has room for.
func (k *crowdConn) sendFlight() {
	now := k.c.now
	for ; len(k.refused) > 0 && k.window.MayResend(); k.refused = k.refused[1:] {
		k.window.Resent(len(k.refused[0].command))
		k.gathered = append(k.gathered, k.refused[0])
		k.inFlight--
	}
	for !k.waiting.Empty() && k.window.Fullness() < 1 {
		k.gather(k.waiting.Next(now))
	}
	k.sendQueue(false)
	if k.waiting.Empty() && len(k.refused) == 0 {
		k.window.LiftIfRecovered(now)
	}
	k.queue.Backlogged = k.window.Limited()
}

// send carries one packet to the node, which admits its writes.
func (k *crowdConn) send(updates []*crowdUpdate, replyWithin time.Duration) {
	k.packets++
	k.c.network.carry(func() {
		p, admitted := k.node.process, 0
		p.packets++
		for _, u := range updates {
			u.replyBy = p.Mono() + replyWithin
			if p.gather(flow.Write[gatheredWrite]{Shard: u.shard, Command: u.command, From: &k.sender}, u) {
				admitted++
			} else {
				k.outbox = append(k.outbox, u.refused)
			}
		}
		k.replies.Requested(p.Mono(), admitted, false)
		if admitted < len(updates) {
			k.flush()
		}
		p.step(func() {})
	})
}

func (k *crowdConn) flush() {
	replies := k.outbox
	if len(replies) == 0 {
		return
	}
	k.outbox, k.packets = nil, k.packets+1
	k.node.process.packets++
	k.replies.Sent()
	k.c.network.carry(func() {
		for _, take := range replies {
			take()
		}
		k.progress()
	})
}

func (k *crowdConn) watchReplies() {
	switch {
	case k.replies.Due(k.node.Mono()):
		k.flush()
	case k.replies.Holding():
		k.c.after(flow.ShortWait, k.watchReplies)
	}
}

func (u *crowdUpdate) done(p *process, _ replica.Position, outcomes []byte) {
	k := u.conn
	if outcome := codec.Outcome(outcomes[0]); outcome != codec.Saved {
		p.c.fail("once", "a new update of event %d was called %v", u.event.number, outcome)
	}
	k.outbox = append(k.outbox, u.acknowledged)
	switch watched := k.replies.Holding(); {
	case !k.replies.Acknowledged(p.Mono(), u.replyBy):
		p.later(0, k.flush)
	case !watched:
		p.later(0, k.watchReplies)
	}
}

func (u *crowdUpdate) abandon(p *process) {
	p.c.fail("progress", "%v gave up on event %d, without any fault", p, u.event.number)
}

func (u *crowdUpdate) acknowledged() {
	k, now := u.conn, u.conn.c.now
	k.inFlight--
	k.window.Served(now, len(u.command))
	k.window.Add(-len(u.command))
	u.event.unsaved--
	if u.event.unsaved == 0 {
		k.saved++
		k.callers.Answered(now)
	}
}

func (u *crowdUpdate) refused() {
	k := u.conn
	k.c.stats["writes refused as too many"]++
	k.window.Refused(k.c.now, len(u.command))
	k.refused = append(k.refused, u)
	if !k.queue.Backlogged {
		k.queue.Backlogged = true
		k.tick()
	}
}

func (k *crowdConn) tick() {
	if k.queue.Backlogged {
		k.c.after(flow.RoundInterval/2, func() {
			k.progress()
			k.tick()
		})
	}
}

// queueTasks gives tasks to a node's one applier, whose speed is then the node's capacity.
func (p *process) queueTasks(tasks []*store.Task) {
	for _, t := range tasks {
		p.tasks.Push(p.Mono(), t, t.Bytes(), t.Awaited)
	}
	if p.applying {
		return
	}
	batch := p.tasks.Take(p.Mono(), nil, time.Millisecond)
	if len(batch) == 0 {
		return
	}
	took := time.Duration(p.packets) * p.c.perPacket
	p.packets = 0
	for _, t := range batch {
		entries := slices.Clone(t.Entries) // some may be on disk, where their size doesn't show
		_, err := p.store.Fill(t.Group, entries, nil)
		p.check("reading entries back", err)
		took += time.Duration((&store.Task{Entries: entries}).Bytes()) * p.c.applyPerByte
	}
	p.applying = true
	p.later(took, func() {
		p.applying = false
		p.apply(batch)
		p.queueTasks(nil)
	})
}
