package daemon

import (
	"context"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A node speaks to the catalog only when it has something to report, so a quiet fleet of any size sends it nothing.
const (
	membershipInterval = 100 * time.Millisecond
	// reportedSilence is longer than a failover, and than most restarts take to send a heartbeat.
	reportedSilence = 3 * time.Second
)

// silenceReport tells the planner which peers a node can't hear.
type silenceReport struct {
	Cluster [16]byte            `json:"cluster"`
	From    shardmap.NodeID     `json:"from"`
	Silent  []placement.Silence `json:"silent"`
}

// reportMembership tells the catalog of the voters that have changed in the groups that this node leads.
func (m *member) reportMembership(ctx context.Context) {
	for {
		// A group's voters change when the map moves it, and otherwise only in a recovery.
		interval := placement.ReportEvery
		if isMoving(m.latest.Load(), m.id) {
			interval = membershipInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-m.newMap:
		case <-time.After(interval):
		}
		var command catalog.Command
		for _, p := range m.node.Settled() {
			command.Settle = append(command.Settle, catalog.Membership{Shard: p.Shard, Voters: p.Voters, Epoch: p.Epoch, Index: p.Index, Recoveries: p.Recoveries})
		}
		if command.Settle != nil {
			m.proposeReport(ctx, command)
		}
	}
}

// isMoving reports whether any group that the node holds is on its way to other nodes.
func isMoving(current *shardmap.Map, id shardmap.NodeID) bool {
	for _, s := range current.Groups() {
		if s.Holds(id) && s.Moving() {
			return true
		}
	}
	return false
}

// proposeReport proposes a command that its sender will repeat for as long as it is needed.
func (m *member) proposeReport(ctx context.Context, command catalog.Command) {
	if _, err := m.propose(ctx, command); err != nil {
		m.log.Debug("the catalog didn't take a report", "error", err)
	}
}

// reportNodes tells the planner of silent peers, and the catalog of what it has wrong about this node.
func (m *member) reportNodes(ctx context.Context) {
	namedSome := false
	for ok := true; ok; ok = retry.Sleep(ctx, placement.ReportEvery) {
		peers := m.node.Status().Peers
		report := silenceReport{Cluster: m.cluster, From: m.id}
		for _, peer := range peers {
			if silence := time.Duration(peer.SilentMs) * time.Millisecond; silence >= reportedSilence {
				report.Silent = append(report.Silent, placement.Silence{Node: peer.ID, For: silence})
			}
		}
		// One empty report follows the last that named a peer, to withdraw it.
		if namedSome || report.Silent != nil {
			namedSome = report.Silent != nil
			tellPlanner(ctx, m, "/v1/peer/silence", m.peerSilence, report)
		}
		hearsMostPeers := 2*len(report.Silent) <= len(peers)
		m.correctRecord(ctx, hearsMostPeers)
	}
}

// tellPlanner posts a report to the catalog's primary, or has this node take it if it is that.
func tellPlanner[R any](ctx context.Context, m *member, path string, take func(*http.Request, R) (struct{}, error), report R) {
	ctx, cancel := context.WithTimeout(ctx, placement.ReportEvery)
	defer cancel()
	_, err := atCatalogPrimary(ctx, m, func(ctx context.Context, addr string) (struct{}, error) {
		if addr == "" {
			return take(nil, report)
		}
		return struct{}{}, m.peers.At(addr).Call(ctx, http.MethodPost, path, report, nil)
	})
	if err != nil {
		m.log.Debug("the planner didn't take a report", "error", err)
	}
}

// correctRecord brings the map's record of this node up to date: its address, its place, and that it isn't dead. A node
// that is still cut off from most of its peers stays dead, since it would only be declared so again.
func (m *member) correctRecord(ctx context.Context, hearsMostPeers bool) {
	recorded, ok := m.latest.Load().Node(m.id)
	if !ok {
		return
	}
	actual := recorded
	actual.Addr, actual.Zone, actual.Machine = m.self.Addr, m.self.Zone, m.self.Machine
	if actual != recorded {
		if _, err := m.propose(ctx, catalog.Command{Join: &actual}); err != nil && len(m.config.Join) > 0 {
			// The catalog's nodes may have moved too, and another node may know where.
			call, cancel := context.WithTimeout(ctx, proposalTimeout)
			_ = m.peers.At(m.config.Join...).Call(call, http.MethodPost, "/v1/peer/join", actual, nil) // tried again soon
			cancel()
		}
	}
	if recorded.State == shardmap.Dead && hearsMostPeers {
		m.proposeReport(ctx, catalog.Command{SetState: &catalog.StateChange{Node: m.id, From: shardmap.Dead, To: shardmap.Active}})
	}
}
