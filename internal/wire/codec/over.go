package codec

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/latelydb/lately/internal/expr"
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
//
// Two racing checks could each miss the other: A's list lacks B's account, and B asks about A's account before A's event gets there.
// So if the question counts the check's event, step 2 also asks for the list again. By then the event has reached all of its entities, and
// the later of two checks finds the earlier one. If the list has gained a member, PlanLateMembers asks about that in a third round trip.

// hop is a schema.Hop with its question encoded.
type hop struct {
	*schema.Hop
	own       subject // the entity that the event updates; without questions
	question  encodedQuestion
	reduction *Reduction
	result    []*Slot

	listOwner     *subject
	listQuestion  *encodedQuestion
	listedByEvent subject // the member that the event's own item of the list names; without questions
}

// addHop takes the question of the next of the check's Hops.
func (k *NamedCheck) addHop(entity *schema.Entity, question encodedQuestion) {
	compiled := &k.Hops[len(k.hops)]
	reduction := newReduction(compiled.Reduction, new(Slot), 0, 0) // its rows come from no sequence
	k.hops = append(k.hops, hop{
		Hop: compiled, own: subject{entity: entity.ID, key: entity.Key}, question: question, reduction: reduction, result: []*Slot{reduction.resultSlot()},
		listedByEvent: subject{entity: entity.ID, key: k.codec.schema.KeyFields(&k.Values[compiled.Value])},
	})
}

// findLists gives each hop the question of its list, once all subjects are complete.
func (k *NamedCheck) findLists() {
	for i := range k.hops {
		k.hops[i].listOwner, k.hops[i].listQuestion = k.questionOf(k.hops[i].List)
	}
}

// hopMembers are the members that one hop of a plan asks about.
type hopMembers struct {
	list    int            // the index of the answer whose items it goes over
	reread  int            // the index of the list's second answer, or noAnswer
	revisit int            // likewise, for the member that the event updates
	asked   map[string]int // the index of each key's answer
	// missesRacer says that the list has gained a member which the hop can't take, since the second answer can't leave the event out.
	missesRacer bool
	answers     []int // for each item of the list, the index of its member's answer, or noAnswer
	isCut       bool  // the list has more than schema.MaxMembers keys
	// Unless canAsk, the event lacks something that the question needs, and unasked is the hop's answer. Compute may derive the event's
	// fields again by a shard's clock, so it must not judge that anew.
	canAsk  bool
	unasked api.Answer
}

// noAnswer is the index of an answer that isn't asked for. An item has none if it lacks a key, or has that of an earlier item.
const noAnswer = -1

// MemberQueries returns the queries of PlanMembers, PlanLateMembers or PlanShadows.
func (p *Plan) MemberQueries() []Query { return p.members.Queries }

// ValueOfAnswer returns the value that an answer was asked for, which is the answer's own index unless it is a member's.
func (k *NamedCheck) ValueOfAnswer(p *Plan, answer int) int {
	if answer < len(k.Names) {
		return answer
	}
	return p.memberValues[answer-len(k.Names)]
}

// hopKinds says which hops a round is for. Served and shadow hops share no query, so that neither waits for the other nor gets its flags.
type hopKinds uint8

const (
	servedHops hopKinds = 1 << iota
	shadowHops
)

func hopsThatAre(shadow bool) hopKinds {
	if shadow {
		return shadowHops
	}
	return servedHops
}

// PlanMembers follows the answers to Plan, or with ofShadows to PlanShadows. It makes the MemberQueries of the served hops, or else of the
// shadow ones, and appends a place for each of their answers.
func (k *NamedCheck) PlanMembers(p *Plan, check *api.Check, now time.Time, answers []api.Answer, ofShadows bool) []api.Answer {
	round := k.beginRound(p, p.row, timeOr(check.Event, now), answers, hopsThatAre(ofShadows))
	round.excludesByID = !check.Saves() && check.Event.ID != ""
	round.askListedMembers()
	if check.Saves() {
		round.rereadLists()
		round.askOwnMembersAgain()
	}
	p.members.Join()
	if round.noteRevisits(); ofShadows {
		p.markSpare()
	}
	if check.Saves() { // an event that is only pending may have put a member on the list
		p.members.countPending()
	}
	return round.answers
}

// PlanMembersOfRow is PlanMembers for an event that the schema has already bound, and that races with no other.
func (k *NamedCheck) PlanMembersOfRow(p *Plan, row schema.Row, eventTime time.Time, answers []api.Answer) []api.Answer {
	round := k.beginRound(p, row, eventTime, answers, servedHops|shadowHops)
	round.askListedMembers()
	return round.answers
}

