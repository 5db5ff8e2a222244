package engine

import (
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// An import, a repair or a stream's backlog may bring a sighting that is older than any for which rows linger. If the shard
// has events of the keep before it, one of those may have been the same member's, and has expired. Under RulesV4 the set
// notes the time of such a sighting, and a first sighting at that time is incomplete.

// lateFirsts lists those times, as periods that are in order and apart.
type lateFirsts []codec.Period

// maxLateFirsts bounds the list. Past it, the two nearest periods become one.
const maxLateFirsts = 64

func (l lateFirsts) contains(time int64) bool {
	return slices.ContainsFunc(l, func(p codec.Period) bool { return p.Contains(time) })
}

func (l lateFirsts) with(time int64) lateFirsts {
	i := 0
	for i < len(l) && l[i].To <= time {
		i++
	}
	if i < len(l) && l[i].Contains(time) {
		return l
	}
	return slices.Insert(l, i, codec.Period{From: time, To: time + 1}).bounded()
}

func (l lateFirsts) without(settled codec.Period) (left lateFirsts) {
	if settled.Empty() {
		return l
	}
	for _, p := range l {
		left = append(left, codec.Period{From: p.From, To: min(p.To, settled.From)}, codec.Period{From: max(p.From, settled.To), To: p.To})
	}
	return slices.DeleteFunc(left, codec.Period.Empty).bounded()
}

func (l lateFirsts) bounded() lateFirsts {
	if len(l) <= maxLateFirsts {
		return l
	}
	nearest := 0
	for i := range len(l) - 1 {
		if l[i+1].From-l[i].To < l[nearest+1].From-l[nearest].To {
			nearest = i
		}
	}
	l[nearest].To = l[nearest+1].To
	return slices.Delete(l, nearest+1, nearest+2)
}

func (l lateFirsts) appendTo(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(l)))
	for _, p := range l {
		dst = p.AppendTo(dst)
	}
	return dst
}

func readLateFirsts(r *codec.Reader) lateFirsts {
	l := make(lateFirsts, r.Int(maxLateFirsts))
	for i := range l {
		l[i] = r.Period()
	}
	return l
}

// noteLateFirsts is called before an update of history is written. importer names its import, which sends its own expired
// sightings again, or is ledger.NoWriter. A repair does that too, for its period.
func (st *onceState) noteLateFirsts(u *update, importer uint32, repairing bool) {
	for _, in := range u.inputs {
		o, member := in.object, uint64(in.value)
		if !st.lingers(o) || st.isSiblings(u.key) {
			continue
		}
		lost := st.expiredSinceFirstWrite(o)
		expired := codec.Period{From: o.horizon(u.time), To: min(u.time, lost.To)}
		mayHaveLostRun := st.ledgers[u.entity].OverlapsOthers(lost, importer)
		if repairing { // it has dropped its period's spans, and noteRevivedRun sees to its expired sightings
			expired.To = min(expired.To, st.repair.period.From)
			mayHaveLostRun = !lost.Empty() && u.time >= o.horizon(st.stamp)
		}
		if !mayHaveLostRun {
			expired.From = max(expired.From, lost.From)
		}
		if !st.ledgers[u.entity].OverlapsOthers(expired, importer) {
			continue
		}
		if seen, found := st.sightingOf(u.key, o, member); found && seen.first < u.time {
			continue
		}
		if first, found := st.readNote(st.removedFirstNote(u.key, o, member), 0); repairing && found && first <= u.time {
			continue // the member had no sighting in the keep before that one
		}
		h := st.history(o)
		h.lateFirsts = h.lateFirsts.with(u.time)
	}
}

// expiredSinceFirstWrite returns the period of the rows that the shard may have stored and dropped. Such a row takes its run's
// older sightings with it, and those are no orphans.
func (st *gapState) expiredSinceFirstWrite(o *object) codec.Period {
	return codec.Period{From: o.horizon(max(st.late.firstWrite-maxStreamLateness, o.horizon(st.late.firstWrite))), To: st.storedFrom(o)}
}

// noteRevivedRun is for a sighting with which a repair moves a first one back, and to which a dropped row may have led.
func (st *onceState) noteRevivedRun(key []byte, o *object, member uint64, time int64) {
	if !st.lingers(o) || !st.repairing || !st.repair.period.Contains(time) || !st.inRepair(key) {
		return
	}
	l := &st.ledgers[st.entity(o.entity).ordinal]
	if st.expiredSinceFirstWrite(o).Empty() || !l.Overlaps(codec.Period{From: o.horizon(time), To: st.repair.period.From}) {
		return
	}
	if first, found := st.readNote(st.removedFirstNote(key, o, member), 0); !found || first > time {
		h := st.history(o)
		h.lateFirsts = h.lateFirsts.with(time)
	}
}

// noteRemovedFirst lets the repair under way put a member's first sighting back without a doubt.
func (r removal) noteRemovedFirst(part *codec.Part, o *object, first int64) {
	if r.preview == nil && r.lingers(o) && !r.history(o).lateFirsts.contains(first) {
		r.foldIntoNote(r.removedFirstNote(part.Key, o, part.Row), 0, table.FoldMin, first)
	}
}

func (st *gapState) removedFirstNote(key []byte, o *object, member uint64) noteKey {
	low, high := st.hasher.Sum128(key)
	return newNoteKey(noteRemovedFirst, low^mix(member^mix(uint64(o.ID))), high<<32|uint64(uint32(st.repair.revision)))
}

// isStaleRemovedFirst reports whether a note is of a repair that has ended, or that another has replaced.
func (st *gapState) isStaleRemovedFirst(key []byte) bool {
	return key[1] == noteRemovedFirst && (!st.repairing || binary.LittleEndian.Uint32(key[10:]) != uint32(st.repair.revision))
}

// settleLateFirsts ends the doubt of the first sightings for which a repair of all entities has the whole keep before them,
// or all that the shard has had before them.
func (st *onceState) settleLateFirsts(repaired codec.Period) {
	for _, o := range st.objects {
		h, settled := st.history(o), repaired
		if st.ledgers[st.entity(o.entity).ordinal].First() < repaired.From {
			settled.From += o.Keep + o.Bucket
		}
		h.lateFirsts = h.lateFirsts.without(settled)
	}
}
