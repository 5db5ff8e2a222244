package client

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

const (
	// A channel that waits sends one datagram after resendAfter, and doubles that wait each time. Most losses are mended long
	// before, by repair.go.
	resendAfter, maxResendGap = 200 * time.Millisecond, 1600 * time.Millisecond
	// A channel that is opening does so after helloAfter, and gives way to TCP once it has sent firstHellos. If any channel
	// has opened before, a stall is far more likely than a firewall, and it sends maxHellos.
	helloAfter, firstHellos, maxHellos = 40 * time.Millisecond, 3, 5
	// TCP carries no wall time, so it may not replace a channel to a node that seems to have been frozen until frozenFor has
	// passed. That outlasts any lease which the node still counts on.
	frozenFor = time.Second
)

// channel carries a Conn for reads in datagrams. The shell never hears of such a Conn, and the rest of the client can't
// tell it from one that uses TCP.
type channel struct {
	datagram.Caller
	client *Client
	conn   *Conn
	id     datagram.ID
	// startedAt is when its first hello left.
	startedAt flow.Instant
	// resendAt is zero unless the channel is channels.waiting[place]. resends counts those since the node last sent bytes.
	resendAt flow.Instant
	place    int
	resends  uint8
	repairState
	// bulky says that its messages are large, so the channel gives way to TCP once it is idle.
	bulky bool
	// dormant is described in dormant.go. staysAwake keeps a channel from that while it is opening.
	dormant, staysAwake bool
	// probeDue has it send although a witness still reports its node.
	probeDue bool
	// counted says that it is among channels.trials.
	counted bool
	// lender, if set, has lent its buffer to the connection's frames.
	lender *wire.Requests
}

// channels is what a client's channels share.
type channels struct {
	ticket   datagram.Ticket
	ticketAt flow.Instant
	// ticketWallMs is the wall time at ticketAt.
	ticketWallMs int64
	byID         map[datagram.ID]*Conn
	// waiting are those that wait for a datagram. None of them is to send again before due.
	waiting []*channel
	due     flow.Instant
	// worked says that some channel has been heard since datagrams last proved blocked, and failed that one has not opened.
	worked, failed bool
	silence        commonSilence
	// unopened are the nodes that Connect has yet to try, and trials counts those that it is trying.
	unopened []*node
	trials   int
	// reply is the one that is being decoded. A local variable would be allocated.
	reply wire.Reply
}

// channelHistory is what a node's earlier channels have shown.
type channelHistory struct {
	// Before tcpUntil the client opens no channel to the node, and before frozenUntil no connection for reads at all.
	tcpUntil, frozenUntil flow.Instant
	// trial is described in connect.go. trialAt is the earliest moment for another, which is trialGap after the last failure.
	trial       *Conn
	trialAt     flow.Instant
	trialGap    time.Duration
	passedTrial bool
	// declinedTicket says that the node has declined to open a channel with the present ticket.
	declinedTicket bool
	// hadChannel says that one has opened. The node has left datagrams unanswered since missedSince, unless that is zero, and aliveAt
	// is the last moment at which other evidence shows it alive.
	hadChannel           bool
	missedSince, aliveAt flow.Instant
}

// SetTicket lets new connections for reads use datagrams, through Config.SendDatagram.
//
// Datagrams are dated from the earlier of the issuer's wall time and the client's, and then by the monotonic clock.
// So one fast clock gets none of them refused.
func (c *Client) SetTicket(ticket datagram.Ticket, wall time.Time) {
	s := &c.channels
	s.ticket, s.ticketAt, s.ticketWallMs = ticket.Adopt(), c.now, min(ticket.IssuedMs, wall.UnixMilli())
	if s.byID == nil {
		s.byID = map[datagram.ID]*Conn{}
	}
	c.forgetDeclinedTickets()
}

func (c *Client) wallMs() int64 {
	return c.channels.ticketWallMs + (c.now - c.channels.ticketAt).Milliseconds()
}

