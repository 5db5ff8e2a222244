package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Read appends the answer to a query, taken from one moment of the entity's state. index is that of the last entry
// that the state reflects. The questions' "now" is the later of now and the shard's stamp. On an error dst comes back
// as it was.
func (s *Shard) Read(dst, query []byte, now int64) (answer []byte, index uint64, err error) {
	return s.ReadOver(dst, codec.ParseQuery(query), nil, now)
}

// ReadOver is Read for a query that may count pending updates.
func (s *Shard) ReadOver(dst []byte, query *codec.ParsedQuery, pending *Overlay, now int64) (answer []byte, index uint64, err error) {
	var deferred DeferredReductions
	answer, index, err = s.ReadDeferring(dst, query, pending, nil, now, &deferred)
	answer, err = deferred.Finish(answer, err)
	return answer, index, err
}

// ReadDeferring is ReadOver for a caller that holds a lock. Once it has released that, it must pass the answer through deferred.Finish.
func (s *Shard) ReadDeferring(dst []byte, query *codec.ParsedQuery, pending *Overlay, pages *Pages, now int64, deferred *DeferredReductions) (answer []byte, index uint64, err error) {
	answer, index, err = s.readWithin(dst, query, pending, pages, now, smallAnswerBytes, deferred)
	if err == nil {
		return answer, index, nil
	}
	if needed, ok := errors.AsType[NeedsRoom](err); ok {
		// Finding that much memory takes longer than filling it, and must not keep writes waiting.
		grown := slices.Grow(dst, int(needed+needed/8))
		clear(grown[len(grown):cap(grown)])
		return s.readWithin(grown, query, pending, pages, now, maxAnswerBytes, deferred)
	}
	return answer, index, err
}

// NeedsRoom is an error of ReadWithin, and the size of the answer.
type NeedsRoom int

func (n NeedsRoom) Error() string { return fmt.Sprintf("the answer needs %d bytes", int(n)) }

// ReadWithin is ReadOver, but only measures an answer whose items would take it past room bytes, or whose reductions would take long.
func (s *Shard) ReadWithin(dst []byte, query *codec.ParsedQuery, pending *Overlay, pages *Pages, now int64, room int) (answer []byte, index uint64, err error) {
	return s.readWithin(dst, query, pending, pages, now, room, nil)
}

func (s *Shard) readWithin(dst []byte, query *codec.ParsedQuery, pending *Overlay, pages *Pages, now int64, room int, deferred *DeferredReductions) (answer []byte, index uint64, err error) {
	answer, index, err = s.readLocked(dst, query, pending, pages, now, room, deferred)
	switch {
	case err == nil || !errors.Is(err, ErrNeedsPages):
	case pages == nil:
		err = s.readBlocking(func(pages *Pages) (err error) {
			answer, index, err = s.readLocked(dst, query, pending, pages, now, room, deferred)
			return err
		})
	case pages.GivenUp:
		err = ErrUnavailable // an inspection can't be flagged
	}
	return answer, index, err
}

func (s *Shard) readLocked(dst []byte, query *codec.ParsedQuery, pending *Overlay, pages *Pages, now int64, room int, deferred *DeferredReductions) (answer []byte, index uint64, err error) {
	s.lockFor(query)
	defer s.mu.RUnlock()
	if codec.IsFollowQuery(query.Data) && !s.closed {
		if codec.InspectKeptErasures.IsKindOf(query.Data) {
			return append(dst, s.following.erasures...), s.index, nil
		}
		return s.describeFollowing().AppendTo(dst), s.index, nil
	}
	if !s.serving() || s.store.follows || s.store.isSealed {
		return dst, s.index, ErrUnavailable
	}
	var v view
	v.key, v.mayLackPending = query.Key, query.MayLackPending
	v.now = min(max(now, s.store.stamp), api.MaxTimeMillis)
	v.maxLength = len(dst) + room
	v.mayDefer, v.historyStarts = deferred != nil, s.historyStarts
	switch {
	case codec.IsInspection(query.Data):
		answer, err = s.store.inspect(dst, query.Data, pages, now)
	case s.store.usesDisk:
		answer, err = s.readWithDisk(dst, query, pending, pages, &v, deferred)
	default:
		answer, err = s.read(dst, query, pending, &v, deferred)
	}
	if err != nil {
		return dst, s.index, err
	}
	return answer, s.index, nil
}

