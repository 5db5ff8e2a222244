package codec

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A question with OpReduce carries no code. It names a value of the schema's checks, which the shard compiles for itself:
//
//	check varint | value varint | the event's time | a cell for each of the event's fields that the reduction reads
//
// cellTooLong, which no event's cell is otherwise, stands for a string that is too long.
const cellTooLong = CellWord

// Reduction is one reduction of a schema, as a client asks for it and a shard computes it. It is safe for concurrent use.
type Reduction struct {
	*schema.Reduction
	check, value int
	sequence     *Slot
	isText       []bool // of each of its columns
	reducers     sync.Pool
}

func newReduction(compiled *schema.Reduction, sequence *Slot, check, value int) *Reduction {
	r := &Reduction{Reduction: compiled, check: check, value: value, sequence: sequence}
	for _, column := range sequence.Columns {
		r.isText = append(r.isText, column.Type == schema.String)
	}
	return r
}

// reduceBy turns a question for a sequence's items into one for their reduction.
func (q *encodedQuestion) reduceBy(r *Reduction) {
	var ask Ask
	items := NewReader(q.asks)
	items.Ask(&ask)
	ask.Op = OpReduce
	q.asks, q.slots, q.reduction = ask.appendTo(nil), []*Slot{r.resultSlot()}, r
}

// resultSlot makes Query.Decode read a single value as it would a sum of that type, and a list as it would a sequence.
func (r *Reduction) resultSlot() *Slot {
	result := &Slot{Object: schema.Object{Name: r.sequence.Name, Kind: schema.Sum, Grouping: r.sequence.Grouping}, InputType: schema.TypeOf(r.Result.Type), FullName: r.sequence.FullName}
	for _, column := range r.Result.Columns {
		result.Columns = append(result.Columns, schema.Field{Name: column.Name, Type: schema.TypeOf(column.Type)})
	}
	return result
}

// appendArguments appends an Ask's Reduction.
func (r *Reduction) appendArguments(dst []byte, event schema.Row, eventTime time.Time) []byte {
	dst = AppendTime(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.check)), uint64(r.value)), millisOf(eventTime))
	for _, field := range r.Event.Fields {
		if schema.IsTooLong(event[field]) {
			dst = append(dst, cellTooLong)
		} else {
			dst = appendCell(dst, event[field])
		}
	}
	return dst
}

// Reductions finds the reductions of a schema for its shards. It compiles each when it is first asked for, so that applying a
// schema never waits for that. It is safe for concurrent use.
type Reductions struct {
	schema   *schema.Schema
	layout   *Layout
	compiled [][]atomic.Pointer[Reduction] // by check and value
}

// NewReductions returns the reductions of a schema that has this layout.
func NewReductions(s *schema.Schema, layout *Layout) *Reductions {
	all := &Reductions{schema: s, layout: layout}
	for _, check := range s.Checks {
		all.compiled = append(all.compiled, make([]atomic.Pointer[Reduction], len(check.Values)))
	}
	return all
}

// Find returns the reduction that a question names. It returns nil if there is none for the question's object, or if the
// arguments are malformed.
func (all *Reductions) Find(ask *Ask) *Reduction {
	arguments := NewReader(ask.Reduction)
	check, value, _ := arguments.reductionHeader()
	if check >= len(all.compiled) || value >= len(all.compiled[check]) {
		return nil
	}
	r := all.compiled[check][value].Load()
	if r == nil {
		r = all.compile(check, value)
		all.compiled[check][value].Store(r)
	}
	if r == nil || r.sequence.ID != ask.Object {
		return nil
	}
	for range r.Event.Fields {
		if _, _, text := arguments.Cell(); len(text) > api.MaxStringBytes {
			return nil
		}
	}
	if !arguments.Done() {
		return nil
	}
	return r
}

func (r *Reader) reductionHeader() (check, value int, eventTime int64) {
	return r.Int(schema.MaxChecks), r.Int(api.MaxQuestions), r.Time()
}

func (all *Reductions) compile(check, value int) *Reduction {
	definition := &all.schema.Checks[check].Values[value]
	if definition.Reduce == nil {
		return nil
	}
	compiled, mistake := all.schema.CompileReduction(definition)
	if mistake != nil {
		return nil
	}
	entity := all.layout.entity(definition.Entity)
	return newReduction(compiled, &entity.Slots[entity.slot(definition.AskedObject())], check, value)
}
