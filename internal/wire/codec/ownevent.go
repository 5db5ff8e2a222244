package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// eventMark may follow a query's header, where it can't be the head of a question. The check's own event follows:
//
//	eventMark | use u8 | length varint | time | body
//
// The answer then starts with a Verdict. Only a cluster with RulesV2 takes such a query.
const eventMark = 0xfe

// EventUse says what a query makes of its check's event, and of the entity's other updates that aren't applied yet.
type EventUse byte

// The uses of an event.
const (
	NoEvent       EventUse = iota // the answer shows only what is applied
	CountEvent                    // it counts the event, and all the others
	LeaveOutEvent                 // it counts only the others
	UnsentEvent                   // it shows only what is applied, and is incomplete if that includes the event
)

// CountsPending reports whether the answer counts updates that aren't durable yet.
func (u EventUse) CountsPending() bool { return u == CountEvent || u == LeaveOutEvent }

// OwnEvent is what a check's event does to the entity of one query.
type OwnEvent struct {
	Use  EventUse
	Time int64
	Body []byte // empty if the event doesn't update the entity
}

// IsOnlyID reports whether the event comes without its values, from a check that doesn't save it.
func (e *OwnEvent) IsOnlyID() bool { return e.Use == UnsentEvent && len(e.Body) == IDBytes }

// IsSavedFirst reports whether the query comes from SaveFirst or MarkSavedFirst.
func (e *OwnEvent) IsSavedFirst() bool { return e.Use == UnsentEvent && !e.IsOnlyID() }

// ReadOwnEvent reads the event that may follow a query's header into e, which must be zero. It fills e in place,
// since a copy of a fresh struct stalls the processor.
func (r *Reader) ReadOwnEvent(e *OwnEvent) {
	if data, at := r.Cursor(); at >= len(data) || data[at] != eventMark {
		return
	}
	r.Byte()
	use, update := EventUse(r.Byte()), r.Bytes()
	if use == NoEvent || use > UnsentEvent || (len(update) > 0 && len(update) < TimeBytes+IDBytes) {
		r.Fail()
		return
	}
	e.Use = use
	if len(update) > 0 {
		e.Time, e.Body = LoadTime(update), update[TimeBytes:]
	}
}

// ParsedQuery is a query whose header and event have been read. An inspection has neither. Its slices are views of Data.
type ParsedQuery struct {
	Data    []byte
	Version uint32
	Key     []byte
	Event   OwnEvent
	Notes   QueryNotes
	// IsSpare says that the Notes have NoteSpare. NodeIsBusy is for the node to set, and leaves less time for the query's riders.
	IsSpare, NodeIsBusy bool
	// MayLackPending is not on the wire. The node sets it while its shard may have lost pending events, and has no mark for those yet.
	MayLackPending bool
	// Questions is at the rest of the query. It has failed if the query is malformed so far.
	Questions Reader
}

// ParseQuery returns a parsed query.
func ParseQuery(query []byte) *ParsedQuery {
	q := new(ParsedQuery)
	q.Parse(query)
	return q
}

// Parse fills q in place.
func (q *ParsedQuery) Parse(query []byte) {
	*q = ParsedQuery{Data: query, Questions: NewReader(query)}
	if len(query) == 0 || IsInspection(query) {
		q.Questions.Fail()
		return
	}
	q.Version, q.Key = q.Questions.QueryHeader()
	if !q.Questions.More() {
		q.Questions.Fail()
	}
	q.Questions.ReadOwnEvent(&q.Event)
	q.Notes = q.Questions.queryNotes()
	q.IsSpare = len(q.Notes) > 0 && q.Notes.Has(NoteSpare)
}

// AppendCommand appends the live command that saves the event inside the query. It appends nothing if the query
// has no update. Equal queries and salts give equal bytes, by which a shard recognises a resent command.
func (q *ParsedQuery) AppendCommand(dst []byte, salt uint64) []byte {
	if len(q.Event.Body) == 0 {
		return dst
	}
	header := BatchHeader{Kind: KindLive, Version: q.Version, Count: 1, Salt: salt, baseTime: q.Event.Time, keyBytes: len(q.Key)}
	dst = binary.AppendUvarint(header.appendTo(dst), uint64(len(q.Event.Body))<<1)
	dst = append(append(dst, q.Key...), 0) // the update's time is the batch's
	return append(dst, q.Event.Body...)
}

