package transport

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/retry"
)

// connectWait is the longest that Connect waits for a node that neither accepts nor refuses.
const connectWait = time.Second

// Connect opens a way for checks to every node, so that none waits for a handshake. In a fleet those are channels of datagrams.
// Otherwise they are connections, until the client's traffic suits datagrams better. A client that will make many calls calls it once.
//
// It waits for the nodes for at most connectWait, and in all for half of the time that ctx and Config.Timeout allow.
// The work then goes on in the background.
func (c *Client) Connect(ctx context.Context) {
	before, since := c.Stats(), now()
	c.ConnectBy(ctx, func() bool {
		if c.InFleet() {
			return true
		}
		stats, at := c.Stats(), now()
		sent := flow.Traffic{Packets: stats.Flushes - before.Flushes, Operations: stats.Requests - before.Requests, Stretch: at - since}
		before, since = stats, at
		if sent.SuitsTCP() {
			c.lock(at).LeaveChannels()
			c.unlock(thisGoroutine)
		}
		return sent.SuitsDatagrams()
	})
}

// InFleet is the choice for ConnectBy of a client whose packets fill as its load grows, such as a gateway.
func (c *Client) InFleet() bool { return flow.IsFleet(len(c.Addrs())) }

// ConnectBy is Connect with the caller's choice. The client asks again from time to time, and keeps a ticket once it has had one.
func (c *Client) ConnectBy(ctx context.Context, datagrams func() bool) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	connected, endWait := withHalfTheTime(ctx, flow.Never)
	go c.keepConnected(datagrams, endWait)
	<-connected.Done()
}

func (c *Client) keepConnected(datagrams func() bool, endWait func()) {
	renewTicket := func(timeout time.Duration, sources ...string) (failed bool) {
		// The caller's own dialer may be the only way to the nodes that is allowed.
		if c.config.DialContext != nil || !datagrams() && c.datagrams.socket == nil {
			return false
		}
		c.renewTicketIfDue(timeout, sources)
		return now() >= c.datagrams.renewAt
	}
	renewTicket(refreshTimeout, *c.directory.firstSource.Load()) // its connection is still open, and any other costs a handshake
	renewTicket(httpTimeout)
	time.AfterFunc(connectWait, endWait)
	c.lock(now()).Connect()
	c.onConnected = endWait
	c.unlock(thisGoroutine)
	for pause := time.Second; retry.Sleep(c.lifetime, pause-rand.N(pause/2)); {
		if renewTicket(httpTimeout) || c.InFleet() {
			pause = min(2*pause, RoutineRefreshGap)
		} else {
			pause = time.Second
		}
	}
}