// runChannels does the part of the output that concerns channels, and leaves the rest to the shell. It returns when it is next due.
func (c *Client) runChannels() flow.Instant {
	if c.channels.byID == nil {
		return flow.Never
	}
	c.out.Close = slices.DeleteFunc(c.out.Close, c.closeChannel)
	c.out.Send = slices.DeleteFunc(c.out.Send, c.writeToChannel)
	c.connectMore()
	c.out.Dial = slices.DeleteFunc(c.out.Dial, c.openChannel)
	if len(c.channels.waiting) == 0 {
		return flow.Never
	}
	return c.channels.due
}

func (c *Client) openChannel(conn *Conn) bool {
	n := conn.node
	opens := conn == n.conns[readOp] && !conn.triedChannel && (c.prefersChannel(n) && conn.Relay == 0 || c.now < n.frozenUntil)
	if opens {
		c.startChannel(conn)
	}
	return opens
}

func (c *Client) startChannel(conn *Conn) {
	n := conn.node
	n.passedTrial = false
	const slots = uint64(len(c.nodeCache))
	id := datagram.ID(c.config.Rand.Uint64()/slots*slots + uint64(n.id)%slots)
	conn.channel = &channel{id: id, client: c, conn: conn, startedAt: c.now}
	conn.channel.Caller = datagram.NewCaller(c.channels.ticket, n.id, id, conn.channel)
	c.channels.byID[id] = conn
	if c.now < n.frozenUntil { // it sends nothing, and gives way to TCP when the time is up
		conn.channel.staysAwake, conn.channel.resends = true, maxHellos
		conn.channel.await(n.frozenUntil - c.now)
	} else {
		conn.channel.Resend(c.wallMs())
		conn.channel.awaitReply(helloAfter)
	}
}

// Emit implements datagram.Emitter.
func (ch *channel) Emit(packet []byte) {
	ch.client.stats.Datagrams++
	ch.client.config.SendDatagram(ch.conn, packet)
}

// awaitReply is await for a datagram that may merely be slow.
func (ch *channel) awaitReply(wait time.Duration) { ch.await(ch.client.stretch(ch.conn.node, wait)) }

// await has the channel send again after so long.
func (ch *channel) await(wait time.Duration) {
	s := &ch.client.channels
	if len(s.waiting) == 0 {
		s.due = flow.Never
	}
	if ch.resendAt == 0 {
		ch.place, s.waiting = len(s.waiting), append(s.waiting, ch)
	}
	ch.resendAt = ch.client.now + wait
	s.due = min(s.due, ch.resendAt, cmp.Or(ch.repairAt, flow.Never))
}

func (ch *channel) stopWaiting() {
	if ch.resendAt == 0 {
		return
	}
	s := &ch.client.channels
	last := len(s.waiting) - 1
	s.waiting[ch.place], s.waiting[last].place = s.waiting[last], ch.place
	s.waiting, ch.resendAt, ch.repairAt = slices.Delete(s.waiting, last, last+1), 0, 0
}

// frameLenders spares each channel a buffer of its own, which would be out of the processor's cache at each use.
var frameLenders = sync.Pool{New: func() any { return new(wire.Requests) }}

// borrowFrames is called before frames are added. A channel gives the buffer back at the end of the step.
func (conn *Conn) borrowFrames() {
	if ch := conn.channel; ch != nil && ch.lender == nil && conn.frames.Len() == 0 {
		ch.lender = frameLenders.Get().(*wire.Requests)
		conn.frames = *ch.lender
	}
}

