package engine

import (
	"bytes"
	"iter"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Overlay is the live updates of one entity that a shard may not have applied yet, in the order in which they came.
// A read counts them as if it had, and changes nothing. The shard's memory of IDs tells which of them it holds
// already, so it doesn't matter how a read and the applier interleave.
//
// An overlay keeps running totals, so a read pays only for the updates that were added or applied since the last one.
// It learns what was applied from the end of the shard's ID log, and the applier need not know of it.
//
// It serves one read at a time. The zero value is ready to use.
type Overlay struct {
	// CatchUp, if set, must add every update of the entity that is codec.IsCurrent, and that the shard may have applied by now. A read calls it
	// under the shard's lock. Without it, the totals are worked out anew whenever the shard has changed.
	CatchUp func()
	// Incomplete says that the entity has pending updates that the overlay lacks. Add sets it once the overlay is full.
	Incomplete bool
	// Findings are those of the last read, even if its answer then needed more room.
	Findings

	updates []pendingUpdate
	// bodies holds copies of the updates' bodies.
	bodies []byte
	// settled is how many of the updates were found to add nothing to the shard's state.
	settled int

	// The rest is about the first judged of the updates.
	basis  overlayBasis
	judged int
	inputs []input      // of the counted updates
	byID   flatMap[int] // the counted update of each ID
	// unadmitted is how many of them are neither saved nor taken.
	unadmitted int
	// nearLimit says that a counted one may be rejected as late or early.
	nearLimit bool
	// newestLate is the latest time of an admitted one that is too late by now, or 0.
	newestLate int64
	// ownAt, unless it is 0, is the number of updates up to the one that the last read has added as its own event.
	ownAt int
	// skippedOwn says that the totals have passed over a read's own event, so that they must start over to count it.
	skippedOwn bool
	totals     pendingTotals
	parsed     [maxSingleInputs]input // scratch space
	parsedMany []input                // the same, once a schema has had lists
}

// Findings are what a read has learnt about its own event, and about the entity's other pending updates.
type Findings struct {
	// Verdict is what will become of the event.
	Verdict codec.Verdict
	// AwaitsAdmission says that the overlay now holds the event, and that the node has not admitted it.
	AwaitsAdmission bool
	// StaysOnTime says that the event may be called pending once it is admitted.
	StaysOnTime bool
	// MayEndOutOfTime says that the verdict is Saved, though the event's own entry may reject it as late or early.
	MayEndOutOfTime bool
	// CountsOutOfTime says the same of any update that the read has counted.
	CountsOutOfTime bool
	// HasUnadmitted says that another of the updates is neither saved nor admitted.
	HasUnadmitted bool
}

type pendingUpdate struct {
	body    []byte
	time    int64
	version uint32
	// taken says that the node has admitted it as a write.
	taken bool
	// Set when it is judged:
	saved                  bool // the shard holds its ID
	fingerprint            uint32
	inputsStart, inputsEnd int
}

// overlayBasis is the state of a shard that an overlay's totals were last brought up to date with.
type overlayBasis struct {
	shard      *Shard
	schema     *parsedSchema // the totals point into it, and a merge may replace it with no entry
	unforeseen uint64
	changes    uint64
	idsEnd     uint64
	judgedAt   int64 // the "now" at which the first update was judged
	readAt     int64 // the "now" of the last read
	lacksDisk  bool  // as in that read's view
}

// MaxPending bounds the work of judging all of an overlay's updates. It is 0.8 s of an entity with 20,000 events a second.
const MaxPending = 16384

// maxRejudgedForRetry is the size up to which an overlay starts over in order to leave out an event that was admitted before.
const maxRejudgedForRetry = 256

// Add appends an update that was encoded for a version of the schema. taken says that the
// node has admitted it as a write. Once the overlay is full, Add reports false, and reads say that they are incomplete.
func (o *Overlay) Add(version uint32, time int64, body []byte, taken bool) bool {
	if taken && o.takeOwn(version, time, body) {
		return true
	}
	if o.Len() >= MaxPending {
		o.Incomplete = true
		return false
	}
	o.updates = append(o.updates, pendingUpdate{body: o.keep(body), time: time, version: version, taken: taken})
	return true
}

// takeOwn reports whether an admitted update is the last read's own event. A busy entity's overlay would otherwise judge each event twice.
func (o *Overlay) takeOwn(version uint32, time int64, body []byte) bool {
	if o.ownAt == 0 || o.ownAt != len(o.updates) {
		return false
	}
	own := &o.updates[o.ownAt-1]
	if own.version != version || own.time != time || !bytes.Equal(own.body, body) {
		return false
	}
	if o.ownAt <= o.judged {
		o.unadmitted--
	}
	own.taken, o.ownAt = true, 0
	return true
}

// keep returns a copy of a body, which lasts until Reset.
func (o *Overlay) keep(body []byte) []byte { return keep(&o.bodies, body) }

// Len returns the number of updates that may still count.
func (o *Overlay) Len() int { return len(o.updates) - o.settled }

// Saved yields the bodies of the updates whose IDs the last read found in the shard.
func (o *Overlay) Saved() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range o.updates {
			if u := &o.updates[i]; u.saved && !yield(u.body) {
				return
			}
		}
	}
}

