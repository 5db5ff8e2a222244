package engine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// blocklist holds hashes of keys that were erased on any shard. The erased entity's own shard rejects its earlier
// events, but each such event also reaches the shards of its other entities. There the blocklist keeps the key out of
// sequences, lists and longer keys.
//
// It holds up to codec.MaxBlocked hashes. To make room it drops the oldest, but only once no live event or stream can
// be older than their erasure.
type blocklist struct {
	references []codec.Reference
	entries    []blockedValue // in order of hash
}

// blockedValue is an erased key, in the form in which a key or an item holds it.
type blockedValue struct {
	hash uint64 // see blockedHash
	upTo int64  // events until then lose the value
}

// blockedHash tells equal values of different references apart.
func blockedHash(reference int, valueHash uint64) uint64 { return valueHash ^ mix(uint64(reference)) }

func (b *blocklist) has(reference int, valueHash uint64, time int64) bool {
	i, found := findBlocked(b.entries, blockedHash(reference, valueHash))
	return found && time <= b.entries[i].upTo
}

func findBlocked(sorted []blockedValue, hash uint64) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, hash, func(v blockedValue, hash uint64) int { return cmp.Compare(v.hash, hash) })
}

// timeIn returns the time that a list has for a hash, or 0.
func timeIn(sorted []blockedValue, hash uint64) int64 {
	if i, found := findBlocked(sorted, hash); found {
		return sorted[i].upTo
	}
	return 0
}

// room returns how many hashes fit beside those that aren't settled.
func (b *blocklist) room(settled int64) int {
	room := codec.MaxBlocked
	for _, v := range b.entries {
		if v.upTo >= settled {
			room--
		}
	}
	return room
}

// indexOf returns the index that a reference has, or would get.
func (b *blocklist) indexOf(reference codec.Reference) int {
	if i := slices.IndexFunc(b.references, reference.Equal); i >= 0 {
		return i
	}
	return len(b.references)
}

// entriesOf returns a command's entries, with no time after latest.
func (b *blocklist) entriesOf(c *codec.Blocking, latest int64) []blockedValue {
	entries, reference := make([]blockedValue, len(c.Hashes)), b.indexOf(c.Reference)
	for i, hash := range c.Hashes {
		entries[i] = blockedValue{blockedHash(reference, hash), min(c.UpTo, latest)}
		if len(c.Times) > 0 {
			entries[i].upTo = min(c.Times[i], latest)
		}
	}
	return entries
}

// block applies a command of codec.KindBlock. Applying it again changes nothing.
func (st *erasureState) block(c *codec.Blocking) codec.Outcome {
	switch {
	case st.rules < codec.RulesV3, st.rules < codec.RulesV4 && len(c.Times) > 0:
		return codec.Invalid
	case c.Version != st.schema.Version:
		return codec.WrongSchema
	}
	latest := st.stamp + maxEarliness
	_, outcome := st.addBlocked([]codec.Blocking{*c}, latest, false)
	if outcome == codec.Saved {
		st.erasedUpTo = max(st.erasedUpTo, min(c.UpTo, latest))
	}
	return outcome
}

// addBlocked adds all of the commands' entries or none, with no time after latest. It returns them in order.
// byErasure says that a search for them will follow.
func (st *erasureState) addBlocked(blockings []codec.Blocking, latest int64, byErasure bool) (added []blockedValue, _ codec.Outcome) {
	next := blocklist{references: slices.Clip(st.blocked.references)}
	for i := range blockings {
		if next.indexOf(blockings[i].Reference) == len(next.references) {
			next.references = append(next.references, blockings[i].Reference)
		}
		added = append(added, next.entriesOf(&blockings[i], latest)...)
	}
	if len(added) > codec.MaxBlocked || len(next.references) > codec.MaxPlaces {
		return nil, codec.BlocklistFull
	}
	merged, spared := mergeBlocked(st.blocked.entries, added), added
	if st.rules < codec.RulesV4 {
		spared = nil
	}
	entries, evictedBefore, fits := dropOldest(merged, spared, st.settled(st.stamp))
	if !fits {
		return nil, codec.BlocklistFull
	}
	if st.rules >= codec.RulesV4 && !slices.Equal(entries, st.blocked.entries) {
		st.noteRevision()
	}
	if st.rules >= codec.RulesV5 && evictedBefore > 0 {
		st.cutoffs.unblockedBefore, st.impositions.evictedUpTo = max(st.cutoffs.unblockedBefore, evictedBefore), st.impositions.lastOld
	}
	if st.rules >= codec.RulesV6 {
		st.noteLateCutoffs(added)
	}
	if st.rules >= codec.RulesV7 {
		st.unsearched.note(added, st.blocked.entries, entries, byErasure)
	}
	st.disk.noteErasure()
	st.blocked, st.hasBlocked = blocklist{next.references, entries}, len(entries) > 0
	for _, v := range added {
		st.erasedUpTo = max(st.erasedUpTo, v.upTo)
	}
	return added, codec.Saved
}

