package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/expr"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Query is all of a check's questions about one entity.
type Query struct {
	Shard     int
	Data      []byte
	Questions []int // their indexes in the check
	Now       int64 // of a pinned query, once it is decoded: the shard's clock when it answered
	// ExcludesEvent says that its questions leave out the check's event. The entity's others are in another query, or after Join at its end.
	ExcludesEvent bool
	Use           EventUse
	Update        int     // with a Use: which of the event's updates is for its entity, or -1
	Verdict       Verdict // with a Use, once it is decoded
	pinned        bool
	slots         []*Slot
	keyAt         int // Data[keyAt:keyEnd] is the key
	keyEnd        int
}

// Plan is a check's questions, validated and grouped. Reusing one avoids all allocation.
type Plan struct {
	Queries []Query
	Refused []Refusal // the questions that are in no query
	codec   *Codec    // of the last call of Codec.Plan
	key     []byte    // of the last question, since the next is likely about the same entity
	scratch []byte
	row     schema.Row
	frame   expr.Frame
	times   eventTimes // of the row
	delay   int64      // see SetDelay

	findsExpiredRows bool // likewise
	// marksShadows says that its queries may have NoteSpare and NoteOfShadow.
	marksShadows bool

	// The later rounds of a check with `over` or with shadow values.
	members      *Plan
	hops         []hopMembers
	memberValues []int                 // the value that each member's answer is for
	visits       [schema.MaxHops]Visit // of each hop's first round, or 0
	turns        [2]Visit              // at the owners of the lists that may hide a racer: of the served hops, and of the shadow ones
}

// Refusal says why a question is invalid.
type Refusal struct {
	Question int
	Err      *api.Error
	Stale    bool // a newer schema might accept it
}

// Plan fills p from questions.
func (c *Codec) Plan(p *Plan, questions []api.Question) {
	p.Queries, p.Refused, p.codec = p.Queries[:0], p.Refused[:0], c
	var entity *EntityLayout // of p.key, if that is still good
	for i := range questions {
		q := &questions[i]
		if entity == nil || q.KeyParts != nil || questions[i-1].KeyParts != nil || q.Key != questions[i-1].Key || q.Entity != entity.Name {
			entity = c.layout.entity(q.Entity)
			if entity == nil {
				p.Refused = append(p.Refused, Refusal{i, c.unknownEntity(q.Entity), true})
				continue
			}
			if err := c.setKey(p, entity, q); err != nil {
				p.Refused, entity = append(p.Refused, Refusal{i, err, false}), nil
				continue
			}
		}
		index := entity.slot(q.Object)
		if index < 0 {
			p.Refused = append(p.Refused, Refusal{i, unknownObject(entity, q), true})
			continue
		}
		slot := &entity.Slots[index]
		ask, err := c.ask(p, slot, q)
		if err != nil {
			p.Refused = append(p.Refused, Refusal{i, err, (q.Window + q.Ago).Milliseconds() >= slot.Keep})
			continue
		}
		query := c.queryFor(p, q.ExcludeEvent)
		if q.Window == 0 && q.Since.IsZero() { // its window is this version's keep
			query.pin()
		}
		query.Data, query.Questions, query.slots = ask.appendTo(query.Data), append(query.Questions, i), append(query.slots, slot)
	}
}

func (c *Codec) setKey(p *Plan, entity *EntityLayout, q *api.Question) (err *api.Error) {
	switch {
	case len(q.KeyParts) == 0:
		p.key, err = c.appendAskedKey(p.key[:0], entity, []string{q.Key})
	case q.Key == "":
		p.key, err = c.appendAskedKey(p.key[:0], entity, q.KeyParts)
	default:
		err = api.Errorf(api.CodeInvalid, "key: is given both whole and in parts")
	}
	return err
}

// queryFor returns the query about p.key, which it adds if there is none.
func (c *Codec) queryFor(p *Plan, excludesEvent bool) *Query {
	for i := len(p.Queries) - 1; i >= 0; i-- {
		if q := &p.Queries[i]; q.ExcludesEvent == excludesEvent && bytes.Equal(q.Key(), p.key) {
			return q
		}
	}
	if len(p.Queries) < cap(p.Queries) {
		p.Queries = p.Queries[:len(p.Queries)+1]
	} else {
		p.Queries = append(p.Queries, Query{})
	}
	q := &p.Queries[len(p.Queries)-1]
	q.Shard, q.Questions, q.slots = c.ShardOfKey(p.key), q.Questions[:0], q.slots[:0]
	q.Now, q.pinned, q.ExcludesEvent, q.Use, q.Verdict = 0, false, excludesEvent, NoEvent, 0
	q.Data = AppendBytes(binary.AppendUvarint(q.Data[:0], uint64(c.schema.Version)), p.key)
	q.keyAt, q.keyEnd = len(q.Data)-len(p.key), len(q.Data)
	return q
}

func unknownObject(entity *EntityLayout, q *api.Question) *api.Error {
	if q.Object == "" && q.Seen != "" {
		return api.Errorf(api.CodeInvalid, "seen: the schema doesn't keep when each %s was seen", entity.Name)
	}
	var names []string
	for _, object := range entity.Objects {
		names = append(names, object.Name)
	}
	return api.Errorf(api.CodeInvalid, "object: %s has no %s; it has %s", entity.Name, api.Quote(q.Object), strings.Join(names, ", "))
}

func (c *Codec) ask(p *Plan, slot *Slot, q *api.Question) (Ask, *api.Error) {
	ask := Ask{Object: slot.ID}
	if err := slot.CheckOptions(q); err != nil {
		return ask, api.Errorf(api.CodeInvalid, "%v", err)
	}
	if !q.Member.IsAbsent() {
		member, err := slot.InputType.Convert(q.Member)
		if err != nil {
			return ask, api.Errorf(api.CodeInvalid, "member: %v", err)
		}
		ask.Op, ask.Member = OpMember, c.memberHash(p, member)
	}
	switch {
	case q.Seen == api.SeenFirst:
		ask.Op = OpFirst
	case q.Seen == api.SeenLast:
		ask.Op = OpLast
	case slot.Table != nil:
		ask.Op, ask.Last = OpItems, 1
	case slot.Kind == schema.Sequence || q.Last > 0 || slot.Grouping == schema.GroupedBy:
		ask.Op, ask.Last, ask.All, ask.Skip = OpItems, cmp.Or(q.Last, slot.Limit), q.Last == 0, q.Skip
	}
	ask.setWindow(q, slot.Keep)
	return ask, nil
}

func (a *Ask) setWindow(q *api.Question, keep schema.Millis) {
	a.Ago, a.End = q.Ago != 0, q.Ago.Milliseconds()
	if !q.Until.IsZero() {
		a.End = max(q.Until.UnixMilli(), 1)
	}
	switch {
	case !q.Since.IsZero():
		a.Since, a.Span = true, q.Since.UnixMilli()
	case q.Window == 0:
		a.Span = keep
	case q.Until.IsZero():
		a.Span = (q.Ago + q.Window).Milliseconds()
	default:
		a.Since, a.Span = true, max(a.End-q.Window.Milliseconds(), 0)
	}
}

func (c *Codec) memberHash(p *Plan, member api.Value) uint64 {
	p.scratch = appendCell(p.scratch[:0], member)
	return c.hasher.Sum64(p.scratch)
}

func (s *Slot) keepText() string { return api.FormatDuration(time.Duration(s.Keep) * time.Millisecond) }
