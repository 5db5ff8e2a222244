package engine

import (
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// idMemory is the table of the IDs that a shard has saved lately, and knows when each may go.
type idMemory struct {
	idTable
	periods []idPeriod
	quiet   int64 // no later than the first period's last stamp; it saves a look at that
	// fieldsSince is the position from which fingerprints cover the present schema's fields.
	fieldsSince uint64
	// forgotten is the latest event time among expired IDs. It is recent only after a rewind, and then keeps a retry
	// that can no longer be recognised from counting twice.
	forgotten int64
}

// idPeriod describes the IDs saved during a short while.
type idPeriod struct {
	end          uint64 // the position after its last ID
	opened, last int64  // stamps
	newest       int64  // event time
}

// periodsPerLifetime bounds how much longer than needed an ID is remembered: five seconds in ten minutes.
const periodsPerLifetime = 128

// remember adds an update's ID, and reports whether it was new. line is its home in the index, or nil.
func (st *store) remember(u *update, line *idLine) bool {
	m := &st.ids
	if !m.add(&u.id, line) {
		return false
	}
	if n := len(m.periods); n > 0 {
		if p := &m.periods[n-1]; st.stamp-p.opened < int64(uint64(st.rememberIDs)/periodsPerLifetime) {
			p.end, p.last, p.newest = m.tail, st.stamp, max(p.newest, u.time)
			return true
		}
	}
	m.periods = append(m.periods, idPeriod{m.tail, st.stamp, st.stamp, u.time})
	return true
}

func (m *idMemory) expire(stamp, lifetime int64) {
	for len(m.periods) > 0 && stamp-m.quiet > lifetime {
		if m.quiet = m.periods[0].last; stamp-m.quiet <= lifetime {
			return
		}
		m.head, m.forgotten = m.periods[0].end, max(m.forgotten, m.periods[0].newest)
		m.periods = m.periods[1:]
	}
}

func (m *idMemory) rewind(stamp int64) {
	m.forgotten, m.quiet = min(m.forgotten, stamp), 0
	for i := range m.periods {
		p := &m.periods[i]
		p.opened, p.last, p.newest = min(p.opened, stamp), min(p.last, stamp), min(p.newest, stamp+maxEarliness)
	}
}

const (
	maxLateness  = int64(api.MaxLateness / time.Millisecond)
	maxEarliness = int64(api.MaxEarliness / time.Millisecond)
)
