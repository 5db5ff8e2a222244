package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A set is a table with a row for each member. Its times are in the object's unit: buckets, or milliseconds if it
// keeps first times too. A large set has two trees: the members, and a counter of how many were last seen in each
// bucket, which makes any window a counter's question.
//
// A member last seen before the horizon is absent, whether or not its row has been trimmed yet.

// seenAt returns a member's row after one more sighting.
func (o *object) seenAt(r row, at int64) row {
	last := max(r.a, at)
	if o.FirstSeen {
		r.b = last - min(r.a-r.b, at)
	}
	r.a = last
	return r
}

// addMember notes a sighting in the inline set in ed, unless the set is full.
func (st *store) addMember(o *object, ed *editor, member uint64, time int64) (added bool) {
	if !o.FirstSeen && addMemberInPlace(ed, o, member, time, o.trimThreshold(st.stamp)) {
		return true
	}
	var t table
	horizon := o.horizon(st.stamp)
	t.open(ed.bytes())
	if t.rows > 0 && int64(t.base)*o.unit < horizon {
		st.trimMembers(ed, horizon/o.unit)
		t.open(ed.bytes())
	}
	r := row{member, total{a: time / o.unit}}
	i, found := t.search(member)
	if found {
		r = o.seenAt(t.row(i), r.a)
	} else if t.rows >= o.MaxMembers {
		return false
	}
	st.put(ed, &t, i, found, r, true)
	return true
}

func (st *store) trimMembers(ed *editor, horizon int64) {
	var t table
	t.open(ed.bytes())
	st.scratch.rows = slices.DeleteFunc(t.appendRows(st.scratch.rows[:0]), func(r row) bool { return r.a < horizon })
	ed.replace(st.encodeTable(st.scratch.rows, true))
}

// addMemberToTree is addMember for a large set.
func (st *store) addMemberToTree(o *object, members, counts *tree, member uint64, time, horizon int64) (added bool) {
	var (
		p     path
		t     table
		i     int
		found bool
		old   row
	)
	r := row{member, total{a: time / o.unit}}
	hasLeaf := st.seekMember(&p, o, members, member)
	if hasLeaf {
		t.open(st.block(p.leaf).body())
		i, found = t.search(member)
		if found {
			old = t.row(i)
		}
	}
	live := found && old.a*o.unit >= horizon
	if live {
		r = o.seenAt(old, r.a)
		if r == old {
			return true
		}
	} else if members.rows >= int64(o.MaxMembers) && st.membersInTree(counts, uint64(horizon/o.Bucket)) >= int64(o.MaxMembers) {
		return false
	}
	if bucket := o.bucketOf(r); !live || bucket != o.bucketOf(old) {
		st.addToTree(o, counts, bucket, 1)
		if live {
			st.addToTree(o, counts, o.bucketOf(old), -1)
		}
	}
	if !hasLeaf {
		leaf := st.newBlock(st.encodeTable([]row{r}, true), 0)
		st.addLeaf(o, members, &leaf)
		return true
	}
	var leaf leafEdit
	leaf.open(st, &p)
	st.put(&leaf.editor, &t, i, found, r, true)
	if len(leaf.bytes()) > holdsMembers.leafBytes() && st.hasExpired(o, holdsMembers, leaf.bytes(), horizon) {
		st.trimMembers(&leaf.editor, horizon/o.unit)
	}
	st.closeLeaf(o, &p, &leaf)
	if len(leaf.bytes()) > holdsMembers.leafBytes() {
		st.splitLeaf(o, &p)
	}
	return true
}

// seekMember finds a member's leaf, and brings it up to the present. If that empties it, the member needs a new leaf:
// the neighbours may be stale too, and going on to them could take in the whole set.
func (st *store) seekMember(p *path, o *object, members *tree, member uint64) (found bool) {
	if members.root == 0 {
		return false
	}
	st.seek(p, members, latest(member))
	return st.block(p.leaf).era() == st.era || st.trimMemberLeaf(o, p)
}

func (o *object) bucketOf(member row) uint64 {
	if o.FirstSeen {
		return uint64(member.a / o.Bucket)
	}
	return uint64(member.a)
}

// trimMemberLeaf brings a leaf up to the present. Expired members are scattered over all of a set's leaves, so each
// keeps its own era. It reports whether the leaf is still there.
func (st *store) trimMemberLeaf(o *object, p *path) (kept bool) {
	var leaf leafEdit
	leaf.open(st, p)
	st.trimMembers(&leaf.editor, st.horizonFor(o, leaf.block)/o.unit)
	leaf.block.setEra(st.era)
	kept = len(leaf.bytes()) > 0
	st.closeLeaf(o, p, &leaf)
	return kept
}

// countMembers adds a table's members to their set's counts.
func (st *store) countMembers(o *object, counts *tree, data []byte) {
	var t table
	t.open(data)
	for i := range t.rows {
		st.addToTree(o, counts, o.bucketOf(t.row(i)), 1)
	}
}

// mergeMemberLeaf joins a sparse leaf to the one before it, if both are up to date and share a parent.
func (st *store) mergeMemberLeaf(o *object, p *path) {
	if p.tree.height == 0 || p.at[p.tree.height-1] == 0 {
		return
	}
	before := *p
	st.step(&before, -1)
	own, other := st.block(p.leaf), st.block(before.leaf)
	if len(own)+len(other) > holdsMembers.leafBytes()/2 || own.era() != other.era() {
		return
	}
	var t table
	t.open(other.body())
	rows := t.appendRows(st.scratch.rows[:0])
	t.open(own.body())
	st.scratch.rows = t.appendRows(rows)
	var kept, emptied leafEdit
	kept.open(st, &before)
	emptied.open(st, p)
	kept.replace(st.encodeTable(st.scratch.rows, true))
	st.closeLeaf(o, &before, &kept)
	emptied.replace(nil)
	st.closeLeaf(o, p, &emptied)
}

// noteOverflow records that max_members kept out a member seen at this time.
func (st *store) noteOverflow(o *object, record *editor, time int64) {
	st.overflows = true
	s := record.block.overflow(o.ID)
	if s.exists() {
		time = max(time, codec.LoadTime(record.block[s.start:]))
	} else {
		s = record.addSection(o.ID, formOverflow)
	}
	var space [codec.TimeBytes]byte
	record.narrowTo(s)
	record.replace(codec.AppendTime(space[:0], time))
}

// membersInTree counts the members of a large set that were last seen in a bucket or later.
func (st *store) membersInTree(counts *tree, from uint64) int64 {
	sum := windowSum{fold: foldAdd, from: from, until: noEnd}
	st.sumTree(&sum, counts)
	return sum.a
}

// membersSince counts the members of a table in the pool that were last seen at or after from.
func membersSince(data []byte, from int64) (count int64) {
	if len(data) == 0 {
		return 0
	}
	t := packedAt(arena.MemOf(data), 0)
	stride, threshold := t.stride()+t.bWidth(), from-int64(t.base())
	if threshold <= 0 {
		return int64(uint32(len(data)-t.first()) / uint32(stride))
	}
	for at, mask := t.first()+memberKeyWidth, maskOf(t.aWidth()); at < len(data); at += stride {
		count += 1 + (int64(t.Word(at)&mask)-threshold)>>63
	}
	return count
}
