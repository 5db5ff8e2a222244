//go:build !linux || race

package arena

import "encoding/binary"

type bounds int

func boundsOf(block []byte) bounds { return bounds(cap(block)) }

func slabBounds(ref Ref) bounds { return bounds(slabBytes - ref%slabBytes) }

func (b bounds) check(offset, n int) {
	if offset < 0 || n < 0 || offset+n > int(b) {
		panic("arena: an access is outside its block")
	}
}

// Word returns eight bytes, least significant first. Those past the end of a pool's block are arbitrary.
func (m Mem) Word(offset int) uint64 {
	if offset+8 <= int(m.bounds) {
		return binary.LittleEndian.Uint64(m.Bytes(offset, 8))
	}
	word := [8]byte{0xa5, 0xa5, 0xa5, 0xa5, 0xa5, 0xa5, 0xa5, 0xa5}
	copy(word[:], m.Bytes(offset, int(m.bounds)-offset))
	return binary.LittleEndian.Uint64(word[:])
}

func (b bounds) from(offset int) bounds { return b - bounds(offset) }
