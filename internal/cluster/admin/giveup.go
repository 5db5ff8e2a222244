package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// GiveUpRequest names nodes that are lost for good, or whose disks are.
type GiveUpRequest struct {
	Nodes []string `json:"nodes"`
	// Vouch is the operator's declaration that no other node's disk was restored from a snapshot. Without it, nothing changes.
	Vouch bool `json:"vouch,omitempty"`
}

// GiveUpPlan says what becomes of the groups that wait for those nodes.
type GiveUpPlan struct {
	// Revived go on, with every saved write, from the disks of the nodes in Disks.
	Revived []shardmap.ShardID `json:"revived,omitempty"`
	Disks   []string           `json:"disks,omitempty"`
	// Refused have lost a second copy. They wait on, and so the nodes stay members.
	Refused []shardmap.ShardID `json:"refused,omitempty"`
	// Staying names the nodes that run on an old or empty disk. Only their former disks are given up, and they are filled again.
	Staying []string `json:"staying,omitempty"`
}

// TakenOut returns those of the named nodes that leave the cluster.
func (p GiveUpPlan) TakenOut(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(p.Staying, name) })
}

// GiveUp plans to go on without some nodes, and does so if the request vouches
// for the other disks. Unless a group is refused, the nodes that don't answer are then draining.
func (c *Client) GiveUp(ctx context.Context, request GiveUpRequest) (GiveUpPlan, error) {
	return call[GiveUpPlan](ctx, c, http.MethodPost, "/v1/admin/give-up", request)
}
