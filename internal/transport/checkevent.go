package transport

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the parts of a check that concern its own event, when that is sent in the queries: with SaveAfter, and
// for questions that exclude the event.

// chooseDispatcher decides how long the check waits for a primary. Only a primary knows the events that race with a
// check, so one that saves after or excludes its event doesn't leave a primary that is merely slow: whoever could slow one down could then pass
// a limit.
//
// A cluster that is being upgraded saves first, which promises more.
func (c *checkCall) chooseDispatcher(client *Client) {
	c.upgraded = client.directory.view().Rules >= codec.RulesV2
	c.savesAfter = c.check.Save == api.SaveAfter && c.check.Event != nil && c.upgraded
	c.excludes = c.check.Saves() && hasExcludingQuestion(&c.check, client.directory.view().Schema)
	c.dispatcher = client.reads
	if c.check.Read == api.ReadPrimaryOnly || c.check.Read == api.ReadPrimary && (c.savesAfter || c.excludes) {
		c.dispatcher = client.primaryReads
	}
}

func hasExcludingQuestion(check *api.Check, s *schema.Schema) bool {
	if named := s.Check(check.Name); named != nil {
		return slices.ContainsFunc(named.Values, func(v schema.CheckValue) bool { return v.ExcludeEvent })
	}
	return slices.ContainsFunc(check.Questions, func(q api.Question) bool { return q.ExcludeEvent })
}

func excludesEvent(q codec.Query) bool { return q.ExcludesEvent }

var errCannotExclude = api.Errorf(api.CodeUnavailable, "exclude_event: works once every node has been upgraded; see `lately status`")

// attachEvent puts the event into those of the planned queries that need it.
func (c *checkCall) attachEvent(v *view) *api.Error {
	excluding := c.check.Saves() && slices.ContainsFunc(c.plan.Queries, excludesEvent)
	switch {
	case !c.savesAfter && !excluding:
		return nil
	case !c.upgraded:
		return errCannotExclude
	}
	w := c.dispatcher.client.writes
	e := w.encodings.Get().(*encoding)
	defer w.recycle(e)
	var (
		undeclared int
		invalid    *api.Error
	)
	e.updates, e.bytes, undeclared, invalid = e.liveEncoder(v.codec).AppendCheckEvent(e.updates[:0], e.bytes[:0], c.check.Event)
	switch {
	case invalid != nil:
		return invalid
	case !c.savesAfter:
		v.codec.SaveFirst(c.plan, e.updates)
		c.beforeEvent = c.mustSave()
		return nil
	case c.mustSave():
		c.save = newAsyncSave(c, v.codec, e, undeclared)
	}
	v.codec.SaveAfter(c.plan, e.updates)
	return nil
}

// isDue reports whether a query is to be sent in this round.
func (c *checkCall) isDue(planned *codec.Query) bool {
	if c.beforeEvent && !planned.ExcludesEvent {
		return false
	}
	return planned.Use == codec.CountEvent || slices.ContainsFunc(planned.Questions, c.isOpen)
}

// submitWithEvent sends the queries and the event, in one packet to each node. A node serves them in order, so it
// answers what leaves the event out before it can have applied it, and the rest once it knows whether it has taken it.
func (c *checkCall) submitWithEvent() {
	d := c.dispatcher
	d.cork()
	defer d.uncork()
	c.submitQueries(true)
	if c.mustSave() && c.state == callWaiting {
		c.result.Result = &c.save.predicted
		c.save.send()
	}
	c.submitQueries(false)
}

var errNotTaken = api.Errorf(api.CodeUnavailable, "a primary has not taken the event yet: it is busy, or is being replaced")

// predictResult sums up what the copies that answered expect of the event. A rejection fails the check.
func (c *checkCall) predictResult() {
	r := c.result.Result
	r.Status = api.Pending
	var rejection *api.Error
	for i := range c.plan.Queries {
		q := &c.plan.Queries[i]
		switch outcome := q.Verdict.Outcome(); {
		case q.Use != codec.CountEvent || q.Update < 0:
		case outcome.OK() || outcome.Retryable():
			r.MayCount = true // for this entity
			if !q.Verdict.Taken() {
				r.Status = api.Unknown
			}
		default:
			r.MayCount = r.MayCount || q.Verdict.MayCount()
			if rejection == nil || rejection.Code == api.CodeErased {
				rejection = outcome.Err()
			}
		}
	}
	switch {
	case rejection != nil:
		r.Status, r.Err, c.err = api.Rejected, rejection, rejection
		c.save.rejected.Store(new(*r))
	case c.err != nil:
		r.Status, r.Err, r.MayCount = api.Unknown, c.err, false
	case r.Status == api.Unknown:
		r.Err, r.MayCount = errNotTaken, false
	default:
		r.MayCount = false
	}
}

// saveAfterExcluding goes on from the questions that exclude the event to saving it first.
func (c *checkCall) saveAfterExcluding() {
	c.dispatcher.mu.Lock()
	c.state, c.unwatch, c.beforeEvent = callNew, nil, false
	c.dispatcher.mu.Unlock()
	c.saveFirst()
}