// Reset empties the overlay.
func (o *Overlay) Reset() {
	o.byID.free()
	o.totals.members.free()
	const keptBodyBytes = 256 << 10 // a busy entity fills its next overlay as far as its last
	if cap(o.bodies) > keptBodyBytes {
		o.bodies, o.updates, o.inputs, o.totals.objects = nil, nil, nil, nil // the others point into it, even past their ends
	}
	o.Clear()
}

// Clear empties the overlay, and keeps all of its memory for the same entity.
func (o *Overlay) Clear() {
	o.updates, o.inputs, o.bodies = o.updates[:0], o.inputs[:0], o.bodies[:0]
	o.CatchUp = nil
	o.Incomplete = false
	o.settled, o.judged, o.ownAt = 0, 0, 0
	o.basis = overlayBasis{}
}

func emptied[T any](s []T) []T { return slices.Delete(s, 0, len(s)) }

// stampDoubt is how far an entry's stamp may be from the "now" of a read that counts its updates. Near the limits of
// lateness an update gets the benefit of the doubt, so a read never calls an event rejected that is then saved.
const stampDoubt = 1000

// staysOnTime reports whether any primary would accept an event for long enough after a failover. Only then may a check call it
// pending, since the primary that has admitted it may fail.
func staysOnTime(time, now int64) bool {
	const failoverMs = 30_000
	return now-maxLateness+failoverMs <= time && time <= now+maxEarliness-2*stampDoubt
}

// MayBeOutOfTime reports whether an entry's stamp may be far enough from now for the event to be late or early.
func MayBeOutOfTime(time, now int64) bool {
	return time < now-maxLateness+stampDoubt || time > now+maxEarliness-stampDoubt
}

// IsTooEarlyToCount reports whether no read until now has counted a pending event.
func IsTooEarlyToCount(time, now int64) bool { return time > now+maxEarliness+stampDoubt }

// IsTooLateToCount reports whether no read from now on counts a pending event.
func IsTooLateToCount(time, now int64) bool { return time < now-maxLateness-stampDoubt }

// LeftOutOnTimeAt reports whether the last read has left out, as too late, an admitted update that was on time at an earlier moment.
func (o *Overlay) LeftOutOnTimeAt(earlier int64) bool {
	return !IsTooLateToCount(o.newestLate, earlier)
}

// verdictsLastMs is how far "now" may move before an overlay judges its updates again. A read under a clock that has
// jumped finds them all late or early. That read is refused, and what it found must not outlast the jump.
const verdictsLastMs = stampDoubt / 2

// overlayRead is an overlay during one read, under its shard's lock.
type overlayRead struct {
	*Overlay
	st     *store
	entity *entity
	bound  uint64 // binds an ID to the entity
	// These are as in the read's view. A pointer to that would move it to the heap, for every read.
	key           []byte
	record        block.Block
	composed      *workspace
	lacksDisk     bool
	now           int64
	holdsOwnEvent bool
}

