// Package wal is a node's write-ahead log: opaque records, checksummed, made
// durable in groups, in segment files that are written in advance and reused.
//
// Append only copies to memory. Sync writes what has gathered with one write
// and one fdatasync, over blocks that already exist, so the file system has no
// metadata to commit. Creating, renaming and removing files is left to Prepare
// and Trim, off the commit path.
//
// Recovery rests on three rules:
//
//  1. A batch is written only after the one before it is durable, and starts
//     with a barrier. So a bad record with a barrier or a segment after it is
//     damage, and one without is a write that a crash interrupted.
//  2. A segment is written by one process only. After Open, appends go to a new
//     segment, whose opening says where the old one ends. So the remains of a
//     torn batch can never line up with later records.
//  3. Checksums include a random salt for each use of a file.
//
// Damage to the very last batch looks like a torn write, and a log restored
// from a snapshot looks whole. Package mark catches both.
//
// The package starts no goroutine and reads no clock. All methods of Log are
// safe for concurrent use.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/store/disk"
)

// LSN is a place in the log. It counts bytes, and locates the record that starts there.
type LSN uint64

// firstLSN is where a new log starts, so that zero is never a record's place.
const firstLSN LSN = 1

// DefaultSegmentBytes is the default of Options.SegmentBytes.
const DefaultSegmentBytes = 16 << 20

var (
	// ErrFull means that nothing is lost, and that the call may be repeated once there is room.
	ErrFull = disk.ErrFull
	// ErrTrimmed means that a record is no longer in the log.
	ErrTrimmed = errors.New("the record was trimmed from the log")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("the log is closed")
)

// Options configure a log.
type Options struct {
	// Cluster is written to every segment. Segments of another cluster are refused.
	Cluster [16]byte
	// SegmentBytes is how much of the log one file holds; zero means DefaultSegmentBytes.
	SegmentBytes int64
	// Rand supplies log IDs and salts; nil means crypto/rand.
	Rand io.Reader
	// Each calls work(0) to work(n-1), side by side if it likes, to verify and read segments. Nil means in turn.
	Each func(n int, work func(i int))
	// Floor, if set, returns the place before which a record says that the log is no longer needed, or 0 for any other record.
	Floor func(record []byte) LSN
}

// Log is an open log. Its locks are taken in the order writing, files.mu, mu.
type Log struct {
	files *files

	writing  sync.Mutex // held while batches go to disk
	flushing []batch    // taken from pending, and kept for the next Sync if the disk is full
	repair   bool       // the next opening will void the evidence of damage
	failure  error      // once set, nothing more is written
	writer   batchWriter

	mu          sync.Mutex // never held across disk access
	id          [16]byte
	end, synced LSN
	room        int64 // bytes left in the segment that takes appends
	opened      int   // segments that appends have started, of which Sync has begun files.begun
	pending     []batch
	buffers     [][]byte   // written batches' memory, for reuse
	segments    []*segment // oldest first

	shownEnd atomic.Uint64 // follows end, for those that don't hold mu
}

// batch is a run of frames for one segment, whose checksums are not yet filled in.
type batch struct {
	start LSN
	data  []byte
	opens bool     // it starts a segment, and data begins with room for the opening
	id    [16]byte // the log's ID, if it opens
	into  *segment // set at the first attempt to write it
}

// Append adds one record, the concatenation of parts, and returns its place.
// The record is durable once Sync has returned a greater LSN. Append panics if
// the record is longer than MaxRecordBytes.
func (l *Log) Append(parts ...[]byte) LSN {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > MaxRecordBytes {
		panic(fmt.Sprintf("wal: a record of %d bytes is over the limit of %d", length, MaxRecordBytes))
	}
	var header [checksumBytes + binary.MaxVarintLen32]byte
	headerLength := checksumBytes + binary.PutUvarint(header[checksumBytes:], uint64(length)+1)

	l.mu.Lock()
	defer l.mu.Unlock()
	if opens := int64(barrierBytes+headerLength+length) > l.room; opens || len(l.pending) == 0 {
		l.startBatch(opens)
	}
	at := l.end
	l.extend(header[:headerLength])
	for _, part := range parts {
		l.extend(part)
	}
	l.shownEnd.Store(uint64(l.end))
	return at
}

func (l *Log) startBatch(opens bool) {
	next := batch{start: l.end, opens: opens, id: l.id}
	if n := len(l.buffers); n > 0 {
		next.data, l.buffers[n-1], l.buffers = l.buffers[n-1][:0], nil, l.buffers[:n-1]
	}
	l.pending = append(l.pending, next)
	if opens {
		l.room = l.files.segmentBytes
		l.opened++
		l.extend(zeros[:openingBytes])
	} else {
		l.extend(zeros[:barrierBytes])
	}
	l.shownEnd.Store(uint64(l.end))
}

func (l *Log) extend(data []byte) {
	last := &l.pending[len(l.pending)-1]
	if len(data) > cap(last.data)-len(last.data) { // with no room to spare, the next small record would copy a large one again
		last.data = slices.Grow(last.data, len(data)+len(data)/4)
	}
	last.data = append(last.data, data...)
	l.end += LSN(len(data))
	l.room -= int64(len(data))
}

// End returns the place after the last appended record.
func (l *Log) End() LSN { return LSN(l.shownEnd.Load()) }

// Start returns the place from which records can be read.
func (l *Log) Start() LSN {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return l.synced
	}
	return l.segments[0].start
}

// ID returns the log's random identity.
func (l *Log) ID() [16]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.id
}

// NewID draws a new identity, which the next Sync makes durable, after the
// records appended before. A log that has lost records must take one, since
// it will use their LSNs again.
func (l *Log) NewID() error {
	var id [16]byte
	if err := l.files.random(id[:]); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.id = id
	l.startBatch(true)
	return nil
}

// Rotate makes the next record start a new segment, so that Trim can then drop all before it.
func (l *Log) Rotate() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room = 0
}

// Close syncs the log and closes its files. It ends the log with a barrier, so
// that damage to the last records is later known for what it is.
func (l *Log) Close() error {
	_, err := l.Sync()
	if errors.Is(err, ErrClosed) {
		return err
	}
	if err == nil && l.startLastBatch() {
		_, err = l.Sync()
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	l.failure = ErrClosed
	return errors.Join(err, l.closeFiles())
}

func (l *Log) startLastBatch() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.room < barrierBytes {
		return false
	}
	l.startBatch(false)
	return true
}

func (l *Log) closeFiles() error {
	err := l.files.close()
	l.mu.Lock()
	open := l.segments
	l.segments = nil
	l.mu.Unlock()
	if len(l.flushing) > 0 && l.flushing[0].opens && l.flushing[0].into != nil {
		open = append(open, l.flushing[0].into)
	}
	for _, s := range open {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
