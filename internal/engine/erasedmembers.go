package engine

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A set keeps the row of an erased member, so its counts stay exact, also if the member returns. Under RulesV6, a question about
// that member sees only the sightings after its cutoff. That takes two facts which the row lacks:
//
//   - The cutoff. The blocklist has it at first. A shard whose sets hold the member also keeps it in a note, which is never evicted.
//   - The member's return, which is its first sighting in one entity's set after the cutoff. The write of that sighting notes it.
//
// See journal/erased-members-of-sets.md.

// mayHaveAsMember reports whether one of the entity type's objects is a set whose members can be keys in some fields.
func (e *entity) mayHaveAsMember(o *object, fields []schema.FieldID) bool {
	return codec.Reference{Fields: fields}.InMembersOf(e.Key, o.Slot)
}

// hashOfMember returns the last of the codec's BlockedHashes, for the key that a member makes up with the key of its set's entity.
func (e *entity) hashOfMember(hash func([]byte) uint64, s *schema.Schema, fields []schema.FieldID, key []byte, member uint64) (joined uint64) {
	if len(fields) == 1 {
		return member
	}
	for _, id := range fields {
		part := member
		if at, field := slices.Index(e.Key, id), s.FieldByID(id); at >= 0 && field != nil {
			part = hash(codec.AppendPartAsCell(nil, field.Type, codec.KeyPart(key, at, len(e.Key))))
		}
		joined = codec.JoinCellHashes(joined, part)
	}
	return joined
}

// erasedMemberNote is of noteErasedMember or noteUnknownReturns.
func erasedMemberNote(kind byte, fields []schema.FieldID, hash uint64) noteKey {
	var place uint64
	for _, field := range fields {
		place = mix(place) + uint64(field)
	}
	return newNoteKey(kind, hash, place)
}

// lateCutoffsNote has the latest cutoff that went on the blocklist when the shard had later events already, as in a repeat.
func lateCutoffsNote() noteKey { return newNoteKey(noteErasedMember, 0, 0) }

// noteLateCutoffs is called before entries go on the blocklist. Those of earlier rules all count as late.
func (st *erasureState) noteLateCutoffs(added []blockedValue) {
	latest, found := st.readNote(lateCutoffsNote(), erasureStamp)
	if !found && st.hasBlocked {
		latest = st.erasedUpTo
	}
	for _, v := range added {
		if v.upTo < st.newest && v.upTo > timeIn(st.blocked.entries, v.hash) {
			latest = max(latest, v.upTo)
		}
	}
	st.writeNote(lateCutoffsNote(), erasureStamp, latest)
}

// unknownReturns returns the period in which an erased member may have returned without a note. A repair of that period ends it.
func (st *erasureState) unknownReturns(m erasedMember) codec.Period {
	if st.noteRow(erasedMemberNote(noteErasedMember, m.fields, m.hash), erasureStamp) >= m.cutoff {
		return st.openDoubt(erasedMemberNote(noteUnknownReturns, m.fields, m.hash), m.cutoff+1)
	}
	if latest, found := st.readNote(lateCutoffsNote(), erasureStamp); found && m.cutoff > latest {
		return codec.Period{}
	}
	return codec.Period{From: m.cutoff + 1, To: st.newest + 1}
}

// erasedMember is the last erasure of a key that sets may hold. Its cutoff is 0 if there is none.
type erasedMember struct {
	fields []schema.FieldID
	hash   uint64
	cutoff int64
}

func (st *erasureState) erasureOfMember(key []byte, o *object, member uint64) (last erasedMember) {
	e := st.entity(o.entity)
	for i, reference := range st.blocked.references {
		if !e.mayHaveAsMember(o, reference.Fields) {
			continue
		}
		hash := e.hashOfMember(st.hasher.Sum64, st.schema, reference.Fields, key, member)
		noted := st.noteRow(erasedMemberNote(noteErasedMember, reference.Fields, hash), erasureStamp)
		if cutoff := max(noted, timeIn(st.blocked.entries, blockedHash(i, hash))); cutoff > last.cutoff {
			last = erasedMember{reference.Fields, hash, cutoff}
		}
	}
	return last
}

// keepErasure makes a member's erasure outlast the blocklist.
func (st *erasureState) keepErasure(m erasedMember) {
	note := erasedMemberNote(noteErasedMember, m.fields, m.hash)
	if m.cutoff <= st.noteRow(note, erasureStamp) {
		return
	}
	if unknown := st.unknownReturns(m); !unknown.Empty() {
		st.extendDoubt(erasedMemberNote(noteUnknownReturns, m.fields, m.hash), unknown)
	}
	st.writeNote(note, erasureStamp, m.cutoff)
}

func (st *recordState) hidesMembers() bool { return st.hasBlocked && st.rules >= codec.RulesV6 }

// mayShareRowWithErased reports whether a sighting may be erased, or leave a row that doesn't tell it from an erased one.
func (st *recordState) mayShareRowWithErased(o *object, time int64) bool {
	if o.inputKind != inputMember || !st.hidesMembers() {
		return false
	}
	if o.FirstSeen {
		return o.horizon(time) <= st.erasedUpTo
	}
	return o.floor(time) <= st.erasedUpTo
}