func (o *Overlay) readFor(s *Shard, v *view, e *entity) overlayRead {
	return overlayRead{Overlay: o, st: s.store, entity: e, bound: s.store.boundHash(v.key), key: v.key, record: v.record, composed: v.composed,
		lacksDisk: v.lacksDisk, now: v.now}
}

// countLeftOut follows cover, and adds the read's own event to the totals.
func (o *Overlay) countLeftOut(s *Shard, v *view, e *entity) {
	r := o.readFor(s, v, e)
	if o.skippedOwn {
		r.startOver()
	}
	r.judgeUpTo(len(o.updates))
}

// cover brings the totals up to date, points the view at them, and sets the Findings. It adds the read's own event, unless it has that
// already or the event would count for nothing. The totals count the event only if the read does.
func (o *Overlay) cover(s *Shard, v *view, e *entity, own *codec.OwnEvent) codec.Verdict {
	r := o.readFor(s, v, e)
	if o.CatchUp != nil {
		o.CatchUp()
	}
	r.ownAt = 0
	r.follow(s)
	r.judgeUpTo(len(o.updates))
	o.Findings = Findings{Verdict: takenIf(true, codec.Saved), HasUnadmitted: o.unadmitted > 0, CountsOutOfTime: o.nearLimit}
	if len(own.Body) > 0 {
		r.addOwn(own, v.askedUnder.schema.Version)
	}
	v.pending = &o.totals
	v.holdsOwnEvent = r.holdsOwnEvent
	v.lacksPending = o.Incomplete
	return o.Verdict
}

// follow takes the updates that the shard has applied since the last read out of the totals, or else starts over.
func (r *overlayRead) follow(s *Shard) {
	b, ids := &r.basis, &r.st.ids
	switch age := r.now - b.judgedAt; {
	case b.shard != s, b.schema != r.st.parsedSchema, b.unforeseen != s.unforeseen, b.lacksDisk != r.lacksDisk, r.skippedOwn, max(age, -age) > verdictsLastMs:
		r.startOver()
	case r.now < b.readAt && r.revivesMembers(b.readAt):
		r.startOver()
	case b.changes == s.changes:
	case r.newestLate != 0: // a stream, or an entry with an old stamp, may have saved what the totals have left out
		r.startOver()
	// Looking a new ID up costs about a twentieth of judging an update.
	case r.CatchUp == nil || b.idsEnd < ids.Head || ids.Tail-b.idsEnd > 20*uint64(r.Len()):
		r.startOver()
	case !r.retireSince(b.idsEnd):
		r.startOver()
	}
	b.shard, b.schema, b.unforeseen = s, r.st.parsedSchema, s.unforeseen
	b.changes = s.changes
	b.idsEnd = ids.Tail
	b.readAt = r.now
	b.lacksDisk = r.lacksDisk
}

// revivesMembers reports whether this read sees stored members of a set that had expired for a read at a later time. The totals
// count such a member as new, so this read would count it twice.
func (r *overlayRead) revivesMembers(later int64) bool {
	for i := range r.entity.objects {
		if o := &r.entity.objects[i]; o.content == tree.HoldsMembers && o.ID != codec.SeenObject && o.horizon(r.now) < o.horizon(later) {
			return true
		}
	}
	return false
}

func (r *overlayRead) startOver() {
	if r.judged > 0 {
		r.updates = slices.DeleteFunc(r.updates, func(u pendingUpdate) bool { return u.saved })
	}
	r.byID.clear()
	r.totals.reset(r.entity)
	r.inputs = r.inputs[:0]
	r.judged, r.settled, r.unadmitted, r.ownAt = 0, 0, 0, 0
	r.nearLimit, r.skippedOwn = false, false
	r.basis.judgedAt, r.newestLate = r.now, 0
}

