package transport

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Instants must be positive on synctest's clock too, which starts in 2000. Add keeps the monotonic reading.
func init() {
	clockOrigin = clockOrigin.Add(time.Date(1999, 12, 31, 0, 0, 0, 0, time.UTC).Sub(clockOrigin))
}

// PendingBytes returns what unfinished requests are charged, for leak checks.
func (c *Client) PendingBytes() int {
	c.lock(now())
	defer c.unlock(flusher)
	return c.core.Pending()
}

// GuessPrimary returns the node that the client would ask first.
func (c *Client) GuessPrimary(shard shardmap.ShardID) shardmap.NodeID {
	c.lock(now())
	defer c.unlock(flusher)
	return c.core.Primary(shard)
}
