package codec

import (
	"encoding/binary"
	"slices"
)

// The limits of a shard's lacks.
const (
	MaxLacks          = 4096
	MaxValueNameBytes = 1024
)

// NeededValue is a field, a part of the ID or a change mark, as a stream's mapping reads it.
type NeededValue struct {
	Name   string
	Source uint64 // a hash of the settings that say where it is read from
}

// UnreadableTime is what a rejected record lacks if its time can't be read. Its event may be of any age and for any object.
var UnreadableTime = NeededValue{}

// Lack says that a stream's events of a period lacked a value which an object needs.
type Lack struct {
	Value  NeededValue
	Object ObjectRef // zero with UnreadableTime
	Period
	Entities EntitySet // from RulesV6 on
}

// StreamLacks is a command of KindNoteLacks. Sending it again does no harm.
type StreamLacks struct {
	Stream string
	// Noted make their objects incomplete until a repair covers them, or a later command explains them.
	Noted []Lack
	// Explained are the values that the stream's records may rightly lack.
	Explained []NeededValue
	// AreCarried says that nothing in the records of Noted contradicts the stream's declaration, so that they concern only
	// the objects which that may feed. It makes the command one of KindNoteCarriedLacks.
	AreCarried bool
}

// ListsEntities reports whether some lack concerns only certain entities.
func (s *StreamLacks) ListsEntities() bool {
	return slices.ContainsFunc(s.Noted, func(l Lack) bool { return len(l.Entities) > 0 })
}

// Command encodes the command. It ends with each lack's Entities, if any has some.
func (s *StreamLacks) Command() []byte {
	kind := KindNoteLacks
	if s.AreCarried {
		kind = KindNoteCarriedLacks
	}
	command := s.AppendTo([]byte{byte(kind)})
	if s.ListsEntities() {
		for _, l := range s.Noted {
			command = l.Entities.AppendTo(command)
		}
	}
	return command
}

// hasLackingEntities reports whether a command of KindNoteLacks goes on after its explained values.
func hasLackingEntities(command []byte) bool {
	r := NewReader(command[1:])
	r.StreamLacks()
	return r.More()
}

func (s *StreamLacks) read(r *Reader) {
	if *s = r.StreamLacks(); !r.More() {
		return
	}
	for i := range s.Noted {
		s.Noted[i].Entities = r.EntitySet()
	}
	if !s.ListsEntities() {
		r.Fail()
	}
}

// AppendTo appends what Reader.StreamLacks reads, which is all but the Entities.
func (s *StreamLacks) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(AppendBytes(dst, []byte(s.Stream)), uint64(len(s.Noted)))
	for _, l := range s.Noted {
		dst = l.AppendTo(l.Object.appendTo(l.Value.appendTo(dst)))
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.Explained)))
	for _, v := range s.Explained {
		dst = v.appendTo(dst)
	}
	return dst
}

func (v NeededValue) appendTo(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(AppendBytes(dst, []byte(v.Name)), v.Source)
}

func (r *Reader) neededValue() NeededValue {
	return NeededValue{string(r.Take(uint64(r.Int(MaxValueNameBytes)))), r.Uint64()}
}

// StreamLacks reads what StreamLacks.AppendTo wrote.
func (r *Reader) StreamLacks() StreamLacks {
	s := StreamLacks{Stream: r.streamName()}
	for range r.Int(MaxLacks) {
		s.Noted = append(s.Noted, Lack{Value: r.neededValue(), Object: r.objectRef(), Period: r.Period()})
	}
	for range r.Int(MaxLacks) {
		s.Explained = append(s.Explained, r.neededValue())
	}
	return s
}

// AmbiguousPrefix begins the name of a NeededValue that stands for a record with two readings. The alerts tell those from lacked values by it.
const AmbiguousPrefix = "ambiguous "

// UnreadableKey is the name of the NeededValue that stands for a record whose entities can't be read.
const UnreadableKey = AmbiguousPrefix + "key"

// UndatedPrefix begins the name of a NeededValue whose record has no readable time, from RulesV7 on. Its event may be of any age, so the
// lack also flags its object's earlier windows. Whatever explains the rest of the name ends it, and only a repair ends the bare prefix.
const UndatedPrefix = "undated "
