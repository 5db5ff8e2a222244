package replicaset

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

const (
	// silence is how long a peer may send nothing and still count as alive.
	silence = 400 * time.Millisecond
	// peerLinger is how long heartbeats go on after a node was last needed or asked for them.
	peerLinger = 2 * time.Second
	// settleTime is how long a peer must have reported CaughtUp before it is believed. A node that has just returned doesn't yet
	// know what it missed. If it were made primary, it would answer nothing until its replay ended.
	settleTime = time.Second
	// reconnectTime takes its place after a cut, which may heal later for the clients. Their retries have backed off too.
	// reconnectSpread keeps a whole zone's shards from moving at one moment.
	reconnectTime, reconnectSpread = 2500 * time.Millisecond, 2 * time.Second
)

// peer is another node that this one shares a group with, or has lately talked to.
type peer struct {
	id shardmap.NodeID
	// neededAt is when it was last a voter or a wanted node of one of this node's groups.
	neededAt, askedAt, heardAt, since replica.Instant
	// isPartner says that it shares a shard with this node, and not just the catalog or a comparison of clocks.
	isPartner bool
	// vacancies are those of its heartbeats, less the shards that this node has given it since. The last was given at givenAt.
	vacancies uint64
	givenAt   replica.Instant
	// isReturning says that it has restarted or been silent, and has yet to settle.
	isReturning bool
	// gone says that its machine has refused a connection since it was last heard.
	gone bool
	// last is its newest heartbeat, received at lastAt; supports are the lease grants to send in reply.
	last     Heartbeat
	lastAt   replica.Instant
	supports []Support
	// behindAt is when it last restarted, was heard again after a silence, or reported a backlog.
	behindAt replica.Instant
	// reconnectedBy is reconnectTime after its present process was last heard again after a silence, or settleTime after it was first heard or has stalled.
	reconnectedBy replica.Instant
	clock         clockSample
	slew          slewWatch
	roundTrips    roundTrips
	probes        probeRecord
	// ownLinkAt is when a heartbeat last left beside a round without sharing its packet.
	ownLinkAt replica.Instant
	// beatDue sends a heartbeat with this step; urgent asks for one back.
	beatDue, urgent bool
	// Reads wait for its reply to a heartbeat from after renewAfter. The last one for them left at renewalSentAt.
	renewAfter, renewalSentAt replica.Instant
	// pingDue sends a ping with this step, and pongDue is the time in one that needs its reply.
	pingDue   bool
	pongDue   replica.Instant
	suspicion suspicion
	pauses    pausePeak
	// busyAt is when it last sent anything that clients have caused.
	busyAt replica.Instant
	// lastGap is the time between its last two frames, and usualGap is that smoothed.
	lastGap, usualGap time.Duration
	port              portTest
	// outbox has this step's messages, and tails the tail.Forwards and tail.Confirms that have yet to leave.
	outbox, tails *Frame
	tailTraffic
	// usualTrip is the median of roundTrips.
	usualTrip replica.Instant
	lateness
	// watermark is the highest that it has sent in watermarkIncarnation.
	watermark            Watermark
	watermarkIncarnation uint64
}

// findPeer returns a peer's place in the sorted list, which is too short for a binary search to pay.
func (h *Host) findPeer(id shardmap.NodeID) (int, bool) {
	for i, p := range h.peers {
		if p.id >= id {
			return i, p.id == id
		}
	}
	return len(h.peers), false
}

func (h *Host) peer(id shardmap.NodeID) *peer {
	i, known := h.findPeer(id)
	if !known {
		h.peers = slices.Insert(h.peers, i, &peer{id: id, since: h.now.Mono, askedAt: h.now.Mono, beatDue: true, urgent: true})
	}
	return h.peers[i]
}

func (h *Host) alive(p *peer) bool {
	return p.heardAt != 0 && h.now.Mono-p.heardAt < silence+h.grace()
}

// NoteGone records that a node's machine has refused a connection. The node's process is dead, and the network to it is whole.
func (h *Host) NoteGone(id shardmap.NodeID) {
	if i, known := h.findPeer(id); known {
		h.peers[i].gone = true
	}
}

