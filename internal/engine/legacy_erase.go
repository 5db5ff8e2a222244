package engine

import (
	"fmt"
	"math"

	"github.com/latelydb/lately/internal/wire/codec"
)

// This file replays the erasures of RulesV4 and earlier, which took the entry's stamp as their time. It is frozen.

// itemsAheadGone is the value of erasureFinished for codec.LegacyErasureState.ItemsAheadGone.
const itemsAheadGone = 2

// applyLegacyErasure applies a command of codec.KindLegacyErasure.
func (st *erasureState) applyLegacyErasure(c *codec.LegacyErasure) codec.Outcome {
	e := st.entityOf(c.Key)
	switch {
	case c.Version != st.schema.Version:
		return codec.WrongSchema
	case e == nil || !st.owns(c.Key):
		return codec.Invalid
	case c.Time > st.stamp+maxEarliness:
		return codec.TooEarly
	}
	note, last := st.erasureNote(c.Key), st.describeLegacyErasure(c.Key, st.stamp)
	if c.Action != codec.EraseAsOf && (last.Time >= c.Time || st.hasOnlyLaterEvents(c.Key, c.Time)) {
		withoutReach := *c
		withoutReach.Reach = 0
		c = &withoutReach
	}
	switch c.Action {
	case codec.EraseNow:
		if c.Count != last.Count {
			return codec.Duplicate
		}
		st.erase(c.Key)
		st.noteNamedAhead(c.Key, c.NamedAhead)
		if reach, _ := st.readNote(note, erasureReach); reach > st.stamp || len(st.namedAhead(c.Key)) > 0 {
			st.writeNote(note, erasureFinished, itemsAheadGone)
		}
	case codec.EraseHolder:
		if outcome := st.eraseHolder(e, c, last); outcome != codec.Saved {
			return outcome
		}
	case codec.FinishErasure:
		if last.Time == 0 || c.Time != last.Time || last.Finished {
			return codec.Duplicate
		}
		st.writeNote(note, erasureFinished, 1)
		st.noteRevision()
	default:
		if c.Time < last.Time || c.Time == last.Time && c.Reach <= last.Reach {
			return codec.Duplicate
		}
		wasErased := c.Action == codec.EraseWholeBuckets && !st.mayHaveUndone(c.Time)
		st.eraseAsOf(e, c.Key, c.Time, c.Reach, spanningBuckets{keepsSpanning: wasErased || st.hasOnlyLaterEvents(c.Key, max(c.Time, c.Reach))})
	}
	st.writeNote(note, erasureUnmatched, int64(oneIf(!c.Matched && !last.Matched)))
	return codec.Saved
}

// inspectLegacyErasure answers codec.InspectLegacyErasure. An erasure of RulesV4 begins by asking without a key, so refusing that
// stops it before it has changed anything. Imports ask about keys, and go on working.
func (st *erasureState) inspectLegacyErasure(dst, key []byte, pages *Pages, now int64) (_ []byte, err error) {
	switch {
	case st.rules < codec.RulesV4:
		return nil, ErrUnavailable
	case st.rules >= codec.RulesV5 && len(key) == 0:
		return nil, fmt.Errorf("%w: %s", ErrInvalid, codec.LegacyErasureRefusal)
	}
	state := st.describeLegacyErasure(key, now)
	state.Held, err = st.isHeld(key, pages)
	return state.AppendTo(dst), err
}

func (st *erasureState) describeLegacyErasure(key []byte, now int64) *codec.LegacyErasureState {
	d := st.describeErasure(key, nil, now)
	s := &codec.LegacyErasureState{
		Version: d.Version, Now: d.Now, Newest: d.Newest, Outdated: d.Outdated, AwaitsVouch: d.AwaitsVouch, Undone: d.Undone,
		Time: d.Time, Reach: d.Time, Matched: d.Matched, Finished: d.Finished, Doubted: d.Doubted, Inherited: d.Inherited,
	}
	if st.entityOf(key) == nil {
		return s
	}
	note := st.erasureNote(key)
	s.Count, s.Reach = uint64(st.noteRow(note, erasureCount)), st.noteRow(note, erasureReach)
	if s.Reach > s.Time {
		s.Repeated, s.Ahead = st.noteRow(note, erasureRepeated), st.erasedAhead(key)
	}
	if st.newest > st.stamp {
		s.HeldAhead, s.HeldReach = st.listedAhead(key)
	}
	s.NamedAhead = st.namedAhead(key)
	s.ItemsAheadGone = st.noteRow(note, erasureFinished) == itemsAheadGone
	return s
}

// erase drops an entity, and leaves a note of the time up to which its events stay out.
func (st *erasureState) erase(key []byte) codec.Outcome {
	if !st.owns(key) || codec.EntityOf(key) == 0 {
		return codec.Invalid
	}
	e := st.entityOf(key)
	if e == nil {
		return codec.WrongSchema // the sender's name for it may now mean a type with another ID
	}
	st.dropContents(key)
	st.dropSplitTotals(e, key)
	note := st.erasureNote(key)
	upTo, _ := st.readNote(note, erasureReach)
	upTo = max(upTo, st.stamp)
	if st.rules >= codec.RulesV2 {
		upTo = max(upTo, st.ahead.newest(st.boundHash(key)))
		st.erasedUpTo = max(st.erasedUpTo, upTo)
		st.dropDoubts(e, key, codec.Period{To: math.MaxInt64})
	} else {
		upTo = max(upTo, st.newest)
	}
	st.writeNote(note, erasureReach, upTo)
	if st.rules >= codec.RulesV3 {
		st.clearMissing(codec.Period{To: upTo + 1}, st.lossKey(key))
		count, _ := st.readNote(note, erasureCount)
		st.writeNote(note, erasureStamp, st.stamp)
		st.writeNote(note, erasureCount, count+1)
	}
	if st.rules >= codec.RulesV4 && upTo > st.stamp {
		if ahead := st.ahead.newestKnown(st.boundHash(key)); ahead > st.stamp { // a snapshot leaves earlier ones out
			st.writeNote(note, erasureAhead, ahead)
		}
		st.writeNote(note, erasureNextID, int64(st.ids.Tail))
		st.noteErasedAhead(key)
	}
	if st.rules >= codec.RulesV4 {
		st.writeNote(note, erasureUnmatched, 0)
	}
	st.noteErased(note)
	return codec.Saved
}
