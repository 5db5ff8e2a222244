package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// EndLease has a standby refuse, for good, to renew the first region's lease, which has this length.
func (c *Client) EndLease(ctx context.Context, length time.Duration) error {
	return c.Call(ctx, http.MethodPost, "/v1/admin/end-lease", length, nil)
}

// ReleaseStandbys lets a cluster serve without leases from the standbys that don't answer, and lists those.
func (c *Client) ReleaseStandbys(ctx context.Context) ([]shardmap.Standby, error) {
	return call[[]shardmap.Standby](ctx, c, http.MethodPost, "/v1/admin/release-standbys", nil)
}
