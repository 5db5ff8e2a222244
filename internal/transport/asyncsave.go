package transport

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// asyncSaveTimeout bounds the retries of an event whose check has ended. A shard may refuse writes for 10 s.
	asyncSaveTimeout = 30 * time.Second
	// closeTimeout is how long Close waits for such events, so that it loses none to a single failure.
	closeTimeout = 10 * time.Second
)

// asyncSave saves the event of a check with SaveAfter, and outlives that check. Its first attempt goes in the check's
// dispatcher, ahead of the queries. Whatever that leaves undecided, it hands to the writer, as if Record had sent it.
type asyncSave struct {
	call
	dispatcher *dispatcher
	write      writeCall
	attempts   []firstAttempt
	unanswered int
	undeclared int
	onResult   func(api.Result)
	cancel     context.CancelFunc // of the retries, if there are any

	// predicted belongs to the check, and rejected is set if that has told its caller so.
	predicted api.Result
	rejected  atomic.Pointer[api.Result]

	// awaited is how many of the first attempt and the check must still end before the event may be sent again. A check
	// that excludes its event may have to ask again, and the retry must not overtake that.
	awaited atomic.Int32

	event          [1]api.Event
	inlineAttempts [4]firstAttempt
}

// firstAttempt is the request that carries one update. It asks each copy at most once.
type firstAttempt struct {
	route
	save    *asyncSave
	update  *update
	command []byte
}

func newAsyncSave(c *checkCall, current *codec.Codec, e *encoding, undeclared int) *asyncSave {
	s := &asyncSave{dispatcher: c.dispatcher, onResult: c.check.OnResult, undeclared: undeclared}
	s.call = call{owner: s, ctx: context.Background(), only: c.only}
	if c.excludes {
		s.awaited.Store(2)
	}
	s.event[0] = *c.check.Event
	s.event[0].Fields = append([]api.Field(nil), c.check.Event.Fields...) // the caller gets its own back with the answers
	s.predicted.ID = s.event[0].ID
	current.Schema().ExplainLongFields(&s.event[0], &s.predicted)

	w := &s.write
	w.ofCheck = true
	w.writer, w.events, w.done, w.codec, w.started = c.dispatcher.client.writes, s.event[:], s, current, now()
	w.results, w.inlineResults[0].ID = w.inlineResults[:], s.event[0].ID
	w.updates = append(w.inlineUpdates[:0], make([]update, len(e.updates))...)
	s.attempts = append(s.inlineAttempts[:0], make([]firstAttempt, len(e.updates))...)

	const headerBytes = 16
	commands := make([]byte, 0, len(e.bytes)+len(e.updates)*headerBytes)
	for i, u := range e.updates {
		e.builder.ResetLive(current)
		e.builder.SetSalt(w.writer.newSalt())
		e.builder.Add(u.Data)
		start := len(commands)
		commands = e.builder.AppendTo(commands)
		a := &s.attempts[i]
		a.shard, a.only, a.needsPrimary, a.awaitsCommit = shardmap.ShardID(u.Shard), c.only, true, true
		a.save, a.update, a.command = s, &w.updates[i], commands[start:]
		a.update.entity = u.Entity
	}
	return s
}

// send runs under the lock of the check's dispatcher, which is open.
func (s *asyncSave) send() {
	d := s.dispatcher
	d.client.unsaved.Add(1)
	if s.undeclared > 0 {
		d.client.counters.undeclaredFields.Add(uint64(s.undeclared))
	}
	d.register(&s.call)
	s.unanswered = len(s.attempts)
	for i := range s.attempts {
		a := &s.attempts[i]
		if err := d.admit(int(a.shard)); err != nil {
			d.fail(a, err)
			continue
		}
		d.charge(&a.route, len(a.command)+bytesPerUpdate)
		d.submit(a)
	}
}

func (a *firstAttempt) appendFrame(dst []byte, tag uint64) []byte {
	a.wireBytes = len(a.command)
	if a.inDoubt {
		codec.MarkResent(a.command)
	}
	return wire.AppendWrite(dst, wire.Write{Tag: tag, Shard: a.shard, Command: a.command, ReplyWithin: flow.NodeDeadline, Counted: true})
}

func (a *firstAttempt) wanted() bool { return a.save.state == callWaiting }

// acceptsLateReply has the same reasons as a batch's.
func (a *firstAttempt) acceptsLateReply(reply *wire.Reply) bool {
	return len(reply.Body) == 1 && !mustResend(reply.Body[0]) && codec.Outcome(reply.Body[0]) != codec.Duplicate
}

