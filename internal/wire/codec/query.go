package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Op is what a question asks of an object.
type Op byte

// The operations.
const (
	OpValue  Op = iota // a counter's value, or the size of a set
	OpMember           // whether a set has Member
	OpFirst            // when Member was first seen
	OpLast             // when it was last seen
	OpItems            // the Last items of a sequence

	opMask    = 7
	flagSince = 8
	flagV2    = 16 // the sender reads every answer of RulesV2. Nodes of the first release take no notice of it
)

// Ask is one question of a query.
type Ask struct {
	Object schema.ObjectID
	Op     Op
	Since  bool  // Span is the window's start, and not its length
	Span   int64 // in milliseconds
	Member uint64
	Last   int
	FromV1 bool // the sender is of the first release
}

// Start returns where the window starts, before rounding.
func (a *Ask) Start(now int64) int64 {
	if a.Since {
		return a.Span
	}
	return now - a.Span
}

// askBytes is the size of an Ask without its Member: op u8 | object u16 | span | last u16.
const askBytes = 3 + TimeBytes + 2

func (a *Ask) hasMember() bool { return a.Op != OpValue && a.Op != OpItems }

func (a *Ask) appendTo(dst []byte) []byte {
	head := byte(a.Op) | flagV2
	if a.Since {
		head |= flagSince
	}
	dst = AppendTime(binary.LittleEndian.AppendUint16(append(dst, head), uint16(a.Object)), a.Span)
	if dst = binary.LittleEndian.AppendUint16(dst, uint16(a.Last)); a.hasMember() {
		dst = binary.LittleEndian.AppendUint64(dst, a.Member)
	}
	return dst
}

// QueryHeader reads the start of a query. Its questions follow until the end.
func (r *Reader) QueryHeader() (version uint32, key []byte) {
	return uint32(r.Int(maxVersion)), r.Take(uint64(r.Int(MaxKeyBytes)))
}

// Ask reads a question.
func (r *Reader) Ask(a *Ask) {
	b := r.Take(askBytes)
	if len(b) != askBytes || Op(b[0]&opMask) > OpItems {
		r.Fail()
		return
	}
	a.Op, a.Since, a.Object = Op(b[0]&opMask), b[0]&flagSince != 0, schema.ObjectID(binary.LittleEndian.Uint16(b[1:]))
	a.Span, a.Last, a.FromV1 = LoadTime(b[3:]), int(binary.LittleEndian.Uint16(b[3+TimeBytes:])), b[0]&flagV2 == 0
	if a.hasMember() {
		a.Member = r.Uint64()
	}
}

// Query is all of a check's questions about one entity.
type Query struct {
	Shard     int
	Data      []byte
	Questions []int // their indexes in the check
	Now       int64 // of a named check's query, once it is decoded: the shard's clock when it answered
	pinned    bool
	slots     []*Slot
	keyAt     int // Data[keyAt:keyEnd] is the key
	keyEnd    int
}

// Plan is a check's questions, validated and grouped. Reusing one avoids all allocation.
type Plan struct {
	Queries []Query
	Refused []Refusal // the questions that are in no query
	key     []byte    // of the last question, since the next is likely about the same entity
	scratch []byte
	row     schema.Row
}

// Refusal says why a question is invalid.
type Refusal struct {
	Question int
	Err      *api.Error
	Stale    bool // a newer schema might accept it
}

// Plan fills p from questions.
func (c *Codec) Plan(p *Plan, questions []api.Question) {
	p.Queries, p.Refused = p.Queries[:0], p.Refused[:0]
	var entity *EntityLayout // of p.key, if that is still good
	for i := range questions {
		q := &questions[i]
		if entity == nil || q.KeyParts != nil || questions[i-1].KeyParts != nil || q.Key != questions[i-1].Key || q.Entity != entity.Name {
			if entity = c.layout.entity(q.Entity); entity == nil {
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
			p.Refused = append(p.Refused, Refusal{i, err, q.Window.Milliseconds() > slot.Keep})
			continue
		}
		query := c.queryFor(p)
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
func (c *Codec) queryFor(p *Plan) *Query {
	for i := len(p.Queries) - 1; i >= 0; i-- {
		if q := &p.Queries[i]; bytes.Equal(q.Data[q.keyAt:q.keyEnd], p.key) {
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
	q.Now, q.pinned = 0, false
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
	if err := slot.Suits(q); err != nil {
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
	case slot.Kind == schema.Sequence:
		ask.Op, ask.Last = OpItems, cmp.Or(q.Last, slot.Limit)
	}
	if q.Since.IsZero() {
		ask.Span = cmp.Or(q.Window.Milliseconds(), slot.Keep)
	} else {
		ask.Since, ask.Span = true, q.Since.UnixMilli()
	}
	return ask, nil
}

func (c *Codec) memberHash(p *Plan, member api.Value) uint64 {
	p.scratch = appendCell(p.scratch[:0], member)
	return c.hasher.Sum64(p.scratch)
}

func (s *Slot) keepText() string { return api.FormatDuration(time.Duration(s.Keep) * time.Millisecond) }
