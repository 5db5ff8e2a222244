package store

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"sync"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/wal"
)

// The log can only be trimmed once every copy has a newer checkpoint, and those need room. So the store holds that
// room as a file, the ballast, which only checkpoints draw on, as the log holds its own reserves. Neither can take the
// other's, and a disk that fills can always be cleared of log.

const (
	ballastFile = "ballast"
	// probeFile exists for a moment, to test whether the free blocks can be had.
	probeFile = "probe"
)

// Space is what ManageSpace last found.
type Space struct {
	// Free is what the file system has left.
	Free int64
	// Full says that events should be refused: more of them would soon need the reserves.
	Full bool
	// Exhausted says that what is left must be kept for votes, ticks and checkpoints.
	Exhausted bool
	// OnLastSegment says that the log can begin at most one more.
	OnLastSegment bool
	// LogTail is the most log that should gather before checkpoints trim it.
	LogTail replica.Address

	// commandLimit is the address that commands must not pass. The records that permit a trim have to fit after it.
	commandLimit replica.Address
}

var unmeasured = Space{Free: math.MaxInt64, LogTail: math.MaxUint32, commandLimit: math.MaxUint64}

// Space returns what ManageSpace last found. It never waits.
func (s *Store) Space() *Space {
	if space := s.space.Load(); space != nil {
		return space
	}
	return &unmeasured
}

// Fits reports whether the log can take the entries and still be trimmed. Unlike the flags in Space, it counts what
// has been saved since the last ManageSpace, so no burst can outrun it.
func (s *Store) Fits(entries ...replica.Entry) bool {
	var bytes, largest int
	for i := range entries {
		size := entryOverheadBytes + len(entries[i].Data)
		bytes += size
		largest = max(largest, size)
	}
	// A record that begins a new segment wastes the end of the last, which is less than its own size.
	return s.End()+replica.Address(bytes+largest) <= s.Space().commandLimit
}

// entryOverheadBytes is a generous figure for what a record adds to a command.
const entryOverheadBytes = 32

type ballast struct {
	mu    sync.Mutex
	known bool
	bytes int64
	// refusesFiles says that the last probe failed.
	refusesFiles bool
}

// ManageSpace prepares the log's next files, holds room for checkpoints of these machines, and measures the disk. Call it
// every few seconds.
func (s *Store) ManageSpace(machines []*Machine) error {
	return s.manageSpace(machines, disk.BlockBytes)
}

// KeepSpace is ManageSpace, but tests whether the disk takes a new file only if something suggests that it doesn't. Call one of them
// every second, and after every quarter of a segment.
func (s *Store) KeepSpace(machines []*Machine) error { return s.manageSpace(machines, 0) }

func (s *Store) manageSpace(machines []*Machine, probe int64) error {
	needed := s.checkpointRoomNeeded(machines)
	err := errors.Join(s.deleteUnusedDataIfShort(needed), s.holdBallast(needed), s.log.Prepare())

	s.ballast.mu.Lock()
	defer s.ballast.mu.Unlock()
	free, freeErr := s.config.FS.Free(s.config.Dir)
	if freeErr != nil {
		return errors.Join(err, freeErr)
	}
	segment, ready := s.log.SegmentBytes(), s.log.Ready()
	if ready < wal.WantedReady || s.ballast.refusesFiles || errors.Is(err, disk.ErrFull) {
		probe = segment // a quota may leave a few blocks
	}
	s.ballast.refusesFiles = probe > 0 && free > 2*segment && !s.takesFile(probe)
	if s.ballast.refusesFiles {
		free = 0
	}
	surplus := int64(ready-wal.WantedReady) * segment // of the log's files; negative once it has drawn on its reserves
	afterCheckpoints := min(free, math.MaxInt64/4) + s.ballast.bytes - needed
	// One segment is for the events that are in flight when refusals begin, and one for what they add to checkpoints.
	usable := afterCheckpoints + surplus - 2*segment
	logBytes := int64(s.log.End() - s.log.Start())
	capacity := int64(s.log.Capacity(min(free, afterCheckpoints)))
	space := &Space{
		Free: free, Full: usable < 0, OnLastSegment: ready <= 1,
		commandLimit: replica.Address(max(capacity-segment/4, 0)),
		// Disks that fill together are noticed moments apart, and no copy should fall behind in those moments.
		Exhausted: usable < 0 && (ready <= 1 || surplus < 0 && afterCheckpoints < 0),
		// A follower that is behind may hold three tails of log.
		LogTail: replica.Address(min(max((logBytes+usable)/3, segment), math.MaxUint32)),
	}
	if space.Full {
		space.LogTail = replica.Address(segment)
	}
	s.space.Store(space)
	return err
}

