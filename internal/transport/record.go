package transport

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Record saves events, in order, and returns a result for each. It retries with
// the same IDs until ctx ends; an event that is still undecided is then Unknown,
// and is safe to send again.
//
// The error is nil only if every event is Saved or Duplicate. Otherwise it is
// that of the first Unknown event, or else of the first Rejected one. One bad
// event doesn't stop the others. The results are nil only if the call is too large.
func (c *Client) Record(ctx context.Context, events ...api.Event) ([]api.Result, error) {
	return wait(func(done func([]api.Result, error)) { c.RecordAsync(ctx, events, done) })
}

// RecordAsync is Record with a callback, and never blocks. It calls done exactly
// once, perhaps before it returns. Until then the events must not be changed.
// done must not block, since it holds up other calls' replies.
func (c *Client) RecordAsync(ctx context.Context, events []api.Event, done func([]api.Result, error)) {
	c.StartRecord(ctx, events, callback[[]api.Result](done))
}

// StartRecord is RecordAsync with a Receiver.
func (c *Client) StartRecord(ctx context.Context, events []api.Event, done Receiver[[]api.Result]) {
	w := &writeCall{writer: c.writes, events: events, done: done}
	var err *api.Error
	w.call, err = c.newCall(ctx, w)
	w.start(err)
}

// writeCall is one call that changes something. An event becomes an update for
// each of its entities, and these succeed or fail one by one.
type writeCall struct {
	call
	writer   *writer
	events   []api.Event // nil for a call that brings its own commands
	imported *importCall
	check    *checkCall // that waits for it, if any
	ofCheck  bool       // its event is a check's, though that check may not wait
	done     Receiver[[]api.Result]

	codec     *codec.Codec // that the updates were encoded with
	started   instant
	results   []api.Result
	updates   []update // in the order of the events
	unsettled int
	// gathered says that the call counts among the writer's callers.
	gathered bool
	// stale means that something was refused which a newer schema may accept.
	stale bool

	// Space for a call of one event, which then needs no other allocation.
	inlineResults [1]api.Result
	inlineUpdates [4]update
}

// update is the fate of one event at one entity.
type update struct {
	event   int32
	entity  schema.EntityID
	outcome codec.Outcome // Unavailable while it isn't known
	inDoubt bool          // an earlier attempt may have been saved, or may yet be
	batch   *batch        // that carries it, while it is unsettled
	err     *api.Error    // why its outcome isn't known
}

// encoding is scratch space for turning a call's events into updates.
type encoding struct {
	live    *codec.Encoder
	updates []codec.Update // those to send
	indexes []int          // of each in the call's updates
	bytes   []byte
	builder codec.Builder
}

// maxCallBytes leaves room for a frame's and a command's headers, even if all
// of a call's updates are for one shard.
const maxCallBytes = wire.MaxMessageBytes - 1<<20

// start sends the events, unless the call has failed already.
func (c *writeCall) start(failure *api.Error) {
	if len(c.events) > api.MaxEvents {
		c.done.Receive(nil, api.Errorf(api.CodeTooLarge, "events: there are %d, and the limit is %d", len(c.events), api.MaxEvents))
		return
	}
	c.started, c.results = now(), c.inlineResults[:]
	if len(c.events) != 1 {
		c.results = make([]api.Result, len(c.events))
	}
	for i := range c.events {
		c.results[i] = api.Result{ID: c.events[i].ID, Err: failure}
	}
	if failure != nil || len(c.events) == 0 {
		c.finish()
		return
	}
	c.encodeAgain()
}

// encodeAgain encodes the events with the newest schema, and sends each update
// that an earlier round has not decided.
func (c *writeCall) encodeAgain() {
	w, v := c.writer, c.writer.client.directory.view()
	e := w.encodings.Get().(*encoding)
	firstRound, earlier := c.codec == nil, c.updates
	c.codec, c.stale = v.codec, false
	encoder, failure := c.encoder(e)
	if failure == nil {
		failure = c.encode(e, encoder, firstRound)
	}
	switch {
	case failure != nil && firstRound && failure.Code == api.CodeTooLarge:
		c.done.Receive(nil, failure)
	case failure != nil:
		c.updates = earlier
		for i := range c.results {
			c.results[i].Err = failure
		}
		w.sendUnshared(c, nil)
	case c.imported != nil || c.only != 0:
		w.sendUnshared(c, c.ownBatches(e, encoder))
	default:
		w.gather(c, e)
		return
	}
	w.recycle(e)
}

