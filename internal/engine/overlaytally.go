package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// tally is what an overlay's first updates would add to one entity of one shard. Only its methods that are called
// during a read look at the shard.
type tally struct {
	byID   twinTable
	judged int
	// unsettled are the IDs that the shard may have saved, or that have lost the update that counted.
	unsettled []identity
	objects   []pendingObject // as the entity's
	members   map[memberKey]*pendingMember
	changed   []memberKey
	// guest is a check's event that is not among the judged, and so counts for one read only.
	guest Pending

	shard  *Shard
	entity *entity
	key    []byte
	bound  uint64 // the key's boundHash
	epoch  tallyEpoch
	// Updates are judged at now. They would fare the same at any time from steadyFrom up to steadyUntil, and under any stamp
	// before expiresAt.
	now, steadyFrom, steadyUntil, expiresAt int64

	watch  watch
	parsed [schema.MaxObjects + 1]input // scratch space
}

// tallyEpoch changes with anything in a shard that may bear on a tally, and that no watch reports.
type tallyEpoch struct {
	upheavals                 uint32
	oldestID, oldestBacklogID uint64
}

func epochOf(s *Shard) tallyEpoch {
	epoch := tallyEpoch{upheavals: s.upheavals, oldestID: s.store.ids.head}
	if s.store.backlogged {
		epoch.oldestBacklogID = s.store.streams.backlog.head + 1
	}
	return epoch
}

// stampDoubt is how far an entry's stamp may be from the "now" of a read that counts its updates. Near the limits of
// lateness an update gets the benefit of the doubt, so a read never calls an event rejected that is then saved.
const stampDoubt = 1000

// verdictsLastMs is how long a tally is used on after time has changed some verdict. A read under a clock that has
// jumped finds all updates late or early. That read is refused, and what it found must not outlast the jump.
const verdictsLastMs = stampDoubt / 10

// holds reports whether all that was judged still stands, and moves the tally to a read's time if it can.
func (t *tally) holds(now int64) bool {
	if t.epoch != epochOf(t.shard) || t.watch.lost || t.revivesMember(now) {
		return false
	}
	if t.steadyFrom <= now && now < t.steadyUntil && t.shard.store.stamp < t.expiresAt {
		t.now = now
	}
	return max(now-t.now, t.now-now) <= verdictsLastMs
}

// restart makes the tally one for an entity, or for none. No update may count.
func (t *tally) restart(s *Shard, e *entity, key []byte) {
	if t.shard != nil {
		t.shard.unwatch(t)
	}
	t.shard, t.entity, t.key, t.judged = s, e, append(t.key[:0], key...), 0
	t.unsettled, t.changed, t.objects, t.guest.Body = t.unsettled[:0], t.changed[:0], t.objects[:0], nil
	if s != nil {
		t.bound = s.store.boundHash(key)
	}
	if e != nil {
		t.objects = slices.Grow(t.objects, len(e.objects))[:len(e.objects)]
		clear(t.objects)
	}
}

// review looks at every judged update and member again. It moves only those that fare otherwise now.
func (t *tally) review(o *Overlay, v *view) {
	t.shard.unwatch(t)
	t.epoch, t.now = epochOf(t.shard), v.now
	t.steadyFrom, t.steadyUntil, t.expiresAt = math.MinInt64, math.MaxInt64, math.MaxInt64
	t.judgeRun(o.first, t.judged)
	t.reviewMembers(v)
}

// judgeRun judges so many updates from p on, and returns the next.
func (t *tally) judgeRun(p *Pending, n int) *Pending {
	for i := range n {
		if i%groupSize == 0 {
			t.shard.store.prefetchPending(t.bound, p, min(n-i, groupSize))
		}
		t.judge(p)
		p = p.next
	}
	return p
}

// changesAt notes a time at which some update's verdict does.
func (t *tally) changesAt(time int64) {
	if time <= t.now {
		t.steadyFrom = max(t.steadyFrom, time)
	} else {
		t.steadyUntil = min(t.steadyUntil, time)
	}
}

