package transport

import (
	"context"
	"net"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// directDialTimeout is for a dial that only tests the direct path.
	directDialTimeout = 500 * time.Millisecond
	// A relayed connection tries the direct path every directRetryInterval, and ends once that works.
	directRetryInterval = 5 * time.Second
)

// dialed is the outcome of a dial by one route.
type dialed struct {
	conn net.Conn
	err  error
}

// dial opens a connection. If it has a relay, and the direct dial fails or is slow, it takes whichever route opens first.
// ctx must last as long as the connection.
func (c *Client) dial(ctx context.Context, conn *connection, addr string) (net.Conn, error) {
	view, to := c.directory.view(), conn.core.Node
	dialer := c.dialer.In(view.Lineage())
	racing, endRace := context.WithCancel(ctx)
	defer endRace()
	directDialer := dialer
	if len(conn.relay) > 0 {
		directDialer = dialer.Padded()
	}
	var (
		direct    = startDial(racing, directDialer, addr, to)
		relayed   <-chan dialed
		relays    <-chan shardmap.NodeID
		directErr error // a relay's refusal says nothing of the node
	)
	for slow := time.After(conn.relayAfter); direct != nil || relayed != nil || len(conn.relay) > 0; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-slow:
			relays = conn.relay
		case d := <-direct:
			if d.err == nil {
				return d.conn, nil
			}
			direct, directErr, relays = nil, d.err, conn.relay
		case id := <-relays:
			if relay, ok := view.Node(id); ok {
				relayed = startDial(racing, dialer.Through(relay.Addr, id, to), addr, to)
			}
		case d := <-relayed:
			if relayed = nil; d.err == nil {
				go closeOnceDirect(ctx, dialer.Padded(), d.conn, addr, to)
				return d.conn, nil
			}
		}
	}
	return nil, directErr
}

// startDial dials in the background. If ctx ends before the outcome is taken, it closes the connection.
func startDial(ctx context.Context, dialer *wire.Dialer, addr string, to shardmap.NodeID) <-chan dialed {
	outcome := make(chan dialed)
	go func() {
		conn, err := dialWithin(ctx, dialTimeout, dialer, addr, to)
		select {
		case outcome <- dialed{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close() // nothing was sent on it
			}
		}
	}()
	return outcome
}

func closeOnceDirect(ctx context.Context, dialer *wire.Dialer, relayed net.Conn, addr string, to shardmap.NodeID) {
	for retry.Sleep(ctx, directRetryInterval); ctx.Err() == nil; retry.Sleep(ctx, directRetryInterval) {
		if direct, err := dialWithin(ctx, directDialTimeout, dialer, addr, to); err == nil {
			_ = direct.Close()
			_ = relayed.Close() // the state machine dials again
			return
		}
	}
}

func dialWithin(ctx context.Context, limit time.Duration, dialer *wire.Dialer, addr string, to shardmap.NodeID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return dialer.Dial(ctx, addr, to, wire.Client)
}
