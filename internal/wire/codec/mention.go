package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// A mention is a field's value where other entities hold it as it was sent: as a key or a part of one, in a
// sequence's item, or in a set's list. An erasure looks for mentions by their hashes, so that no query or log entry
// has the erased key itself.

// MaxMentions bounds the hashes of one search.
const MaxMentions = 16 << 10

// Mentions is a search for some values of a field.
type Mentions struct {
	Field schema.FieldID
	// LongKey, if it has fields, has the items searched for whole keys of those, by their BlockedHash. It needs RulesV6.
	LongKey Reference
	hashes  []byte // eight bytes each, in order
}

// NewMentions takes up to MaxMentions hashes, and sorts them.
func NewMentions(field schema.FieldID, hashes []uint64) Mentions {
	m := Mentions{Field: field}
	slices.Sort(hashes)
	for _, hash := range hashes {
		m.hashes = binary.LittleEndian.AppendUint64(m.hashes, hash)
	}
	return m
}

// Has reports whether the search is for a hash.
func (m *Mentions) Has(hash uint64) bool {
	at := func(i int) uint64 { return binary.LittleEndian.Uint64(m.hashes[8*i:]) }
	i := sort.Search(len(m.hashes)/8, func(i int) bool { return at(i) >= hash })
	return i < len(m.hashes)/8 && at(i) == hash
}

// Bytes encodes the search, as the Batch of an inspection.
func (m *Mentions) Bytes() []byte {
	return append(appendField(nil, uint64(m.Field), m.LongKey), m.hashes...)
}

// ParseMentions keeps a view of its input.
func ParseMentions(data []byte) (Mentions, error) {
	r := NewReader(data)
	field, longKey := r.field()
	m := Mentions{Field: schema.FieldID(field), LongKey: longKey, hashes: r.Rest()}
	if r.Failed() || len(m.hashes)%8 != 0 || len(m.hashes) > 8*MaxMentions {
		return m, ErrMalformed
	}
	return m, nil
}

// MentionHashes returns the hashes of a field's value, given as a key has it: as a part of a key, and as a cell.
func (c *Codec) MentionHashes(field schema.FieldID, part string) (inKey, inCell uint64, _ *api.Error) {
	value, err := c.schema.FieldByID(field).Type.OfMember().Convert(api.StringValue(part))
	if err != nil {
		return 0, 0, api.Errorf(api.CodeInvalid, "key: %v", err)
	}
	return c.hasher.Sum64(appendKeyPart(nil, value, true)), c.hasher.Sum64(appendCell(nil, value)), nil
}

// CellHash returns the BlockedHash of a key as an item holds it.
func (c *Codec) CellHash(cell []byte) uint64 { return c.hasher.Sum64(cell) }

// AppendPartAsCell appends the cell that holds the same value as a part of an encoded key.
func AppendPartAsCell(dst []byte, t schema.Type, part []byte) []byte {
	if t == schema.String {
		return AppendBytesCell(dst, part)
	}
	value, _ := t.Convert(api.StringValue(string(part))) // a malformed part gives an absent value
	return appendCell(dst, value)
}

// AppendCellAsPart appends the part of an encoded key that has the same value as a cell, which must be no word.
func AppendCellAsPart(dst []byte, t schema.Type, cell []byte, last bool) []byte {
	r := NewReader(cell)
	form, number, data := r.Cell()
	if form == CellNumber {
		return appendKeyPart(dst, numberValue(t, number), last)
	}
	return appendKeyPart(dst, bytesValue(t, string(data)), last)
}

// KeyPart returns the n-th of an encoded key's parts, of which it has so many.
func KeyPart(key []byte, n, parts int) []byte {
	r := NewReader(key)
	r.Uvarint()
	for range n {
		r.Bytes()
	}
	if n == parts-1 {
		return r.Rest()
	}
	return r.Bytes()
}

// Redaction is a command of KindRedact. Each of its parts names a sequence or a list, the hash of a value as its Row,
// and as Seen the time before which the items lose that value. The items themselves stay, so no count changes.
type Redaction struct {
	Version uint32 // of the schema
	Field   schema.FieldID
	// LongKey is as in Mentions. A part's Row is then the hash of a whole key.
	LongKey Reference
	Parts   []Part // within MaxRemovedParts and MaxRemovedItems, as PartBatch counts them
	// OneMoment limits each part to the items of the millisecond before its Seen. It needs RulesV4.
	OneMoment bool
	// Doubtful says that the items may be of later events, so an object whose item loses the value is incomplete. It needs RulesV5.
	Doubtful bool
}

// These bits stand above the field's ID.
const (
	oneMomentBit = (math.MaxUint16 + 1) << iota
	doubtfulBit
	longKeyBit
)

func appendField(dst []byte, fieldAndBits uint64, longKey Reference) []byte {
	if len(longKey.Fields) == 0 {
		return binary.AppendUvarint(dst, fieldAndBits)
	}
	return longKey.AppendTo(binary.AppendUvarint(dst, fieldAndBits|longKeyBit))
}

func (r *Reader) field() (fieldAndBits int, longKey Reference) {
	if fieldAndBits = r.Int(longKeyBit<<1 - 1); fieldAndBits&longKeyBit != 0 {
		longKey = r.Reference()
	}
	return fieldAndBits, longKey
}

// Command encodes the redaction.
func (d *Redaction) Command() []byte {
	field := uint64(d.Field)
	if d.OneMoment {
		field |= oneMomentBit
	}
	if d.Doubtful {
		field |= doubtfulBit
	}
	dst := binary.AppendUvarint([]byte{byte(KindRedact)}, uint64(d.Version))
	return AppendParts(appendField(dst, field, d.LongKey), d.Parts)
}

func (d *Redaction) read(r *Reader) {
	d.Version = uint32(r.Int(maxVersion))
	var field int
	field, d.LongKey = r.field()
	d.Field, d.OneMoment, d.Doubtful = schema.FieldID(field), field&oneMomentBit != 0, field&doubtfulBit != 0
	d.Parts = r.Parts(MaxRemovedParts)
}
