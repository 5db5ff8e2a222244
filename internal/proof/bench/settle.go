package bench

import (
	"context"
	"math"
	"time"

	"github.com/latelydb/lately/internal/proof/bench/probe"
)

// Settle waits while the nodes pack their memory, which they do at once when a load is followed by quiet.
func (c *localCluster) Settle(ctx context.Context) error {
	const (
		smallest = 256 << 20 // less has nothing to pack
		interval = 4 * time.Second
		timeout  = 2 * time.Minute
	)
	before := c.Read(ctx).Levels()
	for end := time.Now().Add(timeout); before.StateBytes > smallest && ctx.Err() == nil && time.Now().Before(end); {
		probe.SleepUntil(ctx, time.Now().Add(interval))
		now := c.Read(ctx).Levels()
		if math.Abs(now.StateBytes-before.StateBytes)+math.Abs(now.Resident-before.Resident) < now.Resident/300 {
			break
		}
		before = now
	}
	return ctx.Err()
}