func (h *Host) health(id shardmap.NodeID) replica.Health {
	if id == h.self {
		return replica.Health{Alive: true, Fit: h.fit(), Slow: h.slow(), CaughtUp: h.caughtUp}
	}
	if i, known := h.findPeer(id); known && h.alive(h.peers[i]) {
		p := h.peers[i]
		mayBeFull := p.last.Room.isFull() || h.now.Mono-p.lastAt > silence+h.grace() // a peer that returns may not have said yet
		return replica.Health{Alive: true, Fit: p.last.Fit, Slow: p.isSlow(), CaughtUp: p.hasSettled(h.now.Mono), Full: mayBeFull}
	}
	return replica.Health{}
}

func (p *peer) hasSettled(now replica.Instant) bool {
	return now-p.behindAt > settleTime && now > p.reconnectedBy
}

// mayLeadAgain reports whether a returning peer can take back a shard that prefers it, although its other copies may still be behind.
func (h *Host) mayLeadAgain(g *group, id shardmap.NodeID) bool {
	i, known := h.findPeer(id)
	if !known || slices.Index(h.shards.Group(g.id).Want, id) != 0 {
		return false
	}
	p := h.peers[i]
	isReady := p.last.OwnCaughtUp || p.backlogOf(g.id).MayLead
	return p.isReturning && isReady && p.last.MapVersion >= h.shards.Version && h.alive(p) && h.now.Mono > p.reconnectedBy
}

func (h *Host) fit() bool { return !h.leaving && h.works() }

func (h *Host) works() bool { return !h.diskStalled() && h.readPath.clockAgrees(h.now) }

func (h *Host) send(m replica.Message) {
	if m.Kind == replica.VoteReply || m.Kind == replica.LevelReply {
		h.carryTail(&m)
	}
	h.outboxTo(h.peer(m.To)).add(m)
}

func (h *Host) outboxTo(p *peer) *Frame {
	if p.outbox == nil {
		p.outbox = NewFrame()
	}
	return p.outbox
}

func (h *Host) flushPeers() {
	for _, p := range h.peers {
		h.probe(p)
		waits := p.delaysConfirms(h.now.Mono)
		if f := p.outbox; f != nil {
			f.Known, p.outbox = h.incarnationsBehind(f.Messages), nil
			h.output(p, f)
		}
		if f := p.tails; f != nil && !waits { // with the higher watermark, as passOn needs
			p.tails = nil
			p.noteTailsSent(h.now.Mono, f)
			h.addPings(p, f)
			h.output(p, f)
		}
		if h.beatForRenewal(p); p.beatDue {
			h.frameTo(p).Heartbeat = h.heartbeatTo(p)
			p.beatDue, p.urgent = false, false
		}
		if p.pingDue || p.pongDue != 0 && !waits {
			h.addPings(p, h.frameTo(p))
		}
	}
}

func (h *Host) addPings(p *peer, f *Frame) {
	if p.pingDue {
		f.Ping = h.now.Mono
	}
	f.Pong, p.pingDue, p.pongDue = p.pongDue, false, 0
}

func (h *Host) frameTo(p *peer) *Frame {
	f := NewFrame()
	h.output(p, f)
	return f
}

func (h *Host) output(p *peer, f *Frame) {
	f.From, f.To, f.Incarnation = h.self, p.id, h.incarnations[h.self]
	h.addWatermarks(p, f)
	h.out.Frames = append(h.out.Frames, f)
}

// onlyLingers reports whether a frame is a heartbeat from a node that this one has dropped, and that is about to drop this one. Taking
// it would make that node a peer again, and the two would revive each other for ever. In a fleet that would be a dozen former references of the clock
// for each node. In a small cluster those heartbeats are few, and keep a node that has no shards informed.
func (h *Host) onlyLingers(f *Frame) bool {
	b := f.Heartbeat
	if b == nil || b.Needed || b.Urgent || len(b.Claims) > 0 || !flow.IsFleet(len(h.shards.Nodes)) {
		return false
	}
	_, known := h.findPeer(f.From)
	return !known
}

