package transport

import (
	"slices"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the parts of a check that concern its own event, when that travels in the queries: with SaveAfter, and
// for questions that exclude the event.

// chooseLane decides how patient the check is. Only a primary knows the events that race with a check, so one with
// SaveAfter doesn't leave a primary that is merely slow: whoever could slow one down could then pass a limit.
//
// A cluster that is being upgraded saves first, which promises more.
func (k *checkCall) chooseLane(c *Client) {
	k.upgraded = c.directory.view().Rules >= codec.RulesV2
	k.after = k.check.Save == api.SaveAfter && k.check.Event != nil && k.upgraded
	k.lane = c.reads
	if k.check.Read == api.ReadPrimaryOnly || k.after && k.check.Read == api.ReadPrimary {
		k.lane = c.primaryReads
	}
}

// mode says which copies may answer the query's next try.
func (q *query) mode() wire.Mode {
	k, l := q.call, q.call.lane
	mayUseQuorum := q.detoured && q.only == 0 && k.check.Read != api.ReadPrimaryOnly
	switch {
	case q.secondary:
		return wire.Secondary
	case mayUseQuorum && (l == l.client.reads || l.primaryIsGone(&q.trip)):
		return wire.Quorum
	case l == l.client.primaryReads && k.upgraded:
		return wire.PrimaryOnly
	}
	return wire.Primary
}

// primaryIsGone reports whether the machine of a shard's primary says that no such process runs.
func (l *lane) primaryIsGone(t *trip) bool {
	d := l.client.directory
	p := l.peers[d.primary(d.view(), t.shard)]
	return p != nil && p.down != nil && p.refusedDial
}

func excludesEvent(q codec.Query) bool { return q.ExcludesEvent }

var errCannotExclude = api.Errorf(api.CodeUnavailable, "exclude_event: works once every node has been upgraded; see `lately status`")

// bringEvent puts the event into those of the planned queries that need it.
func (k *checkCall) bringEvent(v *view) *api.Error {
	excluding := k.check.Saves() && slices.ContainsFunc(k.plan.Queries, excludesEvent)
	switch {
	case !k.after && !excluding:
		return nil
	case !k.upgraded:
		return errCannotExclude
	}
	w := k.lane.client.writes
	e := w.encodings.Get().(*encoding)
	defer w.recycle(e)
	var (
		undeclared int
		invalid    *api.Error
	)
	e.updates, e.bytes, undeclared, invalid = e.liveEncoder(v.codec).Append(e.updates[:0], e.bytes[:0], k.check.Event)
	switch {
	case invalid != nil:
		return invalid
	case !k.after:
		v.codec.SaveFirst(k.plan, e.updates)
		k.beforeEvent = k.mustSave()
		return nil
	case k.mustSave():
		k.save = newLaterSave(k, v.codec, e, undeclared)
	}
	v.codec.SaveAfter(k.plan, e.updates)
	return nil
}

// isDue reports whether a query is to be sent in this round.
func (k *checkCall) isDue(planned *codec.Query) bool {
	if k.beforeEvent && !planned.ExcludesEvent {
		return false
	}
	return planned.Use == codec.CountEvent || slices.ContainsFunc(planned.Questions, k.isOpen)
}

// submitWithEvent sends the queries and the event, in one packet to each node. A node serves them in order, so it
// answers what leaves the event out before it can have applied it, and the rest once it knows whether it has taken it.
func (k *checkCall) submitWithEvent() {
	l := k.lane
	l.cork()
	defer l.uncork()
	k.submitQueries(true)
	if k.mustSave() && k.state == callWaiting {
		k.result.Result = &k.save.foreseen
		k.save.send()
	}
	k.submitQueries(false)
}

var errNotTaken = api.Errorf(api.CodeUnavailable, "a primary has not taken the event yet: it is busy, or is being replaced")

// foreseeResult sums up what the copies that answered expect of the event. A rejection fails the check.
func (k *checkCall) foreseeResult() {
	r := k.result.Result
	r.Status = api.Pending
	var rejection *api.Error
	for i := range k.plan.Queries {
		q := &k.plan.Queries[i]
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
		r.Status, r.Err, k.err = api.Rejected, rejection, rejection
		k.save.rejected.Store(new(*r))
	case k.err != nil:
		r.Status, r.Err, r.MayCount = api.Unknown, k.err, false
	case r.Status == api.Unknown:
		r.Err, r.MayCount = errNotTaken, false
	default:
		r.MayCount = false
	}
}

// saveAfterExcluding goes on from the questions that exclude the event to saving it first.
func (k *checkCall) saveAfterExcluding() {
	k.lane.mu.Lock()
	k.state, k.unwatch, k.beforeEvent = callNew, nil, false
	k.lane.mu.Unlock()
	k.saveFirst()
}
