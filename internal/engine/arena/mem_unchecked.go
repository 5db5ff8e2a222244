//go:build linux && !race

package arena

import (
	"encoding/binary"
	"unsafe"
)

type bounds struct{}

func boundsOf([]byte) bounds   { return bounds{} }
func slabBounds(Ref) bounds    { return bounds{} }
func (bounds) from(int) bounds { return bounds{} }
func (bounds) check(_, _ int)  {}

// Word returns eight bytes, least significant first. Those past the end of a pool's block are arbitrary; a region is
// mapped with room for them.
func (m Mem) Word(offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(m.start, offset))[:])
}
