package wal

import (
	"errors"
	"slices"
)

// Prepare makes sure that a spare segment is ready, so that Sync need not touch
// the directory or grow a file, and so are the reserves. It does what it can on a full disk.
// Call it after every quarter of a segment at least, away from the commit path.
func (l *Log) Prepare() error {
	l.files.maintenance.Lock()
	defer l.files.maintenance.Unlock()
	for _, step := range []func() error{l.files.fillStartupFiles, l.files.prepare, l.files.fillReserves, l.fillSpare} {
		if err := step(); err != nil && !errors.Is(err, ErrFull) {
			return err
		}
	}
	return nil
}

// Trim durably drops the segments that hold only records before the given
// place. The newest synced segment always stays. After an error, call it again.
func (l *Log) Trim(before LSN) error {
	l.files.maintenance.Lock()
	defer l.files.maintenance.Unlock()
	// A segment must not go while an older one's file remains, or the log would have a hole.
	if err := l.files.removeLeftovers(); err != nil {
		return err
	}
	for {
		oldest := l.popBefore(before)
		if oldest == nil {
			return nil
		}
		if err := l.files.retire(oldest); err != nil {
			return err
		}
	}
}

func (l *Log) popBefore(before LSN) *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) < 2 || l.segments[0].end > before {
		return nil
	}
	oldest := l.segments[0]
	l.segments = slices.Delete(l.segments, 0, 1)
	return oldest
}

// Scrub removes every byte of trimmed records from the log's files: it deletes
// the files kept for reuse, and cuts off what reused segments still hold of
// their earlier lives. Syncs are slower until the next segment begins.
func (l *Log) Scrub() error {
	l.files.maintenance.Lock()
	defer l.files.maintenance.Unlock()
	if err := l.removeUnused(); err != nil {
		return err
	}
	// Holding the lock for writing also waits for a segment that Sync is just starting.
	l.writing.Lock()
	l.mu.Lock()
	segments := slices.Clone(l.segments)
	l.mu.Unlock()
	err := l.truncateNewest(segments)
	l.writing.Unlock()
	for i := 0; err == nil && i < len(segments)-1; i++ {
		err = segments[i].truncate(segments[i].offset(segments[i].end))
	}
	return err
}

// removeUnused deletes the spare and the free files. It lists the directory, since an error may have left a free file off the free list.
func (l *Log) removeUnused() error {
	f := l.files
	if spare := f.swapSpare(nil); spare != nil {
		if err := f.retire(spare); err != nil {
			return err
		}
	}
	l.writing.Lock() // or Sync may be turning one of the listed files into a segment
	free, err := f.takeAllFree()
	l.writing.Unlock()
	return errors.Join(err, f.remove(free, freeSuffix), f.removeLeftovers())
}

// truncateNewest truncates the segments that Sync may write to.
func (l *Log) truncateNewest(segments []*segment) error {
	if l.failure != nil || l.repair || len(segments) == 0 {
		return l.failure
	}
	newest := segments[len(segments)-1]
	l.failure = newest.truncate(newest.offset(newest.end))
	if l.failure == nil && len(l.flushing) > 0 && l.flushing[0].opens && l.flushing[0].into != nil {
		l.failure = l.flushing[0].into.truncate(bodyOffset)
	}
	return l.failure
}

func (s *segment) truncate(offset int64) error {
	size, err := s.file.Size()
	if err != nil || size <= offset {
		return err
	}
	if err := s.file.Truncate(offset); err != nil {
		return err
	}
	return s.file.Sync()
}

// Unmap releases the memory through which Open read the segments. Reads take a system call from then on.
func (l *Log) Unmap() (err error) {
	l.mu.Lock()
	segments := slices.Clone(l.segments)
	l.mu.Unlock()
	for _, s := range segments {
		err = errors.Join(err, s.file.Unmap())
	}
	return err
}
