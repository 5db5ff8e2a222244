package engine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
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

// maxReferences is far more than any schema needs.
const maxReferences = 1024

// blockedHash tells equal values of different references apart.
func blockedHash(reference int, valueHash uint64) uint64 { return valueHash ^ mix(uint64(reference)) }

func (b *blocklist) has(reference int, valueHash uint64, time int64) bool {
	i, found := findBlocked(b.entries, blockedHash(reference, valueHash))
	return found && time <= b.entries[i].upTo
}

func findBlocked(sorted []blockedValue, hash uint64) (index int, found bool) {
	return slices.BinarySearchFunc(sorted, hash, func(v blockedValue, hash uint64) int { return cmp.Compare(v.hash, hash) })
}

// block applies a command of codec.KindBlock. Applying it again changes nothing.
func (st *store) block(c *codec.Blocking) codec.Outcome {
	switch {
	case st.rules < codec.RulesV3, st.rules < codec.RulesV4 && len(c.Times) > 0:
		return codec.Invalid
	case c.Version != st.schema.Version:
		return codec.WrongSchema
	}
	b := &st.blocked
	reference := slices.IndexFunc(b.references, c.Equal)
	if reference < 0 {
		reference = len(b.references)
	}
	upTo := min(c.UpTo, st.stamp+maxEarliness)
	added := make([]blockedValue, len(c.Hashes))
	for i, hash := range c.Hashes {
		added[i] = blockedValue{blockedHash(reference, hash), upTo}
		if len(c.Times) > 0 {
			added[i].upTo = min(c.Times[i], st.stamp+maxEarliness)
			upTo = max(upTo, added[i].upTo)
		}
	}
	merged := mergeBlocked(b.entries, added)
	if st.rules < codec.RulesV4 {
		added = nil
	}
	entries, fits := dropOldest(merged, added, st.settled(st.stamp))
	if !fits || reference == maxReferences {
		return codec.BlocklistFull
	}
	if reference == len(b.references) {
		b.references = append(b.references, c.Reference)
	}
	if st.rules >= codec.RulesV4 && !slices.Equal(entries, b.entries) {
		st.noteRevision()
	}
	b.entries = entries
	st.erasedUpTo = max(st.erasedUpTo, upTo)
	return codec.Saved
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
func dropOldest(entries, added []blockedValue, settled int64) (_ []blockedValue, fits bool) {
	excess := len(entries) - codec.MaxBlocked
	if excess <= 0 {
		return entries, true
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
	newestDropped := times[excess-1]
	if newestDropped >= settled {
		return nil, false
	}
	return slices.DeleteFunc(entries, func(v blockedValue) bool { return v.upTo <= newestDropped && !isSpared(v) }), true
}

// holdsBlockedKey reports whether a key holds one of another entity type that was erased after a time.
func (st *store) holdsBlockedKey(key []byte, time int64) bool {
	return st.holdsKeyBlockedFor(codec.AllEvents, key, time)
}

// isSettledByErasure reports whether all of a longer key's events in a doubt's period have been erased since.
func (st *store) isSettledByErasure(key []byte, doubt codec.Period) bool {
	return st.holdsKeyBlockedFor(codec.SettledDoubts, key, doubt.To-1)
}

func (st *store) holdsKeyBlockedFor(scope codec.BlockScope, key []byte, time int64) bool {
	e := st.entityOf(key)
	if e == nil {
		return false
	}
	for i, reference := range st.blocked.references {
		if !reference.InKeyOf(e.id, e.Key) || st.rules < codec.RulesV4 && len(e.Key) == 1 {
			continue
		}
		var room, cellRoom [128]byte
		held := reference.AppendHeldKey(room[:0], key, e.Key)
		if st.blocked.has(i, scope.Of(st.hasher.Sum64(held)), time) {
			return true
		}
		if st.rules >= codec.RulesV4 && len(reference.Fields) == 1 { // one entry serves for keys and for items
			cell := codec.AppendPartAsCell(cellRoom[:0], st.schema.FieldByID(reference.Fields[0]).Type, held)
			if st.blocked.has(i, scope.Of(st.hasher.Sum64(cell)), time) {
				return true
			}
		}
	}
	return false
}

// blankBlockedValues takes the keys that were erased after an update out of its items. It returns the objects whose item
// may instead be of a later event.
func (st *store) blankBlockedValues(u *update) (doubtful []*object) {
	for i, reference := range st.blocked.references {
		for n := range u.inputs {
			in := &u.inputs[n]
			column := in.object.columnOf(reference.Fields[0])
			if column < 0 || len(reference.Fields) > 1 {
				continue
			}
			hash, start, end := st.mentionAt(in.object, in.cells, column)
			blocks := func(scope codec.BlockScope) bool { return st.blocked.has(i, scope.Of(hash), u.time) }
			switch {
			case end == 0:
				continue
			case blocks(codec.AllEvents), blocks(codec.DoubtfulEvents), blocks(codec.OneEvent(u.event)), blocks(codec.ItemsOfEvent(u.event)):
			case blocks(codec.DoubtfulItemsOf(u.event)):
				doubtful = append(doubtful, in.object)
			default:
				continue
			}
			// The cells are a part of the log entry, so they are copied.
			in.cells = slices.Concat(in.cells[:start], st.blankFor(in.object, hash), in.cells[end:])
		}
	}
	return doubtful
}

// rewind follows a clock that is set back, so that no entry blocks the events that are still to happen.
func (b *blocklist) rewind(stamp int64) {
	for i := range b.entries {
		b.entries[i].upTo = min(b.entries[i].upTo, stamp)
	}
}

func (b *blocklist) appendTo(dst []byte) []byte {
	dst = appendUvarints(dst, uint64(len(b.references)))
	for _, reference := range b.references {
		dst = reference.AppendTo(dst)
	}
	dst = appendUvarints(dst, uint64(len(b.entries)))
	for _, v := range b.entries {
		dst = codec.AppendTime(binary.LittleEndian.AppendUint64(dst, v.hash), v.upTo)
	}
	return dst
}

func readBlocklist(r *codec.Reader) (b blocklist) {
	for range r.Int(maxReferences) {
		b.references = append(b.references, r.Reference())
	}
	b.entries = make([]blockedValue, r.Int(codec.MaxBlocked))
	for i := range b.entries {
		b.entries[i] = blockedValue{r.Uint64(), r.Time()}
	}
	return b
}
