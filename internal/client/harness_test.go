package client

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// harness is a shell for a client of one shard. Dials succeed at once, and the test sends each reply.
type harness struct {
	t      *testing.T
	client *Client
	tickAt flow.Instant
	// sent holds the operations that takeSent has yet to return.
	sent []sentOp
	// named holds each wire.HeldKey that the client has sent.
	named []namedKey
	// shell, if set, sees each output, and takes over the dials.
	shell func(*Output)
}

type namedKey struct {
	wire.HeldKey
	conn *Conn
	at   flow.Instant
}

type sentOp struct {
	wire.Op
	conn *Conn
}

func (o *sentOp) isPing() bool { return !o.Asks && !o.Writes() }

func newHarness(t *testing.T, gather time.Duration) *harness { return newHarnessOf(t, gather, 1) }

// newHarnessOf gives the shard a copy on each of the nodes. The first is its primary.
func newHarnessOf(t *testing.T, gather time.Duration, copies ...shardmap.NodeID) *harness {
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	var nodes []shardmap.Node
	for _, id := range copies {
		nodes = append(nodes, shardmap.Node{ID: id, Name: fmt.Sprintf("n%d", id)})
	}
	view := &View{
		Map:   &shardmap.Map{Version: 1, Rules: codec.NewestRules, Schema: s, Nodes: nodes, Shards: []shardmap.Shard{{Want: copies, Have: copies}}},
		Codec: codec.New(s, [16]byte{1}, 1),
	}
	config := Config{Gather: gather, MaxPendingBytes: 256 << 20, IdleTimeout: time.Minute, Rand: rand.New(rand.NewPCG(1, 2))}
	return &harness{t: t, client: New(config, view, time.Second), tickAt: flow.Never}
}

type ignored[T any] struct{}

func (ignored[T]) Receive(T, *api.Error) {}

// record starts a call that saves so many payments of one card.
func (h *harness) record(payments int) {
	event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
	h.start(NewRecord(h.client.view, Options{Began: h.client.now}, slices.Repeat([]api.Event{event}, payments), ignored[[]api.Result]{}))
}

// check starts a check with one question. The harness never cancels it.
func (h *harness) check(timeout time.Duration) { h.checkWith(Options{Timeout: timeout}) }

func (h *harness) checkWith(options Options) {
	options.Began = h.client.now
	check := api.Check{Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
	h.start(NewCheck(h.client.view, options, check, nil, ignored[api.CheckResult]{}))
}

func (h *harness) start(call Call) {
	h.client.Start(call, nil)
	h.flush()
}

func (h *harness) flush() {
	out := h.client.Flush()
	h.tickAt = out.TickAt
	for _, conn := range out.Send {
		frames := h.client.TakeFrames(conn, wire.Requests{})
		h.decode(conn, frames.Bytes())
	}
	out.Finished.Finish()
	if h.shell != nil {
		h.shell(out)
		return
	}
	for _, conn := range out.Dial {
		h.client.Connected(conn)
	}
	if len(out.Dial) > 0 {
		h.flush()
	}
}

func (h *harness) decode(conn *Conn, frames []byte) {
	in := wire.NewReader(bytes.NewReader(frames), wire.MaxMessageBytes)
	for message, err := in.Next(); err == nil; message, err = in.Next() {
		if wire.IsHeldKeys(message) {
			h.must(wire.VisitHeldKeys(message, func(k wire.HeldKey) { h.named = append(h.named, namedKey{k, conn, h.client.now}) }))
			continue
		}
		var request wire.Request
		h.must(request.Open(bytes.Clone(message)))
		for request.More() {
			op := sentOp{conn: conn}
			h.must(request.Next(&op.Op))
			h.sent = append(h.sent, op)
		}
	}
}

func (h *harness) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) takeSent() (sent []sentOp) {
	sent, h.sent = h.sent, nil
	return sent
}

// pass lets time pass, and ticks only when the client has asked for it.
func (h *harness) pass(d time.Duration) {
	until := h.client.now + d
	for h.tickAt <= until {
		h.client.Advance(max(h.tickAt, h.client.now+time.Microsecond))
		h.client.Tick()
		h.flush()
	}
	h.client.Advance(until)
}

func (h *harness) reply(conn *Conn, reply wire.Reply) {
	h.client.Heard(conn)
	h.must(h.client.Receive(conn, &reply))
	h.flush()
}

// serve saves a write, answers a ping, and ends a read with a final refusal.
func (h *harness) serve(op sentOp) {
	switch {
	case op.Writes():
		h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: bytes.Repeat([]byte{byte(codec.Saved)}, codec.Count(op.Command))})
	case op.Asks:
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
	default:
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag})
	}
}

// checkNewCards starts checks that save after, each for a card of its own.
func (h *harness) checkNewCards(from, to int) {
	for i := from; i < to; i++ {
		card := fmt.Sprint("new", i)
		event := api.Event{ID: card, Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
		check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}))
	}
}
