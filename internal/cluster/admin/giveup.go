package admin

import (
	"context"
	"net/http"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// GiveUpRequest names nodes that are lost for good.
type GiveUpRequest struct {
	Nodes []string `json:"nodes"`
	// Vouch is the operator's declaration that no other node's disk was restored from a snapshot. Without it, nothing changes.
	Vouch bool `json:"vouch,omitempty"`
}

// GiveUpPlan says what becomes of the groups that wait for those nodes.
type GiveUpPlan struct {
	// Revived go on, with nothing lost, from the disks of the nodes in Disks.
	Revived []shardmap.ShardID `json:"revived,omitempty"`
	Disks   []string           `json:"disks,omitempty"`
	// Refused have lost a second copy. They wait on, and so the nodes stay members.
	Refused []shardmap.ShardID `json:"refused,omitempty"`
}

// GiveUp plans to go on without some nodes, and does so if the request vouches
// for the other disks. Unless a group is refused, the nodes are then draining.
func (c *Client) GiveUp(ctx context.Context, request GiveUpRequest) (GiveUpPlan, error) {
	return call[GiveUpPlan](ctx, c, http.MethodPost, "/v1/admin/give-up", request)
}
