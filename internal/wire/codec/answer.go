package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Form says what an answer holds. It is the low half of the answer's first byte.
type Form byte

// The forms of answer.
const (
	FormInt Form = iota // or the units of a decimal
	FormFloat
	FormItems
	FormTime
	FormNone
	FormOverflow // the sum doesn't fit
	FormPastKeep // since reaches further back than the object's keep
	formUntil    // no answer, but the end of the next one's window
	FormUnknown  // a reduction that gave expr.Unknown
	FormBool
	formCause // no answer, but the Cause of the last one
	// FormDeclined answers a rider that would have kept the query's other questions waiting.
	FormDeclined
)

// Gap says why an answer is incomplete. It is the high half of the answer's first byte.
type Gap byte

// The reasons for a gap.
const (
	GapNone Gap = iota
	GapAdded
	GapKeepRaised
	GapMaxMembers
	GapLoss
	GapRewind
	GapRestore
	GapLimit
	GapRepairing
	GapInexact
	GapFirstSeen
	GapStream
	GapOwnEvent
	GapPending
	GapUndone
	GapDisk
	Gaps
)

// GapImporting is an unfinished import, in a Ledger. An answer has room for no further gap, and gives GapRepairing for it.
const GapImporting = Gaps

var gapReasons = [Gaps]string{
	GapAdded:      "the object was added after the window began",
	GapKeepRaised: "the object's keep was raised, and the window reaches events that had expired by then",
	GapMaxMembers: "the set or the counter passed its max_members inside the window",
	GapLoss:       "an operator accepted a loss of writes inside the window",
	GapRewind:     "a clock that ran ahead may have lost or doubled events inside the window",
	GapRestore:    "the cluster was restored or promoted, and missed part of the window",
	GapOwnEvent:   "the check's event was already saved, so it can't be left out, and the value may include it",
	GapPending:    "some of the entity's events are not saved and could not be counted: they were refused or given up, a value that the object needs could not be computed, or too many are waiting",
	GapLimit:      "the window may hold more events than the sequence's limit, and these are only the newest",
	GapRepairing:  "an import or a repair of part of the window has begun and not ended, so the value may be too low or too high",
	GapInexact:    "a repair could not make all of the window exact, so the value may be too low or too high",
	GapStream:     "a stream's events inside the window were deleted before they were read, could not be read, lacked a needed value, could not be told from ones that count already, or have been unread for over a minute",
	GapUndone:     "a restore or a recovery may have undone an import, a load, a repair or an erasure, and no operator has vouched that it hasn't",
	GapDisk:       "the object is on disk, and the disk did not answer in time, so the value may be too low",
	GapFirstSeen:  "history has changed where sightings had expired, so a first sighting may be wrong",
}

// Reason says what a gap means, as an answer does.
func (g Gap) Reason() string { return gapReasons[min(g, Gaps-1)] }

// AppendAnswer appends an answer. The value is an int, a time, or a float's bits; for FormItems use BeginItems.
func AppendAnswer(dst []byte, form Form, gap Gap, from, value int64) []byte {
	// The first byte, the time and the value's first byte make one word.
	head := uint64(byte(form)|byte(gap)<<4) | uint64(from)&(1<<(8*TimeBytes)-1)<<8
	number := Zigzag(value)
	if number < 0x80 {
		return binary.LittleEndian.AppendUint64(dst, head|number<<56)
	}
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, head|(number|0x80)<<56), number>>7)
}

// AppendUntil goes before the answer to a question that has an End.
func AppendUntil(dst []byte, until int64) []byte {
	return AppendTime(append(dst, byte(formUntil)), until)
}

// SetGap changes the gap of the answer at the start of some bytes.
func SetGap(answer []byte, gap Gap) { answer[0] = answer[0]&15 | byte(gap)<<4 }

// itemsHeaderBytes holds the number of items in two bytes, and the size of their blocks in four.
const itemsHeaderBytes = 6

// BeginItems starts a sequence's answer. Append its blocks, then call EndItems with the length that dst had now.
func BeginItems(dst []byte, gap Gap, from int64) []byte {
	return append(AppendAnswer(dst, FormItems, gap, from, 0), make([]byte, itemsHeaderBytes)...)
}

