package engine

import (
	"bytes"
	"sync"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Overlay is the live updates of one entity that a shard may not have applied yet, in the order in which they came.
// A read counts them as if it had, and changes nothing. The shard's memory of IDs tells which of them it holds
// already, so it doesn't matter how a read and the applier interleave.
//
// A short list is judged from scratch for each read ([plainCount]). But a read must not cost ever more as the list grows,
// or a backlog would use up the time that is needed to work it off. So a long list has a [tally]: a read judges only the
// updates that are new, and files their inputs in timelines, which have running totals. An update leaves those when it is
// removed, or when the applier reports its ID through a [watch]. The whole list is reviewed only after one of the rare
// things that [tally.holds] looks for.
//
// It serves one caller at a time. The zero value is ready to use.
type Overlay struct {
	first, last *Pending
	// unjudged is the first update that the tally has not seen, or nil.
	unjudged *Pending
	count    int
	added    int64
	tally    *tally // nil while the list is short or nobody asks
	// One of these is set during a read.
	plain    *plainCount
	tallying bool
	// alwaysPlain is for the test that compares the two ways.
	alwaysPlain bool
}

// Pending is an update in an overlay. Its exported fields must stay as they are until it is removed.
type Pending struct {
	Body    []byte
	Time    int64
	Version uint32 // of the schema that it was encoded for
	// Holder is for the caller, which gets the update back from Find.
	Holder any

	// inputs is how many it has while it counts, and held how many more a fill has.
	inputs, held uint16
	order        int64
	prev, next   *Pending
	twins
	marks *mark // its inputs, while it counts
}

const (
	// MaxPending is how many updates a read counts. It bounds a tally's memory, and the time for which judging a whole list
	// holds the shard's lock. It is 200 ms of an entity with 20,000 events a second.
	MaxPending = 4096
	// longOverlay is the length at which a read from scratch costs as much as a check's share of a tally. An overlay keeps
	// its tally down to half of that, so that it isn't built over and over.
	longOverlay = 128
)

// Len returns the number of updates.
func (o *Overlay) Len() int { return o.count }

// Long reports whether the overlay keeps what a read has worked out.
func (o *Overlay) Long() bool { return o.tally != nil || o.count >= longOverlay }

// Newest returns the last update, or nil.
func (o *Overlay) Newest() *Pending { return o.last }

// Add appends an update. Beyond MaxPending, reads count their own event beside the first ones, and say that they are
// incomplete.
func (o *Overlay) Add(p *Pending) {
	o.count++
	o.added++
	p.order, p.prev, p.next, p.id = o.added, o.last, nil, identityOf(p.Body)
	if o.last == nil {
		o.first = p
	} else {
		o.last.next = p
	}
	o.last = p
	if o.unjudged == nil {
		o.unjudged = p
	}
	if o.tally != nil {
		o.tally.byID.add(p)
	}
}

// Remove takes out an update, whether or not the shard has applied it.
func (o *Overlay) Remove(p *Pending) {
	if t := o.tally; t != nil {
		if o.isJudged(p) {
			t.judged--
		}
		t.unlink(p)
	}
	if o.unjudged == p {
		o.unjudged = p.next
	}
	if p.prev == nil {
		o.first = p.next
	} else {
		p.prev.next = p.next
	}
	if p.next == nil {
		o.last = p.prev
	} else {
		p.next.prev = p.prev
	}
	o.count--
	if o.count < longOverlay/2 {
		o.dropTally()
	}
}

// Find returns the newest update that equals one with these fields, or nil.
func (o *Overlay) Find(version uint32, time int64, body []byte) *Pending {
	wanted := Pending{Body: body, Time: time, Version: version}
	if !o.Long() {
		p := o.last
		for p != nil && !p.equals(&wanted) {
			p = p.prev
		}
		return p
	}
	p := o.needTally().byID.newest(identityOf(body))
	for p != nil && !p.equals(&wanted) {
		p = p.older
	}
	return p
}

func (p *Pending) equals(other *Pending) bool {
	return p.Time == other.Time && p.Version == other.Version && bytes.Equal(p.Body, other.Body)
}

func (o *Overlay) isJudged(p *Pending) bool { return o.unjudged == nil || p.order < o.unjudged.order }

var tallies = sync.Pool{New: func() any {
	return &tally{members: map[memberKey]*pendingMember{}}
}}

func (o *Overlay) needTally() *tally {
	if o.tally == nil {
		o.tally = tallies.Get().(*tally)
		for p := o.first; p != nil; p = p.next {
			o.tally.byID.add(p)
		}
	}
	return o.tally
}

func (o *Overlay) dropTally() {
	t := o.tally
	if t == nil {
		return
	}
	for p := o.first; p != nil; p = p.next {
		t.unlink(p)
	}
	t.restart(nil, nil, nil)
	t.byID.shrink()
	o.tally, o.unjudged = nil, o.first
	tallies.Put(t)
}

// unjudgeFrom takes an update, and all later ones, out of the tally until the next read.
func (o *Overlay) unjudgeFrom(first *Pending) {
	if first == nil || !o.isJudged(first) {
		return
	}
	for p := first; p != o.unjudged; p = p.next {
		o.tally.uncount(p)
		o.tally.judged--
	}
	o.unjudged = first
}

// cover points a view at the updates that it counts, and returns what will become of its own event. uncover must follow.
func (o *Overlay) cover(s *Shard, v *view, e *entity, own codec.OwnEvent) codec.Verdict {
	if !o.Long() || o.alwaysPlain {
		o.plain = plainCounts.Get().(*plainCount)
		return o.plain.cover(o, s.store, v, e, own)
	}
	st, t := s.store, o.needTally()
	o.tallying = true
	if t.shard != s || t.entity != e {
		o.unjudgeFrom(o.first)
		t.restart(s, e, v.key)
		t.review(o, v)
	} else if !t.holds(v.now) {
		t.review(o, v)
	}
	t.takeWrites()
	for _, id := range t.unsettled {
		t.settle(o, id)
	}
	t.unsettled = t.unsettled[:0]
	counted := min(o.count, MaxPending)
	o.unjudged, t.judged = t.judgeRun(o.unjudged, counted-t.judged), counted
	v.tally, v.lacksPending = t, o.unjudged != nil
	verdict := codec.Verdict(codec.Saved)
	if len(own.Body) > 0 {
		verdict = o.coverOwn(st, own)
	}
	t.settleMembers(v)
	return verdict
}

func (o *Overlay) coverOwn(st *store, own codec.OwnEvent) codec.Verdict {
	t := o.tally
	p := o.Find(st.schema.Version, own.Time, own.Body)
	if p == nil || !o.isJudged(p) {
		p = &t.guest
		*p = Pending{Body: own.Body, Time: own.Time, Version: st.schema.Version}
		o.Add(p)
		if own.Use == codec.CountEvent {
			t.judge(p)
		}
	}
	verdict := t.verdict(p)
	if own.Use != codec.CountEvent {
		o.unjudgeFrom(t.byID.newestTwin(p).counted)
	}
	return verdict
}

// uncover ends a read, while that still holds the shard's lock. o may be nil, and need not have covered the read.
func (o *Overlay) uncover() {
	switch {
	case o == nil:
	case o.plain != nil:
		plainCounts.Put(o.plain)
		o.plain = nil
	case o.tallying:
		o.tallying = false
		o.tally.shard.watch(o.tally)
		if o.last == &o.tally.guest {
			o.Remove(o.last)
		}
	}
}
