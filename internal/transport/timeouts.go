package transport

import (
	"context"
	"time"
)

// withTimeout applies Config.Timeout to a call of several steps.
func (c *Client) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.config.Timeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

// withHalfTheTime is for a step that its caller can do without. It gets half of what ctx has left, and at most limit.
func withHalfTheTime(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, limit)
}
