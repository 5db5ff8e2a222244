package engine

import (
	"encoding/binary"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
)

// smallUvarint reads a valid varint that is likely to be one byte, and returns the offset after it.
func smallUvarint(m arena.Mem, at int) (value, next int) {
	for shift := uint(0); ; shift += 7 {
		c := m.Byte(at)
		at++
		if c < 0x80 {
			return value | c<<(shift&63), at
		}
		value |= c & 0x7f << (shift & 63)
	}
}

// uvarint reads a varint that is known to be valid.
func uvarint(b []byte, at int) (value uint64, n int) {
	for shift := uint(0); ; shift += 7 {
		c := b[at+n]
		n++
		value |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 {
			return value, n
		}
	}
}

// spreadUvarint returns the varint of a number from 1 to 2^35-1, and its size, without a branch.
func spreadUvarint(v uint64) (word uint64, size int) {
	size = int(uint(bits.Len64(v)+6) * 37 >> 8) // divided by 7
	word = v&0x7f | v<<1&(0x7f<<8) | v<<2&(0x7f<<16) | v<<3&(0x7f<<24) | v<<4&(0x7f<<32)
	return word | 0x80808080&maskOf(size-1), size
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}
