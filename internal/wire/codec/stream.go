package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A stream is a partitioned log of events outside the cluster, such as a Kafka topic. Each shard keeps how far it has
// taken each partition, so a stream can be read again from any point, by any number of consumers, and counts once.

// The limits of a shard's streams.
const (
	MaxStreams         = 32
	MaxPartitions      = 4096 // of all streams together
	MaxStreamNameBytes = 255
	MaxHeldIDs         = 1 << 27

	maxOffset = 1 << 62
)

// Stream is what a shard knows of one stream.
type Stream struct {
	Name   string
	ID     uint64 // changes when the topic is deleted and created again
	Source uint64 // names the cluster of brokers
	Since  int64  // every record that arrived from this time on is, or will be, read
	// HeldIDs is how many IDs the shard may keep past their time, for a stream that is behind.
	HeldIDs uint64
	// CarriesAll is the operator's word that no event reaches the cluster without also being in some stream.
	CarriesAll bool
	Partitions []Partition

	// AppendStreams leaves out the rest, which is zero before RulesV7.

	// Carries says which events the stream has. Its lag and its unreadable records flag only the objects that may take those.
	Carries schema.Declaration
	// Proved is the last reading of Clock that rests on no producer's timestamp. The shard sets it.
	Proved int64
}

// ValidStreamName reports whether a name is made as a topic's is, and so is safe in a log, a label or a command line.
func ValidStreamName(name string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-"
	return name != "" && len(name) <= MaxStreamNameBytes && strings.Trim(name, allowed) == ""
}

// Partition is a shard's place in one partition.
type Partition struct {
	Start int64 // the offset at which reading began
	Position
}

// PartitionRef names a partition by its stream's ID.
type PartitionRef struct {
	Stream    uint64
	Partition int
}

// AppendTo appends what Reader.PartitionRef reads.
func (p PartitionRef) AppendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, p.Stream), uint64(p.Partition))
}

// PartitionRef reads what PartitionRef.AppendTo wrote.
func (r *Reader) PartitionRef() PartitionRef { return PartitionRef{r.Uint64(), r.Int(MaxPartitions)} }

// Position is a place in a partition.
type Position struct {
	Offset int64 // everything before it has been taken
	Epoch  int32 // the leader epoch of the record before Offset, or -1
	Clock  int64 // everything that arrived before this time has been taken
}

// Clock returns the time up to which every partition has been taken.
func (s *Stream) Clock() int64 { return s.Partitions[s.Slowest()].Clock }

// Slowest returns the partition whose clock is the earliest.
func (s *Stream) Slowest() (slowest int) {
	for i := range s.Partitions {
		if s.Partitions[i].Clock < s.Partitions[slowest].Clock {
			slowest = i
		}
	}
	return slowest
}

func (p Position) appendTo(dst []byte) []byte {
	return AppendTime(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Offset)), uint64(p.Epoch+1)), p.Clock)
}

func (r *Reader) offset() int64 { return int64(r.Int(maxOffset)) }

func (r *Reader) position() Position {
	return Position{r.offset(), int32(r.Int(math.MaxInt32)) - 1, r.Time()}
}

// AppendStreams appends a list of streams.
func AppendStreams(dst []byte, streams []Stream) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(streams)))
	for i := range streams {
		dst = streams[i].appendTo(dst)
	}
	return dst
}

func (s *Stream) appendTo(dst []byte) []byte {
	dst = AppendBytes(dst, []byte(s.Name))
	dst = AppendTime(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, s.ID), s.Source), s.Since)
	dst = binary.AppendUvarint(appendBool(binary.AppendUvarint(dst, s.HeldIDs), s.CarriesAll), uint64(len(s.Partitions)))
	for _, p := range s.Partitions {
		dst = p.appendTo(binary.AppendUvarint(dst, uint64(p.Start)))
	}
	return dst
}

// Streams reads what AppendStreams wrote.
func (r *Reader) Streams() (streams []Stream) {
	room := MaxPartitions
	for range r.Int(MaxStreams) {
		s := r.stream(room)
		streams, room = append(streams, s), room-len(s.Partitions)
	}
	return streams
}

func (r *Reader) streamName() string {
	name := r.StreamNameOrNone()
	if name == "" {
		r.Fail()
	}
	return name
}

// StreamNameOrNone reads a stream's name, which may be empty.
func (r *Reader) StreamNameOrNone() string {
	name := string(r.Take(uint64(r.Int(MaxStreamNameBytes))))
	if name != "" && !ValidStreamName(name) {
		r.Fail()
	}
	return name
}

