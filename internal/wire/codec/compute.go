package codec

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Compute follows Plan, and sets the answers of the check's hops and expressions. The others must be final, since each expression takes on the errors and
// flags of those that it reads. now stands in for the time of an event that has none.
func (k *NamedCheck) Compute(p *Plan, event *api.Event, now time.Time, answers []api.Answer) {
	if len(k.Expressions)+len(k.hops) == 0 {
		return
	}
	// Plan had only the client's clock for an event without a time. Its fields stand if deriving them again would read a long
	// string, which would delay the other replies on this goroutine.
	if event.Time.IsZero() && !slices.ContainsFunc(p.row, schema.IsTooLong) {
		k.codec.binder.Derive(p.row, now)
	}
	k.ComputeRow(p, p.row, timeOr(event, now), answers)
}

// ComputeRow is Compute for an event that the schema has already bound.
func (k *NamedCheck) ComputeRow(p *Plan, row schema.Row, eventTime time.Time, answers []api.Answer) {
	for i := range k.hops {
		k.hops[i].reduceMembers(p, &p.hops[i], row, eventTime, answers)
	}
	p.frame = k.Program.Load(p.frame)
	for i, field := range k.Event.Fields {
		p.frame[k.Event.Operands[i].Register].SetField(row[field])
	}
	setEventTime(p.frame, &k.Event, millisOf(eventTime))
	for i := range k.Answers {
		setAnswerInput(p.frame, &k.Answers[i], &answers[k.Answers[i].Value])
	}
	k.Program.Run(p.frame)
	for i := range k.Expressions {
		e := &k.Expressions[i]
		answer := &answers[e.Value]
		setComputed(answer, e.Result.Type, &p.frame[e.Result.Register])
		for _, input := range e.Reads {
			inherit(answer, &answers[input])
		}
	}
	clear(p.frame) // a kept plan must not keep the event's text
}

// An event that isn't saved needs no valid time. These stand in for its milliseconds.
const (
	noTime      = 0
	invalidTime = 1
)

func millisOf(eventTime time.Time) int64 {
	switch {
	case eventTime.IsZero():
		return noTime
	case api.CheckTime(eventTime) != nil:
		return invalidTime
	}
	return eventTime.UnixMilli()
}

func setEventTime(frame expr.Frame, event *schema.EventInputs, millis int64) {
	switch {
	case event.Time == nil:
	case millis == invalidTime:
		frame[event.Time.Register] = expr.Unknown
	default:
		frame[event.Time.Register].SetInt(millis)
	}
}

func setAnswerInput(frame expr.Frame, in *schema.AnswerInput, answer *api.Answer) {
	switch {
	case answer.Reason == api.ReasonUnknown:
		for _, operand := range in.Operands {
			frame[operand.Register] = expr.Unknown
		}
	case answer.Kind == api.AnswerItems:
		answer.Items.Scan(func(item api.Item) bool {
			for i, field := range in.Fields {
				if register := &frame[in.Operands[i].Register]; field == "time" {
					register.SetInt(item.Time.UnixMilli())
				} else {
					register.SetField(item.Get(field))
				}
			}
			return false
		})
	case answer.Err == nil:
		frame[in.Operands[0].Register].SetField(answer.Scalar())
	}
}

func setComputed(answer *api.Answer, t expr.Type, v *expr.Value) {
	*answer = api.Answer{}
	answer.Complete, answer.Served.Role = true, api.RoleComputed
	switch {
	case v.IsUnknown():
		answer.Kind, answer.Complete, answer.Reason = api.AnswerNone, false, api.ReasonUnknown
	case !v.IsPresent():
		answer.Kind = api.AnswerNone
	case t.Kind == expr.Float:
		answer.Kind, answer.Float = api.AnswerFloat, v.Float()
	case t.Kind == expr.Time:
		answer.Kind, answer.Time = api.AnswerTime, time.UnixMilli(v.Int()).UTC()
	case t.Kind == expr.Decimal:
		answer.Kind, answer.Value, answer.Places = api.AnswerDecimal, v.Int(), t.Places
	case t.Kind == expr.String:
		answer.Kind, answer.Text = api.AnswerString, v.Text()
	case t.Kind == expr.Bool:
		answer.Kind, answer.Value = api.AnswerBool, v.Int()
	default:
		answer.Kind, answer.Value = api.AnswerInt, v.Int()
	}
}

// inherit makes an expression's answer no more trustworthy than one of its inputs.
func inherit(answer, input *api.Answer) {
	if err := cmp.Or(answer.Err, input.Err); err != nil {
		*answer = api.Answer{Err: err}
		return
	}
	if answer.Complete && !input.Complete {
		answer.FlagLike(input)
	}
	served, from := &answer.Served, &input.Served
	served.Staleness, served.StreamLag = max(served.Staleness, from.Staleness), max(served.StreamLag, from.StreamLag)
	served.RefusingWrites = served.RefusingWrites || from.RefusingWrites
	served.MayMissConcurrent = served.MayMissConcurrent || from.MayMissConcurrent
}
