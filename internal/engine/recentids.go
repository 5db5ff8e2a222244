package engine

import (
	"sort"
	"time"

	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// recentIDs is the table of the IDs that a shard has saved lately, and knows when each may go.
type recentIDs struct {
	periods     []idPeriod
	oldestStamp int64 // no later than the first period's last stamp; it saves a look at that
	// fieldsSince is the position from which fingerprints cover the present schema's fields.
	fieldsSince uint64
	// forgotten is the latest event time among expired IDs. It is recent only after a rewind, and then keeps a retry
	// that can no longer be recognised from counting twice.
	forgotten   int64
	dedup.Table // after what every update needs, since it needs only its start

	earlierFields []fieldsPeriod // of the IDs before fieldsSince
}

// idPeriod describes the IDs saved during a short while.
type idPeriod struct {
	end          uint64 // the position after its last ID
	opened, last int64  // stamps
	newest       int64  // event time
}

// periodsPerLifetime bounds how much longer than needed an ID is remembered: five seconds in ten minutes.
const periodsPerLifetime = 128

// remember adds and dates an update's ID, and reports whether it was new. line is its home in the index, or nil.
func (st *onceState) remember(u *update, line *dedup.Line) bool {
	if !st.addID(u, line) {
		return false
	}
	st.ids.stampNewest(st.stamp, u.time, st.rememberIDs, st.streaming)
	return true
}

// addID is remember, but the caller must call stampNewest afterwards.
func (st *onceState) addID(u *update, line *dedup.Line) bool {
	if st.backlogged {
		if _, found := st.streams.backlog.Find(u.id); found {
			return false
		}
	}
	if line == nil {
		return st.ids.Add(&u.id)
	}
	return st.ids.AddAt(&u.id, u.idHash, line)
}

// stampNewest records the stamp at which the last ID was added, from which its expiry counts. If IDs may be held past
// their lifetime, periods lengthen with the oldest one's age, which bounds their number.
func (m *recentIDs) stampNewest(now, eventTime, lifetime int64, mayBeHeld bool) {
	if n := len(m.periods); n > 0 {
		if mayBeHeld {
			lifetime = max(lifetime, now-m.periods[0].last)
		}
		if p := &m.periods[n-1]; now-p.opened < int64(uint64(lifetime)/periodsPerLifetime) {
			p.end = m.Tail
			p.last = now
			p.newest = max(p.newest, eventTime)
			return
		}
	}
	m.periods, m.oldestStamp = append(m.periods, idPeriod{m.Tail, now, now, eventTime}), min(m.oldestStamp, now)
}

// last returns the date of the newest ID, or 0.
func (m *recentIDs) last() int64 {
	if len(m.periods) == 0 {
		return 0
	}
	return m.periods[len(m.periods)-1].last
}

// hasOverdue reports whether the oldest ID is past its lifetime.
func (m *recentIDs) hasOverdue(stamp, lifetime int64) bool {
	if len(m.periods) == 0 || stamp-m.oldestStamp <= lifetime {
		return false
	}
	m.oldestStamp = m.periods[0].last
	return stamp-m.oldestStamp > lifetime
}

// expire stops at the first ID of an event from heldFrom on, unless that is 0.
func (m *recentIDs) expire(stamp, lifetime, heldFrom int64) {
	for m.hasOverdue(stamp, lifetime) && (heldFrom == 0 || m.periods[0].newest < heldFrom) {
		m.forgetOldest()
	}
}

// limitOverdue forgets the oldest IDs, until no more than limit are past their lifetime.
func (m *recentIDs) limitOverdue(stamp, lifetime int64, limit uint64) {
	if m.Len() <= limit {
		return
	}
	overdue := sort.Search(len(m.periods), func(i int) bool { return stamp-m.periods[i].last <= lifetime })
	for ; overdue > 0 && m.periods[overdue-1].end-m.Head > limit; overdue-- {
		m.forgetOldest()
	}
}

func (m *recentIDs) forgetOldest() {
	m.Head, m.forgotten = m.periods[0].end, max(m.forgotten, m.periods[0].newest)
	m.periods = m.periods[1:]
}

// appendTo appends all but the IDs themselves.
func (m *recentIDs) appendTo(dst []byte) []byte {
	dst = varint.Append(dst, m.Head, m.fieldsSince, uint64(m.forgotten), uint64(len(m.periods)))
	for _, p := range m.periods {
		dst = varint.Append(dst, p.end, uint64(p.opened), uint64(p.last), uint64(p.newest))
	}
	return dst
}

func (st *onceState) readRecentIDs(r *codec.Reader) recentIDs {
	m := recentIDs{Table: dedup.NewTable(st.idHeap, readPosition(r)), fieldsSince: readPosition(r), forgotten: readTime(r)}
	m.periods = make([]idPeriod, r.Int(len(r.Rest())))
	for i := range m.periods {
		m.periods[i] = idPeriod{readPosition(r), readTime(r), readTime(r), readTime(r)}
	}
	return m
}

func (m *recentIDs) rewind(stamp int64) {
	m.forgotten, m.oldestStamp = min(m.forgotten, stamp), 0
	for i := range m.periods {
		p := &m.periods[i]
		p.opened = min(p.opened, stamp)
		p.last = min(p.last, stamp)
		p.newest = min(p.newest, stamp+maxEarliness)
	}
}

const (
	maxLateness  = int64(api.MaxLateness / time.Millisecond)
	maxEarliness = int64(api.MaxEarliness / time.Millisecond)
)