func (s *Shard) read(dst []byte, query *codec.ParsedQuery, pending *Overlay, v *view, deferred *DeferredReductions) ([]byte, error) {
	st := s.store
	r, version, key, own := query.Questions, query.Version, query.Key, &query.Event
	e, start := st.entityOf(key), len(dst)
	v.askedUnder = st.schemaOf(version)
	switch {
	case r.Failed() || (own.Use.CountsPending() && pending == nil):
		return nil, ErrInvalid
	case own.Use != codec.NoEvent && v.askedUnder == nil:
		return nil, ErrWrongSchema
	case own.Use != codec.NoEvent && e == nil:
		return nil, ErrInvalid
	case own.Use != codec.NoEvent:
		dst = append(dst, 0) // for the verdict
	}
	if r.Pinned() {
		if version < st.oldestVersion() {
			return nil, ErrWrongSchema
		}
		dst = codec.AppendTime(dst, v.now)
	}
	if v.record = st.findRecord(key); v.record == nil && !st.owns(key) {
		return nil, ErrInvalid
	}
	if own.Use != codec.NoEvent {
		verdict := codec.Verdict(codec.Saved)
		if own.Use.CountsPending() {
			verdict = pending.cover(s, v, e, own)
		} else if len(own.Body) > 0 {
			verdict = codec.Verdict(st.recognise(&update{time: own.Time, id: dedup.NewID(own.Body, st.boundHash(key))}, codec.Saved))
		}
		dst[start] = byte(verdict)
		v.holdsOwnEvent = v.holdsOwnEvent || verdict.Outcome() == codec.Duplicate && own.Use != codec.CountEvent
		if own.IsOnlyID() {
			v.holdsOwnEvent = verdict.Outcome() != codec.Saved || own.Time > 0 && st.forgot(e.ordinal, own.Time)
			v.lacksOwnTime = own.Time == 0
		}
	}
	riders := newRiderBudget(query)
	for n := 0; r.More(); n++ {
		if r.IncludesEvent() {
			v.holdsOwnEvent, v.includesEvent = false, true
			if own.Use == codec.LeaveOutEvent {
				pending.countLeftOut(s, v, e)
			}
		}
		r.Ask(&v.ask)
		if r.Failed() || n == api.MaxQuestions {
			return nil, ErrInvalid
		}
		// Objects keep their IDs and meanings within a lineage, so a query for another version is good if what it names is here.
		v.object = e.object(v.ask.Object)
		var err error
		isValid := v.object != nil && st.schema.Agrees(version, &v.Object) && v.canAnswer(&v.ask)
		if isValid && v.ask.IsRider {
			dst, isValid = st.answerRider(dst, v, &riders)
		} else if isValid = isValid && (v.ask.Op != codec.OpReduce || st.findReduction(v, r)); isValid {
			dst, err = st.answerExplained(dst, v)
		}
		switch length := len(dst) - start - riders.bytes + v.unwritten; {
		case err != nil:
			return nil, err
		case !isValid && version != st.schema.Version:
			return nil, ErrWrongSchema
		case !isValid:
			return nil, ErrInvalid
		case query.IsSpare && length > codec.MaxSpareBytes:
			return nil, errSpareTooLarge
		case length > maxAnswerBytes || v.leaves > maxQueryLeaves:
			return nil, ErrTooLarge
		}
	}
	switch {
	case v.unwritten > 0 && v.maxLength-start >= maxAnswerBytes:
		return nil, ErrTooLarge
	case v.unwritten > 0:
		return nil, NeedsRoom(len(dst) - start + v.unwritten)
	case v.deferred != nil:
		*deferred = DeferredReductions{v.deferred, v.copies, start}
	}
	return dst, nil
}

// answerExplained appends an answer, and its cause if it is incomplete.
func (st *store) answerExplained(dst []byte, v *view) (_ []byte, err error) {
	defer failOnPanic(&err)
	at := len(dst)
	if dst = st.answer(dst, v); v.cause.Why != api.WhyNone {
		dst = st.explain(dst, at, v)
	}
	return dst, nil
}

// These bound a query's work under its shard's lock. Only long sequences can reach them.
const (
	smallAnswerBytes = 64 << 10
	maxAnswerBytes   = api.MaxRequestBytes
	maxQueryLeaves   = 2 * schema.MaxSequenceLimit // a leaf may hold one item
)
