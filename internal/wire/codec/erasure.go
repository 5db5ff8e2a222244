package codec

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/latelydb/lately/internal/wire/varint"
)

// An erasure is a key and a cutoff in event time. Every event of the key up to the cutoff is erased, whenever it comes, and
// every later one counts. Package erasure gives the order of its commands. Each is safe to repeat, however late the copy comes.

// CutoffAction says what a command of KindCutoff does.
type CutoffAction byte

// The actions of a Cutoff.
const (
	// ProposeCutoff is ImposeCutoff for a new erasure. A shard that has a later event changes nothing, and answers Overtaken.
	ProposeCutoff CutoffAction = iota
	// ImposeCutoff puts the keys on the blocklist. If the shard has no later event, it notes that all it holds of them is erased.
	ImposeCutoff
	// EndSearch says that the sender has removed the keys from all of the shard's entities.
	EndSearch
)

// Cutoff is a command of KindCutoff, which goes to every shard. Its Blocking has a time for each hash.
type Cutoff struct {
	Action CutoffAction
	// RecoveredAt, of EndSearch, is from the shard's ErasureState before the search. A shard that has been recovered since may
	// have the keys again, and answers Overtaken.
	RecoveredAt int64
	Blocking
}

// Command encodes the cutoff.
func (c *Cutoff) Command() []byte {
	return c.appendTo(AppendTime([]byte{byte(KindCutoff), byte(c.Action)}, c.RecoveredAt))
}

func (c *Cutoff) read(r *Reader) {
	c.Action, c.RecoveredAt = CutoffAction(r.Int(int(EndSearch))), r.Time()
	if c.Blocking.read(r); len(c.Times) == 0 {
		r.Fail()
	}
}

// ErasureAction says what a command of KindErasure does.
type ErasureAction byte

// The actions of an Erasure.
const (
	// BeginErasure notes that an erasure is about to propose a cutoff of at least Time.
	BeginErasure ErasureAction = iota
	// DropEntity drops the entity's events up to Time, which every shard has on its blocklist.
	DropEntity
	// DropHolder does the same for an entity whose key holds the erased one.
	DropHolder
	// EndErasure notes that the erasure of Time has removed the key from all other entities.
	EndErasure
)

// MaxPlaces bounds the places of one erasure, and the references of a blocklist. It is far more than any schema needs.
const MaxPlaces = 1024

// Erasure is a command of KindErasure, which goes to the shard of its key.
type Erasure struct {
	Version uint32 // of the schema
	Action  ErasureAction
	Key     []byte
	Time    int64
	Reach   int64 // as in ErasureState
	Matched bool  // this erasure or an earlier one has found the key in the cluster
	// Finished, of DropHolder, says that this erasure has searched the place already. A bucket that spans Time then holds only later
	// events, unless a restore or a recovery has undone the shard's part.
	Finished bool
	// Unsure, beside Finished, says that the erasure noted no places, so it may not have searched this one. Such a bucket stays, in doubt.
	Unsure bool
	// SearchesLongKeys says that the sender also takes keys of several fields out of items. Only a node of version 6 reads it.
	SearchesLongKeys bool
	// Places, of DropEntity and EndErasure, has a hash for each place other than the type's own key in which the erasure searches.
	Places []uint64
}

// Command encodes the erasure.
func (e *Erasure) Command() []byte {
	dst := binary.AppendUvarint([]byte{byte(KindErasure), byte(e.Action)}, uint64(e.Version))
	dst = appendFlags(AppendTime(AppendTime(dst, e.Time), e.Reach), e.Matched, e.Finished, e.Unsure, e.SearchesLongKeys)
	return AppendPlaces(AppendBytes(dst, e.Key), e.Places)
}

func (e *Erasure) read(r *Reader) {
	e.Action = ErasureAction(r.Int(int(EndErasure)))
	e.Version = uint32(r.Int(maxVersion))
	e.Time, e.Reach = r.Time(), r.Time()
	r.flags(&e.Matched, &e.Finished, &e.Unsure, &e.SearchesLongKeys)
	e.Key = r.Take(uint64(r.Int(MaxKeyBytes)))
	e.Places = r.Places()
}

