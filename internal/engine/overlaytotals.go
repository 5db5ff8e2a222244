package engine

import (
	"hash/maphash"
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
)

// pendingTotals is what an overlay's counted updates add to each object of their entity. A question goes through the
// buckets of its window, or a sequence's limit, and never through the updates.
type pendingTotals struct {
	objects      []objectTotals
	firstOrdinal int // of the entity's objects
	// members has those of the sets, and those of the sets' lists by listedMember.
	members   flatMap[pendingMember]
	spareSums []*table.FloatSum
	hasSums   bool // some bucket may have floats
}

type objectTotals struct {
	// buckets are in the order of time. A set's count by how many members a window grows if it has that bucket: each
	// member adds 1 where it is last seen, and takes 1 away where the stored set last saw it.
	buckets []pendingBucket
	// items, of a sequence or a list, are in the order of time and then of arrival.
	items []pendingItem
	// groups are those of a counter that has some. pendingTotals.members has each one's index as its update.
	groups []pendingGroup
	// gained is how many members a set has that the stored one lacks.
	gained int64
	// keptOutAt is the latest time of an input that max_members, leavesOutSighting or joinRuns keeps out of a set, or 0.
	keptOutAt int64
	// omittedAt is the latest time of an update that omits the object, or 0.
	omittedAt int64
}

type pendingBucket struct {
	start  int64
	count  int64 // of a counter's inputs
	total  table.Total
	floats *table.FloatSum // takes the place of total for FoldFloat
}

type setMember struct {
	set    *object
	member uint64
}

func (m setMember) flat() flatKey { return flatKey{m.member, uint16(m.set.number)} }

type pendingMember struct {
	seen       sighting // by the stored set and the pending inputs together
	storedLast int64    // when the stored set last saw it, or notStored
	returned   int64    // its first pending sighting since its erasure, or 0
	inputs     int      // how many are pending
	update     int      // of a list's member: the one whose item is listed
}

const notStored = -1

var cellsSeed = maphash.MakeSeed()

func (t *pendingTotals) reset(e *entity) {
	for i := range t.objects {
		o := &t.objects[i]
		for j := 0; t.hasSums && j < len(o.buckets); j++ {
			t.recycle(o.buckets[j].floats)
		}
		o.buckets, o.items, o.gained, o.keptOutAt, o.omittedAt = o.buckets[:0], o.items[:0], 0, 0, 0
		if len(o.groups) > 0 {
			o.groups = emptied(o.groups)
		}
	}
	t.hasSums = false
	t.objects = slices.Grow(t.objects[:0], len(e.objects))[:len(e.objects)]
	if len(e.objects) > 0 {
		t.firstOrdinal = e.objects[0].ordinal
	}
	t.members.clear()
}

func (t *pendingTotals) of(o *object) *objectTotals { return &t.objects[o.ordinal-t.firstOrdinal] }

func (t *pendingTotals) recycle(sum *table.FloatSum) {
	const maxSpareSums = 16
	if sum != nil && len(t.spareSums) < maxSpareSums {
		*sum = table.FloatSum{}
		t.spareSums = append(t.spareSums, sum)
	}
}

func (t *pendingTotals) newSum() *table.FloatSum {
	n := len(t.spareSums)
	if n == 0 {
		return new(table.FloatSum)
	}
	sum := t.spareSums[n-1]
	t.spareSums = t.spareSums[:n-1]
	return sum
}

// add counts an input of an update, and reports false if max_members keeps it out.
func (r *overlayRead) add(in input, time int64, update int) bool {
	switch {
	case in.object.hasBuckets():
		r.totals.fold(in, time, 1)
	case in.object.content == tree.HoldsItems:
		r.addItem(in.object, pendingItem{time, in.cells, update})
	default:
		return r.addMember(setMember{in.object, uint64(in.value)}, time)
	}
	return true
}

// subtract undoes add, for an update that the shard has applied.
func (r *overlayRead) subtract(in input, time int64, update int) {
	switch {
	case in.object.hasBuckets():
		r.totals.fold(in, time, -1)
	case in.object.content == tree.HoldsItems:
		r.removeItem(in.object, pendingItem{time, in.cells, update})
	default:
		r.reviewMember(setMember{in.object, uint64(in.value)}, 1)
	}
}

// fold adds a counter's input if sign is 1, and takes it away if sign is -1. A minimum or a maximum keeps a value that
// is taken away, which does no harm, since the stored bucket has it by then.
func (t *pendingTotals) fold(in input, time, sign int64) {
	if in.object.isGrouped() {
		t.foldGroup(in, time, sign)
	} else {
		t.foldInto(t.of(in.object), in, time, sign)
	}
}

func (t *pendingTotals) foldInto(totals *objectTotals, in input, time, sign int64) {
	o := in.object
	i := totals.bucketOf(o, time)
	b := &totals.buckets[i]
	switch {
	case o.fold == table.FoldFloat:
		if b.floats == nil {
			b.floats, t.hasSums = t.newSum(), true
		}
		b.floats.Add(in.value, sign)
	case sign > 0:
		b.total = o.fold.Combine(b.total, table.Total{A: in.value})
	case o.fold == table.FoldAdd: // in two steps, since the lowest int64 has no negative
		b.total = o.fold.Combine(o.fold.Combine(b.total, table.Total{A: ^in.value}), table.Total{A: 1})
	}
	t.recycle(totals.changeCount(i, sign))
}

