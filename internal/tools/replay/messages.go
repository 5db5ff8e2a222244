package replay

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// This file has what the stages send one another.

// position is an event's place in the input: the number of its batch, and its index within that.
type position uint64

// indexBits is room enough, since a batch is far less than 2^28 bytes of text.
const indexBits = 28

func positionOf(batch, index int) position { return position(batch)<<indexBits | position(index) }

func (p position) batch() int { return int(p >> indexBits) }

// step is what a shard is to do for an event. Its records are sorted by arrival, position and step.
type step uint64

const (
	stepAskFirst    step = iota // the payload is a shape's number, and a query
	stepUpdate                  // an updateHeader, and a log entry
	stepUpdateOfRow             // the same, of an event that gets a row
	stepAsk                     // as stepAskFirst
	stepAskMember               // the number of one of the row's member queries, and that query
	stepCommand                 // a log entry with a command of a table's load, or with a dead letter's mark

	stepBits = 3
)

func shardKey(arrival int64, p position, s step) sortKey {
	return sortKey{uint64(arrival), uint64(p)<<stepBits | uint64(s)}
}

func splitShardKey(key sortKey) (arrival int64, p position, s step) {
	return int64(key.major), position(key.minor >> stepBits), step(key.minor & (1<<stepBits - 1))
}

// updateHeader is what the second stage must know of an update without parsing its log entry.
type updateHeader struct {
	index    byte // among its event's updates
	imported bool // the entry is an import, which the engine saves at any age
	isEarly  bool // its stream has rejected it, so the engine never sees it
	// name is a hash of the update's ID, key and time, or 0 if no event of the replay can be imported.
	name uint64
}

func nameOf(update []byte) uint64 {
	key, body, time := codec.SplitUpdate(update)
	id, _ := codec.IdentityOf(body)
	return xxh3.HashSeed(key, id+uint64(time)) | 1
}

func (h updateHeader) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, h.index, byte(varint.Flags(h.imported, h.isEarly))), h.name)
}

func splitUpdateHeader(payload []byte) (_ updateHeader, entry []byte) {
	name, nameBytes := binary.Uvarint(payload[2:])
	return updateHeader{index: payload[0], imported: payload[1]&1 != 0, isEarly: payload[1]&2 != 0, name: name}, payload[2+nameBytes:]
}

// part is a part of an output row. Those are sorted by position and part.
type part uint64

const (
	partEvent   part = iota // the payload is the event's ID, its time, how many updates it has, its arrival, its labels, and its laterFields
	partOutcome             // an update's outcome, unless that is Saved
	partAnswer              // a shape's number, and a query's answer
	partMember              // the number of a member query, and its answer
)

// rowKey takes an index to order the parts of one kind.
func rowKey(p position, of part, index byte) sortKey {
	return sortKey{uint64(p), uint64(of)<<8 | uint64(index)}
}

func partOf(key sortKey) part { return part(key.minor >> 8) }

func appendLabel(dst []byte, v api.Value) []byte {
	dst = append(dst, byte(v.Kind()))
	if v.Kind() == api.KindString {
		return codec.AppendBytes(dst, []byte(v.Text()))
	}
	return append(binary.AppendUvarint(dst, uint64(v.Int())), v.Places())
}

func readLabel(r *codec.Reader) api.Value {
	kind := api.ValueKind(r.Byte())
	if kind == api.KindString {
		return api.StringValue(string(r.Bytes()))
	}
	switch bits, places := r.Uvarint(), r.Byte(); kind {
	case api.KindInt:
		return api.IntValue(int64(bits))
	case api.KindFloat:
		return api.FloatValue(math.Float64frombits(bits))
	case api.KindDecimal:
		return api.DecimalValue(int64(bits), places)
	case api.KindBool:
		return api.BoolValue(bits != 0)
	default:
		return api.Value{}
	}
}

// shapes numbers the kinds of query that a check gives rise to. Queries of one shape ask for the same values, so one
// of them can decode the answers to all.
type shapes struct {
	mu      sync.Mutex
	queries []codec.Query
}

func indexOfShape(queries []codec.Query, like *codec.Query) int {
	for i := range queries {
		if slices.Equal(queries[i].Questions, like.Questions) {
			return i
		}
	}
	return -1
}

// add keeps the query if its shape is new, and returns all the shapes so far.
func (s *shapes) add(query *codec.Query) []codec.Query {
	s.mu.Lock()
	defer s.mu.Unlock()
	if indexOfShape(s.queries, query) < 0 {
		s.queries = append(s.queries, *query)
	}
	return s.queries
}
