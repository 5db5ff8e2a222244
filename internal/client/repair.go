package client

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// Each datagram repeats what is unconfirmed, so a busy channel mends its own losses. One whose last request or reply was lost sends
// a repair: its last datagram again, which asks the node for its own. Repairs follow the node's measured reply times, whatever the
// caller's timeout, and the failure detector suspects a node only once they have gone unanswered.

// A needless repair takes a busy node's time, and a node that stalls gets one from every client. So repairs are scarce unless they mend losses.
const (
	// Each datagram with new bytes pays for 1/repairCost of a repair, and a channel saves for up to savedRepairs.
	repairCost, savedRepairs = 16, 4
	// A repair that has mended a loss earns quickRepairs more, which may leave a margin apart, without waiting for each other's replies.
	quickRepairs = 3
)

// repairState is a channel's.
type repairState struct {
	// repairAt is zero unless a repair is planned. repairs counts those since the last request or new bytes, and doublings those that
	// were followed by a full wait.
	repairAt           flow.Instant
	repairs, doublings uint8
	// debt is what repairs have cost beyond what replies have paid.
	debt uint8
	// earned is what is left of the repairs that losses had earned when Caller.Mended was creditedMended.
	earned, creditedMended uint8
	// overdueAt is when the reply to the last request of each opKind is overdue.
	overdueAt [2]flow.Instant
	// confirmedAt is when the node last said that it has every request, and repairedAt when the last repair left.
	confirmedAt, repairedAt flow.Instant
}

// unsentRequests describes the requests that a connection has been given in the present step.
type unsentRequests struct {
	has [2]bool
	// held is how long the node may hold the reply to the last of each opKind.
	held [2]time.Duration
}

func (u *unsentRequests) add(kind opKind, held time.Duration) { u.has[kind], u.held[kind] = true, held }

// expectReplies plans the repair of the requests that the channel has just sent.
func (ch *channel) expectReplies() {
	conn := ch.conn
	for kind, has := range conn.unsent.has {
		if has {
			ch.overdueAt[kind] = ch.client.now + conn.unsent.held[kind] + ch.client.overdueAfter(conn.node, opKind(kind))
			ch.repairs, ch.doublings = 0, 0
			ch.planRepair(min(ch.overdueAt[kind], cmp.Or(ch.repairAt, flow.Never)))
		}
	}
	conn.unsent = unsentRequests{}
}

func (ch *channel) planRepair(at flow.Instant) {
	s := &ch.client.channels
	ch.repairAt, s.due = at, min(s.due, at)
}

// replanRepair is called when a channel has brought new bytes.
func (ch *channel) replanRepair() {
	ch.creditMends()
	conn, at := ch.conn, flow.Never
	ch.repairAt, ch.repairs, ch.doublings, ch.debt = 0, 0, 0, max(ch.debt, 1)-1
	if conn.owed > 0 {
		at = ch.overdueAt[readOp]
	}
	if conn.loneWrites > 0 {
		at = min(at, ch.overdueAt[writeOp])
	}
	if at != flow.Never {
		ch.planRepair(max(at, ch.client.now+ch.replyTime().Margin()))
	}
}

// noteConfirmed takes a datagram without new bytes. If nothing is lost, the node is holding the replies.
func (ch *channel) noteConfirmed() {
	if ch.creditMends(); ch.repairs > 0 && !ch.Unconfirmed() {
		ch.confirmedAt, ch.repairs = ch.client.now, max(ch.repairs, quickRepairs)
		ch.planRepairIn(ch.replyTime().Overdue() << (max(ch.doublings, 1) - 1))
	}
}

// replyTime returns the longer of the node's own estimate and that of all nodes.
func (c *Client) replyTime(n *node, kind opKind) *flow.ReplyTime {
	own, common := &n.replyTimes[kind], &c.detector.answerTime
	if own.Overdue() < common.Overdue() {
		return common
	}
	return own
}

// lateAnswer is a node's last answer, if that was overdue though nothing was lost. The next requests are likely to meet the same queue.
// The estimates would learn of it only after each client had sent a repair and a ping with several requests, and doubled the node's packets.
type lateAnswer struct {
	took  time.Duration
	until flow.Instant
}

