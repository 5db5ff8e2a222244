package client

import (
	"slices"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// All of a check's values with `over` share their rounds. So a shadow value that has `over`, or is the list of one, keeps the others
// waiting. It may do that for half of the check's timeout. Its reads then fail, and the others' members are asked in the time that is left.

var errShadowTooSlow = &api.Error{Code: api.CodeUnavailable, Message: "half of the timeout passed, and the check's other values with over could wait no longer", Retryable: true}

// heldUpChecks lists the checks whose next round may wait only for shadow values.
type heldUpChecks struct {
	checks   []*Check
	earliest flow.Instant // of their shadowDeadlines
}

func (k *Check) shadowDeadline() flow.Instant { return k.Began + k.halfTimeout() }

func (l *heldUpChecks) due() flow.Instant {
	if len(l.checks) == 0 {
		return flow.Never
	}
	return l.earliest
}

// add drops the checks that have ended before the list grows, since their deadlines may be hours away.
func (l *heldUpChecks) add(k *Check) {
	if len(l.checks) == cap(l.checks) {
		waiting := slices.DeleteFunc(l.checks, func(held *Check) bool { return !held.waiting() })
		l.checks = slices.Grow(waiting, len(waiting))
	}
	l.earliest, l.checks = min(l.due(), k.shadowDeadline()), append(l.checks, k)
}

// readsThatHoldUp returns the open reads, if all are of shadow values and a value that callers rely on may need another round.
func (k *Check) readsThatHoldUp() (open []*read) {
	isLastRound := k.round == askingLateMembers || k.round == askingMembers && !k.check.Saves()
	if k.result.Names == nil || k.stale || isLastRound || !slices.ContainsFunc(k.named.Hops, func(h schema.Hop) bool { return !k.named.Values[h.Value].Shadow }) {
		return nil
	}
	isServed := func(answer int) bool { return !k.named.IsShadow(k.plan, answer) }
	for i := range k.reads {
		switch r := &k.reads[i]; {
		case r.done:
		case r.event != nil || len(r.query.Questions) == 0 || slices.ContainsFunc(r.query.Questions, isServed):
			return nil
		default:
			open = append(open, r)
		}
	}
	return open
}

// watchShadows follows the end of a read, if others are open.
func (k *Check) watchShadows(c *Client) {
	if !k.isHeldUp && k.Timeout != 0 && k.readsThatHoldUp() != nil {
		k.isHeldUp, k.reusable = true, false
		c.calls.heldUp.add(k)
	}
}

func (c *Client) failSlowShadows() {
	if c.now < c.calls.heldUp.due() {
		return
	}
	checks := c.calls.heldUp.checks
	c.calls.heldUp.checks = nil
	for _, k := range checks {
		switch {
		case !k.waiting():
		case c.now < k.shadowDeadline():
			c.calls.heldUp.add(k)
		default:
			for _, r := range k.readsThatHoldUp() {
				if !r.done {
					c.fail(&r.op, c.explain(&r.op, errShadowTooSlow))
				}
			}
			k.isHeldUp = false
		}
	}
}
