package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/store/disk"
)

// shortSegments are the ways in which the segment that takes appends can lack its blocks when the disk fills.
var shortSegments = map[string]func(f *fixture){
	"scrubbed": func(f *fixture) {
		f.fill(2)
		f.must(f.log.Scrub())
		f.must(f.log.Prepare())
		f.fs.KeepFull()
	},
	"a startup file": func(f *fixture) {
		f.fill(2)
		f.fs.KeepFull()
		f.fs.Restart()
		f.expectWhole(f.open())
		f.fill(2)
	},
}

// newRoomyFixture has its reserves, and segments that are larger than startup files.
func newRoomyFixture(t *testing.T, seed uint64) *fixture {
	f := newFixture(t, seed)
	f.segmentBytes = startupFileBytes + 64<<10
	f.open()
	f.must(f.log.Prepare())
	return f
}

func TestTheLogReachesItsCapacityWithoutFreedBlocks(t *testing.T) {
	const recordBytes = 3000
	for name, shorten := range shortSegments {
		t.Run(name, func(t *testing.T) {
			f := newRoomyFixture(t, 1)
			shorten(f)
			capacity := f.log.Capacity(0)
			if room := int64(capacity - f.log.End()); room < (reserveFiles-1)*f.segmentBytes {
				t.Fatalf("the capacity leaves %d bytes, with %d reserves of %d", room, reserveFiles, f.segmentBytes)
			}
			// Each segment may waste the room of a record.
			for f.log.End()+(WantedReady+1)*recordBytes < capacity {
				f.append(recordBytes)
				f.must(f.sync())
			}
			f.expectReadable(f.appended)
			f.fs.PowerCut()
			f.expectWhole(f.open())
		})
	}
}

func TestCrashAtEveryStepOfAMove(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, shorten := range shortSegments {
		for crashAt, crashed := 1, true; crashed && !t.Failed(); crashAt++ {
			crashed = false
			t.Run(fmt.Sprintf("%s/crash=%d", name, crashAt), func(t *testing.T) {
				for seed := range uint64(4) {
					f := newRoomyFixture(t, seed)
					shorten(f)
					f.append(startupFileBytes)
					f.fs.CrashAt(crashAt)
					if err := f.sync(); !errors.Is(err, disk.ErrCrashed) {
						f.must(err)
					}
					crashed = f.fs.Crashed()
					f.fs.PowerCut()
					for _, path := range f.paths(reserveSuffix) {
						if slices.ContainsFunc(f.appended, func(r record) bool { return bytes.Contains(f.fs.Contents(path), r.data) }) {
							t.Fatalf("%s holds records, which no scrub would remove", path)
						}
					}
					f.expectWhole(f.open())
				}
			})
		}
	}
}

// beforeRead is a file that lets something happen between a reader's choice of it and the read.
type beforeRead struct {
	disk.File
	do func()
}

func (b *beforeRead) ReadAt(dst []byte, offset int64) (int, error) {
	do := b.do
	b.do = func() {}
	do()
	return b.File.ReadAt(dst, offset)
}

func TestAReadFollowsASegmentThatMoves(t *testing.T) {
	f := newRoomyFixture(t, 1)
	shortSegments["scrubbed"](f)
	old := f.log.newest()
	old.file = &beforeRead{old.file, func() {
		f.append(disk.BlockBytes)
		f.must(f.sync())
	}}
	f.expectReadable(f.appended[:1])
	if f.log.newest() == old {
		t.Fatal("the segment didn't move")
	}
}
