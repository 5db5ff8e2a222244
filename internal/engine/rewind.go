package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file undoes a stamp that was in the future. Each step runs before the stamp is set back.

// rewind sets the stamp back. What the old stamp had expired stays lost.
func (st *store) rewind(stamp int64) codec.Outcome {
	switch {
	case stamp >= st.stamp:
		return codec.Saved
	case st.Era == math.MaxUint16:
		return codec.Invalid
	}
	st.beginEra()
	// Whatever has happened so far happened before this, by a right clock.
	present := stamp + maxEarliness + 1
	for _, o := range st.allObjects() {
		h, lostBefore := st.history(o), min(st.cutAt(o), st.newest+1, present)
		h.unblockedBefore = min(h.unblockedBefore, stamp+1)
		// A table keeps the rows that an earlier rewind has left in the future.
		if !o.isTable || h.gap != codec.GapRewind || st.rules < codec.RulesV8 {
			h.completeFrom, h.fedFrom = min(h.completeFrom, present), min(h.fedFrom, present)
		}
		if st.newest > 0 && lostBefore > o.horizon(stamp) {
			st.markIncomplete(o, h, lostBefore, codec.GapRewind)
			if o.hasAt() && st.newest >= h.completeFrom && st.rules >= codec.RulesV8 {
				h.repairUpTo, h.gap = max(h.repairUpTo, st.newest+1), codec.GapRewind
			}
		}
	}
	st.rewindTables(stamp, present)
	st.rewindGaps(stamp, present)
	if st.rules >= codec.RulesV4 {
		st.doubtRetries(stamp)
		st.doubtStreams(stamp)
		st.revision++ // see isAtRevision
		st.rewindErasures(stamp)
		st.late = lateSightings{min(st.late.expectedFrom, stamp), min(st.late.firstWrite, stamp)}
	}
	st.wroteAt, st.erasedUpTo = min(st.wroteAt, stamp), min(st.erasedUpTo, stamp)
	rewindBlocked(st.blocked.entries, stamp)
	st.impositions.rewind(stamp)
	st.cutoffs.rewind(stamp)
	st.unsearched.rewind(stamp)
	st.ahead.assume(min(st.newest, present))
	st.aheadEvents = aheadEvents{}
	st.lastChange.recent = nil
	st.ids.rewind(stamp)
	st.idHold = idHold{filledUpTo: min(st.idHold.filledUpTo, present)}
	st.streams.rewind(stamp)
	st.streamTimes, st.streamRepeats = nil, nil // their times were wrong, and would pass over new events
	st.reviewStreams()
	if st.rules >= codec.RulesV5 {
		st.raisedLimits.rewoundNewest = max(st.raisedLimits.rewoundNewest, st.newest)
	}
	st.stamp, st.newest = stamp, min(st.newest, present)
	return codec.Saved
}

// doubtRetries marks the period in which a retry may count twice, if the wrong stamp has expired IDs before their time.
func (st *store) doubtRetries(stamp int64) {
	if st.ids.forgotten == 0 {
		return
	}
	// Such an ID was saved before the rewind, at most maxLateness after its event's time, and a lifetime before the wrong stamp.
	rememberedUntil := min(stamp+st.rememberIDs, st.ids.forgotten+maxLateness+st.rememberIDs, st.stamp)
	if rememberedUntil > stamp {
		st.loseToWrongClock(stamp-maxLateness, rememberedUntil)
	}
}

// leapMs is a longer step than a shard's stamp makes while the shard serves and the clocks are right.
const leapMs = 60_000

// noteLeap keeps a bound on how far the stamp can be ahead of the true time. It can't tell a wrong clock from an outage.
func (st *store) noteLeap(before int64) {
	if st.stamp-before > leapMs && st.rules >= codec.RulesV4 {
		st.streams.leapt += st.stamp - before
	}
}

// doubtStreams marks the period whose records a stream will reject as late. A partition's clock that followed the wrong stamp is
// set to the present, which may be long after the time that the partition had really reached.
func (st *store) doubtStreams(stamp int64) {
	s := &st.streams
	for i := range s.list {
		for _, p := range s.list[i].Partitions {
			if p.Clock > stamp {
				st.loseToWrongClock(min(p.Clock-s.leapt, stamp)-maxStreamLateness, stamp)
			}
		}
	}
	s.leapt = 0
}

// loseToWrongClock adds a loss from an event time on, up to that of an event which arrives at a stamp.
func (st *store) loseToWrongClock(from, stamp int64) {
	st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapRewind, Period: codec.Period{From: max(from, 0), To: stamp + maxEarliness + 1}}})
}

// rewindErasures dates the erasures of the future at the present, so that they keep out no event that is still to happen.
func (st *store) rewindErasures(stamp int64) {
	if !st.erasures && !st.hidesMembers() {
		return
	}
	var notes []noteKey
	st.eachRecord(func(record block.Block) {
		if key, _ := record.Key(); isNote(key) && (key[1] == noteErasure || key[1] == noteErasedMember) {
			notes = append(notes, noteKey(key))
		}
	})
	for _, note := range notes {
		for _, row := range []uint64{erasureReach, erasureStamp, erasureBegun} {
			if time, _ := st.readNote(note, row); time > stamp {
				st.writeNote(note, row, stamp)
			}
		}
	}
}
