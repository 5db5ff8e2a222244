package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/fatal"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// Record saves events, in order, and returns a result for each. The root package's Client.Record has the details.
func (c *Client) Record(ctx context.Context, events ...api.Event) ([]api.Result, error) {
	return await(ctx, c, &c.recordWaiters, func(options client.Options, done client.Receiver[[]api.Result]) client.Call {
		options.Blocking = true
		return client.NewRecord(c.directory.view(), options, events, done)
	})
}

// RecordAsync is Record with a callback, and never blocks. It calls done exactly once, perhaps before it returns.
// Until then the events must not be changed. done must not block, since it holds up other calls' replies.
func (c *Client) RecordAsync(ctx context.Context, events []api.Event, done func([]api.Result, error)) {
	c.StartRecord(ctx, events, callback[[]api.Result](done))
}

// StartRecord is RecordAsync with a Receiver.
func (c *Client) StartRecord(ctx context.Context, events []api.Event, done client.Receiver[[]api.Result]) {
	options := c.optionsOf(ctx)
	c.start(newCall{call: client.NewRecord(c.directory.view(), options, events, done), ctx: ctx}, flusher)
}

// Check answers questions, each in one hop to its entity's primary. The root package's Client.Check has the details.
func (c *Client) Check(ctx context.Context, check api.Check) (api.CheckResult, error) {
	return await(ctx, c, &c.checkWaiters, func(options client.Options, done client.Receiver[api.CheckResult]) client.Call {
		return client.NewCheck(c.directory.view(), options, check, nil, done)
	})
}

// CheckWithin is Check for a server of many callers, which bounds their time and their memory. The timeout needs no timer of its own.
// While such checks are many, each waits a moment for others (convoy.go).
//
// It calls holdAnswer, which must not block, with the size of each entity's answers, one call at a time. An error from it
// drops those answers, and fails their questions.
func (c *Client) CheckWithin(ctx context.Context, timeout time.Duration, check api.Check, holdAnswer func(bytes int) *api.Error) (api.CheckResult, error) {
	w, options := newWaiter[api.CheckResult](&c.checkWaiters), c.optionsOf(ctx)
	if timeout = min(max(timeout, 1), wire.MaxTimeLeft); options.Timeout == 0 || timeout < options.Timeout {
		options.Timeout, options.Expires, options.TimedOut = timeout, true, errPastDeadline
	}
	call := client.NewCheck(c.directory.view(), options, check, holdAnswer, w)
	defer c.convoys.end()
	c.startBlocking(newCall{call: call, release: w.release}, c.convoys.begin(options.Began) && options.Timeout >= minConvoyTimeout)
	return w.wait(ctx, c, call, &c.checkWaiters)
}

// CheckAsync is Check with a callback, and never blocks. It calls done exactly once, perhaps before it returns. Until
// then the questions and the event must not be changed. done must not block, since it holds up other calls' replies.
func (c *Client) CheckAsync(ctx context.Context, check api.Check, done func(api.CheckResult, error)) {
	c.StartCheck(ctx, check, callback[api.CheckResult](done))
}

// HoldBack saves the events of checks with SaveAfter that the caller refuses for want of CPU. It returns once the nodes have been sent
// the events' updates or the names of their keys. The events' strings must not be changed afterwards.
func (c *Client) HoldBack(events []*api.Event, onResult func(api.Result)) {
	defer fatal.OnPanic()
	options := c.optionsOf(context.Background())
	options.Failure, options.ContextEnded, options.HoldsBack = errHeldBack, true, true
	options.Timeout, options.Expires = 1, false // so they wait for no other check's packet
	var held sync.WaitGroup
	held.Add(len(events))
	done := callback[api.CheckResult](func(api.CheckResult, error) { held.Done() })
	calls := make([]client.Call, len(events))
	for i, event := range events {
		calls[i] = client.NewCheck(c.directory.view(), options, api.Check{Event: event, Save: api.SaveAfter, OnResult: onResult}, nil, done)
	}
	c.lock(now())
	c.startIntake()
	for _, call := range calls {
		c.startLocked(newCall{call: call})
	}
	c.unlock(thisGoroutine)
	held.Wait()
}

// StartCheck is CheckAsync with a Receiver.
func (c *Client) StartCheck(ctx context.Context, check api.Check, done client.Receiver[api.CheckResult]) {
	options := c.optionsOf(ctx)
	c.start(newCall{call: client.NewCheck(c.directory.view(), options, check, nil, done), ctx: ctx}, flusher)
}

var (
	errHeldBack     = api.Errorf(api.CodeOverloaded, "the check was refused for want of CPU")
	errPastDeadline = &api.Error{Code: api.CodeUnavailable, Message: "the call's timeout passed", Retryable: true, Cause: context.DeadlineExceeded}
	errCanceled     = &api.Error{Code: api.CodeUnavailable, Message: "the context was canceled", Retryable: true, Cause: context.Canceled}
)

