package codec

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A stream's record is checked some time after it happened. A window of a minute that reached back from the present would lack half of
// its events after 30 seconds. So an alert's check gives each window a fixed start, its length before the event, which no delay in the
// consumer or on the way to the shard can move.

// SetDelay has the plans of named checks measure their windows from their event, which is about so old. Zero, the usual, means from the present.
// Under RulesV8, a table's keep is measured from there too.
func (p *Plan) SetDelay(delay time.Duration, rules Rules) {
	p.delay, p.findsExpiredRows = max(delay.Milliseconds(), 0), rules >= RulesV8
}

// measureFromEvent rewrites the window of a value's ask, in place. If its start has expired, it asks for all that is kept.
func (k *NamedCheck) measureFromEvent(ask []byte, question *encodedQuestion, eventTime int64, p *Plan) {
	reach := k.reach(question)
	switch {
	case question.slots[0].Table != nil && p.findsExpiredRows:
		ask[0] |= flagSince
		AppendTime(ask[:askSpanAt], max(eventTime-question.keep, 0))
	case reach == 0:
		return
	case p.delay < question.keep-reach:
		ask[0] |= flagSince
		AppendTime(ask[:askSpanAt], max(eventTime-reach, 0))
	default:
		AppendTime(ask[:askSpanAt], question.keep)
	}
	if ago := k.Values[question.index].Ago; ago != 0 {
		ask[0] &^= flagAgo
		AppendTime(ask[:askBytes], max(eventTime-ago, 1))
	}
}

// reach returns how long before its event a question's window starts. It is 0 for a table, and for a calendar's period.
func (k *NamedCheck) reach(question *encodedQuestion) int64 {
	switch value := &k.Values[question.index]; {
	case question.period != nil || question.slots[0].Table != nil:
		return 0
	case value.Window == 0:
		return question.keep
	default:
		return value.Window + value.Ago
	}
}

// LacksStartOfWindow reports whether a shard has answered for less than the window that reaches back from an event.
func (k *NamedCheck) LacksStartOfWindow(p *Plan, answers []api.Answer, answer int, eventTime time.Time) bool {
	value := k.ValueOfAnswer(p, answer)
	_, question := k.questionOf(value)
	reach := k.reach(question)
	if answer >= len(k.Names) { // a hop also asks for its list again
		for i := range k.hops {
			if p.hops[i].reread == answer {
				reach = k.reach(k.hops[i].listQuestion)
			}
		}
	}
	return reach != 0 && answers[answer].From.UnixMilli() > eventTime.UnixMilli()-reach
}

// HasRoomForLateness reports whether a value's object keeps anything from before its window. If not, every check of a record lacks some.
func (k *NamedCheck) HasRoomForLateness(value int) bool {
	_, question := k.questionOf(value)
	return question == nil || k.reach(question) < cmp.Or(question.keep, 1)
}

// AppendMemberKeys appends the encoded keys of the entities that a hop asks about, given the answer of its list.
func (k *NamedCheck) AppendMemberKeys(keys []string, hop int, list *api.Answer) []string {
	var p Plan
	if list.Kind != api.AnswerItems {
		return keys
	}
	for item := range list.Items.Scan {
		if k.hops[hop].setMemberKey(&p, item) {
			keys = append(keys, string(p.key))
		}
	}
	return keys
}

// AppendListedKey follows Plan. It appends the key of the member that the event itself may add to a hop's list.
func (k *NamedCheck) AppendListedKey(keys []string, hop int, p *Plan) []string {
	if k.hops[hop].listedByEvent.setKey(p, p.row) {
		keys = append(keys, string(p.key))
	}
	return keys
}

// IsUnknownWithout reports whether an expression's result may change if some of its event's fields are unknown. answers has the check's
// values, of which those that such a field may change have the reason api.ReasonUnknown.
func (k *NamedCheck) IsUnknownWithout(value int, isUnknown func(schema.FieldID) bool, event *api.Event, answers []api.Answer) bool {
	row := make(schema.Row, k.codec.binder.RowLen())
	_, _ = k.codec.binder.BindCheckFields(row, event, event.Time) // the check has bound it before
	frame := k.Program.Load(nil)
	for i, field := range k.Event.Fields {
		if register := &frame[k.Event.Operands[i].Register]; isUnknown(field) {
			*register = expr.Unknown
		} else {
			register.SetField(row[field])
		}
	}
	setEventTime(frame, &k.Event, millisOf(event.Time))
	for i := range k.Answers {
		setAnswerInput(frame, &k.Answers[i], &answers[k.Answers[i].Value])
	}
	k.Program.Run(frame)
	if i := slices.IndexFunc(k.Expressions, func(e schema.Expression) bool { return e.Value == value }); i >= 0 {
		return frame[k.Expressions[i].Result.Register].IsUnknown()
	}
	return answers[value].Reason == api.ReasonUnknown
}
