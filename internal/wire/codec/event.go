package codec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// An update's body starts with a hash of the event's ID, and a fingerprint of its declared fields.
const (
	IDHashBytes      = 9
	FingerprintBytes = 3
	IDBytes          = IDHashBytes + FingerprintBytes
)

// Update is what one event means for one entity.
type Update struct {
	Shard  int
	Entity schema.EntityID
	Data   []byte // for Builder.Add; self-contained, but good for one schema version only
}

// Data is the event's time, the key's length in two bytes, the key and the body.
const updateKeyAt = TimeBytes + 2

// SplitUpdate takes an Update's Data apart.
func SplitUpdate(data []byte) (key, body []byte, time int64) {
	bodyAt := updateKeyAt + int(binary.LittleEndian.Uint16(data[TimeBytes:]))
	return data[updateKeyAt:bodyAt], data[bodyAt:], LoadTime(data)
}

// AppendProbe appends the Data of an update that has only a time, a key and an ID, for an inspection to try.
func AppendProbe(dst []byte, time int64, key []byte, id [IDBytes]byte) []byte {
	dst = binary.LittleEndian.AppendUint16(AppendTime(dst, time), uint16(len(key)))
	return append(append(dst, key...), id[:]...)
}

// WithoutInputs returns a copy of an Update's Data that gives nothing to any object.
func (c *Codec) WithoutInputs(data []byte) []byte {
	key, body, _ := SplitUpdate(data)
	i := slices.IndexFunc(c.layout.Entities, func(e EntityLayout) bool { return e.ID == EntityOf(key) })
	_, earlier := CutEarlier(body)
	return slices.Concat(data[:len(data)-len(body)+IDBytes], make([]byte, c.layout.Entities[i].MaskBytes()), earlier)
}

// Encoder turns events into updates. It holds scratch space, so it serves one goroutine at a time.
type Encoder struct {
	codec   *Codec
	chunk   *Chunk // nil for live events
	row     schema.Row
	long    schema.LongFields // of the row
	scratch []byte
	// stored is the row as objects store it, if it has long fields.
	stored schema.Row

	earlier     EarlierFingerprints // of the row
	earlierFrom uint32              // the earliest version that those cover, or 0 if updates go without them
}

// NewEncoder returns an encoder of live events.
func (c *Codec) NewEncoder() *Encoder {
	return &Encoder{codec: c, row: make(schema.Row, c.schema.RowLen()), earlierFrom: c.schema.FieldsKnownFrom}
}

// Codec returns the codec that made e.
func (e *Encoder) Codec() *Codec { return e.codec }

// Append validates an event and appends its updates, at least one, to updates, and their bytes to buf. It also counts
// the event's undeclared fields. On an error both slices come back as they were.
func (e *Encoder) Append(updates []Update, buf []byte, event *api.Event) (_ []Update, _ []byte, undeclared int, err *api.Error) {
	undeclared, err = e.codec.binder.Bind(e.row, event)
	if err != nil {
		return updates, buf, undeclared, err
	}
	e.codec.schema.BindDropped(e.row, event.Fields)
	updates, buf = e.appendUpdates(updates, buf, event.Time.UnixMilli())
	return updates, buf, undeclared, nil
}

// AppendCheckEvent is Append for the event of a check. It accepts the fields that schema.LongFields describes.
func (e *Encoder) AppendCheckEvent(updates []Update, buf []byte, event *api.Event) (_ []Update, _ []byte, undeclared int, err *api.Error) {
	undeclared, e.long, err = e.codec.binder.BindCheckEvent(e.row, event)
	if err == nil {
		e.codec.schema.BindDropped(e.row, event.Fields)
		updates, buf = e.appendUpdates(updates, buf, event.Time.UnixMilli())
	}
	e.long = nil
	return updates, buf, undeclared, err
}

// DescribeLongField is the schema's, for the event that was last appended.
func (e *Encoder) DescribeLongField() string { return e.codec.schema.DescribeLongField(e.row) }

// AppendBound is AppendCheckEvent for an event that the schema has bound already. Values past the schema's own are ignored.
func (e *Encoder) AppendBound(updates []Update, buf []byte, row schema.Row, time int64) ([]Update, []byte) {
	copy(e.row, row)
	for field, value := range e.row {
		if schema.IsTooLong(value) {
			e.long = append(e.long, schema.FieldID(field))
		}
	}
	updates, buf = e.appendUpdates(updates, buf, time)
	e.long = nil
	return updates, buf
}

// AppendLookups appends, for each entity that an invalid event names, an update that only finds out whether the entity
// holds the event's ID. It is stamped so far ahead that a shard which lacks the ID answers TooEarly, and saves nothing.
func (e *Encoder) AppendLookups(updates []Update, event *api.Event) []Update {
	e.codec.schema.BindWhatFits(e.row, event)
	e.codec.schema.BindDropped(e.row, event.Fields)
	first := len(updates)
	updates, _ = e.appendUpdates(updates, nil, api.MaxTimeMillis)
	for i := first; i < len(updates); i++ {
		updates[i].Data = e.codec.WithoutInputs(updates[i].Data)
	}
	return updates
}

