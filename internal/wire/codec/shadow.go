package codec

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A check's served values are planned as if it had no shadow values. Those are asked in two ways:
//
//   - As *riders*, in the first round's query about an entity that the check reads or updates anyway. They then have the same moment as
//     the served values, and can leave the event out. The shard declines a rider that isn't cheap.
//   - In *spare* queries, once the served values are final. Those ask what was declined, other entities, and the members of shadow hops.

// MaxSpareBytes bounds the answers to one check's spare queries, since its caller waits for them to be sent and encoded.
const MaxSpareBytes = 256 << 10

// ErrDeclined is the error of a rider that its shard has declined. It stays only if the value can't be asked later.
var ErrDeclined = api.Errorf(api.CodeOverloaded,
	"this shadow value could not be read without delaying the check's event, and can't leave it out afterwards; read fewer rows, or use before_event")

// IsOpen reports whether a question has neither an answer nor an error.
func IsOpen(answer *api.Answer) bool {
	return answer.Served.Role == "" && answer.Err == nil && !answer.Complete && answer.Reason == ""
}

// HasShadows reports whether any value is a shadow value.
func (k *NamedCheck) HasShadows() bool { return k.shadowNames != nil }

// PlanRiders follows Plan. saves says that the check saves its event. marks has its later queries tell the nodes which are spare, and needs RulesV8.
func (k *NamedCheck) PlanRiders(p *Plan, saves, marks bool, answers []api.Answer) {
	p.marksShadows = marks
	for i := range k.subjects {
		about := &k.subjects[i]
		if about.isShadow && !about.hasLongKey(p.row) && (about.queryIn(p, p.row) != nil || saves && k.isUpdated(about, p.row)) {
			k.planSubject(p, about, p.row, &p.times, answers, asRider)
		}
	}
}

// isUpdated reports whether a subject is the entity of its type that the event updates.
func (k *NamedCheck) isUpdated(about *subject, row schema.Row) bool {
	return slices.EqualFunc(about.key, k.codec.schema.EntityByID(about.entity).Key, func(a, b schema.FieldID) bool { return row[a] == row[b] })
}

// PlanShadows makes the MemberQueries for the shadow values that are still open, or were declined. If the check saves its event, the
// shards have it by now. isNew says that no earlier try had saved it, so that its time is enough to keep it out of its own past.
func (k *NamedCheck) PlanShadows(p *Plan, check *api.Check, isNew bool, answers []api.Answer) {
	k.beginRound(p, p.row, p.times.orNow, answers, shadowHops)
	how := ifOpen
	if check.Saves() {
		how = ifOpenWithEvent
	}
	for i := range k.subjects {
		about := &k.subjects[i]
		if !about.isShadow {
			continue
		}
		holdsEvent := check.Saves() && about.excludesEvent && k.isUpdated(about, p.row)
		for _, question := range about.questions {
			switch answer := &answers[question.index]; {
			case answer.Err != ErrDeclined && !IsOpen(answer):
			case holdsEvent && (k.Values[question.index].ExcludeEvent || !isNew) && !about.hasLongKey(p.row):
				*answer = api.Answer{Err: ErrDeclined}
			default:
				*answer = api.Answer{}
			}
		}
		k.planSubject(p.members, about, p.row, &p.times, answers, how)
	}
	p.members.Join()
	if p.markSpare(); check.Save == api.SaveAfter {
		p.members.countPending()
	}
}

// markSpare follows the Join of a round of shadow values.
func (p *Plan) markSpare() {
	for i := range p.members.Queries {
		if p.marksShadows {
			p.members.Queries[i].note(NoteSpare, 0)
		}
	}
}

// IsShadow reports whether an answer was asked for a shadow value. k may be nil.
func (k *NamedCheck) IsShadow(p *Plan, answer int) bool {
	return k != nil && k.shadowNames != nil && k.Values[k.ValueOfAnswer(p, answer)].Shadow
}

// SplitShadow takes a result that has an answer for each of the check's values, and moves those of the shadow values to its Shadow.
func (k *NamedCheck) SplitShadow(result *api.CheckResult) {
	if k.shadowNames == nil {
		return
	}
	all, shadow := result.Answers, &api.CheckResult{Names: k.shadowNames, SchemaVersion: result.SchemaVersion, At: result.At}
	result.Answers, result.Names, result.Shadow, shadow.Answers = all[:0], k.servedNames, shadow, make([]api.Answer, 0, len(k.shadowNames))
	for i := range all {
		if k.Values[i].Shadow {
			shadow.Answers = append(shadow.Answers, all[i])
		} else {
			result.Answers = append(result.Answers, all[i])
		}
	}
	clear(all[len(result.Answers):])
}
