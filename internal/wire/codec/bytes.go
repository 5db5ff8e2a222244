package codec

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/varint"
)

// Reader adds the values of commands and queries to what a varint.Reader reads.
type Reader struct{ varint.Reader }

// NewReader returns a reader of data.
func NewReader(data []byte) Reader { return Reader{varint.NewReader(data)} }

// Time reads what AppendTime wrote.
func (r *Reader) Time() int64 {
	if b := r.Take(TimeBytes); len(b) == TimeBytes {
		return LoadTime(b)
	}
	return 0
}

// Varint reads a signed varint.
func (r *Reader) Varint() int64 { return Unzigzag(r.Uvarint()) }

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