// FinalErasures yields those of an entry's commands that have an erasure's key and its final cutoff.
func FinalErasures(entry []byte) iter.Seq[Erasure] {
	return func(yield func(Erasure) bool) {
		for command := range Commands(entry) {
			if KindOf(command) != KindErasure {
				continue
			}
			c, err := ParseControl(command)
			if e := c.Erasure; err == nil && (e.Action == DropEntity || e.Action == EndErasure) && !yield(e) {
				return
			}
		}
	}
}

// AppendPlaces appends the hashes of places.
func AppendPlaces(dst []byte, places []uint64) []byte {
	for _, place := range places {
		dst = binary.LittleEndian.AppendUint64(dst, place)
	}
	return dst
}

// Places reads what AppendPlaces wrote, to the end or to MaxPlaces.
func (r *Reader) Places() (places []uint64) {
	for r.More() && len(places) < MaxPlaces {
		places = append(places, r.Uint64())
	}
	return places
}

// ErasureState is the answer to InspectErasure.
type ErasureState struct {
	// These are of the shard.
	Version     uint32 // of its schema
	Now         int64
	Newest      int64  // it has no later event
	RecoveredAt int64  // the stamp of its last recovery, or 0
	Undone      Period // a restore or a recovery may have undone what it did then
	Room        int    // how many more hashes its blocklist can take; given only if the inspection has no key
	AwaitsVouch bool   // a restore or a recovery may have undone erasures
	Outdated    bool   // the newest backup lacks one of its revisions
	HasPending  bool   // it has a cutoff whose search has not ended

	// These are of the entity.
	Time int64 // the cutoff of its last erasure, or 0
	// Reach is later than Time only for an erasure from before RulesV5. That also dropped the events which were stamped
	// ahead, up to Reach, and let others of the same period count.
	Reach     int64
	InPlaces  []int64 // for each place of the inspection, the cutoff of the last erasure that searched it, or 0
	Held      bool    // the shard has a record of it
	Begun     bool    // an erasure has begun, and not all shards are known to have its cutoff
	Matched   bool    // an erasure has found the key
	Finished  bool    // the last one has removed the key from all other entities
	HasPlaces bool    // InPlaces can be trusted: no erasure from before RulesV5 noted where it searched
	Doubted   bool    // a period after Time is incomplete until a repair
	// Inherited says that a release before RulesV4 erased it before its type was last added, perhaps under another key.
	// Finishing or repeating the erasure ends that.
	Inherited bool
}

// AppendTo appends the state's encoding.
func (s *ErasureState) AppendTo(dst []byte) []byte {
	dst = s.Undone.AppendTo(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Version)), uint64(s.Room)))
	dst = appendFlags(appendFlags(dst, s.AwaitsVouch, s.Outdated, s.HasPending), s.Held, s.Begun, s.Matched, s.Finished, s.Doubted, s.Inherited, s.HasPlaces)
	for _, time := range append([]int64{s.Now, s.Newest, s.RecoveredAt, s.Time, s.Reach}, s.InPlaces...) {
		dst = AppendTime(dst, time)
	}
	return dst
}

// ParseErasureState parses the answer to InspectErasure.
func ParseErasureState(answer []byte) (ErasureState, error) {
	r := NewReader(answer)
	s := ErasureState{Version: uint32(r.Int(maxVersion)), Room: r.Int(MaxBlocked), Undone: r.Period()}
	r.flags(&s.AwaitsVouch, &s.Outdated, &s.HasPending)
	r.flags(&s.Held, &s.Begun, &s.Matched, &s.Finished, &s.Doubted, &s.Inherited, &s.HasPlaces)
	s.Now, s.Newest, s.RecoveredAt, s.Time, s.Reach = r.Time(), r.Time(), r.Time(), r.Time(), r.Time()
	for r.More() && len(s.InPlaces) < MaxPlaces {
		s.InPlaces = append(s.InPlaces, r.Time())
	}
	if !r.Done() {
		return ErasureState{}, ErrMalformed
	}
	return s, nil
}

// appendFlags appends up to seven flags as one byte.
func appendFlags(dst []byte, flags ...bool) []byte {
	return append(dst, byte(varint.Flags(flags...)))
}

func (r *Reader) flags(flags ...*bool) {
	bits := r.Int(math.MaxInt8)
	for i, flag := range flags {
		*flag = bits>>i&1 == 1
	}
}
