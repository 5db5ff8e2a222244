package client

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// Conn is one connection to a node. The client has at most two to each, so that no read waits behind a large write:
// one for reads and the small writes that share their packets, and one for other writes.
type Conn struct {
	Node shardmap.NodeID
	// Relay, if not zero, is the node that the shell dials through, unless a direct dial has carried packets of full size within RelayAfter.
	Relay      shardmap.NodeID
	RelayAfter time.Duration
	// Shell is for the shell's own state of the connection.
	Shell any
	// Addr is where the shell sends the connection's datagrams, once it has looked that up.
	Addr netip.AddrPort

	node                           *node
	connected, hasReplied, dropped bool
	payment                        dialPayment

	// channel is set if the connection uses datagrams, and triedChannel once it has given way to TCP.
	channel      *channel
	triedChannel bool

	// frames holds the requests that the shell has yet to take.
	frames wire.Requests
	// heldKeys wait for its next request, until heldKeysDue. listsHeldKeys says that it is among heldKeys.conns.
	heldKeys                      []wire.HeldKey
	heldKeysDue                   flow.Instant
	listsHeldKeys, announcedNames bool
	// listed says that the shell has been told of the frames.
	listed bool
	unsent unsentRequests

	// A slot holds operations until their replies come, and only then are its tags used again.
	slots       []slot
	free        []uint32
	inlineSlots [3]slot
	inlineFree  [4]uint32
	// These list the reads that wait here and may go to another node: those that ask for a quorum, and the rest.
	quorumReads, otherReads opList
	// tiedReads are those of calls for this node alone.
	tiedReads opList
	// searchAt is the earliest moment for another search of those, while the node is silent.
	searchAt flow.Instant
	// owed counts the reads and pings that have no reply, and unacknowledged the writes, whose size is unacknowledgedBytes.
	owed, unacknowledged, unacknowledgedBytes int
	// loneWrites counts those of the writes that came without a read.
	loneWrites int
	// doubled counts the unacknowledged writes that have met silence before. doublings is the most that one has had, since there were none.
	doubled   int
	doublings uint8
	// pingLeftAt is when its last ping left. While that is unanswered, pingedAt is the later of then and the node's last
	// word on any connection. Otherwise pingedAt is zero.
	pingLeftAt, pingedAt flow.Instant
	// heardAt is when bytes last came or a wait for them began, and usedAt when an operation was last sent.
	heardAt, usedAt flow.Instant
	// unproven says that no bytes have come since it was last idle, or since another connection proved dead. suspected says
	// that it has been in Output.Suspect since it was last idle.
	unproven, suspected bool
	// answerTook is how long its last answer came after the request.
	answerTook time.Duration
	// connectedAt keeps the wait for the connection out of the round trips.
	connectedAt flow.Instant
	// heardOnlyNews says that the last bytes were no reply. repliedAt is then what heardAt would be without any news.
	heardOnlyNews bool
	repliedAt     flow.Instant
	// askedWhoLeadsAt is when the oldest unanswered question of askWhoLeads left, or zero.
	askedWhoLeadsAt flow.Instant
}

func (conn *Conn) kind() opKind { return opKind(slices.Index(conn.node.conns[:], conn)) }

type slot struct {
	read       *read
	write      *write
	writeBytes int
	doubled    bool
	// mended is what Conn.mended gave when it was sent.
	mended uint8
	// isLone says that the write came without a read. The node may hold its acknowledgement for ackWithin.
	isLone    bool
	ackWithin time.Duration
	sentAt    flow.Instant
	serial    uint64
}

// pingSlot is no slot's index.
const pingSlot = 1<<31 - 1

