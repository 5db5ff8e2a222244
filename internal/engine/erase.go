package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The rows of an erasure's note. Erasures under RulesV1 and RulesV2 have only the first.
const (
	erasureReach = iota // no event that the entity had is later
	erasureStamp        // when the entity was last erased
	erasureCount        // how often it has been
	// RulesV4 adds these.
	erasureUnmatched // 1 if no erasure has found the key
	erasureFinished  // 1 if the last one has removed the key from all other entities, or itemsAheadGone
	erasureAhead     // the time of an event that was stamped ahead and has been erased, if the shard knew one
	erasureNextID    // the IDs before this one in the ID log came before the last erasure
	erasureRepeated  // the reach of an erasure that was repeated, by which time the shard had lost the erased events' IDs
)

// itemsAheadGone is the value of erasureFinished for codec.ErasureState.ItemsAheadGone.
const itemsAheadGone = 2

// applyErasure applies a command of codec.KindErasure.
func (st *store) applyErasure(c *codec.Erasure) codec.Outcome {
	e := st.entityOf(c.Key)
	switch {
	case c.Version != st.schema.Version:
		return codec.WrongSchema
	case e == nil || !st.owns(c.Key):
		return codec.Invalid
	case c.Time > st.stamp+maxEarliness:
		return codec.TooEarly
	}
	note, last := st.erasureNote(c.Key), st.describeErasure(c.Key, st.stamp)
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
		st.eraseAsOf(e, c, wasErased || st.hasOnlyLaterEvents(c.Key, max(c.Time, c.Reach)))
	}
	st.writeNote(note, erasureUnmatched, int64(oneIf(!c.Matched && !last.Matched)))
	return codec.Saved
}

// describeErasure answers codec.InspectErasure.
func (st *store) describeErasure(key []byte, now int64) *codec.ErasureState {
	s := &codec.ErasureState{
		Version: st.schema.Version, Now: max(now, st.stamp), Newest: st.newest, Outdated: st.revisions.sinceBackup(),
		AwaitsVouch: slices.ContainsFunc(st.losses, isUndone), Undone: st.undonePeriod(),
	}
	e := st.entityOf(key)
	if e == nil {
		return s
	}
	s.Held = st.index.Find(key, st.index.Hash(key)) != nil
	note := st.erasureNote(key)
	row := func(number uint64) int64 {
		value, _ := st.readNote(note, number)
		return value
	}
	s.Count, s.Reach = uint64(row(erasureCount)), row(erasureReach)
	s.Time = cmp.Or(row(erasureStamp), s.Reach)
	if s.Reach > s.Time {
		s.Repeated, s.Ahead = row(erasureRepeated), st.erasedAhead(key)
	}
	if st.newest > st.stamp {
		s.HeldAhead, s.HeldReach = st.listedAhead(key)
	}
	s.Matched, s.Finished = s.Time > 0 && row(erasureUnmatched) == 0, row(erasureFinished) == 1
	s.NamedAhead = st.namedAhead(key)
	s.ItemsAheadGone = row(erasureFinished) == itemsAheadGone
	s.Inherited = st.isInherited(e, note, s.Time)
	for i := range e.objects {
		s.Doubted = s.Doubted || !st.openDoubt(st.doubtNote(key, &e.objects[i]), s.Time+1).Empty()
	}
	return s
}

// erase drops an entity, and leaves a note of the time up to which its events stay out.
func (st *store) erase(key []byte) codec.Outcome {
	if !st.owns(key) || codec.EntityOf(key) == 0 {
		return codec.Invalid
	}
	e := st.entityOf(key)
	if e == nil {
		return codec.WrongSchema // the sender's name for it may now mean a type with another ID
	}
	st.dropKey(key)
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
	st.noteErased(note)
	return codec.Saved
}

// noteErased records that an entity has a new erasure, which has not reached the other entities yet.
func (st *store) noteErased(note noteKey) {
	if st.rules >= codec.RulesV4 {
		st.writeNote(note, erasureUnmatched, 0)
		st.writeNote(note, erasureFinished, 0)
	}
	st.erasures = true
	st.noteRevision()
}

// dropKey drops the record of a key, and reports whether there was one.
func (st *store) dropKey(key []byte) bool {
	hash := st.index.Hash(key)
	s := st.index.Find(key, hash)
	if s == nil {
		return false
	}
	var record block.Editor
	record.Open(&st.Heap, s.Ref())
	st.preserveRecord(record.Block)
	st.dropRecord(&record)
	st.index.Remove(hash, s)
	return true
}

func (st *store) erasureNote(entityKey []byte) noteKey {
	low, high := st.erasureHash(entityKey)
	return newNoteKey(noteErasure, low, high)
}

// erasureEffect is what the erasures so far mean for an entity's events at one time.
type erasureEffect uint8

const (
	erasesNone erasureEffect = iota
	erasesAll
	// erasesEarlier holds for the minute after an erasure, if the entity may have had events that were stamped ahead.
	// Those stay erased, whereas events that first came after the erasure count.
	erasesEarlier
)

