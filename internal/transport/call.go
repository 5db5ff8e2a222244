package transport

import (
	"context"
	"errors"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// call is what a lane keeps of one Record, Check or other call, in order to end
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
	// abort gives up on whatever is unfinished. It runs under the lane's lock.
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

// callList holds a lane's unfinished calls, by deadline.
type callList struct {
	head, tail  *call
	awaitingMap []*call
}

func (l *lane) listOf(c *call) *callList {
	if c.deadline == 0 {
		return &l.untimed
	}
	return &l.calls
}

// enter makes c a waiting call of the lane. If the lane is closed, or the call's context
// ended while it was encoding, it ends c instead and returns false.
func (l *lane) enter(c *call) bool {
	var reason *api.Error
	if c.state == callNew {
		l.listOf(c).insert(c)
		l.watchContext(c)
		l.startTicking()
	} else {
		reason = contextError(c.ctx)
	}
	if l.closed {
		reason = errClosed
	}
	c.state = callWaiting
	if reason != nil {
		l.abortCall(c, reason)
	}
	return reason == nil
}

// watchContext costs the same however many calls wait. Polling their contexts would slow a client most when it is behind.
func (l *lane) watchContext(c *call) {
	if c.ctx.Done() == nil {
		return
	}
	c.unwatch = context.AfterFunc(c.ctx, func() {
		l.mu.Lock()
		defer l.unlock()
		l.abortCall(c, contextError(c.ctx))
	})
}

// end schedules a waiting call's callback.
func (l *lane) end(c *call) {
	l.listOf(c).remove(c)
	c.state = callEnded
	c.next, l.ended = l.ended, c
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

func (l *lane) expireCalls(t instant) {
	for c := l.calls.head; c != nil && c.deadline <= t; {
		next := c.next
		l.abortCall(c, errTimedOut)
		c = next
	}
}

func (l *lane) abortCall(c *call, reason *api.Error) {
	if c.state == callWaiting {
		c.owner.abort(reason)
		l.end(c)
	}
}

// awaitMap has a waiting call encoded again after the next refresh of the map.
func (l *lane) awaitMap(c *call) {
	const bytesPerCall = 1 << 10
	if len(l.calls.awaitingMap) > l.client.config.MaxPendingBytes/bytesPerCall {
		l.abortCall(c, errQueueFull)
		return
	}
	if l.calls.awaitingMap = append(l.calls.awaitingMap, c); len(l.calls.awaitingMap) == 1 {
		l.client.directory.beforeRefresh(l.takeAwaitingMap)
	}
}

// takeAwaitingMap runs just before a refresh, and what it returns just after.
func (l *lane) takeAwaitingMap() (after func()) {
	l.mu.Lock()
	calls := l.calls.awaitingMap
	l.calls.awaitingMap = nil
	l.mu.Unlock()
	return func() {
		for _, c := range calls {
			l.mu.Lock()
			waiting := c.state == callWaiting
			if waiting {
				c.state = callEncoding
			}
			l.mu.Unlock()
			if waiting {
				c.owner.encodeAgain()
			}
		}
	}
}
