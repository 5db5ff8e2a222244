package sim

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// These are as in Linux's TCP, and in package transport.
const (
	retransmitAfter    = 200 * time.Millisecond
	retransmitSYNAfter = time.Second
	dialTimeout        = 3 * time.Second
	directDialTimeout  = 500 * time.Millisecond
)

// connection is a TCP connection between a client and a node.
type connection struct {
	caller *caller
	core   *client.Conn
	// node is nil until the dial has reached a process.
	node             *process
	toNode, toCaller pipe
	// answered says that a SYN got through, and open that the client was told of the connection.
	answered, open bool
	// closed says that the client's end is gone, and broken that the node's is.
	closed, broken bool
	// reads counts the packets with data that the client has taken.
	reads int
	requestQueue
}

// requestQueue is the node's end of a connection or a channel.
type requestQueue struct {
	session *requests.Session
	// requests wait in the node's socket, and reached it no earlier than notBefore. listed says that the loop knows of them.
	requests  [][]byte
	notBefore time.Duration
	listed    bool
}

// pipe is one direction of a connection. It delivers in order, so loss and cuts only delay it.
type pipe struct {
	c    *cluster
	link link
	// detour, if set, has the two links through a relay, which replace link.
	detour []link
	// lastAt is when its newest packet arrives, unless the link is cut.
	lastAt time.Duration
	// stuck wait for a retransmission to get through.
	stuck []segment
}

// segment is a packet of a pipe.
type segment struct {
	size   int
	arrive func()
}

// send is for a packet without data.
func (p *pipe) send(wait time.Duration, arrive func()) { p.sendData(wait, 0, arrive) }

func (p *pipe) sendData(wait time.Duration, size int, arrive func()) {
	c, n := p.c, &p.c.network
	wait += c.about(c.latency) + n.delays[p.link]
	if n.loss > 0 && c.chance(n.loss) {
		wait += retransmitAfter
	}
	if n.late > 0 && c.chance(n.late) {
		wait += c.between(0, n.maxDelay)
		n.lateUntil = max(n.lateUntil, c.now+wait)
	}
	p.lastAt = max(p.lastAt, c.now+wait)
	c.after(p.lastAt-c.now, func() {
		if p.stuck = append(p.stuck, segment{size, arrive}); len(p.stuck) == 1 {
			p.deliver(retransmitAfter)
		}
	})
}

func (p *pipe) drops(size int) bool {
	n := &p.c.network
	drops := func(l link) bool { return n.cuts[l] > 0 || n.dropsSegment != nil && n.dropsSegment(l, size) }
	return p.detour == nil && drops(p.link) || slices.ContainsFunc(p.detour, drops)
}

func (k *connection) drops(size int) bool { return k.toNode.drops(size) || k.toCaller.drops(size) }

func (k *connection) meetsFirewall() bool {
	refuses := k.caller.c.network.refusesDial
	return refuses != nil && k.toNode.detour == nil && refuses(k.toNode.link)
}

func (p *pipe) deliver(backoff time.Duration) {
	if slices.ContainsFunc(p.stuck, func(s segment) bool { return p.drops(s.size) }) {
		p.c.after(backoff, func() { p.deliver(2 * backoff) })
		return
	}
	stuck := p.stuck
	p.stuck = nil
	for _, s := range stuck {
		s.arrive()
	}
}

func (l *caller) newConnection(core *client.Conn) *connection {
	return &connection{caller: l, core: core, toNode: pipe{c: l.c, link: link{l.id, core.Node}}, toCaller: pipe{c: l.c, link: link{core.Node, l.id}}}
}

func (l *caller) dial(core *client.Conn) {
	c, k := l.c, l.newConnection(core)
	core.Shell = k
	l.dials++
	c.logf("%v dials n%d", l, core.Node)
	// A relay is only a path here, and its process's later faults don't affect the connection.
	var directFor time.Duration
	if via := core.Relay; via != 0 && (k.drops(wire.PaddingBytes) || k.meetsFirewall()) && c.network.route(via) != nil {
		directFor = core.RelayAfter
		k.toNode.detour, k.toCaller.detour = []link{{l.id, via}, {via, core.Node}}, []link{{core.Node, via}, {via, l.id}}
	}
	c.after(directFor+c.about(2*c.latency), k.knock)
	c.after(retransmitSYNAfter, k.knock)
	c.after(wire.ConnectTimeout, func() {
		if k.node == nil {
			k.disconnect("the dial timed out", false)
		}
	})
	c.after(dialTimeout, func() {
		if !k.open {
			k.disconnect("the dial timed out", false)
		}
	})
}

// knock is the arrival of a SYN. A paused process's kernel accepts it, but the handshake then waits for the process.
func (k *connection) knock() {
	c := k.caller.c
	if k.answered {
		return
	}
	p := c.network.route(k.core.Node)
	switch {
	case k.drops(0) || p == nil && c.node(k.core.Node).off:
	case p == nil || k.meetsFirewall():
		k.answered = true
		k.toCaller.send(0, func() { k.disconnect("connection refused", true) })
	default:
		k.answered, k.node = true, p
		p.connections = append(p.connections, k)
		p.perform(func() {
			k.session = p.newSession(k)
			k.toCaller.send(0, func() {
				k.open = true
				k.caller.step(func() { k.caller.core.Connected(k.core) })
			})
		})
	}
}

