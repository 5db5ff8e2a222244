package node

import (
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// writeQueue shares a flow.Gatherer between the goroutines that admit writes, propose them and answer them.
type writeQueue struct {
	mu       sync.Mutex
	gatherer *flow.Gatherer[pendingWrite]
	// reported is what the host last heard to be waiting.
	reported flow.Waiting

	// round belongs to the node's lock.
	round []*flow.Entry[pendingWrite]
}

// pendingWrite is what it takes to answer an admitted write.
type pendingWrite struct {
	out      *outbox
	tag      uint64
	outcomes int
	// deadline is how long the reply may wait to share a packet.
	deadline flow.Instant
	query    []byte
	// pushedBack, if set, marks the updates of the client's command that were left out.
	pushedBack    []bool
	shortOfMemory bool // is why
}

// admit takes a write into the next round, or else returns its reply.
func (n *Node) admit(at flow.Instant, out *outbox, r *wire.Request) (reply wire.Reply, taken bool) {
	w := flow.Write[pendingWrite]{
		Shard: r.Shard, Command: r.Body, Urgent: r.Urgent, Counted: r.Counted, From: &out.sender,
		Reply: pendingWrite{out: out, tag: r.Tag, deadline: at + r.ReplyWithin, query: r.Query},
	}
	live := codec.KindOf(r.Body) == codec.KindLive
	if live {
		n.hot.sample(r.Shard, r.Body)
		w.Reply.pushedBack = n.refusedForMemory(r.Shard, r.Body)
	}
	if w.Reply.pushedBack != nil {
		w.Reply.shortOfMemory = true
		w.Command = codec.Filter(nil, r.Body, func(i int) bool { return !w.Reply.pushedBack[i] })
		if len(w.Command) == 0 {
			reply = n.refusalReply(r.Shard, host.MemoryShort)
			reply.Tag = r.Tag
			return reply, false
		}
	}
	q := &n.writes
	q.mu.Lock()
	defer q.mu.Unlock()
	if live && !w.Reply.shortOfMemory && q.gatherer.RefusesHot(at, r.Shard) {
		w.Command, w.Reply.pushedBack = n.hot.pushBack(r.Shard, r.Body)
	}
	if len(w.Command) == 0 {
		n.readPath.NoteRefusal(r.Shard, at)
		n.metrics.refuse("hot_entity", len(w.Reply.pushedBack))
		return wire.Reply{Tag: r.Tag, Primary: n.config.Self, Body: w.Reply.expandOutcomes(nil)}, false
	}
	w.Reply.outcomes = codec.Count(w.Command)
	switch {
	case q.gatherer.Admit(at, w):
		if w.Reply.pushedBack != nil && !w.Reply.shortOfMemory {
			n.readPath.NoteRefusal(r.Shard, at)
			n.metrics.refuse("hot_entity", len(w.Reply.pushedBack)-w.Reply.outcomes)
		}
		return reply, true
	case live:
		n.readPath.NoteRefusal(r.Shard, at)
		n.metrics.refuse("write_backlog", 1)
		return wire.Reply{Tag: r.Tag, Status: wire.Overloaded, Congested: true, Primary: n.config.Self, Body: tooManyWrites}, false
	}
	return n.importRefusal(r.Tag), false
}

var tooManyWrites = []byte("too many writes are waiting")

func (n *Node) importRefusal(tag uint64) wire.Reply {
	n.metrics.refuse("import_backlog", 1)
	return wire.Reply{Tag: tag, Status: wire.Overloaded, Primary: n.config.Self, Body: []byte("the node is busy; live traffic goes first")}
}

// announceWrites has the host stepped, if the writes that were just admitted bring its next round forward.
func (n *Node) announceWrites(at flow.Instant) {
	q := &n.writes
	q.mu.Lock()
	defer q.mu.Unlock()
	if w := q.gatherer.Waiting(at); w.Bytes > 0 && q.reported.Bytes == 0 || w.Urgent && !q.reported.Urgent {
		n.stepDue.raise()
	}
}

// proposeRound is part of every step.
func (n *Node) proposeRound(at flow.Instant) {
	q := &n.writes
	q.mu.Lock()
	_, importing := q.gatherer.InFlight()
	expired := q.gatherer.AdmitWaiting(at, n.tasks.backlog(at, importing))
	q.round = q.gatherer.Seal(at, n.host.BeginRound(q.gatherer.Waiting(at)), q.round[:0])
	q.reported = q.gatherer.Waiting(at)
	q.mu.Unlock()

	n.host.Prefetch(len(q.round), func(i int) shardmap.ShardID { return q.round[i].Shard })
	for _, e := range q.round {
		p := (*proposal)(e)
		if refusal := n.host.Propose(p.Shard, p.Data, p); refusal != host.Accepted {
			p.fail(n, n.refusalReply(p.Shard, refusal))
		}
	}
	if len(expired) > 0 {
		go n.refuseAll(expired, n.importRefusal)
	}
}

func (n *Node) refuseAll(writes []pendingWrite, refusal func(tag uint64) wire.Reply) {
	var toFlush flushList
	for _, w := range writes {
		w.deadline = 0
		n.acknowledge(0, &w, refusal(w.tag))
		toFlush.note(w.out)
	}
	toFlush.flush()
}

func (q *writeQueue) finish(at flow.Instant, p *proposal, applied bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.gatherer.Finish(at, (*flow.Entry[pendingWrite])(p), applied)
}

func (q *writeQueue) inFlight() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	bytes, _ := q.gatherer.InFlight()
	return bytes
}