// send adds one operation to the connection's request. It has a read, a write, or both.
func (c *Client) send(conn *Conn, r *read, w *write, encoded *wire.Op) {
	if conn.isDormant() { // the caller has chosen this node, and so takes it for alive
		conn.node.aliveAt = c.now
		c.wake(conn)
	}
	if conn.slots == nil {
		conn.slots, conn.free = conn.inlineSlots[:0], conn.inlineFree[:0]
	}
	index := uint32(len(conn.slots))
	if n := len(conn.free); n > 0 {
		index, conn.free = conn.free[n-1], conn.free[:n-1]
	} else {
		conn.slots = append(conn.slots, slot{})
		if int(index) == len(conn.inlineSlots) {
			clear(conn.inlineSlots[:]) // or they would keep their operations alive
		}
	}
	c.stats.Requests++
	conn.slots[index] = slot{read: r, write: w, writeBytes: len(encoded.Command), mended: conn.mended(), sentAt: c.now, serial: c.stats.Requests}
	conn.usedAt = c.now
	conn.beginWait(c.now)
	if r != nil {
		r.conn, r.slot = conn, index
		r.attempts++
		switch {
		case r.only != 0:
			conn.tiedReads.add(&r.op)
		case r.mode == wire.Quorum:
			conn.quorumReads.add(&r.op)
		default:
			conn.otherReads.add(&r.op)
		}
		c.expectAnswer(conn, c.patienceBeforePing(r, conn.node))
	}
	if w != nil {
		w.conn, w.slot = conn, index
		w.attempts++
		w.noteTry(c)
		if w.doublings > 0 {
			conn.slots[index].doubled = true
			conn.doubled++
			conn.doublings = max(conn.doublings, w.doublings)
		}
		if s := &conn.slots[index]; r == nil {
			s.isLone, s.ackWithin = true, encoded.AckWithin
			conn.loneWrites++
			conn.unsent.add(writeOp, s.ackWithin)
		}
		conn.unacknowledged++
		conn.unacknowledgedBytes += len(encoded.Command)
		c.expectAck(conn.node, encoded.AckWithin)
		if !w.fromCheck {
			c.gatherer.inFlight++
		}
	}
	encoded.SetSlot(index)
	c.appendOp(conn, encoded)
	c.pingIfUnproven(conn)
}

func (c *Client) appendOp(conn *Conn, encoded *wire.Op) {
	if len(conn.heldKeys) > 0 {
		c.frameHeldKeys(conn)
	}
	conn.borrowFrames()
	conn.frames.Boot = c.config.Boot
	conn.frames.Add(c.now, encoded)
	c.listToSend(conn)
}

func (c *Client) listToSend(conn *Conn) {
	if conn.connected && !conn.listed && conn.frames.Len() > 0 {
		conn.listed = true
		c.out.Send = append(c.out.Send, conn)
	}
}

// TakeFrames returns the requests to send on a connection, if there are any, and keeps an empty buffer in exchange. The
// shell calls it for each of Output.Send, at once or in a later step.
func (c *Client) TakeFrames(conn *Conn, empty wire.Requests) wire.Requests {
	frames := conn.frames
	conn.frames, conn.listed = empty, false
	if frames.Len() > 0 {
		c.stats.Flushes++
	}
	return frames
}

// leaveAttempt notes that an operation no longer waits for its present attempt.
func (c *Client) leaveAttempt(o *op) {
	if o.conn == nil {
		return
	}
	o.conn = nil
	switch w, isWrite := o.self.(*write); {
	case !isWrite:
		o.unlist()
	case !w.fromCheck:
		c.gatherer.inFlight--
	case w.eventWindow != nil:
		w.eventWindow.Ended(max(len(w.parts), 1))
		w.eventWindow = nil
	}
}

// Connected reports that a connection of Output.Dial is open.
func (c *Client) Connected(conn *Conn) {
	if conn.dropped {
		return
	}
	isAhead := conn.kind() == readOp && conn.node.predial
	conn.connected, conn.connectedAt, conn.repliedAt = true, c.now, c.now
	conn.node.redialGap, conn.node.predial, conn.node.path.failingSince[conn.kind()] = 0, false, 0
	c.stats.Connections++
	c.Heard(conn)
	c.settleDial(conn)
	if isAhead && len(conn.slots) == 0 && conn.owed == 0 {
		c.ping(conn) // a successor answers during its handover only if it has compared clocks with the client before
	}
	c.listToSend(conn)
}

