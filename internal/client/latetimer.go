package client

import (
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// timerSlack is how late a timer may be in a process that is running. That much of any delay counts as silence, so a client
// whose timers are all late still finds a dead node.
const timerSlack = 2 * time.Millisecond

// discountOwnPause takes the time by which a Tick is overdue out of every silence. The client could hear nothing meanwhile,
// and if its whole machine stalled, the nodes there could say nothing.
func (c *Client) discountOwnPause(now flow.Instant) {
	dueAt := max(c.flushed.TickAt, c.now)
	if now-timerSlack <= dueAt {
		return
	}
	pause := now - timerSlack - dueAt
	c.detector.heardAt += pause
	for _, n := range c.nodes {
		if n.owedSince != 0 {
			n.owedSince += pause
		}
		for _, conn := range n.conns {
			if conn == nil || conn.owed+conn.unacknowledged == 0 {
				continue
			}
			conn.heardAt += pause
			conn.repliedAt += pause
			conn.postponePing(pause)
		}
	}
}

// postponePing has an unanswered ping count as sent later.
func (conn *Conn) postponePing(by time.Duration) {
	if conn != nil && conn.pingedAt != 0 {
		conn.pingedAt += by
		conn.pingLeftAt += by
	}
}
