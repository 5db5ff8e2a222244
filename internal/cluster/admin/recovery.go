package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// lostNodeTimeout is how long CheckLost waits for a node.
const lostNodeTimeout = 2 * time.Second

// Remedy is what a Recovery does.
type Remedy string

// The remedies.
const (
	// Promote makes the best surviving copy the whole group. What it lacks is lost.
	Promote Remedy = "promote"
	// Restart begins the group anew, as no copy survives.
	Restart Remedy = "restart"
	// Rewind sets a stamp that was left in the future back to the clock.
	Rewind Remedy = "rewind"
)

// Recovery is an operator's way out for one group that can't help itself.
type Recovery struct {
	Shard  shardmap.ShardID `json:"shard"`
	Remedy Remedy           `json:"remedy"`
	// Node is where it is carried out.
	Node string `json:"node"`
	// GivenUp names the nodes that don't answer, and that the recovery removes from the cluster.
	GivenUp []string `json:"given_up,omitempty"`
	// Avoidable says that giving those up instead would lose nothing, if no other disk was restored.
	Avoidable bool `json:"avoidable,omitempty"`
	// Stamp is the time of the last entry that is kept.
	Stamp time.Time `json:"stamp,omitzero"`
	// EndEpoch and EndIndex are that entry's position.
	EndEpoch uint64 `json:"end_epoch,omitempty"`
	EndIndex uint64 `json:"end_index,omitempty"`
	// Archived is the time of an archived entry that the recovery would discard, if there is any.
	Archived time.Time `json:"archived,omitzero"`
	// Loss says, in plain words, what may be lost.
	Loss string `json:"loss"`
}

// AcceptsLoss reports whether the recovery goes on without a majority of the group's copies.
func (r Recovery) AcceptsLoss() bool { return r.Remedy != Rewind }

// DiscardsArchived reports whether the archive is known to have entries that the recovery lacks.
func (r Recovery) DiscardsArchived() bool { return !r.Archived.IsZero() }

// RecoveryPlan lists recoveries, the catalog's first.
type RecoveryPlan struct {
	Recoveries []Recovery `json:"recoveries"`
	// At is the planning node's time, before any of the recoveries.
	At time.Time `json:"at,omitzero"`
	// LostNodesArchive says that a node which the recoveries give up is still writing to the archive.
	LostNodesArchive bool `json:"lost_nodes_archive,omitempty"`
	// Archive is the location with which the shards were compared. ArchiveError says why they could not be.
	Archive      string `json:"archive,omitempty"`
	ArchiveError string `json:"archive_error,omitempty"`
	// NodesToGiveUp names those for "lately give-up", if some recoveries are Avoidable. Earlier releases leave it out.
	NodesToGiveUp []string `json:"nodes_to_give_up,omitempty"`
	// Standbys has the addresses of each standby.
	Standbys [][]string `json:"standbys,omitempty"`
}

// PlanRecovery lists what Recover would do for each group that needs it, and changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (RecoveryPlan, error) {
	return call[RecoveryPlan](ctx, c, http.MethodGet, "/v1/admin/recovery", nil)
}

// PlanRecoveryWatchingArchive also sets LostNodesArchive, which can take half a minute.
func (c *Client) PlanRecoveryWatchingArchive(ctx context.Context) (RecoveryPlan, error) {
	return call[RecoveryPlan](ctx, c, http.MethodGet, "/v1/admin/recovery?watch_archive", nil)
}

// CheckLost returns an error if a node that a plan gives up answers this caller, at its address in the map or at one of the
// client's. The node that made the plan may be the one that is cut off.
func (c *Client) CheckLost(ctx context.Context, plan RecoveryPlan) error {
	m, err := c.Map(ctx)
	if err != nil {
		return err
	}
	lost := map[shardmap.NodeID]string{}
	for _, r := range plan.Recoveries {
		for _, name := range r.GivenUp {
			if n, ok := m.NodeNamed(name); ok {
				lost[n.ID] = n.Addr
			}
		}
	}
	return c.checkSilent(ctx, m.Cluster, lost, "would be given up, but is running, and may be saving events; mend the network between the nodes, or stop it")
}

// CheckGivenUp is CheckLost for the nodes that recoveries have given up already.
func (c *Client) CheckGivenUp(ctx context.Context, m *shardmap.Map) error {
	lost := map[shardmap.NodeID]string{}
	for _, n := range slices.Concat(m.Nodes, m.Removed) {
		if n.IsGivenUp() {
			lost[n.ID] = n.Addr
		}
	}
	return c.checkSilent(ctx, m.Cluster, lost, "was given up, but is running, and may be saving events; stop it, and run the same command again")
}

// checkSilent returns an error with a node's name and the complaint if any of the nodes, given with their addresses, answers.
func (c *Client) checkSilent(ctx context.Context, cluster [16]byte, nodes map[shardmap.NodeID]string, complaint string) error {
	if len(nodes) == 0 {
		return nil
	}
	return c.each(ctx, slices.AppendSeq(slices.Clone(c.addrs), maps.Values(nodes)), func(ctx context.Context, _ int, node *Client) error {
		ctx, cancel := context.WithTimeout(ctx, lostNodeTimeout)
		defer cancel()
		if identity, err := node.Identity(ctx); err == nil && identity.Cluster == cluster && nodes[identity.Node.ID] != "" {
			return fmt.Errorf("%s %s", identity.Node.Name, complaint)
		}
		return nil
	})
}

// Recover carries out those recoveries of a plan that are still needed and would
// still be done the same way, and gives them.
func (c *Client) Recover(ctx context.Context, plan RecoveryPlan) (RecoveryPlan, error) {
	return call[RecoveryPlan](ctx, c, http.MethodPost, "/v1/admin/recovery", plan)
}
