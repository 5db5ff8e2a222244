// Package retry carries a call that is safe to repeat through a failover, a restart or a silent node.
package retry

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Policy says how long to pause between tries, and when to give up.
type Policy struct {
	// Each pause is Share of the time since the first try began, but at least MinPause and at most MaxPause.
	// A share of 1 about doubles the pause each time.
	MinPause, MaxPause time.Duration
	Share              float64
	// IsFinal reports whether an error ends the tries. If it is nil, IsFinalRefusal decides.
	IsFinal func(error) bool
}

// usual makes a short outage not much longer, and doesn't meet a long one with a flood.
var usual = Policy{MinPause: 10 * time.Millisecond, MaxPause: 500 * time.Millisecond, Share: 0.25}

// Until calls try until it succeeds or is refused for good, or ctx ends.
func Until(ctx context.Context, try func(context.Context) error) error { return usual.Until(ctx, try) }

// Within is Until with a limit on the whole time.
func Within(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	return usual.Within(ctx, limit, try)
}

// Every returns the policy with a fixed pause.
func Every(pause time.Duration, isFinal func(error) bool) Policy {
	return Policy{MinPause: pause, MaxPause: pause, IsFinal: isFinal}
}

// Until calls try until it succeeds or its error is final, or ctx ends. It always tries once.
func (p Policy) Until(ctx context.Context, try func(context.Context) error) error {
	if p.IsFinal == nil {
		p.IsFinal = IsFinalRefusal
	}
	began := time.Now()
	var last error
	for {
		err := try(ctx)
		if err == nil || p.IsFinal(err) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err // a try that ctx cut short says less than the one before it
		}
		if !Sleep(ctx, p.Pause(time.Since(began))) {
			return last
		}
	}
}

// Within is Until with a limit on the whole time.
func (p Policy) Within(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return p.Until(ctx, try)
}

// Pause returns how long to wait when the tries have taken this long so far.
func (p Policy) Pause(soFar time.Duration) time.Duration {
	return min(max(time.Duration(p.Share*float64(soFar)), p.MinPause), p.MaxPause)
}

// IsFinalRefusal reports whether err is a refusal that another try would meet too.
func IsFinalRefusal(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && !refusal.Retryable
}

// NeverFinal is for a policy that tries again after any error.
func NeverFinal(error) bool { return false }

// Sleep reports whether the whole time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
