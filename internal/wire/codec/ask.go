package codec

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/schema"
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

	// A question with an End or a Skip travels under one of these.
	opBoundedValue
	opBoundedItems

	OpReduce // a named check's reduction of the items that OpItems would give
)

// The rest of a question's first byte.
const (
	opMask         = 7
	flagSince      = 8
	flagRider      = 16 // a node that lacks RulesV8 ignores it
	flagAll        = 32
	flagAgo        = 64
	flagWantsCause = 128
)

// Ask is one question of a query. Its times are in milliseconds.
type Ask struct {
	Object schema.ObjectID
	Op     Op
	Since  bool // Span is the window's start, and not how long ago that was
	Ago    bool // End is how long ago the window ended, and not when
	All    bool // it asks for every item of the window, and not only for the Last
	// WantsCause says that the sender can read a Cause. Every question of this release has it.
	WantsCause bool
	// IsRider says that it is a shadow value's, in a query that others wait for. The shard may answer it with FormDeclined.
	IsRider bool
	Span    int64
	End     int64 // 0 if the window has none
	Member  uint64
	Last    int
	Skip    int
	// Reduction, with OpReduce, says which of the schema's it is, and has what that reads of the check's event.
	Reduction []byte
}

// Start returns where the window starts, before rounding.
func (a *Ask) Start(now int64) int64 {
	if a.Since {
		return a.Span
	}
	return now - a.Span
}

// Until returns where a window that has an End ends, before rounding.
func (a *Ask) Until(now int64) int64 {
	if a.Ago {
		return now - a.End
	}
	return a.End
}

// askBytes is the size of the part that every Ask has: op u8 | object u16 | span | last u16.
const (
	askBytes  = askSpanAt + TimeBytes + 2
	askSpanAt = 3
)

func (a *Ask) hasMember() bool { return a.Op != OpValue && a.Op != OpItems }

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (a *Ask) appendTo(dst []byte) []byte {
	op, bounded := a.Op, a.End != 0 || a.Skip != 0
	switch {
	case op == OpReduce:
	case bounded && op == OpItems:
		op = opBoundedItems
	case bounded:
		op = opBoundedValue
	}
	head := byte(op) | flagWantsCause | flagIf(a.Since, flagSince) | flagIf(a.All, flagAll) | flagIf(a.Ago, flagAgo)
	dst = AppendTime(binary.LittleEndian.AppendUint16(append(dst, head), uint16(a.Object)), a.Span)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(a.Last))
	switch {
	case op == OpReduce: // each call appends its Reduction
		return AppendTime(dst, a.End)
	case a.hasMember():
		return binary.LittleEndian.AppendUint64(dst, a.Member)
	case bounded:
		return binary.AppendUvarint(AppendTime(dst, a.End), uint64(a.Skip))
	default:
		return dst
	}
}

// QueryHeader reads the start of a query. Its questions follow until the end.
func (r *Reader) QueryHeader() (version uint32, key []byte) {
	// Usually the version and the key's length take a byte each.
	if data, at := r.Cursor(); at == 0 && len(data) >= 2 && data[0]|data[1] < 0x80 && 2+int(data[1]) <= len(data) {
		end := 2 + int(data[1])
		r.SkipTo(end)
		return uint32(data[0]), data[2:end]
	}
	return uint32(r.Int(maxVersion)), r.Take(uint64(r.Int(MaxKeyBytes)))
}

// Ask reads a question.
func (r *Reader) Ask(a *Ask) {
	data, at := r.Cursor()
	if at+askBytes > len(data) {
		r.Fail()
		return
	}
	r.SkipTo(at + askBytes)
	b := (*[askBytes]byte)(data[at : at+askBytes])
	head := b[0]
	a.Op, a.Object = Op(head&opMask), schema.ObjectID(binary.LittleEndian.Uint16(b[1:]))
	a.Since, a.Ago, a.All, a.WantsCause = head&flagSince != 0, head&flagAgo != 0, head&flagAll != 0, head&flagWantsCause != 0
	a.IsRider = head&flagRider != 0
	a.Span, a.Last, a.End, a.Skip = LoadTime(b[3:]), int(binary.LittleEndian.Uint16(b[3+TimeBytes:])), 0, 0
	switch a.Op {
	case OpValue, OpItems:
	case OpMember, OpFirst, OpLast:
		a.Member = r.Uint64()
	case opBoundedValue:
		a.Op, a.End, a.Skip = OpValue, r.Time(), r.Int(0)
	case opBoundedItems:
		a.Op, a.End, a.Skip = OpItems, r.Time(), r.Int(schema.MaxSequenceLimit)
	case OpReduce:
		a.End, a.Reduction = r.Time(), r.Bytes()
	}
}
