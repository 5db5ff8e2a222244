package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// sharedFor is how long calls with the default timeout go on getting the same context, and so how much later than
// its own deadline one of them may end.
const sharedFor = 5 * time.Millisecond

type sharedDeadline struct {
	ctx   context.Context
	since time.Time
}

var defaultDeadline atomic.Pointer[sharedDeadline]

// within returns the context for the client's call. One of its own costs a timer and several allocations.
func (x *exchange) within(timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout != api.DefaultTimeout || x.ctx != context.Background() {
		return context.WithTimeout(x.ctx, timeout)
	}
	shared, now := defaultDeadline.Load(), time.Now()
	if shared == nil || now.Sub(shared.since) > sharedFor {
		ctx, cancel := context.WithDeadline(x.ctx, now.Add(timeout+sharedFor))
		_ = cancel // its deadline ends it
		shared = &sharedDeadline{ctx, now}
		defaultDeadline.Store(shared)
	}
	return shared.ctx, func() {}
}
