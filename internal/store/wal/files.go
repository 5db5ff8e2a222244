package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/latelydb/lately/internal/store/disk"
)

// A file is free (its contents mean nothing), then a spare (a segment with a
// header but no opening), then part of the log, and then free again.
const (
	segmentSuffix = ".log"
	freeSuffix    = ".free"

	// maxFreeFiles bounds the disk space that is kept for reuse.
	maxFreeFiles = 16
)

// segment is an open segment file.
type segment struct {
	number uint64
	salt   salt
	file   disk.File
	opening
	end LSN // of its synced records; guarded by Log.mu
	// unfilled is how much of a new spare's body, at its end, has yet to be filled with zeros. files.naming guards it.
	unfilled int64
}

func (s *segment) offset(at LSN) int64 { return bodyOffset + int64(at-s.start) }

// files manages the log's directory: the files that are not, or no longer, part of the log.
type files struct {
	fs           disk.FS
	dir          string
	cluster      [16]byte
	segmentBytes int64

	maintenance sync.Mutex // lets one of Prepare, Trim and Scrub run at a time

	// naming keeps spares in the order of their numbers. It is also held while a spare takes zeros, so that none overwrite records.
	naming sync.Mutex

	mu           sync.Mutex // never held across disk access
	rand         io.Reader
	last         uint64 // the highest number that any file has had
	spare        *segment
	free         []uint64
	startupFiles []uint64
	reserves     []uint64
	begun        int      // segments, by this process
	void         []uint64 // segments past damage, which stay until an opening voids them
	leftovers    []uint64 // segments that are not part of the log, but that an error has left under their names
	closed       bool
}

func (f *files) path(number uint64, suffix string) string {
	return filepath.Join(f.dir, fmt.Sprintf("%016x%s", number, suffix))
}

// list calls visit for each of the log's files in the directory, in the order of their numbers.
func (f *files) list(visit func(number uint64, suffix string) error) error {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		suffix := filepath.Ext(name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 63)
		if err != nil || filepath.Base(f.path(number, suffix)) != name {
			continue
		}
		if err := visit(number, suffix); err != nil {
			return fmt.Errorf("%s %w", name, err)
		}
	}
	return nil
}

func (f *files) random(dst []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, err := io.ReadFull(f.rand, dst)
	return err
}

func (f *files) nextNumber() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last++
	return f.last
}

func (f *files) swapSpare(next *segment) *segment {
	f.mu.Lock()
	defer f.mu.Unlock()
	previous := f.spare
	f.spare = next
	return previous
}

func (f *files) needsSpare() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.spare == nil && !f.closed
}

func (f *files) pushFree(number uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = append(f.free, number)
}

func (f *files) popFree() (number uint64, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.free) == 0 {
		return 0, false
	}
	number, f.free = f.free[0], f.free[1:]
	return number, true
}

// prepare makes a spare, of a free file or else of a new one.
func (f *files) prepare() error {
	if !f.needsSpare() {
		return nil
	}
	var unfilled int64
	free, err := f.freeFile(func() (uint64, error) {
		unfilled = f.fillableBytes()
		return f.allocate(freeSuffix, f.fileBytes())
	})
	if err != nil {
		return err
	}
	f.naming.Lock()
	defer f.naming.Unlock()
	spare, err := f.name(free)
	if err == nil {
		spare.unfilled = unfilled
		f.swapSpare(spare)
	}
	return err
}

// takeSpare returns the next segment. If none was prepared it does not make a
// commit wait for one to be filled: a file whose blocks are unwritten is slower, but works.
func (f *files) takeSpare() (*segment, error) {
	f.naming.Lock()
	defer f.naming.Unlock()
	if spare := f.swapSpare(nil); spare != nil {
		return spare, nil
	}
	free, err := f.freeFile(f.createOrTakeReserve)
	if err != nil {
		return nil, err
	}
	return f.name(free)
}

// freeFile takes a free file, or else makes one.
func (f *files) freeFile(create func() (uint64, error)) (uint64, error) {
	if number, ok := f.popFree(); ok {
		return number, nil
	}
	return create()
}

func (f *files) fileBytes() int64 { return bodyOffset + f.segmentBytes }

// createEmpty makes a free file that has no blocks.
func (f *files) createEmpty() (uint64, error) {
	number := f.nextNumber()
	return number, f.fs.Allocate(f.path(number, freeSuffix), 0)
}

