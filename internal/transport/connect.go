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

// Connect opens a way for checks to every node, so that none waits for a handshake. Those are channels of datagrams, or connections
// where datagrams don't get through. A client that will make many calls calls it once.
//
// It waits for the nodes for at most connectWait, and in all for half of the time that ctx and Config.Timeout allow.
// The work then goes on in the background.
func (c *Client) Connect(ctx context.Context) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	connected, endWait := withHalfTheTime(ctx, flow.Never)
	go c.keepConnected(endWait)
	<-connected.Done()
}

func (c *Client) keepConnected(endWait func()) {
	// The caller's own dialer may be the only way to the nodes that is allowed.
	takesDatagrams := c.config.DialContext == nil
	if takesDatagrams {
		c.renewTicketIfDue(refreshTimeout, []string{*c.directory.firstSource.Load()}) // its connection is still open, and any other costs a handshake
		c.renewTicketIfDue(httpTimeout, nil)
	}
	time.AfterFunc(connectWait, endWait)
	c.lock(now()).Connect()
	c.onConnected = endWait
	c.unlock(thisGoroutine)
	for pause := time.Second; takesDatagrams && retry.Sleep(c.lifetime, pause-rand.N(pause/2)); pause = min(2*pause, RoutineRefreshGap) {
		c.renewTicketIfDue(httpTimeout, nil)
	}
}
