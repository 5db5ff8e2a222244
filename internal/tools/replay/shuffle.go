package replay

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"

	"github.com/latelydb/lately/internal/engine/arena"
)

// shuffle is an external sort into numbered partitions. Each writer fills a buffer, sorts it, and appends it to a file
// of its own as one run. Once all have flushed, any partition can be read in order, by merging its part of every run.
type shuffle struct {
	dir         string
	bufferBytes int

	mu       sync.Mutex
	files    []*os.File
	segments [][]segment // by partition
}

// segment is one partition's part of a run.
type segment struct {
	file         *os.File
	offset, size int64
}

// sortKey orders a partition's records.
type sortKey struct{ major, minor uint64 }

func (k sortKey) less(other sortKey) bool {
	return k.major < other.major || (k.major == other.major && k.minor < other.minor)
}

// A record is its key, the size of its payload in four bytes, and the payload.
const headerBytes = 20

func readHeader(record []byte) (key sortKey, recordBytes int) {
	key = sortKey{binary.LittleEndian.Uint64(record), binary.LittleEndian.Uint64(record[8:])}
	return key, headerBytes + int(binary.LittleEndian.Uint32(record[16:]))
}

func newShuffle(dir string, bufferBytes int) *shuffle {
	return &shuffle{dir: dir, bufferBytes: bufferBytes}
}

// createTemp returns a file without a name, which not even a kill leaves behind.
func createTemp(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, ".lately-replay-")
	if err != nil {
		return nil, fmt.Errorf("making a temporary file (--temp-dir says where): %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// close frees the files together, since the system takes a while over each.
func (s *shuffle) close() {
	var group sync.WaitGroup
	for _, file := range s.files {
		group.Go(func() { _ = file.Close() }) // its contents are of no more use
	}
	group.Wait()
	s.files = nil
}

// size returns the bytes in a partition.
func (s *shuffle) size(partition int) (size int64) {
	for _, segment := range s.segments[partition] {
		size += segment.size
	}
	return size
}

// shuffleWriter is for one goroutine at a time. It keeps its first error for flush.
type shuffleWriter struct {
	*shuffle
	partitions [][]byte
	buffered   int
	file       *os.File
	written    int64
	err        error

	entries []sortEntry
	sorted  []byte

	_ cpu.CacheLinePad // writers are made together, and used on different cores
}

type sortEntry struct {
	sortKey
	start, end uint32
}

func (s *shuffle) newWriter() *shuffleWriter { return &shuffleWriter{shuffle: s} }

// aheadBytes of a partition's buffer are fetched for its next record. There are too many buffers for the processor to
// follow by itself.
const aheadBytes = 128

func (w *shuffleWriter) add(partition int, key sortKey, payload []byte) {
	for partition >= len(w.partitions) {
		w.partitions = append(w.partitions, nil)
	}
	buffer := binary.LittleEndian.AppendUint64(w.partitions[partition], key.major)
	buffer = binary.LittleEndian.AppendUint64(buffer, key.minor)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = append(buffer, payload...)
	w.partitions[partition] = buffer
	if free := buffer[len(buffer):cap(buffer)]; len(free) > aheadBytes {
		arena.PrefetchValue(&free[0], aheadBytes)
	}
	w.buffered += headerBytes + len(payload)
	if w.buffered >= w.bufferBytes {
		w.spill()
	}
}

// flush ends the writing, and frees the buffers.
func (w *shuffleWriter) flush() error {
	w.spill()
	w.partitions, w.entries, w.sorted = nil, nil, nil
	return w.err
}

// writeBytes is how much sorted data is gathered for one system call.
const writeBytes = 256 << 10

func (w *shuffleWriter) spill() {
	if w.file == nil && w.err == nil && w.buffered > 0 {
		w.file, w.err = createTemp(w.dir)
	}
	w.record()
	for i, buffer := range w.partitions {
		w.sorted = w.appendSorted(w.sorted, buffer)
		if len(w.sorted) >= writeBytes || i == len(w.partitions)-1 {
			w.write()
		}
		// A buffer is kept only while it is well used, since the busy partitions may change.
		w.partitions[i] = buffer[:0]
		if len(buffer) < cap(buffer)/3 {
			w.partitions[i] = nil
		}
	}
	w.buffered = 0
}

// record enters the run that is about to be written.
func (w *shuffleWriter) record() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil && w.written == 0 {
		w.files = append(w.files, w.file)
	}
	for len(w.segments) < len(w.partitions) {
		w.segments = append(w.segments, nil)
	}
	for i, buffer := range w.partitions {
		if len(buffer) > 0 {
			w.segments[i] = append(w.segments[i], segment{w.file, w.written, int64(len(buffer))})
			w.written += int64(len(buffer))
		}
	}
}

func (w *shuffleWriter) write() {
	if w.err == nil && len(w.sorted) > 0 {
		if _, err := w.file.Write(w.sorted); err != nil {
			w.err = fmt.Errorf("writing a temporary file (--temp-dir says where): %w", err)
		}
	}
	w.sorted = w.sorted[:0]
}

func (w *shuffleWriter) appendSorted(dst, records []byte) []byte {
	entries, inOrder := w.entries[:0], true
	for at := 0; at < len(records); {
		key, size := readHeader(records[at:])
		inOrder = inOrder && (at == 0 || !key.less(entries[len(entries)-1].sortKey))
		entries = append(entries, sortEntry{key, uint32(at), uint32(at + size)})
		at += size
	}
	w.entries = entries
	if inOrder {
		return append(dst, records...)
	}
	slices.SortFunc(entries, func(a, b sortEntry) int {
		if a.major != b.major {
			return cmp.Compare(a.major, b.major)
		}
		return cmp.Compare(a.minor, b.minor)
	})
	for _, entry := range entries {
		dst = append(dst, records[entry.start:entry.end]...)
	}
	return dst
}
