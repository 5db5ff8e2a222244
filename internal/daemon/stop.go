package daemon

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	handOverTimeout = 10 * time.Second
	// stayForPeersUntil, from the start of a stop, outlasts a peer's stop up to the end of its client.
	stayForPeersUntil = 40 * time.Second
	// leadAgainAfter is longer than a client takes to close while its shards accept events.
	leadAgainAfter = time.Second
	// A peer that is silent for closingTimeout is taken to need nothing.
	closingTimeout, closingInterval = 500 * time.Millisecond, 200 * time.Millisecond
	closingPath                     = "/v1/peer/closing"
)

// stop is the part of a planned stop that needs the listener and the node's copies. The node's own client saves or marks its
// events meanwhile, and so do those of the peers that stop at the same time.
func (m *member) stop(ctx context.Context) {
	m.log.Info("stopping; handing primaries over")
	m.stopping.Store(true)
	forPeers, cancel := context.WithTimeout(ctx, stayForPeersUntil)
	defer cancel()
	m.handOver(ctx)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		m.closeData()
	}()
	if m.awaitClients(forPeers, closed) {
		m.handOver(ctx)
	}
	m.node.LeaveReceipts(ctx)
}

func (m *member) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	m.node.HandOver(ctx)
}

// awaitClients returns once this node's client is closed, and no peer is closing its own, whose marks may need this node for a
// majority. Nodes that stop together can leave a shard with no primary, so one that a peer keeps waiting may lead again.
func (m *member) awaitClients(ctx context.Context, closed <-chan struct{}) (mayLead bool) {
	for began := time.Now(); ; {
		select {
		case <-closed:
			closed = nil
		case <-time.After(closingInterval):
		}
		forPeer := m.anyPeerIsClosing(ctx)
		if closed == nil && !forPeer {
			return mayLead
		}
		if forPeer && !mayLead && time.Since(began) > leadAgainAfter {
			m.log.Info("staying until the other stopping nodes have saved or marked their pending events")
			m.node.Stay()
			mayLead = true
		}
	}
}

func (m *member) anyPeerIsClosing(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, closingTimeout)
	defer cancel()
	var found atomic.Bool
	eachNode(m.latest.Load().Nodes, func(_ int, n shardmap.Node) {
		var closing bool
		if n.ID != m.id && m.peers.Counting(nil).At(m.addresses.of(n)).Call(ctx, http.MethodGet, closingPath, nil, &closing) == nil && closing {
			found.Store(true)
		}
	})
	return found.Load()
}

// closing tells a peer whether this node is stopping, and may yet have events to save or mark.
func (m *member) closing(*http.Request) (bool, error) {
	return m.stopping.Load() && !m.data.finished.Load(), nil
}