func (r *Reader) stream(maxPartitions int) Stream {
	s := Stream{Name: r.streamName(), ID: r.Uint64(), Source: r.Uint64(), Since: r.Time()}
	s.HeldIDs, s.CarriesAll = uint64(r.Int(MaxHeldIDs)), r.Int(1) == 1
	for range r.Int(maxPartitions) {
		s.Partitions = append(s.Partitions, Partition{r.offset(), r.position()})
	}
	if len(s.Partitions) == 0 {
		r.Fail()
	}
	return s
}

// OpenStream returns the command that registers a stream. A shard that has it already takes only its settings and any
// further partitions. One that has another stream of that name gives it up only if its ID is replaces, and is
// otherwise Overtaken.
func OpenStream(s *Stream, replaces uint64) []byte {
	return s.appendTo(binary.LittleEndian.AppendUint64([]byte{byte(KindOpenStream)}, replaces))
}

// MoveStream is OpenStream for a mirror of the stream that it replaces, so nothing is lost. It needs RulesV5.
func MoveStream(s *Stream, replaces uint64) []byte {
	return append([]byte{byte(KindMoveStream)}, OpenStream(s, replaces)[1:]...)
}

// Declaring adds to a command of OpenStream or MoveStream which events the stream carries, which may be any. It needs RulesV7, and
// also promises what Progress.MarksRejections does.
func Declaring(command []byte, carries schema.Declaration) []byte {
	return AppendDeclaration(command, carries)
}

// isOfRules7Consumer reports whether a command is from Declaring, or has Progress.MarksRejections.
func isOfRules7Consumer(command []byte) bool {
	switch KindOf(command) {
	case KindOpenStream, KindMoveStream:
		c, _ := ParseControl(command) // a malformed one declares nothing
		return c.Declares
	case KindAdvanceStream:
		return len(command) > 1 && command[1]&flagMarksRejections != 0
	case KindStream:
		var b Batch
		return b.Open(command) && len(b.Progress) > 0 && b.Progress[0]&flagMarksRejections != 0
	}
	return false
}

// RetireStream returns the command that makes a shard forget a stream. A name that it doesn't know is a Duplicate.
func RetireStream(name string) []byte {
	return AppendBytes([]byte{byte(KindRetireStream)}, []byte(name))
}

// Stretch says that a command has all that one shard needs of a partition, from an offset up to a position.
type Stretch struct {
	Partition int
	From      int64
	To        Position
	Updates   int
	Lost      Period // events of this period may be missing from it
}

// OnlyLoss returns a stretch that ends at offset 0, and so moves no shard. From RulesV4 on, a shard notes its loss all the same.
func OnlyLoss(partition int, lost Period) Stretch {
	return Stretch{Partition: partition, To: Position{Epoch: -1}, Lost: lost}
}

// Progress is what a stream's command covers. A shard takes the command only if no stretch starts beyond what it has,
// and is otherwise Overtaken. It skips the updates that it has.
//
// A shard never passes an update that it rejects. It applies no more of that stretch, and answers Overtaken for those of
// the rest that it would have taken. The sender records the rejections, and sends the stretch again without them.
type Progress struct {
	Stream    uint64
	Behind    bool // the stream is catching up, and yields to live events
	Disjoint  bool // the operator states that these events come by no other path
	Stretches []Stretch
	Offsets   []int64 // of the command's updates, which are in the order of the stretches
	// Schema, unless it is zero, is the version that the records were read with. A shard that has another answers
	// WrongSchema, since the records may have updates for it after all. It needs RulesV4.
	Schema uint32
	// MarksRejections says that the consumer reports rejected records by KindMarkRejected, so that the shard can tell their marks from
	// those of events that were given up. It needs RulesV7.
	MarksRejections bool
}

const (
	flagBehind = 1 << iota
	flagStreamDisjoint
	flagSchema
	flagMarksRejections
)

func (p *Progress) appendTo(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, byte(varint.Flags(p.Behind, p.Disjoint, p.Schema != 0, p.MarksRejections))), p.Stream)
	if p.Schema != 0 {
		dst = binary.AppendUvarint(dst, uint64(p.Schema))
	}
	offsets := p.Offsets
	for _, s := range p.Stretches {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Partition)), uint64(s.From))
		dst = appendBool(binary.AppendUvarint(s.To.appendTo(dst), uint64(s.Updates)), !s.Lost.Empty())
		if !s.Lost.Empty() {
			dst = s.Lost.AppendTo(dst)
		}
		previous := s.From
		for _, offset := range offsets[:s.Updates] {
			dst, previous = binary.AppendUvarint(dst, uint64(offset-previous)), offset
		}
		offsets = offsets[s.Updates:]
	}
	return dst
}

