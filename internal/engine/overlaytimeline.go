package engine

import (
	"math"
	"sync"
)

// timeline holds marks in order of time, and sums up any window of them in logarithmic time. It is a treap.
type timeline struct{ root *mark }

// mark is a pending input, or a member of a set, in a timeline.
type mark struct {
	// The first cache line has all that a walk through the tree needs.
	time, order int64 // place it; no two marks of a timeline have the same order
	left, right *mark
	value       int64
	total       total // of the mark and all that is below it, as size and floats are
	size        int32
	priority    uint16
	fold        fold
	floatsKnown bool

	floats *floatSum
	cells  []byte
	member *pendingMember
	next   *mark // of the same update
	in     *timeline
}

var marks = sync.Pool{New: func() any { return new(mark) }}

func (l *timeline) len() int { return l.root.len() }

func (m *mark) len() int {
	if m == nil {
		return 0
	}
	return int(m.size)
}

// add takes a seed that senders don't know, so that they can't unbalance the tree.
func (l *timeline) add(m *mark, seed uint64) {
	m.in, m.priority = l, uint16(mix(uint64(m.order)^seed))
	l.root = l.root.with(m)
}

// remove takes a mark out of its timeline, if it is in one.
func (m *mark) remove() {
	if m.in != nil {
		m.in.root, m.in = m.in.root.without(m), nil
	}
}

func (m *mark) before(other *mark) bool {
	return m.time < other.time || m.time == other.time && m.order < other.order
}

// with and without correct the totals on their way down, which spares them a look at the marks beside it.
func (m *mark) with(added *mark) *mark {
	if m == nil || added.priority > m.priority {
		added.left, added.right = m.split(added)
		return added.sumUp()
	}
	m.adjust(1, added.value)
	if added.before(m) {
		m.left = m.left.with(added)
	} else {
		m.right = m.right.with(added)
	}
	return m
}

func (m *mark) adjust(size int32, value int64) {
	m.size, m.floatsKnown = m.size+size, false
	if m.fold.summarised() {
		m.total = m.fold.combine(m.total, total{a: value})
	}
}

func (m *mark) split(at *mark) (before, after *mark) {
	switch {
	case m == nil:
		return nil, nil
	case m.before(at):
		m.right, after = m.right.split(at)
		return m.sumUp(), after
	default:
		before, m.left = m.left.split(at)
		return before, m.sumUp()
	}
}

func (m *mark) without(removed *mark) *mark {
	switch {
	case m == removed:
		return m.left.join(m.right)
	case removed.before(m):
		m.left = m.left.without(removed)
	default:
		m.right = m.right.without(removed)
	}
	if m.fold == foldMin || m.fold == foldMax || removed.value == math.MinInt64 { // these have no opposite
		return m.sumUp()
	}
	m.adjust(-1, -removed.value)
	return m
}

func (m *mark) join(later *mark) *mark {
	switch {
	case m == nil:
		return later
	case later == nil:
		return m
	case m.priority > later.priority:
		m.right = m.right.join(later)
		return m.sumUp()
	default:
		later.left = m.join(later.left)
		return later.sumUp()
	}
}

func (m *mark) sumUp() *mark {
	m.size, m.total, m.floatsKnown = int32(1+m.left.len()+m.right.len()), total{a: m.value}, false
	if m.left != nil && m.fold.summarised() {
		m.total = m.fold.combine(m.total, m.left.total)
	}
	if m.right != nil && m.fold.summarised() {
		m.total = m.fold.combine(m.total, m.right.total)
	}
	return m
}

// first needs a timeline that isn't empty, and so does last.
func (l *timeline) first() *mark {
	m := l.root
	for m.left != nil {
		m = m.left
	}
	return m
}

func (l *timeline) last() *mark {
	m := l.root
	for m.right != nil {
		m = m.right
	}
	return m
}

func (l *timeline) countFrom(time int64) (n int) {
	for m := l.root; m != nil; {
		if m.time < time {
			m = m.right
		} else {
			n, m = n+1+m.right.len(), m.left
		}
	}
	return n
}

// backward visits a mark and those below it from the last on, while visit returns true.
func (m *mark) backward(visit func(*mark) bool) bool {
	return m == nil || m.right.backward(visit) && visit(m) && m.left.backward(visit)
}

// addMarks adds those of a subtree that are from one time up to another.
func (s *windowSum) addMarks(m *mark, from, until int64) {
	const always, forever = math.MinInt64, math.MaxInt64
	switch {
	case m == nil:
	case m.time < from:
		s.addMarks(m.right, from, until)
	case m.time >= until:
		s.addMarks(m.left, from, until)
	case from == always && until == forever && s.fold == foldFloat:
		m.addFloats(s.floats)
	case from == always && until == forever:
		s.total = s.fold.combine(s.total, m.total)
	default:
		s.addValue(m.value)
		s.addMarks(m.left, from, forever)
		s.addMarks(m.right, always, until)
	}
}

// addFloats adds a whole subtree. It keeps the sums only of those that have more marks than a sum has limbs.
func (m *mark) addFloats(sum *floatSum) {
	if m == nil {
		return
	}
	if m.size <= floatLimbs {
		m.addFloatsBelow(sum)
		return
	}
	if !m.floatsKnown {
		if m.floats == nil {
			m.floats = new(floatSum)
		}
		*m.floats, m.floatsKnown = floatSum{}, true
		m.addFloatsBelow(m.floats)
	}
	sum.addSum(m.floats)
}

func (m *mark) addFloatsBelow(sum *floatSum) {
	sum.add(m.value, 1)
	m.left.addFloats(sum)
	m.right.addFloats(sum)
}
