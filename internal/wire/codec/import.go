package codec

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Chunk is one chunk of an import, ready to be encoded. All its updates for one shard must go in one command, since
// a shard takes a chunk once.
type Chunk struct {
	codec   *Codec
	header  ChunkHeader
	from    [][]int64 // by entity and slot, the time of the oldest event that the object is given
	whole   bool      // every entity of an event gets an update, even one that has no use for it
	asOf    uint32    // see RouteAsOf
	scratch []byte
	// With HasValues, the digests of the events' values by field, present or dropped. That of their IDs and times is the ID's.
	values []uint32
}

// ChunkHeader says how the updates of an import command are to be taken.
type ChunkHeader struct {
	Mode   ImportMode
	Job    uint64 // a hash of the job's name and of the objects that it fills; of a repair, the run
	Number uint64 // of the chunk, or of the repair's step
	Digest uint32 // of the IDs of the chunk's events, in any order
	Values uint32 // HasValues: a digest of those events' times and declared fields
	Basis  Basis  // Checked or Fenced
	// earlier has what Values was before each change of the schema's fields that altered it, oldest first.
	earlier []earlierValues
	Erased  ErasedKeys

	Only      bool // the updates are for chosen objects
	Unique    bool // the IDs needn't be remembered
	Disjoint  bool // the sender states that no other chunk or path has brought these events
	Backdates bool // the sender will bring expired events again in the mode Backdating
	Fenced    bool // the shard must reject the command if a repair has begun since Basis.Revision
	HasValues bool
	// Settled says that a checked chunk's updates are all from before its ledger's Settled, so that no stream can bring them.
	Settled bool
}

// earlierValues is a chunk's digest of values under the fields that came before a version of the schema.
type earlierValues struct{ before, values uint32 }

// ValuesUnder returns what Values was under a version of the schema.
func (h *ChunkHeader) ValuesUnder(version uint32) uint32 {
	for _, e := range h.earlier {
		if version < e.before {
			return e.values
		}
	}
	return h.Values
}

// ImportMode is the way in which an import command makes sure that it counts once.
type ImportMode byte

// The import modes. RulesV1 has only the first.
const (
	Numbered   ImportMode = iota // a shard takes each chunk of a job once
	Checked                      // the sender has found in the shard's ledger that the updates are new
	Repairing                    // it is a step of a repair
	Filling                      // the chosen objects remember what they have been given
	Backdating                   // expired events, newest first, which can only move a first sighting back
	Loading                      // the updates are rows of the Load whose Run is the Job, and no events
	ToppingUp                    // an update is new if its ID is unknown, and the shard has forgotten no ID of its time or later
	importModes
)

const (
	flagOnly = 1 << iota
	flagUnique
	flagDisjoint
	flagBackdates
	importModeShift = iota
	flagFenced      = 1 << 7 // above the mode
	flagSettled     = 1 << 8
	flagValues      = 1 << 9
	flagEarlier     = 1 << 10 // only with flagValues
	flagErased      = 1 << 11
)

// Rules returns the earliest rules under which a shard can take the command.
func (h *ChunkHeader) Rules() Rules {
	if h.Mode >= Loading {
		return RulesV7
	}
	if h.Erased.LookedAt != 0 {
		return RulesV6
	}
	if h.Fenced || h.Settled || h.HasValues {
		return RulesV4
	}
	if h.Mode != Numbered || h.Disjoint || h.Backdates {
		return RulesV2
	}
	return RulesV1
}

// NewHistoryEncoder returns an encoder that gives an event an update for each of its entities, as a ledger counts them.
// If only names objects, as "card.merchants", the updates have inputs for no others.
func (c *Codec) NewHistoryEncoder(only []string) (*Encoder, *api.Error) {
	chunk, err := c.NewChunk(&api.Import{Only: only})
	if err != nil {
		return nil, err
	}
	chunk.whole = true
	return chunk.NewEncoder(), nil
}

// FindObject resolves "card.merchants", or "card" for the entity's own first and last times.
func (c *Codec) FindObject(name string) (*EntityLayout, *Slot, *api.Error) {
	entity, slot, err := c.findObject(name)
	if err != nil {
		return nil, nil, err
	}
	return &c.layout.Entities[entity], &c.layout.Entities[entity].Slots[slot], nil
}

