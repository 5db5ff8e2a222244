package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Write is a call that changes something. An event becomes an update for each of its entities, and these succeed or
// fail one by one.
type Write struct {
	call
	events   []api.Event // nil for a call that brings its own commands
	imported *Import
	done     Receiver[[]api.Result]
	// ofCheck says that its event is a check's, and check is that check if it waits for the event to be saved.
	ofCheck bool
	check   *Check
	salt    uint64 // of its last write
	// refusal, if set, rejects that event under any schema, and the call only looks its ID up.
	refusal *api.Error

	codec *codec.Codec // that the updates were encoded with
	// encoding and writes are what encode has prepared for submit: updates to gather, or writes that no other call shares.
	encoding   *encoding
	writes     []*write
	undeclared int
	// tooLarge, if set, ends a caller's write without results, and rejects a check's event.
	tooLarge *api.Error

	results   []api.Result
	updates   []update // in the order of the events
	unsettled int
	// stale means that something was refused which a newer schema may accept.
	stale bool
	// encodedFor is the schema's version in this round. mayBeValid lists the events that it refuses, while it isn't confirmed.
	encodedFor uint32
	mayBeValid []int
	// isCaller says that the call counts among the gatherer's callers.
	isCaller bool
	// took is how long it ran, once it has ended.
	took time.Duration

	// These are for the event of a check that saves after.
	// rejected, if set, is what the check has told its caller, and the event is then not sent again.
	// heldBytes is the memory that it keeps alive until its last write ends.
	heldBytes int
	rejected  *api.Result
	// calledPending says that the check's caller was told pending, and so won't send the event again.
	calledPending bool
	// wasMerged says that a try which got no reply was in a command with another salt than the event's.
	wasMerged bool

	// Space for a call of one event, which then needs no other allocation.
	inlineResults [1]api.Result
	inlineUpdates [4]update
	// spareUpdates is left from an earlier call.
	spareUpdates []update
}

// update is the fate of one event at one entity.
type update struct {
	event   int32
	entity  schema.EntityID
	outcome codec.Outcome // Unavailable while it isn't known
	inDoubt bool          // an earlier attempt may have been saved, or may yet be
	// isLookup says that the event is invalid, and the update only asks whether the entity holds its ID.
	isLookup bool
	write    *write     // that carries it, while it is unsettled
	err      *api.Error // why its outcome isn't known
}

// NewRecord returns a call that saves events. Until done has its results, the events must not be changed.
func NewRecord(view *View, options Options, events []api.Event, done Receiver[[]api.Result]) *Write {
	w := records.Get().(*Write)
	w.events, w.done, w.reusable = events, done, true
	w.begin(view, options)
	return w
}

// Import is a chunk of history, with the time at which the catalog recorded its job.
type Import struct {
	api.Import
	Recorded time.Time
	// Erased was looked up under the version ErasedUnder of the schema.
	Erased      codec.ErasedKeys
	ErasedUnder uint32
	// TakenUnder, if not 0, is the earlier version of the schema under which the shards took all of the chunk.
	TakenUnder uint32
}

// NewImport returns a call that loads a chunk of history.
func NewImport(view *View, options Options, chunk Import, done Receiver[[]api.Result]) *Write {
	w := &Write{events: chunk.Events, imported: &chunk, done: done}
	w.begin(view, options)
	return w
}

// NewCommand returns a call that logs one encoded command in each of the shards. Once it has ended, see Outcomes.
func NewCommand(options Options, shards []int, command []byte, done Receiver[[]api.Result]) *Write {
	call := &Write{done: done}
	call.Options, call.self = options, call
	count := codec.Count(command)
	call.updates = make([]update, len(shards)*count)
	for n, shard := range shards {
		// A consumer has many commands under way, and no caller is blocked on one, unless it says so.
		w := &write{command: slices.Clone(command), urgent: options.Blocking || !codec.KindOf(command).FromConsumer()}
		w.init(shard, options.Only)
		w.members = make([]member, count)
		for i := range w.members {
			w.members[i] = member{call, n*count + i}
		}
		call.writes = append(call.writes, w)
	}
	return call
}

