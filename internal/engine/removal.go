package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// removal removes a period's events from buckets, members and sequences. A preview makes the same decisions and changes
// nothing, so that the repair tool can tell the operator beforehand what will be lost or stay inexact.
type removal struct {
	*store
	*recordState // the store's, or in a preview a workspace's
	period       codec.Period
	inexact      *codec.Inexact
	// preview is nil in a real repair. Otherwise it has, by entity type, what beginRepair would make each ledger's alone.
	preview  []codec.Period
	evidence codec.RunEvidence // of the part that is being removed
}

// removal returns that of the repair under way.
func (st *store) removal() removal {
	return removal{store: st, recordState: &st.recordState, period: st.repair.period, inexact: &st.repair.left}
}

// previewRemoval answers InspectRemoval.
func (st *store) previewRemoval(q *codec.Inspection, pages *Pages, now int64) (_ *codec.RemovalPreview, err error) {
	in := codec.NewReader(q.Batch)
	parts := in.Parts(codec.MaxRemovedParts)
	if !in.Done() || q.Period.Empty() || st.itemsIn(parts) > codec.MaxRemovedItems {
		return nil, ErrInvalid
	}
	answer := new(codec.RemovalPreview)
	if st.splitting() {
		answer.Split = codec.Period{From: st.split.from, To: st.split.until}
	}
	r := removal{store: st, recordState: &st.recordState, period: q.Period, inexact: &answer.Inexact, preview: make([]codec.Period, len(st.ledgers))}
	for i := range st.ledgers {
		r.preview[i] = st.ledgers[i].Around(q.Period)
	}
	var w *workspace
	if st.usesDisk {
		w = st.borrowWorkspace()
		defer w.giveBack()
		r.recordState = &w.recordState
	}
	for i := range parts {
		if w != nil && (i == 0 || !slices.Equal(parts[i].Key, parts[i-1].Key)) {
			err = worse(err, w.fetch(parts[i].Key, pages))
		}
		if err != nil {
			continue // to ask for all the pages at once
		}
		answer.Replaced = append(answer.Replaced, r.remove(&parts[i], max(now, st.stamp)))
	}
	return answer, err
}

// remove removes the period's events from a part as it is now, since live writes may have changed it after it was listed.
// It returns how many events or rows the true events replace, as codec.RemovalPreview defines that, among those that have
// not expired by now.
func (r removal) remove(part *codec.Part, now int64) (replaced uint64) {
	o := r.entityOf(part.Key).object(part.Object)
	switch {
	case o == nil || !r.owns(part.Key) || r.isSiblings(part.Key):
		return 0
	case o.isTable:
		return oneIf(r.doubtWrongRow(part, o, o.horizon(now)))
	case o.content == tree.HoldsBuckets:
		return r.removeFromBucket(part, o, o.horizon(now))
	case o.isGrouped() && part.Row != codec.OverflowRow:
		return r.removeFromGroups(part, o, o.horizon(now))
	case o.content == tree.HoldsItems && !o.isGrouped():
		return r.removeItems(part.Key, o, o.horizon(now))
	case part.Row == codec.OverflowRow && r.rules >= codec.RulesV4:
		return r.removeOverflow(part.Key, o)
	}
	held, found := r.sightingOf(part.Key, o, part.Row)
	r.removeReturn(part, o, held)
	switch {
	case !found && r.lingers(o):
		r.removeLingering(part, o)
		return 0
	case !found:
		return 0
	case o.FirstSeen:
		return oneIf(r.removeSightings(part, o, held) && held.last >= o.horizon(now))
	}
	// A repair that cut through a bucket has added the true members and left the wrong ones, so such a set has to shrink.
	wasCut := r.preview != nil && !r.doubtIn(part.Key, o, r.period.Hull(codec.Period{From: held.last, To: held.last + o.Bucket})).Empty()
	return oneIf(r.removeMember(part, o, held) && held.last >= o.horizon(now) && !wasCut)
}