func (e *Encoder) appendUpdates(updates []Update, buf []byte, time int64) ([]Update, []byte) {
	id := e.identify(e.row[schema.EventID].Text())
	var skipped uint64
	if len(e.long) > 0 {
		e.stored = e.codec.schema.AppendStored(e.stored[:0], e.row)
	} else {
		skipped = e.chunk.needless(e.row, time)
	}
	for i := range e.codec.layout.Entities {
		entity := &e.codec.layout.Entities[i]
		if !entity.HasKey(e.row) || skipped&(1<<i) != 0 || e.long.HasAny(entity.Key) {
			continue
		}
		var from []int64
		if e.chunk != nil {
			from = e.chunk.from[i]
		}
		start := len(buf)
		var key []byte
		buf, key = appendTimeAndKey(buf, entity, e.row, time)
		shard := e.codec.ShardOfKey(key)
		buf = append(e.appendInputs(append(buf, id[:]...), entity, from, time), e.earlier...)
		updates = append(updates, Update{Shard: shard, Entity: entity.ID, Data: buf[start:len(buf):len(buf)]})
	}
	return updates, buf
}

// appendTimeAndKey appends the start of an Update's Data.
func appendTimeAndKey(buf []byte, entity *EntityLayout, row schema.Row, time int64) (_, key []byte) {
	start := len(buf)
	buf = append(AppendTime(buf, time), 0, 0)
	buf = binary.AppendUvarint(buf, uint64(entity.ID))
	for n, field := range entity.Key {
		buf = appendKeyPart(buf, row[field], n == len(entity.Key)-1)
	}
	key = buf[start+updateKeyAt:]
	binary.LittleEndian.PutUint16(buf[start+TimeBytes:], uint16(len(key)))
	return buf, key
}

// appendInputs appends the mask of the objects that take the event, then what each needs of it. from is nil,
// or the entity's part of Chunk.from.
func (e *Encoder) appendInputs(dst []byte, entity *EntityLayout, from []int64, time int64) []byte {
	mask := len(dst)
	for range entity.MaskBytes() {
		dst = append(dst, 0)
	}
	row, omitted := e.row, []byte(nil)
	if len(e.long) > 0 {
		row, omitted = e.stored, make([]byte, entity.MaskBytes())
	}
	for i := range entity.Slots {
		slot := &entity.Slots[i]
		if from != nil && time < from[i] {
			continue
		}
		takes := omitted == nil && slot.Takes(row)
		if omitted != nil {
			var lacks bool
			if takes, lacks = e.codec.schema.TakesLongRow(&slot.Object, e.row); lacks {
				omitted[i/8] |= 1 << (i % 8)
			}
		}
		if !takes {
			continue
		}
		dst[mask+i/8] |= 1 << (i % 8)
		switch input, isItem := row[slot.Input], slot.Kind == schema.Sequence || slot.Grouping != ""; {
		case slot.Kind == schema.Count && !isItem || slot.ID == SeenObject:
		case slot.OfList:
			dst = e.appendElements(dst, input.Text())
		case slot.Kind == schema.Distinct:
			e.scratch = appendCell(e.scratch[:0], input)
			member := e.codec.hasher.Sum64(e.scratch)
			dst = binary.LittleEndian.AppendUint64(dst, member)
			if slot.List > 0 {
				dst = appendListed(dst, member, e.scratch)
			}
		case isItem && i == len(entity.Objects)-1:
			dst = slot.appendItem(dst, e.row, row) // nothing follows, so it needs no size
		case isItem:
			e.scratch = slot.appendItem(e.scratch[:0], e.row, row)
			dst = AppendBytes(dst, e.scratch)
		case slot.InputType == schema.Float:
			dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(input.Float()))
		default:
			dst = binary.AppendVarint(dst, input.Int())
		}
	}
	// Even an entity that lacks nothing must know of an unknown value, or it would take the event's correction for a conflict.
	if slices.ContainsFunc(e.long, func(id schema.FieldID) bool { return e.stored[id].IsAbsent() }) {
		dst = appendOmitted(dst, dst[mask-IDBytes:], omitted)
	}
	return dst
}

// appendElements appends the number of a list's elements, and the hash of each as a member.
func (e *Encoder) appendElements(dst []byte, list string) []byte {
	elements, _ := schema.Elements(list) // it has been converted
	dst = binary.AppendUvarint(dst, uint64(len(elements)))
	for _, element := range elements {
		e.scratch = AppendBytesCell(e.scratch[:0], element)
		dst = binary.LittleEndian.AppendUint64(dst, e.codec.hasher.Sum64(e.scratch))
	}
	return dst
}

// appendListed appends the value of a member, for a set that has a list. It repeats the hash first, so that the
// bytes after an input which lacks its value can't pass for one.
func appendListed(dst []byte, member uint64, cell []byte) []byte {
	return AppendBytes(binary.LittleEndian.AppendUint64(dst, member), cell)
}

// Listed reads the cell that follows a member's hash, for a set that has a list.
func (r *Reader) Listed(member uint64) (cell []byte) {
	if r.Uint64() != member {
		r.Fail()
	}
	return r.Bytes()
}
