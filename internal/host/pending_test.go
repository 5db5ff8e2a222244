package host

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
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
	p, gatherer := &rp.pending[0], flow.NewGatherer[int](1, rp)
	propose := func(fill byte) (*flow.Entry[int], pendingUpdate) {
		command, update := oneUpdate(fill)
		if !gatherer.Admit(0, flow.Write[int]{Command: command}) {
			t.Fatal("a write was refused")
		}
		return gatherer.Seal(0, flow.FullRound, nil)[0], update
	}
	failing, failed := propose(1)
	_, inFlight := propose(2)
	p.listTaken()
	if !p.noteCheck(0, failed.hash(), failed) {
		t.Fatal("the check's event was not taken")
	}
	gatherer.Finish(0, failing, false)
	buffers := map[*byte]bool{}
	for fill := byte(3); fill < 10; fill++ {
		entry, checked := propose(fill)
		buffers[&p.entries[len(p.entries)-1].commands[0]] = true
		p.listTaken()
		p.noteCheck(0, checked.hash(), checked) // even a check's event must leave once it is applied
		gatherer.Finish(0, entry, true)
	}
	if len(buffers) != 1 {
		t.Errorf("the later entries took %d buffers, and should share one", len(buffers))
	}
	if len(p.updates) != 2 || !p.updates[0].equals(&failed) || !p.updates[1].equals(&inFlight) {
		t.Errorf("the list holds %+v, want %+v and %+v", p.updates, failed, inFlight)
	}
	if len(p.entries) != 1 {
		t.Errorf("there are %d entries, want one", len(p.entries))
	}
}

func TestTheEventOfACheckOutlivesItsRequest(t *testing.T) {
	p := &NewReadPath(1).pending[0]
	_, request := oneUpdate(1)
	p.noteCheck(0, request.hash(), request)
	clear(request.key)
	clear(request.body)
	if _, want := oneUpdate(1); len(p.updates) != 1 || !p.updates[0].equals(&want) {
		t.Errorf("the list holds %+v, want only %+v", p.updates, want)
	}
}

func TestAnImportIsNotPendingThoughItSharesAnEntry(t *testing.T) {
	live, update := oneUpdate(2)
	var chunk codec.Builder
	chunk.ResetImport(codec.New(&schema.Schema{Version: 1}, [16]byte{}, 1), codec.ChunkHeader{})
	data := binary.LittleEndian.AppendUint16(codec.AppendTime(nil, update.time), uint16(len(update.key)))
	chunk.Add(slices.Concat(data, update.key, update.body))
	imported := chunk.AppendTo(nil)
	if !new(codec.Batch).Open(imported) {
		t.Fatal("the import is malformed")
	}
	rp := NewReadPath(1)
	rp.Taken(0, 1, codec.AppendCommand(codec.AppendCommand(nil, imported), live))
	p := &rp.pending[0]
	p.listTaken()
	if len(p.updates) != 1 || !p.updates[0].equals(&update) {
		t.Errorf("the list holds %+v, want only %+v", p.updates, update)
	}
}
