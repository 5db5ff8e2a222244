package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/store/wal"
)

// Most of this package is tested through package sim.

var testPool = engine.NewPool()

func bootstrap(t testing.TB, files disk.FS) (*Store, Config) {
	config := Config{
		FS: files, Dir: "/data", Mark: &mark.Mem{}, Pool: testPool, Self: 1, Bootstrap: true, SegmentBytes: 200,
		Map: &shardmap.Map{Shards: []shardmap.Shard{{Want: []shardmap.NodeID{1, 2, 3}}}},
	}
	s, _, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	config.Bootstrap = false
	return s, config
}

// quietEnv lets a copy be built in order to look at its log.
type quietEnv struct{ replica.Env }

func (quietEnv) Now() replica.Instant { return 1 }
func (quietEnv) Random() uint64       { return 1 }

func entriesOf(t *testing.T, s *Store, c Copy) (data []string) {
	c.Saved.Commit = 1 << 30
	entries := replica.New(quietEnv{}, 1, 0, shardmap.Shard{}, c.Saved).Committed(nil, 1<<30)
	if _, err := s.Fill(0, entries, nil); err != nil {
		t.Fatal(err)
	}
	for _, e := range entries {
		data = append(data, string(e.Data))
	}
	return data
}

func TestCrashWhileEntriesAreSavedAgainLosesNone(t *testing.T) {
	for crashAt, done := 1, false; !done; crashAt++ {
		files := disk.NewMem(uint64(crashAt))
		s, config := bootstrap(t, files)
		var entries []replica.Entry
		var want []string
		for i := range replica.Index(8) {
			e := replica.Entry{Position: replica.Position{Epoch: 1, Index: i + 1}, Data: fmt.Appendf(nil, "%60d", i)}
			e.At = s.SaveEntry(0, &e, 0)
			entries, want = append(entries, e), append(want, string(e.Data))
		}
		_, first := s.Sync()
		addresses, second := s.SaveAgain(0, entries)
		if err := errors.Join(first, second); err != nil {
			t.Fatal(err)
		}
		files.CrashAt(crashAt)
		_, err := s.Sync()
		done = err == nil && s.Log().Trim(wal.LSN(addresses[0])) == nil
		if err == nil {
			config.Mark = &mark.Mem{}
		}
		files.PowerCut()

		s, state, err := Open(config)
		if err != nil {
			t.Fatal(err)
		}
		if got := entriesOf(t, s, state.Copies[0]); !slices.Equal(got, want) {
			t.Fatalf("a crash at step %d left %d of %d entries", crashAt, len(got), len(want))
		}
	}
}

func TestTrimmedEntryIsAnErrorUnlessItsMachineIsRetired(t *testing.T) {
	s, _ := bootstrap(t, disk.NewMem(1))
	var entries []replica.Entry
	for i := range replica.Index(8) {
		e := replica.Entry{Position: replica.Position{Epoch: 1, Index: i + 1}, Data: make([]byte, 60)}
		entries = append(entries, replica.Entry{Position: e.Position, At: s.SaveEntry(0, &e, 0), Evicted: true})
	}
	synced, err := s.Sync()
	if err := errors.Join(err, s.Log().Trim(wal.LSN(synced))); err != nil {
		t.Fatal(err)
	}
	task := &Task{Machine: s.NewMachine(0), Entries: entries}
	defer task.Machine.Close()
	for _, want := range []error{wal.ErrTrimmed, ErrRetired} {
		(&Applier{Store: s}).Run([]*Task{task})
		if !errors.Is(task.Err, want) {
			t.Fatalf("got %v, want %v", task.Err, want)
		}
		task.Machine.Retire()
	}
}

func TestNewClusterRefusesAUsedDirectory(t *testing.T) {
	_, config := bootstrap(t, disk.NewMem(1))
	config.Bootstrap = true
	if _, _, err := Open(config); err == nil {
		t.Fatal("a second cluster was started on the first one's log")
	}
}

// FuzzRecords puts any bytes in the log, under right checksums. Open must refuse
// them or cope, and what it has once taken it must take again.
func FuzzRecords(f *testing.F) {
	f.Add([]byte{byte(entryRecord), 0, 1, 1, 1, 9, 0, 'x'}, []byte{byte(ballotRecord), 0, 1, 2, 2}, []byte{byte(floorRecord), 1})
	f.Add([]byte{byte(movingRecord), 0, 1, 5, 5, 9, 1, 4}, []byte{byte(movedRecord), 0, 3}, []byte{byte(dropRecord), 7})
	f.Add([]byte{byte(checkpointRecord), 0, 3, 1, 1, 1, 1, 0, 0, 0}, []byte{byte(doubtRecord), 1, 1}, []byte{byte(incarnationRecord), 2, 2})
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		s, config := bootstrap(t, disk.NewMem(1))
		for _, record := range [][]byte{a, b, c} {
			s.Log().Append(record)
		}
		for round := range 2 {
			if err := s.Close(); err != nil {
				t.Fatal(err)
			}
			var state State
			var err error
			s, state, err = Open(config)
			if err != nil && round > 0 {
				t.Fatalf("the second Open failed: %v", err)
			} else if err != nil {
				return
			}
			for _, c := range state.Copies {
				c.Machine.Close()
			}
		}
	})
}

func TestAStopsRecordCountsOnlyForTheNextStart(t *testing.T) {
	s, config := bootstrap(t, disk.NewMem(1))
	s.SaveStop([]byte("kept"))
	for _, want := range []string{"kept", ""} {
		if _, err := s.Sync(); err != nil {
			t.Fatal(err)
		}
		config.FS.(*disk.Mem).PowerCut()
		next, state, err := Open(config)
		if s = next; err != nil || string(state.KeptAtStop) != want {
			t.Fatalf("a start found %q, want %q: %v", state.KeptAtStop, want, err)
		}
	}
}
