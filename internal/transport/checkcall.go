package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (c *checkCall) newAnswers(n int) []api.Answer {
	return append(c.check.Into[:0:len(c.check.Into)], make([]api.Answer, n)...)
}

var plans = sync.Pool{New: func() any { return new(codec.Plan) }}

// checkCall is one Check. It asks one query of each entity.
type checkCall struct {
	call
	dispatcher *dispatcher
	check      api.Check
	done       Receiver[api.CheckResult]
	result     api.CheckResult
	err        *api.Error
	holdAnswer func(bytes int) *api.Error // or nil

	plan       *codec.Plan
	queries    []query
	unanswered int
	planned    bool // at least once
	stale      bool // a shard has another schema version

	upgraded    bool              // the cluster has RulesV2
	savesAfter  bool              // the event is saved behind the answers
	excludes    bool              // some question leaves the event out
	named       *codec.NamedCheck // that the answers are of
	save        *asyncSave        // which does that
	beforeEvent bool              // it is asking the questions that exclude an event that is yet to be saved first

	inlineQueries [4]query
}

// encodeAgain plans the questions with the newest schema, and takes the next step.
func (c *checkCall) encodeAgain() {
	d, v := c.dispatcher, c.dispatcher.client.directory.view()
	firstRound := !c.planned
	c.planned, c.stale = true, false
	var unplanned *api.Error
	if c.check.Name != "" {
		unplanned = c.planNamed(v.codec)
	} else {
		v.codec.Plan(c.plan, c.check.Questions)
	}
	if unplanned == nil {
		unplanned = c.attachEvent(v)
	}
	mustSave := c.mustSave()
	if mustSave {
		c.refuseSincePastKeep(v)
	}

	if firstRound && (unplanned != nil || slices.ContainsFunc(c.plan.Refused, func(r codec.Refusal) bool { return r.Stale })) {
		d.mu.Lock()
		if d.register(&c.call) {
			d.awaitMap(&c.call)
		}
		d.unlock()
		return
	}
	if unplanned != nil {
		c.err = unplanned
		c.sendQueries()
		return
	}
	for _, refusal := range c.plan.Refused {
		c.refuse(refusal.Question, refusal.Err, mustSave)
	}
	if c.err != nil || !mustSave || c.savesAfter || c.beforeEvent {
		c.sendQueries()
		return
	}
	c.saveFirst()
}

func (c *checkCall) saveFirst() {
	// This call stays out of reach of its dispatcher's timeouts: the write has the same ones.
	w := &writeCall{writer: c.dispatcher.client.writes, events: []api.Event{*c.check.Event}, check: c, ofCheck: true, done: c}
	w.call = call{owner: w, ctx: c.ctx, deadline: c.deadline, only: c.only}
	w.start(nil)
}

func (c *checkCall) mustSave() bool { return c.check.Saves() && c.result.Result == nil }

// refuseSincePastKeep finds questions that only the shard's clock could refuse
// exactly, but that plainly will be, before the event is saved.
func (c *checkCall) refuseSincePastKeep(v *view) {
	for i := range c.check.Questions {
		q := &c.check.Questions[i]
		if q.Since.IsZero() {
			continue
		}
		if entity := v.Schema.Entity(q.Entity); entity != nil {
			o := entity.Object(q.Object)
			if o != nil && (time.Since(q.Since)-api.MaxEarliness).Milliseconds() > o.Keep+o.Bucket {
				err := api.Errorf(api.CodeInvalid, "since: is further back than the object's keep, %s",
					api.FormatDuration(time.Duration(o.Keep)*time.Millisecond))
				c.plan.Refused = append(c.plan.Refused, codec.Refusal{Question: i, Err: err, Stale: true})
			}
		}
	}
}

// refuse fails one question, and with it the check unless that is partial.
func (c *checkCall) refuse(question int, err *api.Error, evenIfPartial bool) {
	switch {
	case c.check.Partial && !evenIfPartial:
		c.result.Answers[question] = api.Answer{Err: err}
	case c.err != nil:
	case err.Code != api.CodeInvalid && err.Code != api.CodeOverflow:
		c.err = err
	case c.check.Name != "":
		c.err = api.Errorf(err.Code, "values.%s: %s", c.result.Names[question], err.Message)
	default:
		c.err = api.Errorf(err.Code, "questions[%d]: %s", question, err.Message)
	}
}

