package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A holder is an entity whose key holds an erased one. The erasure's search finds it some time after the erasure, and its
// buckets can't show whether events have come since. So a shard watches the holders of each key that it has just blocked,
// and notes their updates.

const (
	// watchPeriod is how long after its erasure a key's holders are watched. The blocklist keeps the key at least that long.
	watchPeriod = maxLateness
	// trustedWatchPeriod allows for the clock of the erased key's shard, by which the watch ends.
	trustedWatchPeriod = watchPeriod - maxEarliness
)

// The rows of a holder's note.
const (
	holderUpdated  = iota // the stamp of its last update during a watch
	holderEarliest        // it has no earlier event
)

func (st *store) holderNote(key []byte) noteKey {
	low, high := st.hasher.Sum128(key)
	return newNoteKey(noteHolder, low, high)
}

// isWatched reports whether a key holds one that was just blocked.
func (st *store) isWatched(key []byte) bool {
	return st.stamp-watchPeriod <= st.erasedUpTo && st.rules >= codec.RulesV4 && len(st.blocked.entries) > 0 &&
		st.holdsBlockedKey(key, st.stamp-watchPeriod)
}

// noteHoldersUpdate records a watched holder's update, before it is written.
func (st *store) noteHoldersUpdate(u *update) {
	note, earliest := st.holderNote(u.key), min(u.time, st.stamp)
	if _, isNoted := st.readNote(note, holderUpdated); !isNoted && st.holdsEvents(u.key) {
		earliest = 0
	}
	st.foldIntoNote(note, holderEarliest, table.FoldMin, earliest)
	st.writeNote(note, holderUpdated, st.stamp)
}

// holdsEvents reports whether an entity has anything that hasn't expired. Whether it has a record is no test, since copies
// sweep at different moments.
func (st *store) holdsEvents(key []byte) bool {
	slot := st.index.Find(key, st.index.Hash(key))
	return slot != nil && slices.ContainsFunc(st.partsOf(st.Block(slot.Ref())), func(part codec.Part) (found bool) {
		switch o := st.entityOf(key).object(part.Object); o.content {
		case tree.HoldsBuckets:
			_, found = st.bucketTotal(key, o, part.Row)
		case tree.HoldsMembers:
			_, found = st.sightingOf(key, o, part.Row)
		default:
			v := st.viewOf(key, o)
			found = len(st.keptItems(&v)) > 0
		}
		return found
	})
}

// eraseHolder applies codec.EraseHolder.
func (st *store) eraseHolder(e *entity, c *codec.Erasure, last *codec.ErasureState) codec.Outcome {
	note := st.holderNote(c.Key)
	updated, _ := st.readNote(note, holderUpdated)
	earliest, _ := st.readNote(note, holderEarliest)
	isWatched := st.stamp <= c.WatchedSince+trustedWatchPeriod
	switch {
	case c.Count != last.Count || c.Time < last.Time:
		return codec.Duplicate
	case isWatched && updated <= c.WatchedSince:
		st.erase(c.Key)
		// The erasure keeps its own time, so that a later event which is still on its way counts.
		st.writeNote(st.erasureNote(c.Key), erasureStamp, c.Time)
		st.foldIntoNote(st.erasureNote(c.Key), erasureReach, table.FoldMax, c.Time)
		st.erasedUpTo = max(st.erasedUpTo, c.Time)
		st.dropNote(note)
	case c.Time == last.Time:
		return codec.Duplicate
	default:
		st.eraseAsOf(e, c, isWatched && earliest > c.Time)
	}
	return codec.Saved
}
