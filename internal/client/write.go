package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// write is the operation that logs one command in one shard. All that a call has for a shard is in one write, in the
// call's order. A shard logs a command whole, so that order holds through any retry, and writes need no order among themselves.
type write struct {
	op
	command []byte
	members []member // one for each outcome that the command yields
	// The calls of members[:endedMembers] have ended.
	endedMembers int
	// inDoubt says that some attempt got no reply, or Unknown, and so may take effect.
	inDoubt bool
	// sentAfter is a position of the shard's log that precedes every attempt which may take effect.
	sentAfter uint64

	// doublings counts the attempts that have met silence. Each doubles the time that the next is given to reach its node.
	doublings uint8

	// gathered says that the gatherer made it, and may use it again.
	gathered bool
	// ofStream says that a stream's consumer has gathered it.
	ofStream bool
	// small says that it may share a connection with reads.
	small bool
	// These are as in wire.Op.
	urgent, lone bool
	ackWithin    time.Duration

	// fromCheck marks the event of a check that saves after. While the check lasts, it travels inside the check's query. A later
	// attempt builds the same command from eventQuery and salt.
	fromCheck  bool
	salt       uint64
	eventQuery []byte
	save       *eventSave
	entity     schema.EntityID
	// wasAsked says that a query has brought its update to a copy, which may keep that as a hint and have it saved.
	wasAsked bool
	// carrier, until the check ends, is the read of that query. parked says that the write waits for that read's next attempt, or for
	// the check's next plan.
	carrier *read
	parked  bool
	// verdict is that of the last copy which answered the query.
	verdict codec.Verdict
	// wasHeldBack says that the client has held its check back, so it starts in an outbox. It waits there in a lane, as postedBytes.
	wasHeldBack bool
	lane        laneID
	postedBytes int
	// isOfFlood says that the client has held its check back in a flood.
	isOfFlood bool
	// isOfHotKey says that its key is hot, and that the client is cutting such checks as a bot's.
	isOfHotKey bool
	// eventWindow, if set, counts its present attempt. yields is as in wire.Op.
	eventWindow *flow.EventWindow
	yields      bool
	// parts are the updates that it has merged, each of which has isMerged set meanwhile, and wasMerged from then on. See merge.go.
	parts               []*write
	isMerged, wasMerged bool
	// watch lasts until isSettled, which says that its shard has given a final outcome. See heldkeys.go.
	watch     watch
	isSettled bool
	// saveBytes is the part of its charge that is for the eventSave.
	saveBytes int
	// along is the query of a check that saves first. Its answer follows the outcomes.
	along *codec.Query
	check *Check

	// window, if set, counts windowBytes of it as in flight.
	window      *flow.Window
	windowBytes int
}

// member points at one update of a call.
type member struct {
	call  *Write
	index int
}

func (m member) waiting() bool { return m.call.waiting() }

func shardOf(number int) shardmap.ShardID { return shardmap.ShardID(number) }

func (w *write) init(shard int, only shardmap.NodeID) {
	w.self, w.kind, w.shard, w.only = w, writeOp, shardOf(shard), only
}

// newSalt lets a shard tell a write's own retry from a caller's. A client counts on from a random start.
func (c *Client) newSalt() uint64 {
	c.gatherer.salts++
	return codec.SaltNumber(c.gatherer.salts, c.view.Rules)
}

// mayBeSaved reports whether an earlier try, a tail or a hint may have saved the write's updates.
func (w *write) mayBeSaved() bool { return w.inDoubt || w.wasAsked }

// noteTry keeps sentAfter ahead of the first try that may take effect.
func (w *write) noteTry(c *Client) {
	if !w.mayBeSaved() {
		w.sentAfter = c.shards[w.shard].position
	}
}

// wanted skips the members that it has passed before, since a write in an outage is asked at every probe.
func (w *write) wanted() bool {
	for w.endedMembers < len(w.members) && !w.members[w.endedMembers].waiting() {
		w.endedMembers++
	}
	return w.endedMembers < len(w.members) || w.parts != nil
}

func (w *write) copies(*Client) copies        { return primaryToWrite }
func (w *write) patience(*node) time.Duration { return maxSilence }

// describe sets the fields of an operation that concern the write, apart from its command.
func (w *write) describe(encoded *wire.Op) {
	encoded.Urgent = w.urgent
	encoded.Lone = w.lone
	encoded.AckWithin = w.ackWithin
	encoded.FromCheck = w.fromCheck
	encoded.Retry = w.backoff > 0
}

func (w *write) sendTo(c *Client, n *node) {
	switch {
	case !w.fromCheck:
		w.transmit(c, n)
	case w.maySendAlone(c):
		c.sendEvent(n, w)
	}
}

