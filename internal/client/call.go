package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Call is one Record, Check or other call. Its constructor encodes it, which needs no lock. The shell then passes it to
// Client.Start, and gets it back exactly once in Output.Finished.
type Call interface {
	base() *call
	// encode encodes the call again, for a newer schema.
	encode(*View)
	// submit sends what encode has prepared.
	submit(*Client)
	// abort gives up on whatever is unfinished.
	abort(c *Client, reason *api.Error)
	// finish runs the caller's callback.
	finish()
}

// A Receiver takes a call's outcome, exactly once, and must not block. It is an interface so that the public package
// can adapt its callers' callbacks without allocating a closure for each call.
type Receiver[T any] interface {
	Receive(result T, err *api.Error)
}

// Options are the settings that every call has.
type Options struct {
	// Began is when the call was made, by the clock of Client.Advance, and Wall is the same moment by the calendar.
	Began flow.Instant
	Wall  time.Time
	// Timeout is how long the caller waits, or zero if it has set no limit. Reads carry what is left of it.
	Timeout time.Duration
	// Expires has the client end the call once Timeout has passed. Otherwise the shell calls Cancel then.
	Expires bool
	// TimedOut, if set, is the error of a call that has expired.
	TimedOut *api.Error
	// Blocking says that the caller does nothing else until the call ends.
	Blocking bool
	// Only, if not zero, is the one node that may be asked.
	Only shardmap.NodeID
	// Lineage is the client's from before the call was encoded. The call fails if the client has left it by the start.
	Lineage shardmap.Lineage
	// IsPinned ends the call as soon as the client leaves that lineage. Other calls go on, if the next lineage has their schema.
	IsPinned bool
	// Schema, if not zero, is the only version of the schema that a check may be encoded with. See errOtherSchema.
	Schema uint32
	// FromEvent has a named check measure its windows from its event's time.
	FromEvent bool
	// SavedTypes, with FromEvent, are the only entity types for which the check saves its event. A stream saves it for the others.
	SavedTypes *[]schema.EntityID
	// ShadowBudget, if set, is shared by the checks of a batch.
	ShadowBudget *ShadowBudget
	// Failure, if set, ends the call as soon as it starts, with nothing encoded or sent.
	Failure *api.Error
	// ContextEnded says that Failure is only that of the caller's context. A check that saves after still saves its event.
	ContextEnded bool
	// HoldsBack, with ContextEnded, says that the caller itself refuses the check. It then ends as one that the client holds back (heldchecks.go).
	HoldsBack bool
}

// call is what the client keeps of every Call.
type call struct {
	Options
	self       Call
	state      callState
	list       *callList
	prev, next *call
	// release, if set, is the shell's. It runs before the caller's callback.
	release func() bool
	// reusable says that the call comes from a pool, and has met no trouble so far. See reuse.go.
	reusable bool
	// confirmed says that the cluster has confirmed, since the call began, the schema that it is now encoded with. Until then
	// a newer schema may accept what this one refuses.
	confirmed bool
}

type callState uint8

const (
	callNew callState = iota
	callWaiting
	callEnded
)

func (k *call) base() *call            { return k }
func (k *call) waiting() bool          { return k.state == callWaiting }
func (k *call) deadline() flow.Instant { return k.Began + k.Timeout }

// halfTimeout is how long a check waits for a silent primary before it is about to fail.
func (k *call) halfTimeout() time.Duration {
	if k.Timeout == 0 {
		return flow.Never
	}
	return k.Timeout / 2
}

// callLists holds the calls that have not ended.
type callLists struct {
	// All but untimed are in the order of their deadlines. saves has the events of checks with SaveAfter, and pendingSaves those that
	// were called pending and have outlasted flow.SaveAfterTimeout.
	timed, untimed, saves, pendingSaves callList
	// awaitingMap wait for the next refresh of the map, and refreshing for the one that is under way.
	awaitingMap, refreshing []*call
	// someOutdated says that awaitingMap may hold writes for which the client's schema is new enough already.
	someOutdated bool
	heldUp       shadowChecks
	// shared is nil unless the calls share their memory with those of other clients.
	shared *SharedMemory
}

