package wire

import (
	"math/bits"
	"sync"

	"github.com/latelydb/lately/internal/poison"
)

// spareBuffers holds Readers' buffers by the logarithm of their size. A stream that comes in bursts grows and shrinks
// its buffer many times a second.
var spareBuffers [bits.UintSize]sync.Pool

// poolFor returns nil for a size that isn't kept.
func poolFor(size int) *sync.Pool {
	if size > streamBufferBytes || bits.OnesCount(uint(size)) != 1 {
		return nil
	}
	return &spareBuffers[bits.TrailingZeros(uint(size))]
}

func newBuffer(size int) []byte {
	if pool := poolFor(size); pool != nil {
		if buffer, ok := pool.Get().(*[]byte); ok {
			return *buffer
		}
	}
	return make([]byte, size)
}

func recycle(buffer []byte) {
	if pool := poolFor(len(buffer)); pool != nil {
		poison.Bytes(buffer)
		pool.Put(&buffer)
	}
}
