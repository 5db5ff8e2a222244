package codec

import (
	"bytes"
	"iter"

	"github.com/latelydb/lately/internal/wire/bloom"
)

const (
	// maxMissingBytes bounds the updates that one Missing lists, which is about 1,500.
	maxMissingBytes   = 48 << 10
	maxSpansInCommand = 1 << 13
)

// Missing is the events that one shard lacks, and that their sender can't save. Its command makes the windows that should hold them
// incomplete, until a repair covers them. Saving a listed event ends its mark too.
//
// Its size is bounded. Once the list is full, further updates become spans. Once those are full, a filter takes the entities, and one
// period their times. The zero value is empty.
type Missing struct {
	listed []byte
	// Spans need RulesV6.
	Spans MissingSpans
	// Unlisted has the Hasher's Sum64 of each of those entities' keys.
	Unlisted   bloom.Filter
	UnlistedIn Period
}

// MissingUpdate is one that a Missing lists.
type MissingUpdate struct {
	Key  []byte
	ID   []byte // the first IDBytes of its body
	Time int64
}

// FirstUpdate describes the first update of a live command. It reports false for any other command.
func FirstUpdate(command []byte) (MissingUpdate, bool) {
	var batch Batch
	if KindOf(command) != KindLive || !batch.Open(command) {
		return MissingUpdate{}, false
	}
	key, body, time := batch.Next()
	return MissingUpdate{Key: key, ID: body[:min(len(body), IDBytes)], Time: time}, len(body) >= IDBytes
}

// MaxMissingEvents is how many missing events a shard keeps track of one by one.
const MaxMissingEvents = 2048

// IsEmpty reports whether it has no update, listed or not.
func (m *Missing) IsEmpty() bool { return len(m.listed)+len(m.Spans) == 0 && m.UnlistedIn.Empty() }

// IsFull reports whether the list takes no further update.
func (m *Missing) IsFull() bool { return len(m.listed) >= maxMissingBytes }

// List adds an update to a list that isn't full.
func (m *Missing) List(u MissingUpdate) {
	m.listed = AppendTime(append(AppendBytes(m.listed, u.Key), u.ID...), u.Time)
}

// AddMissing adds an update of the shard that m is for.
func (c *Codec) AddMissing(m *Missing, update Update) {
	key, body, time := SplitUpdate(update.Data)
	if !m.IsFull() {
		m.List(MissingUpdate{Key: key, ID: body[:IDBytes], Time: time})
		return
	}
	m.AddSpan(c.SpanOf(update))
}

// SpanOf returns the span of an update's entity and time.
func (c *Codec) SpanOf(update Update) MissingSpan {
	key, _, time := SplitUpdate(update.Data)
	return MissingSpan{c.EntityHash(key), AllObjects, Period{From: time, To: time + 1}}
}

// EntityHash returns the MissingSpan.Entity of an encoded key.
func (c *Codec) EntityHash(key []byte) uint64 { return c.hasher.Sum64(key) }

// AddSpan is for events that have no ID, whose IDs the shard holds, or that only some objects lack.
func (m *Missing) AddSpan(span MissingSpan) {
	if span.Entity == AllEntities && !span.Object.IsLater() {
		span.Object = AllObjects // entity types share the IDs of objects
	}
	if from, to := m.Spans.find(span.Entity, span.Object); from < to || len(m.Spans) < maxSpansInCommand {
		m.Spans.Add(span)
	} else {
		m.unlist(span)
	}
}

func (m *Missing) unlist(span MissingSpan) {
	if span.Entity == AllEntities {
		m.Unlisted = bytes.Repeat([]byte{0xff}, bloom.Bytes)
	}
	m.Unlisted.Add(span.Entity)
	m.UnlistedIn = m.UnlistedIn.Hull(span.Period)
}

// Command returns the command of KindMarkMissing. Sending it again does no harm.
func (m *Missing) Command() []byte {
	command := AppendBytes([]byte{byte(KindMarkMissing)}, m.listed)
	return m.Spans.AppendTo(m.UnlistedIn.AppendTo(AppendBytes(command, m.Unlisted)))
}

// hasMissingSpans reports whether a command of KindMarkMissing goes on after its filter's period.
func hasMissingSpans(command []byte) bool {
	r := NewReader(command[1:])
	_, _, _ = r.Bytes(), r.Bytes(), r.Period()
	return r.More()
}

func (m *Missing) read(r *Reader) {
	m.listed = r.Bytes()
	m.Unlisted = r.Bytes()
	m.UnlistedIn = r.Period()
	m.Spans = r.MissingSpans()
	list := NewReader(m.listed)
	for list.More() {
		list.missingUpdate()
	}
	if !list.Done() || len(m.listed) > 2*maxMissingBytes || len(m.Spans) > maxSpansInCommand*maxSpansPerObject || !m.Unlisted.Valid() {
		r.Fail()
	}
}

func (r *Reader) missingUpdate() MissingUpdate {
	return MissingUpdate{Key: r.Bytes(), ID: r.Take(IDBytes), Time: r.Time()}
}

// Listed yields the updates that are not in the filter.
func (m *Missing) Listed() iter.Seq[MissingUpdate] {
	return func(yield func(MissingUpdate) bool) {
		for r := NewReader(m.listed); r.More(); {
			if !yield(r.missingUpdate()) {
				return
			}
		}
	}
}
