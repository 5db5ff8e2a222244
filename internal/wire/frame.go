// Package wire is Lately's binary protocol: an HTTP Upgrade, then a stream of
// length-prefixed messages. docs/internals/protocol.md describes every byte.
//
// Encoders append to the caller's buffer, so that many messages leave in one
// write, and decoders return views of their input.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// PrefixBytes is the size of the little-endian length before each message.
	PrefixBytes = 4
	// MaxMessageBytes bounds a message between a client and a node.
	MaxMessageBytes = 32 << 20

	minBufferBytes = 4 << 10
	// A busy stream's buffer grows to streamBufferBytes so that one read takes
	// many messages. Anything larger is held only while a large message needs it.
	streamBufferBytes = 256 << 10
	shrinkAfterReads  = 64
)

// ErrTooLarge reports a length prefix beyond the reader's limit.
var ErrTooLarge = errors.New("message too large")

// AppendFrame appends one message made of the parts, joined.
func AppendFrame(dst []byte, parts ...[]byte) []byte {
	dst, start := BeginFrame(dst)
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return EndFrame(dst, start)
}

// BeginFrame reserves a length prefix. The caller appends the message and then
// passes start to EndFrame.
func BeginFrame(dst []byte) (out []byte, start int) {
	return append(dst, 0, 0, 0, 0), len(dst)
}

// EndFrame fills in the prefix that BeginFrame reserved.
func EndFrame(dst []byte, start int) []byte {
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-PrefixBytes))
	return dst
}

// Reader splits a stream into messages. Its buffer grows only as bytes arrive,
// so a peer can't claim memory by announcing a length.
type Reader struct {
	// Large, if set, is asked before the reader takes in a message too large for
	// its usual buffer, and is called with 0 once that memory has been let go.
	Large func(bytes int) error

	large      bool // Large has agreed to the message at start, or to the last one
	source     io.Reader
	maxBytes   int
	buf        []byte
	start, end int  // buf[start:end] is unread
	filled     bool // the last read used all the room that it had
	smallReads int  // reads in a row that had no use for an oversized buffer
}

// NewReader returns a Reader that refuses messages longer than maxBytes.
func NewReader(source io.Reader, maxBytes int) *Reader {
	return &Reader{source: source, maxBytes: maxBytes}
}

// Next returns the next message, without its prefix. The bytes are valid until
// a call that has to read, which Buffered foretells. The error is io.EOF only between messages. After an error of
// the source, such as a deadline, Next may be called again and loses nothing.
func (r *Reader) Next() ([]byte, error) {
	if r.large && r.start > 0 {
		r.buf, r.start, r.end, r.large = nil, 0, 0, false // a large buffer holds exactly one message
		if err := r.Large(0); err != nil {
			return nil, err
		}
	}
	for {
		need := PrefixBytes
		if r.end-r.start >= PrefixBytes {
			size := binary.LittleEndian.Uint32(r.buf[r.start:])
			if uint64(size) > uint64(r.maxBytes) {
				return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, size, r.maxBytes)
			}
			need += int(size)
			if next := r.start + need; next <= r.end {
				message := r.buf[r.start+PrefixBytes : next : next]
				r.start = next
				return message, nil
			}
		}
		if need > streamBufferBytes && r.Large != nil && !r.large {
			if err := r.Large(need); err != nil {
				return nil, err
			}
			r.large = true
		}
		if err := r.fill(need); err != nil {
			return nil, err
		}
	}
}

// Buffered reports whether a whole message is waiting, so that Next won't block.
func (r *Reader) Buffered() bool {
	unread := r.end - r.start
	return unread >= PrefixBytes &&
		uint64(binary.LittleEndian.Uint32(r.buf[r.start:])) <= uint64(unread-PrefixBytes)
}

// BufferBytes returns the size of the reader's buffer.
func (r *Reader) BufferBytes() int { return len(r.buf) }

// Shrink replaces a buffer of more than limit bytes, unless part of a message is in it.
func (r *Reader) Shrink(limit int) {
	if len(r.buf) > limit && r.start == r.end && !r.large {
		recycle(r.buf)
		r.buf, r.start, r.end, r.filled = newBuffer(limit), 0, 0, false
	}
}

// fill reads once, toward a message of need bytes.
func (r *Reader) fill(need int) error {
	unread := r.buf[r.start:r.end]
	if size := r.bufferSize(need); size != len(r.buf) {
		old := r.buf
		r.buf = newBuffer(size)
		copy(r.buf, unread)
		recycle(old)
	} else if r.start > 0 {
		copy(r.buf, unread)
	}
	r.start, r.end = 0, len(unread)

	n, err := r.source.Read(r.buf[r.end:])
	r.end += n
	r.filled = r.end == len(r.buf)
	if max(need, r.end) > streamBufferBytes {
		r.smallReads = 0
	} else {
		r.smallReads++
	}
	switch {
	case n > 0:
		return nil
	case errors.Is(err, io.EOF) && r.end > 0:
		return io.ErrUnexpectedEOF
	default:
		return err
	}
}

func (r *Reader) bufferSize(need int) int {
	size := len(r.buf)
	switch {
	case size == 0:
		return minBufferBytes
	case size > streamBufferBytes && need <= streamBufferBytes && r.smallReads >= shrinkAfterReads:
		return streamBufferBytes
	case r.filled && size < max(need, streamBufferBytes):
		return min(2*size, max(need, streamBufferBytes))
	default:
		return size
	}
}
