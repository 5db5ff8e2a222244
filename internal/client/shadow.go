package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The shadow values that couldn't ride with a check's first round are asked once its served values are final (see package codec).
// Nothing that happens from then on changes those. Each such round gets a small part of the timeout, and none begins in an overload.

const (
	// A round of shadow values may take one part in shadowShare of its check's timeout.
	shadowShare = 8
	// maxShadowReads bounds those of all the checks that wait, so that they leave room for others in the client's queues.
	maxShadowReads = 1024
)

var (
	errShadowTooSlow  = api.Errorf(api.CodeUnavailable, "the shadow values took longer than an eighth of the check's timeout")
	errShadowsDropped = api.Errorf(api.CodeOverloaded, "there is no time to spare for this shadow value")
	errShadowTooLarge = api.Errorf(api.CodeTooLarge, "the check's shadow values take over %d KiB; ask for fewer items", codec.MaxSpareBytes>>10)
	errShadowUnsure   = api.Errorf(api.CodeUnavailable, "this shadow value was not asked, since the schema is changing, or a shard has yet to take the event")
)

// ShadowBudget bounds what shadow values take from a batch, whose checks share one timeout and one limit on their answers. Once it is
// spent, the remaining checks go without them.
type ShadowBudget struct {
	until flow.Instant
	bytes atomic.Int64
}

// NewShadowBudget gives a batch's shadow values the first quarter of its time.
func NewShadowBudget(options Options) *ShadowBudget {
	if options.Timeout == 0 {
		return &ShadowBudget{until: flow.Never}
	}
	return &ShadowBudget{until: options.Began + options.Timeout/4}
}

// NoteAnswer counts any of the batch's answers.
func (b *ShadowBudget) NoteAnswer(bytes int) { b.bytes.Add(int64(bytes)) }

// IsSpent reports false if b is nil.
func (b *ShadowBudget) IsSpent(now flow.Instant) bool {
	return b != nil && (now >= b.until || b.bytes.Load() > api.MaxRequestBytes/4)
}

// shadowRounds is a check's part of that.
type shadowRounds struct {
	// failure, once set, is the error of every shadow value that has yet to be asked.
	failure  *api.Error
	deadline flow.Instant // of the present round, or zero before the first
	reads    int          // that count in shadowChecks.reads
	bytes    int          // of their answers
}

// shadowChecks lists the checks that are in a round of shadow values.
type shadowChecks struct {
	checks   []*Check
	earliest flow.Instant // of their deadlines
	reads    int
}

func (l *shadowChecks) due() flow.Instant {
	if len(l.checks) == 0 {
		return flow.Never
	}
	return l.earliest
}

// add drops the checks that have ended before the list grows, since their deadlines may be hours away.
func (l *shadowChecks) add(k *Check) {
	if len(l.checks) == cap(l.checks) {
		waiting := slices.DeleteFunc(l.checks, func(held *Check) bool { return !held.waiting() })
		l.checks = slices.Grow(waiting, len(waiting))
	}
	l.earliest, l.checks = min(l.due(), k.shadows.deadline), append(l.checks, k)
}

func (k *Check) asksShadows() bool { return k.round >= askingShadows }

// beginShadowRound returns why the planned round may not be sent, or else sets its deadline.
func (k *Check) beginShadowRound(c *Client) *api.Error {
	all, reads := &c.calls.heldUp, len(k.queries())
	isTaken, _ := k.eventsFate()
	switch {
	case k.shadows.failure != nil:
		return k.shadows.failure
	case k.stale || !isTaken:
		return errShadowUnsure
	case k.FromEvent: // no caller waits for an alert, whose condition may be a shadow value
		return nil
	case c.now < c.limits.until || all.reads-k.shadows.reads+reads > maxShadowReads || k.ShadowBudget.IsSpent(c.now):
		return errShadowsDropped
	}
	k.countShadowReads(c, reads)
	wait := api.DefaultTimeout / shadowShare
	if k.Timeout != 0 {
		wait = max(min(k.Timeout/shadowShare, (k.deadline()-c.now)/2), time.Nanosecond)
	}
	if k.ShadowBudget != nil {
		wait = min(wait, k.ShadowBudget.until-c.now)
	}
	isFirst := k.shadows.deadline == 0
	if k.shadows.deadline, k.reusable = c.now+wait, false; isFirst {
		all.add(k)
	}
	return nil
}

func (k *Check) countShadowReads(c *Client, reads int) {
	c.calls.heldUp.reads += reads - k.shadows.reads
	k.shadows.reads = reads
}

// eventsFate reports whether a later read will count the check's event, if that is to be saved, and whether no earlier call had saved it.
func (k *Check) eventsFate() (isTaken, isNew bool) {
	if !k.savesAfter() {
		return true, k.result.Result != nil && k.result.Result.Status == api.Saved
	}
	isTaken, isNew = true, true
	for i := range k.plan.Queries {
		if q := &k.plan.Queries[i]; bringsUpdate(*q) {
			isTaken = isTaken && q.Verdict.Taken() && q.Verdict.Outcome().OK()
			isNew = isNew && q.Verdict.Outcome() == codec.Saved
		}
	}
	return isTaken, isNew
}

// holdShadowAnswer is asked for room before the answers of a round of shadow values are kept.
func (k *Check) holdShadowAnswer(bytes int) *api.Error {
	if k.shadows.bytes+bytes > codec.MaxSpareBytes && !k.FromEvent {
		return errShadowTooLarge
	}
	if k.ShadowBudget.IsSpent(k.Began) {
		return errShadowsDropped
	}
	k.shadows.bytes += bytes
	return nil
}

func (c *Client) failSlowShadows() {
	if c.now < c.calls.heldUp.due() {
		return
	}
	checks := c.calls.heldUp.checks
	c.calls.heldUp.checks = nil
	for _, k := range checks {
		if k.waiting() && c.now < k.shadows.deadline {
			c.calls.heldUp.add(k)
		} else {
			c.abort(&k.call, errShadowTooSlow)
		}
	}
}
