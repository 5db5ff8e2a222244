package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Check answers questions, each in one hop to its entity's primary. While a
// primary is slow or down, the shard's other copies answer together, with the same
// guarantee. It tries until ctx ends.
//
// If check.Event is set, it is saved first and the answers include it. Its
// Result is returned also with an error. An invalid question saves nothing.
// With SaveAfter the answers don't wait for it to be durable.
//
// A question that can't be answered fails the check, and never gets 0. With
// check.Partial it gets its own Answer.Err instead.
func (c *Client) Check(ctx context.Context, check api.Check) (api.CheckResult, error) {
	return wait(func(done func(api.CheckResult, error)) { c.CheckAsync(ctx, check, done) })
}

// CheckAsync is Check with a callback, and never blocks. It calls done exactly
// once, perhaps before it returns. Until then the questions and the event must
// not be changed. done must not block, since it holds up other calls' replies.
func (c *Client) CheckAsync(ctx context.Context, check api.Check, done func(api.CheckResult, error)) {
	c.StartCheck(ctx, check, callback[api.CheckResult](done))
}

// StartCheck is CheckAsync with a Receiver.
func (c *Client) StartCheck(ctx context.Context, check api.Check, done Receiver[api.CheckResult]) {
	c.startCheck(ctx, check, nil, done)
}

// CheckWithin is Check for a caller that bounds its memory. It calls holdAnswer, which must not block, with the size
// of each entity's answers, one call at a time. An error from it drops those answers, and fails their questions.
func (c *Client) CheckWithin(ctx context.Context, check api.Check, holdAnswer func(bytes int) *api.Error) (api.CheckResult, error) {
	return wait(func(done func(api.CheckResult, error)) {
		c.startCheck(ctx, check, holdAnswer, callback[api.CheckResult](done))
	})
}

func (c *Client) startCheck(ctx context.Context, check api.Check, holdAnswer func(int) *api.Error, done Receiver[api.CheckResult]) {
	k := &checkCall{check: check, done: done, holdAnswer: holdAnswer}
	k.chooseLane(c)
	k.call, k.err = c.newCall(ctx, k)
	if k.after && c.closing.Load() {
		k.err = errClosed
	}
	if err := validate(&check); err != nil {
		k.err = err
	}
	if k.err != nil {
		k.finish()
		return
	}
	k.plan = plans.Get().(*codec.Plan)
	k.result.Answers = k.newAnswers(len(check.Questions))
	k.encodeAgain()
}

// validate finds what is wrong with a check under any schema.
func validate(check *api.Check) *api.Error {
	switch {
	case len(check.Questions) > api.MaxQuestions:
		return api.Errorf(api.CodeTooLarge, "questions: there are %d, and the limit is %d", len(check.Questions), api.MaxQuestions)
	case check.Read > api.ReadAnyFresh:
		return api.Errorf(api.CodeInvalid, "read: must be primary, primary_only, any_fresh or secondary")
	case check.Save > api.SaveAfter:
		return api.Errorf(api.CodeInvalid, "save: must be first, after or no")
	case check.Read == api.ReadSecondary && check.Saves():
		return api.Errorf(api.CodeInvalid, "read: secondary can't go with an event that is saved, since the answers might lack it")
	case check.Name != "" && len(check.Questions) > 0:
		return api.Errorf(api.CodeInvalid, "questions: can't go with a name, since the schema has that check's questions")
	case check.Name != "" && check.Event == nil:
		return api.Errorf(api.CodeInvalid, "event: is missing, and a named check takes its keys from it")
	}
	return nil
}

func (k *checkCall) newAnswers(n int) []api.Answer {
	return append(k.check.Into[:0:len(k.check.Into)], make([]api.Answer, n)...)
}

var plans = sync.Pool{New: func() any { return new(codec.Plan) }}

// checkCall is one Check. It asks one query of each entity.
type checkCall struct {
	call
	lane       *lane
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

	upgraded    bool       // the cluster has RulesV2
	after       bool       // the event is saved behind the answers
	save        *laterSave // which does that
	beforeEvent bool       // it is asking the questions that exclude an event that is yet to be saved first

	queryRoom [4]query
}

// query is the request for one entity's answers.
type query struct {
	trip
	call    *checkCall
	planned *codec.Query
	// watchedAt is when it was sent, if it may be hedged.
	watchedAt instant
	hedged    bool
}

// bytesPerQuestion estimates what an unanswered question keeps alive.
const bytesPerQuestion = 512

