package retry

import (
	"context"
	"errors"
	"time"
)

// HedgeAfter is how long a node may be silent before the next is asked too.
const HedgeAfter = 100 * time.Millisecond

// AnyOf asks the nodes in turn until one answers, without waiting long for a silent one. So ask may run for several
// at once, and must be safe to repeat. If all fail, a final refusal is preferred to other errors.
func AnyOf[Reply any](ctx context.Context, addrs []string, ask func(ctx context.Context, addr string) (Reply, error)) (Reply, error) {
	return AnyOfEvery(ctx, HedgeAfter, addrs, ask)
}

// AnyOfEvery is AnyOf with another patience for a silent node.
func AnyOfEvery[Reply any](ctx context.Context, patience time.Duration, addrs []string, ask func(ctx context.Context, addr string) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		reply Reply
		err   error
	}
	results := make(chan result, len(addrs))
	failure := result{err: errors.New("no node's address is known")}
	for started, failed := 0, 0; failed < len(addrs); {
		var hedge <-chan time.Time
		if started < len(addrs) {
			addr := addrs[started]
			go func() {
				reply, err := ask(ctx, addr)
				results <- result{reply, err}
			}()
			started++
			hedge = time.After(patience)
		}
		select {
		case <-hedge:
		case r := <-results:
			if r.err == nil {
				return r.reply, nil
			}
			if failed == 0 || IsFinalRefusal(r.err) {
				failure = r
			}
			failed++
		}
	}
	return failure.reply, failure.err
}