// Disconnected reports that a connection has ended, or could not be made. gone says that the node's machine refused it,
// so the node's process isn't running.
func (c *Client) Disconnected(conn *Conn, reason *api.Error, gone bool) {
	if conn.dropped {
		return
	}
	n := conn.node
	switch {
	case deniesToken(reason):
		n.down, n.owedSince, n.predial = nil, 0, false
	case conn.connected && !gone:
		n.predial = true
		if owed, _ := n.count(); owed == conn.owed && n.silent == nil {
			n.owedSince = 0
		}
	default:
		n.down, n.gone, n.predial = reason, gone, true
		c.noteFailure(conn)
		if conn.channel == nil { // TCP has done no better than datagrams
			n.missedSince, n.tcpUntil = c.now, 0
		}
		n.redialGap = min(max(2*n.redialGap, minRedialGap), maxRedialGap)
		n.redialAt = c.now + n.redialGap
		leftToNeedsMap := c.channels.worked && c.now-conn.heardAt > electionTime // it has timed out, as in a stall
		c.out.Refresh.Suggested = c.out.Refresh.Suggested || len(conn.slots) > 0 && !c.isMerelyDead(n) && !leftToNeedsMap
	}
	// A node whose connection broke is dialed again at once, which shows whether its process is gone.
	c.drop(conn, reason, conn.connected && !gone)
	if conn.connected && !c.closed { // the node may have restarted, and would then never withdraw its reports
		c.takeReports(n, nil)
	}
}

func deniesToken(reason *api.Error) bool {
	return reason.Code == api.CodeUnauthenticated || reason.Code == api.CodeForbidden
}

// drop closes a connection and sends its operations elsewhere, or with askAgain first to the same node.
func (c *Client) drop(conn *Conn, reason *api.Error, askAgain bool) {
	n := conn.node
	c.wake(conn)
	conn.dropped, conn.frames = true, wire.Requests{}
	c.settleDial(conn)
	n.conns[conn.kind()] = nil
	c.out.Close = append(c.out.Close, conn)
	c.renameSoon()
	if conn.connected {
		c.stats.Connections--
	}
	c.detector.owed -= conn.owed
	if conn.isProbing() && n.passedTrial {
		c.endTrial(n, true)
	}
	c.evacuate(conn, reason, askAgain)
}

// evacuate retries the operations that wait on a connection.
func (c *Client) evacuate(conn *Conn, reason *api.Error, askAgain bool) {
	final := deniesToken(reason)
	for _, o := range conn.waitingOps() {
		if w, ok := o.self.(*write); ok {
			w.inDoubt = w.inDoubt || conn.connected
		}
		if askAgain && !o.rerouted && o.only == 0 {
			o.tries = 0
		}
		if final {
			c.fail(o, reason)
		} else if o.conn == conn { // ending an earlier one may have ended this one
			c.retry(o, reason)
		}
	}
}

// waitingOps lists the operations whose present attempts are on the connection, oldest first.
func (conn *Conn) waitingOps() (ops []*op) {
	for i := range conn.slots {
		s := &conn.slots[i]
		if s.write != nil && s.write.isAt(conn, uint32(i)) {
			ops = append(ops, &s.write.op)
		}
		if s.read != nil && s.read.isAt(conn, uint32(i)) {
			ops = append(ops, &s.read.op)
		}
	}
	conn.sortOldestFirst(ops)
	return ops
}

// sortOldestFirst puts an event before the read that carried it.
func (conn *Conn) sortOldestFirst(ops []*op) {
	slices.SortFunc(ops, func(a, b *op) int {
		return cmp.Or(cmp.Compare(conn.slots[a.slot].serial, conn.slots[b.slot].serial), cmp.Compare(b.kind, a.kind))
	})
}

func (o *op) isAt(conn *Conn, slot uint32) bool { return o.conn == conn && o.slot == slot }

var errStrayReply = errors.New("a reply to no request")