// encodeAgain plans the questions with the newest schema, and takes the next step.
func (k *checkCall) encodeAgain() {
	l, v := k.lane, k.lane.client.directory.view()
	firstRound := !k.planned
	k.planned, k.stale = true, false
	var unplanned *api.Error
	if k.check.Name != "" {
		unplanned = k.planNamed(v.codec)
	} else {
		v.codec.Plan(k.plan, k.check.Questions)
	}
	if unplanned == nil {
		unplanned = k.bringEvent(v)
	}
	mustSave := k.mustSave()
	if mustSave {
		k.refuseSincePastKeep(v)
	}

	if firstRound && (unplanned != nil || slices.ContainsFunc(k.plan.Refused, func(r codec.Refusal) bool { return r.Stale })) {
		l.mu.Lock()
		if l.enter(&k.call) {
			l.awaitMap(&k.call)
		}
		l.unlock()
		return
	}
	if unplanned != nil {
		k.err = unplanned
		k.ask()
		return
	}
	for _, refusal := range k.plan.Refused {
		k.refuse(refusal.Question, refusal.Err, mustSave)
	}
	if k.err != nil || !mustSave || k.after || k.beforeEvent {
		k.ask()
		return
	}
	k.saveFirst()
}

func (k *checkCall) saveFirst() {
	// This call stays out of reach of its lane's timeouts: the write has the same ones.
	w := &writeCall{writer: k.lane.client.writes, events: []api.Event{*k.check.Event}, check: k, done: k}
	w.call = call{owner: w, ctx: k.ctx, deadline: k.deadline, only: k.only}
	w.start(nil)
}

func (k *checkCall) mustSave() bool { return k.check.Saves() && k.result.Result == nil }

// refuseSincePastKeep finds questions that only the shard's clock could refuse
// exactly, but that plainly will be, before the event is saved.
func (k *checkCall) refuseSincePastKeep(v *view) {
	for i := range k.check.Questions {
		q := &k.check.Questions[i]
		if q.Since.IsZero() {
			continue
		}
		if entity := v.Schema.Entity(q.Entity); entity != nil {
			o := entity.Object(q.Object)
			if o != nil && (time.Since(q.Since)-api.MaxEarliness).Milliseconds() > o.Keep+o.Bucket {
				err := api.Errorf(api.CodeInvalid, "since: is further back than the object's keep, %s",
					api.FormatDuration(time.Duration(o.Keep)*time.Millisecond))
				k.plan.Refused = append(k.plan.Refused, codec.Refusal{Question: i, Err: err, Stale: true})
			}
		}
	}
}

// refuse fails one question, and with it the check unless that is partial.
func (k *checkCall) refuse(question int, err *api.Error, evenIfPartial bool) {
	switch {
	case k.check.Partial && !evenIfPartial:
		k.result.Answers[question] = api.Answer{Err: err}
	case k.err != nil:
	case err.Code != api.CodeInvalid && err.Code != api.CodeOverflow:
		k.err = err
	case k.check.Name != "":
		k.err = api.Errorf(err.Code, "values.%s: %s", k.result.Names[question], err.Message)
	default:
		k.err = api.Errorf(err.Code, "questions[%d]: %s", question, err.Message)
	}
}

// Receive takes the result of the check's event.
func (k *checkCall) Receive(results []api.Result, err *api.Error) {
	if err != nil { // else an answer that came with the write may have failed the check
		k.err = err
	}
	if results != nil {
		k.result.Result = &results[0]
	}
	k.ask()
}

func (k *checkCall) isOpen(question int) bool {
	answer := &k.result.Answers[question]
	return answer.Served.Role == "" && answer.Err == nil && !answer.Complete
}

// ask sends the queries that have no answer yet, or ends a call that has failed.
func (k *checkCall) ask() {
	if k.queries == nil && len(k.plan.Queries) <= len(k.queryRoom) {
		k.queries = k.queryRoom[:0]
	} else { // a silent node's slots may still point at the last round's
		k.queries = make([]query, 0, len(k.plan.Queries))
	}
	for i := range k.plan.Queries {
		if planned := &k.plan.Queries[i]; k.err == nil && k.isDue(planned) {
			k.queries = k.queries[:len(k.queries)+1]
			q := &k.queries[len(k.queries)-1]
			q.call, q.planned = k, planned
			q.shard, q.only, q.secondary = shardmap.ShardID(planned.Shard), k.only, k.check.Read == api.ReadSecondary
		}
	}

	l := k.lane
	l.mu.Lock()
	defer l.unlock()
	if !l.enter(&k.call) {
		return
	}
	k.unanswered = len(k.queries) + 1
	if k.after && k.err == nil {
		k.submitWithEvent()
	} else {
		k.submitQueries(true)
		k.submitQueries(false)
	}
	k.settleOne()
}

