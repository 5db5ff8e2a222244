package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// pinMark may follow a query's header, where it can't be the head of a question. It asks the shard to refuse the query
// if it has a later schema, in which a check or a keep may differ, and to start its answer with its clock.
const pinMark = 0xff

// Pinned reads the mark of a query that depends on its version, if that is next.
func (r *Reader) Pinned() bool { return r.mark(pinMark) }

// mark reads a byte if it is the next one.
func (r *Reader) mark(want byte) bool {
	if !r.More() || r.Rest()[0] != want {
		return false
	}
	r.Byte()
	return true
}

// NamedCheck is a check of the schema with its questions encoded, so that a call adds only keys and members. It is
// immutable and safe for concurrent use.
type NamedCheck struct {
	*schema.Check
	Names []string // of its values, in order
	*schema.CompiledCheck

	codec    *Codec
	subjects []subject
	hops     []hop

	servedNames, shadowNames []string
}

// subject is an entity that a check asks about.
type subject struct {
	entity        schema.EntityID
	key           []schema.FieldID
	excludesEvent bool
	isShadow      bool
	questions     []encodedQuestion
}

type encodedQuestion struct {
	index     int // among the check's values
	asks      []byte
	slots     []*Slot        // one for each of the asks
	member    schema.FieldID // whose hash goes into the ask; 0 for none
	reduction *Reduction     // whose arguments follow the ask
	period    *schema.Period // whose start goes into the ask
	keep      schema.Millis  // of its object
}

// Check returns the schema's check of this name.
func (c *Codec) Check(name string) (*NamedCheck, *api.Error) {
	if check, isDefined := c.checks()[name]; isDefined {
		return check.NamedCheck, check.err
	}
	names := make([]string, len(c.schema.Checks))
	for i, check := range c.schema.Checks {
		names[i] = check.Name
	}
	if len(names) == 0 {
		names = []string{"none"}
	}
	return nil, api.Errorf(api.CodeNotFound, "the schema has no check %s; it has %s", api.Quote(name), strings.Join(names, ", "))
}

// Codec returns the codec that made k.
func (k *NamedCheck) Codec() *Codec { return k.codec }

// RefuseUnservable returns the error that the callers of one of a schema's checks would get, if there is such a check.
func RefuseUnservable(s *schema.Schema) *api.Error {
	c := New(s, [16]byte{}, 1)
	for i := range s.Checks {
		if _, err := c.Check(s.Checks[i].Name); err != nil {
			return err
		}
	}
	return nil
}

// encodedCheck has either a check, or why it can't be served.
type encodedCheck struct {
	*NamedCheck
	err *api.Error
}

func (c *Codec) encodeChecks() map[string]encodedCheck {
	checks := make(map[string]encodedCheck, len(c.schema.Checks))
	for i := range c.schema.Checks {
		check, err := c.encodeCheck(i)
		checks[c.schema.Checks[i].Name] = encodedCheck{check, err}
	}
	return checks
}

// encodeCheck plans each value as an ordinary question with a stand-in key, so that the two can't differ.
func (c *Codec) encodeCheck(number int) (*NamedCheck, *api.Error) {
	definition := &c.schema.Checks[number]
	unservable := func(value int, cause any) *api.Error {
		return api.Errorf(api.CodeInvalid, "checks.%s.%s: can't be served: %v", definition.Name, definition.Values[value].Name, cause)
	}
	compiled, mistake := c.schema.CompileCheck(definition)
	if mistake != nil {
		return nil, unservable(mistake.Value, mistake.Cause)
	}
	check := &NamedCheck{Check: definition, CompiledCheck: compiled, codec: c}
	check.servedNames, check.shadowNames = definition.SplitNames()
	for i := range definition.Values {
		value := &definition.Values[i]
		if check.Names = append(check.Names, value.Name); !value.Asks() {
			continue
		}
		entity := c.schema.Entity(value.Entity)
		undeclared := func(name string) bool { return name != "" && c.schema.AnyField(name) == nil }
		if entity == nil || slices.ContainsFunc(value.Key, undeclared) || undeclared(value.Member) {
			return nil, unservable(i, "it names an entity type or a field that the schema lacks")
		}
		template := c.schema.Template(value)
		for _, part := range entity.Key {
			template.KeyParts = append(template.KeyParts, c.schema.FieldByID(part).Type.Example().String())
		}
		var plan Plan
		c.Plan(&plan, []api.Question{template})
		if len(plan.Refused) > 0 {
			return nil, unservable(i, plan.Refused[0].Err.Message)
		}
		query := &plan.Queries[0]
		question := encodedQuestion{index: i, asks: bytes.TrimPrefix(query.Data[query.keyEnd:], []byte{pinMark}), slots: query.slots, period: compiled.Periods[i]}
		question.keep = query.slots[0].Keep
		if value.Member != "" {
			question.member = c.schema.AnyField(value.Member).ID
		}
		if value.Reduce != nil {
			question.reduceBy(newReduction(compiled.Reductions[i], query.slots[0], number, i))
		}
		if question.period != nil {
			question.slots = []*Slot{new(*question.slots[0])}
			question.slots[0].sinceEvent = true
		}
		key := c.schema.KeyFields(value)
		if value.Over != nil {
			key = entity.Key
			check.addHop(entity, question)
		}
		about := check.subjectOf(entity.ID, key, value.LeavesEventOut(), value.Shadow)
		about.questions = append(about.questions, question)
	}
	check.findLists()
	if len(check.subjects) == 0 { // AskVersion needs one
		check.subjectOf(c.schema.Entities[0].ID, c.schema.Entities[0].Key, false, false)
	}
	return check, nil
}

