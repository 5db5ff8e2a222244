package host

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

type sentUpdate struct {
	key []byte
	codec.OwnEvent
}

// holds reports whether a list has just these updates, byte for byte.
func (p *pendingList) holds(updates ...sentUpdate) bool {
	held, found := 0, 0
	for fill := range byte(10) {
		_, sent := oneUpdate(fill)
		p.read(0, sent.key, 1, codec.OwnEvent{}, func(o *engine.Overlay) {
			held += o.Len()
			for _, u := range updates {
				if bytes.Equal(u.key, sent.key) && o.Find(1, u.Time, u.Body) != nil {
					found++
				}
			}
		})
	}
	return held == len(updates) && found == held
}

// oneUpdate returns a live command with one update, whose key and ID repeat a byte.
func oneUpdate(fill byte) (command []byte, update sentUpdate) {
	update = sentUpdate{bytes.Repeat([]byte{fill}, 8), codec.OwnEvent{Body: bytes.Repeat([]byte{fill}, codec.IDBytes), Time: 1}}
	command = []byte{byte(codec.KindLive), 0, 0, 1, 1}
	command = append(codec.AppendTime(command, update.Time), byte(len(update.key)))
	command = append(binary.AppendUvarint(command, uint64(2*len(update.Body))), update.key...)
	return append(append(command, 0), update.Body...), update
}

func TestLaterEntriesLeaveTheBytesOfPendingUpdatesAlone(t *testing.T) {
	rp := NewReadPath(1)
	p, gatherer := &rp.pending[0], flow.NewGatherer[int](1, rp)
	propose := func(fill byte) (*flow.Entry[int], sentUpdate) {
		command, update := oneUpdate(fill)
		if !gatherer.Admit(0, flow.Write[int]{Command: command}) {
			t.Fatal("a write was refused")
		}
		return gatherer.Seal(0, flow.FullRound, nil)[0], update
	}
	failing, failed := propose(1)
	_, inFlight := propose(2)
	if !p.read(0, failed.key, 1, failed.OwnEvent, func(*engine.Overlay) {}) {
		t.Fatal("the check's event was not taken")
	}
	gatherer.Finish(0, failing, false)
	for fill := byte(3); fill < 10; fill++ {
		entry, _ := propose(fill)
		gatherer.Finish(0, entry, true)
	}
	if !p.holds(failed, inFlight) {
		t.Errorf("the list doesn't hold just %+v and %+v", failed, inFlight)
	}
	if len(p.taken.entries) != 1 {
		t.Errorf("there are %d entries, want one", len(p.taken.entries))
	}
}

func TestAnImportIsNotPendingThoughItSharesAnEntry(t *testing.T) {
	live, update := oneUpdate(2)
	var chunk codec.Builder
	chunk.ResetImport(codec.New(&schema.Schema{Version: 1}, [16]byte{}, 1), codec.ChunkHeader{})
	data := binary.LittleEndian.AppendUint16(codec.AppendTime(nil, update.Time), uint16(len(update.key)))
	chunk.Add(slices.Concat(data, update.key, update.Body))
	imported := chunk.AppendTo(nil)
	if !new(codec.Batch).Open(imported) {
		t.Fatal("the import is malformed")
	}
	rp := NewReadPath(1)
	rp.Taken(0, 1, codec.AppendCommand(codec.AppendCommand(nil, imported), live))
	p := &rp.pending[0]
	if !p.holds(update) {
		t.Errorf("the list doesn't hold just %+v", update)
	}
}
