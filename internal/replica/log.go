package replica

import (
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/refcount"
)

// entryOverhead estimates an entry's headers, so that empty entries count toward limits on bytes.
const entryOverhead = 32

// Log indexes a copy's entries after some base. The entries themselves are in
// the node's write-ahead log; only the newest keep their data in memory.
type Log struct {
	slotTable
	// cached holds the data of the last len(cached) entries.
	cached []cachedData
	// memberships[0] is in force at the base; the others follow in log order.
	memberships []Membership
}

type cachedData struct {
	data   []byte
	buffer *refcount.Buffer
}

// NewLog returns a log that holds nothing after the base.
func NewLog(b Base) *Log {
	return &Log{slotTable: newSlotTable(b.Index, slot{epoch: b.Epoch, stamp: b.Stamp}), memberships: []Membership{b.Membership}}
}

func (l *Log) position(i Index) Position { return Position{l.originOf(i).epoch, i} }
func (l *Log) end() Position             { return l.position(l.last()) }
func (l *Log) membership() Membership    { return l.memberships[len(l.memberships)-1] }

func (l *Log) has(p Position) bool {
	return p.Index >= l.base && p.Index <= l.last() && l.position(p.Index) == p
}

// weight is the size of the entries in (after, through], as far as the log holds them.
func (l *Log) weight(after, through Index) uint64 {
	after = max(after, l.base)
	if through <= after {
		return 0
	}
	return l.sizeThrough(through) - l.sizeThrough(after)
}

// membershipsFrom returns the membership in force at i, and all later ones.
func (l *Log) membershipsFrom(i Index) []Membership {
	k := len(l.memberships) - 1
	for k > 0 && l.memberships[k].Since.Index > i {
		k--
	}
	return l.memberships[k:]
}

func (l *Log) baseAt(i Index) Base {
	return Base{Position: l.position(i), Stamp: l.slot(i).stamp, Membership: l.membershipsFrom(i)[0]}
}

// put makes e the last entry, truncating any at or after its index.
func (l *Log) put(e *Entry, size int) {
	if cut := int(l.last() + 1 - e.Index); cut > 0 {
		l.truncate(e.Index)
		l.uncache(max(0, len(l.cached)-cut), len(l.cached))
		l.memberships = l.memberships[:len(l.memberships)-len(l.membershipsFrom(e.Index-1))+1]
	}
	through := l.sizeThrough(l.last()) + uint64(size) + entryOverhead
	l.push(slot{e.Epoch, e.Stamp, e.At, through})
	if !e.Evicted {
		e.Buffer.Retain()
		l.cached = append(l.cached, cachedData{e.Data, e.Buffer})
	}
	if e.Voters != nil {
		l.memberships = append(l.memberships, Membership{e.Position, e.Voters, e.Swap})
	}
}

// appendEntries adds to dst the entries in (after, through], stopping once their size reaches limit.
func (l *Log) appendEntries(dst []Entry, after, through Index, limit uint64) []Entry {
	uncached := l.lastEvicted()
	for i := after + 1; i <= through && l.weight(after, i-1) < limit; i++ {
		s := l.slot(i)
		e := Entry{Position: Position{s.epoch, i}, Stamp: s.stamp, At: s.at}
		switch r := l.membershipsFrom(i)[0]; {
		case r.Since.Index == i:
			e.Voters, e.Swap = r.Voters, r.Swap
		case i > uncached:
			cached := l.cached[i-uncached-1]
			e.Data, e.Buffer = cached.data, cached.buffer
			e.Buffer.Retain()
		default:
			e.Evicted = l.weight(i-1, i) > entryOverhead
		}
		dst = append(dst, e)
	}
	return dst
}

// lastEvicted is the last index whose data is only on disk.
func (l *Log) lastEvicted() Index { return l.last() - Index(len(l.cached)) }

// evict forgets the data of the entries up to i.
func (l *Log) evict(i Index) {
	if keep := int(l.last() - min(i, l.last())); keep < len(l.cached) {
		l.uncache(0, len(l.cached)-keep)
	}
}

func (l *Log) uncache(from, to int) {
	for _, cached := range l.cached[from:to] {
		cached.buffer.Release()
	}
	l.cached = slices.Delete(l.cached, from, to)
}

// compact moves the base up to i.
func (l *Log) compact(i Index) {
	if i <= l.base {
		return
	}
	l.evict(i)
	l.memberships = l.membershipsFrom(i)
	l.dropBefore(i)
}

// lastBelow returns the last index whose record lies before the address, or the base.
func (l *Log) lastBelow(at Address) Index {
	return l.base + Index(sort.Search(len(l.slots)-1, func(k int) bool { return l.slots[k+1].at >= at }))
}

// LogBuilder rebuilds a log from saved entries, in the order of their saving.
// They may begin anywhere, since the write-ahead log's head is trimmed.
type LogBuilder struct{ log *Log }

// Put adds one saved entry, whose data has the given size and stays on disk.
func (b *LogBuilder) Put(e Entry, size int) {
	if b.log == nil || e.Index <= b.log.base || e.Index > b.log.last()+1 {
		b.log = NewLog(Base{Position: Position{Index: e.Index - 1}})
	}
	e.Evicted = true
	b.log.put(&e, size)
}

// Finish returns the log that follows a checkpoint. If entries are missing between the checkpoint and the first saved one, it
// returns an empty log, and false.
func (b *LogBuilder) Finish(base Base) (log *Log, whole bool) {
	l := b.log
	if l == nil || l.last() <= base.Index {
		return NewLog(base), true
	}
	if l.base > base.Index {
		return NewLog(base), false
	}
	l.compact(base.Index)
	l.describeBase(base.Epoch, base.Stamp)
	l.memberships[0] = base.Membership
	return l, true
}
