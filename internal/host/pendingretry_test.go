package host

import (
	"testing"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The sender has the next schema before the shard does.
func TestARefusedRetryOfANewerSchemaLeavesItsEventCounted(t *testing.T) {
	p := newPrimary(t)
	p.view.MayMissUntil, p.view.SchemaVersion = p.now+MayMissFor, 1
	p.readPath.views[0].Store(p.view)
	p.expect("c", p.newEvent("c", ""), 1)

	next, err := schema.Parse([]byte(cardSchema))
	if err != nil {
		t.Fatal(err)
	}
	next.Version = 2
	sender := &primary{T: t, now: p.now, codec: codec.New(next, [16]byte{}, 1)}
	p.readPath.NoteRefusedRetry(0, sender.commandOf(sender.newEvent("c", "")), p.now, p.WallMs())
	p.expect("c", p.newEvent("c", ""), 2)
	p.setSchema(2)
	p.view.SchemaVersion = 2
	p.expect("c", p.newEvent("c", ""), 3)
}