// contextError returns nil unless ctx has ended.
func contextError(ctx context.Context) *api.Error {
	switch err := ctx.Err(); {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled):
		return errCanceled
	default:
		return errPastDeadline
	}
}

type onlyNodeKey struct{}

// WithOnlyNode makes calls with the returned context use only the named node's
// copies, and fail as not_primary or too_stale where those can't serve them.
func WithOnlyNode(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, onlyNodeKey{}, name)
}

// backgroundKey marks the context of the client's own work, which Config.Timeout doesn't bound.
type backgroundKey struct{}

// optionsOf takes from ctx all that a call needs of it. It must run before the call's view is read.
func (c *Client) optionsOf(ctx context.Context) (options client.Options) {
	options.Failure = contextError(ctx)
	options.ContextEnded = options.Failure != nil
	options.Wall = time.Now()
	options.Began = options.Wall.Sub(clockOrigin)
	options.Timeout, options.Expires = c.config.Timeout, c.config.Timeout > 0
	if ctx.Value(backgroundKey{}) != nil {
		options.Timeout, options.Expires = 0, false
	}
	if deadline, ok := ctx.Deadline(); ok {
		if left := max(deadline.Sub(options.Wall), 1); !options.Expires || left < options.Timeout {
			options.Timeout, options.Expires = left, false
		}
	}
	options.Timeout = min(options.Timeout, wire.MaxTimeLeft)
	view := c.directory.view()
	options.Lineage = view.Lineage()
	if shards, isPinned := ctx.Value(shardsKey{}).(int); isPinned && shards != len(view.Shards) {
		options.Failure, options.ContextEnded = client.ErrDoubled, false
	}
	if pinned, isPinned := c.pinnedLineage(ctx); isPinned && pinned != options.Lineage {
		options.Failure, options.ContextEnded = errJobCrossedRecovery, false
	}
	if name, ok := ctx.Value(onlyNodeKey{}).(string); ok {
		node, known := c.directory.view().NodeNamed(name)
		if !known {
			c.directory.request(client.Refresh{Suggested: true})
			options.Failure = api.Errorf(api.CodeNotPrimary, "the cluster has no node named %s", api.Quote(name))
			options.ContextEnded = false
		}
		options.Only = node.ID
	}
	return options
}

func (c *Client) cancel(ctx context.Context, call client.Call) {
	defer fatal.OnPanic()
	core := c.lock(now())
	c.startIntake()
	core.Cancel(call, contextError(ctx))
	c.unlock(thisGoroutine)
}

// waiter is the Receiver of a blocking call.
type waiter[T any] struct {
	result T
	err    *api.Error
	done   chan struct{}
	// decided is set by whichever comes first: the call's end, after which its memory may be reused, or its cancellation.
	decided atomic.Bool
	release func() bool
}

func (w *waiter[T]) decide() bool { return w.decided.CompareAndSwap(false, true) }

func (w *waiter[T]) Receive(result T, err *api.Error) {
	w.result, w.err = result, err
	w.done <- struct{}{}
}

// await runs a call on its caller's goroutine, which also sends the requests and watches the context.
func await[T any](ctx context.Context, c *Client, waiters *sync.Pool, prepare func(client.Options, client.Receiver[T]) client.Call) (T, error) {
	w := newWaiter[T](waiters)
	call := prepare(c.optionsOf(ctx), w)
	c.start(newCall{call: call, release: w.release}, thisGoroutine)
	return w.wait(ctx, c, call, waiters)
}

func newWaiter[T any](waiters *sync.Pool) *waiter[T] {
	w, pooled := waiters.Get().(*waiter[T])
	if !pooled {
		w = &waiter[T]{done: make(chan struct{}, 1)}
		w.release = w.decide
	}
	return w
}

// wait returns the outcome of a call that has been started, and gives the waiter back.
func (w *waiter[T]) wait(ctx context.Context, c *Client, call client.Call, waiters *sync.Pool) (T, error) {
	if ended := ctx.Done(); ended == nil {
		<-w.done
	} else {
		select {
		case <-w.done:
		case <-ended:
			if w.decide() {
				c.cancel(ctx, call)
			}
			<-w.done
		}
	}
	result, err := w.result, w.err
	*w = waiter[T]{done: w.done, release: w.release}
	waiters.Put(w)
	return result, asError(err)
}

// asError keeps a nil *api.Error from becoming an error that isn't nil.
func asError(err *api.Error) error {
	if err == nil {
		return nil
	}
	return err
}

// callback makes a Receiver of a function.
type callback[T any] func(T, error)

func (done callback[T]) Receive(result T, err *api.Error) { done(result, asError(err)) }
