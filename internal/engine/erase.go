package engine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The rows of an erasure's note. Erasures under RulesV1 and RulesV2 have only the first.
const (
	erasureReach = iota // no event that the entity had is later
	erasureStamp        // the cutoff of its last erasure
	erasureCount        // before RulesV5: how often it has been erased
	// RulesV4 adds these. The last three serve only an erasure with a reach.
	erasureUnmatched // 1 if no erasure has found the key
	erasureFinished  // 1 if the last one has removed the key from all other entities, or itemsAheadGone
	erasureAhead     // the time of an event that was stamped ahead and has been erased, if the shard knew one
	erasureNextID    // the IDs before this one in the ID log came before the last erasure
	erasureRepeated  // the reach of an erasure that was repeated, by which time the shard had lost the erased events' IDs
	// RulesV5 adds these.
	erasureBegun     // the least cutoff of an erasure that has begun, until all shards have one
	erasureHasPlaces // 1 once an erasure has ended that noted where it searched
)

// applyErasure applies a command of codec.KindErasure.
func (st *erasureState) applyErasure(c *codec.Erasure) codec.Outcome {
	e := st.entityOf(c.Key)
	switch {
	case c.Version != st.schema.Version:
		return codec.WrongSchema
	case e == nil || !st.owns(c.Key) || c.Time == 0:
		return codec.Invalid
	case c.Time > st.stamp+maxCutoffLead:
		return codec.TooEarly
	}
	st.disk.noteErasure() // Adopt may have put the key into memory, whatever the outcome
	note := st.erasureNote(c.Key)
	matched := c.Matched || st.wasMatched(note)
	switch c.Action {
	case codec.BeginErasure:
		if c.Time <= st.erasedAsOf(note) {
			return codec.Duplicate
		}
		st.foldIntoNote(note, erasureBegun, table.FoldMax, c.Time)
		st.erasures = true
	case codec.DropEntity:
		st.dropEntity(e, c)
	case codec.DropHolder:
		if !st.dropHolder(e, c) {
			return codec.Duplicate
		}
	case codec.EndErasure:
		st.notePlaces(note, c)
		if c.Time != st.erasedAsOf(note) {
			return codec.Duplicate
		}
		st.writeNote(note, erasureHasPlaces, 1)
		if st.noteRow(note, erasureFinished) == 1 {
			return codec.Duplicate
		}
		st.writeNote(note, erasureFinished, 1)
		st.noteRevision()
	}
	st.writeNote(note, erasureUnmatched, int64(oneIf(!matched)))
	return codec.Saved
}

func (st *erasureState) dropEntity(e *entity, c *codec.Erasure) {
	st.dropIfCutOff(c.Key)
	note := st.erasureNote(c.Key)
	if st.erasesMore(c.Key, c.Time, c.Reach) {
		st.eraseAsOf(e, c.Key, c.Time, c.Reach, spanningBuckets{})
	}
	if begun := st.noteRow(note, erasureBegun); begun > 0 && begun <= c.Time {
		st.writeNote(note, erasureBegun, 0)
	}
	st.notePlaces(note, c)
}

func (st *erasureState) notePlaces(note noteKey, c *codec.Erasure) {
	for _, place := range c.Places {
		st.foldIntoNote(placeNote(note, place), erasureStamp, table.FoldMax, c.Time)
	}
}

// dropHolder reports whether the holder had yet to be erased.
func (st *erasureState) dropHolder(e *entity, c *codec.Erasure) bool {
	if st.dropIfCutOff(c.Key) && c.Time <= st.erasedAsOf(st.erasureNote(c.Key)) {
		return true
	}
	note, reach := st.erasureNote(c.Key), c.Reach
	isProven := st.erasedAsOf(note) >= c.Time || st.hasOnlyLaterEvents(c.Key, c.Time)
	hasOnlyLater := !st.mayHaveUndone(c.Time) && (c.Finished || isProven)
	if hasOnlyLater {
		reach = 0
	}
	if !st.erasesMore(c.Key, c.Time, reach) || st.cutoffIn(st.cutoffs.searched, c.Key) >= max(c.Time, reach) {
		return false
	}
	spanning := spanningBuckets{keepsSpanning: hasOnlyLater, doubtsKept: c.Unsure && !isProven}
	if !hasOnlyLater && !st.mayHaveUndone(c.Time) && c.Time <= st.cutoffs.olderUpTo {
		// No pending cutoff has kept later events out of the erased ones' buckets, so dropping those would lose them.
		spanning = spanningBuckets{keepsSpanning: true, doubtsKept: true}
	}
	st.eraseAsOf(e, c.Key, c.Time, reach, spanning)
	return true
}

// erasesMore reports whether an erasure goes beyond the entity's last one.
func (st *erasureState) erasesMore(key []byte, cutoff, reach int64) bool {
	last := st.erasedAsOf(st.erasureNote(key))
	return cutoff > last || cutoff == last && reach > st.reachOf(key)
}

// erasedAsOf returns the cutoff in an erasure's note, or 0.
func (st *erasureState) erasedAsOf(note noteKey) int64 {
	return cmp.Or(st.noteRow(note, erasureStamp), st.noteRow(note, erasureReach))
}

func (st *erasureState) wasMatched(note noteKey) bool {
	return (st.erasedAsOf(note) > 0 || st.noteRow(note, erasureBegun) > 0) && st.noteRow(note, erasureUnmatched) == 0
}