// takesFile reports whether the disk has room for a new file. Without inodes or quota it has none, whatever blocks are free.
func (s *Store) takesFile(bytes int64) bool {
	path := filepath.Join(s.config.Dir, probeFile)
	err := s.config.FS.Allocate(path, bytes)
	_ = s.config.FS.Remove(path) // the next probe reuses what this leaves
	return !errors.Is(err, disk.ErrFull)
}

// checkpointRoomNeeded is the most room that new checkpoints of all the machines could take, one at a time, each after a merge.
func (s *Store) checkpointRoomNeeded(machines []*Machine) int64 {
	var growth, largest int64
	for _, m := range machines {
		bytes := m.Bytes()
		growth, largest = growth+max(bytes-m.saved.Load(), 0), max(largest, bytes+m.files.largest.Load())
		// Ordinarily a checkpoint is only worth replacing for its room if that halves it.
		from := m.savedFrom.Load()
		worthwhile := from / 2
		if s.Space().Full {
			worthwhile = from / 8
		}
		m.shrunk.Store(from-bytes > max(worthwhile, minShrinkBytes))
	}
	return growth + largest
}

// minShrinkBytes keeps small copies from being checkpointed for a gain of a few blocks.
const minShrinkBytes = 256 << 10

// Shrunk reports whether so much has expired since the machine's last checkpoint that a new one should replace it.
// That is also so if the checkpoint keeps many data files that merges have replaced, or any that may hold erased data.
func (m *Machine) Shrunk() bool { return m.shrunk.Load() || m.pinsReplacedFiles() }

func (m *Machine) noteSaved(bytes, from int64) {
	m.saved.Store(bytes)
	m.savedFrom.Store(from)
	m.shrunk.Store(false)
}

// holdBallast keeps the ballast a little above what checkpoints need, and changes it seldom.
func (s *Store) holdBallast(needed int64) error {
	b, segment := &s.ballast, s.log.SegmentBytes()
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := s.findBallast(); err != nil {
		return err
	}
	wanted := needed + segment
	switch {
	case b.bytes > 2*wanted:
		return s.resizeBallast(wanted)
	case b.bytes >= needed+segment/2:
		wanted = b.bytes
	}
	// The log's reserves come first, and a few blocks stay free for the node's map.
	surplus := int64(s.log.Ready()-wal.WantedReady) * segment
	margin := max(-surplus, 0) + segment/4
	// Files that are kept for reuse shouldn't make a small disk look full either.
	free, err := s.freeUp(max(wanted-b.bytes+margin, surplus))
	if err != nil || free <= margin || wanted == b.bytes {
		return err
	}
	return s.resizeBallast(b.bytes + min(wanted-b.bytes, free-margin))
}

// freeUp deletes files that are only kept for reuse until so many bytes are free, and returns how many are.
func (s *Store) freeUp(wanted int64) (free int64, err error) {
	for deleted := true; ; {
		free, err = s.config.FS.Free(s.config.Dir)
		if err != nil || free >= wanted || !deleted {
			return free, err
		}
		deleted, err = s.log.DeleteFreeFile()
		if err == nil && !deleted {
			err = s.deleteUnheldCheckpoints()
		}
		if err != nil {
			return 0, err
		}
	}
}

// MakeRoom gives ballast back to the disk if a checkpoint's next page, or a file of that size, might not fit. It gives
// little at a time, as whatever filled the disk may be waiting for more.
func (s *Store) MakeRoom(page int) error {
	b := &s.ballast
	b.mu.Lock()
	defer b.mu.Unlock()
	// A checkpoint's two files may each have a buffer to write too.
	wanted := int64(page) + s.log.SegmentBytes()/8 + disk.BlockBytes
	free, err := s.config.FS.Free(s.config.Dir)
	if err != nil || free >= wanted || b.bytes == 0 {
		return err
	}
	return s.resizeBallast(max(b.bytes-(wanted-free), 0))
}

// findBallast takes over the ballast of an earlier process.
func (s *Store) findBallast() error {
	if s.ballast.known {
		return nil
	}
	file, err := s.config.FS.Open(filepath.Join(s.config.Dir, ballastFile))
	if err == nil {
		s.ballast.bytes, err = file.Size()
		err = errors.Join(err, file.Close())
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	s.ballast.known = err == nil
	return err
}

func (s *Store) resizeBallast(bytes int64) error {
	err := s.config.FS.Allocate(filepath.Join(s.config.Dir, ballastFile), bytes)
	if err == nil {
		s.ballast.bytes = bytes
	}
	return err
}
