package client

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// One client's timer can't tell a busy node from a dead one, and reads that leave a busy node make its peers busy too. So a client
// that misses a reply asks a witness, which is the node of another copy. The witness pings the suspect, and reports its silence to
// every client. Most clients therefore avoid a dead node before they have lost any time to it.

// reportedSilence is the least that a report counts for. Some client had waited before it asked, and so a check whose timeout is
// flow.MinSilence leaves at once.
const reportedSilence = flow.MinSilence / 2

// inquirySlot is no slot's index. A node of version 4 replies to an inquiry as to a ping.
const inquirySlot = pingSlot - 1

// report is a witness's word that a node is silent. Any bytes from that node end it.
type report struct {
	by    *node
	since flow.Instant
}

func (n *node) isReported() bool { return n.report.by != nil }

// awaitsWitness reports whether the node's process is gone, and a witness will tell when it is of use again.
func (n *node) awaitsWitness() bool { return n.gone && n.isReported() && !n.report.by.isAvoided() }

// mayWitness reports whether the node is worth asking about others. If it has only just returned from a stall, they are likely
// about to return too, and every client's questions would meet its backlog.
func (n *node) mayWitness(now flow.Instant) bool {
	return !n.isAvoided() && (n.path.returnedAt == 0 || now-n.path.returnedAt >= electionTime)
}

// witnessFor returns the node of a shard's copy that can be asked about a suspect, or nil.
func (c *Client) witnessFor(shard shardmap.ShardID, suspect *node) *node {
	for id := range c.secondaries(shard, 0) {
		if n := c.node(id); n != nil && n != suspect && !n.removed && n.mayWitness(c.now) {
			return n
		}
	}
	return nil
}

// inquireAboutLateReads asks about a node that owes answers, and asks again whenever its silence has doubled.
func (c *Client) inquireAboutLateReads(n *node) {
	conn := n.conns[readOp]
	if conn == nil || n.isAvoided() || c.now-n.inquiredAt < n.inquiredAt-n.owedSince {
		return
	}
	for o := range conn.otherReads.all() {
		if witness := c.witnessFor(o.shard, n); witness != nil {
			n.inquiredAt = c.now
			c.inquire(witness, n)
		}
		return
	}
}

func (c *Client) inquire(witness, suspect *node) {
	inquiry := wire.Op{Suspect: suspect.id}
	inquiry.SetSlot(inquirySlot)
	c.appendOp(c.connTo(witness, readOp), &inquiry)
}

// takeReports takes the list of all nodes that a witness finds silent.
func (c *Client) takeReports(witness *node, body []byte) {
	listed := map[*node]bool{}
	for s := range wire.Silences(body) {
		if _, member := c.view.Node(s.Node); member && s.Node != witness.id {
			n := c.node(s.Node)
			listed[n] = true
			c.takeReport(witness, n, s.For)
		}
	}
	for _, n := range c.nodes {
		if n.report.by == witness && !listed[n] {
			if n.report = (report{}); !n.isAvoided() {
				c.returnTo(n)
			} else {
				c.seekReturn(n)
			}
		}
	}
}

// takeReport pings the reported node, since the witness may be the one that is cut off, or the node may only have paused.
func (c *Client) takeReport(witness, n *node, silence time.Duration) {
	if n.isReported() {
		return
	}
	n.report = report{witness, c.now - max(silence, reportedSilence)}
	c.pingConnections(n)
	if c.followSuccessors(n); n.owesLateAnswer(c.now) {
		c.leaveIfSilent(n)
	}
}

// owesLateAnswer tells a node that may be silent from one whose answer is about to come. News may travel with one answer of a check,
// just ahead of another.
func (n *node) owesLateAnswer(now flow.Instant) bool {
	return n.owedSince != 0 && now-n.owedSince >= 2*n.roundTrip
}
