// Package retry carries a call that is safe to repeat through a failover, a restart or a silent node.
package retry

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

const minPause, maxPause = 10 * time.Millisecond, 500 * time.Millisecond

// Until calls try until it succeeds or is refused for good, or ctx ends. Each pause is a quarter of the time so far, so
// a short outage is not made much longer, and a long one is not met with a flood.
func Until(ctx context.Context, try func(context.Context) error) error {
	began := time.Now()
	var last error
	for {
		err := try(ctx)
		if err == nil || isFinal(err) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err // a try that ctx cut short says less than the one before it
		}
		if !Sleep(ctx, min(max(time.Since(began)/4, minPause), maxPause)) {
			return last
		}
	}
}

// Sleep reports whether the whole time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Within is Until with a limit on the whole time.
func Within(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return Until(ctx, try)
}

// isFinal reports whether err is a refusal that another try would meet too.
func isFinal(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && !refusal.Retryable
}
