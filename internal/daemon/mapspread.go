package daemon

import (
	"context"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
)

// spreadPoll is how often a node that lacks a change of the map is asked again.
const spreadPoll = 25 * time.Millisecond

// spreadMap has every node fetch this node's map, and returns the names of those that don't confirm it in time. Without
// that, a node could refuse a token that its creator has already handed out, honour one that was reported as revoked,
// or refuse the calls that follow a restore.
func (m *member) spreadMap(ctx context.Context) (unconfirmed []string) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	current := m.latest.Load()
	confirmed := make([]bool, len(current.Nodes))
	eachNode(current.Nodes, func(i int, n shardmap.Node) {
		confirmed[i] = n.ID == m.id || m.awaitMapAt(ctx, n, current, current.Lineage)
	})
	for i, n := range current.Nodes {
		if !confirmed[i] {
			unconfirmed = append(unconfirmed, n.Name)
		}
	}
	return unconfirmed
}

// awaitMapAt reports whether a node has got the map. Asking for the changes since a version that it lacks makes it fetch that.
// It gives up only if ctx ends, or the node fails a call. With a nil lineage, the node may still be of an earlier one.
func (m *member) awaitMapAt(ctx context.Context, n shardmap.Node, current *shardmap.Map, lineage func() shardmap.Lineage) bool {
	peer := m.peers.At(m.addresses.of(n)).In(lineage).Of(current.Cluster)
	request := mapRequest{Cluster: current.Cluster, From: m.id, Addr: m.self.Addr, Since: current.Version}
	for {
		var reply mapReply
		limited, cancel := context.WithTimeout(ctx, peerTimeout)
		err := peer.Call(limited, http.MethodPost, peerMapPath, request, &reply)
		cancel()
		if err != nil {
			return false
		}
		if reply.Version >= current.Version {
			return true
		}
		if !retry.Sleep(ctx, spreadPoll) {
			return false
		}
	}
}
