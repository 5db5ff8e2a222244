package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// MaxCallBytes leaves room for a frame's and a command's headers, even if all of a call's updates are for one shard.
	MaxCallBytes = wire.MaxMessageBytes - 1<<20
	// A buffer that grew past maxKeptBuffer is left to the garbage collector.
	maxKeptBuffer = 1 << 20
)

// encoding is scratch space for turning a call's events into updates.
type encoding struct {
	live    *codec.Encoder
	updates []codec.Update // those to send
	indexes []int          // of each in the call's updates
	bytes   []byte
}

var encodings = sync.Pool{New: func() any { return new(encoding) }}

func newEncoding() *encoding {
	e := encodings.Get().(*encoding)
	e.updates, e.indexes, e.bytes = e.updates[:0], e.indexes[:0], e.bytes[:0]
	return e
}

func (e *encoding) recycle() {
	if cap(e.bytes) <= maxKeptBuffer {
		poison.Bytes(e.bytes)
		encodings.Put(e)
	}
}

// sizesIfLarge returns the size of each shard's updates, or nil if the call is small.
func (e *encoding) sizesIfLarge(shards int) []int {
	if cap(e.bytes) <= maxKeptBuffer {
		return nil
	}
	sizes := make([]int, shards)
	for i := range e.updates {
		sizes[e.updates[i].Shard] += len(e.updates[i].Data)
	}
	return sizes
}

// sortByType orders the updates by entity type, and keeps their order within each.
func (e *encoding) sortByType() {
	order := e.order(func(a, b *codec.Update) int { return int(a.Entity) - int(b.Entity) })
	updates, indexes := slices.Clone(e.updates), slices.Clone(e.indexes)
	for to, from := range order {
		e.updates[to], e.indexes[to] = updates[from], indexes[from]
	}
}

// order returns the positions of the updates, as a stable sort would arrange them.
func (e *encoding) order(compare func(a, b *codec.Update) int) []int {
	order := make([]int, len(e.updates))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return compare(&e.updates[a], &e.updates[b]) })
	return order
}

func (e *encoding) liveEncoder(current *codec.Codec) *codec.Encoder {
	if e.live == nil || e.live.Codec() != current {
		e.live = current.NewEncoder()
	}
	return e.live
}

func (w *Write) takeEncoding() *encoding {
	e := w.encoding
	w.encoding = nil
	return e
}

// encode encodes the events with a view's schema, and prepares each update that an earlier round has not decided.
func (w *Write) encode(view *View) {
	e, firstRound, earlier := newEncoding(), w.codec == nil, w.updates
	w.codec, w.stale = view.Codec, false
	w.encodedFor, w.mayBeValid = view.Schema.Version, nil
	if w.check != nil && !firstRound && w.refusal == nil { // its queries travel with the event, so they need the same schema
		w.check.confirmed = w.confirmed
		w.check.encode(view)
	}
	if w.ofCheck { // this derives the event's fields, which must not wait until the call ends under the client's lock
		view.Schema.ExplainLongFields(&w.events[0], &w.results[0])
	}
	encoder, failure := w.encoder(e)
	if failure == nil {
		failure = w.encodeEvents(e, encoder, firstRound)
	}
	switch {
	case failure != nil && firstRound && failure.Code == api.CodeTooLarge:
		w.tooLarge, w.stale = failure, false
	case failure != nil:
		w.updates, w.stale = earlier, false
		for i := range w.results {
			w.results[i].Err = failure
		}
	case w.imported != nil || w.Only != 0 || w.ofCheck:
		w.writes = w.ownWrites(e, encoder)
	default:
		w.encoding = e
		return
	}
	e.recycle()
}

func (w *Write) encoder(e *encoding) (*codec.Encoder, *api.Error) {
	if w.imported == nil {
		return e.liveEncoder(w.codec), nil
	}
	chunk, err := w.codec.NewChunk(&w.imported.Import)
	if err != nil {
		return nil, err
	}
	chunk.DigestValues(w.imported.Events)
	erased := w.imported.Erased
	if w.imported.ErasedUnder != w.codec.Schema().Version { // under this one, the events may name keys that nobody has looked up
		erased.LookedAt = min(erased.LookedAt, 1)
	}
	chunk.SetErasedKeys(erased)
	chunk.RouteAsOf(w.imported.TakenUnder)
	// Trusting one clock alone, if it ran ahead, would lose events.
	if recorded := w.imported.Recorded; !recorded.IsZero() && recorded.Before(w.Wall.Add(time.Second)) {
		chunk.SkipExpired(recorded)
	}
	return chunk.NewEncoder(), nil
}

