package datagram

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Event is what a datagram means to a client. A reset carries Forgotten, Declined or Ahead.
type Event byte

// The events.
const (
	// Nothing needs no action.
	Nothing Event = iota
	// Opened says that the channel now takes writes.
	Opened
	// Received says that new bytes have come.
	Received
	// Forgotten says that the node has no such channel at this address. A new one is likely to work.
	Forgotten
	// Declined says that the node wants a connection instead: for this ticket, or for a request of this size.
	Declined
	// Ahead says that the client's time is over MaxAhead past the node's.
	Ahead
	// Challenged says that the node has answered the first hello, and that the second has left.
	Challenged
	// Malformed says that the client could not take a message.
	Malformed
	// Probing replaces Forgotten on an open channel, since anyone can send that reset. A probe has left, which asks the node for a sign of life.
	Probing
	// Confirmed says that a datagram without new bytes has come. Caller.Unconfirmed may have changed.
	Confirmed
)

// Caller is a client's end of a channel. It is not safe for concurrent use. Methods that may send take the wall time.
type Caller struct {
	stream
	in        inbox
	ticket    Ticket
	node      shardmap.NodeID
	cookie    cookie
	nodeShare share
	open      bool
	isProbing bool
	mended    uint8
}

// NewCaller returns a channel that Resend begins to open.
func NewCaller(ticket Ticket, node shardmap.NodeID, id ID, out Emitter) Caller {
	return Caller{stream: stream{id: id, out: out, window: WindowBytes}, ticket: ticket, node: node}
}

// Resend sends one datagram, which repeats the earliest that may have been lost and asks the node to do the same.
func (c *Caller) Resend(wallMs int64) {
	c.wallMs = wallMs
	switch {
	case c.open:
		if c.Unconfirmed() {
			c.rewind()
		}
		c.flush(flagResend|flagConfirm, true)
	case c.cookie == cookie{}:
		c.out.Emit(appendPrefix(make([]byte, 0, MaxBytes), kindHello, c.id)[:MaxBytes])
	default:
		c.sendPadded(kindHello, slices.Concat(c.cookie[:], c.ticket.key.PublicKey().Bytes(), c.ticket.Sealed))
	}
}

// Repair sends an open channel's last datagram again, and asks the node for its own. Unlike Resend, it narrows neither window
// unless bytes are really missing. A node that was only slow replies to it only if confirm is set.
func (c *Caller) Repair(wallMs int64, confirm bool) {
	c.wallMs = wallMs
	flags := flagRepair
	if confirm || c.sent < c.written() {
		flags |= flagConfirm
	}
	if c.droppedTo > c.received {
		flags |= flagResend
	}
	c.flush(flags, true)
}

// Mended counts the repairs that have made up for a loss. It wraps around.
func (c *Caller) Mended() uint8 { return c.mended }

// Write sends frames on an open channel, and doesn't keep them.
func (c *Caller) Write(frames []byte, wallMs int64) {
	c.wallMs = wallMs
	c.write(frames)
}

// Unconfirmed reports whether the node may lack some of what was written.
func (c *Caller) Unconfirmed() bool { return c.unconfirmed.len > 0 }

// HasRoomFor reports whether so many more bytes would leave at once. Those beyond the window wait in the caller.
func (c *Caller) HasRoomFor(bytes int) bool { return c.unconfirmed.len+bytes <= int(c.window) }

// IsProbing reports whether nothing authentic has come since the event Probing.
func (c *Caller) IsProbing() bool { return c.isProbing }

// Receive takes a datagram for which IDOf gave the channel's ID, and doesn't keep it. It passes each message that the datagram
// completes to take, which must not keep it either. After an error of take, the channel is to be closed.
func (c *Caller) Receive(packet []byte, wallMs int64, take func(message []byte) error) Event {
	c.wallMs = wallMs
	kind, body := packet[0], packet[prefixBytes:]
	switch {
	case kind == kindReset && len(body) > 0 && Event(body[0]) >= Forgotten && Event(body[0]) <= Ahead:
		return c.receiveReset(packet, Event(body[0]))
	case kind == kindCookie && len(body) == len(cookie{})+len(share{}):
		// A second cookie answers a repeated hello, unless its share shows that the node has restarted since the first.
		if c.open || c.nodeShare == share(body[len(cookie{}):]) {
			return Nothing
		}
		if c.cookie != (cookie{}) {
			return Forgotten
		}
		said := transcript{c.node, c.id, cookie(body), share(body[len(cookie{}):]), shareOf(c.ticket.key)}
		secret, ok := agree(c.ticket.Secret, c.ticket.key, said.nodeShare)
		if !ok {
			return Nothing
		}
		c.cookie, c.nodeShare, c.keys = said.cookie, said.nodeShare, clientKeys(secret, said)
		c.Resend(wallMs)
		return Challenged
	case c.cookie != cookie{}:
		return c.receiveRecord(packet, take)
	}
	return Nothing
}

// receiveReset believes an unsealed reset only if the node may lack the keys, and the channel has yet to open.
func (c *Caller) receiveReset(packet []byte, why Event) Event {
	if why == Forgotten && c.open {
		return c.probe()
	}
	const clearBytes = prefixBytes + 1
	isBelieved := false
	if len(packet) == clearBytes {
		isBelieved = why == Forgotten || why == Declined && !c.open
	} else if c.cookie != (cookie{}) {
		_, isBelieved = c.keys.open(packet, clearBytes, nil)
	}
	if !isBelieved {
		return Nothing
	}
	return why
}

func (c *Caller) probe() Event {
	if c.isProbing {
		return Nothing
	}
	c.isProbing = true
	c.flush(flagConfirm, true)
	return Probing
}

func (c *Caller) receiveRecord(packet []byte, take func(message []byte) error) Event {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	switch r, ok := c.keys.open(packet, prefixBytes, w.plain[:]); {
	case ok && !c.open:
		c.open = true
		return Opened
	case ok && packet[0] == kindData:
		c.isProbing = false
		answersRepair := r.flags&flagRepair != 0
		r.flags &^= flagRepair
		unordered := c.unorderedIn.strip(w.data[:0], &r)
		fresh := c.take(r)
		if answersRepair && (r.flags&flagMended != 0 || len(fresh)+len(unordered) > 0) {
			c.mended++
		}
		if len(fresh)+len(unordered) > 0 {
			if c.in.split(fresh, take) != nil || new(inbox).split(unordered, take) != nil {
				return Malformed
			}
			return Received
		}
		return Confirmed
	}
	return Nothing
}

// Close tells the node, once, that it may forget the channel.
func (c *Caller) Close() {
	if c.open {
		c.send(kindData, nil, record{flags: flagClose})
	}
}