// Outcomes returns those of a command, shard by shard, or why one is unknown.
func (w *Write) Outcomes() ([]codec.Outcome, *api.Error) {
	outcomes := make([]codec.Outcome, len(w.updates))
	for i, u := range w.updates {
		if u.err != nil {
			return nil, u.err
		}
		outcomes[i] = u.outcome
	}
	return outcomes, nil
}

func (w *Write) begin(view *View, options Options) {
	w.Options, w.self = options, w
	if len(w.events) > api.MaxEvents {
		w.tooLarge = api.Errorf(api.CodeTooLarge, "events: there are %d, and the limit is %d", len(w.events), api.MaxEvents)
		return
	}
	w.results = w.inlineResults[:]
	if len(w.events) != 1 || w.reusable {
		w.results = make([]api.Result, len(w.events))
	}
	for i := range w.events {
		w.results[i] = api.Result{ID: w.events[i].ID, Err: options.Failure}
	}
	if options.Failure == nil {
		w.encode(view)
	}
}

func (w *Write) submit(c *Client) {
	c.stats.UndeclaredFields += uint64(w.undeclared)
	w.undeclared = 0
	if w.encoding == nil {
		w.submitOwnWrites(c)
		return
	}
	if !w.isCaller {
		w.isCaller = true
		c.gatherer.callers.Called(w.Began)
	}
	if !c.waitForRoom(w) {
		c.gather(w)
	}
}

// submitOwnWrites sends the writes that hold only this call's updates.
func (w *Write) submitOwnWrites(c *Client) {
	writes := w.writes
	w.writes = nil
	w.unsettled++ // or a write that fails at once would end the call before the rest are sent
	for _, own := range writes {
		w.expect(own)
		own.command = codec.WithSalt(own.command, w.saltOfNextWrite(c))
		own.inDoubt = w.ofCheck && slices.ContainsFunc(own.members, func(m member) bool { return w.updates[m.index].inDoubt })
		own.wasAsked = w.ofCheck && w.check == nil // a copy may have had it saved under the earlier schema
		if codec.KindOf(own.command).FromConsumer() {
			own.ackWithin = min(c.pace().Acknowledge-c.pace().Gather, flow.NodeDeadline) // the shard's next command waits for it
			own.ofStream, own.small = true, len(own.command) <= flow.SmallQueueBytes && c.hasTicket()
		}
		own.urgent = own.urgent || w.check != nil
		if w.check != nil && !w.updates[own.members[0].index].isLookup {
			own.check, own.along = w.check, w.check.queryToSendAlong(own.command)
		}
		own.fromCheck = w.ofCheck && w.check == nil
		if save, ok := w.self.(*eventSave); ok {
			save.passLaneOn(own)
		}
		own.saveBytes = w.heldBytes / len(writes)
		c.submit(&own.op, len(own.command)+len(own.members)*bytesPerUpdate+own.saveBytes)
	}
	w.unsettled--
	w.endIfSettled(c)
}

// saltOfNextWrite gives all the writes of a check's event one salt, so that a shard knows a retry even under another schema.
func (w *Write) saltOfNextWrite(c *Client) uint64 {
	if !w.ofCheck || w.salt == 0 {
		w.salt = c.newSalt()
	}
	return w.salt
}

// expect notes that a write carries some of the call's updates.
func (w *Write) expect(own *write) {
	w.unsettled += len(own.members)
	for _, m := range own.members {
		w.updates[m.index].write = own
	}
}

// endIfSettled ends a call whose updates are all settled, unless a newer schema may yet change the outcome.
func (w *Write) endIfSettled(c *Client) {
	switch {
	case w.unsettled > 0 || !w.waiting():
	case w.stale && w.events != nil:
		c.awaitMap(&w.call)
		c.calls.someOutdated = c.calls.someOutdated || w.isOutdated(c.view)
	default:
		w.end(c)
	}
}

// isOutdated reports whether a view has a newer schema than the one that shards have refused.
func (w *Write) isOutdated(view *View) bool {
	return len(w.mayBeValid) == 0 && view.Schema.Version > w.encodedFor
}

