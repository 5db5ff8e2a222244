package httpapi

import (
	"context"
	"fmt"
	"math"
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
}

// adopt makes a cluster the gateway's if it has none yet, and reports whether it is the gateway's.
func (h *home) adopt(m *shardmap.Map) bool {
	if h.cluster == [16]byte{} {
		h.cluster, h.secret = m.Cluster, m.Secret
	}
	return h.cluster == m.Cluster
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
// cluster at none. One address is too little: it may have been reused, for a test of a backup. If the gateway stays, refusal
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
	for cluster, answers := range clusters {
		switch {
		case !isMost(len(answers)) || answers[0].Restoring:
		case from.isRestoredAs(answers[0]):
			g.move(from.cluster, cluster)
			return true, nil
		default:
			refusal = api.Errorf(api.CodeUnavailable,
				"another cluster is at the gateway's addresses, and is no restore of its own; to use that one, restart the gateway")
		}
	}
	return false, refusal
}

// askWhichCluster asks every configured address. It gives the answers by cluster, and the refusals of the token.
func (g *Gateway) askWhichCluster(token string) (clusters map[[16]byte][]*shardmap.Delta, refusals []*api.Error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeInterval)
	defer cancel()
	clusters = map[[16]byte][]*shardmap.Delta{}
	noChanges := fmt.Sprint("/v1/map?since=", uint64(math.MaxUint64))
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range g.config.Addrs {
		calls.Go(func() {
			answer := new(shardmap.Delta)
			err := g.nodes.At(addr).As(token).Call(ctx, http.MethodGet, noChanges, nil, answer)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				clusters[answer.Cluster] = append(clusters[answer.Cluster], answer)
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
		g.home.cluster, g.home.former = to, append(g.home.former, from)
	}
	g.mu.Unlock()
	g.retireIf(func(c *tokenClient) bool { return c.client.Cluster() == from })
}
