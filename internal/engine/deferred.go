package engine

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// An update reads no file. Its inputs for objects that aren't resident go into one more section of the record, its delta, with all
// that writeObject would have read of the shard's state:
//
//	delta:  changed << 1 | adopted u32 | { generation varint | length varint | update }...
//	update: deferredInV8 + stamp u48 | stamp - time varint | lingering << 1 | hasBlocked varint | { object's index << 1 | repeats varint | value }...
//
// changed is the generation of the last change to a resident object. adopted says that all of the entity's objects are resident,
// even those without a section. An input that repeats the previous number has no value.
type delta []byte

const (
	deltaObject      schema.ObjectID = math.MaxUint16 // no schema gives this ID
	deltaHeaderBytes                 = 4
	// deferredInV8 marks an update that was deferred under RulesV8 or later. Copies replay an earlier one at different moments, some
	// before the upgrade, so all must replay it by the earlier rules.
	deferredInV8 = 1 << 47

	// Every read replays an entity's deferred updates. So the entity is adopted once they pass crowdedBytes, and an eighth of its page.
	crowdedBytes = 2 << 10
	// While the disk is too slow for that, a full record spills its updates into diskState.spilled. Entries wait for the disk once the
	// shard has half of maxSpilledBytes there, and an update reads for itself past that.
	maxSpilledBytes = 8 << 20
)

// deltaOf returns a record's delta, or nil. The record may be nil.
func deltaOf(record block.Block) delta {
	if record == nil {
		return nil
	}
	if s := record.Find(deltaObject); s.Exists() {
		return delta(record[s.Start:s.End])
	}
	return nil
}

func (d delta) adopted() bool { return len(d) > 0 && d[0]&1 != 0 }

func (d delta) changed() uint32 {
	if d == nil {
		return 0
	}
	return binary.LittleEndian.Uint32(d) >> 1
}

func (d delta) setHeader(changed uint32, adopted bool) {
	binary.LittleEndian.PutUint32(d, changed<<1|uint32(oneIf(adopted)))
}

// since returns the deferred updates of a generation and later ones.
func (d delta) since(generation uint32) []byte {
	return updatesSince(d[min(len(d), deltaHeaderBytes):], generation)
}

func updatesSince(updates []byte, generation uint32) []byte {
	for r := codec.NewReader(updates); r.More(); r.Bytes() {
		if rest := r.Rest(); r.Uvarint() >= uint64(generation) {
			return rest
		}
	}
	return nil
}

// deferredSince is delta.since, with the updates that the record had no room for.
func (d *diskState) deferredSince(key []byte, record block.Block, generation uint32) []byte {
	updates := deltaOf(record).since(generation)
	if spilled := updatesSince(d.spilled[string(key)], generation); spilled != nil {
		return slices.Concat(spilled, updates)
	}
	return updates
}

// setSpilled replaces the updates that an entity's record had no room for.
func (d *diskState) setSpilled(key string, updates []byte) {
	d.spilledBytes += len(updates) - len(d.spilled[key])
	if d.spilled[key] = updates; len(updates) == 0 {
		delete(d.spilled, key)
	}
}

// openDelta narrows a record's editor to its delta, which it adds if there is none.
func openDelta(record *block.Editor) delta {
	if s := record.Block.Find(deltaObject); s.Exists() {
		record.NarrowTo(s)
	} else {
		record.NarrowTo(record.AddSection(deltaObject, block.FormInline))
		clear(record.Splice(0, 0, deltaHeaderBytes))
	}
	return record.Bytes()
}

// noteChange follows a change to a resident object, and keeps a merge that is under way from evicting it.
func (st *recordState) noteChange(record *block.Editor) {
	held := openDelta(record)
	held.setHeader(st.disk.generation, held.adopted())
}

// objectSet has a bit for each of an entity type's objects, by its index.
type objectSet [2]uint64

func (s *objectSet) add(o *object)      { s[o.number>>6&1] |= 1 << (o.number & 63) }
func (s *objectSet) has(o *object) bool { return s[o.number>>6&1]>>(o.number&63)&1 != 0 }

func (s objectSet) with(other objectSet) objectSet {
	return objectSet{s[0] | other[0], s[1] | other[1]}
}

