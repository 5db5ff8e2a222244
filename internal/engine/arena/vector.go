package arena

import "unsafe"

// vectorBlockLen is how many values each of a Vector's blocks holds.
const vectorBlockLen = 512

// Vector is an array in a pool that grows a block at a time, and so never copies its values to grow. The zero value is empty.
type Vector[T ~uint32 | ~uint64] struct {
	blocks []Ref
	length int
}

func (*Vector[T]) class() Class { return ClassOf(vectorBlockLen * int(unsafe.Sizeof(T(0)))) }

// Len returns the number of values.
func (v *Vector[T]) Len() int { return v.length }

// At views the value at an index below Len, until the next Clear or Compact.
func (v *Vector[T]) At(p *Pool, i int) *T {
	return &(*[vectorBlockLen]T)(p.address(v.blocks[uint(i)/vectorBlockLen]))[uint(i)%vectorBlockLen]
}

// Append adds a value at the end.
func (v *Vector[T]) Append(p *Pool, value T) {
	if v.length%vectorBlockLen == 0 {
		v.blocks = append(v.blocks, p.Alloc(v.class()))
	}
	*v.At(p, v.length) = value
	v.length++
}

// LastIndex returns the highest index, from a lowest one on, that has a value. It is -1 if there is none.
func (v *Vector[T]) LastIndex(p *Pool, lowest int, value T) int {
	for end := v.length; end > lowest; {
		start := max((end-1)/vectorBlockLen*vectorBlockLen, lowest)
		block := unsafe.Slice(v.At(p, start), end-start)
		for i := len(block) - 1; i >= 0; i-- {
			if block[i] == value {
				return start + i
			}
		}
		end = start
	}
	return -1
}

// PrefetchEnd starts to load the place of the next few values.
func (v *Vector[T]) PrefetchEnd(p *Pool) {
	if v.length%vectorBlockLen != 0 {
		PrefetchValue(v.At(p, v.length), 2*64)
	}
}

// Clear gives all blocks back to the pool.
func (v *Vector[T]) Clear(p *Pool) {
	p.freeAll(v.blocks, v.class())
	v.blocks, v.length = v.blocks[:0], 0
}

// Compact moves the blocks that are Stranded.
func (v *Vector[T]) Compact(p *Pool) {
	class := v.class()
	for i, old := range v.blocks {
		if p.Stranded(old, class) {
			v.blocks[i] = p.Alloc(class)
			copy(p.Bytes(v.blocks[i], class.Size()), p.Bytes(old, class.Size()))
			p.Free(old, class)
		}
	}
}