func (q *writeQueue) refusesHot(shard shardmap.ShardID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.gatherer.RefusesHot(now().Mono, shard)
}

// proposal is an entry of clients' writes, as a waiter.
type proposal flow.Entry[pendingWrite]

func (p *proposal) done(n *Node, position replica.Position, outcomes []byte, toFlush *flushList) {
	at := now().Mono
	n.metrics.countWrite(p.Shard, outcomes, at-p.ProposedAt)
	for i := range p.Replies {
		w := &p.Replies[i]
		reply := wire.Reply{Tag: w.tag, Primary: n.config.Self, Epoch: uint64(position.Epoch), Position: uint64(position.Index)}
		reply.RefusingWrites = w.shortOfMemory
		reply.Body, outcomes = w.expandOutcomes(outcomes[:w.outcomes]), outcomes[w.outcomes:]
		if w.query != nil {
			reply = p.answer(n, w, reply, toFlush)
		}
		if n.acknowledge(at, w, reply) {
			toFlush.note(w.out)
		}
	}
	n.writes.finish(at, p, true)
}

// answer adds the answer to a write's query, unless that would have to wait. The
// client then asks again, as a read.
func (p *proposal) answer(n *Node, w *pendingWrite, saved wire.Reply, toFlush *flushList) wire.Reply {
	if w.out.stream.Unsent() > 0 {
		return saved
	}
	read := wire.Read{Tag: w.tag, Shard: p.Shard, Query: w.query}
	reply, _ := n.readPath.Read(append(toFlush.scratch[:0], saved.Body...), read, 0, systemClock{})
	if reply.Status != wire.OK || len(reply.Body) > flow.FullBytes {
		return saved
	}
	n.metrics.countRead(p.Shard, reply.Status)
	toFlush.scratch = reply.Body
	return reply
}

// fail is called under the node's lock, so it leaves the sockets to another goroutine.
func (p *proposal) fail(n *Node, reply wire.Reply) {
	go n.refuseAll(slices.Clone(p.Replies), func(tag uint64) wire.Reply {
		reply.Tag = tag
		return reply
	})
	n.writes.finish(now().Mono, p, false)
}

// expandOutcomes returns one outcome for each update that the client sent.
func (w *pendingWrite) expandOutcomes(outcomes []byte) []byte {
	if w.pushedBack == nil {
		return outcomes
	}
	all := slices.Repeat([]byte{byte(codec.Overloaded)}, len(w.pushedBack))
	for i, left := range w.pushedBack {
		if !left {
			all[i], outcomes = outcomes[0], outcomes[1:]
		}
	}
	return all
}

func (n *Node) refusalReply(shard shardmap.ShardID, refusal host.Refusal) wire.Reply {
	n.metrics.refuse(refusal.Label(), 1)
	reply := wire.Reply{Status: refusal.Status(), RefusingWrites: refusal.Lasting(), Body: []byte(refusal.String())}
	if v := n.readPath.View(shard); v != nil {
		reply.Primary, reply.Epoch = v.Primary, uint64(v.Epoch)
		if v.Successor != 0 {
			reply.Primary = v.Successor
		}
	}
	return reply
}