func (a *firstAttempt) answered(reply *wire.Reply, from *peer) {
	d := a.save.dispatcher
	if reply.Status != wire.OK || len(reply.Body) != 1 {
		a.inDoubt = a.inDoubt || reply.Status == wire.OK
		d.fail(a, from.refusal(reply))
		return
	}
	d.retire(&a.route)
	a.settle(codec.Outcome(reply.Body[0]), nil)
}

func (a *firstAttempt) failed(reason *api.Error) { a.settle(codec.Unavailable, reason) }

func (a *firstAttempt) settle(outcome codec.Outcome, reason *api.Error) {
	s := a.save
	if !a.wanted() {
		return
	}
	a.update.outcome, a.update.err, a.update.inDoubt = outcome, reason, a.inDoubt
	s.unanswered--
	if s.unanswered == 0 {
		s.dispatcher.end(&s.call)
	}
}

// abort is called only when the client is closed.
func (s *asyncSave) abort(reason *api.Error) {
	for i := range s.attempts {
		if a := &s.attempts[i]; !a.retired {
			a.update.err = reason
		}
	}
}

// encodeAgain is never called, since it is the writer that waits for a newer schema.
func (s *asyncSave) encodeAgain() {}

// finish ends the first attempt.
func (s *asyncSave) finish() {
	undecided := slices.ContainsFunc(s.write.updates, func(u update) bool { return u.outcome.Retryable() })
	if !undecided || s.awaited.Add(-1) <= 0 {
		s.retryUndecided()
	}
}

func (s *asyncSave) checkEnded() {
	if s.awaited.Add(-1) == 0 {
		s.retryUndecided()
	}
}

func (s *asyncSave) retryUndecided() {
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
		s.report(*rejected)
		return
	}
	w.call = call{owner: w, only: s.only}
	w.ctx, s.cancel = context.WithTimeout(context.Background(), asyncSaveTimeout)
	if inDoubt {
		s.repeat(undecided)
		return
	}
	s.gather()
}

// gather has the writer encode the undecided updates again, and send them with those of other calls.
func (s *asyncSave) gather() {
	w := &s.write
	for i := range w.updates {
		if u := &w.updates[i]; u.outcome.Retryable() {
			u.outcome, u.err = codec.WrongSchema, nil
		}
	}
	w.started = now()
	w.encodeAgain()
}

// resume tries again after the writer has shed the event, unless its time is up.
func (s *asyncSave) resume() {
	w := &s.write
	if w.ctx.Err() != nil {
		s.report(w.results[0])
		return
	}
	w.call, w.events, w.done = call{owner: w, ctx: w.ctx, only: s.only}, s.event[:], s
	s.gather()
}

// repeat sends the very same commands again, by which a shard tells their retry from another caller's.
func (s *asyncSave) repeat(undecided []int) {
	w := &s.write
	var batches []*batch
	for _, i := range undecided {
		a := &s.attempts[i]
		b := w.writer.newBatch(int(a.shard), s.only)
		b.command, b.members, b.inDoubt = append(b.command, a.command...), append(b.members, member{w, i}), a.update.inDoubt
		a.update.outcome, a.update.err, batches = codec.Unavailable, nil, append(batches, b)
	}
	w.writer.sendUnshared(w, batches)
}

// Receive takes the writer's result.
func (s *asyncSave) Receive(results []api.Result, _ *api.Error) {
	c := s.dispatcher.client
	if results[0].Err != errShed || !c.shedSaves.add(c, s) {
		s.report(results[0])
	}
}

// report gives the event its final result.
func (s *asyncSave) report(result api.Result) {
	c := s.dispatcher.client
	if s.cancel != nil {
		s.cancel()
	}
	if result.Status == api.Unknown {
		c.counters.abandonedEvents.Add(1)
	}
	if s.onResult != nil {
		s.onResult(result)
	}
	c.unsaved.Add(-1)
}

// awaitAsyncSaves lets no further save begin, and waits for the results of those that have.
func (c *Client) awaitAsyncSaves() error {
	c.closing.Store(true)
	defer c.shedSaves.close()
	for deadline := now() + closeTimeout; c.unsaved.Load() > 0 && now() < deadline; {
		time.Sleep(time.Millisecond)
	}
	if left := c.unsaved.Load(); left > 0 {
		return api.Errorf(api.CodeUnavailable, "%d events of checks with SaveAfter had no result after %v, and may be lost", left, closeTimeout)
	}
	return nil
}
