package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

func (x *exchange) events() *api.Error {
	request, err := x.buffers.DecodeEvents(x.takeBody())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.ctx, x.timeLeft(request.Timeout))
	defer cancel()
	x.slowAfter = slowWrite
	results, failure := x.client.Record(ctx, request.Events...)
	return x.replyResults(&request.Batch, results, failure)
}

func (x *exchange) importChunk() *api.Error {
	request, err := x.buffers.DecodeImport(x.takeBody())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.ctx, x.timeLeft(request.Timeout))
	defer cancel()
	results, failure := x.client.Import(ctx, request.Import)
	return x.replyResults(&request.Batch, results, failure)
}

// replyResults replies 200 if every event is saved, else 503 if any is unknown, else 422.
func (x *exchange) replyResults(batch *apijson.Batch, results []api.Result, failure error) *api.Error {
	if failure != nil && len(results) == 0 {
		return asError(failure) // refused as a whole
	}
	results = batch.Results(results)
	x.h.metrics.events(results...)

	var worst *api.Error
	for i := range results {
		result := &results[i]
		if result.Status == api.Unknown && result.Err.DeniesToken() {
			return result.Err // a gateway learns of missing rights only from the nodes
		}
		if status := statusOf(result); status > x.status {
			x.status, worst = status, result.Err
		}
	}
	x.failure = worst
	x.out.Results(results, worst)
	x.finish()
	return nil
}

func statusOf(result *api.Result) int {
	switch {
	case result.Status.OK(), result.Status == api.Pending:
		return http.StatusOK
	case result.Status == api.Rejected:
		return http.StatusUnprocessableEntity
	default:
		return http.StatusServiceUnavailable
	}
}

func (x *exchange) check() *api.Error {
	request, err := x.buffers.DecodeCheck(x.body, x.checkName)
	if err != nil {
		return err
	}
	x.slowAfter = slowCheck
	if request.Check.Saves() && request.Check.Save == api.SaveFirst {
		x.slowAfter = slowWrite
	}
	if request.Check.Saves() {
		if err := x.authorize(wire.RightWrite); err != nil {
			return err
		}
	}
	// The caller's time began before the check was read. But the wait is measured by the wall clock, which may have stepped.
	timeout := x.timeLeft(request.Timeout - min(x.waited, request.Timeout/queueShare))

	var checked api.CheckResult
	if request.EventErr != nil {
		err = request.EventErr
		checked.Result = &api.Result{ID: request.Check.Event.ID, Status: api.Rejected, Err: err}
	} else {
		var failure error
		request.Check.Into, request.Check.OnResult = x.answers[:cap(x.answers)], x.h.metrics.laterResult
		checked, failure = x.client.CheckWithin(x.ctx, timeout, request.Check, x.holder)
		x.answers = checked.Answers
		x.answered = failure == nil
		err = cmp.Or(asError(failure), denialAmong(checked.Answers))
	}
	if err.DeniesToken() && (checked.Result == nil || !checked.Result.Status.OK()) {
		return err
	}
	countedLater := request.Check.Save == api.SaveAfter && request.EventErr == nil // by laterResult
	if checked.Result != nil && !countedLater {
		x.h.metrics.events(*checked.Result)
	}
	if err == nil && checked.Result != nil {
		x.status = statusOf(checked.Result) // an event that is saved after the answers may be unknown beside them
		x.failure = checked.Result.Err
	}
	x.offerColumns(checked)
	switch {
	case err != nil:
		x.status = checkStatus(err, checked.Result)
		x.failure = err
		x.out.Failure(err, checked.Result)
	case x.checkName != "":
		x.out.Values(&checked, request.Explain)
	default:
		questions, answers := request.Answers(checked.Answers)
		x.out.Answers(questions, api.CheckResult{Answers: answers, Result: checked.Result})
	}
	x.finish()
	x.logDecision(&request.Check, &checked, err)
	return nil
}

// denialAmong returns the error of a token that was revoked, which fails a partial check as a whole, as on a node.
func denialAmong(answers []api.Answer) *api.Error {
	for i := range answers {
		if answers[i].Err.DeniesToken() {
			return answers[i].Err
		}
	}
	return nil
}

// checkStatus is the status of a failed check: that of its event if the event is at fault, else that of the error.
// The client also calls an event rejected when there is no such check, or when a question is invalid, and then its
// message names the question.
func checkStatus(err *api.Error, result *api.Result) int {
	aboutQuestions := err.Code == api.CodeNotFound || err.Code == api.CodeOverflow || strings.HasPrefix(err.Message, "questions[")
	isOverload := err.Code == api.CodeHotKey || err.Code == api.CodeOverloaded // a proxy would repeat a 503, and add to the overload
	if result == nil || result.Status.OK() || aboutQuestions || isOverload {
		return wire.HTTPStatus(err.Code)
	}
	return statusOf(result)
}

func (x *exchange) locate() *api.Error {
	query, malformed := url.ParseQuery(x.r.URL.RawQuery)
	if malformed != nil {
		return api.Errorf(api.CodeInvalid, "the query string: %v", malformed)
	}
	for name := range query {
		if name != "entity" && name != "key" {
			return api.Errorf(api.CodeInvalid, "%s is not an option; the choices are entity, key", api.Quote(name))
		}
	}
	if len(query["entity"]) != 1 {
		return api.Errorf(api.CodeInvalid, "entity: must be given once")
	}
	if query.Get("key") == "" {
		return api.Errorf(api.CodeInvalid, "key: is missing")
	}
	if err := x.h.clients.confirmRights(x.r, wire.RightRead); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.ctx, api.DefaultTimeout)
	defer cancel()
	location, failure := x.client.Locate(ctx, query.Get("entity"), query["key"]...)
	if location.Secondaries == nil {
		location.Secondaries = []string{}
	}
	return x.replyValue(location, failure)
}

func (x *exchange) erase() *api.Error {
	request, err := apijson.DecodeErase(x.body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.ctx, x.timeLeft(request.Timeout))
	defer cancel()
	asOf, failure := x.client.Erase(ctx, request.Entity, request.Key...)
	status, found := "erased", failure == nil
	// Most people who ask to be forgotten have no recent events, so the call succeeds. A derived key is too easily given wrong for that.
	if !found && !asOf.IsZero() && x.client.Schema().DerivedKeyField(request.Entity) == nil {
		status, failure = "not_found", nil
	}
	return x.replyValue(map[string]any{"status": status, "found": found, "as_of": asOf, "reach": asOf}, failure)
}

func (x *exchange) filled() *api.Error {
	request, err := apijson.DecodeFilled(x.body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.ctx, x.timeLeft(request.Timeout))
	defer cancel()
	return x.replyValue(map[string]string{"status": "filled"}, x.client.MarkFilled(ctx, request.Objects, request.Since))
}

// replyValue sends the small reply of a rare call, unless the call failed.
func (x *exchange) replyValue(value any, failure error) *api.Error {
	if failure != nil {
		return asError(failure)
	}
	_ = json.NewEncoder(x).Encode(value) // fails only if the caller has gone
	return nil
}
