package transport

import (
	"context"
	"errors"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// call is what a dispatcher keeps of one Record, Check or other call, in order to end
// it exactly once.
type call struct {
	owner      callOwner
	prev, next *call
	ctx        context.Context
	unwatch    func() bool     // stops the watch on ctx, if there is one
	deadline   instant         // from Config.Timeout; 0 for none
	only       shardmap.NodeID // from WithOnlyNode; 0 for any
	state      callState
}

type callState uint8

const (
	callNew callState = iota
	callWaiting
	// An encoding call is reading its caller's data outside the lock, so it
	// can't be ended: its callback would hand that data back.
	callEncoding
	callEnded
)

type callOwner interface {
	// abort gives up on whatever is unfinished. It runs under the dispatcher's lock.
	abort(reason *api.Error)
	// finish runs the callback, outside the lock.
	finish()
	// encodeAgain starts over with a fresh map, outside the lock.
	encodeAgain()
}

var (
	errTimedOut     = &api.Error{Code: api.CodeUnavailable, Message: "the client's timeout passed", Retryable: true, Cause: context.DeadlineExceeded}
	errPastDeadline = &api.Error{Code: api.CodeUnavailable, Message: "the context's deadline passed", Retryable: true, Cause: context.DeadlineExceeded}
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

// newCall takes from ctx all that a call needs of it.
func (c *Client) newCall(ctx context.Context, owner callOwner) (call, *api.Error) {
	started := call{owner: owner, ctx: ctx}
	if err := contextError(ctx); err != nil {
		return started, err
	}
	if c.config.Timeout > 0 {
		started.deadline = now() + c.config.Timeout
	}
	if name, ok := ctx.Value(onlyNodeKey{}).(string); ok {
		node, known := c.directory.view().NodeNamed(name)
		if !known {
			c.directory.suggestRefresh()
			return started, api.Errorf(api.CodeNotPrimary, "the cluster has no node named %s", api.Quote(name))
		}
		started.only = node.ID
	}
	return started, nil
}

// callList holds a dispatcher's unfinished calls, by deadline.
type callList struct {
	head, tail  *call
	awaitingMap []*call
}

func (d *dispatcher) listOf(c *call) *callList {
	if c.deadline == 0 {
		return &d.untimed
	}
	return &d.calls
}

// register makes c a waiting call of the dispatcher. If the dispatcher is closed, or the call's context
// ended while it was encoding, it ends c instead and returns false.
func (d *dispatcher) register(c *call) bool {
	var reason *api.Error
	if c.state == callNew {
		d.listOf(c).insert(c)
		d.watchContext(c)
		d.startTicking()
	} else {
		reason = contextError(c.ctx)
	}
	if d.closed {
		reason = errClosed
	}
	c.state = callWaiting
	if reason != nil {
		d.abortCall(c, reason)
	}
	return reason == nil
}

// watchContext costs the same however many calls wait. Polling their contexts would slow a client most when it is behind.
func (d *dispatcher) watchContext(c *call) {
	if c.ctx.Done() == nil {
		return
	}
	c.unwatch = context.AfterFunc(c.ctx, func() {
		d.mu.Lock()
		defer d.unlock()
		d.abortCall(c, contextError(c.ctx))
	})
}

// end schedules a waiting call's callback.
func (d *dispatcher) end(c *call) {
	d.listOf(c).remove(c)
	c.state = callEnded
	c.next, d.ended = d.ended, c
}

func (s *callList) insert(c *call) {
	c.prev = s.tail
	for c.prev != nil && c.prev.deadline > c.deadline {
		c.prev = c.prev.prev
	}
	if c.prev == nil {
		c.next, s.head = s.head, c
	} else {
		c.next, c.prev.next = c.prev.next, c
	}
	if c.next == nil {
		s.tail = c
	} else {
		c.next.prev = c
	}
}

func (s *callList) remove(c *call) {
	if c.prev == nil {
		s.head = c.next
	} else {
		c.prev.next = c.next
	}
	if c.next == nil {
		s.tail = c.prev
	} else {
		c.next.prev = c.prev
	}
	c.prev, c.next = nil, nil
}

func (d *dispatcher) expireCalls(at instant) {
	for c := d.calls.head; c != nil && c.deadline <= at; {
		next := c.next
		d.abortCall(c, errTimedOut)
		c = next
	}
}

func (d *dispatcher) abortCall(c *call, reason *api.Error) {
	if c.state == callWaiting {
		c.owner.abort(reason)
		d.end(c)
	}
}

// awaitMap has a waiting call encoded again after the next refresh of the map.
func (d *dispatcher) awaitMap(c *call) {
	const bytesPerCall = 1 << 10
	if len(d.calls.awaitingMap) > d.client.config.MaxPendingBytes/bytesPerCall {
		d.abortCall(c, errQueueFull)
		return
	}
	d.calls.awaitingMap = append(d.calls.awaitingMap, c)
	if len(d.calls.awaitingMap) == 1 {
		d.client.directory.beforeRefresh(d.takeAwaitingMap)
	}
}

// takeAwaitingMap runs just before a refresh, and what it returns just after.
func (d *dispatcher) takeAwaitingMap() (after func()) {
	d.mu.Lock()
	calls := d.calls.awaitingMap
	d.calls.awaitingMap = nil
	d.mu.Unlock()
	return func() {
		for _, c := range calls {
			d.mu.Lock()
			waiting := c.state == callWaiting
			if waiting {
				c.state = callEncoding
			}
			d.mu.Unlock()
			if waiting {
				c.owner.encodeAgain()
			}
		}
	}
}
