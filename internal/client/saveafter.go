package client

import (
	"bytes"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// eventSave saves the event of a check with SaveAfter, and outlives that check. It has a write for each of the event's
// entities. Each travels inside that entity's query until a copy has answered that, and from then on it is a write like any other.
type eventSave struct {
	Write
	client   *Client
	onResult func(api.Result)
	writes   []write
	// predicted is the result that the check returns.
	predicted *api.Result
	// counted says that a copy has counted the event, in a check that didn't call it rejected.
	counted bool
	// askedAgain says that some verdict came from a read that was sent again, apart from the event's first try.
	askedAgain bool
	// firstCodec accepts the event, which the client's newest may not.
	firstCodec *codec.Codec
	// outlivesCheck says that the check has ended first, and so no longer reads the save.
	outlivesCheck bool
	// isGivenUp says that it counts in heldKeys.givingUp until it has finished.
	isGivenUp bool
	// queries holds the eventQuery of each write.
	queries []byte

	event         [1]api.Event
	inlineWrites  [4]write
	inlineMembers [4]member
}

// bytesPerSave is the size of an eventSave, and bytesPerSpilledWrite what each entity adds if its inline arrays are too small.
const bytesPerSave, bytesPerSpilledWrite = 3072, 576

func newEventSave(k *Check, current *codec.Codec, updates []codec.Update, undeclared int) *eventSave {
	s := saves.Get().(*eventSave)
	s.onResult, s.firstCodec, s.predicted = k.check.OnResult, current, new(api.Result)
	s.reusable, s.release = true, Released
	s.Options, s.self = Options{Began: k.Began, Wall: k.Wall, Timeout: flow.SaveAfterTimeout, Expires: true, Only: k.Only}, s
	s.event[0], s.heldBytes = copyEvent(k.check.Event, s.event[0].Fields)
	s.events, s.ofCheck, s.codec, s.undeclared = s.event[:], true, current, undeclared
	s.results = s.inlineResults[:]
	s.results[0].ID, s.predicted.ID = s.event[0].ID, s.event[0].ID
	current.Schema().ExplainLongFields(&s.event[0], &s.results[0])
	s.predicted.TooLong, s.predicted.NotSavedFor = slices.Clone(s.results[0].TooLong), slices.Clone(s.results[0].NotSavedFor)

	s.updates = append(s.inlineUpdates[:0], make([]update, len(updates))...)
	s.writes = append(s.inlineWrites[:0], make([]write, len(updates))...)
	members := append(s.inlineMembers[:0], make([]member, len(updates))...)
	size := 0
	for i := range updates {
		size += len(updates[i].Data) + 8 // with the rest of a query's header
	}
	s.queries = slices.Grow(s.queries, size)
	s.heldBytes += bytesPerSave + 2*size // a retry's command is as large as its query
	if len(updates) > len(s.inlineWrites) {
		s.heldBytes += len(updates) * bytesPerSpilledWrite
	}
	for i := range k.plan.Queries {
		query := &k.plan.Queries[i]
		if !bringsUpdate(*query) {
			continue
		}
		w, start := &s.writes[query.Update], len(s.queries)
		s.queries = append(s.queries, query.EventOnly()...)
		members[query.Update] = member{&s.Write, query.Update}
		w.init(query.Shard, k.Only)
		w.fromCheck, w.eventQuery, w.members = true, s.queries[start:], members[query.Update:query.Update+1]
		w.entity = updates[query.Update].Entity
		s.updates[query.Update].entity = w.entity
	}
	return s
}

// copyEvent copies an event, which the client encodes again if the schema changes, and returns its size. It keeps every
// field, since a newer schema may declare it, and every string whole, since the event's fingerprint covers all of it.
func copyEvent(event *api.Event, room []api.Field) (_ api.Event, bytes int) {
	const largeBytes = 4 << 10
	kept := api.Event{ID: event.ID, Time: event.Time, Fields: append(room, event.Fields...)}
	for _, f := range kept.Fields {
		bytes += len(f.Name) + len(f.Value.Text()) + 48
	}
	if bytes <= largeBytes {
		return kept, bytes
	}
	// The clones let go of the request that the strings may be part of.
	kept.ID = strings.Clone(event.ID)
	for i, f := range event.Fields {
		kept.Fields[i] = api.Field{Name: strings.Clone(f.Name), Value: f.Value.Clone()}
	}
	return kept, bytes
}

// start registers the save and its writes. The check then sends those along with its reads.
func (s *eventSave) start(c *Client) {
	s.client = c
	c.unsaved.Add(1)
	c.stats.UndeclaredFields += uint64(s.undeclared)
	s.undeclared = 0
	c.register(&s.call, &c.calls.saves)
	s.unsettled++ // until sendRest
	for i := range s.writes {
		w := &s.writes[i]
		s.expect(w)
		w.save, w.parked = s, true
		w.salt = s.saltOfNextWrite(c)
		w.ackWithin = c.pace().AcknowledgeCheck
		if c.hasRoom(writeOp, w.shard) {
			w.saveBytes = s.heldBytes / len(s.writes)
			c.charge(&w.op, w.saveBytes)
		} else {
			c.fail(&w.op, errQueueFull)
		}
	}
}

// isOfPendingEvent reports whether a write of a check's event must be tried for the whole time, however many others are refused.
func (w *write) isOfPendingEvent() bool {
	return len(w.members) > 0 && w.members[0].call.calledPending
}

// passChargeOn has another write of a check's event pay for this one's part of the eventSave, since any of them keeps it all alive.
func (w *write) passChargeOn(c *Client) {
	bytes := w.saveBytes
	w.saveBytes = 0
	if bytes == 0 || len(w.members) == 0 {
		return
	}
	for _, u := range w.members[0].call.updates {
		if heir := u.write; heir != nil && !heir.done {
			heir.saveBytes += bytes
			c.charge(&heir.op, bytes)
			return
		}
	}
}

// sendRest routes the writes that no read carries, as when the check has ended unasked.
func (s *eventSave) sendRest(c *Client) {
	for i := range s.writes {
		if w := &s.writes[i]; w.carrier == nil {
			w.travelAlone(c)
		}
	}
	s.unsettled--
	s.endIfSettled(c)
}

// travelWith has a read carry the write. If the read's query is of a newer schema, a parked write takes the event from it.
func (w *write) travelWith(r *read) {
	isFirst := w.carrier == nil
	w.carrier = r
	if isFirst || !w.parked || w.done || bytes.Equal(r.query.EventOnly(), w.eventQuery) {
		return
	}
	w.eventQuery, w.command = bytes.Clone(r.query.EventOnly()), nil
}

// travelAlone parts a write from its read, and routes it if it is parked.
func (w *write) travelAlone(c *Client) {
	parked := w.parked
	w.carrier, w.parked = nil, false
	switch {
	case !parked || c.discard(&w.op):
	case w.wasHeldBack && w.only == 0:
		c.postUnsent(w)
	default:
		w.tries = 0
		c.route(&w.op)
	}
}

// writeOf returns the write for a query's entity, or nil. s may be nil, and the query may be of a later plan than s.
func (s *eventSave) writeOf(query *codec.Query) *write {
	if s == nil || !bringsUpdate(*query) {
		return nil
	}
	entity := codec.EntityOf(query.Key())
	for i := range s.writes {
		if w := &s.writes[i]; w.entity == entity && w.shard == shardOf(query.Shard) {
			return w
		}
	}
	return nil
}

var errNotTaken = api.Errorf(api.CodeUnavailable,
	"no primary has promised to save the event yet: one is busy or being replaced, the schema is changing, or the event is nearly too late or too early")

func bringsUpdate(q codec.Query) bool { return q.Use.CountsPending() && q.Update >= 0 }

// checkHasEnded sums up what the copies that answered expect of the event, and returns the check's error. A rejection fails the check.
func (s *eventSave) checkHasEnded(c *Client, plan *codec.Plan, err *api.Error) *api.Error {
	r := s.predicted
	r.Status = api.Pending
	// A plan that was made anew for a schema which refuses the event has no verdict on it.
	if len(s.writes) > 0 && !slices.ContainsFunc(plan.Queries, bringsUpdate) {
		r.Status = api.Unknown
	}
	var rejection *api.Error
	mayCount, counted := false, false
	for i := range plan.Queries {
		q := &plan.Queries[i]
		switch outcome := q.Verdict.Outcome(); {
		case !bringsUpdate(*q):
		case isExcusedAtNewType(outcome) && foreseesDuplicateAtOlderType(c.view.Schema, plan, q):
		case outcome.OK() || outcome.Retryable():
			mayCount = true // for this entity
			counted = counted || outcome == codec.Saved
			if !q.Verdict.Taken() {
				r.Status = api.Unknown
			}
		default:
			// A try that got no reply may yet arrive, and be on time by then.
			unanswered := s.askedAgain || q.Update < len(s.writes) && s.writes[q.Update].inDoubt
			mayCount = mayCount || q.Verdict.MayCount() || outcome == codec.TooEarly && unanswered
			if rejection == nil || rejection.Code == api.CodeErased {
				rejection = outcome.Err()
			}
		}
	}
	if rejection == nil && !s.waiting() {
		rejection, mayCount = s.rejectionByLog()
	}
	// An erasure concerns one entity, so the event must still be saved for the others.
	stopsEvent := rejection != nil && rejection.Code != api.CodeErased
	if s.waiting() { // once it has ended, another goroutine may be finishing it
		s.counted = counted && !stopsEvent
	}
	switch {
	case rejection != nil:
		r.Status, r.Err, r.MayCount, err = api.Rejected, rejection, mayCount, rejection
		if s.waiting() && stopsEvent {
			s.rejected = new(*r)
		}
	case err != nil:
		r.Status, r.Err = api.Unknown, err
	case r.Status == api.Unknown || slices.ContainsFunc(s.updates, func(u update) bool { return u.err != nil }):
		r.Status, r.Err = api.Unknown, errNotTaken
	case s.waiting():
		// A pending event must be saved, even if its check was for one node and that is then deposed.
		s.Only, s.calledPending = 0, true
		for i := range s.writes {
			s.writes[i].only = 0
		}
	}
	for i := range s.writes {
		if w := &s.writes[i]; r.Status == api.Unknown && s.waiting() && !w.isSettled {
			c.watchUpdate(w)
		}
		s.writes[i].travelAlone(c)
	}
	return err
}

// rejectionByLog is for a save whose outcomes have overtaken its check's answers. Those may count an event that a shard has then
// rejected, and the save has ended without knowing that. So the check fails, and its caller is told.
func (s *eventSave) rejectionByLog() (rejection *api.Error, mayCount bool) {
	for _, u := range s.updates {
		isExcused := isExcusedAtNewType(u.outcome) && isDuplicateAtOlderType(s.codec.Schema(), s.updates, u.entity)
		if u.outcome.OK() || u.outcome.Retryable() || u.outcome == codec.Unattributed || isExcused {
			mayCount = true
			continue
		}
		if mayCount = mayCount || u.outcome.MayCount() || u.inDoubt; rejection == nil || rejection.Code == api.CodeErased {
			rejection = u.outcome.Err()
		}
	}
	return rejection, mayCount
}

// unwatch runs as the save ends.
func (s *eventSave) unwatch(c *Client) {
	givenUp := s.rejected == nil && s.Only == 0 && !c.closed && !s.isSettledEverywhere()
	if s.isGivenUp = givenUp; givenUp {
		c.heldKeys.givingUp.Add(1)
	}
	for i := range s.writes {
		c.unwatchUpdate(&s.writes[i], givenUp && !s.writes[i].isSettled)
	}
}

func (s *eventSave) finish() {
	_ = s.summarizeAll() // the error is the result's own
	result := s.results[0]
	if result.Status == api.Unknown && s.rejected != nil {
		result = *s.rejected
		s.giveUp(s.rejected.Err) // for the log, since a copy that has counted the event will have it saved or marked
	}
	// A node that was asked alone and is not the primary has promised nothing, and its caller is told so.
	if result.Status == api.Unknown && (s.Only == 0 || result.Err.Code != api.CodeNotPrimary) || result.Status == api.Rejected && s.counted {
		s.giveUp(result.Err)
	}
	if s.isGivenUp {
		s.client.heldKeys.givingUp.Add(-1)
	}
	if s.onResult != nil {
		s.onResult(result)
	}
	s.client.unsaved.Add(-1)
}

func (u *update) needsNoMark() bool {
	return u.outcome.OK() || u.outcome == codec.Unattributed || u.outcome == codec.Erased || u.outcome == codec.IDConflict
}

// isSettledEverywhere reports whether each of the event's entities holds its ID or has been erased. An event that a newer schema
// refuses has lost the updates that were unsettled.
func (s *eventSave) isSettledEverywhere() bool {
	return len(s.updates) >= len(s.writes) && !slices.ContainsFunc(s.updates, func(u update) bool { return !u.needsNoMark() })
}

// giveUp reports an event that ends unsaved, unless it is settled everywhere.
func (s *eventSave) giveUp(reason *api.Error) {
	if s.isSettledEverywhere() {
		return
	}
	var settledFor []schema.EntityID
	for _, u := range s.updates {
		if u.needsNoMark() {
			settledFor = append(settledFor, u.entity)
		}
	}
	var hotFor []schema.EntityID
	for i := range s.writes {
		if s.writes[i].lane.yielding == alwaysYields {
			hotFor = append(hotFor, s.writes[i].entity)
		}
	}
	s.client.giveUp(GivenUp{Event: &s.event[0], Reason: reason, Codec: s.firstCodec, SettledFor: settledFor, HotFor: hotFor, LogOnly: s.rejected != nil || s.wasDenied()})
}

// wasDenied reports whether every entity has refused the client's token before it could count the event.
func (s *eventSave) wasDenied() bool {
	mayCount := func(u update) bool { return u.inDoubt || u.err == nil || !deniesToken(u.err) }
	return !s.counted && !slices.ContainsFunc(s.updates, mayCount)
}

// GivenUp is the event of a check with SaveAfter that the client has stopped trying to save.
type GivenUp struct {
	Event  *api.Event
	Reason *api.Error
	// Codec, if not nil, is one that accepts the event.
	Codec *codec.Codec
	// SettledFor are the types of entity whose windows need no mark.
	SettledFor []schema.EntityID
	// HotFor are those whose entity was hot. Such events come by the thousand, so they share a span in place of a mark each.
	HotFor []schema.EntityID
	// LogOnly says that the sender marks no window. The token had no right to the event from the start, or its check called it rejected.
	LogOnly bool
}

func (c *Client) giveUp(g GivenUp) {
	c.abandoned.Add(1)
	if c.config.OnGiveUp != nil {
		c.config.OnGiveUp(g)
	}
}

// startSuccessor is for a check that ends before it could send its event, which may need a newer schema. A copy of the
// check goes on waiting for the map, and then saves or rejects the event as the check would have.
func (k *Check) startSuccessor(c *Client, reason *api.Error) {
	event := *k.check.Event
	event.Fields = slices.Clone(event.Fields)
	next := &Check{check: k.check, done: successorEnd{c}, successorIn: c, plan: plans.Get().(*codec.Plan), needsMap: true}
	next.check.Event, next.check.Questions, next.check.Into = &event, slices.Clone(k.check.Questions), nil
	for i, question := range k.check.Questions {
		next.check.Questions[i].KeyParts = slices.Clone(question.KeyParts)
	}
	next.result.Answers = next.newAnswers(len(k.check.Questions))
	next.self, next.Options = next, k.Options
	next.Timeout, next.Expires, next.Failure, next.ContextEnded = flow.SaveAfterTimeout, true, reason, true
	k.check.OnResult = nil
	c.unsaved.Add(1)
	c.register(&next.call, &c.calls.timed)
	c.awaitMap(&next.call)
}

// successorEnd is the Receiver of a successor, whose event has by then a result or an eventSave.
type successorEnd struct{ client *Client }

func (e successorEnd) Receive(api.CheckResult, *api.Error) { e.client.unsaved.Add(-1) }
