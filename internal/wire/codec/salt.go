package codec

import (
	"encoding/binary"
	"slices"
)

// A salt tells a live batch from another with the same updates, so that a shard can recognise one that is sent again. Zero asks for
// no such thing. A narrow salt has 15 bits, and above them ResentSalt. A wide one, which needs RulesV7, has 32 more above that.
const (
	MaxNarrowSalt = 1<<15 - 1
	// ResentSalt is the bit that MarkResent sets.
	ResentSalt = MaxNarrowSalt + 1

	narrowSaltBytes = 2
	// A wide salt goes on with a zero, where the count of updates would be, and then has its upper bits.
	wideSaltBytes = narrowSaltBytes + 1 + 4
	wideSaltShift = 16
)

// SaltNumber returns the salt at a place in the sequence of all salts that the rules allow.
func SaltNumber(place uint64, rules Rules) uint64 {
	salt := 1 + place%MaxNarrowSalt
	if rules >= RulesV7 {
		salt |= (1 + place/MaxNarrowSalt%(1<<32-1)) << wideSaltShift
	}
	return salt
}

func appendSalt(dst []byte, salt uint64) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(salt))
	if upper := uint32(salt >> wideSaltShift); upper != 0 {
		dst = binary.LittleEndian.AppendUint32(append(dst, 0), upper)
	}
	return dst
}

// saltOf returns a live batch's salt, with ResentSalt, and where it ends. For any other command both are zero.
func saltOf(command []byte) (salt uint64, end int) {
	if len(command) <= 1+narrowSaltBytes || Kind(command[0]) != KindLive {
		return 0, 0
	}
	salt = uint64(binary.LittleEndian.Uint16(command[1:]))
	if len(command) > 1+wideSaltBytes && command[1+narrowSaltBytes] == 0 {
		if upper := binary.LittleEndian.Uint32(command[2+narrowSaltBytes:]); upper != 0 {
			return salt | uint64(upper)<<wideSaltShift, 1 + wideSaltBytes
		}
	}
	return salt, 1 + narrowSaltBytes
}

func hasWideSalt(command []byte) bool {
	_, end := saltOf(command)
	return end == 1+wideSaltBytes
}

// WithSalt gives a live batch its salt, in place if there is room. It leaves other commands alone.
func WithSalt(command []byte, salt uint64) []byte {
	_, end := saltOf(command)
	if end == 0 {
		return command
	}
	return slices.Replace(command, 1, end, appendSalt(make([]byte, 0, wideSaltBytes), salt)...)
}

// MarkResent notes, in a live batch, that an earlier try may have been applied. It leaves other commands alone.
func MarkResent(command []byte) {
	if salt, _, _ := Unsalt(command); salt != 0 {
		command[2] |= ResentSalt >> 8
	}
}

// Unsalt splits a live batch into its salt, its mark and the rest. The salt of any other command is zero.
func Unsalt(command []byte) (salt uint64, resent bool, rest []byte) {
	salt, end := saltOf(command)
	if end == 0 {
		return 0, false, nil
	}
	return salt &^ ResentSalt, salt&ResentSalt != 0, command[end:]
}