func (st *recordState) returnNote(key []byte, o *object, member uint64) noteKey {
	low, high := st.hasher.Sum128(key)
	return newNoteKey(noteReturn, low^mix(member^mix(uint64(o.ID))), high)
}

// earliestAfter returns the earlier of two times that follow a cutoff, or 0 if neither does.
func earliestAfter(cutoff, a, b int64) int64 {
	for _, time := range [...]int64{min(a, b), max(a, b)} {
		if time > cutoff {
			return time
		}
	}
	return 0
}

// hasErasedMember reports whether noteErasedMembers or addCutoffs may have anything to do.
func (st *erasureState) hasErasedMember(u *update) bool {
	return slices.ContainsFunc(u.inputs, func(in input) bool {
		return st.mayShareRowWithErased(in.object, u.time) && st.erasureOfMember(u.key, in.object, uint64(in.value)).cutoff > 0 ||
			in.object.isGrouped() && st.erasureOfGroup(u, &in).cutoff > 0
	})
}

// noteErasedMembers sees to an update's sightings of members that have been erased. It reports whether slots may have moved.
func (st *erasureState) noteErasedMembers(u *update) (changed bool) {
	for _, in := range u.inputs {
		o, member := in.object, uint64(in.value)
		if !st.mayShareRowWithErased(o, u.time) {
			continue
		}
		switch erased := st.erasureOfMember(u.key, o, member); {
		case erased.cutoff == 0:
		case u.time <= erased.cutoff:
			st.keepErasure(erased)
			changed = true
		case o.floor(u.time) <= erased.cutoff || o.FirstSeen && o.horizon(u.time) <= erased.cutoff:
			note := st.returnNote(u.key, o, member)
			st.writeNote(note, 0, earliestAfter(erased.cutoff, u.time, st.noteRow(note, 0)))
			changed = true
		}
	}
	return changed
}

// withoutErased takes the erased sightings out of those of the member that a view asks for.
func (st *erasureState) withoutErased(v *view, seen sighting) (_ sighting, found bool, gap codec.Gap) {
	member := v.ask.Member
	erased := st.erasureOfMember(v.key, v.object, member)
	switch {
	case erased.cutoff == 0, seen.first > erased.cutoff, !v.FirstSeen && seen.last > erased.cutoff:
		return seen, true, codec.GapNone
	case seen.last+v.unit-1 <= erased.cutoff:
		return sighting{}, false, codec.GapNone
	case v.FirstSeen && v.ask.Op != codec.OpFirst:
		return seen, true, codec.GapNone
	}
	returned := earliestAfter(erased.cutoff, st.noteRow(st.returnNote(v.key, v.object, member), 0), v.pendingReturn(member))
	isUnknown := !st.unknownReturns(erased).Empty()
	if v.FirstSeen && (isUnknown || returned == 0) || isUnknown && returned == 0 {
		gap = codec.GapInexact
	}
	return sighting{cmp.Or(returned, seen.last), seen.last}, v.FirstSeen || returned != 0, gap
}

// returnsIn reports whether a member's noted return lies in a period.
func (st *recordState) returnsIn(p codec.Period, key []byte, o *object, member uint64) bool {
	if !st.mayShareRowWithErased(o, p.From) {
		return false
	}
	time, found := st.readNote(st.returnNote(key, o, member), 0)
	return found && p.Contains(time)
}

// removeReturn forgets a return in the period. The true events then note the right one.
func (r removal) removeReturn(part *codec.Part, o *object, held sighting) {
	shard := r.store // a preview's workspace has no notes
	if !shard.returnsIn(r.period, part.Key, o, part.Row) {
		return
	}
	note, cutoff := shard.returnNote(part.Key, o, part.Row), shard.erasureOfMember(part.Key, o, part.Row).cutoff
	var next int64
	switch seen, isTrue := r.trueSighting(part); {
	case shard.noteRow(note, 0) <= cutoff: // it has been erased again
	case isTrue && seen > cutoff:
		next = seen
	case held.first > cutoff || held.last+o.unit <= r.period.To:
	case o.FirstSeen:
		next = held.last
		r.doubtDisplaced(part.Key, o, codec.Period{From: r.period.To, To: held.last})
	default:
		r.doubtDisplaced(part.Key, o, codec.Period{From: r.period.To, To: held.last + o.Bucket})
	}
	switch {
	case r.preview != nil:
	case next == 0:
		shard.dropNote(note)
	default:
		shard.writeNote(note, 0, next)
	}
}

// MembersIn calls visit with the blocklist's hash of each key in some fields that an update gives to a set.
func (r *UpdateReader) MembersIn(c *codec.Codec, key, body []byte, fields []schema.FieldID, visit func(hash uint64)) {
	e := r.schema.entityOf(key)
	for _, in := range r.inputs[:max(e.parseInputs(body, r.inputs[:]), 0)] {
		if e.mayHaveAsMember(in.object, fields) {
			visit(e.hashOfMember(c.CellHash, c.Schema(), fields, key, uint64(in.value)))
		}
	}
}
