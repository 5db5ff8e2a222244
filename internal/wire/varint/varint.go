// Package varint reads runs of unsigned varints, with one error check at the end.
package varint

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that ended early or holds an impossible number.
var ErrMalformed = errors.New("malformed encoding")

// Append appends each number in turn.
func Append(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// Flags packs booleans into a number, the first in the lowest bit.
func Flags(flags ...bool) (n uint64) {
	for i, set := range flags {
		if set {
			n |= 1 << i
		}
	}
	return n
}

// Reader consumes a buffer. After a failure it returns zeros.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from data, and returns views of it.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Uint reads one number.
func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// AtMost reads a number that may not exceed the limit.
func (r *Reader) AtMost(limit uint64) uint64 {
	n := r.Uint()
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}

// Count reads the length of a list. Each item takes a byte at least, which bounds what a caller allocates.
func (r *Reader) Count() int { return int(r.AtMost(uint64(max(len(r.rest)-1, 0)))) }

// Flags reads what the function Flags packed.
func (r *Reader) Flags(flags ...*bool) {
	n := r.Uint()
	for i, flag := range flags {
		*flag = n>>i&1 != 0
	}
}

// Bytes reads n bytes.
func (r *Reader) Bytes(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	data := r.rest[:n:n]
	r.rest = r.rest[n:]
	return data
}

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Bytes(uint64(len(r.rest))) }

// More reports whether any input is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err reports a failure, or input that was left unread.
func (r *Reader) Err() error {
	if r.failed || r.More() {
		return ErrMalformed
	}
	return nil
}