// Parse reuses p for the progress of a command with so many updates, and reports whether it is sound.
func (p *Progress) Parse(data []byte, updates int) bool {
	r := NewReader(data)
	flags := r.Int(flagBehind | flagStreamDisjoint | flagSchema | flagMarksRejections)
	*p = Progress{r.Uint64(), flags&flagBehind != 0, flags&flagStreamDisjoint != 0, p.Stretches[:0], p.Offsets[:0], 0, flags&flagMarksRejections != 0}
	if flags&flagSchema != 0 {
		if p.Schema = uint32(r.Int(maxVersion)); p.Schema == 0 {
			return false
		}
	}
	for r.More() && len(p.Stretches) < MaxPartitions {
		s := Stretch{Partition: r.Int(MaxPartitions), From: r.offset(), To: r.position(), Updates: r.Int(updates - len(p.Offsets))}
		if r.Int(1) == 1 {
			s.Lost = r.Period()
		}
		offset := s.From
		for range s.Updates {
			offset += r.offset()
			if offset >= s.To.Offset || offset < 0 {
				return false
			}
			p.Offsets = append(p.Offsets, offset)
		}
		p.Stretches = append(p.Stretches, s)
	}
	return r.Done() && len(p.Offsets) == updates
}

// AppendStream appends the command that has b's updates, if any, as those of a stream. It yields one outcome for each,
// or a single one if there are none.
func (b *Builder) AppendStream(dst []byte, p *Progress) []byte {
	if b.header.Count == 0 {
		return p.appendTo(append(dst, byte(KindAdvanceStream)))
	}
	b.header.Kind, b.header.Progress = KindStream, p.appendTo(b.header.Progress[:0])
	return b.AppendTo(dst)
}

// FromConsumer reports whether the commands of a kind are a consumer's routine.
func (k Kind) FromConsumer() bool { return k == KindStream || k == KindAdvanceStream }

// IsConsumersNote reports whether a kind is one by which a consumer reports lacks or dead letters.
func (k Kind) IsConsumersNote() bool {
	return k == KindNoteLacks || k == KindNoteCarriedLacks || k == KindMarkRejected || k == KindSaveTally
}

// IsCurrent reports whether a command has live events, or is of a stream that has caught up. All others yield to those.
func IsCurrent(command []byte) bool {
	if kind := KindOf(command); kind != KindStream {
		return kind == KindLive
	}
	var b Batch
	return b.Open(command) && len(b.Progress) > 0 && b.Progress[0]&flagBehind == 0
}

// Streams is the answer to InspectStreams.
type Streams struct {
	Now int64
	// Forgotten is the latest event time at which the shard has taken an update whose ID it doesn't know.
	Forgotten int64
	// Crowded says that the shard has little room for the IDs of partitions that are read ahead of others.
	Crowded bool
	Streams []Stream
	// UnblockedBefore follows the latest erasure that the shard's blocklist has evicted, or is 0. The shard rejects a stream's
	// earlier events. It tells this only if the inspection's Batch isn't empty, since a consumer of RulesV4 can't parse it.
	UnblockedBefore int64
	// Declares says that the answer ends with each stream's Carries. It does if the inspection's Batch is WithDeclarations.
	Declares bool
}

// WithDeclarations is the Batch of the inspection that asks for all of Streams.
const WithDeclarations = "\x02"

// Named returns nil if there is no such stream.
func (s *Streams) Named(name string) *Stream {
	i := slices.IndexFunc(s.Streams, func(stream Stream) bool { return stream.Name == name })
	if i < 0 {
		return nil
	}
	return &s.Streams[i]
}

// AppendTo appends the answer.
func (s *Streams) AppendTo(dst []byte) []byte {
	dst = AppendStreams(appendBool(AppendTime(AppendTime(dst, s.Now), s.Forgotten), s.Crowded), s.Streams)
	if s.UnblockedBefore > 0 || s.Declares {
		dst = AppendTime(dst, s.UnblockedBefore)
	}
	for i := 0; s.Declares && i < len(s.Streams); i++ {
		dst = AppendDeclaration(dst, s.Streams[i].Carries)
	}
	return dst
}

// ParseStreams parses the answer to InspectStreams.
func ParseStreams(answer []byte) (*Streams, error) {
	r := NewReader(answer)
	s := &Streams{r.Time(), r.Time(), r.Int(1) == 1, r.Streams(), 0, false}
	if r.More() {
		s.UnblockedBefore = r.Time()
	}
	s.Declares = r.More()
	for i := 0; s.Declares && i < len(s.Streams); i++ {
		s.Streams[i].Carries = r.Declaration()
	}
	if !r.Done() {
		return nil, ErrMalformed
	}
	return s, nil
}

// InspectsStreams reports whether a query is one of the inspections that a consumer may make.
func InspectsStreams(query []byte) bool {
	return IsInspection(query) && len(query) > 1 && slices.Contains([]InspectionKind{InspectStreams, InspectIDs, InspectHasEvents, InspectTally, InspectStreamNewest}, InspectionKind(query[1]))
}
