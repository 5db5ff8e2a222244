package wal

import (
	"sync"

	"github.com/latelydb/lately/internal/store/disk"
)

// A write to a block that was never written costs the file system a commit of its own, so a new spare is filled with zeros. That is done in
// step with the log. The logs of a cluster grow alike, and would otherwise all write a whole segment of zeros at one moment.

// fillStepBytes bounds how long a sync waits behind zeros.
const fillStepBytes = 512 << 10

var zeroBlocks = sync.OnceValue(func() []byte { return disk.NewBlocks(fillStepBytes) })

func (f *files) fillableBytes() int64 { return f.segmentBytes &^ (disk.BlockBytes - 1) }

// fillSpare ends its work once two thirds of the present segment are used. A log whose writes skip the page cache syncs seldom, and
// may share its disk with many others, so there the zeros would cost more than the commits that they save.
func (l *Log) fillSpare() (err error) {
	if l.writer.skipsCache.Load() {
		return nil
	}
	l.mu.Lock()
	due := (l.files.segmentBytes - l.room) * 3 / 2
	l.mu.Unlock()
	for wrote := true; wrote && err == nil; {
		wrote, err = l.files.fillStep(due)
	}
	return err
}

// fillStep writes the spare's next zeros, if it has fewer than are due.
func (f *files) fillStep(due int64) (wrote bool, err error) {
	f.naming.Lock()
	defer f.naming.Unlock()
	f.mu.Lock()
	spare, closed := f.spare, f.closed
	f.mu.Unlock()
	if spare == nil || closed || spare.unfilled <= max(f.fillableBytes()-due, 0) {
		return false, nil
	}
	blocks := zeroBlocks()[:min(spare.unfilled, fillStepBytes)]
	if err := spare.file.WriteBlocks(blocks, bodyOffset+f.fillableBytes()-spare.unfilled); err != nil {
		return false, err
	}
	spare.unfilled -= int64(len(blocks))
	return true, spare.file.Sync()
}