// erasureAt also returns how often the entity has been erased, if the effect is erasesEarlier.
func (st *store) erasureAt(key []byte, time int64) (_ erasureEffect, count int64) {
	switch {
	case st.rules >= codec.RulesV2 && time > st.erasedUpTo:
		return erasesNone, 0
	case len(st.blocked.entries) > 0 && st.holdsBlockedKey(key, time):
		return erasesAll, 0
	case !st.erasures:
		return erasesNone, 0
	}
	note := st.erasureNote(key)
	if upTo, found := st.readNote(note, erasureReach); !found || time > upTo {
		return erasesNone, 0
	}
	if stamp, found := st.readNote(note, erasureStamp); !found || time <= stamp {
		return erasesAll, 0
	}
	count, _ = st.readNote(note, erasureCount)
	return erasesEarlier, count
}

// erased reports whether an update is from before an erasure of its entity. isNew says that the shard is sure never to
// have taken the update.
func (st *store) erased(u *update, isNew bool) bool {
	effect, count := st.erasureAt(u.key, u.time)
	if st.holdsKeyErasedAhead(u, codec.OneEvent(u.event)) || st.holdsKeyErasedAhead(u, codec.DoubtfulEvents) {
		return true
	}
	if effect != erasesEarlier {
		return effect == erasesAll
	}
	if repeated, _ := st.readNote(st.erasureNote(u.key), erasureRepeated); u.time <= repeated {
		return true
	}
	exemptFrom, _ := st.readNote(exemptionNote(u), exemptFromErasure)
	return !isNew && exemptFrom != count
}

// holdsKeyErasedAhead reports whether an update's key holds one whose erasure reaches the update from an earlier time.
func (st *store) holdsKeyErasedAhead(u *update, scope codec.BlockScope) bool {
	return st.rules >= codec.RulesV4 && u.time <= st.erasedUpTo && st.holdsKeyBlockedFor(scope, u.key, u.time) && !st.holdsBlockedKey(u.key, u.time)
}

// erasedOrExempt is erased for an update that is being applied. If the update counts only because it is new, it writes
// a note of that, so that retries and repairs count it too. Slots that were found before may have moved afterwards.
func (st *store) erasedOrExempt(u *update, isNew bool) bool {
	if st.erased(u, isNew) {
		if at, found := st.ids.Find(u.id); found && isNew && st.rules >= codec.RulesV4 {
			st.writeNote(exemptionNote(u), rejectedAt, int64(at))
		}
		if st.holdsKeyErasedAhead(u, codec.DoubtfulEvents) {
			st.doubtTimeOf(u)
		}
		return true
	}
	if effect, count := st.erasureAt(u.key, u.time); effect == erasesEarlier && isNew {
		st.writeNote(exemptionNote(u), exemptFromErasure, count)
	}
	return false
}

// wasRejectedAsErased reports whether the update that has a place in the ID log was never counted. Its retry may have a
// later time, and must not be acknowledged as a duplicate.
func (st *store) wasRejectedAsErased(u *update, at uint64) bool {
	if st.erasedUpTo == 0 {
		return false
	}
	rejected, found := st.readNote(exemptionNote(u), rejectedAt)
	return found && uint64(rejected) == at
}

// mayFollowErasure is for an update of history that is kept out as erased. In the minute after an erasure it may instead
// be a later event that never reached the shard. Unless the shard can rule that out, the entity's answers must say so.
func (st *store) mayFollowErasure(u *update) bool {
	if effect, _ := st.erasureAt(u.key, u.time); effect != erasesEarlier || st.rules < codec.RulesV4 {
		return false
	}
	note := st.erasureNote(u.key)
	ahead, _ := st.readNote(note, erasureAhead)
	nextID, _ := st.readNote(note, erasureNextID)
	at, found := st.ids.Find(u.id)
	return u.time != ahead && (!found || at >= uint64(nextID))
}

// isWithheldAfterErasure reports whether an update of history lacks its inputs because its key holds an erased one, although
// it is of the minute after that erasure. It may then be a later event, as in mayFollowErasure.
func (st *store) isWithheldAfterErasure(u *update) bool {
	return len(u.inputs) == 0 && st.rules >= codec.RulesV4 && len(st.blocked.entries) > 0 && st.holdsBlockedKey(u.key, u.time-maxEarliness)
}

// doubtTimeOf makes the entity's windows that reach an update incomplete.
func (st *store) doubtTimeOf(u *update) {
	e := st.entityOf(u.key)
	for i := range e.objects {
		st.doubt(u.key, &e.objects[i], codec.Period{From: u.time, To: u.time + 1})
	}
}

// The rows of an update's note.
const (
	exemptFromErasure = iota // the count of the erasure that it came after
	rejectedAt               // its place in the ID log, if it was rejected as erased when it first came; from RulesV4
)

func exemptionNote(u *update) noteKey { return newNoteKey(noteExemption, u.id.Low, uint64(u.id.High)) }

// neverTaken reports whether an imported update is new by its ID and by the ledger.
func (st *store) neverTaken(u *update) bool {
	return st.recognise(u, codec.Saved) == codec.Saved && !st.forgot(u.entity, u.time)
}
