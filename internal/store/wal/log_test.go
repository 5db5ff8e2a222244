package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/store/disk"
)

func TestNewLogIsEmptyAndKeepsItsID(t *testing.T) {
	f := newFixture(t, 1)
	id := f.log.ID()
	if !f.recovery.Empty || id == [16]byte{} {
		t.Fatalf("recovered %+v with ID %x; want an empty log with a random ID", f.recovery, id)
	}
	f.fill(5)
	f.must(f.log.Close())
	if _, err := f.log.Sync(); !errors.Is(err, ErrClosed) {
		t.Fatalf("Sync after Close = %v", err)
	}
	f.expectWhole(f.open())
	if f.recovery.Empty || f.recovery.ID != id || f.log.ID() != id {
		t.Fatalf("recovered %+v, want ID %x", f.recovery, id)
	}
}

// Equal records in a reused file line up exactly with those of its earlier life.
func TestOldRecordsInAReusedFileStayDead(t *testing.T) {
	f := newFixture(t, 1)
	write := func(records int) {
		f.must(f.log.Prepare())
		f.log.Rotate()
		for range records {
			data := bytes.Repeat([]byte{7}, 50)
			f.appended = append(f.appended, record{f.log.Append(data), data})
		}
		f.must(f.sync())
	}
	write(9)
	write(9)
	first := f.fs.Contents(f.paths(segmentSuffix)[0])
	f.trimmed = f.synced
	f.must(f.log.Trim(f.trimmed))
	if free := f.paths(freeSuffix); len(free) != 1 {
		t.Fatalf("free files: %v, want one", free)
	}
	write(2)
	if free := f.paths(freeSuffix); len(free) != 0 {
		t.Fatalf("%v was not reused", free)
	}
	// As if a torn write had not got as far as its padding.
	newest := f.log.segments[len(f.log.segments)-1]
	end := newest.offset(newest.end)
	_, err := newest.file.WriteAt(first[end:], end)
	f.must(err)
	f.fs.Restart()
	synced := f.synced
	f.expectWhole(f.open())
	if f.recovery.End != synced {
		t.Fatalf("the log ends at %d, want %d", f.recovery.End, synced)
	}
}

func TestPreparedSegmentKeepsSyncToOneWriteAndOneFsync(t *testing.T) {
	f := newFixture(t, 1)
	for range 20 {
		f.must(f.log.Prepare())
		f.log.Rotate()
		f.append(300)
		f.fs.CrashAt(3)
		f.must(f.sync())
		f.fs.CrashAt(0)
	}
}

func TestTrimAndScrubLeaveNoOldBytes(t *testing.T) {
	secret := []byte("a customer who asked to be erased")
	fs := disk.NewMem(1)
	log, _, err := Open(fs, testDir, Options{SegmentBytes: 20000}, nil)
	f := &fixture{t: t, fs: fs, log: log}
	f.must(err)
	for range 30 {
		f.must(log.Prepare())
		log.Append(bytes.Repeat(secret, 200))
		f.must(f.sync())
	}
	first := log.Start() + openingBytes
	for range 4 {
		log.Rotate()
		f.must(log.Prepare())
		log.Append([]byte("later"))
		f.must(f.sync())
		if f.trimmed == 0 {
			f.trimmed = f.synced
			f.must(log.Trim(f.trimmed))
		}
	}
	if _, err := log.Read(first, nil); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("Read = %v, want ErrTrimmed", err)
	}
	holders := func() (count int) {
		for _, path := range fs.Paths() {
			count += min(1, bytes.Count(fs.Contents(path), secret))
		}
		return count
	}
	if holders() < 4 {
		t.Fatal("the test must leave old bytes in free files and in live segments")
	}
	f.must(log.Prepare())
	f.must(log.Scrub())
	fs.PowerCut()
	if n := holders(); n > 0 {
		t.Fatalf("%d files still hold trimmed bytes", n)
	}
}

func TestConcurrentUseOnRealFiles(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const records = 3000
	dir, options := t.TempDir(), Options{SegmentBytes: 64 << 10}
	log, _, err := Open(disk.OS, dir, options, nil)
	if err != nil {
		t.Fatal(err)
	}
	content := func(i uint64) []byte { return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, i), 1+int(i%300)) }
	var places [records]atomic.Uint64
	var durable atomic.Uint64
	var done atomic.Bool
	var workers sync.WaitGroup
	repeat := func(work func() error) {
		workers.Go(func() {
			for !done.Load() {
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func() error { _, err := log.Sync(); return err })
	repeat(func() error {
		return errors.Join(log.Prepare(), log.Trim(LSN(places[durable.Load()/2].Load())))
	})
	repeat(func() error {
		i := durable.Load() / 2
		if i == 0 {
			return nil
		}
		data, err := log.Read(LSN(places[i-1].Load()), nil)
		if errors.Is(err, ErrTrimmed) {
			return nil
		} else if err == nil && !bytes.Equal(data, content(i-1)) {
			return errors.New("Read returned other bytes")
		}
		return err
	})
	for i := range uint64(records) {
		places[i].Store(uint64(log.Append(content(i))))
		if i%50 == 0 {
			if _, err := log.Sync(); err != nil {
				t.Error(err)
			}
			durable.Store(i)
		}
	}
	done.Store(true)
	workers.Wait()
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	var found []uint64
	log, _, err = Open(disk.OS, dir, options, func(_ LSN, data []byte) error {
		found = append(found, binary.LittleEndian.Uint64(data))
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	if len(found) < records/2 || found[0]+uint64(len(found)) != records {
		t.Fatalf("recovered %d records from number %d, want at least the later half of %d", len(found), found[0], records)
	}
}
