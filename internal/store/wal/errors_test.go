package wal

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestOneErrorInMaintenanceLeavesAWholeLogAndNoTrimmedRecord(t *testing.T) {
	for _, restartsAtOnce := range []bool{false, true} {
		for failAt, failed := 1, true; failed; failAt++ {
			f := newFixture(t, 1)
			f.fill(12)
			old := slices.Clone(f.appended)
			f.fill(6)
			f.trimmed = f.synced
			f.fs.FailAt(failAt)
			_ = errors.Join(f.log.Trim(f.trimmed), f.log.Prepare(), f.log.Scrub()) // one of them meets the error
			failed = f.fs.FailAt(0) == 0
			if f.sync() != nil { // an error on the segment that is being written stops the node
				f.fs.Restart()
				f.expectWhole(f.open())
			}

			f.fill(6)
			f.trimmed = f.synced
			f.must(f.log.Trim(f.trimmed))
			if restartsAtOnce {
				f.fs.PowerCut()
				f.expectWhole(f.open())
				continue
			}
			f.must(f.log.Scrub())
			for _, path := range f.fs.Paths() {
				for _, r := range old {
					if bytes.Contains(f.fs.Contents(path), r.data) {
						t.Fatalf("after an error in call %d, %s keeps the trimmed record at %d", failAt, path, r.at)
					}
				}
			}
		}
	}
}