// submitQueries sends those that exclude the event, or else the others.
func (k *checkCall) submitQueries(excludingEvent bool) {
	l := k.lane
	for i := 0; i < len(k.queries) && k.state == callWaiting; i++ {
		q := &k.queries[i]
		if q.planned.ExcludesEvent != excludingEvent {
			continue
		}
		if err := l.admit(q.planned.Shard); err != nil {
			l.fail(q, err)
			continue
		}
		l.charge(&q.trip, len(q.planned.Data)+len(q.planned.Questions)*bytesPerQuestion)
		l.submit(q)
		l.watch(q)
	}
}

func (k *checkCall) settleOne() {
	k.unanswered--
	switch {
	case k.state != callWaiting:
	case k.err != nil, k.unanswered == 0 && !k.stale:
		k.lane.end(&k.call)
	case k.unanswered == 0:
		k.lane.awaitMap(&k.call)
	}
}

func (k *checkCall) abort(reason *api.Error) {
	for i := range k.queries {
		if q := &k.queries[i]; !q.retired {
			q.refuseAll(k.lane.explain(&q.trip, reason))
		}
	}
	if k.stale && reason != errClosed {
		changing := *reason
		changing.Message += " while the schema was changing"
		reason = &changing
	}
	if k.err == nil && (k.mustSave() || k.check.Name != "" && k.result.Names == nil) { // even if it is partial
		k.err = reason
	}
	for i := range k.result.Answers {
		if k.isOpen(i) {
			k.refuse(i, reason, false)
		}
	}
}

func (k *checkCall) finish() {
	if k.beforeEvent && k.err == nil {
		k.saveAfterExcluding()
		return
	}
	savesLater := k.after && !k.mustSave()
	if savesLater {
		k.foreseeResult()
	}
	if k.err == nil && k.check.Name != "" {
		k.stampNamed()
	}
	if k.plan != nil {
		plans.Put(k.plan)
	}
	result := k.result.Result
	if k.mustSave() { // it was never sent
		result = &api.Result{ID: k.check.Event.ID, Status: api.Unknown, Err: k.err}
		if k.err.Code == api.CodeInvalid || k.err.Code == api.CodeNotFound {
			result.Status = api.Rejected
		}
	}
	if k.check.Save == api.SaveAfter && k.check.OnResult != nil && result != nil && !savesLater {
		k.check.OnResult(*result)
	}
	if k.err != nil {
		k.result = api.CheckResult{Result: result}
	}
	k.done.Receive(k.result, k.err)
}

func (q *query) wanted() bool { return q.call.state == callWaiting }

func (q *query) takesLate(*wire.Reply) bool { return true }

func (q *query) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: q.shard, Mode: q.mode(), Query: q.planned.Data})
}

func (q *query) refuseAll(reason *api.Error) { q.call.refuseAll(q.planned, reason) }

func (k *checkCall) refuseAll(planned *codec.Query, reason *api.Error) {
	for _, i := range planned.Questions {
		k.refuse(i, reason, false)
	}
}

func (q *query) failed(reason *api.Error) {
	if q.wanted() {
		q.refuseAll(reason)
		q.call.settleOne()
	}
}

func (q *query) answered(reply *wire.Reply, from *peer) {
	k, l := q.call, q.call.lane
	l.retire(&q.trip)
	l.unwatch(q, reply)
	if !q.wanted() {
		return
	}
	switch reply.Status {
	case wire.OK:
		k.decode(q.planned, reply.Body, reply, from)
	case wire.WrongSchema:
		k.stale = true
	case wire.Overloaded: // asking again, here or elsewhere, would only add to the load
		l.client.counters.pushedBack.Add(1)
		fallthrough
	default:
		q.refuseAll(from.refusal(reply))
	}
	k.settleOne()
}

func (k *checkCall) decode(planned *codec.Query, answers []byte, reply *wire.Reply, from *peer) {
	if k.holdAnswer != nil {
		if err := k.holdAnswer(len(answers)); err != nil {
			k.refuseAll(planned, err)
			return
		}
	}
	if err := planned.Decode(answers, k.result.Answers); err != nil {
		k.refuseAll(planned, err)
		return
	}
	if reply.Role == wire.RoleQuorum {
		k.lane.client.counters.quorumReads.Add(1)
	}
	served := api.Served{
		Role: reply.Role.String(), Node: from.name, Shard: planned.Shard, Epoch: reply.Epoch, Position: reply.Position,
		Staleness: time.Duration(reply.StalenessMs) * time.Millisecond, RefusingWrites: reply.RefusingWrites,
		StreamLag: time.Duration(reply.StreamLagMs) * time.Millisecond,
	}
	for _, i := range planned.Questions {
		answer := &k.result.Answers[i]
		answer.Served = served
		if answer.Err != nil {
			k.refuse(i, answer.Err, false)
		}
	}
}