// transmit adds the write to a request.
func (w *write) transmit(c *Client, n *node) {
	if len(w.command) == 0 {
		w.command = codec.ParseQuery(w.eventQuery).AppendCommand(nil, w.salt)
	}
	if w.mayBeSaved() {
		codec.MarkResent(w.command)
	}
	encoded := wire.Op{Shard: w.shard, Command: w.command}
	if w.describe(&encoded); w.fromCheck {
		w.yields = w.mayYield(n)
		encoded.Yields, encoded.AckWithin = w.yields, min(w.ackWithin, flow.NodeDeadline) // others may wait for its room
		c.send(c.eventConn(n), nil, w, &encoded)
		return
	}
	if w.along != nil && w.check.waiting() {
		encoded.Asks, encoded.Query = true, w.along.Data
	}
	lane := writeOp
	if w.along != nil || (w.small || w.sparesDial(n) && flow.IsFleet(len(c.view.Nodes))) && c.takesSmallWrite(n) {
		lane = readOp
	}
	c.send(c.connTo(n, lane), nil, w, &encoded)
}

// sparesDial reports whether a batch that isn't small may use a channel all the same. After a stall, each of a fleet's consumer's queues is
// large for a moment, and it would otherwise dial every node just when all are busiest.
func (w *write) sparesDial(n *node) bool {
	conn := n.conns[readOp]
	return (w.gathered || w.ofStream) && len(w.command) <= flow.FullBytes/2 && n.conns[writeOp] == nil && conn != nil && conn.channel != nil
}

// takesSmallWrite reports whether a node's connection for reads takes another small write. Those add up while a node is stalled,
// and the reads behind them would wait. A channel is opened for one, which spares a handshake.
func (c *Client) takesSmallWrite(n *node) bool {
	if conn := n.conns[readOp]; conn != nil {
		return conn.unacknowledgedBytes < flow.FullBytes
	}
	return c.prefersChannel(n)
}

// maySendAlone reports whether the event of a check may be sent apart from its query. If not, it has been dealt with.
func (w *write) maySendAlone(c *Client) bool {
	rejected := w.members[0].call.rejected
	if rejected != nil { // an event that was too early might be saved by now
		c.fail(&w.op, rejected.Err)
	}
	return rejected == nil
}

// acceptsLateReply reports whether a reply from a node that was given up on still settles the write, which spares a
// false alarm the wait for a second reply. Pushback rewrites a write, so with any of that the outcomes might not match its
// members. And a duplicate may be the work of a later attempt, which overtook this one.
func (w *write) acceptsLateReply(reply *wire.Reply) bool {
	outcomes := reply.Body[:min(len(reply.Body), len(w.members))]
	return reply.Status == wire.OK && w.backoff == 0 && !slices.ContainsFunc(outcomes, mustResend) && !slices.Contains(outcomes, byte(codec.Duplicate)) &&
		reply.ForgottenUpTo == 0
}

func mustResend(outcome byte) bool {
	return codec.Outcome(outcome) == codec.Overloaded || codec.Outcome(outcome) == codec.Unavailable
}

func (w *write) failed(c *Client, reason *api.Error) {
	if w.parts != nil {
		w.failParts(c, reason)
	}
	for _, m := range w.members {
		w.settle(c, m, codec.Unavailable, reason)
	}
}

func (w *write) settle(c *Client, m member, outcome codec.Outcome, reason *api.Error) {
	if !m.waiting() {
		return
	}
	m.call.reusable = m.call.reusable && outcome.OK() && w.wentStraight()
	u := &m.call.updates[m.index]
	if outcome == codec.Duplicate && u.inDoubt && (!m.call.ofCheck || m.call.wasMerged) {
		outcome = codec.Unattributed // a try under an earlier schema may have saved it, and the shard knows a retry only by its batch
	}
	u.write, u.outcome, u.err = nil, outcome, reason
	u.inDoubt = u.inDoubt || w.inDoubt
	m.call.stale = m.call.stale || outcome == codec.WrongSchema
	if w.isSettled = !outcome.Retryable(); w.isSettled {
		c.unwatchUpdate(w, false)
	}
	m.call.unsettled--
	m.call.endIfSettled(c)
}