func (c *Client) writeToChannel(conn *Conn) bool {
	ch := conn.channel
	if ch == nil || conn.dropped {
		return ch != nil
	}
	frames := c.TakeFrames(conn, wire.Requests{})
	ch.SetNearest(c.nearest.id)
	ch.Write(frames.Bytes(), c.wallMs())
	if ch.lender != nil {
		frames.Reset()
		*ch.lender = frames
		frameLenders.Put(ch.lender)
		ch.lender = nil
	}
	if ch.expectReplies(); ch.resendAt == 0 && ch.expectsDatagram() {
		ch.awaitReply(resendAfter)
	}
	return true
}

func (c *Client) closeChannel(conn *Conn) bool {
	if conn.channel != nil {
		conn.channel.Close()
		conn.channel.stopWaiting()
		delete(c.channels.byID, conn.channel.id)
	}
	return conn.channel != nil
}

// resendDue runs only in a Tick, before which the shell reads the socket. So a client that is late gives no channel up.
func (c *Client) resendDue() {
	s := &c.channels
	if c.now < s.due {
		return
	}
	s.due = flow.Never
	for i := len(s.waiting) - 1; i >= 0; i-- {
		ch := s.waiting[i]
		switch ch.repairIfDue(); {
		case ch.conn.dropped:
		case c.now < ch.resendAt:
			s.due = min(s.due, ch.resendAt)
		case ch.IsProbing():
			c.endForgotten(ch.conn)
		case ch.conn.connected && !ch.probeDue && c.willHearOfReturn(ch.conn.node):
			ch.await(max(c.maintainAt-c.now, 0) + c.maintenanceInterval()) // which spares a timer
		case ch.conn.connected || ch.dormant || ch.resends+1 < maxHellos && (ch.resends+1 < firstHellos || s.worked && !c.isCheapToDial(ch.conn)):
			ch.resend()
		case ch.conn != ch.conn.node.trial && !ch.staysAwake && c.presumesDead(ch.conn.node, ch.conn.heardAt):
			c.makeDormant(ch.conn)
			ch.resend()
		default:
			c.dialInstead(ch.conn)
		}
	}
}

// resend also has the shell look up the address of a dormant channel's node again, since that may return on another machine.
func (ch *channel) resend() {
	wait := helloAfter
	if ch.conn.connected {
		wait = resendAfter
	}
	if wait<<(ch.resends+1) <= maxResendGap {
		ch.resends++
	}
	if ch.probeDue = false; ch.dormant {
		ch.conn.Addr = netip.AddrPort{}
	}
	ch.awaitReply(wait << ch.resends)
	ch.Resend(ch.client.wallMs())
}

// dialInstead hands the shell a connection whose channel has not opened, and so has sent none of its requests. A trial just ends.
func (c *Client) dialInstead(conn *Conn) {
	c.wake(conn)
	conn.channel.stopWaiting()
	if c.noteOpening(conn, false); conn == conn.node.trial {
		c.endTrial(conn.node, false)
		return
	}
	c.closeChannel(conn)
	conn.channel, conn.triedChannel = nil, true
	c.giveRelay(conn)
	c.out.Dial = append(c.out.Dial, conn)
}

// ReceiveDatagram takes any datagram that has come to the client's socket, and doesn't keep it.
func (c *Client) ReceiveDatagram(packet []byte) { datagram.Unbundle(packet, c.receiveDatagram) }