func (k *NamedCheck) subjectOf(entity schema.EntityID, key []schema.FieldID, excludesEvent, isShadow bool) *subject {
	for i := range k.subjects {
		if s := &k.subjects[i]; s.entity == entity && slices.Equal(s.key, key) && s.excludesEvent == excludesEvent && s.isShadow == isShadow {
			return s
		}
	}
	k.subjects = append(k.subjects, subject{entity: entity, key: key, excludesEvent: excludesEvent, isShadow: isShadow})
	return &k.subjects[len(k.subjects)-1]
}

// AsksAlike reports whether a value is asked for exactly as one of another version's is. Equal definitions may name different objects,
// or different keeps.
func (k *NamedCheck) AsksAlike(value int, other *NamedCheck, otherValue int) bool {
	return k.Values[value].String() == other.Values[otherValue].String() && bytes.Equal(k.asksOf(value), other.asksOf(otherValue))
}

func (k *NamedCheck) asksOf(value int) []byte {
	if _, question := k.questionOf(value); question != nil {
		return question.asks
	}
	return nil
}

// questionOf returns nil for a value that asks nothing.
func (k *NamedCheck) questionOf(value int) (*subject, *encodedQuestion) {
	for at, about := range k.subjects {
		if i := slices.IndexFunc(about.questions, func(q encodedQuestion) bool { return q.index == value }); i >= 0 {
			return &k.subjects[at], &about.questions[i]
		}
	}
	return nil, nil
}

// Plan fills p with the queries of the served values for an event. answers has a place for each of the check's values. Those whose key or member
// the event lacks are set to AnswerNone. Decoding the queries sets the other questions' answers, and then Compute sets the rest.
// now stands in for the time of an event that has none.
//
// p keeps the event's fields, sent and derived, for PlanMembers and Compute. Call ForgetEvent before keeping it for reuse.
func (k *NamedCheck) Plan(p *Plan, event *api.Event, now time.Time, answers []api.Answer) *api.Error {
	s, times := k.codec.binder, eventTimes{event.Time, timeOr(event, now)}
	p.row = slices.Grow(p.row[:0], s.RowLen())[:s.RowLen()]
	_, err := s.BindCheckFields(p.row, event, times.orNow)
	if err == nil {
		p.times = times
		k.planRow(p, p.row, times, answers, false)
	}
	return err
}

// ForgetEvent drops the plan's references to the strings of its event.
func (p *Plan) ForgetEvent() { clear(p.row) }

// PlanRow is Plan for an event that the schema has already bound. Nobody waits for it, so it plans the shadow values like the others.
func (k *NamedCheck) PlanRow(p *Plan, row schema.Row, eventTime time.Time, answers []api.Answer) {
	k.planRow(p, row, eventTimes{eventTime, eventTime}, answers, true)
}

// eventTimes has an event's time as it was given, and with the present in its place if it wasn't.
type eventTimes struct{ given, orNow time.Time }

func timeOr(event *api.Event, now time.Time) time.Time {
	if event.Time.IsZero() {
		return now
	}
	return event.Time
}

func (k *NamedCheck) planRow(p *Plan, row schema.Row, times eventTimes, answers []api.Answer, withShadows bool) {
	clear(p.visits[:])
	p.Queries, p.Refused = p.Queries[:0], p.Refused[:0]
	for i := range k.Expressions {
		answers[k.Expressions[i].Value] = api.Answer{Kind: api.AnswerNone, Complete: true} // so that nobody waits for a node's answer
	}
	for i := range k.subjects {
		if about := &k.subjects[i]; withShadows || !about.isShadow {
			k.planSubject(p, about, row, &times, answers, asUsual)
		}
	}
}

// asking says how planSubject asks.
type asking uint8

const (
	asUsual asking = iota
	// asRider lets the shard decline a question that isn't cheap.
	asRider
	// ifOpen and ifOpenWithEvent leave out the questions that have an answer. The second excludes no event.
	ifOpen
	ifOpenWithEvent
)

