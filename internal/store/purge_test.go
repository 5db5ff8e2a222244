package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

const erasedCard = "card-of-a-customer-who-left"

// erase applies an erasure as a node does.
func (b *busyShard) erase() {
	key, _ := b.codec.Key("card", []string{erasedCard})
	erasure := codec.Erasure{Version: b.codec.Schema().Version, Action: codec.DropEntity, Key: key, Time: b.now}
	b.index++
	entry := replica.Entry{Position: replica.Position{Index: replica.Index(b.index)}, Stamp: b.now, Data: codec.AppendCommand(nil, erasure.Command())}
	(&Applier{Store: b.store}).Run([]*Task{{Machine: b.machine, Entries: []replica.Entry{entry}, Tokens: []any{nil}}})
}

func TestACheckpointAtAnyStepOfAPurgePassesForPurgedOnlyWithoutTheKey(t *testing.T) {
	for _, hasFile := range []bool{false, true} {
		b := newEmptyShardOnDisk(t, 1)
		if hasFile {
			b.mustMerge()
		}
		b.erase()
		isPurged := b.machine.Purge(b.now)
		merge := b.store.NextMerge([]*Machine{b.machine}, b.now, false)
		for done := false; !done; done, _ = merge.Step() {
			b.rounds(1)
			var stream bytes.Buffer
			if err := b.store.Send(b.last, &stream); err != nil || !bytes.Contains(stream.Bytes(), []byte(erasedCard)) || isPurged(b.last) {
				t.Fatalf("with a file: %v; a checkpoint during the purge gave %v, and passes for purged: %v", hasFile, err, isPurged(b.last))
			}
		}
		if isPurged(b.last) || !b.machine.Shrunk() {
			t.Fatalf("with a file: %v; the last checkpoint has the key, but the purge asks for no other", hasFile)
		}
		b.rounds(1)
		if err := b.store.Scrub(); err != nil || !isPurged(b.last) || b.machine.Shrunk() {
			t.Fatalf("with a file: %v; a checkpoint after the purge doesn't end it: %v", hasFile, err)
		}
		for _, path := range b.files.Paths() {
			if bytes.Contains(b.files.Contents(path), []byte(erasedCard)) {
				t.Errorf("%s has the key", path)
			}
		}
	}
}

func TestAPurgeIsDueByItsErasuresTimeAndAtOnceAfterARestart(t *testing.T) {
	b := newShardOnDisk(t, 1)
	purgesAt := func(wallMs int64) bool {
		b.machine.PurgeIfDue(wallMs, time.Hour)
		return b.machine.PurgingSince() != 0
	}
	if purgesAt(b.now) {
		t.Fatal("a shard without an erasure purges")
	}
	b.erase()
	erasedAt := b.now
	b.rounds(1)
	if due := erasedAt + time.Hour.Milliseconds(); purgesAt(due-1) || !purgesAt(due) || b.machine.PurgingSince() != erasedAt {
		t.Fatalf("the purge of %d began at another time, or for %d", erasedAt, b.machine.PurgingSince())
	}
	if b.mustRestartWhole(); !purgesAt(b.now) {
		t.Fatal("the restart has lost the purge")
	}
	b.mustMerge()
	b.rounds(1)
	if b.mustRestartWhole(); purgesAt(b.now) || b.machine.Shrunk() {
		t.Fatal("a restart repeats a purge that has ended")
	}
}