func (w *Write) end(c *Client) {
	w.took = c.now - w.Began
	w.reportConflictsAtNewTypes(c)
	if w.isCaller {
		c.gatherer.callers.Answered(c.now)
	}
	if w.check == nil {
		c.end(&w.call)
		return
	}
	w.state = callEnded
	w.check.eventSettled(c, &w.results[0], w.summarizeAll())
}

func (w *Write) abort(c *Client, reason *api.Error) {
	if w.encoding != nil {
		w.takeEncoding().recycle()
	}
	for _, i := range w.mayBeValid {
		w.results[i].Status, w.results[i].Err = api.Unknown, unconfirmed(w.results[i].Err, reason)
	}
	var last *write
	explained := reason
	for i := range w.updates {
		u := &w.updates[i]
		if u.write != nil && u.write != last {
			last, explained = u.write, c.explain(&u.write.op, reason)
		}
		if u.write != nil || u.outcome == codec.Unavailable && u.err == nil {
			u.write, u.err = nil, explained
		}
	}
	w.end(c)
}

// unconfirmed adds to the reason that a call ends what the client's own schema has against it.
func unconfirmed(invalid, reason *api.Error) *api.Error {
	return reason.Citing(", before the cluster had confirmed the client's schema, which says: ", invalid)
}

func (w *Write) finish() {
	done := w.done
	if w.tooLarge != nil {
		done.Receive(nil, w.tooLarge)
		return
	}
	err := w.summarizeAll()
	w.events, w.done = nil, nil // the results may outlive them, and hold w
	done.Receive(w.results, err)
}

// summarizeAll fills in the results. It returns the error of the first Unknown event, or else of the first Rejected one.
func (w *Write) summarizeAll() *api.Error {
	var unknown, rejected *api.Error
	updates := w.updates
	for i := range w.results {
		n := 0
		for n < len(updates) && int(updates[n].event) == i {
			n++
		}
		r := &w.results[i]
		switch {
		case w.tooLarge != nil: // nothing was sent
			r.Status, r.Err = api.Rejected, w.tooLarge
		case n > 0 && updates[0].isLookup:
			r.MayCount = r.Status == api.Rejected && w.lookupsLeaveDoubt(&w.events[i], updates[:n])
		default:
			w.summarize(r, updates[:n])
		}
		updates = updates[n:]
		switch r.Status {
		case api.Unknown:
			unknown = cmp.Or(unknown, r.Err)
		case api.Rejected:
			rejected = cmp.Or(rejected, r.Err)
		}
	}
	return cmp.Or(unknown, rejected)
}

// summarize sums up an event's updates. On entry r is Rejected if the event is
// invalid, and has an Err if it could not be sent.
func (w *Write) summarize(r *api.Result, updates []update) {
	if r.Status == api.Unknown && r.Err != nil {
		return
	}
	fresh := false
	for _, u := range updates {
		switch {
		case u.outcome.OK():
			fresh = fresh || u.outcome != codec.Duplicate && !isDuplicateAtOlderType(w.codec.Schema(), updates, u.entity)
		case isExcusedAtNewType(u.outcome) && isDuplicateAtOlderType(w.codec.Schema(), updates, u.entity):
		case u.outcome == codec.Unattributed && w.check != nil: // it is durable, so the check has answers, and it may have saved the event
			fresh = true
		case u.outcome.Retryable(), u.outcome == codec.Unattributed:
			r.Status, r.Err = api.Unknown, u.failure()
			return
		case u.inDoubt && !w.settlesEarlierAttempt(u.outcome):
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
			if entity := w.codec.Schema().EntityByID(u.entity); entity != nil && u.outcome.OK() {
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
func (w *Write) settlesEarlierAttempt(refusal codec.Outcome) bool {
	if refusal == codec.Erased || refusal.MayCount() {
		return true // an erasure lasts, and the others claim no more than is known
	}
	return (refusal == codec.TooLate || refusal == codec.PredatesType) && w.took < api.MinRememberIDs-time.Minute
}

func (u *update) failure() *api.Error {
	if u.err != nil {
		return u.err
	}
	return u.outcome.Err()
}