// EndItems completes an answer of count items whose blocks are dst[start:].
func EndItems(dst []byte, start, count int) {
	binary.LittleEndian.PutUint16(dst[start-itemsHeaderBytes:], uint16(count))
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
}

// Decode sets answers[i], for each i in q.Questions, from the bytes that a shard gave for q. It leaves Served zero,
// and keeps no reference to data. A question that failed by itself gets its Err.
func (q *Query) Decode(data []byte, answers []api.Answer) *api.Error {
	r := NewReader(data)
	if q.Use != NoEvent {
		q.Verdict = Verdict(r.Byte())
	}
	if q.pinned {
		q.Now = r.Time()
	}
	for n, i := range q.Questions {
		var until time.Time
		head := r.Byte()
		if Form(head) == formUntil {
			until, head = time.UnixMilli(r.Time()).UTC(), r.Byte()
		}
		gap, from, value := Gap(head>>4), r.Time(), r.Varint()
		if gap >= Gaps {
			r.Fail()
			break
		}
		answer := &answers[i]
		*answer = api.Answer{From: time.UnixMilli(from).UTC(), Until: until, Complete: true}
		switch Form(head & 15) {
		case FormInt:
			answer.Kind, answer.Value = api.AnswerInt, value
			if slot := q.slots[n]; slot.Kind.IsCounter() && slot.InputType.IsDecimal() {
				answer.Kind, answer.Places = api.AnswerDecimal, slot.InputType.Places()
			}
		case FormFloat:
			answer.Kind, answer.Float = api.AnswerFloat, math.Float64frombits(uint64(value))
		case FormTime:
			answer.Kind, answer.Time = api.AnswerTime, time.UnixMilli(value).UTC()
		case FormNone:
			answer.Kind = api.AnswerNone
		case FormBool:
			answer.Kind, answer.Value = api.AnswerBool, value
		case FormUnknown:
			answer.Kind, answer.Complete, answer.Reason = api.AnswerNone, false, api.ReasonUnknown
		case FormItems:
			if header := r.Take(itemsHeaderBytes); header != nil {
				blocks := bytes.Clone(r.Take(uint64(binary.LittleEndian.Uint32(header[2:]))))
				answer.Kind, answer.Items = api.AnswerItems, api.NewItems(q.slots[n], blocks, int(binary.LittleEndian.Uint16(header)))
			}
		case FormOverflow:
			*answer = api.Answer{Err: overflow(q.slots[n])}
		case FormDeclined:
			*answer = api.Answer{Err: ErrDeclined}
		case FormPastKeep:
			*answer = pastKeep(q.slots[n], answer.From)
		default:
			r.Fail()
		}
		if gap != GapNone {
			q.flag(&r, n, gap, answer)
		}
	}
	if !r.Done() {
		return api.Errorf(api.CodeUnavailable, "a node sent a malformed answer")
	}
	return nil
}

func pastKeep(slot *Slot, from time.Time) api.Answer {
	if slot.sinceEvent {
		return api.Answer{Kind: api.AnswerNone, From: from, Reason: api.ReasonUnknown}
	}
	err := api.Errorf(api.CodeInvalid, "since: %v, %s", ErrPastKeep, slot.keepText())
	err.Cause = ErrPastKeep
	return api.Answer{Err: err, From: from}
}

// ErrPastKeep is the cause of the error for a window that a shard can no longer answer.
var ErrPastKeep = errors.New(api.ReasonPastKeep)

func overflow(slot *Slot) *api.Error {
	if slot.Kind != schema.Sum {
		return api.Errorf(api.CodeOverflow, "object: the %s of %s in this window takes sums that don't fit a 64-bit float", slot.Kind, slot.Name)
	}
	return api.Errorf(api.CodeOverflow, "object: the sum of %s in this window doesn't fit a 64-bit %s", slot.Name, slot.InputType)
}

// OfItems returns the gap of an answer from a sequence, given whether it needed items that the limit has cut off.
func (g Gap) OfItems(isCut bool) Gap {
	if isCut && g == GapNone {
		return GapLimit
	}
	return g
}
