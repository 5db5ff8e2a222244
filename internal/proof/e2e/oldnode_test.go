package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file sends single operations to nodes of any release, for what no command of that release does on cue.
// Today's client can't, since it uses messages that old nodes don't know.

// submitRaw has a shard apply a command, and returns its outcomes.
func (c *cluster) submitRaw(shard int, command []byte) []byte {
	return c.callPrimary(wire.Op{Shard: shardmap.ShardID(shard), Command: command})
}

func (c *cluster) queryRaw(shard int, query []byte) []byte {
	return c.callPrimary(wire.Op{Shard: shardmap.ShardID(shard), Asks: true, Query: query})
}

// callPrimary tries each node in turn, and returns the body of the first reply that succeeds.
func (c *cluster) callPrimary(op wire.Op) (body []byte) {
	c.t.Helper()
	m := valueOf(c.Admin().Map(c.t.Context()))
	op.SetSlot(1)
	eventually(c.t, fmt.Sprint("the primary of ", op.Shard), waitTimeout, func() bool {
		for _, node := range m.Nodes {
			if reply, err := callNode(c.t.Context(), m, node, &op); err == nil && reply.Status == wire.OK {
				body = reply.Body
				return true
			}
		}
		return false
	})
	return body
}

func callNode(ctx context.Context, m *shardmap.Map, node shardmap.Node, op *wire.Op) (wire.Reply, error) {
	dialer := wire.Dialer{Cluster: m.Cluster, Lineage: m.Lineage(), DialContext: dialAsIfCurrent}
	conn, err := dialer.Dial(ctx, node.Addr, node.ID, wire.Client)
	if err != nil {
		return wire.Reply{}, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(waitTimeout))
	request, start := wire.BeginRequest(nil, 0)
	if _, err := conn.Write(wire.EndFrame(wire.AppendOp(request, op), start)); err != nil {
		return wire.Reply{}, err
	}
	for replies := wire.NewReader(conn, 1<<20); ; {
		message, err := replies.Next()
		if err != nil {
			return wire.Reply{}, err
		}
		if reply, err := wire.ParseReply(message); err != nil || reply.Tag == op.AnswerTag || reply.Tag == op.AckTag {
			return reply, err
		}
	}
}

// dialAsIfCurrent adds to a node's first reply the header by which this release's handshake accepts it.
func dialAsIfCurrent(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &relabelledConn{Conn: conn}, nil
}

type relabelledConn struct {
	net.Conn
	replies io.Reader
}

func (c *relabelledConn) Read(p []byte) (int, error) {
	if c.replies == nil {
		rest := bufio.NewReader(c.Conn)
		status, err := rest.ReadString('\n')
		if err != nil {
			return 0, err
		}
		c.replies = io.MultiReader(strings.NewReader(fmt.Sprintf("%s%s: %d\r\n", status, wire.HeaderNewestRules, codec.OldestServedRules)), rest)
	}
	return c.replies.Read(p)
}
