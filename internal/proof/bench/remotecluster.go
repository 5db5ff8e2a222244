package bench

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/bench/probe"
	"github.com/latelydb/lately/internal/proof/bench/target"
)

// remoteCluster is a Lately cluster that something else runs.
type remoteCluster struct {
	*target.Nodes
	endpoint Endpoint
	size     int
	floors   probe.Floors // its fsync time is this machine's
}

func joinCluster(ctx context.Context, at Endpoint) (*remoteCluster, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client := admin.NewClient(at.Addrs, at.Token, at.TLS)
	defer client.Close()
	m, err := client.Map(ctx)
	if err != nil {
		return nil, err
	}
	var addrs []string
	for _, node := range m.Nodes {
		addrs = append(addrs, node.Addr)
	}
	c := &remoteCluster{Nodes: target.NewNodes(addrs, at.Token, at.TLS, 2*time.Second), endpoint: at, size: len(addrs)}
	var answering []string
	for addr := range c.Read(ctx) {
		answering = append(answering, addr)
	}
	if len(answering) == 0 {
		return nil, errors.New("no node's /metrics can be read")
	}
	nodes := target.NewNodes(answering, at.Token, at.TLS, 2*time.Second)
	err = c.floors.TimeRoundTrip(func() error { return nodes.PingFour(ctx) })
	return c, errors.Join(err, c.floors.TimeFsync(""))
}

func (c *remoteCluster) Endpoint() Endpoint { return c.endpoint }

func (c *remoteCluster) Copies() int { return latelyCopies }

func (c *remoteCluster) Stop() error { return nil }