// PlanLateMembers follows the answers to PlanMembers. It makes the MemberQueries for the members that racing events have added, if any.
func (k *NamedCheck) PlanLateMembers(p *Plan, check *api.Check, now time.Time, answers []api.Answer, ofShadows bool) []api.Answer {
	round := k.beginRound(p, p.row, timeOr(check.Event, now), answers, hopsThatAre(ofShadows))
	for i, h := range round.eachHop {
		switch members := &p.hops[i]; {
		case members.reread == noAnswer || !round.hasGainedMember(h, members):
		case k.Values[h.List].ExcludeEvent:
			members.missesRacer = true
		case answers[h.List].Served.MayMissConcurrent || answers[members.reread].Served.MayMissConcurrent:
			// The second list may lack the check's own event, and the hop gets their flag.
		default:
			members.list = members.reread
			round.askMembers(h, members)
		}
	}
	if ofShadows {
		p.markSpare()
	}
	p.members.countPending()
	return round.answers
}

// Members returns the plan that holds the MemberQueries.
func (p *Plan) Members() *Plan { return p.members }

// countPending makes the queries count their entities' pending events, as those of a check that saves after do.
func (p *Plan) countPending() {
	for i := range p.Queries {
		p.Queries[i].bring(p, CountEvent, nil)
	}
}

// memberRound plans one round trip of a check's hops.
type memberRound struct {
	*NamedCheck
	kinds     hopKinds
	plan      *Plan
	row       schema.Row
	eventTime time.Time
	answers   []api.Answer
	// excludesByID says that another call may have saved the event, for members that this one's event doesn't name.
	excludesByID bool
}

func (k *NamedCheck) beginRound(p *Plan, row schema.Row, eventTime time.Time, answers []api.Answer, kinds hopKinds) memberRound {
	if p.members == nil {
		p.members, p.hops = new(Plan), make([]hopMembers, schema.MaxHops)
	}
	p.members.delay, p.members.findsExpiredRows = p.delay, p.findsExpiredRows
	p.members.Queries, p.memberValues = p.members.Queries[:0], p.memberValues[:len(answers)-len(k.Names)]
	return memberRound{NamedCheck: k, kinds: kinds, plan: p, row: row, eventTime: eventTime, answers: answers}
}

// eachHop yields the hops that the round is for, with their places among all.
func (r *memberRound) eachHop(yield func(int, *hop) bool) {
	for i := range r.hops {
		if r.kinds&hopsThatAre(r.Values[r.hops[i].Value].Shadow) != 0 && !yield(i, &r.hops[i]) {
			return
		}
	}
}

func (r *memberRound) askListedMembers() {
	for i, h := range r.eachHop {
		members := &r.plan.hops[i]
		*members = hopMembers{list: h.List, reread: noAnswer, revisit: noAnswer, answers: members.answers}
		r.askMembers(h, members)
	}
}

// askMembers finds an answer for each item of a hop's list, and asks for those that it lacks.
func (r *memberRound) askMembers(h *hop, members *hopMembers) {
	second, hasOwn, earlier := r.plan.members, h.own.setKey(r.plan, r.row), members.asked
	members.answers, members.asked, members.isCut = members.answers[:0], map[string]int{}, false
	if members.canAsk = h.question.canAsk(r.row, r.eventTime, &members.unasked); !members.canAsk {
		return
	}
	for item := range r.answers[members.list].Items.Scan {
		answer := noAnswer
		switch {
		case !h.setMemberKey(second, item) || members.hasAsked(second.key):
		case len(members.asked) == schema.MaxMembers:
			members.isCut = true
		case hasOwn && bytes.Equal(second.key, r.plan.key):
			answer = h.Value
		default:
			var isAnswered bool
			if answer, isAnswered = earlier[string(second.key)]; !isAnswered {
				answer = r.ask(h, &h.question, r.excludesByID && r.Values[h.Value].ExcludeEvent)
			}
		}
		if members.answers = append(members.answers, answer); answer != noAnswer {
			members.asked[string(second.key)] = answer
		}
	}
}

func (m *hopMembers) hasAsked(key []byte) bool {
	_, has := m.asked[string(key)]
	return has
}

// ask adds a question about the entity whose key the members' plan holds, and returns the index of its answer.
func (r *memberRound) ask(h *hop, question *encodedQuestion, excludesEvent bool) int {
	answer := len(r.answers)
	r.answers, r.plan.memberValues = append(r.answers, api.Answer{}), append(r.plan.memberValues, h.Value)
	query := r.codec.queryFor(r.plan.members, excludesEvent)
	query.pin()
	r.addQuestion(r.plan.members, query, question, answer, r.row, &eventTimes{r.eventTime, r.eventTime})
	return answer
}

// rereadLists asks again for each list whose members count the event, and so its racers.
func (r *memberRound) rereadLists() {
	for i, h := range r.eachHop {
		members := &r.plan.hops[i]
		if !r.countsRacers(h) || !h.listOwner.setKey(r.plan.members, r.row) {
			continue
		}
		for earlier := range i {
			if other := &r.hops[earlier]; other.List == h.List && r.Values[other.Value].Shadow == r.Values[h.Value].Shadow {
				members.reread = max(members.reread, r.plan.hops[earlier].reread)
			}
		}
		if members.reread == noAnswer {
			members.reread = r.ask(h, h.listQuestion, false)
		}
	}
}

