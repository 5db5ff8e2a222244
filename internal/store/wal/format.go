package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/latelydb/lately/internal/store/disk"
)

// A segment file; docs/internals/file-formats.md has the full diagrams.
//
//	header block | preamble 32 | number 8 | salt 8 | checksum 4 | zeros to 4096 |
//	opening      | checksum 4 | log ID 16 | start LSN 8 | previous segment's number 8 |
//	record       | checksum 4 | uvarint(length + 1) | bytes |
//	barrier      | checksum 4 | 0 | salt 8 |
//
// The header is durable before the file gets its name. The opening is written
// with the segment's first records. Every later batch starts with a barrier,
// which says that everything before it was durable when it was written.
const (
	headerBytes   = disk.PreambleBytes + 8 + 8 + checksumBytes
	bodyOffset    = disk.BlockBytes
	checksumBytes = 4
	openingBytes  = checksumBytes + 16 + 8 + 8
	barrierBytes  = checksumBytes + 1 + 8
	barrierTag    = 0

	// MaxRecordBytes is the size of the largest record.
	MaxRecordBytes = 64 << 20
)

var format = disk.Format{Magic: "LATELYLG", Version: 1}

// salt is drawn anew each time a file becomes a segment. It enters every
// checksum, so nothing from the file's earlier lives is valid in this one.
type salt uint64

// checksum binds data to this segment and to its place in the body.
func (s salt) checksum(offset int, data []byte) uint32 {
	return disk.Checksum(uint32(s)+uint32(offset), data)
}

func (s salt) seal(offset int, frame []byte) {
	binary.LittleEndian.PutUint32(frame, s.checksum(offset, frame[checksumBytes:]))
}

func (s salt) sealed(offset int, frame []byte) bool {
	return binary.LittleEndian.Uint32(frame) == s.checksum(offset, frame[checksumBytes:])
}

func encodeHeader(cluster [16]byte, number uint64, s salt) []byte {
	header := format.AppendPreamble(nil, cluster)
	header = binary.LittleEndian.AppendUint64(header, number)
	header = binary.LittleEndian.AppendUint64(header, uint64(s))
	return binary.LittleEndian.AppendUint32(header, disk.Checksum(0, header[disk.PreambleBytes:]))
}

func decodeHeader(data []byte, cluster [16]byte, number uint64) (salt, error) {
	if err := format.CheckPreamble(data, cluster); err != nil {
		return 0, err
	}
	if len(data) >= headerBytes {
		s := salt(binary.LittleEndian.Uint64(data[disk.PreambleBytes+8:]))
		if bytes.HasPrefix(data, encodeHeader(cluster, number, s)) {
			return s, nil
		}
	}
	return 0, fmt.Errorf("%w: bad segment header", disk.ErrDamaged)
}

// opening says where a segment joins the log. The previous segment ends at
// start, whatever else its file holds, and segments between the two are void.
type opening struct {
	id       [16]byte
	start    LSN
	previous uint64
}

func (o opening) encode(frame []byte, s salt) {
	copy(frame[checksumBytes:], o.id[:])
	binary.LittleEndian.PutUint64(frame[20:], uint64(o.start))
	binary.LittleEndian.PutUint64(frame[28:], o.previous)
	s.seal(0, frame[:openingBytes])
}

func decodeOpening(body []byte, s salt) (opening, bool) {
	if len(body) < openingBytes || !s.sealed(0, body[:openingBytes]) {
		return opening{}, false
	}
	o := opening{
		id:       [16]byte(body[checksumBytes:]),
		start:    LSN(binary.LittleEndian.Uint64(body[20:])),
		previous: binary.LittleEndian.Uint64(body[28:]),
	}
	return o, o.start >= firstLSN
}

// frame is the extent of a record or barrier, read from its first bytes.
type frame struct {
	payload, size int // offsets from the frame's start
	barrier       bool
}

// measure reads a frame's header. The frame may be longer than data.
func measure(data []byte) (frame, bool) {
	if len(data) <= checksumBytes {
		return frame{}, false
	}
	tag, n := binary.Uvarint(data[checksumBytes:])
	switch {
	case n <= 0 || tag > MaxRecordBytes+1:
		return frame{}, false
	case tag == barrierTag:
		return frame{payload: checksumBytes + 1, size: barrierBytes, barrier: true}, n == 1
	}
	return frame{payload: checksumBytes + n, size: checksumBytes + n + int(tag-1)}, true
}

// sealFrames fills in the checksums and salts of frames that start at offset in the body.
func (s salt) sealFrames(offset int, frames []byte) {
	for len(frames) > 0 {
		f, _ := measure(frames)
		if f.barrier {
			binary.LittleEndian.PutUint64(frames[f.payload:], uint64(s))
		}
		s.seal(offset, frames[:f.size])
		offset, frames = offset+f.size, frames[f.size:]
	}
}

// frameAt returns the frame at offset in the body, if it is whole and valid.
func (s salt) frameAt(body []byte, offset int) (frame, bool) {
	f, ok := measure(body[offset:])
	if !ok || f.size > len(body)-offset {
		return f, false
	}
	data := body[offset : offset+f.size]
	return f, s.sealed(offset, data) && (!f.barrier || binary.LittleEndian.Uint64(data[f.payload:]) == uint64(s))
}

// barrierAfter reports whether a barrier proves that the body was durable past offset.
func (s salt) barrierAfter(body []byte, offset int) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, uint64(s))
	const saltOffset = barrierBytes - 8
	for from := offset + 1 + saltOffset; from < len(body); from++ {
		found := bytes.Index(body[from:], pattern)
		if found < 0 {
			break
		}
		from += found
		if f, ok := s.frameAt(body, from-saltOffset); ok && f.barrier {
			return true
		}
	}
	return false
}