// name turns a free file into a spare. The header is durable before the name
// is, so a segment without a valid header is always damage.
func (f *files) name(free uint64) (*segment, error) {
	var random [8]byte
	if err := f.random(random[:]); err != nil {
		return nil, err
	}
	file, err := f.fs.Open(f.path(free, freeSuffix))
	if err != nil {
		return nil, err
	}
	// The low bit keeps the salt from being zero, which would make zeros look like frames.
	s := &segment{number: f.nextNumber(), salt: salt(binary.LittleEndian.Uint64(random[:]) | 1), file: file}
	block := make([]byte, bodyOffset)
	copy(block, encodeHeader(f.cluster, s.number, s.salt))
	if err := f.publishFile(s, free, bytes.NewReader(block)); err != nil {
		if !errors.Is(err, ErrFull) {
			f.noteLeftover(s.number) // the file may have got its name
		}
		return nil, err
	}
	return s, nil
}

// publishFile writes a free file's first bytes, and once they are durable gives it the segment's name. If it fails,
// it closes the file.
func (f *files) publishFile(s *segment, free uint64, head io.Reader) error {
	err := f.writeAndRename(s, free, head)
	if errors.Is(err, ErrFull) {
		f.pushFree(free)
	}
	if err != nil {
		return errors.Join(err, s.file.Close())
	}
	return nil
}

func (f *files) writeAndRename(s *segment, free uint64, head io.Reader) error {
	if _, err := io.Copy(io.NewOffsetWriter(s.file, 0), head); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	if err := f.fs.Rename(f.path(free, freeSuffix), f.path(s.number, segmentSuffix)); err != nil {
		return err
	}
	return f.fs.SyncDir(f.dir)
}

// retire durably takes a segment out of the log, and keeps its file for reuse
// if that is of full size. The directory is synced for each one, or a power
// cut could bring back a segment without its successor.
func (f *files) retire(s *segment) (err error) {
	defer func() {
		if err != nil {
			f.noteLeftover(s.number)
		}
	}()
	size, err := s.file.Size()
	err = errors.Join(err, s.file.Evict(), s.file.Close())
	if err != nil {
		return err
	}
	f.mu.Lock()
	reuse := f.fits(size) && len(f.free) < maxFreeFiles
	f.mu.Unlock()
	path := f.path(s.number, segmentSuffix)
	if reuse {
		err = f.fs.Rename(path, f.path(s.number, freeSuffix))
	}
	if !reuse || errors.Is(err, ErrFull) {
		reuse, err = false, f.fs.Remove(path)
	}
	if err == nil {
		err = f.fs.SyncDir(f.dir)
	}
	if err == nil && reuse {
		f.pushFree(s.number)
	}
	return err
}

func (f *files) fits(size int64) bool {
	return size >= f.fileBytes() && size <= 2*f.fileBytes()
}

func (f *files) removeVoid() error {
	f.mu.Lock()
	void := f.void
	f.void = nil
	f.mu.Unlock()
	return f.remove(void, segmentSuffix)
}

func (f *files) noteLeftover(number uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leftovers = append(f.leftovers, number)
}

// removeLeftovers forgets the leftovers only once they are durably gone. The caller holds f.maintenance.
func (f *files) removeLeftovers() error {
	f.mu.Lock()
	leftovers := f.leftovers
	f.mu.Unlock()
	if len(leftovers) == 0 {
		return nil
	}
	if err := f.remove(leftovers, segmentSuffix); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leftovers = f.leftovers[len(leftovers):]
	return nil
}

// takeAllFree empties the free list, and returns every free file that the directory has.
func (f *files) takeAllFree() (free []uint64, err error) {
	if err := f.list(func(number uint64, suffix string) error {
		if suffix == freeSuffix {
			free = append(free, number)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = nil
	return free, nil
}

func (f *files) remove(numbers []uint64, suffix string) error {
	for _, number := range numbers {
		if err := f.fs.Remove(f.path(number, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.fs.SyncDir(f.dir)
}

func (f *files) close() error {
	f.naming.Lock()
	defer f.naming.Unlock()
	f.mu.Lock()
	f.closed = true
	f.mu.Unlock()
	if spare := f.swapSpare(nil); spare != nil {
		return spare.file.Close()
	}
	return nil
}
