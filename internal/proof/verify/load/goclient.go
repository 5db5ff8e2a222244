package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/verify/history"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sendGo makes a call through the Go client, and fills in what came back.
func (l *Load) sendGo(ctx context.Context, r *request, call *history.Call) {
	if r.only {
		ctx = lately.WithOnlyNode(ctx, r.node.Name)
	}
	events := make([]lately.Event, len(r.events))
	for i := range r.events {
		events[i] = goEvent(&r.events[i])
	}

	var results []lately.Result
	var answers []lately.Answer
	var err error
	if len(r.questions) == 0 {
		results, err = l.client.Record(ctx, events...)
	} else {
		var reply lately.CheckResult
		reply, err = l.client.Check(ctx, l.goCheck(r, events, call))
		answers = reply.Answers
		if reply.Result != nil {
			results = append(results, *reply.Result)
		}
	}

	if len(results) != len(events) || err == nil && len(answers) != len(r.questions) {
		call.Malformed = fmt.Sprintf("%d results for %d events, %d answers for %d questions, error %v",
			len(results), len(events), len(answers), len(r.questions), err)
		return
	}
	for i, result := range results {
		w := &call.Writes[i]
		if result.ID != events[i].ID {
			call.Malformed = "results are out of order"
		}
		noteResult(w, result, r.saveAfter)
	}
	var failure *lately.Error
	answeredAnyway := err == nil && len(r.questions) > 0 && len(results) > 0 && results[0].Err != nil && isUnattributed(results[0].Err.Message)
	switch {
	case !allAcknowledged(call.Writes) && !answeredAnyway && (!r.saveAfter || results[0].Status == lately.Rejected):
		if err == nil {
			call.Malformed = "no error, though an event is not saved"
		}
	case errors.As(err, &failure):
		call.Failure = string(failure.Code)
	case err != nil:
		call.Malformed = fmt.Sprintf("the error %q has no code", err)
	default:
		for i := range answers {
			call.Reads = append(call.Reads, goRead(r.questions[i], &answers[i]))
		}
	}
}

func (l *Load) goCheck(r *request, events []lately.Event, call *history.Call) lately.Check {
	check := lately.Check{Questions: goQuestions(r.questions)}
	if len(events) > 0 {
		check.Event = &events[0]
	}
	if r.named != nil {
		check.Name, check.Questions = checkName, nil
		if check.Event == nil {
			check.Event, check.Save = new(goEvent(r.named)), lately.SaveNo
		}
	}
	if r.secondary {
		check.Read = lately.ReadSecondary
	}
	if r.saveAfter {
		check.Save, check.OnResult = lately.SaveAfter, l.awaitResult(call)
	}
	if r.anyFresh {
		check.Read = lately.ReadAnyFresh
	}
	return check
}

func noteResult(w *history.Write, result lately.Result, savesAfter bool) {
	w.Status, w.SavedFor = history.Status(result.Status.String()), result.SavedFor
	if savesAfter && result.MayCount {
		w.Status = history.Unknown // it was rejected before all its entities had decided
	}
	if result.Err != nil {
		w.Code, w.Message = string(result.Err.Code), result.Err.Message
	}
}

// awaitResult returns the callback that records the final result of a check's event, as a call that began with the check.
// Even if the check was for one node, the event may have been saved at another.
func (l *Load) awaitResult(check *history.Call) func(lately.Result) {
	call := history.Call{Via: check.Via, Start: check.Start, Writes: slices.Clone(check.Writes)}
	l.running.Add(1)
	return func(result lately.Result) {
		defer l.running.Done()
		call.End = l.Now()
		noteResult(&call.Writes[0], result, true)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.calls = append(l.calls, call)
	}
}

func goEvent(e *event) lately.Event {
	converted := lately.Event{ID: e.id, Time: time.UnixMilli(e.TimeMs), Fields: []lately.Field{lately.Int("amount", e.Amount)}}
	for name, text := range e.TextFields() {
		converted.Fields = append(converted.Fields, lately.String(name, text))
	}
	return converted
}

// isUnattributed reports whether an event's error says that only the call which saved it is unknown.
func isUnattributed(message string) bool { return message == codec.Unattributed.Err().Message }

func lacksDisk(reason string) bool { return reason == codec.GapDisk.Reason() }

func allAcknowledged(writes []history.Write) bool {
	return !slices.ContainsFunc(writes, func(w history.Write) bool { return !w.Acknowledged() })
}

func goQuestions(questions []history.Question) []lately.Question {
	converted := make([]lately.Question, len(questions))
	for i, q := range questions {
		converted[i] = lately.Question{Entity: q.Entity, Key: q.Key, Object: q.Object, Window: q.Window, Last: q.Last}
		if q.Member != "" {
			converted[i].Member = lately.StringValue(q.Member)
		}
	}
	return converted
}

func goRead(q history.Question, a *lately.Answer) history.Read {
	read := history.Read{
		Question: q, Value: a.Value, FromMs: a.From.UnixMilli(), Incomplete: !a.Complete, MayMiss: a.Served.MayMissConcurrent,
		LacksDisk: lacksDisk(a.Reason), Role: a.Served.Role, Node: a.Served.Node, Shard: a.Served.Shard, Epoch: a.Served.Epoch,
		Position: a.Served.Position, StalenessMs: a.Served.Staleness.Milliseconds(), StreamLagMs: a.Served.StreamLag.Milliseconds(),
	}
	for item := range a.Items.All() {
		read.Items = append(read.Items, history.Item{TimeMs: item.Time.UnixMilli(), Amount: item.Get("amount").Int()})
	}
	return read
}
