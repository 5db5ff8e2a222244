package codec

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Kind is a command's first byte.
type Kind byte

// The kinds of command. Logs hold these numbers.
const (
	KindInvalid Kind = iota
	KindLive
	KindImport
	KindErase
	KindSetSchema
	KindMarkFilled
	KindAcceptLoss
	KindRewind
	KindRestoreBegin
	KindRestorePage
	KindRestoreEnd
	KindSetRules
	KindRepair
	KindStream
	KindAdvanceStream
	KindOpenStream
	KindRetireStream
	KindRedact
	KindVouch
	KindBackedUp
	KindBlock
	KindMarkMissing
	KindExtendLoss
	KindLegacyErasure
	KindShedIDs
	KindSchemaInForce
	KindNoteLacks
	KindSaveTally
	KindCutoff
	KindErasure
	KindFollow
	KindChangeRoster
	KindMoveStream
	KindSourceStopped
	KindImportStep
	KindNotePending
	KindMarkRejected
	KindNoteCarriedLacks
	KindLoad
	KindSeal
	KindExtendUnsealedLoss
	KindEndOverlap
	KindEndTopUp
	kinds
)

const maxVersion = math.MaxInt32

// ErrMalformed is the error for bytes that no encoder of this package made.
var ErrMalformed = errors.New("malformed command")

// KindOf returns a command's kind.
func KindOf(command []byte) Kind {
	switch {
	case len(command) > 0 && Kind(command[0]) < kinds:
		return Kind(command[0])
	case hasHistory(command):
		return Kind(command[0] &^ namesHistory)
	}
	return KindInvalid
}

// Count returns how many outcomes a command yields, whether or not it is valid.
func Count(command []byte) int {
	var b Batch
	if b.Open(command) {
		return b.Count
	}
	return 1
}

// Validate checks a command's framing and size, which needs no schema.
func Validate(command []byte) error {
	var b Batch
	if !b.Open(command) {
		c, err := ParseControl(command)
		if err != nil {
			return err
		}
		return c.checkSize()
	}
	if err := b.checkSize(); err != nil {
		return err
	}
	for range b.Count {
		b.Next()
	}
	if !b.updates.Done() {
		return ErrMalformed
	}
	return nil
}

// AppendCommand appends a command to a log entry's data.
func AppendCommand(entry, command []byte) []byte { return AppendBytes(entry, command) }

// Commands yields the commands of a log entry. A malformed rest comes as one empty command.
func Commands(entry []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := NewReader(entry); r.More(); {
			if !yield(r.Bytes()) {
				return
			}
		}
	}
}

// SetSchema returns the command that gives a shard its schema. A version that isn't newer is a Duplicate.
func SetSchema(s *schema.Schema) []byte {
	text, err := json.Marshal(s)
	if err != nil {
		panic(err) // a schema is plain data, and its floats are finite
	}
	return append([]byte{byte(KindSetSchema)}, text...)
}

// SchemaInForce returns the command that tells a shard that all shards have logged a version of the schema.
func SchemaInForce(version uint32) []byte {
	return binary.AppendUvarint([]byte{byte(KindSchemaInForce)}, uint64(version))
}

// EndOverlap returns the command that makes a shard with a version of the schema refuse the previous one. See schema.Schema.Overlaps.
func EndOverlap(version uint32) []byte {
	return binary.AppendUvarint([]byte{byte(KindEndOverlap)}, uint64(version))
}

// AcceptLoss returns the command that makes incomplete every window that an event saved before its entry could be in.
func AcceptLoss() []byte { return []byte{byte(KindAcceptLoss)} }

// ExtendLoss returns the command that adds a period to what a recovery has lost. A copy that was given up went on saving events then.
func ExtendLoss(p Period) []byte { return p.AppendTo([]byte{byte(KindExtendLoss)}) }

// SourceStopped returns the command that tells a promoted shard that no node of the replaced cluster can save another event.
func SourceStopped() []byte { return []byte{byte(KindSourceStopped)} }

