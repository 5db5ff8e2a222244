package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A repair makes a period of a shard agree with a list of its true events. It removes what the entities hold of the
// period, and adds the true events. Every step is small, and the tool drives them all, so that no copy's own order of
// records can matter. From the first step to the last, a loss flags the answers and keeps other history out.
//
// What the removed events had displaced is gone: a member's earlier sighting, the items that they pushed out of a
// sequence, the rest of a bucket that the period cuts through. Where that may matter, the entity gets a doubt.

// repairState is the last run that began.
type repairState struct {
	active        bool // every update looks at this, so it comes first
	run, nextStep uint64
	revision      uint64 // when it began
	period        codec.Period
	entity        uint64 // as in a loss
	left          codec.Inexact
}

func (st *store) applyRepair(step *codec.RepairStep) codec.Outcome {
	switch {
	case st.rules < codec.RulesV2:
		return codec.Invalid
	case step.Version != st.schema.Version:
		return codec.WrongSchema
	case step.Action == codec.RepairBegin:
		return st.beginRepair(step)
	case st.itemsIn(step.Parts) > codec.MaxRemovedItems:
		return codec.Invalid
	}
	outcome := st.takeStep(step.Run, step.Number)
	if outcome != codec.Saved {
		return outcome
	}
	st.noteRevision()
	if step.Action == codec.RepairEnd {
		st.endRepair()
	}
	for i := range step.Parts {
		st.removePart(&step.Parts[i])
	}
	return codec.Saved
}

func (st *store) itemsIn(parts []codec.Part) (items int) {
	for _, part := range parts {
		if o := st.entityOf(part.Key).object(part.Object); o != nil {
			items += o.Limit
		}
	}
	return items
}

// takeStep returns Saved if a step is the one that is due.
func (st *store) takeStep(run, number uint64) codec.Outcome {
	r := &st.repair
	switch {
	case run == r.run && number < r.nextStep:
		return codec.Duplicate
	case run != r.run || number > r.nextStep || !r.active:
		return codec.Overtaken
	}
	r.nextStep++
	return codec.Saved
}

func (st *store) beginRepair(step *codec.RepairStep) codec.Outcome {
	p, e := step.Period, st.entityOf(step.Key)
	foreignKey := len(step.Key) > 0 && (e == nil || !st.owns(step.Key))
	switch {
	case step.Run == st.repair.run:
		return codec.Duplicate
	case step.Revision != st.revision:
		return codec.Overtaken
	case p.Empty() || foreignKey:
		return codec.Invalid
	case p.To > st.settled(st.stamp):
		return codec.TooEarly
	}
	st.revision++
	if st.repairedIDs <= st.ids.Head {
		st.repaired = codec.Period{}
	}
	st.repaired, st.repairedIDs = st.repaired.Hull(p), st.ids.Tail
	st.repair = repairState{run: step.Run, nextStep: 1, revision: st.revision, active: true, period: p, entity: st.lossKey(step.Key)}
	st.addLoss(loss{codec.Loss{Gap: codec.GapRepairing, Period: p}, st.repair.entity})
	if e != nil {
		st.ledgers[e.ordinal].beginRepair(p, false)
		st.dropDoubts(e, step.Key, p)
		return codec.Saved
	}
	for i := range st.ledgers {
		st.ledgers[i].beginRepair(p, true)
	}
	for i := range st.histories {
		if h := &st.histories[i]; p.Covers(h.orphans) {
			h.orphans = codec.Period{}
		}
	}
	return codec.Saved
}

func (st *store) endRepair() {
	r := &st.repair
	st.recoverLosses(r.period, r.entity)
	if r.entity == 0 {
		st.repairs = append(st.repairs, repairRecord{r.period, r.revision})
		st.repairs = slices.Delete(st.repairs, 0, max(len(st.repairs)-maxRepairRecords, 0))
		for _, o := range st.objects {
			if st.history(o).completeFrom <= r.period.To {
				st.completeSince(o, r.period.From)
			}
		}
	}
	r.active = false
	st.revision++
}

// inRepair reports whether the repair under way is for an entity.
func (st *store) inRepair(key []byte) bool {
	return st.repair.entity == 0 || st.repair.entity == st.lossKey(key)
}

// saveRepaired adds one of the true events.
func (st *store) saveRepaired(u *update, erased bool) codec.Outcome {
	if !st.repair.period.Contains(u.time) || !st.inRepair(u.key) {
		return codec.Invalid
	}
	st.addToLedger(u, uint32(st.repair.run)|1, false)
	if st.repair.entity != 0 {
		st.ledgers[u.entity].find(u.time).Unverifiable = true // other entities may hold other events of this time
	}
	if erased {
		return codec.Erased
	}
	u.inputs = slices.DeleteFunc(u.inputs, func(in input) bool {
		o := in.object
		return o.content == tree.HoldsBuckets && u.time >= o.horizon(st.stamp) && !st.replacesBucket(u.key, o, u.time)
	})
	st.backdate(u, false)
	st.write(u, st.findAgain(u), rewriteInFill)
	return codec.Saved
}

