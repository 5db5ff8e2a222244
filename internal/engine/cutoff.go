package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A shard accepts a new erasure's cutoff only while it has no later event. At that entry, all that it holds of the key is
// therefore erased: the key's own record, and that of each holder, which is an entity whose key holds the erased one.
// The search takes a while to find those records, so until it has ended, the shard drops such a record before its next update.
// The entity's erasure note shows that this has happened. No bucket ever mixes erased events with later ones.

// cutoffs is a section of the state. Its lists have the blocklist's hashes, in order.
type cutoffs struct {
	// pending has the cutoffs that were past all of the shard's events when it took them, and whose search has not ended.
	pending []blockedValue
	// searched has the recent cutoffs whose search has ended, so that a repeat after a restore doesn't divide later buckets.
	searched []blockedValue
	// unblockedBefore follows the latest cutoff that the blocklist has evicted. No stream may bring an earlier event.
	unblockedBefore int64
	recoveredAt     int64 // the stamp of the shard's last recovery
	olderUpTo       int64 // no erasure from before RulesV5 is later. It is 0 if the shard's contents began under RulesV5.
}

const (
	// maxPending bounds what abandoned erasures can leave behind. Finishing one that was dropped is like repeating it.
	maxPending = 2 * codec.MaxBlocked
	// maxCutoffLead allows for an event that is stamped ahead on another shard, and for the time that a proposal takes.
	maxCutoffLead = 2 * maxEarliness
)

// applyCutoff applies a command of codec.KindCutoff.
func (st *erasureState) applyCutoff(c *codec.Cutoff) codec.Outcome {
	switch {
	case c.Version != st.schema.Version:
		return codec.WrongSchema
	case slices.Max(c.Times) > st.stamp+maxCutoffLead:
		return codec.TooEarly
	case c.Action == codec.EndSearch:
		return st.endSearch(c)
	case c.Action == codec.ProposeCutoff && st.newest > slices.Min(c.Times):
		return codec.Overtaken
	}
	added, outcome := st.addBlocked([]codec.Blocking{c.Blocking}, math.MaxInt64, true)
	if outcome != codec.Saved {
		return outcome
	}
	if st.rules >= codec.RulesV6 {
		st.impositions.note(slices.Min(c.Times), st.stamp)
	}
	added = slices.DeleteFunc(added, func(v blockedValue) bool { return v.upTo < st.newest || v.upTo <= timeIn(st.cutoffs.searched, v.hash) })
	if st.cutoffs.pending = mergeBlocked(st.cutoffs.pending, added); len(st.cutoffs.pending) > maxPending {
		st.cutoffs.pending, _, _ = dropOldest(st.cutoffs.pending, added, math.MaxInt64)
	}
	return codec.Saved
}

func (st *erasureState) endSearch(c *codec.Cutoff) codec.Outcome {
	if c.RecoveredAt != st.cutoffs.recoveredAt || !slices.ContainsFunc(st.blocked.references, c.Equal) {
		return codec.Overtaken
	}
	st.disk.noteErasure()
	s, ended := &st.cutoffs, st.blocked.entriesOf(&c.Blocking, math.MaxInt64)
	s.searched = slices.DeleteFunc(s.searched, func(v blockedValue) bool { return !st.keepsSearched(v.upTo) })
	s.searched, _, _ = dropOldest(mergeBlocked(s.searched, ended), ended, math.MaxInt64)
	s.pending, st.unsearched.imposed = withoutBlocked(s.pending, ended), withoutBlocked(st.unsearched.imposed, ended)
	for _, v := range ended {
		_, hasDoubts := st.readNote(holdersNote(v.hash), erasureStamp)
		if hasDoubts || timeIn(st.blocked.entries, codec.DoubtfulEvents.Of(v.hash)) > 0 {
			st.noteHoldersErased(v.hash, v.upTo)
		}
	}
	return codec.Saved
}

// keepsSearched reports whether cutoffs.searched must hold on to a cutoff.
func (st *erasureState) keepsSearched(cutoff int64) bool {
	return cutoff >= st.stamp-maxLateness || st.mayHaveUndone(cutoff)
}