func (c *writeCall) encoder(e *encoding) (*codec.Encoder, *api.Error) {
	if c.imported != nil {
		return c.imported.encoder(c.codec)
	}
	return e.liveEncoder(c.codec), nil
}

func (e *encoding) liveEncoder(current *codec.Codec) *codec.Encoder {
	if e.live == nil || e.live.Codec() != current {
		e.live = current.NewEncoder()
	}
	return e.live
}

func (c *writeCall) encode(e *encoding, encoder *codec.Encoder, firstRound bool) *api.Error {
	earlier := c.updates
	c.updates = c.inlineUpdates[:0]
	if !firstRound || len(c.events) > 1 {
		c.updates = make([]update, 0, len(c.events)*min(len(c.codec.Schema().Entities), 3))
	}
	e.updates, e.indexes, e.bytes = e.updates[:0], e.indexes[:0], e.bytes[:0]
	undeclaredInAll, inFullBuffers := 0, 0
	appendEvent := (*codec.Encoder).Append
	if c.ofCheck {
		appendEvent = (*codec.Encoder).AppendCheckEvent
	}
	for i := range c.events {
		// Updates point into the buffer, and so would keep every array that it outgrew.
		if len(e.bytes) > maxKeptBuffer {
			inFullBuffers += len(e.bytes)
			e.bytes = make([]byte, 0, maxKeptBuffer+maxKeptBuffer/8)
		}
		var undeclared int
		var invalid *api.Error
		first := len(e.updates)
		invalid = c.pastCutOff(&c.events[i])
		if invalid == nil {
			e.updates, e.bytes, undeclared, invalid = appendEvent(encoder, e.updates, e.bytes, &c.events[i])
			// The schema that this client knows may be old, so look before saying "invalid".
			c.stale = c.stale || invalid != nil && firstRound
		}
		if inFullBuffers+len(e.bytes) > maxCallBytes {
			return api.Errorf(api.CodeTooLarge, "events: they take more than %d MiB; send fewer at a time", maxCallBytes>>20)
		}
		undeclaredInAll += undeclared
		c.results[i].Status, c.results[i].Err = api.Unknown, invalid
		if invalid != nil {
			// What is past a job's cut-off is left to live traffic, which may have brought it.
			c.results[i].Status, c.results[i].MayCount = api.Rejected, invalid.Code == api.CodeTooEarly
			encoder.LeaveOut(&c.events[i])
		}

		n := 0
		for n < len(earlier) && int(earlier[n].event) == i {
			n++
		}
		e.updates = append(e.updates[:first], c.addUpdates(e, i, earlier[:n], e.updates[first:])...)
		earlier = earlier[n:]
	}
	if firstRound && undeclaredInAll > 0 {
		c.writer.client.counters.undeclaredFields.Add(uint64(undeclaredInAll))
	}
	return nil
}

// addUpdates lists an event's updates, merging those of an earlier round with
// the newly encoded ones, and returns the ones to send.
func (c *writeCall) addUpdates(e *encoding, event int, earlier []update, encoded []codec.Update) []codec.Update {
	first := len(c.updates)
	for _, u := range earlier {
		if u.outcome != codec.WrongSchema || u.inDoubt && len(encoded) == 0 {
			c.updates = append(c.updates, u)
		}
	}
	decided := c.updates[first:]
	send := encoded[:0]
	for _, next := range encoded {
		if slices.ContainsFunc(decided, func(u update) bool { return u.entity == next.Entity }) {
			continue
		}
		inDoubt := slices.ContainsFunc(earlier, func(u update) bool { return u.entity == next.Entity && u.inDoubt })
		send, e.indexes = append(send, next), append(e.indexes, len(c.updates))
		c.updates = append(c.updates, update{event: int32(event), entity: next.Entity, inDoubt: inDoubt})
	}
	return send
}

