package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// plainCount judges a short overlay from scratch for one read, whose questions then scan its inputs. All of it stays in the
// cache, so an update costs a fraction of what it does in a tally.
type plainCount struct {
	inputs  []pendingInput
	byID    map[identity]countedUpdate
	members map[memberKey]int            // the last of the inputs for each
	added   [schema.MaxObjects + 2]int64 // how many members each set has gained, by its number
	parsed  [schema.MaxObjects + 1]input // scratch space
}

type countedUpdate struct {
	body        []byte
	inputsStart int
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

var plainCounts = sync.Pool{New: func() any {
	return &plainCount{byID: map[identity]countedUpdate{}, members: map[memberKey]int{}}
}}

// cover is Overlay.cover.
func (c *plainCount) cover(o *Overlay, st *store, v *view, e *entity, own codec.OwnEvent) codec.Verdict {
	clear(c.byID)
	clear(c.members)
	if e != nil {
		clear(c.added[:len(e.objects)+1])
	}
	c.inputs = c.inputs[:0]
	bound, n := st.boundHash(v.key), min(o.count, MaxPending)
	ownUpdate := Pending{Body: own.Body, Time: own.Time, Version: st.schema.Version, twins: twins{id: identityOf(own.Body)}}
	verdict, judged := codec.Verdict(codec.Saved), len(own.Body) == 0
	for i, p := 0, o.first; i < n; i, p = i+1, p.next {
		if i%groupSize == 0 {
			st.prefetchPending(bound, p, min(n-i, groupSize))
		}
		if got := c.judge(st, v, e, bound, p); len(own.Body) > 0 && p.equals(&ownUpdate) {
			verdict, judged = got, true
		}
	}
	if !judged {
		verdict = c.judge(st, v, e, bound, &ownUpdate)
	}
	v.listed, v.lacksPending = c.inputs, n < o.count
	if first, counted := c.byID[ownUpdate.id]; counted && len(own.Body) > 0 && own.Use != codec.CountEvent {
		v.listed = c.inputs[:first.inputsStart]
	}
	return verdict
}

func (c *plainCount) judge(st *store, v *view, e *entity, bound uint64, p *Pending) codec.Verdict {
	u := update{key: v.key, inputs: c.parsed[:]}
	outcome := st.foresee(e, bound, v.now, p, &u)
	first, repeats := c.byID[p.id]
	if outcome == codec.Saved && !repeats {
		c.byID[p.id] = countedUpdate{p.Body, len(c.inputs)}
		st.dropUncounted(&u)
		for _, in := range u.inputs {
			pending := pendingInput{input: in, time: u.time}
			if in.object.content == holdsMembers {
				c.sight(st, v, &pending, &c.added[e.objectNumbers[in.object.ID]])
			}
			c.inputs = append(c.inputs, pending)
		}
	}
	return st.verdict(&u, outcome, p.Body, first.body)
}

// foresee fills in an update that has its key and room for its inputs. It returns what batchState.apply would say of it
// about now, erasures and other pending updates aside.
func (st *store) foresee(e *entity, bound uint64, now int64, p *Pending, u *update) codec.Outcome {
	if p.Version != st.schema.Version {
		return codec.WrongSchema
	}
	n := e.parseInputs(p.Body, u.inputs)
	if n < 0 {
		return codec.Invalid
	}
	u.inputs, u.time, u.id, u.entity = u.inputs[:n], p.Time, newEventID(p.Body, bound), e.ordinal
	return st.recognise(u, st.timeliness(u, now, stampDoubt))
}

// dropUncounted leaves an update the inputs that a write would count, and returns how many others a fill holds.
func (st *store) dropUncounted(u *update) (held int) {
	switch {
	case st.erased(u.key, u.time):
		u.inputs = nil // it takes its ID all the same
	case st.mayHaveStaleInputs(u):
		return st.dropStaleInputs(u, lookInFill)
	}
	return 0
}

// verdict says what will become of an update. earlier is the body of one that is pending ahead of it with its ID, or nil.
func (st *store) verdict(u *update, foreseen codec.Outcome, body, earlier []byte) codec.Verdict {
	switch {
	case foreseen == codec.WrongSchema || foreseen == codec.Invalid:
		return codec.Verdict(foreseen)
	case st.erased(u.key, u.time):
		return codec.Verdict(codec.Erased)
	case earlier == nil:
		return codec.Verdict(foreseen)
	case bytes.Equal(earlier[:codec.IDBytes], body[:codec.IDBytes]):
		return codec.Verdict(codec.Saved)
	}
	return codec.Verdict(codec.IDConflict) | codec.VerdictTentative
}

// sight works out what addMember would do.
func (c *plainCount) sight(st *store, v *view, in *pendingInput, added *int64) {
	set, at := in.object, in.time-in.time%in.object.unit
	stored := view{record: v.record}
	st.selectObject(&stored, set, set.horizon(v.now))

	member := memberKey{set, uint64(in.value)}
	var before sighting
	i, found := c.members[member]
	if found {
		before = c.inputs[i].seen
	} else {
		before, found = st.storedSighting(&stored, member.member)
	}
	switch {
	case found:
		in.lastBefore, in.seen = before.last, sighting{min(before.first, at), max(before.last, at)}
	case st.hasMembers(&stored, int64(set.MaxMembers)-*added):
		in.keptOut = true
		return
	default:
		in.lastBefore, in.seen = -1, sighting{at, at}
		*added++
	}
	c.members[member] = len(c.inputs)
}

// hasMembers reports whether a view's set holds at least so many.
func (st *store) hasMembers(v *view, n int64) bool {
	if v.isTree && st.treeAt(v.data, 0).rows < n {
		return false
	}
	return st.storedMembers(v) >= n
}

// addPending folds the pending inputs of a view's counter into its sum.
func (s *windowSum) addPending(v *view) {
	if v.tally != nil {
		s.addMarks(v.tally.of(v.object).inputs.root, v.start, v.until)
	}
	for i := range v.listed {
		if in := &v.listed[i]; in.object == v.object && in.time >= v.start && in.time < v.until {
			s.addValue(in.value)
		}
	}
}

func (s *windowSum) addValue(value int64) {
	s.found = true
	if s.fold == foldFloat {
		s.floats.add(value, 1)
	} else {
		s.total = s.fold.combine(s.total, total{a: value})
	}
}

// pendingMembers counts the members that only pending inputs bring into a set's window.
func (v *view) pendingMembers() (n int64) {
	if v.tally != nil {
		set := v.tally.of(v.object)
		return int64(set.inputs.countFrom(v.start) - set.stored.countFrom(v.start))
	}
	for i := range v.listed {
		if in := &v.listed[i]; in.object == v.object && in.time >= v.start && in.lastBefore < v.start && !in.keptOut {
			n++
		}
	}
	return n
}

// pendingSighting returns a member's sighting, if pending inputs bear on it.
func (v *view) pendingSighting(member uint64) (_ sighting, found bool) {
	if v.tally != nil {
		return v.tally.sighting(v, member)
	}
	for i := len(v.listed) - 1; i >= 0; i-- {
		if in := &v.listed[i]; in.object == v.object && uint64(in.value) == member && !in.keptOut {
			return in.seen, true
		}
	}
	return sighting{}, false
}

// pendingOverflow reports whether max_members keeps a pending input out of a set's window.
func (v *view) pendingOverflow() bool {
	if v.tally != nil {
		return v.tally.of(v.object).overflow.countFrom(v.start) > 0
	}
	for i := range v.listed {
		if in := &v.listed[i]; in.keptOut && in.object == v.object && in.time >= v.start {
			return true
		}
	}
	return false
}

// pendingItems appends to dst the pending items of a view's sequence, from old to new. It may leave out those that the
// question can't reach.
func (v *view) pendingItems(dst []pendingItem) []pendingItem {
	if v.tally != nil {
		return v.tally.items(v, dst)
	}
	for i := range v.listed {
		if in := &v.listed[i]; in.object == v.object && in.time >= v.start {
			dst = append(dst, pendingItem{in.time, in.cells})
		}
	}
	sortByTime(dst)
	return dst
}

func sortByTime(items []pendingItem) {
	slices.SortStableFunc(items, func(a, b pendingItem) int { return cmp.Compare(a.time, b.time) })
}
