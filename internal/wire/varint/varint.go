// Package varint reads the varints and byte strings of every binary format, with one error check at the end.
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

// Reader takes values off the front of untrusted bytes. After the first one that isn't there it gives zeros, so a
// parser checks Failed or Err once, at the end. The engine reads every update with it, so keep its methods small enough
// to inline.
type Reader struct {
	data []byte
	at   int // past the end once it has failed
}

// NewReader returns a reader of data. The slices that it gives are views of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Failed reports whether any read ran past the end or met a malformed number.
func (r *Reader) Failed() bool { return r.at > len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.at = len(r.data) + 1 }

// Done reports whether exactly the whole input was read.
func (r *Reader) Done() bool { return r.at == len(r.data) }

// More reports whether bytes remain.
func (r *Reader) More() bool { return r.at < len(r.data) }

// Rest returns the unread bytes, and leaves them unread.
func (r *Reader) Rest() []byte { return r.data[min(r.at, len(r.data)):] }

// Cursor returns the whole input and the offset of its next byte, for a parser that has a faster way with a usual case.
func (r *Reader) Cursor() (data []byte, at int) { return r.data, r.at }

// SkipTo moves on to an offset within the input.
func (r *Reader) SkipTo(at int) { r.at = at }

// Take returns the next n bytes, or nil if there are fewer.
func (r *Reader) Take(n uint64) []byte {
	start := r.at
	if n > uint64(len(r.data)) || start+int(n) > len(r.data) {
		r.Fail()
		return nil
	}
	r.at += int(n)
	return r.data[start:r.at]
}

// Bytes reads a length, and that many bytes.
func (r *Reader) Bytes() []byte { return r.Take(r.Uvarint()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if at := r.at; uint(at) < uint(len(r.data)) {
		r.at++
		return r.data[at]
	}
	r.Fail()
	return 0
}

// Uint64 reads eight bytes, least significant first.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() (v uint64) {
	for shift := uint(0); shift < 64 && uint(r.at) < uint(len(r.data)); shift += 7 {
		b := r.data[r.at]
		r.at++
		v |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return v
		}
	}
	r.at = len(r.data) + 1
	return 0
}

// AtMost reads a number that may not exceed the limit.
func (r *Reader) AtMost(limit uint64) uint64 {
	n := r.Uvarint()
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}

// Int is AtMost for an int.
func (r *Reader) Int(limit int) int { return int(r.AtMost(uint64(limit))) }

// Count reads the length of a list. Each item takes a byte at least, which bounds what a caller allocates.
func (r *Reader) Count() int { return r.Int(max(len(r.Rest())-1, 0)) }

// Flags reads what the function Flags packed.
func (r *Reader) Flags(flags ...*bool) {
	n := r.Uvarint()
	for i, flag := range flags {
		*flag = n>>i&1 != 0
	}
}

// Err reports a failure, or input that was left unread.
func (r *Reader) Err() error {
	if !r.Done() {
		return ErrMalformed
	}
	return nil
}
