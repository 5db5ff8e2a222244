package replicaset

import (
	"bytes"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/wire/codec"
)

// maxFailedBytes bounds one copy's failedUpdates.
const maxFailedBytes = 1 << 20

// failedUpdates are the live updates of the entries that a copy has admitted, and that have failed since its shard was last settled.
// Any of them may have been pending. Senders that live bring theirs again, and the copy has lost nothing once the shard has saved them all.
type failedUpdates struct {
	// unsaved is a run of codec.Deposits. It is only compared with the shard, and never proposed.
	unsaved []byte
	// isPartial says that there was no room for some, so that they count as lost.
	isPartial bool
}

// add takes the commands of one or more entries.
func (f *failedUpdates) add(commands []byte) {
	var entry admittedEntry
	var command []byte
	entry.list(commands)
	for i := 0; i < len(entry.places) && !f.isPartial; i++ {
		u := entry.update(i)
		command = u.appendCommand(command[:0])
		if f.unsaved = codec.AppendDeposit(f.unsaved, codec.Anyone, command); len(f.unsaved) > maxFailedBytes {
			*f = failedUpdates{isPartial: true}
		}
	}
}

// mayBeLost forgets the updates that the shard has saved, and reports whether any may be left.
func (f *failedUpdates) mayBeLost(shard *engine.Shard) bool {
	if len(f.unsaved) > 0 {
		unsaved, _ := shard.RemoveSaved(f.unsaved) // a busy shard removes none
		f.unsaved = bytes.Clone(unsaved)
	}
	return f.isPartial || len(f.unsaved) > 0
}
