package datagram

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/wire"
)

// A channel in a fleet is used a few times a second, so memory of its own would have left the processor's cache each time.
// Channels therefore borrow their buffers, and hold none while they are idle.

// workspace is the memory in which a datagram is built or opened.
type workspace struct{ packet, plain, data [MaxBytes]byte }

var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	buffers    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// byteQueue has a buffer only while it holds bytes.
type byteQueue struct {
	buffer *bytes.Buffer
	len    int
}

func (q *byteQueue) bytes() []byte {
	if q.buffer == nil {
		return nil
	}
	return q.buffer.Bytes()
}

func (q *byteQueue) push(data []byte) {
	if len(data) == 0 {
		return
	}
	if q.buffer == nil {
		q.buffer = buffers.Get().(*bytes.Buffer)
	}
	q.buffer.Write(data)
	q.len += len(data)
}

func (q *byteQueue) drop(count int) {
	switch q.len -= count; {
	case count == 0:
	case q.len > 0:
		q.buffer.Next(count)
	default:
		if q.buffer.Reset(); q.buffer.Cap() <= WindowBytes {
			poison.Bytes(q.buffer.AvailableBuffer())
			buffers.Put(q.buffer)
		}
		q.buffer = nil
	}
}

// inbox splits the bytes that a stream has received into messages. It holds the start of one that isn't whole yet.
type inbox struct{ byteQueue }

// split passes each message that fresh completes to take, which must not keep it. It stops at the first error.
func (in *inbox) split(fresh []byte, take func(message []byte) error) error {
	rest, continues := fresh, in.len > 0
	if continues {
		in.push(fresh)
		rest = in.bytes()
	}
	for size := frameSize(rest); size <= len(rest); size = frameSize(rest) {
		if err := take(rest[wire.PrefixBytes:size:size]); err != nil {
			return err
		}
		rest = rest[size:]
	}
	if continues {
		in.drop(in.len - len(rest))
	} else {
		in.push(rest)
	}
	return nil
}

// frameSize returns the size of the first frame, as far as that is known.
func frameSize(frames []byte) int {
	if len(frames) < wire.PrefixBytes {
		return wire.PrefixBytes
	}
	return wire.PrefixBytes + int(binary.LittleEndian.Uint32(frames))
}