// EventOnly returns the start of the query's Data: a query that brings the same event, and has no questions.
func (q *Query) EventOnly() []byte {
	parsed := ParseQuery(q.Data)
	return q.Data[:len(q.Data)-len(parsed.Notes)-len(parsed.Questions.Rest())]
}

// Verdict is what a copy expects to become of a check's event at one entity.
type Verdict byte

// The flags that may be added to a verdict's Outcome.
const (
	// VerdictTaken marks an event that the primary has admitted, or that the shard holds already.
	VerdictTaken Verdict = 0x80
	// VerdictTentative marks a conflict with an event that is only pending. If that one is lost, this one may be saved.
	// It also marks an event that is too early and was admitted all the same, and one that is too late while an earlier try may be in the log.
	VerdictTentative Verdict = 0x40
)

// Outcome is Saved for an event that is new, and also if the event doesn't update the entity.
func (v Verdict) Outcome() Outcome { return Outcome(v &^ (VerdictTaken | VerdictTentative)) }

// MayCount reports whether an event that the verdict rejects may count all the same.
func (v Verdict) MayCount() bool { return v&VerdictTentative != 0 || v.Outcome().MayCount() }

// Taken reports whether v has VerdictTaken.
func (v Verdict) Taken() bool { return v&VerdictTaken != 0 }

// Key returns the encoded key of the query's entity.
func (q *Query) Key() []byte { return q.Data[q.keyAt:q.keyEnd] }

// SaveAfter makes the plan's queries count an event that isn't saved yet, given its updates. Each entity that it
// updates gets one query that brings it, if need be without questions, so that each gives its Verdict.
func (c *Codec) SaveAfter(p *Plan, updates []Update) {
	p.Join()
	for i := range updates {
		key, _, _ := SplitUpdate(updates[i].Data)
		if p.QueryAbout(key) == nil {
			p.key = append(p.key[:0], key...)
			c.queryFor(p, false)
		}
	}
	for i := range p.Queries {
		use := CountEvent
		if p.Queries[i].ExcludesEvent {
			use = LeaveOutEvent
		}
		p.Queries[i].bring(p, use, updates)
	}
}

// QueryAbout returns a query about the entity that has this encoded key, or nil.
func (p *Plan) QueryAbout(key []byte) *Query {
	for i := range p.Queries {
		if q := &p.Queries[i]; bytes.Equal(q.Key(), key) {
			return q
		}
	}
	return nil
}

// SaveFirst puts the event into the queries that exclude it. A node that gets such a query together with the event's command
// answers it from all that is ahead of the event in the log.
func (c *Codec) SaveFirst(p *Plan, updates []Update) {
	for i := range p.Queries {
		if p.Queries[i].ExcludesEvent {
			p.Queries[i].bring(p, UnsentEvent, updates)
		}
	}
}

// MarkSavedFirst lets a node tell that a query belongs to a check which has saved its event first.
func (p *Plan) MarkSavedFirst(q *Query) {
	if q.Use == NoEvent {
		q.bring(p, UnsentEvent, nil)
	}
}

// SaveNo readies the queries that exclude an event which the check doesn't save. They bring only its ID and its time,
// which may be 0, since the event need not have all the fields that it was saved with.
func (e *Encoder) SaveNo(p *Plan, eventID string, time int64) {
	clear(e.row)
	id := e.identify(eventID)
	for i := range p.Queries {
		if q := &p.Queries[i]; q.ExcludesEvent {
			e.scratch = AppendProbe(e.scratch[:0], time, q.Key(), id)
			q.bring(p, UnsentEvent, []Update{{Data: e.scratch}})
		}
	}
}

func (q *Query) bring(p *Plan, use EventUse, updates []Update) {
	var space [128]byte
	update := space[:0]
	q.Use, q.Update = use, -1
	for i := range updates {
		if key, body, time := SplitUpdate(updates[i].Data); bytes.Equal(key, q.Key()) {
			q.Update, update = i, append(AppendTime(update, time), body...)
		}
	}
	p.scratch = AppendBytes(append(p.scratch[:0], eventMark, byte(use)), update)
	q.Data = slices.Insert(q.Data, q.keyEnd, p.scratch...)
}
