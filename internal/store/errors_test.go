package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/store/wal"
)

func pathsWith(files *disk.Mem, part string) []string {
	return slices.DeleteFunc(files.Paths(), func(path string) bool { return !strings.Contains(path, part) })
}

// Releases up to version 5 left such a segment behind after a failed trim.
func TestASegmentBeforeAHoleIsDamageOnlyIfTheLogStillNeedsWhatIsMissing(t *testing.T) {
	for _, isNeeded := range []bool{false, true} {
		files := disk.NewMem(1)
		s, config := bootstrap(t, files)
		for range 100 {
			s.SaveIncarnation(2, 1)
		}
		floor := s.End()
		s.SaveBallot(0, replica.Ballot{Trust: replica.Trusted})
		s.SaveEntry(0, &replica.Entry{Position: replica.Position{Epoch: 1, Index: 1}, Data: []byte("kept")}, 0)
		if !isNeeded {
			s.SaveFloor(floor)
		}
		_, syncErr := s.Sync()
		oldest := pathsWith(files, ".log")[0]
		contents := files.Contents(oldest)
		trimErr := s.Log().Trim(wal.LSN(floor))
		file, _ := files.Create(oldest)
		_, err := file.Write(contents)
		if err := errors.Join(syncErr, trimErr, err, file.Finish(), s.Close()); err != nil {
			t.Fatal(err)
		}

		s, state, err := Open(config)
		if err != nil || isNeeded != (len(state.Doubts) > 0) {
			t.Fatalf("needed: %v; Open gave %v, with the doubts %q", isNeeded, err, state.Doubts)
		}
		if !isNeeded && (!slices.Equal(entriesOf(t, s, state.Copies[0]), []string{"kept"}) || files.Contents(oldest) != nil) {
			t.Fatal("the entry after the hole is gone, or the segment before it is still there")
		}
	}
}

func TestOneErrorAtAStartCostsNoCopy(t *testing.T) {
	b := newShardOnDisk(t, 1)
	b.rounds(2)
	saved := b.files
	for failAt, failed := 1, true; failed; failAt++ {
		b.files = saved.Clone()
		b.config.FS, b.config.Mark = b.files, new(mark.Mem)
		b.files.FailAt(failAt)
		_, state, _ := Open(b.config)
		failed = b.files.FailAt(0) == 0
		for _, c := range state.Copies {
			c.Machine.Close()
		}
		if state = b.restart(); state.Copies[0].Saved.Ballot.Trust == replica.WentBack || b.machine.Shard.Digest() != b.digest {
			t.Fatalf("after an error in call %d of a start, the copy has gone back", failAt)
		}
	}
}

func TestScrubDeletesTheFilesThatOneErrorHasLeft(t *testing.T) {
	var stream bytes.Buffer
	if from := newShardOnDisk(t, 2); from.store.Send(from.last, &stream) != nil {
		t.Fatal("the peer sent no checkpoint")
	}
	for failAt, failed := 1, true; failed; failAt++ {
		b := newShardOnDisk(t, 1)
		b.files.FailAt(failAt)
		for range 2 {
			_ = b.merge()
			_, _ = b.tryRound()
		}
		if c, m, err := b.store.Receive(0, bytes.NewReader(stream.Bytes()), nil); err == nil {
			m.Close()
			_ = b.store.Remove(c)
		}
		_ = b.store.Scrub()
		failed = b.files.FailAt(0) == 0
		if _, err := b.store.Sync(); err != nil || b.machine.Damage() != nil {
			continue // the node stops, or replaces the copy
		}

		b.mustMerge()
		b.rounds(1)
		err := b.store.Scrub()
		left := slices.DeleteFunc(b.files.Paths(), func(path string) bool { return strings.Contains(path, "/log/") })
		if err != nil || len(left) != 2+len(b.machine.savedIDs.files) {
			t.Fatalf("after an error in call %d, Scrub gave %v, and left more than one checkpoint's files: %v", failAt, err, left)
		}
		b.mustRestartWhole()
	}
}

func TestMergesGoOnOnceADataFileCanBeReadAgain(t *testing.T) {
	b := newShardOnDisk(t, 1)
	b.files.FailReads(true)
	for range 40 {
		if b.merge() == nil || b.machine.Recheck(t.Context().Err) || b.machine.MergesAreBehind() {
			t.Fatal("a file that can't be read passes for good, or commands wait for its merge")
		}
	}
	b.files.FailReads(false)
	if !b.machine.Recheck(t.Context().Err) || !b.machine.MergesAreBehind() {
		t.Fatalf("the machine has no merge to catch up with, or keeps %v", b.machine.Damage())
	}
	if b.mustMerge(); b.machine.MergesAreBehind() {
		t.Fatal("the merge has freed too little")
	}
	b.rounds(1)
	b.mustRestartWhole()
}

// badSector fails every attempt to open one file.
type badSector struct {
	*disk.Mem
	path string
}

func (b *badSector) OpenDirect(path string) (disk.DirectFile, error) {
	if path == b.path {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EIO}
	}
	return b.Mem.OpenDirect(path)
}

func TestANodeStartsBesideAnUnreadableDataFileAndKeepsIt(t *testing.T) {
	b := newShardOnDisk(t, 1)
	b.rounds(2)
	files := &badSector{b.files.Clone(), dataRef(0, b.machine.Files()[0].ID).Path(b.store.dataDir())}
	b.config.FS, b.config.Mark = files, new(mark.Mem)
	s, state, err := Open(b.config)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range state.Copies {
		defer c.Machine.Close()
	}
	m := state.Copies[0].Machine
	if _, _, err := m.Digest(); !errors.Is(err, syscall.EIO) || state.Copies[0].Saved.Ballot.Trust == replica.WentBack {
		t.Fatalf("the copy's digest gave %v, and the doubts are %q", err, state.Doubts)
	}
	m.Sweep()
	if err := s.Scrub(); err != nil || m.Recheck(t.Context().Err) || !m.AwaitsFiles() {
		t.Fatalf("Scrub gave %v, or the file passes for good", err)
	}
	files.path = ""
	if !m.Recheck(t.Context().Err) || m.AwaitsFiles() || m.Shard.Digest() != b.digest {
		t.Fatalf("the file can be read again, and the copy isn't whole: %v", m.Damage())
	}
}