// bucketOf returns the index of a time's bucket, which it adds if there is none.
func (t *objectTotals) bucketOf(o *object, time int64) int {
	start := o.floor(time)
	i := t.firstBucketFrom(start)
	if i == len(t.buckets) || t.buckets[i].start != start {
		t.buckets = insertAt(t.buckets, i, pendingBucket{start: start, total: o.fold.Identity()})
	}
	return i
}

func (t *objectTotals) firstBucketFrom(time int64) int {
	switch n := len(t.buckets); {
	case n == 0 || t.buckets[0].start >= time: // as for most windows
		return 0
	case t.buckets[n-1].start == time: // as for most updates
		return n - 1
	default:
		return sort.Search(n, func(i int) bool { return t.buckets[i].start >= time })
	}
}

// insertAt is slices.Insert, but cheap at the end.
func insertAt[T any](s []T, i int, value T) []T {
	if i == len(s) {
		return append(s, value)
	}
	return slices.Insert(s, i, value)
}

// changeCount drops a bucket whose count comes to zero, and then returns its floats.
func (t *objectTotals) changeCount(i int, by int64) (unused *table.FloatSum) {
	b := &t.buckets[i]
	b.count += by
	if b.count == 0 {
		unused = b.floats
		t.buckets = removeAt(t.buckets, i)
	}
	return unused
}

// removeAt moves the shorter side of a slice, so that removing the oldest element takes constant time. A short slice
// keeps its start, and so its capacity.
func removeAt[T any](s []T, i int) []T {
	const short = 128
	if i >= len(s)/2 || len(s) <= short {
		return slices.Delete(s, i, i+1)
	}
	copy(s[1:], s[:i])
	clear(s[:1])
	return s[1:]
}

// addMember works out what store.addMember would do.
func (r *overlayRead) addMember(key setMember, time int64) bool {
	totals, at := r.totals.of(key.set), time-time%key.set.unit
	m, pending := r.totals.members.get(key.flat())
	if pending {
		totals.countMember(key.set, m, -1)
		m.seen = r.joinRuns(key.set, m.seen, sighting{at, at})
	} else {
		m = pendingMember{seen: sighting{at, at}}
		stored := r.storedSet(key.set)
		r.lookUp(&m, &stored, key.member)
		if m.storedLast == notStored && r.st.hasMembers(&stored, int64(key.set.MaxMembers)-totals.gained) {
			totals.keptOutAt = max(totals.keptOutAt, time)
			return false
		}
	}
	if r.st.mayShareRowWithErased(key.set, time) {
		m.returned = earliestAfter(r.st.erasureOfMember(r.key, key.set, key.member).cutoff, m.returned, time)
	}
	m.inputs++
	totals.countMember(key.set, m, 1)
	r.totals.members.set(key.flat(), m)
	return true
}

// reviewMembers is for the inputs of an update that the shard applied before the overlay had counted it.
func (r *overlayRead) reviewMembers(inputs []input) {
	for _, in := range inputs {
		if in.object.content == tree.HoldsMembers {
			r.reviewMember(setMember{in.object, uint64(in.value)}, 0)
		}
	}
}

// reviewMember looks a pending member up in the stored set again, which has taken so many of its pending inputs.
func (r *overlayRead) reviewMember(key setMember, applied int) {
	m, pending := r.totals.members.get(key.flat())
	if !pending {
		return
	}
	totals := r.totals.of(key.set)
	totals.countMember(key.set, m, -1)
	m.inputs -= applied
	if m.inputs == 0 {
		r.totals.members.remove(key.flat())
		return
	}
	stored := r.storedSet(key.set)
	r.lookUp(&m, &stored, key.member)
	totals.countMember(key.set, m, 1)
	r.totals.members.set(key.flat(), m)
}

func (r *overlayRead) storedSet(set *object) (stored view) {
	stored.record, stored.composed = r.record, r.composed
	r.st.selectObject(&stored, set, set.horizon(r.now))
	return stored
}

// lookUp adds what the stored set knows of a member.
func (r *overlayRead) lookUp(m *pendingMember, stored *view, member uint64) {
	m.storedLast = notStored
	if seen, found := r.st.storedSighting(stored, member); found {
		m.storedLast, m.seen = seen.last, r.joinRuns(stored.object, m.seen, seen)
	}
}

// joinRuns joins two runs of a member's sightings, unless the earlier has expired and a pause of over keep follows it. It then leaves
// that one out, which makes the first sighting incomplete if another event closes the pause.
func (r *overlayRead) joinRuns(set *object, earlier, later sighting) sighting {
	if earlier.last > later.last {
		earlier, later = later, earlier
	}
	if r.st.lingers(set) && earlier.last < set.horizon(min(r.now, later.first)) {
		totals := r.totals.of(set)
		totals.keptOutAt = max(totals.keptOutAt, earlier.last)
		return later
	}
	if r.st.lingers(set) && r.st.bridgesPause(set, earlier, later) {
		earlier.first = doubtedFirst(earlier.first)
	}
	return sighting{min(earlier.first, later.first), later.last}
}

