package history

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/latelydb/lately/internal/wire/codec"
)

// update is what one row means for one entity.
type update struct {
	data []byte // as codec.Update has it
	time int64
	row  uint32
}

func (u *update) key() []byte {
	key, _, _ := codec.SplitUpdate(u.data)
	return key
}

// addTo counts the update as a ledger does.
func (u *update) addTo(tally *codec.Tally) {
	_, body, _ := codec.SplitUpdate(u.data)
	id, fingerprint := codec.IdentityOf(body)
	tally.Add(id, fingerprint, u.time)
}

// spool sorts updates by shard. What doesn't fit its buffers goes to one temporary file, which has no name, so that
// not even a kill leaves it behind.
type spool struct {
	shards []spooled
	file   *os.File
	end    int64
}

// spooled holds records of the form: row u32 | update as bytes.
type spooled struct {
	extents []extent
	buffer  []byte
	count   int
}

type extent struct{ at, length int64 }

const spoolBufferBytes = 128 << 10

func newSpool(shards int) *spool { return &spool{shards: make([]spooled, shards)} }

func (s *spool) add(shard int, row uint32, data []byte) error {
	part := &s.shards[shard]
	part.buffer = codec.AppendBytes(binary.LittleEndian.AppendUint32(part.buffer, row), data)
	part.count++
	if len(part.buffer) < spoolBufferBytes {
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
	part.buffer, s.end = part.buffer[:0], s.end+int64(written)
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

// load returns a shard's updates in the order in which they were added, less those of rows that are left out.
func (s *spool) load(shard int, rows *rowTable) ([]update, error) {
	part := &s.shards[shard]
	data, at := make([]byte, s.size(shard)), int64(0)
	for _, e := range part.extents {
		if _, err := s.file.ReadAt(data[at:at+e.length], e.at); err != nil {
			return nil, err
		}
		at += e.length
	}
	copy(data[at:], part.buffer)

	updates := make([]update, 0, part.count)
	for r := codec.NewReader(data); r.More(); {
		row, encoded := r.Take(4), r.Bytes()
		if r.Failed() {
			return nil, errors.New("it is damaged")
		}
		u := update{data: encoded, time: codec.LoadTime(encoded), row: binary.LittleEndian.Uint32(row)}
		if !rows.skips(u.row) {
			updates = append(updates, u)
		}
	}
	return updates, nil
}

func (s *spool) close() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // nothing in it is wanted any more
	}
}