// Receive takes a reply, whose body it doesn't keep. Call Heard first. After an error, call Disconnected.
func (c *Client) Receive(conn *Conn, reply *wire.Reply) error {
	index, isAck := wire.SlotOf(reply.Tag)
	conn.hasReplied = conn.hasReplied || index < uint64(len(conn.slots))
	if conn.heardOnlyNews = index > pingSlot; !conn.heardOnlyNews {
		conn.repliedAt = c.now
	}
	switch {
	case conn.dropped:
	case reply.Tag == wire.TagNodesChanged:
		c.noteMapVersion(conn, reply.Position)
		c.takeReports(conn.node, reply.Body)
	case index == inquirySlot:
	case index == nearestSlot:
		c.receiveNearestPong(conn)
	case index == mapVersionSlot:
		c.receiveMapVersion(conn, reply)
	case index-firstChangesSlot < changesSlots:
		c.receiveMapChanges(conn, uint16(index-firstChangesSlot), reply)
	case index >= firstPathSlot && index-firstPathSlot < uint64(len(c.shards)):
		c.receiveWhoLeads(conn, shardmap.ShardID(index-firstPathSlot), reply)
	case reply.Tag == wire.TagPrimaries:
		for leadership := range wire.Leaderships(reply.Body) {
			c.learn(leadership)
		}
	case index == pingSlot && conn.pingedAt != 0:
		wasBackedUp := conn.node.isBackedUp(c.now)
		conn.pingedAt = 0
		conn.node.notePong()
		c.gotAnswer(conn)
		if wasBackedUp {
			c.probeShardsOf(conn.node)
		}
	case index >= uint64(len(conn.slots)):
		return errStrayReply
	case isAck && conn.slots[index].write != nil:
		c.receiveAck(conn, uint32(index), reply)
	case !isAck && conn.slots[index].read != nil:
		c.receiveAnswer(conn, uint32(index), reply)
		if conn.node.passedTrial && conn.owed == 0 { // a busy connection is seldom so when maintain looks
			c.returnToChannel(conn.node)
		}
	default:
		return errStrayReply
	}
	return nil
}

func (c *Client) receiveAnswer(conn *Conn, index uint32, reply *wire.Reply) {
	s, n := conn.slots[index], conn.node
	r, present := s.read, s.read.isAt(conn, index)
	r.replies++
	if conn.slots[index].read = nil; s.write == nil {
		conn.free = append(conn.free, index)
	}
	c.gotAnswer(conn)
	conn.answerTook = c.now - s.sentAt
	if conn.pingedAt == 0 && conn.owed > 0 && c.now-s.sentAt > backedUpAfter {
		c.ping(conn)
	}
	if s.mended == conn.mended() && (reply.Status == wire.OK || reply.Status == wire.Overloaded) {
		c.timeAnswer(n, c.now-max(s.sentAt, conn.connectedAt))
	}
	if reply.Status == wire.OK && reply.Role == wire.RolePrimary {
		reply.Primary = n.id
		c.notePrimaryAnswered(r, n, c.now-max(s.sentAt, conn.connectedAt))
	}
	c.noteCuts(n, r, reply)
	c.learnFrom(conn, r.shard, reply, s.sentAt)
	switch {
	case r.done:
	case present:
		c.handle(&r.op, reply, n, s.sentAt)
	case reply.Status == wire.OK: // a node that was given up on has answered after all
		c.deliver(&r.op, reply, n)
	}
}

func (c *Client) notePrimaryAnswered(r *read, n *node, roundTrip time.Duration) {
	s := &c.shards[r.shard]
	s.refusingSince, s.refusedAt = 0, 0
	// Reads that have left the node must count too, or a quiet client would take a far node for silent every time. But a
	// pause makes many of them late at once, so only one counts in each round trip.
	if !r.rerouted || c.now-roundTrip >= n.measuredAt {
		n.measure(c.now, roundTrip)
	}
}

func (c *Client) receiveAck(conn *Conn, index uint32, reply *wire.Reply) {
	s, n := conn.slots[index], conn.node
	w, present := s.write, s.write.isAt(conn, index)
	w.replies++
	if conn.slots[index].write = nil; s.read == nil {
		conn.free = append(conn.free, index)
	}
	conn.unacknowledged--
	conn.unacknowledgedBytes -= s.writeBytes
	if s.isLone {
		conn.loneWrites--
	}
	if s.isLone && s.mended == conn.mended() {
		n.replyTimes[writeOp].Add(max(c.now-max(s.sentAt, conn.connectedAt)-s.ackWithin, time.Microsecond))
	}
	if s.doubled {
		conn.doubled--
	}
	if conn.doubled == 0 {
		conn.doublings = 0
	}
	c.learnFrom(conn, w.shard, reply, s.sentAt)
	switch {
	case w.done:
	case present:
		c.handle(&w.op, reply, n, s.sentAt)
	case w.acceptsLateReply(reply):
		c.deliver(&w.op, reply, n)
	}
}