// Receive takes the result of the check's event.
func (c *checkCall) Receive(results []api.Result, err *api.Error) {
	if err != nil { // else an answer that came with the write may have failed the check
		c.err = err
	}
	if results != nil {
		c.result.Result = &results[0]
	}
	c.sendQueries()
}

func (c *checkCall) isOpen(question int) bool {
	answer := &c.result.Answers[question]
	return answer.Served.Role == "" && answer.Err == nil && !answer.Complete && answer.Reason == ""
}

// sendQueries sends the queries that have no answer yet, or ends a call that has failed.
func (c *checkCall) sendQueries() {
	if c.queries == nil && len(c.plan.Queries) <= len(c.inlineQueries) {
		c.queries = c.inlineQueries[:0]
	} else { // a silent node's slots may still point at the last round's
		c.queries = make([]query, 0, len(c.plan.Queries))
	}
	for i := range c.plan.Queries {
		if planned := &c.plan.Queries[i]; c.err == nil && c.isDue(planned) {
			c.queries = c.queries[:len(c.queries)+1]
			q := &c.queries[len(c.queries)-1]
			q.call, q.planned = c, planned
			q.shard, q.only, q.secondary = shardmap.ShardID(planned.Shard), c.only, c.check.Read == api.ReadSecondary
		}
	}

	d := c.dispatcher
	d.mu.Lock()
	defer d.unlock()
	if !d.register(&c.call) {
		return
	}
	c.unanswered = len(c.queries) + 1
	if c.savesAfter && c.err == nil {
		c.submitWithEvent()
	} else {
		c.submitQueries(true)
		c.submitQueries(false)
	}
	c.settleOne()
}

// submitQueries sends those that exclude the event, or else the others.
func (c *checkCall) submitQueries(excludingEvent bool) {
	d := c.dispatcher
	for i := 0; i < len(c.queries) && c.state == callWaiting; i++ {
		q := &c.queries[i]
		if q.planned.ExcludesEvent != excludingEvent {
			continue
		}
		if err := d.admit(q.planned.Shard); err != nil {
			d.fail(q, err)
			continue
		}
		d.charge(&q.route, len(q.planned.Data)+len(q.planned.Questions)*bytesPerQuestion)
		d.submit(q)
		d.watch(q)
	}
}

func (c *checkCall) settleOne() {
	c.unanswered--
	switch {
	case c.state != callWaiting:
	case c.err != nil, c.unanswered == 0 && !c.stale:
		c.dispatcher.end(&c.call)
	case c.unanswered == 0:
		c.dispatcher.awaitMap(&c.call)
	}
}

func (c *checkCall) abort(reason *api.Error) {
	for i := range c.queries {
		if q := &c.queries[i]; !q.retired {
			q.refuseAll(c.dispatcher.explain(&q.route, reason))
		}
	}
	if c.stale && reason != errClosed {
		changing := *reason
		changing.Message += " while the schema was changing"
		reason = &changing
	}
	if c.err == nil && (c.mustSave() || c.check.Name != "" && c.result.Names == nil) { // even if it is partial
		c.err = reason
	}
	for i := range c.result.Answers {
		if c.isOpen(i) {
			c.refuse(i, reason, false)
		}
	}
}

func (c *checkCall) finish() {
	if c.beforeEvent && c.err == nil {
		c.saveAfterExcluding()
		return
	}
	savesLater := c.savesAfter && !c.mustSave()
	if savesLater {
		c.predictResult()
		defer c.save.checkEnded()
	}
	if c.err == nil && c.check.Name != "" {
		c.stampNamed()
	}
	if c.plan != nil {
		plans.Put(c.plan)
	}
	result := c.result.Result
	if c.mustSave() { // it was never sent
		result = &api.Result{ID: c.check.Event.ID, Status: api.Unknown, Err: c.err}
		if c.err.Code == api.CodeInvalid || c.err.Code == api.CodeNotFound {
			result.Status = api.Rejected
		}
	}
	if c.check.Save == api.SaveAfter && c.check.OnResult != nil && result != nil && !savesLater {
		c.check.OnResult(*result)
	}
	if c.err != nil {
		c.result = api.CheckResult{Result: result}
	}
	c.done.Receive(c.result, c.err)
}
