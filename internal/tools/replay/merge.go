package replay

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Reads of less than minReadBytes are slow, and of more than maxReadBytes no faster.
const (
	minReadBytes = 1 << 10
	maxReadBytes = 64 << 10
)

// merger reads partitions, one at a time.
type merger struct {
	*shuffle
	heap    []heapEntry // the least key first
	cursors []cursor
	space   []byte // that the cursors share out
}

type heapEntry struct {
	sortKey
	cursor *cursor
}

// cursor is a place in a segment.
type cursor struct {
	unread segment
	buffer []byte
	ahead  []byte // of the buffer: the current record and what follows
	size   int    // of that record
}

func (s *shuffle) newMerger() *merger { return &merger{shuffle: s} }

// read passes each record of a partition to visit, in order. A payload is valid until visit returns.
func (m *merger) read(partition int, visit func(key sortKey, payload []byte) error) error {
	if err := m.open(m.segments[partition]); err != nil {
		return err
	}
	for len(m.heap) > 0 {
		least := &m.heap[0]
		c := least.cursor
		if err := visit(least.sortKey, c.ahead[headerBytes:c.size]); err != nil {
			return err
		}
		var err error
		least.sortKey, err = c.advance()
		switch {
		case errors.Is(err, io.EOF):
			*least, m.heap = m.heap[len(m.heap)-1], m.heap[:len(m.heap)-1]
		case err != nil:
			return err
		}
		m.sink(0)
	}
	return nil
}

func (m *merger) open(segments []segment) error {
	share := min(max(m.bufferBytes/max(len(segments), 1), minReadBytes), maxReadBytes)
	m.space = slices.Grow(m.space[:0], share*len(segments))
	m.heap, m.cursors = m.heap[:0], slices.Grow(m.cursors[:0], len(segments))[:len(segments)]
	used := 0
	for i, segment := range segments {
		size := int(min(segment.size, int64(share)))
		m.cursors[i] = cursor{unread: segment, buffer: m.space[used : used+size]}
		used += size
		key, err := m.cursors[i].advance()
		if err != nil {
			return err
		}
		m.heap = append(m.heap, heapEntry{key, &m.cursors[i]})
	}
	for i := len(m.heap)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
	return nil
}

// sink is container/heap's down, without an interface call for each comparison.
func (m *merger) sink(i int) {
	for heap := m.heap; ; {
		child := 2*i + 1
		if child+1 < len(heap) && heap[child+1].less(heap[child].sortKey) {
			child++
		}
		if child >= len(heap) || !heap[child].less(heap[i].sortKey) {
			return
		}
		heap[i], heap[child], i = heap[child], heap[i], child
	}
}

// advance moves to the next record. After the last it returns io.EOF.
func (c *cursor) advance() (key sortKey, err error) {
	c.ahead = c.ahead[c.size:]
	if len(c.ahead) == 0 && c.unread.size == 0 {
		return key, io.EOF
	}
	if len(c.ahead) < headerBytes {
		if err := c.load(headerBytes); err != nil {
			return key, err
		}
	}
	key, c.size = readHeader(c.ahead)
	if len(c.ahead) < c.size {
		err = c.load(c.size)
	}
	return key, err
}

// load reads on, until at least so many bytes are ahead.
func (c *cursor) load(least int) error {
	if len(c.buffer) < least {
		c.buffer = make([]byte, least)
	}
	kept := copy(c.buffer, c.ahead)
	size := min(int64(len(c.buffer)-kept), c.unread.size)
	c.ahead = c.buffer[:kept+int(size)]
	if _, err := c.unread.file.ReadAt(c.ahead[kept:], c.unread.offset); err != nil {
		return fmt.Errorf("reading a temporary file: %v", err) //nolint:errorlint // an io.EOF here must not pass for the segment's end
	}
	c.unread.offset, c.unread.size = c.unread.offset+size, c.unread.size-size
	return nil
}