// NewChunk prepares an import's chunk. The job's cut-off is the caller's to enforce.
func (c *Codec) NewChunk(imported *api.Import) (*Chunk, *api.Error) {
	chunk := &Chunk{codec: c, header: ChunkHeader{Number: imported.Chunk, Only: len(imported.Only) > 0, Unique: imported.UniqueIDs}}
	chunk.header.Disjoint = imported.Disjoint
	var from int64
	if chunk.header.Only {
		from = math.MaxInt64
	}
	for _, entity := range c.layout.Entities {
		chunk.from = append(chunk.from, slices.Repeat([]int64{from}, len(entity.Slots)))
	}
	text := AppendBytes(nil, []byte(imported.Job))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(imported.Only))) {
		entity, slot, err := c.findObject(name)
		if err != nil {
			return nil, err
		}
		chunk.from[entity][slot] = 0
		text = binary.AppendUvarint(text, uint64(c.layout.Entities[entity].ID))
		text = binary.AppendUvarint(text, uint64(c.layout.Entities[entity].Slots[slot].ID))
	}
	chunk.header.Job = c.hasher.Sum64(text)
	for i := range imported.Events {
		chunk.header.Digest += chunk.digest(&imported.Events[i])
	}
	return chunk, nil
}

// SkipExpired leaves out what objects would drop as too old, given a time that the cluster's clocks have passed.
func (k *Chunk) SkipExpired(passed time.Time) {
	now := passed.Add(-api.MaxEarliness).UnixMilli() // far more than the nodes' clocks may differ
	for i, entity := range k.codec.layout.Entities {
		for n := range entity.Slots {
			if slot := &entity.Slots[n]; !slot.FirstSeen { // a first sighting can be of any age
				k.from[i][n] = max(k.from[i][n], now-slot.Keep-slot.Bucket)
			}
		}
	}
}

// RouteAsOf sends the chunk only to the shards that it reached under an earlier version of the schema. 0 means the present one.
func (k *Chunk) RouteAsOf(version uint32) { k.asOf = version }

// Inspection asks a shard whether it has taken the chunk.
func (k *Chunk) Inspection() Inspection {
	return Inspection{Kind: InspectChunk, Key: varint.Append(nil, k.header.Job, k.header.Number)}
}

// needless returns a bit for each entity type that needs no update: it has no use for the event, and won't remember
// its ID. One update always goes out, so that the event gets an outcome. A live event has a nil chunk.
func (k *Chunk) needless(row schema.Row, time int64) (skipped uint64) {
	if k == nil || k.whole || (!k.header.Only && !k.header.Unique && k.asOf == 0) {
		return 0
	}
	version, remembers := cmp.Or(k.asOf, math.MaxUint32), !k.header.Only && !k.header.Unique
	var keyed uint64
	for i := range k.codec.layout.Entities {
		entity := &k.codec.layout.Entities[i]
		if !entity.HasKey(row) {
			continue
		}
		keyed, skipped = keyed|1<<i, skipped|1<<i
		if entity.AddedIn > version {
			continue
		}
		for n := range entity.Slots {
			if slot := &entity.Slots[n]; remembers || slot.AddedIn <= version && time >= k.from[i][n] && slot.Takes(row) {
				skipped &^= 1 << i
				break
			}
		}
	}
	if skipped == keyed {
		skipped &= skipped - 1
	}
	return skipped
}

func (k *Chunk) digest(event *api.Event) uint32 {
	k.scratch = append(k.scratch[:0], event.ID...)
	return uint32(k.codec.hasher.Sum64(k.scratch))
}

// DigestValues lets shards tell whether the chunk, should it come again, has the same times and values. It needs RulesV4.
func (k *Chunk) DigestValues(events []api.Event) {
	k.header.HasValues, k.values = true, make([]uint32, k.codec.schema.RowLen())
	for i := range events {
		k.digestValues(&events[i], 1)
	}
	k.sumValues()
}

// digestValues adds a multiple of an event's digests to k.values. They don't depend on the order of its fields, or on how
// a value is spelled.
func (k *Chunk) digestValues(event *api.Event, times uint32) {
	k.scratch = binary.AppendVarint(AppendBytes(k.scratch[:0], []byte(event.ID)), event.Time.UnixMilli())
	k.values[schema.EventID] += times * uint32(k.codec.hasher.Sum64(k.scratch))
	s, ofEvent := k.codec.schema, len(k.scratch)
	add := func(field *schema.Field, given api.Value) {
		if value, err := field.Type.Convert(given); err == nil && !value.IsAbsent() {
			k.scratch = appendCell(binary.AppendUvarint(k.scratch[:ofEvent], uint64(field.ID)), value)
			k.values[field.ID] += times * uint32(k.codec.hasher.Sum64(k.scratch))
		}
	}
	for _, given := range event.Fields {
		if given.Value.IsAbsent() {
			continue
		}
		if field := s.Field(given.Name); field != nil {
			add(field, given.Value)
		}
		for i := range s.DroppedFields {
			if dropped := &s.DroppedFields[i]; dropped.Name == given.Name {
				add(&dropped.Field, given.Value)
			}
		}
	}
}

