package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/store/disk"
)

// firstReadBytes is enough to get most records with one system call.
const firstReadBytes = 1024

// Read appends the synced record at the given place to dst. It fails with
// ErrTrimmed if the record is gone, and with disk.ErrDamaged if it is spoilt.
func (l *Log) Read(at LSN, dst []byte) ([]byte, error) {
	s, end, err := l.locate(at)
	if err != nil {
		return dst, err
	}
	record, err := s.read(at, int(end-at), dst)
	if err == nil {
		return record, nil
	}
	// Trim does not wait for readers, so the file may have been closed or reused meanwhile.
	if at < l.Start() {
		return dst, ErrTrimmed
	}
	// Nor does a segment that moves to another file.
	if now, _, err := l.locate(at); err == nil && now != s {
		return l.Read(at, dst)
	}
	return dst, fmt.Errorf("reading %s at offset %d: %w", l.files.path(s.number, segmentSuffix), s.offset(at), err)
}

func (l *Log) locate(at LSN) (s *segment, end LSN, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at >= l.synced {
		return nil, 0, fmt.Errorf("no synced record at %d: the log is synced up to %d", at, l.synced)
	}
	i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > at })
	if i == 0 {
		return nil, 0, ErrTrimmed
	}
	return l.segments[i-1], l.segments[i-1].end, nil
}

// read appends the record at the given place, whose frame is at most limit bytes long.
func (s *segment) read(at LSN, limit int, dst []byte) ([]byte, error) {
	base := len(dst)
	dst, err := s.appendRange(dst, at, min(limit, firstReadBytes))
	if err != nil {
		return nil, err
	}
	have := len(dst) - base
	f, ok := measure(dst[base:])
	if !ok || f.barrier || f.size > limit {
		return nil, disk.ErrDamaged
	}
	if f.size > have {
		dst, err = s.appendRange(dst, at+LSN(have), f.size-have)
		if err != nil {
			return nil, err
		}
	}
	data := dst[base : base+f.size]
	if !s.salt.sealed(int(at-s.start), data) {
		return nil, disk.ErrDamaged
	}
	return append(dst[:base], data[f.payload:]...), nil
}

func (s *segment) appendRange(dst []byte, from LSN, length int) ([]byte, error) {
	dst = slices.Grow(dst, length)[:len(dst)+length]
	_, err := s.file.ReadAt(dst[len(dst)-length:], s.offset(from))
	if errors.Is(err, io.EOF) {
		err = disk.ErrDamaged
	}
	return dst, err
}
