package node

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// offerChunk sends an import of about 64 KiB.
func (a *admitting) offerChunk() (wire.Reply, bool) {
	chunk, err := a.codec.NewChunk(&api.Import{Job: "job"})
	if err != nil {
		a.t.Fatal(err)
	}
	var builder codec.Builder
	encoder := chunk.NewEncoder()
	builder.Reset(encoder)
	updates, _, _, err := encoder.Append(nil, nil, &api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("card_id", "c")}})
	if err != nil {
		a.t.Fatal(err)
	}
	for builder.Size() < 64<<10 {
		builder.Add(updates[0].Data)
	}
	return a.node.gatherer.admit(a.out, wire.Request{Body: builder.AppendTo(nil)}, codec.KindImport)
}

func TestImportsWaitForRoomWithinBounds(t *testing.T) {
	a := newAdmitting(t)
	g, q := &a.node.gatherer, &a.node.gatherer.imports
	q.timer = time.NewTimer(time.Hour) // the test advances the queue itself
	a.offer("live")
	a.node.tasks.bytes = 2 * importBytes

	started, offered := time.Now(), 0
	for ; ; offered++ {
		if reply, taken := a.offerChunk(); !taken && reply.Status == wire.Overloaded {
			break
		} else if offered > importBytes>>15 {
			t.Fatal("the queue has no bound")
		}
	}
	if q.advance(started) || g.imported.Load() > 0 {
		t.Fatal("an import was let in while the appliers were far behind")
	}

	a.node.tasks.bytes = 0
	room := int64(min(importBytesPerCore*cores(), importBytes))
	if !q.advance(started) || g.imported.Load() < room || g.imported.Load() > room+65<<10 {
		t.Fatalf("%d bytes were let into a room of %d", g.imported.Load(), room)
	}
	if got := a.commit(); len(got) < 1000 || got[0] != byte(codec.Saved) {
		t.Errorf("an import that had waited got %d outcomes", len(got))
	}

	// No live write is in flight now, but more are likely to come.
	if q.advance(started); g.imported.Load() > room+65<<10 {
		t.Errorf("between two live writes, %d bytes were let in", g.imported.Load())
	}

	a.offerChunk()
	g.live.Add(pressureBytes + 1)
	a.offerChunk()
	waiting := len(q.waiting)
	if q.advance(time.Now().Add(2*importPatience)) || q.bytes != 0 || waiting == 0 {
		t.Fatalf("of %d imports that waited too long, %d bytes are left", waiting, q.bytes)
	}
	in := wire.NewReader(a.client, wire.MaxMessageBytes)
	for range waiting {
		message, err := in.Next()
		if err != nil {
			t.Fatal(err)
		}
		if reply, err := wire.ParseReply(message); err != nil || reply.Status != wire.Overloaded {
			t.Fatalf("got %+v, %v", reply, err)
		}
	}
}
