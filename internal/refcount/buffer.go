// Package refcount recycles the buffers that hold log entries' data. A busy node fills tens of megabytes of them each
// second, and would otherwise collect garbage every few seconds, which delays checks (journal/collections.md).
//
// Whoever keeps a slice of a buffer retains the buffer, and releases it when done. Forgetting to release is safe, since
// the buffer is then garbage like any other.
package refcount

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Recycled buffers have room for a power of two of bytes, from 1<<minClass to 1<<maxClass.
const minClass, maxClass = 8, 20

var pools [maxClass + 1]sync.Pool

// Buffer is a run of bytes with a count of its users. A nil Buffer stands for bytes that are never recycled.
type Buffer struct {
	Bytes []byte
	users atomic.Int32
}

// New returns a buffer of so many zero bytes, which the caller has retained.
func New(size int) *Buffer {
	b := withRoomFor(size)
	b.Bytes = b.Bytes[:size]
	b.users.Store(1)
	return b
}

func withRoomFor(size int) *Buffer {
	class := classOf(size)
	if class > maxClass {
		return &Buffer{Bytes: make([]byte, size)}
	}
	if b, found := pools[class].Get().(*Buffer); found {
		return b
	}
	return &Buffer{Bytes: make([]byte, 1<<class)}
}

func classOf(size int) int { return bits.Len(uint(max(size, 1<<minClass) - 1)) }

// Clone returns a buffer with a copy of the data, which the caller has retained.
func Clone(data []byte) *Buffer {
	b := New(len(data))
	copy(b.Bytes, data)
	return b
}

// Retain adds a user. Only a present user may call it.
func (b *Buffer) Retain() {
	if b != nil && b.users.Add(1) <= 1 {
		panic("refcount: retaining a buffer that was recycled")
	}
}

// Release removes a user. The last one zeroes the bytes, so that any test shows a use after release at once.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	users := b.users.Add(-1)
	if users < 0 {
		panic("refcount: a buffer was released twice")
	}
	if users > 0 {
		return // another user may recycle it at any moment
	}
	if class := classOf(len(b.Bytes)); class <= maxClass {
		clear(b.Bytes)
		pools[class].Put(b)
	}
}
