package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A sighting continues a member's run of sightings if it is within keep of the last one, by event time. It may arrive
// after that last one has expired. So under RulesV4 the row of a set with first sightings lingers past its expiry, for as
// long as a late event is expected. No question sees it.
//
// If the member returns after a real gap, the lingering row moves to a second key, since a late event may yet close the gap.

// lateSightings says how late a sighting may be, and still find the row that it continues.
type lateSightings struct {
	// expectedFrom is the earliest event time for which rows linger. It only moves back with the stamp.
	expectedFrom int64
	// firstWrite is the stamp up to which the shard was empty, or 0 if that is unknown.
	firstWrite int64
}

func (l *lateSightings) appendTo(dst []byte) []byte {
	return varint.Append(dst, uint64(l.expectedFrom), uint64(l.firstWrite))
}

func (l *lateSightings) read(r *codec.Reader) {
	l.expectedFrom, l.firstWrite = readTime(r), readTime(r)
}

// maxLinger bounds how long rows wait for a stream that lags, or for the repair of a loss.
const maxLinger = 24 * 60 * 60 * 1000

// expectLateSightings follows a change of the stamp.
func (st *onceState) expectLateSightings() {
	from := st.stamp - maxStreamLateness
	if st.streaming {
		from = min(from, st.streams.reached-maxStreamLateness)
	}
	for _, l := range st.losses {
		if (l.Gap == codec.GapRestore || l.Gap == codec.GapLoss) && l.To > st.late.expectedFrom {
			from = min(from, l.From)
		}
	}
	st.late.expectedFrom = max(st.late.expectedFrom, from, st.stamp-maxLinger)
	if st.newest == 0 {
		st.late.firstWrite = st.stamp
	}
}

func (st *recordState) lingers(o *object) bool { return o.FirstSeen && st.rules >= codec.RulesV4 }

// storedFrom returns the time before which an object's contents may be trimmed. Rows linger for one keep at most.
func (st *recordState) storedFrom(o *object) int64 {
	horizon := o.horizon(st.stamp)
	if st.lingers(o) {
		return o.horizon(max(st.late.expectedFrom, horizon))
	}
	return max(st.readableFrom(o, st.stamp), st.replacedAsOf(o))
}

// earlierRunOf returns the key of the row that holds a member's previous run of sightings.
func earlierRunOf(member uint64) uint64 { return member ^ 1 }

// storedRun returns the sightings of a row, whether it lingers or not. It is given a copy of the view, which it widens.
func (st *recordState) storedRun(v view, row uint64) (_ sighting, found bool) {
	v.from = st.storedFrom(v.object)
	if v.record != nil {
		v.from = st.horizonFor(v.object, v.record)
	}
	return st.storedSighting(&v, row)
}

// lingersAcross reports whether a member's stored run spans a time already, so that a sighting then adds nothing.
func (st *recordState) lingersAcross(v view, member uint64, time int64) bool {
	run, found := st.storedRun(v, member)
	return st.lingers(v.object) && found && run.first <= time && time <= run.last
}

// firstOfRun returns the first sighting of the run that a member's sighting at a time continues, or else that time.
func (st *recordState) firstOfRun(v *view, member uint64, time int64) int64 {
	for _, row := range [...]uint64{member, earlierRunOf(member)} {
		if run, found := st.storedRun(*v, row); found && run.last >= v.horizon(time) {
			time = min(time, run.first)
		}
	}
	return time
}

// addSighting is addMember for a set whose rows linger. record is narrowed to the set's section.
func (st *recordState) addSighting(o *object, record *block.Editor, form block.Form, member uint64, time int64) (added bool) {
	v := view{object: o, record: record.Block, data: record.Bytes(), isTree: form == block.FormTree}
	horizon := o.horizon(st.stamp)
	held, found := st.storedRun(v, member)
	first := time
	if !found || held.last < horizon || held.first > time {
		first = st.firstOfRun(&v, member, time)
	}
	if time < horizon { // it comes from history, whose caller has chosen the row
		return st.addMember(o, record, form, sightingRow(member, sighting{first, time}), st.storedFrom(o), math.MaxInt)
	}
	if found && held.last >= horizon && st.bridgesPause(o, held, sighting{time, time}) {
		first = doubtedFirst(min(first, held.first))
	}
	if !st.addMember(o, record, form, sightingRow(member, sighting{first, time}), horizon, o.MaxMembers) {
		return false
	}
	if found && held.last < horizon && held.first < first {
		st.addMember(o, record, form, sightingRow(earlierRunOf(member), held), st.storedFrom(o), math.MaxInt)
	}
	return true
}

func sightingRow(key uint64, s sighting) table.Row {
	return table.Row{Key: key, Total: table.Total{A: s.last, B: s.last - s.first}}
}

// lingeringRowFor returns the row for an expired sighting that continues no live one: that of the lingering run which it
// continues, or a new one if the sighting is recent enough to linger itself.
func (st *recordState) lingeringRowFor(key []byte, o *object, member uint64, time int64) (row uint64, found bool) {
	if !st.lingers(o) {
		return 0, false
	}
	v := st.viewOf(key, o)
	for _, row := range [...]uint64{member, earlierRunOf(member)} {
		run, found := st.storedRun(v, row)
		if !found && time >= st.storedFrom(o) {
			return row, true
		}
		if found && time >= o.horizon(run.first) && run.last >= o.horizon(time) {
			return row, true
		}
	}
	return 0, false
}

// removeLingering is removeSightings for a row that lingers. A repair knows only a member's last true sighting in its period.
// If that is of a later run, it says nothing of this one, which stays unless the period has all of it.
func (r removal) removeLingering(part *codec.Part, o *object) {
	v := r.viewOf(part.Key, o)
	held, found := r.storedRun(v, part.Row)
	later, hasLater := r.storedRun(v, earlierRunOf(part.Row))
	seen, isTrue := r.trueSighting(part)
	switch {
	case !found:
	case r.period.Covers(codec.Period{From: held.first, To: held.last + 1}):
		r.checkRun(part, o, held)
		r.noteRemovedFirst(part, o, held.first)
		r.rewriteMember(part, o)
	case isTrue && seen > held.last:
		r.checkRun(part, o, held)
	case hasLater && later.last > held.last: // a late event may yet join the two
		r.doubtRun(part, o, held, r.takeUnproven(part, o, held))
	default:
		r.removeSightings(part, o, held)
	}
}

// removeEarlierRun removes a member's previous run before its turn, if the period has all of it. The rewritten row could
// otherwise continue that run, and keep the first sighting of a removed event.
func (r removal) removeEarlierRun(part *codec.Part, o *object, held sighting) {
	earlier := codec.Part{Key: part.Key, Object: part.Object, Row: earlierRunOf(part.Row)}
	run, found := r.storedRun(r.viewOf(part.Key, o), earlier.Row)
	if r.rules >= codec.RulesV5 && found && run.last < held.first && r.period.Covers(codec.Period{From: run.first, To: run.last + 1}) {
		r.removeLingering(&earlier, o)
	}
}
