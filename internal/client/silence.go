package client

import (
	"cmp"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// The failure detector measures one thing: how long a node has sent nothing at all while it owed a prompt reply. So a
// busy node that is answering anything is alive. Each operation has its own patience with that silence.
//
// A node may hold a read or an acknowledgement for a good reason. So the client pings before it gives up on a node, which
// also keeps it from blaming the node for a pause of its own process.
const (
	// maxSilence is the patience of an operation that needs the primary. It gains nothing elsewhere before an election.
	maxSilence = flow.MaxHold
	// minPatience bounds the rate of pings for a call that has almost no time left.
	minPatience = 250 * time.Microsecond
	// A read waits unreportedFactor times as long for a primary whose silence no witness reports, and up to busyFactor times as long
	// for one that is known to be busy.
	unreportedFactor, busyFactor = 2, 4
	// A connection takes several round trips, and perhaps a TLS handshake.
	minDialSilence = 50 * time.Millisecond
	// A ping queues behind the writes that were sent before it. This allows for 40 Mbit/s.
	silencePerByte = 200 * time.Nanosecond
	// The link may be slower, so a write that has met silence gets twice the time in its next attempt, down to 40 kbit/s.
	maxDoublings = 10
	// backedUpAfter is more than a node takes for a ping while it is merely busy.
	backedUpAfter = 2 * maxSilence
	// TCP backs off for a long time after a cut, so a new connection finds a returning node sooner than a silent one does.
	reconnectAfter = time.Second + maxSilence
)

// detector schedules the looks at the nodes' silences.
type detector struct {
	// owed counts the reads and pings that have no reply, on all connections.
	owed                int
	readsDue, writesDue flow.Instant
	// heardAt is when bytes last came on any connection.
	heardAt flow.Instant
	// answerTime is that of all nodes together. It shows within a few checks that all are slow, where a fleet's client hears each one seldom.
	answerTime flow.ReplyTime
}

// due ignores readsDue while nothing is owed, so a client whose reads all come in time never wakes for them.
func (d *detector) due() flow.Instant {
	if d.owed == 0 {
		d.readsDue = flow.Never
	}
	return min(d.readsDue, d.writesDue)
}

// liveness is the failure detector's state for one node.
type liveness struct {
	// owedSince is when the node's present silence began. It is zero if the node owes no prompt reply.
	owedSince flow.Instant
	// leastPatience is the least among the operations that wait for it.
	leastPatience time.Duration
	// pingAt is when its acknowledgements are overdue, and ackWithin is the longest that it may hold one.
	pingAt    flow.Instant
	ackWithin time.Duration
	// roundTrip is smoothed, and had its last sample at measuredAt.
	roundTrip  time.Duration
	measuredAt flow.Instant
	// replyTimes is indexed by opKind. A write's leaves out the time for which the node may hold its acknowledgement.
	replyTimes [2]flow.ReplyTime
	lateAnswer lateAnswer
	// inquiredAt is when the client last asked a witness about it.
	inquiredAt flow.Instant
	report     report
	// silent is the error for operations that avoid it. It is nil unless some do, in this silence.
	silent *api.Error
}

var errSilent = errors.New("no reply")

func isSilence(err *api.Error) bool { return errors.Is(err.Cause, errSilent) }

func (c *Client) whyUnusable(n *node) *api.Error {
	if n.down != nil {
		return n.down
	}
	if n.silent == nil {
		n.silent = c.whySilent(n)
		c.stats.Silences++
	}
	return n.silent
}

// silence returns how long the node has been silent. Unless a witness has reported that, it is zero until a ping or a dial has
// gone unanswered too, and is at most four times as long as that has.
func (n *node) silence(now flow.Instant) time.Duration {
	if n.isReported() {
		return now - min(n.report.since, cmp.Or(n.owedSince, now))
	}
	if n.owedSince == 0 {
		return 0
	}
	silence, unanswered := now-n.owedSince, time.Duration(0)
	if n.silent != nil {
		return silence
	}
	for _, conn := range n.conns {
		if conn != nil && conn.pingedAt != 0 {
			unanswered = max(unanswered, now-conn.pingedAt-conn.sendTime())
		}
	}
	return min(silence, 4*unanswered)
}

// patience is how long an operation waits for a node that is silent.
//
// Unless a witness reports the silence, a primary is most likely just busy, and so are its peers. A read then leaves only after
// far longer, in case the client alone is cut off.
func (c *Client) patience(o *op, n *node) time.Duration {
	patience := o.self.patience(n)
	if n.isReported() || n.isDialing() || n.id != c.Primary(o.shard) || o.self.copies(c) == anySecondary {
		return patience
	}
	if patience >= maxSilence {
		return c.stretch(n, patience)
	}
	return max(patience, min(unreportedFactor*n.readPatience(), maxSilence))
}

// stretch lengthens a wait for a node whose replies are usually slow, so that it is pinged only once repairs have failed.
func (c *Client) stretch(n *node, wait time.Duration) time.Duration {
	return max(wait, min(2*c.repairsFailAfter(n), busyFactor*maxSilence))
}

// sendTime is how long the connection's writes may take to reach the node.
func (conn *Conn) sendTime() time.Duration {
	return time.Duration(conn.unacknowledgedBytes) * silencePerByte << conn.doublings
}

// readPatience is how long a read that another copy may answer waits for the node. A loaded node has a long round
// trip, which earns it more time: its peers are likely as busy, and more reads would slow them all.
func (n *node) readPatience() time.Duration {
	if conn := n.conns[readOp]; conn == nil || !conn.connected {
		return minDialSilence
	}
	return min(max(flow.MinSilence, 4*n.roundTrip), maxSilence)
}

// measure takes a sample of the round trip. One slow reply counts for little.
func (n *node) measure(now flow.Instant, sample time.Duration) {
	n.measuredAt = now
	n.roundTrip += (min(sample, max(flow.MinSilence, 4*n.roundTrip)) - n.roundTrip) / 8
}

func (n *node) count() (owed, unacknowledged int) {
	for _, conn := range n.conns {
		if conn != nil && !conn.isDormant() {
			owed, unacknowledged = owed+conn.owed, unacknowledged+conn.unacknowledged
		}
	}
	return owed, unacknowledged
}

// expectAnswer notes a read or a ping.
func (c *Client) expectAnswer(conn *Conn, patience time.Duration) {
	n := conn.node
	patience = max(patience, minPatience)
	if n.owedSince == 0 {
		n.owedSince, n.leastPatience = c.now, patience
	}
	conn.beginWait(c.now)
	conn.owed++
	conn.unsent.add(readOp, 0)
	c.detector.owed++
	n.leastPatience = min(n.leastPatience, patience)
	c.detector.readsDue = min(c.detector.readsDue, max(n.owedSince+n.leastPatience/2, c.now+patience/4))
}

// beginWait is called before an operation or ping is counted. A connection isn't silent while it has nothing to reply to.
func (conn *Conn) beginWait(now flow.Instant) {
	if conn.owed+conn.unacknowledged == 0 {
		if conn.connected && (!conn.hasReplied || now-conn.heardAt > reconnectAfter) {
			conn.unproven, conn.suspected = true, false
		}
		conn.heardAt, conn.repliedAt = now, now
	}
}

// isOverdue reports whether the connection should have brought a reply by now. One connection can die while the node's
// other one is busy, as when a firewall forgets it, and the node is then never silent.
func (conn *Conn) isOverdue(now flow.Instant) bool {
	return conn.owed+conn.unacknowledged > 0 && now-conn.progressAt() > conn.node.ackWithin+maxSilence
}

// isBackedUp reports whether the node is still replying to requests that are older than a ping which left long ago. A new
// request would wait as long, and keep the queue from ever draining. So the node gets none until it has reached the ping.
func (n *node) isBackedUp(now flow.Instant) bool {
	for _, conn := range n.conns {
		if conn != nil && conn.pingedAt != 0 && conn.heardAt > conn.pingLeftAt && now-conn.pingLeftAt > backedUpAfter+conn.sendTime() {
			return true
		}
	}
	return false
}

var errBackedUp = api.Errorf(api.CodeOverloaded, "a node is far behind with this client's requests")

// isDead reports whether the connection is to be replaced.
func (conn *Conn) isDead(now flow.Instant) bool {
	pingIsLate := conn.pingedAt != 0 && now-conn.pingLeftAt > maxSilence
	since := conn.heardAt
	if conn.node.path.isAtFault(now) {
		since = conn.progressAt()
	}
	// A replacement would open on a path that loses only large packets, and the stall would start anew. So the path is judged first.
	if conn.channel == nil && pingIsLate {
		since = max(since, conn.stalledSince())
	}
	return conn.connected && pingIsLate && now-since > reconnectAfter+conn.sendTime()
}

func (c *Client) gotAnswer(conn *Conn) {
	conn.owed--
	c.detector.owed--
	if owed, _ := conn.node.count(); owed == 0 {
		conn.node.owedSince = 0
	}
}

// expectAck notes a write, whose acknowledgement the node may hold for so long.
func (c *Client) expectAck(n *node, ackWithin time.Duration) {
	overdue := c.now + ackWithin + maxSilence/2
	if _, unacknowledged := n.count(); unacknowledged == 1 {
		n.pingAt, n.ackWithin = overdue, 0
	}
	n.pingAt, n.ackWithin = min(n.pingAt, overdue), max(n.ackWithin, ackWithin)
	c.detector.writesDue = min(c.detector.writesDue, n.pingAt)
}

func (n *node) isAvoided() bool { return n.silent != nil || n.down != nil || n.isReported() }

func (n *node) forgetFailure() {
	n.down, n.gone = nil, false
	n.silent, n.owedSince, n.report = nil, 0, report{}
}

// Heard reports that bytes have arrived on a connection, be they only part of a reply.
func (c *Client) Heard(conn *Conn) {
	if conn.dropped {
		return
	}
	n := conn.node
	if n.isUnreachable(c.now) {
		n.path.returnedAt = c.now
	}
	c.settleReplacement(conn)
	if conn.channel == nil {
		n.aliveAt = c.now
	} else {
		n.missedSince = 0
	}
	c.wake(n.conns[readOp])
	wasAvoided := n.isAvoided()
	n.forgetFailure()
	c.detector.heardAt, conn.unproven, conn.heardOnlyNews = c.now, false, false
	conn.heardAt, n.pingAt = c.now, c.now+n.ackWithin+maxSilence/2
	if owed, _ := n.count(); owed > 0 {
		n.owedSince = c.now
	}
	for _, conn := range n.conns {
		if conn != nil && conn.pingedAt != 0 {
			conn.pingedAt = c.now
		}
	}
	if wasAvoided {
		c.returnTo(n)
	}
}

// returnTo sends a node that is no longer avoided the operations that have been waiting elsewhere.
func (c *Client) returnTo(n *node) {
	c.renameSoon()
	c.returnReads(n)
	c.probeShardsOf(n)
	n.election.noteReturn()
}

// longStep is the part of any step that counts as silence, so that a client whose steps are all long still finds a dead node.
const longStep = 500 * time.Microsecond

// EndStep takes the time before Flush. The shell could report no reply during the step, so a long one is no node's silence.
func (c *Client) EndStep(now flow.Instant) {
	unheard := now - c.now - longStep
	if unheard <= 0 {
		return
	}
	c.now = now
	for _, n := range c.nodes {
		if n.owedSince == 0 || n.silent != nil {
			continue
		}
		n.owedSince += unheard
		for _, conn := range n.conns {
			conn.postponePing(unheard)
		}
	}
}

// returnReads sends back to a primary that has spoken again the reads that wait for a quorum in its place. Under load, a
// tail exchange can take far longer than the pause that caused it.
func (c *Client) returnReads(primary *node) {
	for _, n := range c.nodes {
		if n == primary || n.conns[readOp] == nil {
			continue
		}
		conn := n.conns[readOp]
		var returning []*op
		for o := range conn.quorumReads.all() {
			if c.Primary(o.shard) == primary.id && !o.hasTried(primary.id) {
				returning = append(returning, o)
			}
		}
		if len(returning) == 0 {
			continue
		}
		why := n.whyHolding()
		for _, o := range returning {
			if o.conn == conn { // ending an earlier one may have ended this one
				c.retry(o, why)
			}
		}
	}
}

func (n *node) whyHolding() *api.Error {
	return api.Errorf(api.CodeUnavailable, "%s is waiting for a majority of the copies", n.name)
}

// detectSilence pings the nodes that are late, and moves operations off those that are silent.
func (c *Client) detectSilence() {
	d := &c.detector
	if c.now < d.due() {
		return
	}
	d.readsDue, d.writesDue = flow.Never, flow.Never
	for i := 0; i < len(c.nodes); i++ { // the list may grow meanwhile
		n := c.nodes[i]
		owed, unacknowledged := n.count()
		if owed+unacknowledged == 0 && n.conns[readOp].isDormant() {
			continue
		}
		c.discardEndedReads(n.conns[readOp])
		readsLate := owed > 0 && c.now >= n.readsLateAt()
		writesLate := unacknowledged > 0 && c.now >= n.pingAt
		for _, conn := range n.conns {
			if conn != nil && conn.pingedAt == 0 && !conn.isDormant() && (readsLate && conn.owed > 0 || writesLate && conn.unacknowledged > 0 || conn.isOverdue(c.now)) {
				c.ping(conn)
			}
			c.suspectIfForgotten(conn)
		}
		c.watchPath(n)
		if readsLate {
			c.inquireAboutLateReads(n)
		}
		if n.owedSince != 0 {
			c.leaveIfSilent(n)
		}
		if n.isAvoided() && !n.conns[readOp].hasWaitingReads() { // its writes wait for news
			d.readsDue, d.writesDue = min(d.readsDue, c.now+maxSilence/2), min(d.writesDue, n.writesDue(c.now+maxSilence/2))
			continue
		}
		if n.owedSince != 0 {
			// Until the least patience ends the looks fall on its quarters, and after that they grow rarer.
			d.readsDue = min(d.readsDue, max(n.readsLateAt(), c.now+max(n.leastPatience, (c.now-n.owedSince)/2)/4))
		}
		d.writesDue = min(d.writesDue, n.writesDue(c.now+maxSilence/8))
	}
}

// readsLateAt returns when a node that owes answers is to be pinged. Nobody gains by an early ping for a check that has ended, so such
// reads count only after half of maxSilence. Otherwise each check that a slow node fails would take twice the packets, and keep it slow.
func (n *node) readsLateAt() flow.Instant {
	lateAt := n.owedSince + max(n.leastPatience, maxSilence)/2
	if conn := n.conns[readOp]; conn != nil {
		for _, oldest := range [...]*op{conn.quorumReads.head, conn.otherReads.head, conn.tiedReads.head} {
			if oldest != nil {
				lateAt = min(lateAt, max(n.owedSince, conn.slots[oldest.slot].sentAt, conn.confirmedAt())+n.leastPatience/2)
			}
		}
	}
	return lateAt
}

// writesDue returns when to look for the node's overdue acknowledgements.
func (n *node) writesDue(earliest flow.Instant) flow.Instant {
	if _, unacknowledged := n.count(); unacknowledged == 0 {
		return flow.Never
	}
	return max(n.pingAt, earliest)
}

// discardEndedReads takes the oldest reads off the list while no call waits for them.
func (c *Client) discardEndedReads(conn *Conn) {
	for conn != nil && conn.otherReads.head != nil {
		if !c.discard(conn.otherReads.head) {
			return
		}
	}
}

func (conn *Conn) hasWaitingReads() bool {
	return conn != nil && (conn.quorumReads.head != nil || conn.otherReads.head != nil)
}

func (c *Client) ping(conn *Conn) {
	var ping wire.Op
	ping.SetSlot(pingSlot)
	conn.pingedAt, conn.pingLeftAt = c.now, c.now
	c.expectAnswer(conn, conn.pingPatience())
	c.appendOp(conn, &ping)
}

// notePong spaces the pings to a node that is alive and holds reads, as through an election. A new read undoes that.
func (n *node) notePong() { n.leastPatience = min(2*n.leastPatience, maxSilence) }

// leaveIfSilent retries the operations whose patience with a node has run out.
func (c *Client) leaveIfSilent(n *node) {
	silence := n.silence(c.now)
	for kind := range n.conns {
		conn := n.conns[kind]
		switch {
		case conn == nil || conn.isDormant():
		case conn.isDead(c.now) && conn.channel != nil && c.presumesDead(n, conn.heardAt):
			c.makeDormant(conn)
		case conn.isDead(c.now) && c.payForReplacement(conn):
			n.predial = true
			c.noteFailure(conn)
			c.drop(conn, c.whyUnusable(n), false)
			c.dialReplacement(n, opKind(kind))
		case (silence >= n.leastPatience/2 || n.isReported()) && c.now >= conn.searchAt:
			ops, passedOver := conn.outOfPatience(silence)
			for _, o := range ops {
				if o.conn == conn && c.mayLeave(o, n, silence) {
					c.leave(o, n)
				} else {
					passedOver++
				}
			}
			conn.searchAt = c.now + pauseAfterSearch(passedOver)
			if silence >= maxSilence && passedOver > 0 { // only writes are left, which wait for news
				conn.searchAt = max(conn.searchAt, c.now+maxSilence/2)
			}
		}
	}
}

// outOfPatience lists the operations that may leave after such a silence, oldest first. It also says how many others it looked at.
func (conn *Conn) outOfPatience(silence time.Duration) (ops []*op, passedOver int) {
	if silence >= maxSilence {
		ops = conn.waitingOps()
		return ops, max(len(conn.slots)-len(conn.free)-len(ops), 0)
	}
	for _, reads := range [...]*opList{&conn.quorumReads, &conn.otherReads} {
		for o := range reads.all() {
			if silence >= o.self.patience(conn.node) {
				ops = append(ops, o)
			} else {
				passedOver++
			}
		}
	}
	conn.sortOldestFirst(ops)
	return ops, passedOver
}

// mayLeave reports whether an operation should stop waiting for a silent node. Before maxSilence it leaves only for
// another copy that seems well. A read that could still wait pays for that from the retry budget.
func (c *Client) mayLeave(o *op, n *node, silence time.Duration) bool {
	switch {
	case o.only != 0 || silence < c.patience(o, n):
		return false
	case !o.self.wanted():
		return true
	case silence >= maxSilence:
		return !c.staysWithPrimary(o, n)
	case c.choose(o, false) == nil:
		return false
	}
	r, isRead := o.self.(*read)
	return isRead && silence >= r.call.halfTimeout() || c.payForRetry(o)
}

func (c *Client) leave(o *op, n *node) {
	if w, ok := o.self.(*write); ok {
		w.inDoubt = true
	}
	c.retry(o, c.whyUnusable(n))
}