// retireSince takes out the counted updates whose IDs stand in the shard's log from a position on. It reports false
// if the shard has saved other values under one of those IDs, since a minimum or maximum can't be taken back.
func (r *overlayRead) retireSince(position uint64) bool {
	for ids := &r.st.ids; position < ids.Tail; {
		for log := ids.BytesFrom(position, ids.Tail); len(log) > 0; log, position = log[dedup.IDBytes:], position+1 {
			id := dedup.LoadID(log)
			i, counted := r.byID.get(flatKey{hash: id.Low})
			if !counted {
				continue
			}
			u := &r.updates[i]
			if u.fingerprint != id.Fingerprint {
				return false
			}
			for _, in := range r.inputs[u.inputsStart:u.inputsEnd] {
				r.subtract(in, u.time, i)
			}
			r.byID.remove(flatKey{hash: id.Low})
			r.markTaken(u)
			u.saved = true
			r.settled++
		}
	}
	return true
}

// markTaken notes that a counted update has been admitted or saved.
func (r *overlayRead) markTaken(counted *pendingUpdate) {
	if !counted.taken {
		counted.taken = true
		r.unadmitted--
	}
}

func (r *overlayRead) judgeUpTo(end int) {
	for r.judged < end {
		groupEnd := min(r.judged+groupSize, end)
		r.st.prefetchPending(r.key, r.updates[r.judged:groupEnd])
		for r.judged < groupEnd {
			var u update
			p := &r.updates[r.judged]
			verdict, isNew := r.judge(p, &u)
			if isNew {
				r.countNext(&u)
				continue
			}
			if !p.taken && !p.saved && verdict.Outcome() != codec.Saved { // a check has counted it, and this read can't
				r.unadmitted++
			} else if outcome := verdict.Outcome(); outcome == codec.TooLate || outcome == codec.TooLateForgotten || outcome == codec.PredatesType {
				r.newestLate = max(r.newestLate, p.time)
			}
			r.settled++
			r.judged++
		}
	}
}

// addOwn judges the read's own event, after all the others. If the check is repeated, the event is among those already.
func (r *overlayRead) addOwn(event *codec.OwnEvent, version uint32) {
	var u update
	own := pendingUpdate{body: r.keep(event.Body), time: event.Time, version: version}
	verdict, isNew := r.judge(&own, &u)
	if isNew {
		r.updates, r.AwaitsAdmission = append(r.updates, own), true
		r.ownAt = len(r.updates)
	} else if first, repeats := r.byID.get(flatKey{hash: u.id.Low}); repeats {
		r.repeatOwn(&own, r.updates[first].taken, event.Use)
	}
	if isNew && event.Use == codec.CountEvent {
		r.countNext(&u)
	}
	if verdict.Outcome() == codec.Saved {
		r.StaysOnTime, r.MayEndOutOfTime = staysOnTime(own.time, r.now), MayBeOutOfTime(own.time, r.now)
		verdict = takenIf(verdict.Taken() && r.StaysOnTime, codec.Saved)
	}
	r.Verdict = verdict
}

// repeatOwn is for a read whose event the totals count already. It takes the event out of them if the read leaves it out.
func (r *overlayRead) repeatOwn(own *pendingUpdate, taken bool, use codec.EventUse) {
	if !taken {
		r.AwaitsAdmission, r.HasUnadmitted = true, r.unadmitted > 1
	}
	switch {
	case use == codec.CountEvent:
	case taken && r.Len() > maxRejudgedForRetry:
		r.holdsOwnEvent = true
	default:
		r.startOver()
		r.judgeAllBut(own)
	}
}

func (p *pendingUpdate) hasIDOf(other *pendingUpdate) bool {
	return bytes.Equal(p.body[:codec.IDHashBytes], other.body[:codec.IDHashBytes])
}

func (r *overlayRead) judgeAllBut(own *pendingUpdate) {
	r.skippedOwn = true
	for r.judged < len(r.updates) {
		if r.updates[r.judged].hasIDOf(own) {
			r.judged++
		} else {
			r.judgeUpTo(r.judged + 1)
		}
	}
}