func (w *Write) encodeEvents(e *encoding, encoder *codec.Encoder, firstRound bool) *api.Error {
	earlier := w.updates
	w.updates = w.inlineUpdates[:0]
	if !firstRound || len(w.events) > 1 {
		w.updates, w.spareUpdates = slices.Grow(w.spareUpdates, len(w.events)*min(len(w.codec.Schema().Entities), 3)), nil
	}
	appendEvent := (*codec.Encoder).Append
	if w.ofCheck {
		appendEvent = (*codec.Encoder).AppendCheckEvent
	}
	inFullBuffers := 0
	for i := range w.events {
		// Updates point into the buffer, and so would keep every array that it outgrew.
		if len(e.bytes) > maxKeptBuffer {
			inFullBuffers += len(e.bytes)
			e.bytes = make([]byte, 0, maxKeptBuffer+maxKeptBuffer/8)
		}
		first, undeclared := len(e.updates), 0
		invalid := cmp.Or(w.refusal, w.pastCutOff(&w.events[i]))
		if invalid == nil {
			e.updates, e.bytes, undeclared, invalid = appendEvent(encoder, e.updates, e.bytes, &w.events[i])
			if w.SavedTypes != nil {
				e.updates = slices.DeleteFunc(e.updates, func(u codec.Update) bool { return !slices.Contains(*w.SavedTypes, u.Entity) })
			}
			// The schema that this client knows may be old, so look before saying "invalid".
			if invalid != nil && !w.confirmed && schema.CheckEnvelope(&w.events[i]) == nil {
				w.mayBeValid, w.stale = append(w.mayBeValid, i), true
			}
		}
		if inFullBuffers+len(e.bytes) > MaxCallBytes {
			return api.Errorf(api.CodeTooLarge, "events: they take more than %d MiB; send fewer at a time", MaxCallBytes>>20)
		}
		if firstRound {
			w.undeclared += undeclared
		}
		w.results[i].Status, w.results[i].Err = api.Unknown, invalid
		if invalid != nil {
			// What is past a job's cut-off is left to live traffic, which may have brought it.
			w.results[i].Status, w.results[i].MayCount = api.Rejected, invalid.Code == api.CodeTooEarly
			encoder.LeaveOut(&w.events[i])
		}

		n := 0
		for n < len(earlier) && int(earlier[n].event) == i {
			n++
		}
		tried, listed := earlier[:n], len(w.updates)
		if n > 0 && tried[0].isLookup {
			tried = nil
		}
		e.updates = append(e.updates[:first], w.addUpdates(e, i, tried, e.updates[first:])...)
		earlier = earlier[n:]
		switch {
		case invalid == nil || w.imported != nil:
		case len(w.updates) > listed: // an earlier call may also have reached the entities that refused the schema
			isDuplicate := func(u update) bool { return u.outcome == codec.Duplicate }
			w.results[i].MayCount = w.results[i].MayCount || slices.ContainsFunc(w.updates[listed:], isDuplicate)
		case w.ofCheck && w.check == nil: // it saves after, so it was valid when it was first sent, and perhaps in an earlier call
			w.results[i].MayCount = true
		case (w.confirmed || w.refusal != nil) && mayHaveBeenAccepted(w.codec.Schema(), &w.events[i]):
			w.addLookups(e, encoder, i)
		}
	}
	return nil
}

func (w *Write) pastCutOff(event *api.Event) *api.Error {
	if w.imported == nil || event.Time.UnixMilli() < w.imported.Before.UnixMilli() || api.CheckTime(event.Time) != nil {
		return nil
	}
	return api.Errorf(api.CodeTooEarly, "time: is not before the job's cut-off, %s", w.imported.Before.UTC().Format(time.RFC3339Nano))
}

// addUpdates lists an event's updates, merging those of an earlier round with the newly encoded ones, and returns the
// ones to send.
func (w *Write) addUpdates(e *encoding, event int, earlier []update, encoded []codec.Update) []codec.Update {
	first := len(w.updates)
	for _, u := range earlier {
		if u.outcome != codec.WrongSchema || u.inDoubt && len(encoded) == 0 {
			w.updates = append(w.updates, u)
		}
	}
	decided := w.updates[first:]
	send := encoded[:0]
	for _, next := range encoded {
		if slices.ContainsFunc(decided, func(u update) bool { return u.entity == next.Entity }) {
			continue
		}
		inDoubt := slices.ContainsFunc(earlier, func(u update) bool { return u.entity == next.Entity && u.inDoubt })
		send, e.indexes = append(send, next), append(e.indexes, len(w.updates))
		w.updates = append(w.updates, update{event: int32(event), entity: next.Entity, inDoubt: inDoubt})
	}
	return send
}

// ownWrites makes one write for each shard, shared with no other call. A check gets one for each entity, to carry that entity's query.
func (w *Write) ownWrites(e *encoding, encoder *codec.Encoder) (writes []*write) {
	order := e.order(func(a, b *codec.Update) int { return a.Shard - b.Shard })
	var builder codec.Builder
	for len(order) > 0 {
		own, shard := new(write), e.updates[order[0]].Shard
		own.init(shard, w.Only)
		builder.Reset(encoder)
		for ; len(order) > 0 && e.updates[order[0]].Shard == shard && (w.check == nil || own.members == nil); order = order[1:] {
			builder.Add(e.updates[order[0]].Data)
			own.members = append(own.members, member{w, e.indexes[order[0]]})
		}
		own.command = builder.AppendTo(nil)
		writes = append(writes, own)
	}
	return writes
}