// Receive handles a frame from another node. The host keeps its heartbeat, and retains its entries' buffer.
func (h *Host) Receive(f *Frame) {
	if f.From == h.self || f.From == 0 || h.onlyLingers(f) {
		return
	}
	p := h.peer(f.From)
	if f.Incarnation < h.incarnations[f.From] {
		p.askedAt = h.now.Mono // heartbeats go on, and tell the sender of its newer incarnation
		return
	}
	h.learnIncarnation(f.From, f.Incarnation)
	h.checkWatermarks(p, f)
	for _, k := range f.Known {
		h.learnIncarnation(k.Node, k.Incarnation)
	}
	if !h.alive(p) {
		h.tickAt, p.behindAt = h.now.Mono, h.now.Mono
	}
	if p.heardAt != 0 && !h.alive(p) {
		p.isReturning = true
		p.reconnectedBy = h.now.Mono + reconnectTime + time.Duration(h.config.Rand.Int64N(int64(reconnectSpread)))
	} else if p.suspicion.isLost && !p.suspicion.restarted { // its clients keep their connections through so short a stall
		p.isReturning, p.reconnectedBy = true, max(p.reconnectedBy, h.now.Mono+settleTime)
	}
	p.noteGap(h.now.Mono, f)
	h.reviewSuspicion(p, f)
	p.heardAt, p.gone = h.now.Mono, false
	p.pongDue = cmp.Or(f.Ping, p.pongDue)
	h.timeProbe(p, f)
	if f.Heartbeat != nil {
		h.onHeartbeat(p, f.Heartbeat)
	}
	h.receiveTails(p, f)
	for i := range f.Owed {
		h.receiveOwed(f.From, &f.Owed[i])
	}
	if f.KeptAnswer != nil {
		h.receiveKeptAnswer(f.From, *f.KeptAnswer)
	}
	h.Prefetch(len(f.Messages), func(i int) shardmap.ShardID { return f.Messages[i].Group })
	backlogged := h.diskBacklogged()
	for i := range f.Messages {
		m := &f.Messages[i]
		neverDropped := m.Kind.IsAck() || m.Kind == replica.Release
		if (!backlogged && h.hasRoomFor(m)) || neverDropped {
			m.From, m.To = f.From, h.self
			h.disk.deferSync = f.DeferSync && m.Kind.IsAppend()
			h.deliver(m)
			h.disk.deferSync = false
		}
	}
}

func (h *Host) deliver(m *replica.Message) {
	if m.Kind == replica.Notice {
		return
	}
	g := h.group(m.Group)
	if g == nil {
		g = h.deliverToNoCopy(m)
		if g == nil {
			return
		}
	}
	g = h.inBranch(g, m.Epoch)
	g.copy.Step(m)
	switch m.Kind {
	case replica.Level:
		h.checkOn(g.copy.View().Primary)
	case replica.Poll:
		h.Suspect(g.copy.View().Primary)
	default:
	}
	h.moveOn(g)
	if !m.Kind.IsAppend() && !m.Kind.IsAck() {
		h.touch(g)
		h.tickSoon()
		h.requestSync()
	}
}

// deliverToNoCopy returns a new copy, if the message shows that the group needs one here.
func (h *Host) deliverToNoCopy(m *replica.Message) *group {
	place := h.shards.Group(m.Group)
	reported := replica.Position{Epoch: replica.Epoch(place.HaveEpoch), Index: replica.Index(place.HaveIndex)}
	switch {
	case len(place.Want) == 0:
	case m.Kind == replica.Poll && !m.End.Before(reported):
		// This node is a voter in a membership that the catalog has yet to hear of, and the election may need every voter.
		return h.addEmptyGroup(m.Group)
	case m.Kind == replica.Probe:
		// A node with no copy replies as one that has lost all its state, since the suspect may need every voter's reply.
		h.disk.held = append(h.disk.held, heldMessage{h.store.End(), replica.Message{
			Kind: replica.ProbeReply, Group: m.Group, From: h.self, To: m.From, Epoch: reported.Epoch, Nonce: m.Nonce, Membership: &replica.Membership{},
		}})
	}
	return nil
}