func (k *connection) disconnect(why string, refused bool) {
	if k.closed {
		return
	}
	k.caller.step(func() {
		k.caller.c.logf("%v has lost a connection to n%d: %s", k.caller, k.core.Node, why)
		k.caller.core.Disconnected(k.core, api.Errorf(api.CodeUnavailable, "n%d: %s", k.core.Node, why), refused)
	})
}

// endIfForgotten ends a connection that stays silent while its node completes a new, padded handshake.
func (k *connection) endIfForgotten() {
	l, c, reads := k.caller, k.caller.c, k.reads
	probe := l.newConnection(k.core)
	handshake := 2 * (2*c.latency + c.network.delays[probe.toNode.link] + c.network.delays[probe.toCaller.link])
	c.after(handshake, func() {
		p := c.network.route(k.core.Node)
		if p == nil || p.paused || handshake > directDialTimeout || probe.drops(wire.PaddingBytes) || probe.meetsFirewall() {
			return
		}
		c.after(max(handshake, flow.MinSilence), func() {
			l.step(func() {
				if k.reads == reads && !k.closed {
					c.logf("%v takes a connection to n%d for forgotten", l, k.core.Node)
					l.core.Forgotten(k.core, api.Errorf(api.CodeUnavailable, "n%d: the connection was forgotten", k.core.Node))
				}
			})
		})
	})
}

// write sends the client's frames as one packet. What was written still arrives after the client has closed the connection.
func (k *connection) write(frames []byte) {
	k.caller.packets++
	if c := k.caller.c; c.trace != nil {
		c.logf("%v -> n%d%s", k.caller, k.core.Node, describeRequests(messages(frames)))
	}
	k.toNode.sendData(0, len(frames), func() {
		if k.broken {
			k.sendReset()
			return
		}
		k.node.packets++
		k.requests = slices.AppendSeq(k.requests, messages(frames))
		k.node.requestsArrived(&k.requestQueue)
	})
}

// close is the client's.
func (k *connection) close() {
	k.caller.c.logf("%v closes a connection to n%d", k.caller, k.core.Node)
	k.closed = true
	k.toNode.send(0, k.forget)
}

func (k *connection) forget() {
	if p := k.node; p != nil {
		p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == k })
		p.endSession(&k.requestQueue)
	}
}

// reset ends the node's side, and loses the requests that it hasn't read.
func (k *connection) reset() {
	k.broken, k.requests = true, nil
	k.forget()
	k.sendReset()
}

func (k *connection) sendReset() {
	switch {
	case k.closed:
	case !k.node.off:
		k.toCaller.send(0, func() { k.disconnect("connection reset", false) })
	case !k.open: // the handshake is sent again until the machine is back
		k.caller.c.after(retransmitAfter, k.sendReset)
	}
}

// Unsent implements requests.Conn. The simulated socket's buffer is full as soon as a packet is stuck.
func (k *connection) Unsent() int { return len(k.toCaller.stuck) }

// Send implements requests.Conn. The packet leaves once the node's loop has got that far.
func (k *connection) Send(frames []byte) {
	if k.broken {
		return
	}
	l, frames := k.caller, bytes.Clone(frames)
	l.packets++
	k.node.packets++
	k.toCaller.sendData(k.node.spent, len(frames), func() { l.step(func() { k.receive(frames) }) })
}

func (k *connection) receive(frames []byte) {
	l := k.caller
	k.reads++
	l.core.Heard(k.core)
	for reply := range l.c.replies(frames) {
		if l.c.trace != nil {
			slot, isAck := wire.SlotOf(reply.Tag)
			l.c.logf("%v <- n%d [slot %d, ack %t: %v as %v, primary n%d, epoch %d, %q]", l, k.core.Node, slot, isAck, reply.Status, reply.Role, reply.Primary, reply.Epoch, reply.Body)
		}
		if err := l.core.Receive(k.core, &reply); err != nil {
			l.c.fail("crash", "%v can't take a reply from n%d: %v", l, k.core.Node, err)
		}
	}
}

// operations yields those of a client's messages.
func operations(messages iter.Seq[[]byte]) iter.Seq[*wire.Op] {
	return func(yield func(*wire.Op) bool) {
		var (
			request wire.Request
			op      wire.Op
		)
		for message := range messages {
			for err := request.Open(message); err == nil && request.More() && request.Next(&op) == nil; {
				if !yield(&op) {
					return
				}
			}
		}
	}
}

func describeRequests(messages iter.Seq[[]byte]) (text string) {
	for op := range operations(messages) {
		text += fmt.Sprintf(" [slot %d, %v: asks %t in mode %d, writes %t]", op.AnswerTag>>1, op.Shard, op.Asks, op.Mode, op.Writes())
	}
	return text
}
