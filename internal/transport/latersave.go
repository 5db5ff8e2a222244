package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// laterSaveTimeout bounds the retries of an event whose check has ended. A shard may refuse writes for 10 s.
	laterSaveTimeout = 30 * time.Second
	// closeTimeout is how long Close waits for such events, so that it loses none to a single failure.
	closeTimeout = 10 * time.Second
)

// laterSave saves the event of a check with SaveAfter, and outlives that check. Its first try goes in the check's lane,
// ahead of the queries. Whatever that leaves undecided, it hands to the writer, as if Record had sent it.
type laterSave struct {
	call
	lane       *lane
	write      writeCall
	tries      []firstTry
	unanswered int
	undeclared int
	onResult   func(api.Result)
	cancel     context.CancelFunc // of the retries, if there are any

	// foreseen belongs to the check, and rejected is set if that has told its caller so.
	foreseen api.Result
	rejected atomic.Pointer[api.Result]

	event   [1]api.Event
	tryRoom [4]firstTry
}

// firstTry is the request that carries one update. It asks each copy at most once.
type firstTry struct {
	trip
	save    *laterSave
	update  *update
	command []byte
}

func newLaterSave(k *checkCall, current *codec.Codec, e *encoding, undeclared int) *laterSave {
	s := &laterSave{lane: k.lane, onResult: k.check.OnResult, undeclared: undeclared}
	s.call = call{owner: s, ctx: context.Background(), only: k.only}
	s.event[0] = *k.check.Event
	s.event[0].Fields = append([]api.Field(nil), k.check.Event.Fields...) // the caller gets its own back with the answers
	s.foreseen.ID = s.event[0].ID

	w := &s.write
	w.writer, w.events, w.done, w.codec, w.started = k.lane.client.writes, s.event[:], s, current, now()
	w.results, w.resultRoom[0].ID = w.resultRoom[:], s.event[0].ID
	w.updates = append(w.updateRoom[:0], make([]update, len(e.updates))...)
	s.tries = append(s.tryRoom[:0], make([]firstTry, len(e.updates))...)

	const headerBytes = 16
	commands := make([]byte, 0, len(e.bytes)+len(e.updates)*headerBytes)
	for i, u := range e.updates {
		e.builder.ResetLive(current)
		e.builder.SetSalt(newSalt())
		e.builder.Add(u.Data)
		start := len(commands)
		commands = e.builder.AppendTo(commands)
		t := &s.tries[i]
		t.shard, t.only, t.alone, t.commits = shardmap.ShardID(u.Shard), k.only, true, true
		t.save, t.update, t.command = s, &w.updates[i], commands[start:]
		t.update.entity = u.Entity
	}
	return s
}

// send runs under the lock of the check's lane, which is open.
func (s *laterSave) send() {
	l := s.lane
	l.client.unsaved.Add(1)
	if s.undeclared > 0 {
		l.client.counters.undeclaredFields.Add(uint64(s.undeclared))
	}
	l.enter(&s.call)
	s.unanswered = len(s.tries)
	for i := range s.tries {
		t := &s.tries[i]
		if err := l.admit(int(t.shard)); err != nil {
			l.fail(t, err)
			continue
		}
		l.charge(&t.trip, len(t.command)+bytesPerUpdate)
		l.submit(t)
	}
}

func (t *firstTry) appendFrame(dst []byte, tag uint64) []byte {
	if t.wireBytes = len(t.command); t.inDoubt {
		codec.MarkResent(t.command)
	}
	return wire.AppendWrite(dst, wire.Write{Tag: tag, Shard: t.shard, Command: t.command, ReplyWithin: flow.NodeTime})
}

func (t *firstTry) wanted() bool { return t.save.state == callWaiting }

// takesLate has the same reasons as a batch's.
func (t *firstTry) takesLate(reply *wire.Reply) bool {
	return len(reply.Body) == 1 && !mustResend(reply.Body[0]) && codec.Outcome(reply.Body[0]) != codec.Duplicate
}

func (t *firstTry) answered(reply *wire.Reply, from *peer) {
	l := t.save.lane
	if reply.Status != wire.OK || len(reply.Body) != 1 {
		t.inDoubt = t.inDoubt || reply.Status == wire.OK
		l.fail(t, from.refusal(reply))
		return
	}
	l.retire(&t.trip)
	t.settle(codec.Outcome(reply.Body[0]), nil)
}

func (t *firstTry) failed(reason *api.Error) { t.settle(codec.Unavailable, reason) }

func (t *firstTry) settle(outcome codec.Outcome, reason *api.Error) {
	s := t.save
	if !t.wanted() {
		return
	}
	t.update.outcome, t.update.err, t.update.inDoubt = outcome, reason, t.inDoubt
	s.unanswered--
	if s.unanswered == 0 {
		s.lane.end(&s.call)
	}
}

// abort is called only when the client is closed.
func (s *laterSave) abort(reason *api.Error) {
	for i := range s.tries {
		if t := &s.tries[i]; !t.retired {
			t.update.err = reason
		}
	}
}

// encodeAgain is never called, since it is the writer that waits for a newer schema.
func (s *laterSave) encodeAgain() {}

// finish ends the first try.
func (s *laterSave) finish() {
	w := &s.write
	var undecided []int
	inDoubt := false
	for i, u := range w.updates {
		if u.outcome.Retryable() {
			undecided, inDoubt = append(undecided, i), inDoubt || u.inDoubt
		}
	}
	if len(undecided) == 0 {
		w.finish()
		return
	}
	if rejected := s.rejected.Load(); rejected != nil { // an event that was too early might be saved by now
		s.Receive([]api.Result{*rejected}, nil)
		return
	}
	w.call = call{owner: w, only: s.only}
	w.ctx, s.cancel = context.WithTimeout(context.Background(), laterSaveTimeout)
	if inDoubt {
		s.repeat(undecided)
		return
	}
	for _, i := range undecided {
		w.updates[i].outcome, w.updates[i].err = codec.WrongSchema, nil // which is what the writer encodes again, and gathers
	}
	w.encodeAgain()
}

// repeat sends the very same commands again, by which a shard tells their retry from another caller's.
func (s *laterSave) repeat(undecided []int) {
	w := &s.write
	var batches []*batch
	for _, i := range undecided {
		t := &s.tries[i]
		b := w.writer.newBatch(int(t.shard), s.only)
		b.command, b.members, b.inDoubt = append(b.command, t.command...), append(b.members, member{w, i}), t.update.inDoubt
		t.update.outcome, t.update.err, batches = codec.Unavailable, nil, append(batches, b)
	}
	w.writer.sendApart(w, batches)
}

// Receive takes the event's final result.
func (s *laterSave) Receive(results []api.Result, _ *api.Error) {
	c := s.lane.client
	if s.cancel != nil {
		s.cancel()
	}
	if results[0].Status == api.Unknown {
		c.counters.abandonedEvents.Add(1)
	}
	if s.onResult != nil {
		s.onResult(results[0])
	}
	c.unsaved.Add(-1)
}

// awaitLaterSaves lets no further save begin, and waits for the results of those that have.
func (c *Client) awaitLaterSaves() error {
	c.closing.Store(true)
	for deadline := now() + closeTimeout; c.unsaved.Load() > 0 && now() < deadline; {
		time.Sleep(time.Millisecond)
	}
	if left := c.unsaved.Load(); left > 0 {
		return api.Errorf(api.CodeUnavailable, "%d events of checks with SaveAfter had no result after %v, and may be lost", left, closeTimeout)
	}
	return nil
}
