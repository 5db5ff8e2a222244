package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnEntryThatPanicsTwiceIsRefusedUntilAnotherBuildRuns(t *testing.T) {
	const fatal = 3
	s, config := bootstrap(t, disk.NewMem(1))
	var notes []Crash
	config.OnCrash = func(c Crash, err error) {
		if notes = append(notes, c); err != nil {
			t.Error(err)
		}
	}
	// run starts a process, which applies five entries to the shard, and one to another machine.
	run := func(build string) (shard, other *Task, hasCrashed bool) {
		t.Helper()
		config.Build = build
		err := s.Close()
		if err == nil {
			s, _, err = Open(config)
		}
		if err != nil {
			t.Fatal(err)
		}
		shard, other = &Task{Machine: s.NewMachine(0)}, &Task{Group: 1, Machine: s.NewMachine(0)}
		for i := range replica.Index(5) {
			shard.Entries, shard.Tokens = append(shard.Entries, replica.Entry{Position: replica.Position{Epoch: 2, Index: i + 1}, Stamp: 1}), append(shard.Tokens, i)
		}
		other.Entries, other.Tokens = shard.Entries[:1], []any{nil}
		applier := Applier{Store: s, Done: func(_ any, at replica.Position, _ []byte, _ codec.KnownClaims) {
			if at.Index == fatal && build == "faulty" {
				panic("a bug")
			}
		}}
		defer func() { hasCrashed = recover() != nil }()
		applier.Run([]*Task{shard, other})
		return shard, other, false
	}
	for _, want := range []Crash{{First: 1, Last: 5}, {First: fatal, Last: fatal, Epoch: 2}} {
		notes = nil
		if _, _, hasCrashed := run("faulty"); !hasCrashed || !slices.Contains(notes, want) {
			t.Fatalf("the process has crashed: %t, and noted %+v, want %+v", hasCrashed, notes, want)
		}
	}
	shard, other, hasCrashed := run("faulty")
	if hasCrashed || !errors.Is(shard.Err, ErrEntryPanics) || s.RefusedEntry(shard) != fatal || other.Err != nil || other.Machine.Shard.Index() != 1 {
		t.Fatalf("the third process has crashed: %t; its tasks ended with %v and %v", hasCrashed, shard.Err, other.Err)
	}
	if shard, _, hasCrashed = run("fixed"); hasCrashed || shard.Err != nil || shard.Machine.Shard.Index() != 5 {
		t.Errorf("another build has crashed: %t, or ended with %v", hasCrashed, shard.Err)
	}
}
