package transport

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// peer is what a dispatcher knows of one node.
type peer struct {
	id        shardmap.NodeID
	name      string
	link      *link // nil until needed
	piggyback *link // the writer's share of the connection for reads, if it has one
	// down says why the node is being avoided, until it is heard from again.
	down        *api.Error
	refusedDial bool // its machine refused the last connection
	predial     bool // it is to be dialed before any request needs it
	redialAt    instant
	redialGap   time.Duration
	roundTrip   time.Duration // smoothed
	// Each recent silence doubles the silence timeout. So a node that is merely slow soon stops looking dead, and a large
	// batch gets through the slowest network at last. One is forgiven at each maintenance, if the node has served anything.
	silences    int
	served      bool
	lastRefusal struct {
		status wire.Status
		body   string
		err    *api.Error
	}
	hedgeAt   instant // when it may be sent hedges again, after it was too busy for one
	recheckAt instant // when it may next be asked which shards it still leads
}

// peer returns nil for a node that the map doesn't have.
func (d *dispatcher) peer(v *view, id shardmap.NodeID) *peer {
	if p := d.peers[id]; p != nil {
		return p
	}
	node, ok := v.Node(id)
	if !ok {
		d.client.directory.suggestRefresh()
		return nil
	}
	p := &peer{id: id, name: node.Name}
	d.peers[id] = p
	return p
}

var refusalCodes = map[wire.Status]api.Code{
	wire.NotPrimary:  api.CodeNotPrimary,
	wire.Unavailable: api.CodeUnavailable,
	wire.Unknown:     api.CodeUnavailable,
	wire.TooStale:    api.CodeTooStale,
	wire.Overloaded:  api.CodeOverloaded,
	wire.WrongSchema: api.CodeUnavailable,
	wire.Invalid:     api.CodeInvalid,
	wire.Forbidden:   api.CodeForbidden,
}

// refusal turns a reply into an error. Refusals come in runs, so it keeps the last.
func (p *peer) refusal(reply *wire.Reply) *api.Error {
	last := &p.lastRefusal
	if last.err == nil || last.status != reply.Status || last.body != string(reply.Body) {
		last.status, last.body = reply.Status, string(reply.Body)
		last.err = api.Errorf(refusalCodes[reply.Status], "%s said %v", p.name, reply.Status)
		if last.body != "" {
			last.err.Message += ": " + last.body
		}
	}
	return last.err
}

// maintain closes links that are idle or stuck, forgets nodes that have left, and dials those that have come.
func (d *dispatcher) maintain(at instant) {
	inUse := d.used
	d.used = false
	for _, l := range slices.Clone(d.links) {
		if l.used || l.live > 0 {
			l.used, l.lastUsed = false, at
		}
		stuck := slices.ContainsFunc(l.slots, func(s slot) bool { return s.request != nil && d.clock-s.sentAt > maxReplyWait })
		if stuck || !l.piggybacked && at-l.lastUsed >= d.client.config.IdleTimeout {
			d.drop(l, api.Errorf(api.CodeUnavailable, "%s did not reply", l.peer.name))
		}
	}
	v := d.client.directory.view()
	for id, p := range d.peers {
		if p.served {
			p.silences, p.served = max(p.silences-1, 0), false
		}
		if _, member := v.Node(id); !member && p.link == nil && p.piggyback == nil {
			delete(d.peers, id)
		}
	}
	d.noteNewNodes(v)
	if inUse {
		d.predial()
	}
}