// judge parses an update into u, and returns what batchState.apply would decide about it now. An update that repeats a
// counted one is Saved too, but isn't new.
func (r *overlayRead) judge(p *pendingUpdate, u *update) (_ codec.Verdict, isNew bool) {
	st := r.st
	u.key = r.key
	u.time = p.time
	u.entity = r.entity.ordinal
	u.id = dedup.NewID(p.body, r.bound)
	start, earlier := codec.CutEarlier(p.body)
	u.earlier = earlier
	_, u.omitted = codec.CutOmitted(start)
	if outcome := r.parse(p, u); outcome != codec.Saved {
		return codec.Verdict(outcome), false
	}
	outcome := st.recognise(u, st.timeliness(u, r.now, stampDoubt))
	p.saved = outcome == codec.Duplicate || outcome == codec.IDConflict
	if p.saved {
		r.reviewMembers(u.inputs)
	}
	first, repeats := r.byID.get(flatKey{hash: u.id.Low})
	switch {
	case st.mayBeErased(u.time) && st.erased(u, outcome == codec.Saved):
		u.inputs = nil // only its ID is saved
		return codec.Verdict(codec.Erased), outcome == codec.Saved && !repeats
	case outcome == codec.Duplicate:
		return codec.Verdict(outcome) | codec.VerdictTaken, false
	case !repeats:
		return takenIf(p.taken, outcome), outcome == codec.Saved
	}
	counted := &r.updates[first]
	if counted.fingerprint != u.id.Fingerprint {
		return codec.Verdict(codec.IDConflict) | codec.VerdictTentative, false
	}
	if p.taken {
		r.markTaken(counted)
	}
	return takenIf(counted.taken, codec.Saved), false
}

func takenIf(taken bool, outcome codec.Outcome) codec.Verdict {
	if taken {
		return codec.Verdict(outcome) | codec.VerdictTaken
	}
	return codec.Verdict(outcome)
}

// parse sets u.inputs, and returns Saved if it could. The shard will refuse an update of another schema version, and its sender will
// encode it again.
func (r *overlayRead) parse(p *pendingUpdate, u *update) codec.Outcome {
	layout := r.st.schemaOf(p.version)
	if layout == nil {
		p.saved = r.st.holdsID(u.id)
		return codec.WrongSchema
	}
	parsed := r.parsed[:]
	if e := &layout.entities[r.entity.ordinal]; layout.hasLists {
		most := maxSingleInputs + min(len(p.body)/8, e.SetsOfLists()*schema.MaxElements) // an element's hash takes 8 bytes
		r.parsedMany = slices.Grow(r.parsedMany[:0], most)[:most]
		parsed = r.parsedMany
	}
	n := layout.entities[r.entity.ordinal].parseInputs(p.body, parsed)
	if n < 0 {
		return codec.Invalid
	}
	if u.inputs = parsed[:n]; layout != r.st.parsedSchema {
		r.st.adoptInputs(u)
	}
	return codec.Saved
}

func (st *onceState) holdsID(id dedup.ID) bool {
	return st.recognise(&update{id: id}, codec.Saved) != codec.Saved
}

// countNext adds the first unjudged update, which judge has parsed into u, to the totals.
func (r *overlayRead) countNext(u *update) {
	if r.st.mayHaveStaleInputs(u) {
		for _, in := range u.inputs {
			if totals := r.totals.of(in.object); r.st.leavesOutSighting(in, u.time, r.storedSet) {
				totals.keptOutAt = max(totals.keptOutAt, u.time)
			}
		}
		r.st.dropStaleInputs(u, lookInFill)
	}
	if u.time <= r.st.erasedUpTo {
		r.st.dropUnblocked(u, func(o *object) { r.totals.of(o).noteOmitted(u.time) })
		r.st.blankBlockedValues(u)
	}
	r.noteOmitted(u)
	i := r.judged
	p := &r.updates[i]
	r.judged++
	if !p.taken {
		r.unadmitted++
	}
	r.nearLimit = r.nearLimit || MayBeOutOfTime(u.time, r.now)
	p.fingerprint = u.id.Fingerprint
	p.inputsStart = len(r.inputs)
	for _, in := range u.inputs {
		if r.add(in, u.time, i) {
			r.inputs = append(r.inputs, in)
		}
	}
	p.inputsEnd = len(r.inputs)
	r.byID.set(flatKey{hash: u.id.Low}, i)
}
