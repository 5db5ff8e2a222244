package daemon

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	handOverTimeout = 10 * time.Second
	// stayForPeersUntil, from the start of a stop, outlasts a peer's stop up to the end of its client.
	stayForPeersUntil = 40 * time.Second
	// leadAgainAfter is longer than a client takes to close while its shards accept events.
	leadAgainAfter = time.Second
	// A peer that is silent for closingTimeout is taken to need nothing, unless it has said that it is closing.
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
	peers := closingPeers{ask: m.askIfClosing}
	for began := time.Now(); ; {
		select {
		case <-closed:
			closed = nil
		case <-time.After(closingInterval):
		}
		forPeer := peers.poll(ctx, m.latest.Load().Nodes)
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

// closingPeers remembers the peers' last answers, since a pause of either side is no sign that one has finished.
type closingPeers struct {
	ask     func(context.Context, shardmap.Node) (closing bool, _ error)
	closing map[shardmap.NodeID]bool
}

// poll reports whether some peer may still be closing its client. Once ctx has ended, none is waited for.
func (p *closingPeers) poll(ctx context.Context, nodes []shardmap.Node) bool {
	asking, cancel := context.WithTimeout(ctx, closingTimeout)
	defer cancel()
	answers := make([]bool, len(nodes))
	eachNode(nodes, func(i int, n shardmap.Node) {
		closing, err := p.ask(asking, n)
		answers[i] = closing || err != nil && asking.Err() != nil && p.closing[n.ID]
	})
	p.closing = map[shardmap.NodeID]bool{}
	for i, n := range nodes {
		p.closing[n.ID] = answers[i]
	}
	return ctx.Err() == nil && slices.Contains(answers, true)
}

func (m *member) askIfClosing(ctx context.Context, n shardmap.Node) (closing bool, err error) {
	if n.ID != m.id {
		err = m.peers.Counting(nil).At(m.addresses.of(n)).Call(ctx, http.MethodGet, closingPath, nil, &closing)
	}
	return closing, err
}

// closing tells a peer whether this node is stopping, and may yet have events to save or mark.
func (m *member) closing(*http.Request) (bool, error) {
	return m.stopping.Load() && !m.data.finished.Load(), nil
}
