package backfill

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/wire/codec"
)

// update is one row's effect on one of its entities.
type update struct {
	data []byte // as codec.Update has it
	time int64
	row  uint32
}

func (u *update) key() []byte {
	key, _, _ := codec.SplitUpdate(u.data)
	return key
}

// id returns 64 bits of the hash of the event's ID.
func (u *update) id() uint64 {
	_, body, _ := codec.SplitUpdate(u.data)
	id, _ := codec.IdentityOf(body)
	return id
}

// addTo counts the update as a ledger does.
func (u *update) addTo(tally *codec.Tally) {
	_, body, _ := codec.SplitUpdate(u.data)
	id, fingerprint := codec.IdentityOf(body)
	tally.Add(id, fingerprint, u.time)
}

// spool sorts updates by shard. What doesn't fit its buffers goes to one temporary file, which is unlinked at once,
// so that a killed job leaves nothing behind.
type spool struct {
	shards []spooled
	file   *os.File
	end    int64
}

// spooled is one shard's part of the spool. It holds each batch as the number of its first row, and then its spoolRun's records.
type spooled struct {
	extents []extent
	buffer  []byte
	count   int
}

type extent struct{ at, length int64 }

// Each shard's buffer gets an equal share of spoolBytes, but at least minBufferBytes and at most maxBufferBytes.
const (
	spoolBytes     = 16 << 20
	minBufferBytes = 8 << 10
	maxBufferBytes = 128 << 10
)

var errDamagedSpool = errors.New("it is damaged")

func newSpool(shards int) *spool { return &spool{shards: make([]spooled, shards)} }

// spoolRun is a batch's updates for one shard, as records of the form: row within the batch | update as bytes. Runs are made on
// every core, which leaves little to the one goroutine that adds them in order.
type spoolRun struct {
	records []byte
	count   int
}

func (r *spoolRun) add(row int, data []byte) {
	r.records = codec.AppendBytes(binary.AppendUvarint(r.records, uint64(row)), data)
	r.count++
}

func (s *spool) add(shard, firstRow int, r *spoolRun) error {
	if r.count == 0 {
		return nil
	}
	part := &s.shards[shard]
	part.buffer = codec.AppendBytes(binary.AppendUvarint(part.buffer, uint64(firstRow)), r.records)
	part.count += r.count
	if len(part.buffer) < min(max(spoolBytes/len(s.shards), minBufferBytes), maxBufferBytes) {
		return nil
	}
	if s.file == nil {
		file, err := os.CreateTemp("", "lately-history-")
		if err != nil {
			return err
		}
		s.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	written, err := s.file.Write(part.buffer)
	part.extents = append(part.extents, extent{s.end, int64(written)})
	part.buffer = part.buffer[:0]
	s.end += int64(written)
	return err
}

// size returns the bytes of a shard's records.
func (s *spool) size(shard int) int64 {
	part := &s.shards[shard]
	size := int64(len(part.buffer))
	for _, e := range part.extents {
		size += e.length
	}
	return size
}

// bytesPerUpdate is the memory that a loaded update takes beyond its record: the update itself, and its share of the
// tables and lists of indexes that a comparison needs.
const bytesPerUpdate = 96

// loadedSize estimates the memory that work on all of a shard's updates takes.
func (s *spool) loadedSize(shard int) int64 {
	return s.size(shard) + bytesPerUpdate*int64(s.shards[shard].count)
}

// loadBuffer holds a loaded shard. It is reused, since each collection must follow a pointer for every loaded update.
type loadBuffer struct {
	data    []byte
	updates []update
}

var loadBuffers = sync.Pool{New: func() any { return new(loadBuffer) }}

// fit sizes the buffer. It keeps no more memory than loadedSize allows for, with an eighth to spare.
func (b *loadBuffer) fit(bytes, updates int) {
	fits := func(capacity, needed int) bool { return needed <= capacity && capacity <= needed+needed/8 }
	if !fits(cap(b.data), bytes) || !fits(cap(b.updates), updates) {
		*b = loadBuffer{make([]byte, bytes, bytes+bytes/32), make([]update, updates)}
	}
	b.data = b.data[:bytes]
}

// load returns a shard's updates in the order in which they were added, less those of rows that are left out. They are
// valid until the buffer is used again.
func (s *spool) load(shard int, rows *rowTable, buffer *loadBuffer) ([]update, error) {
	part := &s.shards[shard]
	buffer.fit(int(s.size(shard)), part.count)
	data, updates := buffer.data, buffer.updates[:0]
	var at int64
	for _, e := range part.extents {
		if _, err := s.file.ReadAt(data[at:at+e.length], e.at); err != nil {
			return nil, err
		}
		at += e.length
	}
	copy(data[at:], part.buffer)

	runs := codec.NewReader(data)
	for runs.More() {
		firstRow, records := runs.Uvarint(), codec.NewReader(runs.Bytes())
		for records.More() {
			row, encoded := uint32(firstRow+records.Uvarint()), records.Bytes()
			if records.Failed() {
				return nil, errDamagedSpool
			}
			if !rows.skips(row) {
				updates = slices.Grow(updates, 1)[:len(updates)+1]
				u := &updates[len(updates)-1] // filled in place, which saves a slow copy
				u.data = encoded
				u.time = codec.LoadTime(encoded)
				u.row = row
			}
		}
	}
	if runs.Failed() {
		return nil, errDamagedSpool
	}
	return updates, nil
}

func (s *spool) close() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // nothing in it is wanted any more
	}
}
