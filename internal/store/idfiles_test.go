package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// busyShard takes a thousand events and a checkpoint in each round of two minutes.
type busyShard struct {
	t       *testing.T
	files   *disk.Mem
	config  Config
	store   *Store
	machine *Machine
	codec   *codec.Codec
	now     int64
	index   uint64
	last    Checkpoint
	digest  uint64 // at the last checkpoint
}

func newBusyShard(t *testing.T, seed uint64) *busyShard {
	parsed, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	b := newShardWith(t, seed, parsed)
	b.apply(codec.SetSchema(parsed))
	return b
}

func newShardWith(t *testing.T, seed uint64, parsed *schema.Schema) *busyShard {
	b := &busyShard{t: t, files: disk.NewMem(seed), now: 1_700_000_000_000}
	b.store, b.config = bootstrap(t, b.files)
	b.config.MinIDFileBytes, b.store.config.MinIDFileBytes = 1, 1
	b.machine, b.codec = b.store.NewMachine(0), codec.New(parsed, b.config.Map.Secret, 1)
	t.Cleanup(func() { b.machine.Close() })
	return b
}

func (b *busyShard) apply(command []byte) {
	b.index++
	new(engine.Applier).Apply([]engine.Job{{Shard: b.machine.Shard, Index: b.index, Stamp: b.now, Data: codec.AppendCommand(nil, command)}})
}

func (b *busyShard) snapshot() (*Snapshot, error) {
	b.now += 2 * time.Minute.Milliseconds()
	var batch codec.Builder
	batch.ResetLive(b.codec)
	for i := range 1000 {
		e := api.Event{ID: fmt.Sprint(b.now, i), Time: time.UnixMilli(b.now), Fields: []api.Field{api.String("device_id", "d")}}
		updates, _, _, _ := b.codec.NewEncoder().Append(nil, nil, &e)
		batch.Add(updates[0].Data)
	}
	b.apply(batch.AppendTo(nil))
	snapshot := b.store.NewSnapshot(0, b.machine, replica.Base{})
	snapshot.take(b.machine)
	for {
		if done, err := snapshot.Step(); done {
			return snapshot, err
		}
	}
}

func (b *busyShard) tryRound() (written int64, err error) {
	snapshot, err := b.snapshot()
	if err != nil {
		return 0, err
	}
	b.store.SaveCheckpoint(snapshot.Checkpoint, false)
	if _, err := b.store.Sync(); err != nil {
		return 0, err
	}
	old := b.last
	b.last, b.digest = snapshot.Checkpoint, b.machine.Shard.Digest()
	return snapshot.Written, b.store.Remove(old)
}

func (b *busyShard) rounds(n int) (written int64) {
	b.t.Helper()
	for range n {
		var err error
		written, err = b.tryRound()
		if err != nil {
			b.t.Fatal(err)
		}
	}
	return written
}

func (b *busyShard) crashAt(change int) {
	b.store.config.Mark = mark.UnlessCrashed{Mark: b.store.config.Mark, Crashed: b.files.Crashed}
	b.files.CrashAt(change)
}

func (b *busyShard) restart() State {
	b.t.Helper()
	b.machine.Close()
	b.files.PowerCut()
	s, state, err := Open(b.config)
	if err != nil {
		b.t.Fatal(err)
	}
	b.store, b.machine, b.last = s, state.Copies[0].Machine, state.Copies[0].Checkpoint
	return state
}

func (b *busyShard) mustRestartWhole() {
	b.t.Helper()
	if state := b.restart(); len(state.Doubts) > 0 || b.machine.Shard.Digest() != b.digest {
		b.t.Fatalf("the shard came back changed: %v", state.Doubts)
	}
}

func (b *busyShard) idFiles() []checkpoint.Ref {
	files, _ := checkpoint.List(b.files, b.store.idDir())
	return files
}

func TestEachIDIsWrittenOnceAndItsFileGoesWhenItExpires(t *testing.T) {
	b := newBusyShard(t, 1)
	first := b.rounds(1)
	for range 3 {
		if written := b.rounds(4); written > first*11/10 {
			t.Errorf("the first checkpoint wrote %d bytes, and a later one %d", first, written)
		}
		b.mustRestartWhole()
	}
	if files := b.idFiles(); len(files) != 6 {
		t.Errorf("IDs of 6 rounds are remembered, in %d files", len(files))
	}

	var stream bytes.Buffer
	if err := b.store.Send(b.last, &stream); err != nil {
		t.Fatal(err)
	}
	other, _ := bootstrap(t, disk.NewMem(2))
	_, received, err := other.Receive(0, &stream, nil)
	if err != nil || received.Shard.Digest() != b.digest {
		t.Fatalf("a peer got another shard: %v", err)
	}
	received.Close()
}

func TestIDsOfADiscardedCheckpointAreWrittenAgain(t *testing.T) {
	b := newBusyShard(t, 1)
	b.rounds(2)
	snapshot, err := b.snapshot()
	err = errors.Join(err, b.store.Remove(snapshot.Checkpoint))
	if err != nil {
		t.Fatal(err)
	}
	b.rounds(1)
	b.mustRestartWhole()
}

func TestIDsFromBeforeARestoreAreNotTakenForItsOwn(t *testing.T) {
	backup := newBusyShard(t, 2)
	backup.now += 7
	backup.rounds(3)
	sn := backup.machine.Shard.Snapshot()
	page, _ := sn.Next(nil)
	sn.Close()

	b := newBusyShard(t, 1)
	b.rounds(3)
	for _, command := range [][]byte{codec.RestoreBegin(), codec.RestorePage(0, page), codec.RestoreEnd()} {
		b.apply(command)
	}
	b.rounds(1)
	if b.machine.Shard.Stats().IDs != 4000 {
		t.Fatal("the restore failed")
	}
	b.mustRestartWhole()
}

func TestADamagedFileOfIDsIsNoticedAndReplaced(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBusyShard(t, 1)
		b.rounds(3)
		b.files.FlipBit(filepath.Join(b.store.idDir(), fmt.Sprintf("%08x-%016x.pages", 0, b.idFiles()[1].Serial)), 8*1000)
		if restarts {
			if state := b.restart(); state.Copies[0].Saved.Ballot.Trust != replica.WentBack {
				t.Error("a copy that lost IDs is trusted")
			}
			continue
		}
		if err := b.store.Send(b.last, new(bytes.Buffer)); !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("sending it gave %v", err)
		}
		b.rounds(1)
		b.mustRestartWhole()
	}
}

func TestAPowerCutAtAnyStepLeavesOneWholeCheckpoint(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for crashAt, done := 1, false; !done; crashAt++ {
		b := newBusyShard(t, uint64(crashAt))
		b.rounds(7)
		before := b.digest
		b.crashAt(crashAt)
		_, err := b.tryRound()
		after := b.machine.Shard.Digest()
		state := b.restart()
		if got := b.machine.Shard.Digest(); len(state.Doubts) > 0 || got != after && (got != before || b.digest == after) || len(b.idFiles()) != 6 {
			t.Fatalf("a cut at step %d left %d files of IDs, and another state: %v", crashAt, len(b.idFiles()), state.Doubts)
		}
		done = err == nil
	}
}
