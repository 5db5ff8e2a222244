package codec

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Notes may follow a query's event, or its header. They ask the node to remember something of the check for a few seconds:
//
//	noteMark | kind u8 | value 8
//
// Only a cluster with RulesV6 takes such a query.
const noteMark, noteBytes = 0xfc, 10

// NoteKind says what a query's note asks for.
type NoteKind byte

// The value of NoteKeepAnswer tells a check from other calls with the same event. NoteSpare has none, and that of the others is a Visit.
const (
	// NoteKeepAnswer has a primary keep an answer that leaves the event out, in case its reply is lost.
	NoteKeepAnswer NoteKind = iota
	// NoteVisit records that the check has come to the query's entity.
	NoteVisit
	// NoteRevisit flags the answer unless the node still knows of that visit.
	NoteRevisit
	// NoteRevisitAlone also flags it if another event has made the same visit.
	NoteRevisitAlone
	// NoteTakeTurn records that the check is the latest to have come to a list's owner.
	NoteTakeTurn
	// NoteEndTurn flags the answer if a check with other members has come since, or if the node has forgotten the turn.
	NoteEndTurn
	// NoteSpare says that only shadow values need the query, so the node answers it in its spare time or not at all. It needs RulesV8.
	NoteSpare

	// NoteOfShadow is added to the kind of a shadow hop's visit or turn, which then meets only others of its like. It needs RulesV8.
	NoteOfShadow NoteKind = 0x40
)

// Visit has a hash of a list's owner and one member in its low bits, and a hash of an event's ID in the others.
type Visit uint64

const visitPairMask = 1<<24 - 1

// Pair is the same for all events of one owner and member.
func (v Visit) Pair() uint32 { return uint32(v & visitPairMask) }

// note must be called after Join, and before the query gets its event.
func (q *Query) note(kind NoteKind, value uint64) {
	note := [noteBytes]byte{noteMark, byte(kind)}
	binary.LittleEndian.PutUint64(note[2:], value)
	q.Data = slices.Insert(q.Data, q.keyEnd, note[:]...)
}

// KeepExcludingAnswers gives NoteKeepAnswer to each query that excludes the event.
func (p *Plan) KeepExcludingAnswers(check uint64) {
	for i := range p.Queries {
		if q := &p.Queries[i]; q.ExcludesEvent {
			q.note(NoteKeepAnswer, check)
		}
	}
}

// QueryNotes is a run of notes.
type QueryNotes []byte

func (r *Reader) queryNotes() QueryNotes {
	rest, length := r.Rest(), 0
	for length+noteBytes <= len(rest) && rest[length] == noteMark {
		length += noteBytes
	}
	return r.Take(uint64(length))
}

// All yields the kind and the value of each note.
func (n QueryNotes) All() iter.Seq2[NoteKind, uint64] {
	return func(yield func(NoteKind, uint64) bool) {
		for rest := n; len(rest) > 0 && yield(NoteKind(rest[1]), binary.LittleEndian.Uint64(rest[2:])); {
			rest = rest[noteBytes:]
		}
	}
}

// Has reports whether there is a note of a kind.
func (n QueryNotes) Has(wanted NoteKind) bool {
	for kind := range n.All() {
		if kind == wanted {
			return true
		}
	}
	return false
}
