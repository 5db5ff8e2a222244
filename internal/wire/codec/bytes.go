package codec

import "encoding/binary"

// Reader takes values off the front of untrusted bytes. After the first one that isn't there it gives zeros, so a
// parser checks Failed once, at the end.
type Reader struct {
	data []byte
	at   int // past the end once it has failed
}

// NewReader returns a reader of data.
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

// Bytes reads what AppendBytes wrote.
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

// Time reads what AppendTime wrote.
func (r *Reader) Time() int64 {
	if b := r.Take(TimeBytes); len(b) == TimeBytes {
		return LoadTime(b)
	}
	return 0
}

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() (v uint64) {
	for shift := uint(0); shift < 64 && uint(r.at) < uint(len(r.data)); shift += 7 {
		b := r.data[r.at]
		r.at++
		if v |= uint64(b&0x7f) << shift; b < 0x80 {
			return v
		}
	}
	r.at = len(r.data) + 1
	return 0
}

// Varint reads a signed varint.
func (r *Reader) Varint() int64 { return Unzigzag(r.Uvarint()) }

// Int reads an unsigned varint that may not exceed limit.
func (r *Reader) Int(limit int) int {
	v := r.Uvarint()
	if v > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

// AppendBytes appends data after its length.
func AppendBytes(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// TimeBytes is the size of a time in Unix milliseconds; it lasts until the year 10889.
const TimeBytes = 6

// AppendTime appends a time that is not negative.
func AppendTime(dst []byte, ms int64) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(dst, uint32(ms)), uint16(ms>>32))
}

// LoadTime returns the time at the start of b.
func LoadTime(b []byte) int64 {
	return int64(binary.LittleEndian.Uint32(b)) | int64(binary.LittleEndian.Uint16(b[4:]))<<32
}

// Zigzag maps numbers near zero, of either sign, to small unsigned ones.
func Zigzag(v int64) uint64 { return uint64(v<<1) ^ uint64(v>>63) }

// Unzigzag is the inverse of Zigzag.
func Unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }
