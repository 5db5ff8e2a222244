package arena

import (
	"encoding/binary"
	"unsafe"
)

// Mem is a block's bytes, for the few loops in which slicing and bounds checks would outweigh the work. It is one
// register wide, and checks offsets only under the race detector. Use it on checked contents alone.
type Mem struct {
	bounds bounds
	start  unsafe.Pointer
}

// MemOf views a block, or a part of one, up to its capacity.
func MemOf(block []byte) Mem { return Mem{boundsOf(block), unsafe.Pointer(unsafe.SliceData(block))} }

// Mem views a block whose size isn't known yet. Its bounds are those of its slab.
func (p *Pool) Mem(ref Ref) Mem { return Mem{bounds: slabBounds(ref), start: p.address(ref)} }

func (m Mem) at(offset, n int) unsafe.Pointer {
	m.bounds.check(offset, n)
	return unsafe.Add(m.start, offset)
}

// From views the bytes from an offset on.
func (m Mem) From(offset int) Mem { return Mem{m.bounds.from(offset), m.at(offset, 0)} }

// Byte returns the byte at an offset.
func (m Mem) Byte(offset int) int { return int(*(*byte)(m.at(offset, 1))) }

// SetByte stores the low byte of v.
func (m Mem) SetByte(offset, v int) { *(*byte)(m.at(offset, 1)) = byte(v) }

// Uint16 returns two bytes, least significant first.
func (m Mem) Uint16(offset int) int {
	return int(binary.LittleEndian.Uint16((*[2]byte)(m.at(offset, 2))[:]))
}

// SetUint16 stores the low two bytes of v.
func (m Mem) SetUint16(offset, v int) {
	binary.LittleEndian.PutUint16((*[2]byte)(m.at(offset, 2))[:], uint16(v))
}

// SetWord stores eight bytes, all of which must be in the block.
func (m Mem) SetWord(offset int, v uint64) {
	binary.LittleEndian.PutUint64((*[8]byte)(m.at(offset, 8))[:], v)
}

// Bytes returns n bytes from an offset.
func (m Mem) Bytes(offset, n int) []byte { return (*[1 << 30]byte)(m.at(offset, n))[:n:n] }

// Slice returns the first bytes, with a capacity.
func (m Mem) Slice(length, capacity int) []byte {
	return (*[1 << 30]byte)(m.at(0, capacity))[:length:capacity]
}

// Uvarint reads a valid varint that is likely to be one byte, and returns the offset after it.
func (m Mem) Uvarint(at int) (value, next int) {
	for shift := uint(0); ; shift += 7 {
		c := m.Byte(at)
		at++
		if c < 0x80 {
			return value | c<<(shift&63), at
		}
		value |= c & 0x7f << (shift & 63)
	}
}

// SetBefore stores the low 1 to 8 bytes of v just before an offset, which is at least 8.
func (m Mem) SetBefore(end, width int, v uint64) {
	if width >= 4 {
		binary.LittleEndian.PutUint32((*[4]byte)(m.at(end-width, 4))[:], uint32(v))
		binary.LittleEndian.PutUint32((*[4]byte)(m.at(end-4, 4))[:], uint32(v>>(uint(8*width-32)&63)))
		return
	}
	m.SetByte(end-width, int(v))
	m.SetByte(end-width+width>>1, int(v>>(uint(width>>1*8)&63)))
	m.SetByte(end-1, int(v>>(uint(8*width-8)&63)))
}

// Mask returns a word whose low 0 to 8 bytes are all ones.
func Mask(width int) uint64 { return masks[width&15] }

var masks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// In views the value at an offset. T must hold no pointers.
func In[T any](m Mem, offset int) *T {
	var value *T
	return (*T)(m.at(offset, int(unsafe.Sizeof(*value))))
}

// CheckedUvarint is Uvarint for untrusted bytes. If the number doesn't end before end and within nine bytes, next is past end.
func (m Mem) CheckedUvarint(at, end int) (value uint64, next int) {
	for shift := uint(0); at < end && shift < 63; at, shift = at+1, shift+7 {
		c := uint64(m.Byte(at))
		value |= c & 0x7f << (shift & 63)
		if c < 0x80 {
			return value, at + 1
		}
	}
	return 0, end + 1
}