func (w *write) served(c *Client, reply *wire.Reply, from *node) {
	if w.parts != nil {
		w.serveParts(c, reply, from)
		return
	}
	if reply.RefusingWrites && w.check != nil && (reply.Status == wire.Overloaded || slices.ContainsFunc(w.outcomesIn(reply), mustResend)) {
		// The shard won't take the event for a while. A check's caller can't wait for memory or disk space, as Record's may.
		w.refusal = codec.Overloaded.Err()
		if reply.Status == wire.Overloaded {
			w.refusal = from.refusal(reply)
		}
		c.abort(&w.check.call, w.refusal)
	}
	// An outage's whole backlog may have an old schema, and must not pass the window a few at a time.
	if cameAlone := len(w.command) > 0 || w.wasMerged; w.fromCheck && cameAlone && (reply.Status == wire.OK || reply.Status == wire.WrongSchema) {
		c.noteEventServed(from, w, reply.Congested)
	}
	switch congested := reply.Congested && reply.Status == wire.Overloaded; {
	case congested && w.fromCheck:
		c.stats.PushedBack += uint64(len(w.members))
		c.noteEventRefused(from, w, from.refusal(reply))
	case congested:
		c.stats.PushedBack += uint64(len(w.members))
		c.throttle(from, w, from.refusal(reply))
	case reply.Status == wire.Overloaded:
		w.pushBack(c, from.refusal(reply))
	case w.carrier != nil && (reply.Status == wire.WrongSchema || slices.Contains(w.outcomesIn(reply), byte(codec.WrongSchema))):
		w.parked = true
	case reply.Status == wire.WrongSchema:
		c.retire(&w.op)
		for _, m := range w.members {
			w.settle(c, m, codec.WrongSchema, nil)
		}
	case reply.Status != wire.OK:
		c.fail(&w.op, from.refusal(reply))
	case len(reply.Body) < len(w.members), len(reply.Body) > len(w.members) && w.along == nil:
		w.inDoubt = true
		c.fail(&w.op, from.malformedReply())
	default:
		w.takeAnswer(c, reply, from)
		w.applied(c, w.attribute(c, reply))
	}
}

// stampsDiffer is more than the clocks of two primaries may disagree by.
const stampsDiffer = 3 * time.Second

// attribute changes Unattributed to Duplicate if the shard would have remembered an earlier attempt of the write.
func (w *write) attribute(c *Client, reply *wire.Reply) []byte {
	outcomes := w.outcomesIn(reply)
	if reply.ForgottenUpTo == 0 {
		return outcomes
	}
	// Each of the write's calls began before its first attempt.
	isRecent := len(reply.Body) == len(outcomes) && c.now-w.members[0].call.Began+stampsDiffer < time.Duration(reply.StalenessMs)*time.Millisecond
	isOfOtherLog := c.forkedAt != 0 && w.members[0].call.Began <= c.forkedAt
	if !isRecent && (isOfOtherLog || w.sentAfter < reply.ForgottenUpTo) {
		return outcomes
	}
	outcomes = slices.Clone(outcomes)
	for i, outcome := range outcomes {
		if codec.Outcome(outcome) == codec.Unattributed {
			outcomes[i] = byte(codec.Duplicate)
		}
	}
	return outcomes
}

func (w *write) outcomesIn(reply *wire.Reply) []byte {
	if reply.Status != wire.OK {
		return nil
	}
	return reply.Body[:min(len(reply.Body), len(w.members))]
}

// takeAnswer keeps an answer only if no update that it should include may yet be sent again.
func (w *write) takeAnswer(c *Client, reply *wire.Reply, from *node) {
	undecided := func(outcome byte) bool { return codec.Outcome(outcome).Retryable() }
	answer := reply.Body[len(w.members):]
	if len(answer) == 0 || !w.check.waiting() || slices.ContainsFunc(w.outcomesIn(reply), undecided) {
		return
	}
	// A successor that is not serving yet answers as one of a quorum, with a flag. A read waits for it instead.
	if reply.Role == wire.RolePrimary {
		served := *reply
		if w.along.Use == codec.UnsentEvent && w.along.Update >= 0 { // it counts the events ahead of its own, and no position lies between those
			served.Position = 0
		}
		w.check.decode(c, w.along, answer, &served, from)
	}
}

func (w *write) applied(c *Client, outcomes []byte) {
	if w.window != nil {
		w.window.Served(c.now, w.windowBytes)
	}
	first := slices.IndexFunc(outcomes, mustResend)
	if first < 0 {
		w.prefetchCalls()
		c.retire(&w.op)
		for i, m := range w.members {
			w.settle(c, m, codec.Outcome(outcomes[i]), nil)
		}
		c.gatherer.recycle(w)
		return
	}
	if codec.KindOf(w.command) == codec.KindLive {
		// A node pushes back all of one entity's updates or none, so the order among the rest is kept.
		var rest []member
		w.command = codec.Filter(nil, w.command, func(i int) bool {
			m := w.members[i]
			if mustResend(outcomes[i]) && m.waiting() {
				rest = append(rest, m)
				return true
			}
			w.settle(c, m, codec.Outcome(outcomes[i]), nil)
			return false
		})
		w.members, w.endedMembers = rest, 0
		c.charge(&w.op, len(w.command)+len(rest)*bytesPerUpdate+w.saveBytes-w.bytes)
	}
	w.pushBack(c, codec.Outcome(outcomes[first]).Err())
}

// pushBack is for a refusal that sending less to the node would not help: a hot entity, or want of memory or disk space.
func (w *write) pushBack(c *Client, reason *api.Error) {
	c.stats.PushedBack += uint64(len(w.members))
	w.leaveWindow()
	w.small = false
	c.backOff(&w.op, reason)
}