func (r removal) removeFromBucket(part *codec.Part, o *object, horizon int64) (replaced uint64) {
	key, bucket := part.Key, part.Row
	first, last := max(r.period.From, horizon)/o.Bucket, (r.period.To-1)/o.Bucket
	if bucket < uint64(first) || bucket > uint64(last) {
		return 0
	}
	held, found := r.bucketTotal(key, o, bucket)
	if _, getsEvents := r.trueSighting(part); r.preview != nil && !found && !getsEvents {
		return 0
	}
	start := int64(bucket) * o.Bucket
	if !r.replacesBucket(key, o, start) {
		return 0
	}
	later, hasLater := r.afterSplitPoint(key, o, bucket, r.period.To)
	switch {
	case !found:
		return 0
	case r.preview != nil:
	case hasLater:
		r.replaceRow(key, o, bucket, table.Row{Key: bucket, Total: later})
		r.writeInput(key, &input{object: o, value: o.fold.Identity().A}, start) // splits a table that the new row has made too wide
	default:
		r.replaceRow(key, o, bucket)
	}
	if o.Kind == schema.Count {
		return uint64(held.A - later.A)
	}
	return oneIf(!hasLater) // a total doesn't show whether it has earlier events too
}

// replacesBucket reports whether the repair can rebuild the bucket of a time: every event in it must lie in the period,
// or in the notes of a split. Otherwise the bucket stays as it is, and gets a doubt.
func (r removal) replacesBucket(key []byte, o *object, time int64) bool {
	ordinal := r.entity(o.entity).ordinal
	known := r.ledgers[ordinal].Alone
	if r.preview != nil {
		known = r.preview[ordinal]
	}
	if r.splitting() && o.splitsBuckets() && known.To >= r.splitPoint(r.period.To) {
		known.To = math.MaxInt64
	}
	bucket := codec.Period{From: o.floor(time), To: o.floor(time) + o.Bucket}
	if known.Covers(bucket) {
		return true
	}
	if r.rules >= codec.RulesV3 { // so that a later repair can end the doubt before the bucket closes
		bucket = bucket.Intersect(r.period)
	}
	r.addDoubt(key, o, bucket)
	r.inexact.CutBuckets++
	return false
}

// doubtDisplaced is for an object that may have dropped something from p, outside the period, for a removed event.
func (r removal) doubtDisplaced(key []byte, o *object, p codec.Period) {
	if !o.FirstSeen { // a first sighting outlasts the horizon
		p.From = max(p.From, o.horizon(r.stamp))
	}
	if r.ledgers[r.entity(o.entity).ordinal].Overlaps(p) {
		r.addDoubt(key, o, p)
		r.inexact.Displaced++
	}
}

func (r removal) addDoubt(key []byte, o *object, p codec.Period) {
	if r.preview == nil {
		r.doubt(key, o, p)
	}
}

// rewriteMember replaces a member's sightings. times go from new to old.
func (r removal) rewriteMember(part *codec.Part, o *object, times ...int64) {
	if r.preview == nil {
		r.replaceMember(part, o, times...)
	}
}

// trueSighting returns the time of a member's last true sighting in the period, unless that was erased.
func (r removal) trueSighting(part *codec.Part) (time int64, found bool) {
	time = part.Seen - 1
	return time, r.period.Contains(time) && !r.isErasedAt(part.Key, time) && !r.isWithinReach(part.Key, time)
}

// removeMember is for a set that knows only the bucket in which a member was last seen. It reports whether the true
// events replace that sighting.
func (r removal) removeMember(part *codec.Part, o *object, held sighting) (replaced bool) {
	if !r.period.Overlaps(codec.Period{From: held.last, To: held.last + o.Bucket}) {
		return false
	}
	seen, isTrue := r.trueSighting(part)
	if isTrue && seen >= held.last {
		return true
	}
	if _, seenLater := r.afterSplitPoint(part.Key, o, part.Row, r.period.To); seenLater || !r.replacesBucket(part.Key, o, held.last) {
		return false
	}
	if isTrue && seen >= o.horizon(r.stamp) {
		r.rewriteMember(part, o, seen)
	} else {
		r.rewriteMember(part, o)
		r.doubtDisplaced(part.Key, o, codec.Period{To: r.period.From})
	}
	return true
}

