package codec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/varint"
)

// ImportAction says what an ImportStep does.
type ImportAction byte

// The steps of an import.
const (
	ImportBegin ImportAction = iota // makes answers about the Entities' Objects and the Period incomplete
	ImportPlan                      // stores the Plan, unless the shard has changed since the ledger that it was made from
	ImportEnd                       // makes the answers complete again, and drops the plan
	ImportName                      // follows ImportBegin, and adds Awaited.Names to the shard's, if those have the length Offset; needs RulesV7
)

// ImportStep is a command of KindImportStep, by which lately import tells a shard how far it has come. Sending it again does no harm.
type ImportStep struct {
	Action ImportAction
	Events uint64 // names the import by its files' IDs and times, so that a rerun has the same name

	Period   Period
	Objects  []ObjectRef
	Entities EntitySet
	Awaited  Awaited
	Offset   int

	Plan                SendingPlan
	Revision, Revisions uint64 // of that ledger
}

// MaxPlanBytes bounds a SendingPlan's Runs.
const MaxPlanBytes = 16 << 10

// SendingPlan says which of an import's updates a shard lacked when the import compared them. It goes by their positions in order of time.
type SendingPlan struct {
	Job   uint64 // of the import's chunks
	Order uint32 // a digest of the updates in that order, or 0 if there is no plan
	// Runs has uvarints: how many updates were new, how many after those were held, and so on. It may end before the updates do.
	Runs []byte
}

// PlannedChunk returns the Number of a Checked chunk after which a shard has a plan's first updates, up to a position.
func PlannedChunk(order uint32, position int) uint64 { return uint64(order)<<32 | uint64(position) }

// ImportProgress is what a shard knows of an import that has begun and not ended.
type ImportProgress struct {
	SendingPlan
	Settled int64  // no live event from before this time has been saved since the import's last ImportBegin
	Sent    uint32 // the shard has the plan's updates before this position
	// Outdated says that another sender has saved events of the period since, so the plan's new updates may no longer be new.
	Outdated bool
}

// Command encodes the step.
func (s *ImportStep) Command() []byte {
	dst := varint.Append([]byte{byte(KindImportStep), byte(s.Action)}, s.Events, s.Revision, s.Revisions)
	dst = s.Awaited.AppendTo(s.Plan.appendTo(s.Entities.AppendTo(AppendObjects(s.Period.AppendTo(dst), s.Objects))))
	if s.Action == ImportName {
		dst = binary.AppendUvarint(dst, uint64(s.Offset))
	}
	return dst
}

func (s *ImportStep) read(r *Reader) {
	s.Action, s.Events, s.Revision, s.Revisions = ImportAction(r.Int(int(ImportName))), r.Uvarint(), r.Uvarint(), r.Uvarint()
	s.Period, s.Objects, s.Entities, s.Plan, s.Awaited = r.Period(), r.Objects(), r.EntitySet(), r.sendingPlan(), r.Awaited()
	if s.Action == ImportName {
		s.Offset = r.Int(MaxAwaitedBytes)
	}
	if names := s.Awaited.Names; len(names) > 0 && names.isFilter() == (s.Action == ImportName) {
		r.Fail()
	}
}

// AwaitedUpdates sums up the updates of one entity type that an import has for a shard, and those that imports have brought since it began.
type AwaitedUpdates struct {
	Entity     schema.EntityID
	Due, Saved Tally
}

// Awaited describes the updates that an import has for a shard. The zero value awaits none.
type Awaited struct {
	ByType []AwaitedUpdates
	// Names keeps other updates out of the sums, which alone show that all have come.
	Names AwaitedNames
}

// AppendTo appends what Reader.Awaited reads.
func (all *Awaited) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(all.ByType)))
	for _, a := range all.ByType {
		dst = varint.Append(dst, uint64(a.Entity), a.Due.Count, a.Due.Identity, a.Saved.Count, a.Saved.Identity)
	}
	return AppendBytes(dst, all.Names)
}

// Awaited reads tallies that have no Content, which a change of the schema's fields would alter. The result shares no memory with r.
func (r *Reader) Awaited() (awaited Awaited) {
	tally := func() Tally { return Tally{Count: r.Uvarint(), Identity: r.Uvarint()} }
	for range r.Int(len(r.Rest())) {
		awaited.ByType = append(awaited.ByType, AwaitedUpdates{schema.EntityID(r.Int(math.MaxUint16)), tally(), tally()})
	}
	if awaited.Names = append(awaited.Names, r.Bytes()...); len(awaited.Names)%awaitedNameBytes != 0 && !awaited.Names.isFilter() {
		r.Fail()
	}
	return awaited
}

// EntitySet has some entities of a shard by their EntityHash, in ascending order. If it is empty, it stands for all of them.
type EntitySet []uint64

// MaxListedEntities bounds an EntitySet.
const MaxListedEntities = 4096

// IndexOf returns the place of an entity type in ByType, or -1.
func (all *Awaited) IndexOf(entity schema.EntityID) int {
	for i := range all.ByType {
		if all.ByType[i].Entity == entity {
			return i
		}
	}
	return -1
}

// NewEntitySet returns a set that has at least these entities. It reorders the hashes.
func NewEntitySet(hashes []uint64) EntitySet {
	slices.Sort(hashes)
	if hashes = slices.Compact(hashes); len(hashes) > MaxListedEntities {
		return nil
	}
	return hashes
}

// Union returns a set that has at least the entities of both.
func (s EntitySet) Union(other EntitySet) EntitySet {
	if len(s) == 0 || len(other) == 0 {
		return nil
	}
	return NewEntitySet(slices.Concat(s, other))
}

// Has reports whether an entity is in the set.
func (s EntitySet) Has(hash uint64) bool {
	_, found := slices.BinarySearch(s, hash)
	return found || len(s) == 0
}

// AppendTo appends the set.
func (s EntitySet) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	for _, hash := range s {
		dst = binary.LittleEndian.AppendUint64(dst, hash)
	}
	return dst
}

// EntitySet reads what EntitySet.AppendTo wrote.
func (r *Reader) EntitySet() EntitySet {
	hashes := make([]uint64, r.Int(MaxListedEntities))
	for i := range hashes {
		hashes[i] = r.Uint64()
	}
	return NewEntitySet(hashes)
}

// AppendObjects appends a list of objects.
func AppendObjects(dst []byte, objects []ObjectRef) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(objects)))
	for _, o := range objects {
		dst = o.appendTo(dst)
	}
	return dst
}

// Objects reads what AppendObjects wrote.
func (r *Reader) Objects() (objects []ObjectRef) {
	for range r.Int(len(r.Rest())) {
		objects = append(objects, r.objectRef())
	}
	return objects
}

func (p *SendingPlan) appendTo(dst []byte) []byte {
	return AppendBytes(varint.Append(dst, p.Job, uint64(p.Order)), p.Runs)
}

func (r *Reader) sendingPlan() SendingPlan {
	return SendingPlan{r.Uvarint(), uint32(r.Uvarint()), append([]byte(nil), r.Take(uint64(r.Int(MaxPlanBytes)))...)}
}

// AppendTo appends the answer to InspectImport.
func (p *ImportProgress) AppendTo(dst []byte) []byte {
	return appendBool(binary.AppendUvarint(AppendTime(p.appendTo(dst), p.Settled), uint64(p.Sent)), p.Outdated)
}

// ImportProgress reads what ImportProgress.AppendTo wrote.
func (r *Reader) ImportProgress() ImportProgress {
	return ImportProgress{r.sendingPlan(), r.Time(), uint32(r.Uvarint()), r.Int(1) == 1}
}