// residents returns the objects on disk of which a record has the contents. The record may be nil.
func (st *recordState) residents(e *entity, record block.Block) (resident objectSet) {
	if record == nil {
		return resident
	}
	for s := record.FirstSection(); s.Exists(); s = record.SectionAt(s.End) {
		if s.Object() == deltaObject && delta(record[s.Start:s.End]).adopted() {
			return e.onDisk
		}
		if o := st.owner(e, record, s); o != nil && o.OnDisk {
			resident.add(o)
		}
	}
	return resident
}

// keepsOnDisk reports whether some of the type's objects are on disk. e may be nil.
func (e *entity) keepsOnDisk() bool { return e != nil && e.onDisk != objectSet{} }

// mayFile reports whether some of an entity's contents may lie outside its record's ordinary sections.
func (st *recordState) mayFile(key []byte) bool {
	return st.usesDisk && st.entityOf(key).keepsOnDisk() && !st.isSiblings(key)
}

// isDelta reports whether a section is a delta that still matters. e may be nil.
func (e *entity) isDelta(s block.Section) bool { return s.Object() == deltaObject && e.keepsOnDisk() }

// writeOrDefer counts an update of an entity type with objects on disk.
func (st *recordState) writeOrDefer(u *update) {
	var record block.Editor
	var resident objectSet
	e, hash := &st.entities[u.entity], st.fileHash(u.key)
	home := st.disk.rangeOf(hash)
	if e.filed != e.onDisk && home.mergesOwed < mergesToReturn {
		w := st.borrowWorkspace()
		st.bringBack(w, u.key, home, nil)
		w.giveBack()
		resident = e.returning()
	}
	slot := st.findAgain(u)
	slot = st.editRecord(&record, slot, u.key, u.hash)
	resident = resident.with(st.residents(e, record.Block))
	if deferred := st.encodeDeferred(u, &resident); deferred != nil && !st.appendDeferred(&record, u.key, deferred, home, hash) {
		slot.Set(&record)
		st.adopt(u.key)
		slot, resident = st.openRecord(&record, u.key), e.onDisk
	}
	var grown int64
	for i := range u.inputs {
		switch in := &u.inputs[i]; {
		case !in.object.OnDisk:
			st.writeObject(&record, in, u.time)
		case resident.has(in.object):
			before := *st.size(in.object)
			st.writeObject(&record, in, u.time)
			grown += *st.size(in.object) - before
		case u.time >= st.stamp-maxLateness:
			st.usage[in.object.ordinal].lastSaved = st.stamp
		}
	}
	if resident != (objectSet{}) {
		st.noteChange(&record)
		if grown > 0 && st.entryBytes(e.filed, record.Block) <= st.shared.entryBytes {
			home.unmerged += grown
		}
	}
	slot.Set(&record)
}

// encodeDeferred returns an update's inputs for the objects that aren't in memory, as a delta holds them, or nil if there are none.
func (st *recordState) encodeDeferred(u *update, resident *objectSet) []byte {
	lingering := codec.Zigzag(st.stamp - maxStreamLateness - st.late.expectedFrom)
	markedStamp := st.stamp | deferredInV8*int64(oneIf(st.rules >= codec.RulesV8))
	dst := varint.Append(codec.AppendTime(st.disk.buffer[:0], markedStamp), codec.Zigzag(st.stamp-u.time), lingering<<1|oneIf(st.hasBlocked))
	empty, previous := len(dst), int64(0)
	for i := range u.inputs {
		switch in, o := &u.inputs[i], u.inputs[i].object; {
		case !o.OnDisk || resident.has(o):
		case o.inputKind <= inputOne:
			dst = append(dst, o.number<<1)
		case o.inputKind == inputItem:
			dst = codec.AppendBytes(append(dst, o.number<<1), in.cells)
		case in.value == previous:
			dst = append(dst, o.number<<1|1)
		case o.inputKind == inputInt:
			dst, previous = binary.AppendUvarint(append(dst, o.number<<1), codec.Zigzag(in.value)), in.value
		default:
			dst, previous = binary.LittleEndian.AppendUint64(append(dst, o.number<<1), uint64(in.value)), in.value
		}
	}
	if st.disk.buffer = dst; len(dst) == empty {
		return nil
	}
	return dst
}

