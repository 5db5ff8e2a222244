package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Shard 0 refuses every event for want of memory. Shard 1 turns one write away, as during an election, and is well from then on.
func TestRefusedEventsLeaveRoomToProbeAnotherShard(t *testing.T) {
	for _, refused := range []int{0, 1000} {
		h := newHarness(t, time.Millisecond)
		m := *h.client.view.Map
		m.Shards = append(m.Shards, m.Shards[0])
		h.client = New(h.client.config, &View{Map: &m, Codec: codec.New(m.Schema, [16]byte{1}, 2)}, time.Second)
		cards := 0
		eventOn := func(shard int) api.Event {
			for {
				cards++
				card := fmt.Sprint("c", cards)
				if at, _ := h.client.view.Codec.ShardOf("card", card); at == shard {
					return api.Event{ID: card, Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
				}
			}
		}
		tries := 0
		run := func(span time.Duration) {
			for until := h.client.now + span; h.client.now < until; h.pass(time.Millisecond) {
				for _, op := range h.takeSent() {
					if op.Asks {
						h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
					}
					switch {
					case op.isPing():
						h.serve(op)
					case op.Shard == 0:
						h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, RefusingWrites: true})
					case tries == 0:
						tries++
						h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Unavailable})
					default:
						tries++
						h.serve(op)
					}
				}
			}
		}
		for range refused {
			check := api.Check{Event: new(eventOn(0)), Save: api.SaveAfter}
			h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}))
		}
		run(flow.DecayTime)
		h.start(NewRecord(h.client.view, Options{Began: h.client.now}, []api.Event{eventOn(1)}, ignored[[]api.Result]{}))
		run(10 * time.Second)
		if tries < 2 {
			t.Errorf("beside %d refused events, the healthy shard got %d tries in 10 s", refused, tries)
		}
	}
}