// timeAnswer takes one that has needed no repair.
func (c *Client) timeAnswer(n *node, took time.Duration) {
	const queueLasts = 8 // times its length, on a node with an eighth of its time to spare
	if n.lateAnswer = (lateAnswer{}); took > c.replyTime(n, readOp).Overdue() {
		queued := min(took, flow.MinSilence)
		n.lateAnswer = lateAnswer{queued, c.now + queueLasts*queued}
	}
	n.replyTimes[readOp].Add(took)
	c.detector.answerTime.Add(took)
}

// overdueAfter returns the time after which a request or its reply was probably lost.
func (c *Client) overdueAfter(n *node, kind opKind) time.Duration {
	estimate := c.replyTime(n, kind)
	if c.now < n.lateAnswer.until {
		return max(estimate.Overdue(), n.lateAnswer.took+estimate.Margin())
	}
	return estimate.Overdue()
}

func (ch *channel) replyTime() *flow.ReplyTime {
	return ch.client.replyTime(ch.conn.node, ch.awaitedKind())
}

func (ch *channel) awaitedKind() opKind {
	if ch.conn.owed > 0 {
		return readOp
	}
	return writeOp
}

func (ch *channel) repairIfDue() {
	if ch.repairAt == 0 {
		return
	}
	if ch.client.now < ch.repairAt {
		ch.planRepair(ch.repairAt)
		return
	}
	if ch.repairAt = 0; ch.conn.dropped || ch.dormant {
		return
	}
	// A ping mends what a repair would. Unless repairs have lately mended losses, the node is more likely behind, and is spared the next one.
	if at := ch.conn.pingLeftAt + 2*ch.client.overdueAfter(ch.conn.node, ch.awaitedKind()); ch.conn.pingedAt != 0 && ch.earned == 0 && ch.client.now < at {
		ch.planRepairIn(at - ch.client.now)
		return
	}
	if !ch.payForRepair() {
		return
	}
	ch.repairs++
	ch.repairedAt = ch.client.now
	ch.client.stats.Repairs++
	ch.Repair(ch.client.wallMs(), ch.repairs > 1)
	if ch.earned > 0 && ch.repairs < quickRepairs {
		ch.planRepairIn(ch.replyTime().Margin())
	} else {
		ch.planRepairIn(ch.replyTime().Overdue() << ch.doublings)
		ch.doublings++
	}
}

// creditMends follows each datagram from the node. A reply that is overdue itself earns nothing: the node has a queue, in which
// datagrams seem lost that are only late, and further repairs would lengthen it.
func (ch *channel) creditMends() {
	if mends := int(ch.Mended() - ch.creditedMended); mends > 0 && ch.client.now-ch.repairedAt <= ch.replyTime().Overdue() {
		ch.earned = uint8(min(int(ch.earned)+quickRepairs*mends, 2*quickRepairs))
	}
	ch.creditedMended = ch.Mended()
}

func (ch *channel) payForRepair() bool {
	switch {
	case ch.debt < savedRepairs*repairCost && (ch.repairs == 0 || ch.earned == 0):
		ch.debt += repairCost
	case ch.earned > 0:
		ch.earned--
	default:
		return false
	}
	return true
}

// mended changes whenever a repair makes up for a loss. A reply that needed one says nothing of the node's speed.
func (conn *Conn) mended() uint8 {
	if conn.channel == nil {
		return 0
	}
	return conn.channel.Mended()
}

// planRepairIn leaves longer gaps to channel.resend.
func (ch *channel) planRepairIn(gap time.Duration) {
	if ch.repairAt = 0; gap < resendAfter/2 {
		ch.planRepair(ch.client.now + gap)
	}
}

// repairsFailAfter is how long a read takes to be overdue, and its repair to go unanswered. A later ping would leave no time to ask another copy.
func (c *Client) repairsFailAfter(n *node) time.Duration {
	return c.overdueAfter(n, readOp) * 3 / 2
}

// confirmedAt returns when the node last answered a repair by saying that nothing was lost, or zero.
func (conn *Conn) confirmedAt() flow.Instant {
	if conn.channel == nil {
		return 0
	}
	return conn.channel.confirmedAt
}
