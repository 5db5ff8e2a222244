package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// home is the one cluster that all of a gateway's clients belong to: the first that it reached, or a restore of that one. A
// restored cluster has a new ID, and the old hash secret.
type home struct {
	cluster, secret [16]byte
	// former are the clusters that the gateway has left. Their nodes may return, with old data.
	former [][16]byte
	// firstNodes are the cluster's nodes as the gateway first saw them.
	firstNodes []shardmap.Node
}

// adopt makes a cluster the gateway's if it has none yet, and reports whether it is the gateway's.
func (h *home) adopt(m *shardmap.Map) bool {
	if h.cluster == [16]byte{} {
		h.cluster, h.secret = m.Cluster, m.Secret
	}
	if h.cluster == m.Cluster && h.firstNodes == nil {
		h.firstNodes = m.Nodes
	}
	return h.cluster == m.Cluster
}

// countVacated counts the addresses that the cluster once had and, by its last map, has done without. That map may be nil.
func (h *home) countVacated(last *shardmap.Map, addrs []string) (count int) {
	if last == nil || last.Cluster != h.cluster {
		return 0
	}
	for _, addr := range addrs {
		wasThere := func(n shardmap.Node) bool { return n.Addr == addr }
		isThere := func(n shardmap.Node) bool { return n.Addr == addr && n.State == shardmap.Active }
		if slices.ContainsFunc(slices.Concat(h.firstNodes, last.Nodes, last.Removed), wasThere) && !slices.ContainsFunc(last.Nodes, isThere) {
			count++
		}
	}
	return count
}

// sighting is a cluster that answers at some of the configured addresses.
type sighting struct {
	*shardmap.Delta
	at []string
}

// addrs gives the addresses that the cluster's nodes advertise, of which the configured ones may be other names.
func (s *sighting) addrs() []string { return addrsOf(s.Nodes) }

func addrsOf(nodes []shardmap.Node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

func (h *home) isRestoredAs(other *shardmap.Delta) bool {
	return other.Secret == h.secret && !other.Restoring && !slices.Contains(h.former, other.Cluster)
}

func (g *Gateway) currentHome() home {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.home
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
	if !denied(failure) {
		moved, failure = g.seekRestore(c.token)
	}
	if denied(failure) {
		g.retireIf(func(other *tokenClient) bool { return other == c })
	}
	return moved || denied(failure)
}

// seekRestore moves the gateway to a restore of its cluster, if that answers at most of the configured addresses, and its own
// cluster at none. One address is too little: it may have been reused, for a test of a backup. So may any that the cluster has
// vacated, and those don't count, since its silence there says nothing. If the gateway stays, refusal
// is what most addresses have instead, if it is another cluster or a refusal of the token.
func (g *Gateway) seekRestore(token string) (moved bool, refusal *api.Error) {
	from := g.currentHome()
	if from.cluster == [16]byte{} {
		return false, nil
	}
	clusters, refusals := g.askWhichCluster(token)
	isMost := func(count int) bool { return 2*count > len(g.config.Addrs) }
	if clusters[from.cluster] != nil {
		return false, nil
	}
	if isMost(len(refusals)) {
		return false, refusals[0]
	}
	last := g.latestMap()
	for cluster, seen := range clusters {
		switch {
		case !isMost(len(seen.at)) || seen.Restoring:
		case !from.isRestoredAs(seen.Delta):
			refusal = api.Errorf(api.CodeUnavailable,
				"another cluster is at the gateway's addresses, and is no restore of its own; to use that one, restart the gateway")
		case !isMost(len(seen.at) - max(from.countVacated(last, seen.at), from.countVacated(last, seen.addrs()))):
			refusal = api.Errorf(api.CodeUnavailable,
				"the gateway's cluster doesn't answer, and a restore is at addresses that the cluster had left; to use that one, restart the gateway")
		default:
			g.move(from.cluster, cluster)
			return true, nil
		}
	}
	return false, refusal
}

// askWhichCluster asks every configured address. It gives the answers by cluster, and the refusals of the token.
func (g *Gateway) askWhichCluster(token string) (clusters map[[16]byte]*sighting, refusals []*api.Error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeInterval)
	defer cancel()
	clusters = map[[16]byte]*sighting{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range g.config.Addrs {
		calls.Go(func() {
			answer := new(shardmap.Delta)
			err := g.nodes.At(addr).As(token).Call(ctx, http.MethodGet, "/v1/map", nil, answer)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				seen := cmp.Or(clusters[answer.Cluster], &sighting{Delta: answer})
				seen.at, clusters[answer.Cluster] = append(seen.at, addr), seen
			} else if refusal := asError(err); denied(refusal) {
				refusals = append(refusals, refusal)
			}
		})
	}
	calls.Wait()
	return clusters, refusals
}

// move retires every client, unless another call has moved the gateway already.
func (g *Gateway) move(from, to [16]byte) {
	g.mu.Lock()
	if g.home.cluster == from {
		g.log.Warn("a restore of the cluster has taken its place; using that from now on")
		g.home = home{cluster: to, secret: g.home.secret, former: append(g.home.former, from)}
	}
	g.mu.Unlock()
	g.retireIf(func(c *tokenClient) bool { return c.client.Cluster() == from })
}
