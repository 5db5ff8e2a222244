package httpapi

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A client belongs to one cluster for life, and a restored cluster is a new one. So when calls fail, the gateway looks
// whether its cluster has been replaced: none of the nodes that it asks gives the old cluster's map, and a configured
// address gives another. It then drops its clients, and is as if it had been restarted.

const (
	// probeInterval is how long the result of a probe is reused.
	probeInterval = 500 * time.Millisecond
	// nodesAsked is how many of the cluster's nodes a question goes to, besides the configured ones.
	nodesAsked = 3
)

// Ready returns an error unless the gateway reaches its cluster.
func (g *Gateway) Ready() error {
	g.probing.Lock()
	defer g.probing.Unlock()
	return g.probeIfDue()
}

func (g *Gateway) noteUnavailable() {
	if g.probing.TryLock() {
		go func() {
			defer g.probing.Unlock()
			_ = g.probeIfDue() // for its effect; the caller has its error
		}()
	}
}

func (g *Gateway) probeIfDue() error {
	if time.Since(g.probedAt) > probeInterval {
		g.probeErr = g.probe()
		g.probedAt = time.Now()
	}
	return g.probeErr
}

func (g *Gateway) probe() error {
	c := g.latestClient()
	if c == nil {
		_, err := askNodes[string](g, "", "/healthz")
		return err
	}
	defer g.giveBack(c)
	ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
	defer cancel()
	refreshErr := asError(c.client.Refresh(ctx))
	if refreshErr == nil {
		return nil
	}
	if denied(refreshErr) { // it was revoked, or the new cluster never had it
		g.retireIf(func(other *tokenClient) bool { return other == c })
		return nil
	}

	ctx, cancel = context.WithTimeout(context.Background(), probeInterval)
	defer cancel()
	config := g.config
	config.Token = c.token
	successor, err := transport.Dial(ctx, config)
	if err != nil {
		return refreshErr
	}
	defer successor.Close()
	if successor.Cluster() != c.client.Cluster() {
		g.log.Warn("another cluster has taken the place of the old one; using it from now on")
		g.retireIf(func(other *tokenClient) bool { return other.client.Cluster() != successor.Cluster() })
	}
	return nil
}

// askNodes gets a path from any node.
func askNodes[Reply any](g *Gateway, token, path string) (Reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
	defer cancel()
	return retry.AnyOf(ctx, g.someAddrs(), func(ctx context.Context, addr string) (reply Reply, err error) {
		err = g.nodes.At(addr).As(token).Call(ctx, http.MethodGet, path, nil, &reply)
		return reply, err
	})
}

// someAddrs gives a few of the cluster's nodes, and then the configured ones, which may be long gone.
func (g *Gateway) someAddrs() []string {
	var addrs []string
	if c := g.latestClient(); c != nil {
		addrs = c.client.Addrs()
		g.giveBack(c)
	} else {
		g.mu.Lock()
		addrs = slices.Clone(g.lastAddrs)
		g.mu.Unlock()
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return slices.Concat(addrs[:min(len(addrs), nodesAsked)], g.config.Addrs)
}