// listPending answers codec.InspectPending.
func (st *erasureState) listPending(dst, blocking []byte) ([]byte, error) {
	c, err := codec.ParseControl(blocking)
	if err != nil || c.Kind != codec.KindBlock {
		return nil, ErrInvalid
	}
	for _, v := range st.blocked.entriesOf(&c.Blocking, 0) {
		dst = codec.AppendTime(dst, timeIn(st.cutoffs.pending, v.hash))
	}
	return dst, nil
}

// cutoffIn returns the latest time that a list has for an entity's own key, or for a key that it holds, or else 0.
func (st *erasureState) cutoffIn(list []blockedValue, key []byte) (cutoff int64) {
	if len(list) > 0 {
		st.eachErasableKey(key, func(hash uint64) { cutoff = max(cutoff, timeIn(list, hash)) })
	}
	return cutoff
}

// eachErasableKey visits the blocklist's hashes of an entity's own key, and of the keys that it holds.
func (st *erasureState) eachErasableKey(key []byte, visit func(hash uint64)) {
	e := st.entityOf(key)
	for i, reference := range st.blocked.references {
		if e != nil && (reference.InKeyOf(e.id, e.Key) || reference.Entity == e.id && slices.Equal(reference.Fields, e.Key)) {
			visit(blockedHash(i, st.heldHash(reference, e, key)))
		}
	}
}

// dropIfCutOff drops an entity's record if it dates from before a pending cutoff. It reports whether slots may have moved.
func (st *erasureState) dropIfCutOff(key []byte) bool {
	cutoff := st.cutoffIn(st.cutoffs.pending, key)
	if cutoff == 0 || cutoff <= st.erasedAsOf(st.erasureNote(key)) {
		return false
	}
	e := st.entityOf(key)
	st.dropContents(key)
	st.dropSplitTotals(e, key)
	if cutoff >= st.stamp-maxLateness { // no repair has reached past the cutoff, so no doubt is about a later event
		st.dropDoubts(e, key, codec.Period{To: math.MaxInt64})
	}
	st.dropFlags(e, key, cutoff)
	st.noteErasedAsOf(key, cutoff, cutoff)
	return true
}

// holdersNote belongs to an erased key whose erasure has given one of the shard's entities a doubt. That entity may have no
// record, and then no later search finds it. So the note has the cutoff of the key's last search, which settles earlier doubts.
func holdersNote(hash uint64) noteKey { return newNoteKey(noteErasure, hash, 0) }

func (st *erasureState) noteHoldersErased(hash uint64, cutoff int64) {
	st.foldIntoNote(holdersNote(hash), erasureStamp, table.FoldMax, cutoff)
	st.erasures = true
}

// doubtForErasure notes that an erasure may have taken later events of a period from an object.
func (st *erasureState) doubtForErasure(key []byte, o *object, p codec.Period) {
	st.doubt(key, o, p)
	if st.rules >= codec.RulesV5 {
		st.eachErasableKey(key, func(hash uint64) { st.noteHoldersErased(hash, 0) })
	}
}

// isSettledByErasure reports whether all of an entity's events in a doubt's period have been erased since.
func (st *erasureState) isSettledByErasure(key []byte, doubt codec.Period) (settled bool) {
	st.eachErasableKey(key, func(hash uint64) { settled = settled || st.erasedAsOf(holdersNote(hash)) >= max(doubt.To-1, 1) })
	return settled || st.holdsKeyBlockedFor(codec.SettledDoubts, key, doubt.To-1)
}

// rewind follows a clock that is set back, as the blocklist does.
func (c *cutoffs) rewind(stamp int64) {
	rewindBlocked(c.pending, stamp)
	rewindBlocked(c.searched, stamp)
	c.unblockedBefore = min(c.unblockedBefore, stamp+1)
	c.olderUpTo = min(c.olderUpTo, stamp+maxEarliness)
}

func (c *cutoffs) appendTo(dst []byte) []byte {
	if len(c.pending)+len(c.searched) == 0 && c.unblockedBefore == 0 && c.recoveredAt == 0 && c.olderUpTo == 0 {
		return dst
	}
	dst = appendBlocked(appendBlocked(dst, c.pending), c.searched)
	return codec.AppendTime(codec.AppendTime(codec.AppendTime(dst, c.unblockedBefore), c.recoveredAt), c.olderUpTo)
}

func (c *cutoffs) read(r *codec.Reader) {
	*c = cutoffs{readBlocked(r, maxPending), readBlocked(r, codec.MaxBlocked), r.Time(), r.Time(), r.Time()}
}