func (t *tally) unlink(p *Pending) {
	if t.uncount(p) && (p.older != nil || p.newer != nil) {
		t.unsettled = append(t.unsettled, p.id)
	}
	t.byID.remove(p)
}

// uncount undoes judge, and reports whether the update counted.
func (t *tally) uncount(p *Pending) bool {
	newest := t.byID.newestTwin(p)
	if newest.counted != p {
		return false
	}
	newest.counted = nil
	t.unmark(p)
	return true
}

// settle finds which of the judged updates with an ID counts now.
func (t *tally) settle(o *Overlay, id identity) {
	newest := t.byID.newest(id)
	if newest == nil {
		return
	}
	if newest.counted != nil {
		t.judge(newest.counted)
		return
	}
	var u update
	if outcome := t.foresee(newest, &u); outcome == codec.Duplicate || outcome == codec.IDConflict {
		return
	}
	p := newest
	for p.older != nil {
		p = p.older
	}
	for ; p != nil && o.isJudged(p); p = p.newer {
		t.judge(p)
	}
}

func (t *tally) foresee(p *Pending, u *update) codec.Outcome {
	t.changesAt(p.Time - maxEarliness - stampDoubt)
	t.changesAt(p.Time + maxLateness + stampDoubt + 1)
	u.key, u.inputs = t.key, t.parsed[:]
	return t.shard.store.foresee(t.entity, t.bound, t.now, p, u)
}

// judge makes an update count if the shard would save it, and no older twin counts.
func (t *tally) judge(p *Pending) {
	group := t.byID.newestTwin(p)
	if group.counted != nil && group.counted.order < p.order {
		return
	}
	var u update
	if t.foresee(p, &u) != codec.Saved {
		t.uncount(p)
		return
	}
	held := t.dropUncounted(&u)
	if group.counted == p && len(u.inputs) == int(p.inputs) && held == int(p.held) {
		return
	}
	if group.counted != nil {
		t.unmark(group.counted)
	}
	group.counted, p.inputs, p.held = p, uint16(len(u.inputs)), uint16(held)
	for i := range u.inputs {
		t.mark(p, &u.inputs[i])
	}
}

func (t *tally) dropUncounted(u *update) (held int) {
	held = t.shard.store.dropUncounted(u)
	if held > 0 {
		t.changesAt(t.now + 1) // the fill may end at any time
	}
	for _, in := range u.inputs {
		if o := in.object; o.content == holdsMembers { // other inputs just leave every window
			t.expiresAt = min(t.expiresAt, o.floor(u.time)+o.bucket+o.keep)
		}
	}
	return held
}

func (t *tally) verdict(p *Pending) codec.Verdict {
	var (
		u       update
		earlier []byte
	)
	if first := t.byID.newestTwin(p).counted; first != nil && first.order < p.order {
		earlier = first.Body
	}
	return t.shard.store.verdict(&u, t.foresee(p, &u), p.Body, earlier)
}

// pendingObject is what the counted updates bring one object.
type pendingObject struct {
	// inputs has all those of a counter or a sequence. Of a set or a list, it has each member once, when it was last seen.
	inputs timeline
	pendingSet
}

func (t *tally) of(o *object) *pendingObject { return &t.objects[t.entity.objectNumbers[o.ID]-1] }

func (t *tally) mark(p *Pending, in *input) {
	o, m := in.object, marks.Get().(*mark)
	*m = mark{time: p.Time, order: p.order, fold: o.fold, value: in.value, cells: in.cells, next: p.marks}
	p.marks = m
	if o.content == holdsMembers || o.isList() {
		t.sight(m, o)
	} else {
		t.of(o).inputs.add(m, t.bound)
	}
}

func (t *tally) unmark(p *Pending) {
	for p.marks != nil {
		m := p.marks
		m.remove()
		if m.member != nil {
			t.memberChanged(m.member)
		}
		p.marks, *m = m.next, mark{}
		marks.Put(m)
	}
}