// placeNote continues an erasure's note, with the last cutoff that was searched for in a place.
func placeNote(note noteKey, place uint64) noteKey {
	binary.LittleEndian.PutUint64(note[2:], binary.LittleEndian.Uint64(note[2:])^(place|1))
	return note
}

// describeErasure answers codec.InspectErasure.
func (st *erasureState) describeErasure(key []byte, places []uint64, now int64) *codec.ErasureState {
	s := &codec.ErasureState{
		Version: st.schema.Version, Now: max(now, st.stamp), Newest: st.newest, RecoveredAt: st.cutoffs.recoveredAt, Undone: st.undonePeriod(),
		AwaitsVouch: slices.ContainsFunc(st.losses, isUndone), Outdated: st.revisions.sinceBackup(), HasPending: len(st.cutoffs.pending) > 0,
	}
	if len(key) == 0 {
		s.Room = st.blocked.room(st.settled(s.Now))
		return s
	}
	e, note := st.entityOf(key), st.erasureNote(key)
	if e == nil {
		note, s.Time, _ = st.erasureOfDroppedType(key)
		s.Reach = s.Time
	}
	for _, place := range places {
		s.InPlaces = append(s.InPlaces, st.erasedAsOf(placeNote(note, place)))
	}
	if e == nil {
		return s
	}
	s.Time, s.Reach = st.erasedAsOf(note), st.reachOf(key)
	s.Begun, s.Matched, s.Finished = st.noteRow(note, erasureBegun) > 0, st.wasMatched(note), st.noteRow(note, erasureFinished) == 1
	s.HasPlaces = st.noteRow(note, erasureHasPlaces) == 1
	s.Inherited = st.isInherited(note, s.Time, st.newTypeGapEnd(e))
	for i := range e.objects {
		s.Doubted = s.Doubted || !st.openDoubt(st.doubtNote(key, &e.objects[i]), s.Time+1).Empty()
	}
	return s
}

// dropFlags drops an entity's doubts, and the marks of its missing events, up to a cutoff.
func (st *erasureState) dropFlags(e *entity, key []byte, cutoff int64) {
	erased := codec.Period{To: cutoff + 1}
	st.dropDoubts(e, key, erased)
	st.clearMissing(erased, st.lossKey(key))
	st.expiredMarks.clear(erased, st.lossKey(key))
}

// noteErasedAsOf keeps an entity's events out from now on.
func (st *erasureState) noteErasedAsOf(key []byte, cutoff, reach int64) {
	note := st.erasureNote(key)
	reach = max(reach, st.noteRow(note, erasureReach))
	st.writeNote(note, erasureReach, reach)
	st.writeNote(note, erasureStamp, cutoff)
	st.erasedUpTo = max(st.erasedUpTo, reach)
	st.noteErased(note)
}

// noteErased records that an entity has a new erasure, which has not reached the other entities yet.
func (st *erasureState) noteErased(note noteKey) {
	st.disk.noteErasure()
	if st.rules >= codec.RulesV4 {
		st.writeNote(note, erasureFinished, 0)
	}
	st.erasures = true
	st.noteRevision()
}

func (st *erasureState) erasureNote(entityKey []byte) noteKey {
	low, high := st.erasureHash(entityKey)
	return newNoteKey(noteErasure, low, high)
}

// mayBeErased reports whether any erasure reaches events of a time, without loading the erasures' state.
func (st *recordState) mayBeErased(time int64) bool {
	return st.rules < codec.RulesV2 || time <= st.erasedUpTo
}

// isErasedAt reports whether a cutoff covers an entity's events of a time.
func (st *erasureState) isErasedAt(key []byte, time int64) bool {
	switch {
	case !st.mayBeErased(time):
		return false
	case st.hasBlocked && st.holdsBlockedKey(key, time), max(time, 1) <= st.cutoffIn(st.cutoffs.pending, key):
		return true
	case !st.erasures:
		return false
	}
	note := st.erasureNote(key)
	reach, found := st.readNote(note, erasureReach)
	cutoff, hasCutoff := st.readNote(note, erasureStamp)
	return found && time <= reach && (!hasCutoff || time <= cutoff)
}

// erased reports whether an update is of an erased event. isNew says that the shard is sure never to have taken the update.
func (st *erasureState) erased(u *update, isNew bool) bool {
	return st.isErasedAt(u.key, u.time) || st.isErasedByReach(u, isNew)
}

// erasedOrExempt is erased for an update that is being applied. Slots that were found before may have moved afterwards.
func (st *erasureState) erasedOrExempt(u *update, isNew bool) bool {
	isErased := st.erased(u, isNew)
	if isErased && isNew && st.rules >= codec.RulesV4 {
		if at, found := st.ids.Find(u.id); found {
			st.writeNote(exemptionNote(u), rejectedAt, int64(at))
		}
	}
	st.noteWithinReach(u, isNew, isErased)
	return isErased
}

// The rows of an update's note.
const (
	exemptFromErasure = iota // the count of the erasure that it came after
	rejectedAt               // its place in the ID log, if it was rejected as erased when it first came; from RulesV4
)

func exemptionNote(u *update) noteKey { return newNoteKey(noteExemption, u.id.Low, uint64(u.id.High)) }