// sumValues sets the header's digests of values from k.values.
func (k *Chunk) sumValues() {
	under := func(version uint32) uint32 {
		sum := k.values[schema.EventID]
		for _, f := range k.codec.fieldLives {
			if f.isDeclaredIn(version) {
				sum += k.values[f.id]
			}
		}
		return sum
	}
	k.header.Values, k.header.earlier = under(k.codec.schema.Version), nil
	for _, change := range k.codec.fieldChanges {
		if before := under(change.version - 1); before != under(change.version) {
			k.header.earlier = append(k.header.earlier, earlierValues{change.version, before})
		}
	}
}

// LeaveOut takes an event that won't be sent out of the digest of the encoder's chunk, if it has one. Should the chunk
// come again with that event corrected, shards then see a conflict, and don't call it a duplicate. It must come before
// Builder.Reset.
func (e *Encoder) LeaveOut(event *api.Event) {
	if e.chunk != nil {
		e.chunk.header.Digest -= e.chunk.digest(event)
		if e.chunk.header.HasValues {
			e.chunk.digestValues(event, math.MaxUint32) // which subtracts
			e.chunk.sumValues()
		}
	}
}

// NewEncoder returns an encoder of the chunk's events.
func (k *Chunk) NewEncoder() *Encoder {
	encoder := k.codec.NewEncoder()
	encoder.chunk = k
	return encoder
}

// findObject resolves "card.merchants", or "card" for the entity's own first and last times.
func (c *Codec) findObject(name string) (entity, slot int, err *api.Error) {
	entityName, objectName, _ := strings.Cut(name, ".")
	for i := range c.layout.Entities {
		e := &c.layout.Entities[i]
		if slot = e.slot(objectName); slot < 0 && name == schema.FullName(entityName, "") { // as replies and the status name its own times
			slot = e.slot("")
		}
		if e.Name == entityName && slot >= 0 {
			return i, slot, nil
		}
	}
	return 0, 0, api.Errorf(api.CodeInvalid, "only: the schema has no object %s; write it as ENTITY.OBJECT", api.Quote(name))
}

func (h *ChunkHeader) appendTo(dst []byte) []byte {
	flags := varint.Flags(h.Only, h.Unique, h.Disjoint, h.Backdates) | uint64(h.Mode)<<importModeShift
	if h.Fenced {
		flags |= flagFenced
	}
	if h.Settled {
		flags |= flagSettled
	}
	if h.HasValues {
		flags |= flagValues
	}
	if len(h.earlier) > 0 {
		flags |= flagEarlier
	}
	if h.Erased.LookedAt != 0 {
		flags |= flagErased
	}
	dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, flags), h.Job)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, h.Number), uint64(h.Digest))
	if h.HasValues {
		dst = binary.AppendUvarint(dst, uint64(h.Values))
	}
	if len(h.earlier) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(h.earlier)))
		for _, e := range h.earlier {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.before)), uint64(e.values))
		}
	}
	if h.Mode == Checked || h.Fenced {
		dst = h.Basis.appendTo(dst)
	}
	if h.Erased.LookedAt != 0 {
		dst = h.Erased.appendTo(dst)
	}
	return dst
}

func (h *ChunkHeader) read(r *Reader) {
	flags := r.Int(flagErased<<1 - 1)
	*h = ChunkHeader{
		Mode: ImportMode(flags % flagFenced >> importModeShift), Fenced: flags&flagFenced != 0, Settled: flags&flagSettled != 0,
		HasValues: flags&flagValues != 0,
		Job:       r.Uint64(), Number: r.Uvarint(), Digest: uint32(r.Uvarint()),
		Only: flags&flagOnly != 0, Unique: flags&flagUnique != 0, Disjoint: flags&flagDisjoint != 0, Backdates: flags&flagBackdates != 0,
	}
	if h.HasValues {
		h.Values = uint32(r.Uvarint())
	}
	if flags&flagEarlier != 0 {
		h.earlier = make([]earlierValues, r.Int(len(r.Rest())/2))
		for i := range h.earlier {
			h.earlier[i] = earlierValues{uint32(r.Uvarint()), uint32(r.Uvarint())}
		}
	}
	if h.Mode >= importModes || flags&flagEarlier != 0 && !h.HasValues {
		r.Fail()
	}
	if h.Mode == Checked || h.Fenced {
		h.Basis = r.basis()
	}
	if flags&flagErased != 0 {
		h.Erased.read(r)
	}
}
