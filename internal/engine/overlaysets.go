package engine

import (
	"sync"
)

// This file makes the members that pending updates bring a set into something that can be counted by time. A member is
// in a window if its last sighting is, so each is marked once at that, and once more, to be taken away, where the stored
// set counts it already.

// pendingSet is the rest of a set's pendingObject.
type pendingSet struct {
	// stored has the members that the shard holds, at their last sightings there.
	stored timeline
	// The others are in order of arrival. max_members has room for the admitted, and these came before all the keptOut.
	admitted, keptOut timeline
	// overflow takes the place of inputs for those that are kept out.
	overflow timeline
	// expiredBefore is later than every stored sighting that was found to have expired.
	expiredBefore int64
}

type memberKey struct {
	object *object // a set or a list
	member uint64
}

// pendingMember is a member that counted updates bring.
type pendingMember struct {
	memberKey
	sightings timeline // its total is the order of the first to arrive
	last      mark     // in inputs or overflow
	standing  mark     // in stored, admitted or keptOut
	changed   bool     // the two marks are out of date
}

var pendingMembers = sync.Pool{New: func() any { return new(pendingMember) }}

func (t *tally) sight(m *mark, o *object) {
	key := memberKey{o, uint64(m.value)}
	if o.isList() {
		key.member = t.shard.store.boundHash(m.cells)
	}
	member := t.members[key]
	if member == nil {
		member = pendingMembers.Get().(*pendingMember)
		member.memberKey, t.members[key] = key, member
	}
	m.member, m.fold, m.value = member, foldMin, m.order
	member.sightings.add(m, t.bound)
	t.memberChanged(member)
}

func (t *tally) memberChanged(member *pendingMember) {
	switch {
	case member.sightings.len() == 0:
		member.last.remove()
		member.standing.remove()
		delete(t.members, member.memberKey)
		*member = pendingMember{}
		pendingMembers.Put(member)
	case !member.changed:
		member.changed, t.changed = true, append(t.changed, member.memberKey)
	}
}

// revivesMember reports whether the clock has gone back to before some stored sighting expired.
func (t *tally) revivesMember(now int64) bool {
	for i := range t.objects {
		if expired := t.objects[i].expiredBefore; expired > 0 && t.entity.objects[i].horizon(now) < expired {
			return true
		}
	}
	return false
}

// reviewMembers finds the members whose stored sightings have changed.
func (t *tally) reviewMembers(v *view) {
	for i := range t.objects {
		t.objects[i].expiredBefore = 0
	}
	for key, member := range t.members {
		if member.changed || key.object.isList() {
			continue
		}
		seen, found := t.storedSighting(v, key.object, key.member)
		wasFound := member.standing.in == &t.of(key.object).stored
		if found != wasFound || found && seen.last != member.standing.time {
			t.memberChanged(member)
		}
	}
}

// settleMembers brings the sets and lists up to date for a read.
func (t *tally) settleMembers(v *view) {
	for _, key := range t.changed {
		if member := t.members[key]; member != nil && member.changed {
			t.place(v, member)
		}
	}
	t.changed = t.changed[:0]
	for i := range t.objects {
		o, set := &t.entity.objects[i], &t.objects[i]
		for set.stored.len() > 0 && set.stored.first().time < o.horizon(v.now) {
			t.place(v, set.stored.first().member)
		}
		if set.admitted.len()+set.keptOut.len() > 0 {
			t.shareRoom(v, o, set)
		}
	}
}

// place marks a member anew. It leaves to shareRoom how many of the new members are admitted.
func (t *tally) place(v *view, member *pendingMember) {
	o, set := member.object, t.of(member.object)
	newest, arrived := member.sightings.last(), member.sightings.root.total.a
	member.last.remove()
	member.standing.remove()
	member.changed = false
	member.last = mark{time: newest.time, order: newest.order, cells: newest.cells}
	member.standing = mark{order: arrived, member: member}
	if o.isList() {
		set.inputs.add(&member.last, t.bound)
		return
	}
	seen, found := t.storedSighting(v, o, member.member)
	switch {
	case found:
		member.last.time, member.standing.time = max(newest.time, seen.last), seen.last
		t.stand(member, &set.stored, &set.inputs)
	case set.keptOut.len() > 0 && set.keptOut.first().order < arrived:
		t.stand(member, &set.keptOut, &set.overflow)
	default:
		t.stand(member, &set.admitted, &set.inputs)
	}
}

func (t *tally) stand(member *pendingMember, standing, last *timeline) {
	member.standing.remove()
	member.last.remove()
	standing.add(&member.standing, t.bound)
	last.add(&member.last, t.bound)
}

// shareRoom admits as many new members as addMember would.
func (t *tally) shareRoom(v *view, o *object, set *pendingObject) {
	st, stored := t.shard.store, view{record: v.record}
	st.selectObject(&stored, o, o.horizon(v.now))
	room := set.admitted.len() + set.keptOut.len()
	if st.hasMembers(&stored, int64(o.MaxMembers-room+1)) {
		room = max(o.MaxMembers-int(st.storedMembers(&stored)), 0)
	}
	for set.admitted.len() > room {
		t.stand(set.admitted.last().member, &set.keptOut, &set.overflow)
	}
	for set.admitted.len() < room {
		t.stand(set.keptOut.first().member, &set.admitted, &set.inputs)
	}
}

func (t *tally) storedSighting(v *view, o *object, member uint64) (_ sighting, found bool) {
	st, stored, horizon := t.shard.store, view{record: v.record}, o.horizon(v.now)
	seen, found := st.storedSighting(st.selectObject(&stored, o, horizon), member)
	if set := t.of(o); seen.last > 0 && seen.last < horizon {
		set.expiredBefore = max(set.expiredBefore, seen.last+1)
	}
	return seen, found
}

// sighting is view.pendingSighting.
func (t *tally) sighting(v *view, hash uint64) (_ sighting, found bool) {
	member := t.members[memberKey{v.object, hash}]
	if member == nil || member.last.in != &t.of(v.object).inputs {
		return sighting{}, false
	}
	first, last := member.sightings.first().time, member.last.time
	seen := sighting{first - first%v.unit, last - last%v.unit}
	if stored, held := t.storedSighting(v, v.object, hash); held {
		seen.first = min(seen.first, stored.first)
	}
	return seen, true
}