func (c *Client) receiveDatagram(packet []byte) {
	conn := c.connOf(packet)
	if conn == nil {
		return
	}
	ch, n, heard, wasProbing := conn.channel, conn.node, false, conn.isProbing()
	event := ch.Receive(packet, c.wallMs(), func(message []byte) error {
		if !heard {
			heard = true
			c.Heard(conn)
		}
		return c.receiveMessage(conn, message)
	})
	if wasProbing && !ch.IsProbing() {
		c.cancelReplacement(conn)
	}
	switch event {
	case datagram.Nothing:
	case datagram.Confirmed:
		if ch.noteConfirmed(); conn.connected && !ch.expectsDatagram() {
			ch.restartWait()
		}
	case datagram.Challenged:
		c.timeNode(n.id, ch.startedAt)
		ch.staysAwake = true // its cookie would expire
		c.wake(conn)
		if ch.resends = 0; ch.resendAt != 0 {
			ch.awaitReply(helloAfter)
		}
	case datagram.Opened:
		c.noteOpening(conn, true)
		if ch.restartWait(); conn == n.trial {
			c.endTrial(n, true)
		} else {
			c.Connected(conn)
		}
	case datagram.Received:
		c.channels.noteHeard(c.now)
		if !heard {
			c.Heard(conn)
		}
		ch.replanRepair()
		if ch.restartWait(); ch.bulky && conn.owed+conn.unacknowledged == 0 {
			c.avoidChannels(n)
			c.endChannel(conn, "sends large answers")
		}
	case datagram.Malformed:
		c.endChannel(conn, "sent a malformed reply")
	case datagram.Probing:
		c.startReplacement(conn)
	case datagram.Forgotten:
		c.dialInstead(conn)
	case datagram.Declined:
		c.noteDeclined(conn)
	case datagram.Ahead:
		n.frozenUntil = c.now + frozenFor
		if conn == n.trial {
			c.dialInstead(conn)
			return
		}
		c.Disconnected(conn, api.Errorf(api.CodeUnavailable, "the clock of %s is over %v behind the client's", n.name, datagram.MaxAhead), false)
	}
}

// DatagramRefused takes the start of a datagram that a machine has sent back, because nothing listens on its port.
// Unless the client presumes the node dead, it dials it, which shows whether its process is gone.
func (c *Client) DatagramRefused(packet []byte) {
	switch conn := c.connOf(packet); {
	case conn == nil:
	case conn != conn.node.trial && c.presumesDead(conn.node, c.now):
		c.Disconnected(conn, api.Errorf(api.CodeUnavailable, "%s is not running: its machine has refused a datagram", conn.node.name), true)
	default:
		c.endChannel(conn, "takes no datagrams")
		conn.node.tcpUntil = 0 // another try costs only a round trip, and the node may be restarting
	}
}

func (c *Client) connOf(packet []byte) *Conn {
	id, ok := datagram.IDOf(packet)
	// An ID's last bits are those of its node, which mostly spares the map's cache misses.
	if n := *c.cacheSlot(shardmap.NodeID(id)); ok && n != nil {
		if conn := n.conns[readOp]; conn != nil && conn.channel != nil && conn.channel.id == id {
			return conn
		}
	}
	if conn := c.channels.byID[id]; ok && conn != nil && !conn.dropped {
		return conn
	}
	return nil
}

// expectsDatagram ignores the messages that have no reply. The next request repeats them, and so do the client's inquiries.
func (ch *channel) expectsDatagram() bool {
	return ch.conn.owed > 0 || ch.repairAt != 0 || ch.conn.unacknowledged > 0 && ch.Unconfirmed() || ch.IsProbing()
}

// restartWait is called when the node has sent something new.
func (ch *channel) restartWait() {
	if ch.resends = 0; ch.expectsDatagram() {
		ch.awaitReply(resendAfter)
	} else {
		ch.stopWaiting()
	}
}

func (c *Client) endChannel(conn *Conn, why string) {
	if conn.connected {
		c.Disconnected(conn, api.Errorf(api.CodeUnavailable, "%s %s", conn.node.name, why), false)
	} else {
		c.dialInstead(conn)
	}
}

func (c *Client) receiveMessage(conn *Conn, message []byte) (err error) {
	reply := &c.channels.reply
	conn.channel.bulky = conn.channel.bulky || len(message) > datagram.WindowBytes
	if *reply, err = wire.ParseReply(message); err == nil {
		err = c.Receive(conn, reply)
	}
	reply.Body = nil
	return err
}

func (c *Client) openChannels() (count int) {
	for _, conn := range c.channels.byID {
		if conn.connected && !conn.dropped {
			count++
		}
	}
	return count
}
