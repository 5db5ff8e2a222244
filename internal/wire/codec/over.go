package codec

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/latelydb/lately/internal/reduce"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A value with `over` asks its question of each member of a list, so its check takes a second round trip:
//
//  1. The first plan asks for the list. It also asks the question of the one entity of that type which the event updates, in case that
//     is a member. Only there can the answer count the event or leave it out, and by the second round the event may be saved.
//  2. PlanMembers makes the queries for the other members.
//  3. Compute reduces the answers, and puts the result in the place of the event's own entity's.

// hop is a schema.Hop with its question encoded.
type hop struct {
	*schema.Hop
	own       subject // the entity that the event updates; without questions
	question  encodedQuestion
	reduction *Reduction
	result    []*Slot
}

// addHop takes the question of the next of the check's Hops.
func (k *NamedCheck) addHop(entity *schema.Entity, question encodedQuestion) {
	compiled := &k.Hops[len(k.hops)]
	reduction := newReduction(compiled.Reduction, new(Slot), 0, 0) // its rows come from no sequence
	k.hops = append(k.hops, hop{compiled, subject{entity: entity.ID, key: entity.Key}, question, reduction, []*Slot{reduction.resultSlot()}})
}

// hopMembers are the members that one hop of a plan asks about.
type hopMembers struct {
	answers []int // for each item of the list, the index of its member's answer, or noMember
	isCut   bool  // the list has more than schema.MaxMembers keys
}

// noMember marks an item that has no key, or that of an earlier item.
const noMember = -1

const reasonListFull = "the list that it goes over is full, so it may lack some members"

// MemberQueries returns the queries of PlanMembers.
func (p *Plan) MemberQueries() []Query { return p.members.Queries }

// ValueOfAnswer returns the value that an answer was asked for, which is the answer's own index unless it is a member's.
func (k *NamedCheck) ValueOfAnswer(p *Plan, answer int) int {
	if answer < len(k.Names) {
		return answer
	}
	return p.memberValues[answer-len(k.Names)]
}

// PlanMembers follows the answers to Plan, for a check that has Hops. It makes the MemberQueries, and appends a place for each of their
// answers. With countsPending, those count the entities' pending events, as the queries of a check that saves after do.
func (k *NamedCheck) PlanMembers(p *Plan, event *api.Event, now time.Time, countsPending bool, answers []api.Answer) []api.Answer {
	answers = k.PlanMembersOfRow(p, p.row, timeOr(event, now), answers)
	for i := 0; countsPending && i < len(p.members.Queries); i++ {
		p.members.Queries[i].bring(p, CountEvent, nil)
	}
	return answers
}

// PlanMembersOfRow is PlanMembers for an event that the schema has already bound.
func (k *NamedCheck) PlanMembersOfRow(p *Plan, row schema.Row, eventTime time.Time, answers []api.Answer) []api.Answer {
	if p.members == nil {
		p.members, p.hops = new(Plan), make([]hopMembers, schema.MaxHops)
	}
	second := p.members
	second.Queries, p.memberValues = second.Queries[:0], p.memberValues[:0]
	for i := range k.hops {
		h, members := &k.hops[i], &p.hops[i]
		members.answers, members.isCut = members.answers[:0], false
		hasOwn, met := h.own.setKey(p, row), map[string]bool{}
		for item := range answers[h.List].Items.Scan {
			answer := noMember
			switch {
			case !h.setMemberKey(second, item) || met[string(second.key)]:
			case len(met) == schema.MaxMembers:
				members.isCut = true
			case hasOwn && bytes.Equal(second.key, p.key):
				answer, met[string(second.key)] = h.Value, true
			default:
				answer, met[string(second.key)] = len(answers), true
				answers, p.memberValues = append(answers, api.Answer{}), append(p.memberValues, h.Value)
				if h.question.canAsk(row, eventTime, &answers[answer]) {
					query := k.codec.queryFor(second, false)
					query.pin()
					k.addQuestion(second, query, &h.question, answer, row, &eventTimes{eventTime, eventTime})
				}
			}
			members.answers = append(members.answers, answer)
		}
	}
	return answers
}

// setMemberKey encodes the key that an item holds into p.key, and reports whether it has all of it.
func (h *hop) setMemberKey(p *Plan, item api.Item) bool {
	p.key = binary.AppendUvarint(p.key[:0], uint64(h.own.entity))
	for i, name := range h.Key {
		part := item.Get(name)
		if part.IsAbsent() {
			return false
		}
		p.key = appendKeyPart(p.key, part, i == len(h.Key)-1)
	}
	return true
}

// reduceMembers sets the hop's answer, which takes on the errors and flags of the list and of every member.
func (h *hop) reduceMembers(p *Plan, members *hopMembers, row schema.Row, eventTime time.Time, answers []api.Answer) {
	list, result := &answers[h.List], [1]api.Answer{{Kind: api.AnswerNone, Complete: true}}
	if list.Kind == api.AnswerItems {
		p.scratch = h.reduction.appendArguments(p.scratch[:0], row, eventTime)
		reducer := h.reduction.Begin(p.scratch, 0, GapNone)
		h.addMembers(reducer, members, answers)
		p.key = reducer.AppendAnswer(p.key[:0], false, 0)
		reducer.Release()
		_ = (&Query{Questions: []int{0}, slots: h.result}).Decode(p.key, result[:]) // it was just encoded
	}
	answer := &result[0]
	answer.From, answer.Served.Role = time.Time{}, api.RoleComputed
	inherit(answer, list)
	if answer.Complete && (members.isCut || h.Cap > 0 && list.Items.Len() == h.Cap) {
		answer.Complete, answer.Reason = false, reasonListFull
	}
	for _, member := range members.answers {
		if member != noMember {
			answer.Took = max(answer.Took, answers[member].Took)
			inherit(answer, &answers[member])
		}
	}
	answers[h.Value] = *answer
}

func (h *hop) addMembers(reducer *Reducer, members *hopMembers, answers []api.Answer) {
	rest, batch := members.answers, &reducer.rows.Rows
	for item := range answers[h.List].Items.Scan {
		member := rest[0]
		if rest = rest[1:]; member == noMember {
			continue
		}
		row, _ := batch.Grow(1)
		row[0], row[1] = present(item.Time.UnixMilli()), valueCell(batch, answers[member].Scalar())
		for i, column := range h.Columns {
			row[2+i] = valueCell(batch, item.Get(column.Name))
		}
	}
	reducer.rows.Add()
}

func valueCell(batch *reduce.Batch, v api.Value) reduce.Cell {
	if v.Kind() == api.KindString {
		return batch.TextCell(v.Text())
	}
	return reduce.Cell{Bits: v.Int(), IsPresent: !v.IsAbsent()}
}
