package codec

import (
	"iter"

	"github.com/latelydb/lately/internal/wire/bloom"
)

// maxMissingBytes bounds the updates that one Missing lists, which is about 1,500.
const maxMissingBytes = 48 << 10

// Missing is the updates of one shard whose events a sender has given up, after their checks had been answered. Its
// command makes the windows that hold those events incomplete, until the events are saved or a repair has covered them.
//
// Its size is bounded. Once the list is full, a filter takes the further updates' entities, and a period their times.
// The zero value is empty.
type Missing struct {
	listed []byte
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

// MaxMissingEvents is how many missing events a shard keeps track of one by one.
const MaxMissingEvents = 2048

// IsEmpty reports whether it has no update, listed or not.
func (m *Missing) IsEmpty() bool { return len(m.listed) == 0 && m.UnlistedIn.Empty() }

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
	m.Unlisted.Add(c.hasher.Sum64(key))
	m.UnlistedIn = m.UnlistedIn.Hull(Period{From: time, To: time + 1})
}

// Command returns the command of KindMarkMissing. Sending it again does no harm.
func (m *Missing) Command() []byte {
	command := AppendBytes([]byte{byte(KindMarkMissing)}, m.listed)
	return m.UnlistedIn.AppendTo(AppendBytes(command, m.Unlisted))
}

func (m *Missing) read(r *Reader) {
	m.listed = r.Bytes()
	m.Unlisted = r.Bytes()
	m.UnlistedIn = r.Period()
	list := NewReader(m.listed)
	for list.More() {
		list.missingUpdate()
	}
	if !list.Done() || len(m.listed) > 2*maxMissingBytes || !m.Unlisted.Valid() {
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