type callList struct{ head, tail *call }

// all returns a list of its own, so the caller may end the calls.
func (l *callLists) all() (calls []*call) {
	for _, list := range [...]*callList{&l.timed, &l.untimed, &l.saves, &l.pendingSaves} {
		for k := list.head; k != nil; k = k.next {
			calls = append(calls, k)
		}
	}
	return calls
}

func (l *callLists) nextDeadline() flow.Instant {
	deadline := l.heldUp.due()
	for _, head := range [...]*call{l.timed.head, l.saves.head, l.pendingSaves.head} {
		if head != nil {
			deadline = min(deadline, head.deadline())
		}
	}
	return deadline
}

// Start sends a call. release, if not nil, runs when the call has ended, outside the shell's lock. It reports true if the
// shell will never use the call again, even to cancel it, and the call's memory may then be reused.
func (c *Client) Start(call Call, release func() bool) {
	k, list := call.base(), &c.calls.untimed
	if k.Expires {
		list = &c.calls.timed
	}
	k.release = release
	c.register(k, list)
	failure := k.Failure
	check, isCheck := call.(*Check)
	switch savesAfter := isCheck && check.savesAfter(); {
	case c.closed || c.closing && savesAfter:
		failure = ErrClosed
	case k.Lineage != c.view.Lineage() && (k.IsPinned || !c.continues(k.Lineage)):
		failure = cmp.Or(failure, errRecovered)
	case k.Lineage != c.view.Lineage() && k.Only != 0 && c.hasNewNodes():
		failure = cmp.Or(failure, errNodeReplaced)
	case savesAfter && k.ContextEnded:
		failure = nil
	}
	if failure != nil {
		c.abort(k, failure)
	} else if k.Lineage != c.view.Lineage() && c.isDoubled() {
		c.moveCall(k)
	}
	if k.waiting() {
		call.submit(c)
	}
}

// Cancel ends a call that has been started, unless it has ended already.
func (c *Client) Cancel(call Call, reason *api.Error) { c.abort(call.base(), reason) }

func (c *Client) register(k *call, list *callList) {
	k.state, k.list, k.prev = callWaiting, list, list.tail
	for k.Expires && k.prev != nil && k.prev.deadline() > k.deadline() {
		k.prev = k.prev.prev
	}
	if k.prev == nil {
		k.next, list.head = list.head, k
	} else {
		k.next, k.prev.next = k.prev.next, k
	}
	if k.next == nil {
		list.tail = k
	} else {
		k.next.prev = k
	}
}

// end hands a waiting call back to the shell.
func (c *Client) end(k *call) { c.endInto(&c.out.Finished, k) }

func (c *Client) endInto(finished *Finished, k *call) {
	k.unregister()
	k.state = callEnded
	if save, ok := k.self.(*eventSave); ok {
		save.unwatch(c)
	}
	finished.add(k)
}

func (k *call) unregister() {
	if k.prev == nil {
		k.list.head = k.next
	} else {
		k.prev.next = k.next
	}
	if k.next == nil {
		k.list.tail = k.prev
	} else {
		k.next.prev = k.prev
	}
	k.prev, k.next = nil, nil
}

func (c *Client) abort(k *call, reason *api.Error) {
	if k.waiting() {
		k.reusable = false
		k.self.abort(c, reason)
	}
}

func (c *Client) abortAll(reason *api.Error) {
	for _, list := range [...]*callList{&c.calls.timed, &c.calls.untimed, &c.calls.saves, &c.calls.pendingSaves} {
		for list.head != nil {
			c.abort(list.head, reason)
		}
	}
}

var errTimedOut = &api.Error{Code: api.CodeUnavailable, Message: "the client's timeout passed", Retryable: true, Cause: context.DeadlineExceeded}