// planSubject adds a subject's questions to p, or sets their answers if the event lacks what they need.
func (k *NamedCheck) planSubject(p *Plan, about *subject, row schema.Row, times *eventTimes, answers []api.Answer, how asking) {
	longKey := about.hasLongKey(row)
	hasKey := !longKey && about.setKey(p, row)
	var query *Query
	for j := range about.questions {
		switch question := &about.questions[j]; {
		case how >= ifOpen && !IsOpen(&answers[question.index]):
		case longKey:
			answers[question.index] = api.Answer{Kind: api.AnswerNone, Reason: api.ReasonTooLong}
		case !question.canAsk(row, times.orNow, &answers[question.index]):
		case !hasKey:
			answers[question.index] = api.Answer{Kind: api.AnswerNone, Complete: true}
		default:
			if query == nil {
				query = k.codec.queryFor(p, about.excludesEvent && how != ifOpenWithEvent)
				query.pin()
			}
			head := len(query.Data)
			if k.addQuestion(p, query, question, question.index, row, times); how == asRider {
				query.Data[head] |= flagRider
			}
		}
	}
}

func (s *subject) hasLongKey(row schema.Row) bool {
	return slices.ContainsFunc(s.key, func(field schema.FieldID) bool { return schema.IsTooLong(row[field]) })
}

// canAsk reports whether an event has the member and the time that a question needs. If not, it sets the answer.
func (q *encodedQuestion) canAsk(row schema.Row, eventTime time.Time, answer *api.Answer) bool {
	switch {
	case q.member != 0 && schema.IsTooLong(row[q.member]):
		*answer = api.Answer{Kind: api.AnswerNone, Reason: api.ReasonTooLong}
	case q.member != 0 && row[q.member].IsAbsent():
		*answer = api.Answer{Kind: api.AnswerNone, Complete: true}
	case q.period != nil && api.CheckTime(eventTime) != nil:
		*answer = api.Answer{Kind: api.AnswerNone, Reason: api.ReasonUnknown}
	default:
		return true
	}
	return false
}

// addQuestion appends a question to a query, with what it takes from the event. answer is the index that Decode will set.
func (k *NamedCheck) addQuestion(p *Plan, query *Query, question *encodedQuestion, answer int, row schema.Row, times *eventTimes) {
	start := len(query.Data)
	query.Data = append(query.Data, question.asks...)
	if question.period != nil {
		AppendTime(query.Data[:start+askSpanAt], question.period.Start(times.orNow).UnixMilli()) // in place
	} else if p.delay != 0 {
		k.measureFromEvent(query.Data[start:], question, times.orNow.UnixMilli(), p)
	}
	if question.member != 0 {
		binary.LittleEndian.PutUint64(query.Data[start+askBytes:], k.codec.memberHash(p, row[question.member]))
	} else if question.reduction != nil {
		p.scratch = question.reduction.appendArguments(p.scratch[:0], row, times.given)
		query.Data = AppendBytes(query.Data, p.scratch)
	}
	for _, slot := range question.slots {
		query.Questions, query.slots = append(query.Questions, answer), append(query.slots, slot)
	}
}

// setKey encodes the subject's key into p.key, and reports whether the event has all of it.
func (s *subject) setKey(p *Plan, row schema.Row) bool {
	p.key = binary.AppendUvarint(p.key[:0], uint64(s.entity))
	for i, field := range s.key {
		if row[field].IsAbsent() {
			return false
		}
		p.key = appendKeyPart(p.key, row[field], i == len(s.key)-1)
	}
	return true
}

// AskVersion adds a pinned query without questions, about an arbitrary entity. A check that would ask no shard needs
// one, or it would never learn that a later schema defines it otherwise.
func (k *NamedCheck) AskVersion(p *Plan) {
	p.setArbitraryKey(k.subjects[0].entity, len(k.subjects[0].key))
	k.codec.queryFor(p, false).pin()
}

// VersionQuery follows Codec.Plan, and returns such a query apart from the plan. It is for a shard that the plan needs anyway, if
// there is one.
func (p *Plan) VersionQuery() Query {
	var own Plan
	if len(p.Queries) > 0 {
		own.key = p.Queries[0].Key()
	} else {
		first := &p.codec.schema.Entities[0]
		own.setArbitraryKey(first.ID, len(first.Key))
	}
	query := p.codec.queryFor(&own, false)
	query.pin()
	return *query
}

func (p *Plan) setArbitraryKey(entity schema.EntityID, parts int) {
	p.key = binary.AppendUvarint(p.key[:0], uint64(entity))
	for i := range parts {
		p.key = appendKeyPart(p.key, api.StringValue("0"), i == parts-1)
	}
}

// AwaitsVersion reports whether the query comes from AskVersion, and has no answer yet.
func (q *Query) AwaitsVersion() bool { return q.pinned && len(q.Questions) == 0 && q.Now == 0 }

func (q *Query) pin() {
	if !q.pinned { // two subjects may turn out to be one entity
		q.pinned, q.Data = true, slices.Insert(q.Data, q.keyEnd, pinMark)
	}
}