// Rewind returns the command that sets a shard's stamp back to that of its entry. Windows that reach data which the
// old stamp had expired become incomplete.
func Rewind() []byte { return []byte{byte(KindRewind)} }

// ShedIDs returns the command that has a shard forget the older half of the IDs that it holds for streams that are behind.
func ShedIDs() []byte { return []byte{byte(KindShedIDs)} }

// RestoreBegin returns the command that empties a shard, which then answers nothing until RestoreEnd. The backup must
// come from a cluster with the same secret, and from the same shard or from its parent (doubling.go).
func RestoreBegin() []byte { return []byte{byte(KindRestoreBegin)} }

// RestoreResume is RestoreBegin, except that a shard which is loading a backup, or has loaded one, keeps it. So two runs
// of one restore can't undo each other's work. It needs RulesV4.
func RestoreResume() []byte { return []byte{byte(KindRestoreBegin), 1} }

// RestorePage returns the command that loads a backup's page. Pages are numbered from 0: one that was loaded already
// is a Duplicate, and one that comes early is Invalid.
func RestorePage(number uint64, page []byte) []byte {
	return append(binary.AppendUvarint([]byte{byte(KindRestorePage)}, number), page...)
}

// RestoreEnd returns the command that ends a restore. As after AcceptLoss, earlier windows are incomplete, since they
// span the time after the backup. From RulesV4 on, a repeat extends that time to its own entry.
func RestoreEnd() []byte { return []byte{byte(KindRestoreEnd)} }

// Vouch returns the command that ends a shard's losses of GapUndone, if they reach no further than a time.
func Vouch(upTo int64) []byte { return AppendTime([]byte{byte(KindVouch)}, upTo) }

// VouchForStreams is Vouch, and also states that the shard knows of every stream, so that those may end its losses up to
// that time. It needs RulesV4.
func VouchForStreams(upTo int64) []byte { return append(Vouch(upTo), 1) }

// BackedUp returns the command that tells a shard of a whole backup, which began when its Ledger had so many Revisions.
func BackedUp(revisions uint64) []byte {
	return binary.AppendUvarint([]byte{byte(KindBackedUp)}, revisions)
}

// MarkFilled returns the command, for every shard, that declares objects such as "card.merchants" complete from since
// on. The zero time means from the start.
func (c *Codec) MarkFilled(objects []string, since time.Time) ([]byte, *api.Error) {
	command := binary.AppendUvarint([]byte{byte(KindMarkFilled)}, uint64(c.schema.Version))
	command = AppendTime(command, min(max(since.UnixMilli(), 0), api.MaxTimeMillis))
	for _, name := range objects {
		entity, slot, err := c.FindObject(name)
		if err != nil {
			return nil, err
		}
		command = ObjectRef{entity.ID, slot.ID}.appendTo(command)
	}
	return command, nil
}

// Control is a parsed command other than a batch.
type Control struct {
	Kind       Kind
	Data       []byte // the key to erase, the schema as JSON, the page, the Progress, or the tally
	Number     uint64 // of the page; of a stream's opening or move, the ID that it replaces; of KindBackedUp, the revisions; of KindSaveTally, a TallyHash
	UpTo       int64  // of KindVouch
	Rules      Rules  // of KindSetRules
	Lost       Period // of KindExtendLoss
	Resumes    bool   // of KindRestoreBegin
	AllStreams bool   // of KindVouch
	Declares   bool   // of a stream's opening or move: it ends with the Stream's Carries
	Step       RepairStep
	ImportStep ImportStep
	LoadStep   LoadStep
	Redaction  Redaction
	Missing    Missing
	Rejected   Rejected
	Blocking   Blocking
	Cutoff     Cutoff
	Erasure    Erasure
	Follow     Follow
	Seal       Seal // of KindExtendUnsealedLoss, only its For
	OldErasure LegacyErasure
	Stream     Stream
	Lacks      StreamLacks
	Partition  PartitionRef // of KindSaveTally
	Version    uint32       // of KindSchemaInForce and KindEndOverlap, and with the rest of KindMarkFilled
	TopUp      TopUp
	Since      int64
	Objects    []ObjectRef

	Joining, Leaving Roster // of KindChangeRoster
	Pending          PendingNote

	NamesHistory bool // see OnHistory
	RecoveredAt  int64
}

