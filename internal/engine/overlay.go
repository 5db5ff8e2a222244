package engine

import (
	"bytes"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Overlay is the live updates of one entity that a shard may not have applied yet, in the order in which they came.
// A read counts them as if it had, and changes nothing. The shard's memory of IDs tells which of them it holds
// already, so it doesn't matter how a read and the applier interleave.
//
// An overlay keeps what it has worked out for as long as its shard stays the same, so each read of a hot entity pays
// only for the updates that are new, and for a scan. It serves one read at a time. The zero value is ready to use.
type Overlay struct {
	updates []pendingUpdate
	// truncated says that the entity has more than MaxPending updates, and these are the first.
	truncated bool

	// The rest is about the first judged of the updates, and holds for one state of one shard, at about one time.
	shard   *Shard
	changes uint64
	now     int64
	judged  int
	inputs  []pendingInput
	byID    map[identity]int             // the update that counts for each ID
	members map[setMember]int            // the last of the inputs for each
	added   map[*object]int64            // how many members each set has gained
	parsed  [schema.MaxObjects + 1]input // scratch space
}

type pendingUpdate struct {
	body    []byte
	time    int64
	version uint32
	// Set when it is judged:
	verdict     codec.Verdict
	inputsStart int
	// transient marks one that no later update is judged against.
	transient bool
}

type identity [codec.IDHashBytes]byte

type setMember struct {
	set    *object
	member uint64
}

// pendingInput is an input that a write would count.
type pendingInput struct {
	input
	time int64
	// Of a set's member:
	lastBefore int64    // when it was last seen before this, or -1
	seen       sighting // with this
	keptOut    bool     // by max_members
}

// MaxPending bounds the work that a read does under its shard's lock. It is 200 ms of an entity with 20,000 events a second.
const MaxPending = 4096

// Add appends an update that was encoded for a version of the schema, and keeps body until Reset. Once the overlay is
// full it reports false. Reads then count their own event beside the updates that fit, and say that they are incomplete.
func (o *Overlay) Add(version uint32, time int64, body []byte) bool {
	if len(o.updates) == MaxPending {
		o.truncated = true
		return false
	}
	o.updates = append(o.updates, pendingUpdate{body: body, time: time, version: version})
	return true
}

// Len returns the number of updates.
func (o *Overlay) Len() int { return len(o.updates) }

// Reset empties the overlay.
func (o *Overlay) Reset() {
	// Clearing a map takes as long as it ever was large, which the next entity shouldn't pay for.
	const smallMap = 8
	if len(o.updates) > smallMap || len(o.members) > smallMap {
		o.byID, o.members = nil, nil
	}
	clear(o.updates)
	o.updates, o.truncated, o.shard = o.updates[:0], false, nil
}

// forget discards what was worked out for another state.
func (o *Overlay) forget() {
	if o.byID == nil {
		o.byID, o.members = make(map[identity]int, len(o.updates)), make(map[setMember]int, len(o.updates))
	}
	if o.added == nil {
		o.added = map[*object]int64{}
	}
	clear(o.byID)
	clear(o.members)
	clear(o.added)
	o.judged, o.inputs = 0, o.inputs[:0]
}

// stampDoubt is how far an entry's stamp may be from the "now" of a read that counts its updates. Near the limits of
// lateness an update gets the benefit of the doubt, so a read never calls an event rejected that is then saved.
const stampDoubt = 1000

// verdictsLastMs is how far "now" may move before an overlay judges its updates again. A read under a clock that has
// jumped finds them all late or early. That read is refused, and what it found must not outlast the jump.
const verdictsLastMs = stampDoubt / 10

// cover judges the new updates, points the view at those that it counts, and returns what will become of its own event.
func (o *Overlay) cover(s *Shard, v *view, e *entity, own codec.OwnEvent) codec.Verdict {
	st := s.store
	if o.shard != s || o.changes != s.changes || max(v.now-o.now, o.now-v.now) > verdictsLastMs {
		o.forget()
		o.shard, o.changes, o.now = s, s.changes, v.now
	}
	for o.judged < len(o.updates) {
		end := min(o.judged+groupSize, len(o.updates))
		st.prefetchPending(v.key, o.updates[o.judged:end])
		for ; o.judged < end; o.judged++ {
			o.judge(st, v, e, &o.updates[o.judged])
		}
	}
	v.pending, v.lacksPending = o.inputs, o.truncated
	if len(own.Body) == 0 {
		return codec.Verdict(codec.Saved)
	}
	if own.Use != codec.CountEvent {
		if i, counted := o.byID[identity(own.Body)]; counted {
			v.pending = o.inputs[:o.updates[i].inputsStart]
		}
	}
	for i := len(o.updates) - 1; i >= 0; i-- {
		if u := &o.updates[i]; u.time == own.Time && u.version == st.schema.Version && bytes.Equal(u.body, own.Body) {
			return u.verdict
		}
	}
	// The event didn't fit, so it is judged for this read alone.
	last := pendingUpdate{body: own.Body, time: own.Time, version: st.schema.Version, transient: true}
	o.judge(st, v, e, &last)
	if own.Use == codec.CountEvent {
		v.pending = o.inputs
	}
	o.inputs = o.inputs[:last.inputsStart]
	return last.verdict
}

func (o *Overlay) judge(st *store, v *view, e *entity, p *pendingUpdate) {
	p.inputsStart = len(o.inputs)
	if p.version != st.schema.Version {
		p.verdict = codec.Verdict(codec.WrongSchema)
		return
	}
	n := e.parseInputs(p.body, o.parsed[:])
	if n < 0 {
		p.verdict = codec.Verdict(codec.Invalid)
		return
	}
	u := update{key: v.key, inputs: o.parsed[:n], time: p.time, id: dedup.NewID(p.body, st.boundHash(v.key)), entity: e.ordinal}
	var isNew bool
	p.verdict, isNew = o.admit(st, &u, p, v.now)
	if !isNew {
		return
	}
	if u.time <= st.erasedUpTo {
		st.blankBlockedValues(&u)
	}
	if st.mayHaveStaleInputs(&u) {
		st.dropStaleInputs(&u, lookInFill)
	}
	for _, in := range u.inputs {
		pending := pendingInput{input: in, time: u.time}
		if in.object.content == tree.HoldsMembers {
			o.sight(st, v, &pending, p.transient)
		}
		o.inputs = append(o.inputs, pending)
	}
}

// admit is what batchState.apply would decide about now. An update that repeats a pending one is Saved too, but isn't new.
func (o *Overlay) admit(st *store, u *update, p *pendingUpdate, now int64) (_ codec.Verdict, isNew bool) {
	outcome := st.recognise(u, st.timeliness(u, now, stampDoubt))
	first, repeats := o.byID[identity(p.body)]
	if outcome == codec.Saved && !repeats && !p.transient {
		o.byID[identity(p.body)] = o.judged
	}
	switch {
	case st.erased(u, outcome == codec.Saved):
		return codec.Verdict(codec.Erased), false
	case !repeats:
		return codec.Verdict(outcome), outcome == codec.Saved
	case bytes.Equal(o.updates[first].body[:codec.IDBytes], p.body[:codec.IDBytes]):
		return codec.Verdict(codec.Saved), false
	}
	return codec.Verdict(codec.IDConflict) | codec.VerdictTentative, false
}

// sight works out what addMember would do.
func (o *Overlay) sight(st *store, v *view, in *pendingInput, transient bool) {
	set, at := in.object, in.time-in.time%in.object.unit
	stored := view{record: v.record}
	st.selectObject(&stored, set, set.horizon(v.now))

	member := setMember{set, uint64(in.value)}
	var before sighting
	i, found := o.members[member]
	if found {
		before = o.inputs[i].seen
	} else {
		before, found = st.storedSighting(&stored, member.member)
	}
	switch {
	case found:
		in.lastBefore, in.seen = before.last, sighting{min(before.first, at), max(before.last, at)}
	case st.hasMembers(&stored, int64(set.MaxMembers)-o.added[set]):
		in.keptOut = true
		return
	default:
		in.lastBefore, in.seen = -1, sighting{at, at}
	}
	if transient {
		return
	}
	if !found {
		o.added[set]++
	}
	o.members[member] = len(o.inputs)
}

// hasMembers reports whether a view's set holds at least so many.
func (st *store) hasMembers(v *view, n int64) bool {
	if v.isTree && st.treeAt(v.data, 0).Rows < n {
		return false
	}
	return st.storedMembers(v) >= n
}

// addPending folds the pending inputs of a view's counter into its sum.
func (v *view) addPending(s *table.WindowSum) {
	for i := range v.pending {
		in := &v.pending[i]
		if in.object != v.object || in.time < v.start || in.time >= v.until {
			continue
		}
		s.Found = true
		if s.Fold == table.FoldFloat {
			s.Floats.Add(in.value, 1)
		} else {
			s.Total = s.Fold.Combine(s.Total, table.Total{A: in.value})
		}
	}
}

// pendingMembers counts the members that only pending inputs bring into a set's window.
func (v *view) pendingMembers() (n int64) {
	for i := range v.pending {
		if in := &v.pending[i]; in.object == v.object && in.time >= v.start && in.lastBefore < v.start && !in.keptOut {
			n++
		}
	}
	return n
}

// pendingSighting returns a member's sighting, if a pending input has the last word on it.
func (v *view) pendingSighting(member uint64) (_ sighting, found bool) {
	for i := len(v.pending) - 1; i >= 0; i-- {
		if in := &v.pending[i]; in.object == v.object && uint64(in.value) == member && !in.keptOut {
			return in.seen, true
		}
	}
	return sighting{}, false
}

// pendingOverflow reports whether max_members keeps a pending input out of a set's window.
func (v *view) pendingOverflow() bool {
	for i := range v.pending {
		if in := &v.pending[i]; in.keptOut && in.object == v.object && in.time >= v.start {
			return true
		}
	}
	return false
}
