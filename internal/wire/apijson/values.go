package apijson

import (
	"slices"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Values writes the reply to a named check. A value that could not be answered is under "errors" alone, so that it can't
// be taken for the null of a missing key. With explain, it also writes where each value came from.
func (e *Encoder) Values(checked *api.CheckResult, explain bool) {
	e.values(`{"values":`, checked, explain)
	e.endCheck(checked.Result)
}

// values writes the members of that reply, but for its event's result.
func (e *Encoder) values(prefix string, checked *api.CheckResult, explain bool) {
	e.byName(prefix, checked, wasAnswered, (*Encoder).value)
	e.byName(`,"incomplete":`, checked, isIncomplete, func(e *Encoder, answer *api.Answer) { e.quoted(answer.Reason) })
	if slices.ContainsFunc(checked.Answers, func(answer api.Answer) bool { return answer.Err != nil }) {
		e.byName(`,"errors":`, checked, hasFailed, func(e *Encoder, answer *api.Answer) { e.error("", answer.Err) })
	}
	e.trust(checked)
	e.number(`,"schema_version":`, uint64(checked.SchemaVersion))
	e.time(`,"at":`, checked.At)

	var staleness, streamLag time.Duration
	for i := range checked.Answers {
		staleness = max(staleness, checked.Answers[i].Served.Staleness)
		streamLag = max(streamLag, checked.Answers[i].Served.StreamLag)
	}
	if staleness > 0 {
		e.staleness(staleness)
	}
	e.streamLag(streamLag)
	if slices.ContainsFunc(checked.Answers, func(answer api.Answer) bool { return answer.Served.RefusingWrites }) {
		e.raw(`,"refusing_writes":true`)
	}
	if slices.ContainsFunc(checked.Answers, func(answer api.Answer) bool { return answer.Served.MayMissConcurrent }) {
		e.raw(`,"may_miss_concurrent":true`)
	}
	if slices.ContainsFunc(checked.Answers, func(answer api.Answer) bool { return answer.Served.Role == api.RoleQuorum }) {
		e.text(`,"role":`, api.RoleQuorum)
	}
	if explain {
		e.byName(`,"explain":`, checked, wasServed, (*Encoder).explanation)
	}
	if checked.Shadow != nil {
		e.values(`,"shadow":{"values":`, checked.Shadow, explain)
		e.raw("}")
	}
}

// trust writes whether a check's answers can be relied on, and the reason for each that can't.
func (e *Encoder) trust(checked *api.CheckResult) {
	if checked.Trusted() {
		e.raw(`,"trusted":true`)
		return
	}
	e.byName(`,"trusted":false,"doubts":`, checked, isDoubted, func(e *Encoder, answer *api.Answer) { e.quoted(answer.Doubt()) })
	e.byName(`,"causes":`, checked, isDoubted, (*Encoder).cause)
}

func (e *Encoder) cause(answer *api.Answer) {
	cause := answer.Cause()
	e.text(`{"code":`, cause.Code)
	e.text(`,"source":`, cause.Source)
	e.window(&api.Answer{From: cause.From, Until: cause.Until})
	e.raw("}")
}

func (e *Encoder) explanation(answer *api.Answer) {
	e.raw(`{"took_ms":`)
	e.scalar(api.DecimalValue(answer.Took.Microseconds(), 3))
	e.window(answer)
	e.server(&answer.Served)
}

func wasAnswered(answer *api.Answer) bool  { return answer.Err == nil }
func isDoubted(answer *api.Answer) bool    { return answer.Doubt() != "" }
func wasServed(answer *api.Answer) bool    { return answer.Served.Node != "" }
func hasFailed(answer *api.Answer) bool    { return answer.Err != nil }
func isIncomplete(answer *api.Answer) bool { return answer.Err == nil && !answer.Complete }

// byName writes an object with a member for each of the chosen answers. Those of plain questions are named by their indexes.
func (e *Encoder) byName(prefix string, checked *api.CheckResult, chosen func(*api.Answer) bool, write func(*Encoder, *api.Answer)) {
	e.raw(prefix)
	e.raw("{")
	written := 0
	for i := range checked.Answers {
		if answer := &checked.Answers[i]; chosen(answer) && e.element(written) {
			if checked.Names != nil {
				e.quoted(checked.Names[i])
			} else {
				e.quoted(strconv.Itoa(i))
			}
			e.raw(":")
			write(e, answer)
			written++
		}
	}
	e.raw("}")
}
