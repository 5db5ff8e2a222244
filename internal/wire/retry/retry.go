// Package retry carries an operator's command through a failover.
package retry

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

const pause = 100 * time.Millisecond

// Within calls try until it succeeds, is refused for good, or has taken too long. It must be safe to repeat.
func Within(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var last error
	for {
		err := try(ctx)
		if err == nil || isFinal(err) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err // a try that the limit cut short says less than the one before it
		}
		select {
		case <-ctx.Done():
			return last
		case <-time.After(pause):
		}
	}
}

// isFinal reports whether err is a refusal that another try would meet too.
func isFinal(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && !refusal.Retryable
}