// countsRacers reports whether events like the check's own change a hop's answers, and can add members to its list.
func (r *memberRound) countsRacers(h *hop) bool {
	if list := &r.Values[h.List]; list.Reduce != nil && list.Reduce.BeforeEvent { // rows before the event hold no racer
		return false
	}
	return r.answers[h.List].Kind == api.AnswerItems && h.own.setKey(r.plan, r.row) && h.question.slots[0].Takes(r.row) &&
		h.question.canAsk(r.row, r.eventTime, new(api.Answer))
}

// hasGainedMember reports whether a list's second answer names a member that its first lacks, apart from the event's own item.
func (r *memberRound) hasGainedMember(h *hop, members *hopMembers) bool {
	// The event displaces the oldest of the last few rows, so a reduction of those may name another member with no racer. Its turn shows one.
	if list := &r.Values[h.List]; list.Reduce != nil && list.ExcludeEvent && list.Last > 0 {
		return false
	}
	second, lacksOwnItem := r.plan.members, r.Values[h.List].ExcludeEvent && h.listedByEvent.setKey(r.plan, r.row)
	for item := range r.answers[members.reread].Items.Scan {
		switch {
		case !h.setMemberKey(second, item) || members.hasAsked(second.key):
		case lacksOwnItem && bytes.Equal(second.key, r.plan.key) && (h.OfGroups || item.Time.UnixMilli() == r.eventTime.UnixMilli()):
			lacksOwnItem = false
		default:
			return !members.isCut // which has made the hop incomplete already
		}
	}
	return false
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
	list, result := &answers[members.list], [1]api.Answer{{Kind: api.AnswerNone, Complete: true}}
	if !members.canAsk {
		result[0] = members.unasked
	} else if list.Kind == api.AnswerItems {
		p.scratch = h.reduction.appendArguments(p.scratch[:0], row, eventTime)
		reducer := h.reduction.Begin(p.scratch, 0, GapNone)
		h.addMembers(reducer, members, answers)
		p.key = reducer.AppendAnswer(p.key[:0], false, 0)
		reducer.Release()
		_ = (&Query{Questions: []int{0}, slots: h.result}).Decode(p.key, result[:]) // it was just encoded
	}
	answer := &result[0]
	answer.From, answer.Served.Role = time.Time{}, api.RoleComputed
	answer.Served.MayMissConcurrent = members.missesRacer
	inherit(answer, &answers[h.List])
	for _, second := range [...]int{members.reread, members.revisit} {
		if second != noAnswer {
			inherit(answer, &answers[second])
		}
	}
	if answer.Complete && (members.isCut || h.Cap > 0 && list.Items.Len() == h.Cap) {
		answer.Complete, answer.Reason = false, api.ReasonListFull
	}
	if answer.Complete && list.Kind == api.AnswerItems && h.listsLongKey(list) {
		answer.Complete, answer.Reason = false, api.ReasonLongMember
	}
	for _, member := range members.answers {
		if member != noAnswer {
			answer.Took = max(answer.Took, answers[member].Took)
			inherit(answer, &answers[member])
		}
	}
	answers[h.Value] = *answer
}

func (h *hop) listsLongKey(list *api.Answer) bool {
	for item := range list.Items.Scan {
		for _, name := range h.Key {
			if expr.IsAbbreviation(item.Get(name).Text()) {
				return true
			}
		}
	}
	return false
}

func (h *hop) addMembers(reducer *Reducer, members *hopMembers, answers []api.Answer) {
	rest, batch := members.answers, &reducer.rows.Rows
	for item := range answers[members.list].Items.Scan {
		member := rest[0]
		if rest = rest[1:]; member == noAnswer {
			continue
		}
		row, _ := batch.Grow(1)
		row[0], row[1] = present(item.Time.UnixMilli()), valueCell(batch, answers[member].Scalar())
		for i, column := range h.Columns {
			row[2+i] = valueCell(batch, item.Get(column.Name))
		}
		if h.RowColumns != nil {
			h.setTableCells(batch, row, &answers[member])
		}
	}
	batch.SortNewestFirst() // a list from largest or by is in the order of its ranks
	reducer.rows.Add()
}

// setTableCells puts a member's answer from a table into its row of the reduction.
func (h *hop) setTableCells(batch *reduce.Batch, row []reduce.Cell, answer *api.Answer) {
	fields := row[2+len(h.Columns):][:len(h.RowColumns)]
	clear(fields)
	row[1] = present(int64(answer.Items.Len()))
	for item := range answer.Items.Scan {
		for i, column := range h.RowColumns {
			fields[i] = valueCell(batch, item.Get(column.Name))
		}
	}
}

func valueCell(batch *reduce.Batch, v api.Value) reduce.Cell {
	if v.Kind() == api.KindString {
		return batch.TextCell(v.Text())
	}
	return reduce.Cell{Bits: v.Int(), IsPresent: !v.IsAbsent()}
}
