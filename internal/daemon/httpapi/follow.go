package httpapi

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/home"
	"github.com/latelydb/lately/internal/wire/api"
)

func (g *Gateway) currentHome() *home.Home {
	g.mu.Lock()
	defer g.mu.Unlock()
	return new(g.home)
}

// noteFailure is told that a client has failed to get the map. Calls that fail make it ask for that.
func (g *Gateway) noteFailure(c *tokenClient, failure *api.Error) {
	if c.seeking.TryLock() {
		go func() {
			defer c.seeking.Unlock()
			g.retireIfObsolete(c, failure)
			time.Sleep(probeInterval)
		}()
	}
}

// retireIfObsolete retires a client if its cluster has been restored or its token is refused, and reports whether it did.
func (g *Gateway) retireIfObsolete(c *tokenClient, failure *api.Error) (moved bool) {
	if !failure.DeniesToken() {
		moved, failure = g.seekRestore(c.token)
	}
	if failure.DeniesToken() {
		g.retireIf(func(other *tokenClient) bool { return other == c })
	}
	return moved || failure.DeniesToken()
}

// seekRestore moves the gateway to a restore of its cluster, if there is one. That retires every client.
func (g *Gateway) seekRestore(token string) (moved bool, refusal *api.Error) {
	from := g.currentHome()
	restored, refusal := from.SeekRestore(home.Search{Nodes: g.nodes.As(token), Addrs: g.config.Addrs, Caller: "gateway"})
	if restored == nil {
		return false, refusal
	}
	g.mu.Lock()
	if g.home.Is(from) { // else another call has moved the gateway already
		g.log.Warn("a restore of the cluster has taken its place; using that from now on")
		g.home = *restored
	}
	g.mu.Unlock()
	g.retireIf(func(c *tokenClient) bool { return from.Owns(c.client.Map()) })
	return true, nil
}
