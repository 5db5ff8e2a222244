package codec

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/varint"
)

// IDOrder says when a shard saved an update's ID, relative to the others that it remembers.
type IDOrder struct {
	// Position is higher for a later ID of the same table, and 0 for an ID that the shard doesn't have.
	Position  uint64
	InBacklog bool // the ID is in the table of the streams that are behind
	// IsMarked says that the entity is marked as lacking an event, at most remember_ids before the update's time, or as lacking this one.
	IsMarked bool
}

// AppendTo appends one element of the answer to InspectIDOrder.
func (o IDOrder) AppendTo(dst []byte) []byte {
	return appendBool(appendBool(varint.Append(dst, o.Position), o.InBacklog), o.IsMarked)
}

// IDOrder reads what IDOrder.AppendTo wrote.
func (r *Reader) IDOrder() IDOrder { return IDOrder{r.Uvarint(), r.Int(1) == 1, r.Int(1) == 1} }

// WithID returns a probe for an update's entity and time, under another event's ID.
func (c *Codec) WithID(update []byte, eventID string) []byte {
	key, _, time := SplitUpdate(update)
	low, high := c.hasher.Sum128([]byte(eventID))
	return AppendProbe(nil, time, key, packID(low, high, 0))
}

// packID joins 72 bits of the hash of an event's ID to the fingerprint of its fields.
func packID(low, high uint64, fingerprint uint32) (id [IDBytes]byte) {
	binary.LittleEndian.PutUint64(id[:], low)
	binary.LittleEndian.PutUint32(id[8:], uint32(high&0xff)|fingerprint<<8)
	return id
}
