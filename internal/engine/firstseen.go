package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A member's first sighting lasts for as long as no gap between its sightings exceeds the object's keep, so it can be
// far older than keep. History must give the same. An expired sighting can't be stored by itself, but it can move a
// member's first one back if it is within keep of that. So the tools send expired sightings last, from new to old.
//
// An expired sighting that finds nothing to extend is an orphan. If a later one then arrives that it could have led
// to, the shard can no longer tell, and says so.

// sighting is when a member was first and last seen. Of a set that keeps no first times, both are its bucket's start.
type sighting struct{ first, last int64 }

func (st *recordState) keepsFirstSightings() bool {
	return slices.ContainsFunc(st.objects, func(o *object) bool { return o.FirstSeen })
}

func (st *recordState) sightingOf(key []byte, o *object, member uint64) (_ sighting, found bool) {
	v := st.viewOf(key, o)
	return st.storedSighting(&v, member)
}

// backdate sees to the first sightings that an update of history bears on, before it is written. extend says whether
// this is the turn of expired ones. It reports whether slots may have moved.
func (st *store) backdate(u *update, extend bool) (changed bool) {
	if st.isSiblings(u.key) {
		return false
	}
	changed = st.noteErasedMembers(u)
	for i := range u.inputs {
		in := &u.inputs[i]
		o := in.object
		if !o.FirstSeen {
			continue
		}
		h, expired := st.history(o), u.time < o.horizon(st.stamp)
		mayJoinOrphan := h.mayJoinOrphan(o, u.time)
		if (expired && !extend) || (!expired && !mayJoinOrphan) {
			continue
		}
		seen, found := st.sightingOf(u.key, o, uint64(in.value))
		switch {
		case found && seen.first <= u.time, expired && st.lingersAcross(st.viewOf(u.key, o), uint64(in.value), u.time):
			continue
		case expired && (!found || u.time < o.floor(seen.first-o.Keep)):
			row, lingers := st.lingeringRowFor(u.key, o, uint64(in.value), u.time)
			if !lingers {
				h.orphans = h.orphans.Hull(codec.Period{From: u.time, To: u.time + 1})
				continue
			}
			st.writeInput(u.key, &input{object: o, value: int64(row)}, u.time)
			changed = true
		case expired:
			st.writeInput(u.key, in, u.time)
			changed = true
		}
		st.noteRevivedRun(u.key, o, uint64(in.value), u.time)
		if mayJoinOrphan {
			st.doubtOrphans(h)
		}
	}
	return changed
}

// mayJoinOrphan reports whether a sighting at a time may be within keep after an orphan.
func (h *history) mayJoinOrphan(o *object, time int64) bool {
	return !h.orphans.Empty() && time > h.orphans.From && o.floor(time-o.Keep) < h.orphans.To
}

func (st *gapState) doubtOrphans(h *history) {
	st.addLoss(loss{Loss: codec.Loss{Gap: codec.GapFirstSeen, Period: h.orphans}})
}

// leavesOutSighting reports whether a live input is too old for its set, and may yet lead to a first sighting. That takes a keep
// under maxLateness. The first sighting can't be made exact, since the rows that this one may continue no longer linger.
func (st *recordState) leavesOutSighting(in input, time int64, stored func(*object) view) bool {
	o := in.object
	return st.lingers(o) && time < o.horizon(st.stamp) && !st.lingersAcross(stored(o), uint64(in.value), time)
}

// markExpiredSightings gives an overflow mark to each set that leaves out a live update's sighting. No window reaches that
// mark, so it only makes first sightings incomplete. It reports whether it changed the entity's record.
func (st *recordState) markExpiredSightings(u *update) (changed bool) {
	for _, in := range u.inputs {
		if st.leavesOutSighting(in, u.time, func(o *object) view { return st.viewOf(u.key, o) }) && !st.isSiblings(u.key) {
			var record block.Editor
			slot := st.findAgain(u)
			slot = st.editRecord(&record, slot, u.key, u.hash)
			before := len(record.Block)
			st.noteOverflow(in.object, &record, u.time)
			st.usage[in.object.ordinal].bytes += int64(len(record.Block) - before)
			slot.Set(&record)
			changed = true
		}
	}
	return changed
}

// firstSeenGap says whether a sighting that would have led to a first one may be missing.
func (st *store) firstSeenGap(v *view, first int64) codec.Gap {
	before := codec.Period{From: v.floor(first - v.Keep), To: first + 1}
	if before.From < st.allCompleteFrom {
		if gap := st.periodGap(v, before, true); gap != codec.GapNone {
			return gap
		}
	}
	if before.From < st.doubtsBefore {
		if missed := st.openDoubt(missedNote(st.hasher.Sum64(v.key)), before.From); missed.Overlaps(before) {
			return v.blame(codec.Cause{Why: api.WhyEventUnsaved, Period: missed})
		}
	}
	if st.history(v.object).lateFirsts.contains(first) || st.doubtsRun(v, first) {
		return v.blame(codec.Cause{Why: api.WhyFirstSeen, Period: before})
	}
	refused := v.keepsOutPendingSince(before.From) || st.overflows && v.record != nil && st.lastRefusal(v.object, v.record) >= before.From
	switch {
	case !refused:
		return codec.GapNone
	case v.Keep < maxLateness: // the mark may be from markExpiredSightings
		return codec.GapFirstSeen
	}
	return codec.GapMaxMembers
}

// overflowBearsOnFirsts reports whether a set's expired overflow mark must stay. The member that was refused may have
// got in within keep of that, and then has a late first sighting for as long as it is in the set. So a mark goes only once
// the set is empty and no sighting within keep of the mark can be stored, when no answer depends on whether it has gone.
func (st *recordState) overflowBearsOnFirsts(o *object, record block.Block) bool {
	if !o.FirstSeen {
		return false
	}
	refused := st.lastRefusal(o, record)
	return refused >= 0 && record.Find(o.ID).Exists() || refused >= o.horizon(o.horizon(st.stamp))
}

// lastRefusal returns the latest time of a sighting that a set left out, or -1. After a cut, first sightings are incomplete anyway.
func (st *recordState) lastRefusal(o *object, record block.Block) int64 {
	if s := record.Overflow(o.ID); s.Exists() && codec.LoadTime(record[s.Start:]) >= st.cutFor(o, record) {
		return codec.LoadTime(record[s.Start:])
	}
	return -1
}
