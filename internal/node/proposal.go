package node

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// proposal is one entry, and the writes that wait for it.
type proposal struct {
	gatherer       *gatherer
	shard          shardmap.ShardID
	data           []byte
	writes         []write
	live, imported int64
	slack          int // the sum of its writes'
	since          time.Time
	// A check waits for an urgent proposal. The replies of a lazy one may wait for others.
	urgent, lazy bool
	inline       [2]write
}

type write struct {
	out      *outbox
	tag      uint64
	outcomes int
	query    []byte
	replyBy  time.Time
	// pushedBack, if set, marks the updates of the client's command that were left out.
	pushedBack []bool
}

func (p *proposal) release() {
	g := p.gatherer
	g.live.Add(-p.live)
	g.imported.Add(-p.imported)
	g.byShard[p.shard].Add(-p.live)
}

func (p *proposal) done(at replica.Position, outcomes []byte, replied *clientSet) {
	n := p.gatherer.node
	p.release()
	n.meters.countWrite(p.shard, outcomes, time.Since(p.since))
	for _, w := range p.writes {
		reply := wire.Reply{Tag: w.tag, Primary: n.config.Self, Epoch: uint64(at.Epoch), Position: uint64(at.Index)}
		reply.Body, outcomes = w.spread(outcomes[:w.outcomes]), outcomes[w.outcomes:]
		if w.query != nil {
			reply = p.answer(&w, reply, replied)
		}
		if p.lazy {
			p.gatherer.lazy.reply(w.out, reply, w.replyBy)
		} else {
			replied.reply(w.out, reply)
		}
	}
}

// answer adds the answer to a write's query, unless that would have to wait. The
// client then asks again, as a read.
func (p *proposal) answer(w *write, saved wire.Reply, replied *clientSet) wire.Reply {
	if w.out.backlogged() {
		return saved
	}
	n := p.gatherer.node
	read := wire.Read{Tag: w.tag, Shard: p.shard, Query: w.query}
	reply, _ := n.gate.Read(append(replied.scratch[:0], saved.Body...), read, 0, systemClock{})
	if reply.Status != wire.OK || len(reply.Body) > outboxFlushBytes {
		return saved
	}
	n.meters.countRead(p.shard, reply.Status)
	replied.scratch = reply.Body
	return reply
}

func (p *proposal) fail(reply wire.Reply) {
	p.release()
	for _, w := range p.writes {
		reply.Tag = w.tag
		w.out.add(reply)
		w.out.flushSoon()
	}
}

// spread returns one outcome for each update that the client sent.
func (w *write) spread(outcomes []byte) []byte {
	if w.pushedBack == nil {
		return outcomes
	}
	all := make([]byte, len(w.pushedBack))
	for i, left := range w.pushedBack {
		if all[i] = byte(codec.Overloaded); !left {
			all[i], outcomes = outcomes[0], outcomes[1:]
		}
	}
	return all
}

func (n *Node) refusalReply(shard shardmap.ShardID, refusal host.Refusal) wire.Reply {
	n.meters.refuse(refusal.Label(), 1)
	reply := wire.Reply{Status: refusal.Status(), Body: []byte(refusal.String())}
	if v := n.gate.View(shard); v != nil {
		if reply.Primary, reply.Epoch = v.Primary, uint64(v.Epoch); v.Successor != 0 {
			reply.Primary = v.Successor
		}
	}
	return reply
}
