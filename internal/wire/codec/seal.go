package codec

import "github.com/latelydb/lately/internal/wire/varint"

// Seal ends a shard's history, so that a standby which has replayed it lacks nothing. A sealed shard takes no event, and answers no query.
// It is a command of KindSeal, and the state that this leaves.
type Seal struct {
	// For is the ID of the standby's lineage. A command with 0 lifts the seal.
	For uint64
	// MapVersion is that of the map by which the primary has acted. A command with no later one than the shard's is a Duplicate.
	MapVersion uint64
	// MayMissUntil is the time until which answers may lack attempts that the primary has counted, and could neither save nor name.
	MayMissUntil int64
}

// Command encodes the command.
func (s Seal) Command() []byte { return s.AppendTo([]byte{byte(KindSeal)}) }

// AppendTo appends the seal's encoding.
func (s Seal) AppendTo(dst []byte) []byte {
	return AppendTime(varint.Append(dst, s.For, s.MapVersion), s.MayMissUntil)
}

// Seal reads what Seal.AppendTo wrote.
func (r *Reader) Seal() Seal { return Seal{r.Uvarint(), r.Uvarint(), r.Time()} }

// ExtendUnsealedLoss is ExtendLoss, but a shard that was opened from its seal for this standby ignores it. That seal can't have been lifted,
// so the sender's log has grown since only by entries that change no answer.
func ExtendUnsealedLoss(p Period, standby uint64) []byte {
	return varint.Append(p.AppendTo([]byte{byte(KindExtendUnsealedLoss)}), standby)
}
