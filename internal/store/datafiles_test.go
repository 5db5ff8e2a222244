package store

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/store/checkpoint"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const diskSchema = `
fields: {device_id: string, card_id: string}
entities:
  device: {key: device_id, objects: {events: {counter: {}, keep: 1h, bucket: 1m}}}
  card: {key: card_id, objects: {events: {counter: {}, keep: 30d, bucket: 1h, store: disk}}}
`

func newEmptyShardOnDisk(t *testing.T, seed uint64) *busyShard {
	parsed, err := schema.Parse([]byte(diskSchema))
	if err != nil {
		t.Fatal(err)
	}
	b := newShardWith(t, seed, parsed)
	b.apply(codec.SetRules(codec.NewestRules))
	b.apply(codec.SetSchema(parsed))
	return b
}

func newShardOnDisk(t *testing.T, seed uint64) *busyShard {
	b := newEmptyShardOnDisk(t, seed)
	b.mustMerge()
	b.rounds(1)
	return b
}

// merge gives each of 300 cards an event, and merges those.
func (b *busyShard) merge() error {
	b.now++
	var batch codec.Builder
	batch.ResetLive(b.codec)
	for i := range 300 {
		e := api.Event{ID: fmt.Sprint(b.now), Time: time.UnixMilli(b.now), Fields: []api.Field{api.String("card_id", fmt.Sprint(i))}}
		updates, _, _, _ := b.codec.NewEncoder().Append(nil, nil, &e)
		batch.Add(updates[0].Data)
	}
	b.apply(batch.AppendTo(nil))
	merge := b.store.NextMerge([]*Machine{b.machine}, b.now, true)
	if merge == nil {
		return fmt.Errorf("no merge is due: %w", b.machine.Damage())
	}
	for {
		if done, err := merge.Step(); done {
			return err
		}
	}
}

func (b *busyShard) mustMerge() {
	b.t.Helper()
	if err := b.merge(); err != nil {
		b.t.Fatal(err)
	}
}

func (b *busyShard) dataFiles() []checkpoint.Ref {
	files, _ := checkpoint.List(b.files, b.store.dataDir())
	return files
}

func TestAPowerCutAtAnyStepOfAMergeLeavesOneWholeState(t *testing.T) {
	for crashAt, done := 1, false; !done; crashAt++ {
		b := newShardOnDisk(t, uint64(crashAt))
		before := b.digest
		b.mustMerge()
		b.crashAt(crashAt)
		err := b.merge() // it would overwrite the checkpoint's file, if that had been released
		if err == nil {
			_, err = b.tryRound()
		}
		twin := newShardOnDisk(t, 0)
		twin.mustMerge()
		twin.mustMerge()
		twin.rounds(1)
		state := b.restart()
		if got := b.machine.Shard.Digest(); len(state.Doubts) > 0 || got != twin.digest && (got != before || err == nil) || len(b.dataFiles()) != 1 {
			t.Fatalf("a cut at step %d left %d data files, and another state: %v", crashAt, len(b.dataFiles()), state.Doubts)
		}
		done = err == nil
	}
}

func TestAReadOutlivesTheMergesThatReplaceItsFile(t *testing.T) {
	b := newShardOnDisk(t, 1)
	first := b.dataFiles()[0]
	want := b.files.Contents(first.Path(b.store.dataDir()))[:512]
	var fetch PageFetch
	pages := []engine.Page{{File: first.Serial, Size: len(want)}}
	if !fetch.Prepare(b.machine, pages, nil) {
		t.Fatal("the file is not open")
	}
	for range 3 {
		b.mustMerge()
		b.rounds(1)
	}
	fetch.Reads[0].Run()
	if err := fetch.Finish(); err != nil || !bytes.Equal(pages[0].Data, want) {
		t.Fatalf("the read gave other bytes, or %v", err)
	}
	fetch.Release()
	if err := b.store.Scrub(); err != nil || len(b.dataFiles()) != 1 {
		t.Fatalf("%d data files are left: %v", len(b.dataFiles()), err)
	}
}

func TestAMergeOnAFullDiskLosesNothing(t *testing.T) {
	b := newShardOnDisk(t, 1)
	b.files.SetFree(1000)
	if err := b.merge(); !errors.Is(err, disk.ErrFull) || b.machine.Damage() != nil {
		t.Fatalf("the merge gave %v, and left %v", err, b.machine.Damage())
	}
	b.files.SetFree(-1)
	b.mustMerge()
	b.rounds(1)
	b.mustRestartWhole()

	twin := newShardOnDisk(t, 1)
	twin.mustMerge()
	twin.mustMerge()
	if twin.rounds(1); twin.digest != b.digest {
		t.Fatal("the shard differs from one that had room")
	}
}

func TestATransferBringsTheDataFilesWholeOrNotAtAll(t *testing.T) {
	from, to := newShardOnDisk(t, 1), newShardOnDisk(t, 2)
	from.mustMerge()
	from.rounds(1)
	var stream bytes.Buffer
	if err := from.store.Send(from.last, &stream); err != nil {
		t.Fatal(err)
	}
	var withoutFile bytes.Buffer
	_ = from.store.SendSome(from.last, &withoutFile, func(uint64) bool { return false })
	for _, length := range []int{withoutFile.Len(), withoutFile.Len() + 1000, stream.Len() - 1} {
		if _, _, err := to.store.Receive(0, bytes.NewReader(stream.Bytes()[:length]), nil); !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("%d of %d bytes gave %v", length, stream.Len(), err)
		}
	}
	// The second transfer brings a file that the store has already.
	for range 2 {
		c, m, err := to.store.Receive(0, bytes.NewReader(stream.Bytes()), nil)
		if err != nil {
			t.Fatal(err)
		}
		to.store.SaveCheckpoint(c, true)
		_, err = to.store.Sync()
		to.machine.Close()
		if err = errors.Join(err, to.store.Remove(to.last), to.store.Scrub()); err != nil || len(to.dataFiles()) != 1 {
			t.Fatalf("%d data files are left: %v", len(to.dataFiles()), err)
		}
		to.machine, to.last, to.digest = m, c, from.digest
	}
	to.mustRestartWhole()
}

// withoutDescriptors is the file system of a process that has too many open files.
type withoutDescriptors struct{ disk.FS }

func (withoutDescriptors) OpenDirect(string) (disk.DirectFile, error) { return nil, syscall.EMFILE }

func TestALackOfDescriptorsIsNoDamage(t *testing.T) {
	b := newShardOnDisk(t, 1)
	b.store.config.FS = withoutDescriptors{b.files}
	if b.machine.Verify(t.Context().Err); b.machine.Damage() != nil {
		t.Fatal(b.machine.Damage())
	}
}

func TestAMissingDataFileMakesTheCopySuspect(t *testing.T) {
	b := newShardOnDisk(t, 1)
	dir := b.store.dataDir()
	if err := errors.Join(b.files.Remove(b.dataFiles()[0].Path(dir)), b.files.SyncDir(dir)); err != nil {
		t.Fatal(err)
	}
	if state := b.restart(); len(state.Doubts) == 0 || state.Copies[0].Saved.Ballot.Trust != replica.WentBack {
		t.Fatalf("the copy is %v", state.Copies[0].Saved.Ballot.Trust)
	}
}
