package host

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// oneUpdate returns a live command with one update, whose key and ID repeat a byte.
func oneUpdate(fill byte) (command []byte, update pendingUpdate) {
	update = pendingUpdate{key: bytes.Repeat([]byte{fill}, 8), body: bytes.Repeat([]byte{fill}, codec.IDBytes), time: 1, version: 1}
	command = []byte{byte(codec.KindLive), 0, 0, 1, 1}
	command = append(codec.AppendTime(command, update.time), byte(len(update.key)))
	command = append(binary.AppendUvarint(command, uint64(2*len(update.body))), update.key...)
	return append(append(command, 0), update.body...), update
}

func TestLaterEntriesLeaveTheBytesOfPendingUpdatesAlone(t *testing.T) {
	rp := NewReadPath(1)
	p := &rp.pending[0]
	take := func(entry flow.EntryNumber) pendingUpdate {
		command, update := oneUpdate(byte(entry))
		rp.Taken(0, entry, command)
		return update
	}
	failed, inFlight := take(1), take(2)
	p.listTaken()
	if !p.noteCheck(0, failed.hash(), failed) {
		t.Fatal("the check's event was not taken")
	}
	rp.Finished(0, 0, 1, false)
	for entry := flow.EntryNumber(3); entry < 10; entry++ {
		take(entry)
		rp.Finished(0, 0, entry, true)
	}
	if len(p.updates) != 2 || !p.updates[0].equals(&failed) || !p.updates[1].equals(&inFlight) {
		t.Errorf("the list holds %+v, want %+v and %+v", p.updates, failed, inFlight)
	}
	if len(p.entries) != 1 || cap(p.spare) == 0 {
		t.Errorf("there are %d entries and a spare buffer of %d bytes, want one of each", len(p.entries), cap(p.spare))
	}
}
