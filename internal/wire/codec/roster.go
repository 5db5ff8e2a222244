package codec

import (
	"encoding/binary"
	"slices"
)

// Anyone stands in a Roster for all the senders that have no ID.
const Anyone = 0

// depositorMark is the low 16 bits of the IDs of senders that make deposits. Those of earlier releases have random IDs.
const depositorMark = 0xde90

// AllDeposit reports whether all of the roster's IDs are of senders that left deposits with secondaries, under RulesV6.
func (r Roster) AllDeposit() bool {
	return !slices.ContainsFunc(r, func(sender uint64) bool { return uint16(sender) != depositorMark })
}

// Roster is a set of holders' IDs, or before RulesV7 of senders', in ascending order. Nothing changes it in place.
type Roster []uint64

// Has reports whether the roster has an ID.
func (r Roster) Has(sender uint64) bool {
	_, found := slices.BinarySearch(r, sender)
	return found
}

// IsOpen reports whether the roster has Anyone.
func (r Roster) IsOpen() bool { return len(r) > 0 && r[0] == Anyone }

// Without returns the IDs that are not in other.
func (r Roster) Without(other Roster) (rest Roster) {
	for _, sender := range r {
		for len(other) > 0 && other[0] < sender {
			other = other[1:]
		}
		if len(other) == 0 || other[0] != sender {
			rest = append(rest, sender)
		}
	}
	return rest
}

// With returns the IDs that are in either roster.
func (r Roster) With(other Roster) Roster {
	all := make(Roster, 0, len(r)+len(other))
	for _, sender := range other.Without(r) {
		before, _ := slices.BinarySearch(r, sender)
		all, r = append(append(all, r[:before]...), sender), r[before:]
	}
	return append(all, r...)
}

// AppendTo appends the roster's encoding.
func (r Roster) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(r)))
	for _, sender := range r {
		dst = binary.LittleEndian.AppendUint64(dst, sender)
	}
	return dst
}

// Roster reads a roster, and fails unless its IDs ascend.
func (r *Reader) Roster() (roster Roster) {
	for i := range r.Int(len(r.Rest()) / 8) {
		if roster = append(roster, r.Uint64()); i > 0 && roster[i] <= roster[i-1] {
			r.Fail()
		}
	}
	return roster
}

// ChangeRoster returns the command that adds IDs to a shard's roster, and removes others.
func ChangeRoster(joining, leaving Roster) []byte {
	return leaving.AppendTo(joining.AppendTo([]byte{byte(KindChangeRoster)}))
}