// replacesBucket reports whether the true events are all that belongs in the bucket of a time. If not, the bucket stays
// as it is, in doubt.
func (st *store) replacesBucket(key []byte, o *object, time int64) bool {
	bucket := codec.Period{From: o.floor(time), To: o.floor(time) + o.Bucket}
	if st.ledgerOf(o).alone.Covers(bucket) {
		return true
	}
	st.doubt(key, o, bucket)
	st.repair.left.CutBuckets++
	return false
}

func (st *store) ledgerOf(o *object) *ledger { return &st.ledgers[st.entity(o.entity).ordinal] }

// doubtDisplaced is for an object that no longer knows what it was given in a period outside the repair's.
func (st *store) doubtDisplaced(key []byte, o *object, p codec.Period) {
	if !o.FirstSeen { // which outlasts the horizon
		p.From = max(p.From, o.horizon(st.stamp))
	}
	if st.ledgerOf(o).overlaps(p) {
		st.doubt(key, o, p)
		st.repair.left.Displaced++
	}
}

// removePart goes by what the part holds now, since live writes may have changed it since it was listed.
func (st *store) removePart(part *codec.Part) {
	o := st.entityOf(part.Key).object(part.Object)
	switch {
	case o == nil || !st.owns(part.Key) || !st.inRepair(part.Key):
	case o.content == tree.HoldsBuckets:
		st.repairBucket(part.Key, o, part.Row)
	case o.content == tree.HoldsItems:
		st.repairSequence(part.Key, o)
	case o.FirstSeen:
		st.repairSightings(part, o)
	default:
		st.repairMember(part, o)
	}
}

func (st *store) repairBucket(key []byte, o *object, bucket uint64) {
	p := st.repair.period
	if bucket < uint64(max(p.From, o.horizon(st.stamp))/o.Bucket) || bucket > uint64((p.To-1)/o.Bucket) {
		return
	}
	if st.replacesBucket(key, o, int64(bucket)*o.Bucket) {
		st.removeRow(key, o, bucket)
	}
}

// trueSighting returns the time of a member's last true sighting in the period, if it has one that counts.
func (st *store) trueSighting(part *codec.Part) (time int64, found bool) {
	time = part.Seen - 1
	return time, st.repair.period.Contains(time) && !st.erased(part.Key, time)
}

// repairMember is for a set that knows only the bucket in which a member was last seen.
func (st *store) repairMember(part *codec.Part, o *object) {
	held, found := st.sightingOf(part.Key, o, part.Row)
	if !found || !st.repair.period.Overlaps(codec.Period{From: held.last, To: held.last + o.Bucket}) {
		return
	}
	seen, isTrue := st.trueSighting(part)
	if (isTrue && seen >= held.last) || !st.replacesBucket(part.Key, o, held.last) {
		return
	}
	st.removeRow(part.Key, o, part.Row)
	if isTrue && seen >= o.horizon(st.stamp) {
		st.writeInput(part.Key, &input{object: o, value: int64(part.Row)}, seen)
	} else {
		st.doubtDisplaced(part.Key, o, codec.Period{To: st.repair.period.From})
	}
}

// repairSightings is for a set that knows exactly when a member was first and last seen. It keeps those of the two that
// lie outside the period, and the true events then supply the rest.
func (st *store) repairSightings(part *codec.Part, o *object) {
	p := st.repair.period
	held, found := st.sightingOf(part.Key, o, part.Row)
	if !found || (!p.Contains(held.first) && !p.Contains(held.last)) {
		return
	}
	var times []int64 // from new to old
	seen, isTrue := st.trueSighting(part)
	switch {
	case held.last >= p.To && isTrue:
		times = append(times, held.last, seen)
	case held.last >= p.To:
		times = append(times, held.last)
		st.doubtDisplaced(part.Key, o, codec.Period{From: p.To, To: held.last})
	case isTrue:
		times = append(times, seen)
	case held.first < p.From:
		st.doubtDisplaced(part.Key, o, codec.Period{From: held.first + 1, To: p.From})
	}
	if held.first < p.From {
		times = append(times, held.first)
	}
	st.removeRow(part.Key, o, part.Row)
	if len(times) == 0 || times[0] < o.horizon(st.stamp) {
		return
	}
	for _, time := range times {
		st.writeInput(part.Key, &input{object: o, value: int64(part.Row)}, time)
	}
}

// repairSequence builds a sequence anew, without the period's items.
func (st *store) repairSequence(key []byte, o *object) {
	p, v := st.repair.period, st.viewOf(key, o)
	items := st.keptItems(&v)
	if !slices.ContainsFunc(items, func(it run.Item) bool { return p.Contains(it.Time) }) {
		return
	}
	if o.isList() { // a removed item may have displaced its member's earlier one
		st.doubtDisplaced(key, o, codec.Period{To: p.From})
	} else if st.cutOff(o, len(items), o.horizon(st.stamp)) {
		st.doubtDisplaced(key, o, codec.Period{To: min(items[0].Time+1, p.From)})
	}
	st.replaceItems(key, o, slices.DeleteFunc(items, func(it run.Item) bool { return p.Contains(it.Time) }))
}
