package httpapi

import (
	"bytes"
	"io"
	"time"

	"github.com/latelydb/lately/internal/daemon/front"
	"github.com/latelydb/lately/internal/wire/api"
)

// A token's first calls wait while the gateway dials its client, each for no longer than its timeout_ms. That is in the body, and no node
// has judged the token yet. So such bodies have a budget of their own, of unjudgedBytes, and take nothing from other callers.
const unjudgedBytes = api.MaxRequestBytes

// Only the nodes can tell a made-up token, so the gateway keeps no event for one that they haven't judged.
const nothingWasDone = "; nothing of this call was done, so send any event of it to /v1/events with the same ID; if that calls a check's event invalid, repeat the check"

var errNotConnected = api.Errorf(api.CodeUnavailable, "this gateway has not connected to its cluster with this token within the call's timeout"+nothingWasDone)

// awaitDial returns why a call gets no client: the dial has failed, or has outlasted the call's timeout.
func (g *Gateway) awaitDial(c *tokenClient, x *exchange) *api.Error {
	select {
	case <-c.dialled:
		if c.err == nil {
			return nil
		}
	default:
	}
	defer func() { x.dialWait = time.Since(x.start) }()
	var expired <-chan time.Time // without a stated timeout, the caller gets the dial's own error
	if timeout := statedTimeout(g.bodyDuringDial(c, x)); timeout > 0 {
		expired = time.After(timeout - time.Since(x.start))
	}
	select {
	case <-c.dialled:
	case <-expired:
		return errNotConnected
	}
	if c.err == nil || c.err.DeniesToken() {
		return c.err
	}
	failed := *c.err
	failed.Message += nothingWasDone
	return &failed
}

// bodyDuringDial returns nil as soon as the dial has ended.
func (g *Gateway) bodyDuringDial(c *tokenClient, x *exchange) []byte {
	if call, isRead := x.w.(*front.Call); isRead {
		return call.Body
	}
	x.early = readEarly(x.r.Body, &g.unjudged)
	select {
	case <-c.dialled:
		return nil
	case <-x.early.done:
		return x.early.start.Bytes()
	}
}

// earlyBody is a request's body that a goroutine reads ahead, as far as a budget allows. A bad token is refused meanwhile.
type earlyBody struct {
	rest   io.Reader
	budget *budget
	// The goroutine owns the other fields until it closes done.
	done    chan struct{}
	start   bytes.Buffer
	err     error
	charged int64
}

func readEarly(body io.Reader, within *budget) *earlyBody {
	b := &earlyBody{rest: body, budget: within, done: make(chan struct{})}
	go func() {
		defer close(b.done)
		for b.err == nil && within.take(firstReadBytes, true) {
			b.charged += firstReadBytes
			_, b.err = io.CopyN(&b.start, body, firstReadBytes)
		}
	}()
	return b
}

func (b *earlyBody) Read(p []byte) (int, error) {
	<-b.done
	switch {
	case b.start.Len() > 0:
		return b.start.Read(p)
	case b.err != nil:
		return 0, b.err
	}
	return b.rest.Read(p)
}

// release doesn't wait, since the goroutine may be reading until the server closes the connection.
func (b *earlyBody) release() {
	go func() {
		<-b.done
		b.budget.release(b.charged)
	}()
}

func (x *exchange) bodyReader() io.Reader {
	if x.early != nil {
		return x.early
	}
	return x.r.Body
}

// timeLeft takes the wait for the dial out of a call's timeout. It is never zero, which would mean the default.
func (x *exchange) timeLeft(timeout time.Duration) time.Duration {
	return max(timeout-x.dialWait, min(timeout, time.Millisecond))
}
