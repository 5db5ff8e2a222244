//go:build !race

package replicaset

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnOrdinaryCheckAllocatesNothing(t *testing.T) {
	p := newPrimary(t)
	event := p.newEvent("c", "note")
	p.take(event)
	var plan codec.Plan
	p.codec.Plan(&plan, []api.Question{{Entity: "card", Key: "c", Object: "attempts", Window: time.Hour}, {Entity: "card", Key: "c", Object: "notes"}})
	plain := slices.Clone(plan.Queries[0].Data)
	p.codec.SaveAfter(&plan, event)
	room := make([]byte, 0, 256)
	for _, query := range [][]byte{plain, plan.Queries[0].Data} {
		read := func() {
			check := Check{Query: *codec.ParseQuery(query)}
			if p.readPath.Answer(room, &check, p); check.Reply.Status != wire.OK {
				t.Fatal(string(check.Reply.Body))
			}
		}
		if n := testing.AllocsPerRun(100, read); n > 0 {
			t.Errorf("a read allocates %v times", n)
		}
	}
}