// ownBatches makes one batch for each shard, shared with no other call.
func (c *writeCall) ownBatches(e *encoding, encoder *codec.Encoder) []*batch {
	var batches []*batch
	byShard := make([]*batch, c.codec.Shards())
	for i, update := range e.updates {
		b := byShard[update.Shard]
		if b == nil {
			b = c.writer.newBatch(update.Shard, c.only)
			b.urgent = c.check != nil
			b.builder.Reset(encoder)
			b.builder.SetSalt(c.writer.newSalt())
			byShard[update.Shard], batches = b, append(batches, b)
		}
		b.builder.Add(update.Data)
		b.members = append(b.members, member{c, e.indexes[i]})
	}
	for _, b := range batches {
		b.command = b.builder.AppendTo(b.command)
	}
	return batches
}

func (c *writeCall) abort(reason *api.Error) {
	c.writer.releaseCaller(c)
	var last *batch
	explained := reason
	for i := range c.updates {
		u := &c.updates[i]
		if u.batch != nil && u.batch != last {
			last, explained = u.batch, c.writer.explain(&u.batch.route, reason)
		}
		if u.batch != nil || u.outcome == codec.Unavailable && u.err == nil {
			u.batch, u.err = nil, explained
		}
	}
}

func (c *writeCall) finish() {
	var unknown, rejected *api.Error
	updates := c.updates
	for i := range c.results {
		n := 0
		for n < len(updates) && int(updates[n].event) == i {
			n++
		}
		r := &c.results[i]
		c.summarize(r, updates[:n])
		if c.ofCheck && c.codec != nil {
			c.codec.Schema().ExplainLongFields(&c.events[i], r)
		}
		updates = updates[n:]
		switch r.Status {
		case api.Unknown:
			unknown = cmp.Or(unknown, r.Err)
		case api.Rejected:
			rejected = cmp.Or(rejected, r.Err)
		}
	}
	done := c.done
	c.events, c.done = nil, nil // the results may outlive them, and hold c
	done.Receive(c.results, cmp.Or(unknown, rejected))
}

// summarize sums up an event's updates. On entry r is Rejected if the event is
// invalid, and has an Err if it could not be sent.
func (c *writeCall) summarize(r *api.Result, updates []update) {
	if r.Status == api.Unknown && r.Err != nil {
		return
	}
	fresh := false
	for _, u := range updates {
		switch {
		case u.outcome.OK():
			fresh = fresh || u.outcome == codec.Saved || u.outcome == codec.Repeated
		case u.outcome.Retryable():
			r.Status, r.Err = api.Unknown, u.failure()
			return
		case u.inDoubt && !c.settlesEarlierAttempt(u.outcome):
			r.Status = api.Unknown
			r.Err = api.Errorf(api.CodeUnavailable, "one try got no reply and may count, and the next was refused: %v", u.outcome.Err())
			return
		case r.Status != api.Rejected || r.Err.Code == api.CodeErased:
			r.Status, r.Err = api.Rejected, u.outcome.Err()
		}
	}
	switch {
	case r.Status == api.Rejected:
		for _, u := range updates {
			r.MayCount = r.MayCount || u.outcome.MayCount()
			if entity := c.codec.Schema().EntityByID(u.entity); entity != nil && u.outcome.OK() {
				r.SavedFor = append(r.SavedFor, entity.Name)
			}
		}
	case fresh:
		r.Status = api.Saved
	default:
		r.Status = api.Duplicate
	}
}

// settlesEarlierAttempt reports whether a refusal also settles an earlier attempt that
// got no reply. Had that attempt been saved, the shard would remember its ID and say
// duplicate; should it arrive later, it is later still. No other refusal is sure
// to last: an event that is too early now won't be in a minute.
func (c *writeCall) settlesEarlierAttempt(refusal codec.Outcome) bool {
	if refusal == codec.Erased || refusal.MayCount() {
		return true // an erasure lasts, and the others claim no more than is known
	}
	return refusal == codec.TooLate && now()-c.started < api.MinRememberIDs-time.Minute
}

func (u *update) failure() *api.Error {
	if u.err != nil {
		return u.err
	}
	return u.outcome.Err()
}