func (c *Client) expireCalls() {
	for _, list := range [...]*callList{&c.calls.timed, &c.calls.saves, &c.calls.pendingSaves} {
		for list.head != nil && list.head.deadline() <= c.now {
			k := list.head
			if save, ok := k.self.(*eventSave); ok && save.calledPending && list == &c.calls.saves {
				k.unregister()
				k.Timeout = flow.PendingTimeout
				c.register(k, &c.calls.pendingSaves)
			} else {
				c.abort(k, cmp.Or(k.TimedOut, errTimedOut))
			}
		}
	}
}

// awaitMap has a waiting call encoded again after the next refresh of the map.
func (c *Client) awaitMap(k *call) {
	const bytesPerCall = 1 << 10
	if len(c.calls.awaitingMap) > c.config.MaxPendingBytes/bytesPerCall {
		c.abort(k, errQueueFull)
		return
	}
	k.reusable = false
	c.calls.awaitingMap = append(c.calls.awaitingMap, k)
	c.out.Refresh.Awaited = true
}

// BeginRefresh is called before the shell asks for the map. A call that needs a newer one from now on waits for the next.
func (c *Client) BeginRefresh() {
	c.dials.fetchPaid = false
	c.calls.refreshing = append(c.calls.refreshing, c.calls.awaitingMap...)
	c.calls.awaitingMap = nil
}

// EndRefresh is called once that request has succeeded or failed, and after SetView. confirmed says that a node has
// confirmed the schema as the newest in force. Without that, a call that the schema refuses waits for another refresh.
func (c *Client) EndRefresh(confirmed bool) {
	calls := c.calls.refreshing
	c.calls.refreshing = nil
	c.encodeAgain(calls, confirmed)
}

// FailRefresh takes the place of EndRefresh if the cluster has refused the client's token, so that waiting is of no use.
func (c *Client) FailRefresh(reason *api.Error) {
	calls := c.calls.refreshing
	c.calls.refreshing = nil
	for _, k := range calls {
		c.abort(k, reason)
	}
}

// resumeOutdated spares a second refresh to the writes that were refused during or after the one that brought their schema.
func (c *Client) resumeOutdated() {
	if !c.calls.someOutdated {
		return
	}
	c.calls.someOutdated = false
	var outdated []*call
	c.calls.awaitingMap = slices.DeleteFunc(c.calls.awaitingMap, func(k *call) bool {
		w, isWrite := k.self.(*Write)
		if isWrite && w.isOutdated(c.view) {
			outdated = append(outdated, k)
			return true
		}
		return false
	})
	c.encodeAgain(outdated, false)
}

func (c *Client) encodeAgain(calls []*call, confirmed bool) {
	for _, k := range calls {
		if k.rulesOut(c.view) {
			c.abort(k, errOtherSchema)
		} else if k.waiting() {
			k.confirmed = confirmed
			k.self.encode(c.view)
			k.self.submit(c)
		}
	}
}

// Finished is a list of calls that have ended.
type Finished struct{ head, tail *call }

func (f *Finished) add(k *call) { f.include(Finished{k, k}) }

func (f *Finished) include(more Finished) {
	switch {
	case f.head == nil:
		*f = more
	case more.head != nil:
		f.tail.next, f.tail = more.head, more.tail
	}
}

// Finish runs the calls' callbacks, in the order in which they ended.
func (f Finished) Finish() {
	for k := f.head; k != nil; {
		next := k.next
		k.next = nil
		reuses := k.release != nil && k.release() && k.reusable
		if k.self.finish(); reuses {
			k.self.(reusable).reuse()
		}
		k = next
	}
}

// Released is the release of a shell that never cancels the call.
func Released() bool { return true }

// Failed reports whether a call has Options.Failure, and so will end as soon as it starts.
func Failed(call Call) bool { return call.base().Failure != nil }