// mergeBlocked returns a new list in order of hash. Of two entries with one hash, it keeps the later.
func mergeBlocked(sorted, added []blockedValue) []blockedValue {
	slices.SortFunc(added, func(a, b blockedValue) int { return cmp.Compare(a.hash, b.hash) })
	merged := make([]blockedValue, 0, len(sorted)+len(added))
	for len(sorted) > 0 || len(added) > 0 {
		from := &added
		if len(added) == 0 || len(sorted) > 0 && sorted[0].hash <= added[0].hash {
			from = &sorted
		}
		next := (*from)[0]
		*from = (*from)[1:]
		if last := len(merged) - 1; last >= 0 && merged[last].hash == next.hash {
			merged[last].upTo = max(merged[last].upTo, next.upTo)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// dropOldest brings a list down to codec.MaxBlocked entries, unless that would drop one which isn't settled. It spares
// the hashes in added, which is in order: an import blocks the keys of old erasures again for its own events.
func dropOldest(entries, added []blockedValue, settled int64) (_ []blockedValue, droppedBefore int64, fits bool) {
	excess := len(entries) - codec.MaxBlocked
	if excess <= 0 {
		return entries, 0, true
	}
	isSpared := func(v blockedValue) bool {
		_, found := findBlocked(added, v.hash)
		return found
	}
	var times []int64
	for _, v := range entries {
		if !isSpared(v) {
			times = append(times, v.upTo)
		}
	}
	slices.Sort(times)
	droppedBefore = times[excess-1] + 1
	if droppedBefore > settled {
		return nil, 0, false
	}
	return slices.DeleteFunc(entries, func(v blockedValue) bool { return v.upTo < droppedBefore && !isSpared(v) }), droppedBefore, true
}

// holdsBlockedKey reports whether a key holds one of another entity type that was erased after a time.
func (st *erasureState) holdsBlockedKey(key []byte, time int64) bool {
	return st.holdsKeyBlockedFor(codec.AllEvents, key, time)
}

func (st *erasureState) holdsKeyBlockedFor(scope codec.BlockScope, key []byte, time int64) bool {
	e := st.entityOf(key)
	if e == nil {
		return false
	}
	for i, reference := range st.blocked.references {
		if !reference.InKeyOf(e.id, e.Key) || st.rules < codec.RulesV4 && len(e.Key) == 1 {
			continue
		}
		var room [128]byte
		if st.blocked.has(i, scope.Of(st.hasher.Sum64(reference.AppendHeldKey(room[:0], key, e.Key))), time) { // as RulesV3 hashed every key
			return true
		}
		if st.rules >= codec.RulesV4 && len(reference.Fields) == 1 && st.blocked.has(i, scope.Of(st.heldHash(reference, e, key)), time) {
			return true
		}
	}
	return false
}

// heldHash returns the codec's BlockedHash of what an entity's key has in a reference's fields.
func (st *erasureState) heldHash(reference codec.Reference, e *entity, key []byte) uint64 {
	var room, cellRoom [128]byte
	held := reference.AppendHeldKey(room[:0], key, e.Key)
	// One entry serves for keys and for items. Only a forged schema lacks the field.
	if field := st.schema.FieldByID(reference.Fields[0]); len(reference.Fields) == 1 && field != nil {
		held = codec.AppendPartAsCell(cellRoom[:0], field.Type, held)
	}
	return st.hasher.Sum64(held)
}

// blankBlockedValues takes the keys that were erased after an update out of its items. It returns the objects whose item
// may instead be of a later event.
func (st *erasureState) blankBlockedValues(u *update) (doubtful []*object) {
	e := st.entityOf(u.key)
	for i, reference := range st.blocked.references {
		for n := range u.inputs {
			in := &u.inputs[n]
			item := heldItem{e, u.key, in.object, in.cells}
			held := item.keyIn(reference.Fields)
			if held == nil || len(reference.Fields) > 1 && st.rules < codec.RulesV6 {
				continue
			}
			hash := st.hasher.Sum64(held)
			if !st.blocked.has(i, hash, u.time) {
				isBlocked, isDoubtful := st.isItemBlockedByReach(i, hash, u)
				if !isBlocked {
					continue
				}
				if isDoubtful {
					doubtful = append(doubtful, in.object)
				}
			}
			// The cells are a part of the log entry, so they are copied.
			in.cells = st.withoutKey(item, reference.Fields)
		}
	}
	return doubtful
}

// rewindBlocked follows a clock that is set back, so that no entry blocks the events that are still to happen.
func rewindBlocked(entries []blockedValue, stamp int64) {
	for i := range entries {
		entries[i].upTo = min(entries[i].upTo, stamp)
	}
}

func (b *blocklist) appendTo(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(b.references)))
	for _, reference := range b.references {
		dst = reference.AppendTo(dst)
	}
	return appendBlocked(dst, b.entries)
}

func appendBlocked(dst []byte, entries []blockedValue) []byte {
	dst = varint.Append(dst, uint64(len(entries)))
	for _, v := range entries {
		dst = codec.AppendTime(binary.LittleEndian.AppendUint64(dst, v.hash), v.upTo)
	}
	return dst
}

func readBlocklist(r *codec.Reader) (b blocklist) {
	for range r.Int(codec.MaxPlaces) {
		b.references = append(b.references, r.Reference())
	}
	b.entries = readBlocked(r, codec.MaxBlocked)
	return b
}

func readBlocked(r *codec.Reader, limit int) []blockedValue {
	entries := make([]blockedValue, r.Int(limit))
	for i := range entries {
		entries[i] = blockedValue{r.Uint64(), r.Time()}
	}
	return entries
}
