package node

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Bounds on the bytes that are admitted and not yet answered.
const (
	// Above pressureBytes on the node, or hotShardBytes on their shard, entities that take
	// more than their share are turned away. Their neighbours' writes queue behind that much.
	pressureBytes = 1 << 20
	hotShardBytes = 256 << 10
	shardBytes    = 4 << 20
	nodeBytes     = 16 << 20
	// writeOverhead stands for the bookkeeping of one write.
	writeOverhead = 64
)

// admit takes a write into the next round, or else returns its reply.
func (g *gatherer) admit(out *outbox, r wire.Request, kind codec.Kind) (reply wire.Reply, taken bool) {
	if kind == codec.KindImport {
		return g.imports.admit(out, r)
	}
	return g.enter(out, r, kind)
}

func (g *gatherer) enter(out *outbox, r wire.Request, kind codec.Kind) (reply wire.Reply, taken bool) {
	command, w := r.Body, write{out: out, tag: r.Tag, replyBy: time.Now().Add(r.Slack.Stretch(replyWithin))}
	live := g.live.Load()
	if kind == codec.KindLive {
		g.node.hot.sample(r.Shard, command)
	}
	switch {
	case kind != codec.KindLive && (live > pressureBytes || g.imported.Load() > importBytes):
		return g.imports.busy(r), false
	case kind == codec.KindLive && g.pressed(r.Shard):
		if command, w.pushedBack = g.node.hot.pushBack(r.Shard, command); len(command) == 0 {
			g.node.meters.refuse("hot_entity", len(w.pushedBack))
			return wire.Reply{Tag: r.Tag, Primary: g.node.config.Self, Body: w.spread(nil)}, false
		}
		if live > nodeBytes || g.byShard[r.Shard].Load() > shardBytes {
			return g.overloaded(r, "write_backlog", "too many writes are waiting"), false
		}
	}
	w.outcomes = codec.Count(command)
	if w.pushedBack != nil {
		g.node.meters.refuse("hot_entity", len(w.pushedBack)-w.outcomes)
	}
	size := int64(len(command)+len(r.Query)) + writeOverhead

	g.mu.Lock()
	defer g.mu.Unlock()
	open := &g.open[r.Shard]
	if len(open.data)+len(command) > wire.MaxMessageBytes {
		return g.overloaded(r, "write_backlog", "large writes to one shard go one at a time"), false
	}
	if open.proposal == nil {
		open.proposal = &proposal{gatherer: g, shard: r.Shard}
		open.proposal.writes = open.proposal.inline[:0]
		g.pending = append(g.pending, open.proposal)
	}
	p := open.proposal
	p.urgent, p.slack = p.urgent || r.Urgent, p.slack+int(r.Slack)
	if len(r.Query) > 0 {
		w.query = g.keep(r.Query)
	}
	open.data, p.writes = codec.AppendCommand(open.data, command), append(p.writes, w)
	if kind == codec.KindLive {
		p.live += size
		g.live.Add(size)
		g.byShard[r.Shard].Add(size)
	} else {
		p.imported += size
		g.imported.Add(size)
	}
	return reply, true
}

// pressed reports whether the shard's hot entities are being pushed back.
func (g *gatherer) pressed(shard shardmap.ShardID) bool {
	return g.live.Load() > pressureBytes || g.byShard[shard].Load() > hotShardBytes
}

func (g *gatherer) overloaded(r wire.Request, cause, why string) wire.Reply {
	g.node.meters.refuse(cause, 1)
	return wire.Reply{Tag: r.Tag, Status: wire.Overloaded, Primary: g.node.config.Self, Body: []byte(why)}
}

// keep copies a query out of its connection's buffer.
func (g *gatherer) keep(query []byte) []byte {
	if len(query) > cap(g.queries)-len(g.queries) {
		g.queries = make([]byte, 0, max(len(query), 16<<10))
	}
	g.queries = append(g.queries, query...)
	return g.queries[len(g.queries)-len(query):]
}