// appendDeferred adds an update to a record's delta. It reports false if the entity should be adopted instead: because
// that takes no read and is due, or because the shard has no room.
func (st *recordState) appendDeferred(record *block.Editor, key, deferred []byte, home *hashRange, hash uint64) bool {
	var space [2 * binary.MaxVarintLen32]byte
	d, before := st.disk, len(record.Block)
	head := varint.Append(space[:0], uint64(d.generation), uint64(len(deferred)))
	held, spilled, added := openDelta(record), d.spilled[string(key)], len(head)+len(deferred)
	size, fits := len(spilled)+len(held)+added, len(record.Block)+added <= st.shared.spillBytes
	if isFirstSpill := !fits && spilled == nil; isFirstSpill || size/crowdedBytes > (size-added)/crowdedBytes {
		if !home.mayHave(hash) || !fits && d.spilledBytes > maxSpilledBytes {
			return false
		}
		// An import makes all of a shard's entities look busy at once, and adopting them would bring its files into memory.
		if x, page := home.file.index, home.file.index.Seek(hash); isFirstSpill || d.importedAt < st.stamp && 8*int64(size) > x.Offset(page+1)-x.Offset(page) {
			d.crowded[string(key)] = true
		}
	}
	home.unmerged += int64(len(record.Block) - before + added)
	if fits {
		end := record.Splice(len(held), 0, added)[len(held):]
		copy(end[copy(end, head):], deferred)
	} else {
		d.setSpilled(string(key), append(append(append(spilled, held[deltaHeaderBytes:]...), head...), deferred...))
		record.Splice(deltaHeaderBytes, len(held)-deltaHeaderBytes, 0)
	}
	return true
}

// deferredUpdate is one update of a delta.
type deferredUpdate struct {
	era                       *era
	stamp, time, expectedFrom int64
	hasBlocked, isOfV8        bool
	inputs                    []input
}

// read reads an entity's next deferred update, and fails r if that is malformed. eras ends with the present one.
func (u *deferredUpdate) read(from *codec.Reader, key []byte, eras []era) {
	generation := uint32(from.AtMost(math.MaxUint32 - 1))
	u.era = &eras[slices.IndexFunc(eras, func(e era) bool { return generation < e.end })]
	r, e := codec.NewReader(from.Bytes()), u.era.entityOf(key)
	markedStamp := r.Time()
	u.stamp, u.isOfV8 = markedStamp&^deferredInV8, markedStamp&deferredInV8 != 0
	u.time = u.stamp - r.Varint()
	flags := r.Uvarint()
	u.expectedFrom, u.hasBlocked = u.stamp-maxStreamLateness-codec.Unzigzag(flags>>1), flags&1 != 0
	u.inputs = u.inputs[:0]
	for previous := int64(0); r.More(); {
		head := r.Byte()
		if e == nil || int(head>>1) >= len(e.objects) {
			from.Fail()
			return
		}
		in := input{object: &e.objects[head>>1]}
		switch kind := in.object.inputKind; {
		case kind <= inputOne:
			in.value = int64(kind)
		case kind == inputItem:
			in.cells = r.Bytes()
		case head&1 != 0:
			in.value = previous
		case kind == inputInt:
			previous = r.Varint()
			in.value = previous
		default:
			previous = int64(r.Uint64())
			in.value = previous
		}
		u.inputs = append(u.inputs, in)
	}
	if r.Failed() || u.stamp > api.MaxTimeMillis || !within(u.time, 0, u.stamp+maxEarliness) || !within(u.expectedFrom, 0, api.MaxTimeMillis) {
		from.Fail()
	}
}

// era has what writeObject reads of a shard, and only a schema change or a rewind alters.
type era struct {
	end    uint32 // the first generation after it
	number uint16
	*parsedSchema
	histories    []history // only their cuts count
	raisedLimits raisedLimits
}

func (st *recordState) presentEra() era {
	return era{math.MaxUint32, st.Era, st.parsedSchema, st.histories, st.raisedLimits}
}

// beginEra keeps the present era for the updates that were deferred in it, and starts the next.
func (st *recordState) beginEra() {
	if d := st.disk; st.usesDisk {
		d.generation++
		past := st.presentEra()
		past.end, past.histories = d.generation, st.cutsUpTo(past.number, past.parsedSchema)
		d.eras = append(d.eras, past)
	}
	st.Era++
}

// cutsUpTo returns histories with the cuts that the objects of a past era's schema had in that era.
func (st *recordState) cutsUpTo(number uint16, past *parsedSchema) []history {
	histories := make([]history, len(past.objects))
	for i, old := range past.objects {
		if o := st.entity(old.entity).object(old.ID); o != nil {
			histories[i].cuts = slices.DeleteFunc(slices.Clone(st.history(o).cuts), func(c cut) bool { return c.era > number })
		}
	}
	return histories
}