// countMember adds a member to a set's totals if sign is 1, and takes it away if sign is -1.
func (t *objectTotals) countMember(set *object, m pendingMember, sign int64) {
	if m.storedLast == m.seen.last {
		return
	}
	t.changeCount(t.bucketOf(set, m.seen.last), sign)
	if m.storedLast == notStored {
		t.gained += sign
	} else {
		t.changeCount(t.bucketOf(set, m.storedLast), -sign)
	}
}

// hasMembers reports whether a view's set holds at least so many.
func (st *recordState) hasMembers(v *view, n int64) bool {
	var rows int64 // expired ones included, but known without a scan
	if v.isTree {
		rows = st.treeOf(v, 0).Rows
	} else {
		rows = int64(table.Rows(v.data))
	}
	return rows >= n && st.storedMembers(v) >= n
}

// addItem adds an item to a sequence. In a list it takes the place of the same member's earlier item.
func (r *overlayRead) addItem(o *object, item pendingItem) {
	t, totals := &r.totals, r.totals.of(o)
	if o.isList() {
		key := r.listedMember(o, item)
		if listed, found := t.members.get(key.flat()); found && listed.seen.last > item.time {
			return
		} else if found {
			r.removeItem(o, pendingItem{listed.seen.last, item.cells, listed.update})
		}
		t.members.set(key.flat(), pendingMember{seen: sighting{last: item.time}, update: item.update})
	}
	i, _ := totals.findItem(item)
	totals.items = insertAt(totals.items, i, item)
}

func (r *overlayRead) listedMember(list *object, item pendingItem) setMember {
	var room [16]byte
	return setMember{list, maphash.Bytes(cellsSeed, r.st.memberOfItem(room[:0], list, item.cells))}
}

func (r *overlayRead) removeItem(o *object, item pendingItem) {
	totals := r.totals.of(o)
	i, found := totals.findItem(item)
	if !found {
		return
	}
	totals.items = removeAt(totals.items, i)
	if o.isList() {
		r.totals.members.remove(r.listedMember(o, item).flat())
	}
}

func (t *objectTotals) findItem(item pendingItem) (int, bool) {
	isAtOrAfter := func(i int) bool {
		held := &t.items[i]
		return held.time > item.time || held.time == item.time && held.update >= item.update
	}
	n, i := len(t.items), 0
	switch {
	case n == 0 || !isAtOrAfter(n-1): // as for most that are added
		return n, false
	case !isAtOrAfter(0):
		i = sort.Search(n, isAtOrAfter)
	}
	return i, t.items[i].time == item.time && t.items[i].update == item.update
}

// pendingBuckets returns those of a view's object from the start of its window on.
func (v *view) pendingBuckets() []pendingBucket {
	if v.pending == nil {
		return nil
	}
	totals := v.pending.of(v.object)
	return totals.buckets[totals.firstBucketFrom(v.start):]
}

// addTo folds a counter's pending inputs of a window into its sum.
func (t *objectTotals) addTo(s *table.WindowSum, from, until int64) {
	for _, b := range t.buckets[t.firstBucketFrom(from):] {
		if b.start >= until {
			return
		}
		s.Found = true
		if s.Fold == table.FoldFloat {
			s.Floats.AddSum(b.floats)
		} else {
			s.Total = s.Fold.Combine(s.Total, b.total)
		}
	}
}

// pendingMembers counts the members that only pending inputs bring into a set's window.
func (v *view) pendingMembers() (n int64) {
	for _, b := range v.pendingBuckets() {
		n += b.count
	}
	return n
}

// pendingSighting returns a member's sighting, if it has a pending input.
func (v *view) pendingSighting(member uint64) (_ sighting, found bool) {
	if v.pending == nil {
		return sighting{}, false
	}
	m, found := v.pending.members.get(setMember{v.object, member}.flat())
	return m.seen, found
}

// pendingReturn returns a member's first pending sighting since its erasure, or 0.
func (v *view) pendingReturn(member uint64) int64 {
	if v.pending == nil {
		return 0
	}
	m, _ := v.pending.members.get(setMember{v.object, member}.flat())
	return m.returned
}

// keepsOutPendingSince reports whether a view's set leaves out a pending input of a time or later.
func (v *view) keepsOutPendingSince(time int64) bool {
	return v.pending != nil && v.pending.of(v.object).keptOutAt >= max(time, 1)
}

// pendingItems returns the pending items in a view's window, oldest first, as far as its limit reaches and one further.
// The caller must not change them.
func (v *view) pendingItems() []pendingItem {
	if v.pending == nil {
		return nil
	}
	totals := v.pending.of(v.object)
	first, _ := totals.findItem(pendingItem{time: v.start})
	return totals.items[max(first, len(totals.items)-v.Limit-1):]
}
