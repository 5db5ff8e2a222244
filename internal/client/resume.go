package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// An election leaves writes in the clients, which all hear of its end at once. After a long one, those would together keep the survivors
// from their checks. So a client sends a large backlog in resumeSteps parts. The events of checks have a window of their own, so it sends
// those together, at a random moment. Their entities may be flagged until then, so that moment is within as long again as they have waited.
const (
	resumeSteps, resumeStep = 32, 10 * time.Millisecond
	leastResumed            = 64
)

type resumption struct {
	events, writes       []*op
	eventsDue, writesDue flow.Instant
	// perStep is zero while writes that were added are unsorted.
	perStep int
}

func (c *Client) resumeSoon(w *write) {
	r := &c.resuming
	if !w.fromCheck {
		r.writes, r.perStep = append(r.writes, &w.op), 0
		return
	}
	if len(r.events) == 0 {
		r.eventsDue = c.now + time.Duration(c.config.Rand.Int64N(int64(min(c.now-w.parkedAt, resumeSteps*resumeStep))+1))
	}
	r.events = append(r.events, &w.op)
}

// resumeWrites routes what is due, oldest first, and returns when more is.
func (c *Client) resumeWrites() flow.Instant {
	r, due := &c.resuming, flow.Never
	if c.closed {
		return due
	}
	if events := r.events; len(events) > 0 && c.now >= r.eventsDue {
		r.events = nil
		c.routeAll(events)
	}
	if len(r.writes) > 0 && c.now >= r.writesDue {
		if r.perStep == 0 {
			slices.SortStableFunc(r.writes, func(a, b *op) int { return cmp.Compare(a.parkedAt, b.parkedAt) })
			r.perStep = max(leastResumed, len(r.writes)/resumeSteps)
		}
		part := r.writes[:min(r.perStep, len(r.writes))]
		r.writes, r.writesDue = r.writes[len(part):], c.now+resumeStep
		c.routeAll(part)
		clear(part)
	}
	if len(r.events) > 0 {
		due = r.eventsDue
	}
	if len(r.writes) > 0 {
		due = min(due, r.writesDue)
	}
	return due
}

func (c *Client) routeAll(ops []*op) {
	for _, o := range ops {
		if !c.discard(o) {
			c.route(o)
		}
	}
}
