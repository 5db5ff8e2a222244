package retry

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// hedgeAfter is how long a node may be silent before the next is asked too.
const hedgeAfter = 100 * time.Millisecond

// hedgeWait grows with the nodes that have accepted a connection for TLS and not answered. One may be frozen, but several are more likely
// short of CPU, and a further handshake from each caller would keep them so.
func hedgeWait(silentConnections int) time.Duration {
	n := min(max(silentConnections, 1), 3)
	return time.Duration(n*n) * hedgeAfter
}

// AnyOf asks the nodes in turn until one answers, without waiting long for a silent one. So ask may run for several
// at once, and must be safe to repeat. If all fail, a final refusal is preferred to other errors.
func AnyOf[Reply any](ctx context.Context, addrs []string, ask func(ctx context.Context, addr string) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var accepted atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{TLSHandshakeStart: func() { accepted.Add(1) }})
	type result struct {
		reply Reply
		err   error
	}
	results := make(chan result, len(addrs))
	failure := result{err: errors.New("no node's address is known")}
	var askedAt time.Time // zero if the next node is to be asked at once
	for started, failed := 0, 0; failed < len(addrs); {
		wait := hedgeWait(int(accepted.Load()) - failed)
		if started < len(addrs) && time.Since(askedAt) >= wait {
			addr := addrs[started]
			go func() {
				reply, err := ask(ctx, addr)
				results <- result{reply, err}
			}()
			started, askedAt = started+1, time.Now()
		}
		var hedge <-chan time.Time
		if started < len(addrs) {
			hedge = time.After(wait - time.Since(askedAt))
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
			failed, askedAt = failed+1, time.Time{}
		}
	}
	return failure.reply, failure.err
}
