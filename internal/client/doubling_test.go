package client

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestCallsUnderWayFollowADoubling(t *testing.T) {
	for name, answerBefore := range map[string]func(*harness, sentOp){
		"silent": func(*harness, sentOp) {},
		"sealed": func(h *harness, op sentOp) { h.refuse(op, wire.Reply{Status: wire.Unavailable}) },
		"full":   func(h *harness, op sentOp) { h.refuse(op, wire.Reply{Status: wire.Overloaded}) },
		"behind": func(h *harness, op sentOp) { h.refuse(op, wire.Reply{Status: wire.Overloaded, Congested: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 0)
			var records []*recordOutcome
			unsaved := map[string]bool{}
			payment := func() api.Event {
				card := fmt.Sprint("c", len(unsaved))
				key, _ := h.client.view.Codec.Key("card", []string{card})
				unsaved[string(key)] = true
				return api.Event{ID: card, Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
			}
			newCalls := func() (calls []Call) {
				for _, options := range []Options{{Began: h.client.now}, {Began: h.client.now, Blocking: true}} {
					records = append(records, new(recordOutcome), new(recordOutcome))
					calls = append(calls, NewRecord(h.client.view, options, []api.Event{payment(), payment(), payment()}, records[len(records)-2]))
					calls = append(calls, NewImport(h.client.view, options,
						Import{Import: api.Import{Job: "j", Before: time.Now().Add(time.Hour), Events: []api.Event{payment(), payment()}}}, records[len(records)-1]))
					event := payment()
					questions := []api.Question{{Entity: "card", Key: event.ID, Object: "attempts", Window: time.Hour}}
					calls = append(calls, NewCheck(h.client.view, options, api.Check{Event: &event, Save: api.SaveAfter, Questions: questions}, nil, new(checkOutcome)))
					calls = append(calls, NewCheck(h.client.view, options, api.Check{Questions: questions}, nil, new(checkOutcome)))
				}
				return calls
			}
			for range 3 {
				for _, call := range newCalls() {
					h.start(call)
				}
				for _, op := range h.takeSent() {
					answerBefore(h, op)
				}
				h.pass(time.Millisecond)
			}
			for _, call := range newCalls() { // some of their updates are still gathering
				h.client.Start(call, nil)
			}
			command := NewCommand(Options{}, []int{0}, codec.Rewind(), new(recordOutcome))
			late := append(newCalls(), command)

			doubled := h.double()
			for shard, s := range h.client.shards {
				waiting := slices.Clone(s.parked)
				for i := 0; s.queues != nil && i < len(s.queues); i++ {
					waiting = append(waiting, s.queues[i].waiting...)
				}
				if slices.ContainsFunc(waiting, func(o *op) bool { return !o.done && int(o.shard) != shard }) {
					t.Errorf("an operation of another shard waits for shard %d", shard)
				}
			}
			for _, call := range late {
				h.start(call)
			}
			for range 100 {
				h.client.BeginRefresh()
				h.client.EndRefresh(true)
				h.flush()
				h.pass(10 * time.Millisecond)
				for _, op := range h.takeSent() {
					var keys [][]byte
					for key := range codec.Keys(op.Command) {
						keys = append(keys, key)
						delete(unsaved, string(key))
					}
					if op.Asks {
						keys = append(keys, codec.ParseQuery(op.Query).Key)
					}
					for _, key := range keys {
						if doubled.ShardOfKey(key) != int(op.Shard) {
							t.Fatalf("%v was sent an operation for shard %d", op.Shard, doubled.ShardOfKey(key))
						}
					}
					if op.SavesEvent {
						delete(unsaved, string(keys[0]))
						h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.Saved)}})
						op.SavesEvent = false
					}
					h.serve(op)
				}
			}
			if len(unsaved) > 0 || h.client.Unsaved() > 0 {
				t.Errorf("%d cards were never sent, and %d events of checks are unsaved", len(unsaved), h.client.Unsaved())
			}
			if _, err := command.Outcomes(); err != ErrDoubled {
				t.Errorf("a command for a shard of the old cluster got %v", err)
			}
			for _, record := range records {
				if record.results == nil || slices.ContainsFunc(record.results, func(r api.Result) bool { return r.Status != api.Saved }) {
					t.Errorf("a call has the results %+v", record.results)
				}
			}
			for shard, s := range h.client.shards {
				if s.pending != [2]int{} || s.backingOff != 0 || s.refusedEvents != 0 {
					t.Errorf("shard %d is still charged %v, %d and %d bytes", shard, s.pending, s.backingOff, s.refusedEvents)
				}
			}
		})
	}
}

func TestAWriteThatADoublingDividesIsNoDuplicateOfItself(t *testing.T) {
	h, outcome := newHarness(t, 0), new(recordOutcome)
	var events []api.Event
	for _, card := range []string{"a", "b", "c"} {
		events = append(events, api.Event{ID: card, Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}})
	}
	h.start(NewRecord(h.client.view, Options{Began: h.client.now}, events, outcome))
	h.double()
	for range 100 {
		h.client.BeginRefresh()
		h.client.EndRefresh(true)
		h.pass(10 * time.Millisecond)
		for _, op := range h.takeSent() {
			if op.Writes() {
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: bytes.Repeat([]byte{byte(codec.Duplicate)}, codec.Count(op.Command))})
			}
		}
	}
	if len(outcome.results) != len(events) || slices.ContainsFunc(outcome.results, func(r api.Result) bool { return r.Status != api.Unknown }) {
		t.Errorf("the results are %+v", outcome.results)
	}
}

// double shows the client a promoted cluster of 8 shards, and loses what has been sent so far.
func (h *harness) double() *codec.Codec {
	promoted := *h.client.view.Map
	promoted.Forks, promoted.Version = shardmap.Forks{{ID: 7, After: 1, Replaced: 1, Standby: true}}, 2
	promoted.Shards = slices.Repeat(promoted.Shards, 8)
	doubled := codec.New(promoted.Schema, [16]byte{1}, 8)
	h.client.SetView(&View{Map: &promoted, Codec: doubled})
	h.takeSent()
	return doubled
}

// refuse gives one reply to an operation's write and to its query.
func (h *harness) refuse(op sentOp, reply wire.Reply) {
	if reply.Tag = op.AckTag; op.Writes() {
		h.reply(op.conn, reply)
	}
	if reply.Tag = op.AnswerTag; op.Asks {
		h.reply(op.conn, reply)
	}
}