// removeSightings is removeMember for a set that knows exactly when a member was first and last seen. It keeps those of
// the two times that lie outside the period, and the true events then supply the rest.
func (r removal) removeSightings(part *codec.Part, o *object, held sighting) (replaced bool) {
	r.checkRun(part, o, held)
	p := r.period
	if !p.Contains(held.first) && !p.Contains(held.last) {
		return false
	}
	var times []int64
	seen, isTrue := r.trueSighting(part)
	switch {
	case held.last >= p.To && isTrue:
		times = append(times, held.last, seen)
	case held.last >= p.To:
		times = append(times, held.last)
		r.doubtDisplaced(part.Key, o, codec.Period{From: p.To, To: held.last})
	case isTrue:
		times = append(times, seen)
	case held.first < p.From:
		r.doubtDisplaced(part.Key, o, codec.Period{From: held.first + 1, To: p.From})
	}
	// backdate will find this sighting in the row, and so won't see that it has moved the first one back.
	if isTrue && seen < held.first && r.preview == nil && r.lingers(o) {
		r.noteRevivedRun(part.Key, o, part.Row, seen)
		if h := r.history(o); h.mayJoinOrphan(o, seen) {
			r.doubtOrphans(h)
		}
	}
	if held.first < p.From {
		times = append(times, held.first)
	} else {
		r.noteRemovedFirst(part, o, held.first)
	}
	r.removeEarlierRun(part, o, held)
	r.rewriteMember(part, o, times...)
	return p.Contains(held.last)
}

// removeOverflow forgets that a set has refused members in the period, since the true events are offered to it again. The
// set records only its last refusal, so if the shard has earlier events, that moves to just before the period.
func (r removal) removeOverflow(key []byte, o *object) (refusedBefore uint64) {
	v := r.viewOf(key, o)
	if v.record == nil || !v.record.Overflow(o.ID).Exists() {
		return 0
	}
	last := codec.LoadTime(v.record[v.record.Overflow(o.ID).Start:])
	if o.FirstSeen { // the refusal bears on first sightings after it has expired
		v.from = 0
	}
	switch {
	case last >= r.period.To:
		return uint64(last) + 1
	case r.preview != nil || last < max(r.period.From, v.from):
		return 0
	}
	var record block.Editor
	slot := r.openRecord(&record, key)
	before := len(record.Block)
	record.RemoveSection(record.Block.Overflow(o.ID))
	if r.ledgers[r.entity(o.entity).ordinal].Overlaps(codec.Period{From: v.from, To: r.period.From}) {
		r.noteOverflow(o, &record, r.period.From-1)
	}
	*r.size(o) += int64(len(record.Block) - before)
	slot.Set(&record)
	return 0
}

// listsTrueMembers reports whether the true events will put each of a list's items of the period back, for the same
// member. The repair has been through the list's set by now, and has left there the members that have a true sighting.
func (r removal) listsTrueMembers(key []byte, list *object, items []run.Item) bool {
	set := r.entity(list.entity).object(list.ID - 1)
	if r.rules < codec.RulesV4 || !r.doubtIn(key, set, codec.Period{To: r.period.To}).Empty() {
		return false
	}
	return !slices.ContainsFunc(items, func(it run.Item) bool {
		if !r.period.Contains(it.Time) {
			return false
		}
		held, found := r.sightingOf(key, set, r.hasher.Sum64(it.Cells))
		return !found || !r.period.Overlaps(codec.Period{From: held.last, To: held.last + set.unit})
	})
}

// removeItems rebuilds a sequence without the period's items.
func (r removal) removeItems(key []byte, o *object, horizon int64) (replaced uint64) {
	v := r.viewOf(key, o)
	items := r.keptItems(&v)
	inPeriod := func(it run.Item) bool { return r.period.Contains(it.Time) }
	if !slices.ContainsFunc(items, inPeriod) {
		return 0
	}
	for _, it := range items {
		replaced += oneIf(inPeriod(it) && it.Time >= horizon)
	}
	switch {
	case o.isList() && r.listsTrueMembers(key, o, items):
	case o.isList(): // a removed item may have displaced its member's earlier one
		r.doubtDisplaced(key, o, codec.Period{To: r.period.From})
	case r.cutOff(r.limitOf(&v), len(items), o.horizon(r.stamp)):
		r.doubtDisplaced(key, o, codec.Period{To: min(items[0].Time+1, r.period.From)})
	}
	if r.preview == nil {
		r.replaceItems(key, o, slices.DeleteFunc(items, inPeriod))
	}
	return replaced
}
