package bucket

import (
	"context"
	"fmt"
	"io"
	"time"
)

type progressKey struct{}

// WithStallTimeout returns a context for one Put or Get. It ends once the object's bytes have not moved for the limit, so a slow link
// may take as long as it needs. A directory's Put reports no progress, and must end within the limit.
func WithStallTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(fmt.Errorf("no progress for %v: %w", limit, context.DeadlineExceeded)) })
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(limit) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// progressReader restarts the timer of WithStallTimeout whenever it has read something.
type progressReader struct {
	ctx context.Context
	io.Reader
}

func (r progressReader) Read(p []byte) (int, error) {
	const step = 256 << 10 // a file's Read returns only once it has filled p
	n, err := r.Reader.Read(p[:min(len(p), step)])
	if restart, ok := r.ctx.Value(progressKey{}).(func()); ok && n > 0 {
		restart()
	}
	return n, err
}