// ObjectRef names an object by its IDs.
type ObjectRef struct {
	Entity schema.EntityID
	Object schema.ObjectID
}

func (o ObjectRef) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(o.Entity)), uint64(o.Object))
}

func (r *Reader) objectRef() ObjectRef {
	return ObjectRef{schema.EntityID(r.Int(math.MaxUint16)), schema.ObjectID(r.Int(math.MaxUint16))}
}

// ParseControl parses a command other than a batch.
func ParseControl(command []byte) (Control, error) {
	var c Control
	r := NewReader(c.cutHistory(command))
	switch c.Kind {
	case KindRestorePage:
		c.Number = r.Uvarint()
		fallthrough
	case KindErase, KindSetSchema, KindAdvanceStream:
		c.Data = r.Take(uint64(len(r.Rest())))
	case KindRetireStream:
		c.Stream.Name = r.streamName()
	case KindOpenStream, KindMoveStream:
		c.Number, c.Stream = r.Uint64(), r.stream(MaxPartitions)
		if c.Declares = r.More(); c.Declares {
			c.Stream.Carries = r.Declaration()
		}
	case KindNoteLacks, KindNoteCarriedLacks:
		c.Lacks.read(&r)
		c.Lacks.AreCarried = c.Kind == KindNoteCarriedLacks
	case KindMarkRejected:
		c.Rejected.read(&r)
	case KindSaveTally:
		c.Partition, c.Number, c.Data = r.PartitionRef(), r.Uint64(), r.Take(uint64(r.Int(MaxTallyBytes)))
	case KindRedact:
		c.Redaction.read(&r)
	case KindLegacyErasure:
		c.OldErasure.read(&r)
	case KindCutoff:
		c.Cutoff.read(&r)
	case KindErasure:
		c.Erasure.read(&r)
	case KindFollow:
		c.Follow.read(&r)
	case KindBlock:
		c.Blocking.read(&r)
	case KindMarkMissing:
		c.Missing.read(&r)
	case KindRepair:
		c.Step.read(&r)
	case KindImportStep:
		c.ImportStep.read(&r)
	case KindLoad:
		c.LoadStep.read(&r)
	case KindEndTopUp:
		c.TopUp = TopUp{r.Period(), r.Time()}
	case KindExtendLoss:
		c.Lost = r.Period()
	case KindExtendUnsealedLoss:
		c.Lost, c.Seal.For = r.Period(), r.Uvarint()
	case KindSeal:
		c.Seal = r.Seal()
	case KindVouch:
		c.UpTo = r.Time()
		if c.AllStreams = r.More(); c.AllStreams && r.Byte() != 1 {
			r.Fail()
		}
	case KindChangeRoster:
		c.Joining, c.Leaving = r.Roster(), r.Roster()
	case KindNotePending:
		c.Pending.read(&r)
	case KindBackedUp:
		c.Number = r.Uvarint()
	case KindSchemaInForce, KindEndOverlap:
		c.Version = uint32(r.Int(maxVersion))
	case KindSetRules:
		c.Rules = Rules(r.Int(math.MaxUint8))
	case KindMarkFilled:
		c.Version, c.Since = uint32(r.Int(maxVersion)), r.Time()
		for r.More() {
			c.Objects = append(c.Objects, r.objectRef())
		}
	case KindRestoreBegin:
		c.Resumes = r.More() && r.Byte() == 1
		if !c.Resumes && len(command) > 1 {
			r.Fail()
		}
	case KindShedIDs, KindAcceptLoss, KindSourceStopped, KindRewind, KindRestoreEnd:
	default:
		r.Fail()
	}
	if !r.Done() {
		return Control{}, ErrMalformed
	}
	return c, nil
}
