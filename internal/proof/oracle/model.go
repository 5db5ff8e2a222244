// Package oracle judges a store's answers against what a benchmark sent to it.
// It imports nothing of the product.
//
// For each followed entity it keeps two summaries: of the events that were sent,
// and of those that were acknowledged. A right answer holds at least what was
// acknowledged before the question left, and at most what had been sent when
// the answer came.
package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
)

// Answer is a store's answer to one question.
type Answer struct {
	Value      int64
	Items      []Item // newest first
	From       int64  // the window's start, in Unix milliseconds
	At         int64  // instead of From: a named check's moment, which is no earlier than the one that the window was measured from
	LowerBound bool   // the store flagged the value as incomplete
}

// side is one of the two summaries.
type side int

const (
	sent side = iota
	acked
)

// objectID names one object of one entity.
type objectID struct {
	Object int
	Key    uint64
}

// object is the state of one objectID. Its fields are exported for the ledger.
type object struct {
	Buckets  [2]buckets          // of a Distinct: its members, by when they were last seen
	LastSeen map[uint64][2]int64 // member to bucket start; 0 is never
	Items    [2][]Item           // oldest first
}

// Model is not safe for concurrent use; a Judge is.
type Model struct {
	workload *workload.Workload
	objects  map[objectID]*object
}

// New returns the model of a store that holds nothing of w's population.
func New(w *workload.Workload) *Model {
	return &Model{workload: w, objects: map[objectID]*object{}}
}

// Saved adds an event that is known to be in the store. Objects that stopped
// keeping it before now are skipped.
func (m *Model) Saved(e *workload.Event, now time.Time) {
	m.add(sent, e, now.UnixMilli())
	m.add(acked, e, now.UnixMilli())
}

// MaybeSaved adds an event that may be in the store.
func (m *Model) MaybeSaved(e *workload.Event) { m.add(sent, e, 0) }

func (m *Model) add(to side, e *workload.Event, nowMs int64) {
	for i := range m.workload.Objects {
		spec := &m.workload.Objects[i]
		if !e.Followed.Has(spec.Key) || !spec.Takes(e) || e.Time < horizon(spec, nowMs) {
			continue
		}
		id := objectID{i, e.Values[spec.Key]}
		o := m.objects[id]
		if o == nil {
			o = new(object)
			m.objects[id] = o
		}
		o.add(to, spec, e)
	}
}

// horizon returns a time before which nothing matters to a question at about nowMs.
func horizon(spec *workload.Object, nowMs int64) int64 {
	const margin = 10 * time.Minute
	return nowMs - (spec.Keep + spec.Bucket + margin).Milliseconds()
}

func (o *object) add(to side, spec *workload.Object, e *workload.Event) {
	if spec.Kind == workload.Sequence {
		o.addItem(to, Item{e.Time, e.Digest(spec.Items)}, spec.Limit)
		return
	}
	start := roundDown(e.Time, spec.Bucket)
	if spec.Kind == workload.Distinct {
		if o.LastSeen == nil {
			o.LastSeen = map[uint64][2]int64{}
		}
		seen := o.LastSeen[e.Values[spec.Input]]
		if start <= seen[to] {
			return
		}
		if seen[to] != 0 {
			o.Buckets[to].add(seen[to], -1)
		}
		seen[to] = start
		o.LastSeen[e.Values[spec.Input]] = seen
	}
	o.Buckets[to].add(start, weight(spec, e))
}

// weight is what an event adds to a bucket. It is never negative, which is what
// makes the two summaries bounds.
func weight(spec *workload.Object, e *workload.Event) int64 {
	if spec.Kind == workload.Sum {
		return int64(e.Values[spec.Input])
	}
	return 1
}

func roundDown(ms int64, bucket time.Duration) int64 {
	return ms - ms%max(bucket.Milliseconds(), 1)
}

// untouched stands for every object that no event has reached.
var untouched object

func (m *Model) lookUp(q workload.Question, e *workload.Event) (*workload.Object, *object) {
	spec := &m.workload.Objects[q.Object]
	if o := m.objects[objectID{q.Object, e.Values[spec.Key]}]; o != nil {
		return spec, o
	}
	return spec, &untouched
}

func (o *object) value(of side, q workload.Question, member uint64, from int64) int64 {
	if !q.Member {
		return o.Buckets[of].since(from)
	}
	if o.LastSeen[member][of] >= from {
		return 1
	}
	return 0
}

// atMost checks that an answer about e's entity holds nothing that wasn't sent.
func (m *Model) atMost(q workload.Question, e *workload.Event, a *Answer) error {
	spec, o := m.lookUp(q, e)
	if spec.Kind == workload.Sequence {
		return itemsWereSent(a.Items, o.Items[sent], spec.Limit)
	}
	most := o.value(sent, q, e.Values[spec.Input], a.From)
	if a.Value > most {
		return fmt.Errorf("got %d, but only %d was sent", a.Value, most)
	}
	if a.LowerBound && (spec.Limit == 0 || len(o.LastSeen) < spec.Limit) {
		return fmt.Errorf("got %d flagged as incomplete, though no limit was reached", a.Value)
	}
	return nil
}

// atLeast checks that an answer about e's entity holds all that was
// acknowledged, and e itself if the check saved it.
func (m *Model) atLeast(q workload.Question, e *workload.Event, savedFirst bool, a *Answer) error {
	spec, o := m.lookUp(q, e)
	own := savedFirst && spec.Takes(e) && e.Time >= a.From
	if spec.Kind == workload.Sequence {
		required := o.Items[acked]
		if own {
			required = insertItem(slices.Clone(required), Item{e.Time, e.Digest(spec.Items)})
		}
		return itemsAreShown(a.Items, required, spec.Limit, a.From)
	}
	if a.LowerBound {
		return nil
	}
	member := e.Values[spec.Input]
	least := o.value(acked, q, member, a.From)
	if own && (spec.Kind != workload.Distinct || o.LastSeen[member][acked] < a.From) {
		least += weight(spec, e)
	}
	if a.Value < least {
		return fmt.Errorf("got %d, but %d was acknowledged", a.Value, least)
	}
	return nil
}

// windowStart returns where a question's window starts at a moment.
func windowStart(spec *workload.Object, q workload.Question, now int64) int64 {
	window := q.Window
	if spec.Kind == workload.Sequence {
		window = spec.Keep
	}
	return roundDown(now-window.Milliseconds(), spec.Bucket)
}

// checkFrom checks a window's start, given the range of the store's clock.
func checkFrom(spec *workload.Object, q workload.Question, from, earliestNow, latestNow int64) error {
	earliest, latest := windowStart(spec, q, earliestNow), windowStart(spec, q, latestNow)
	if from < earliest || from > latest || from != roundDown(from, spec.Bucket) {
		return fmt.Errorf("the window starts at %d, not at a bucket from %d to %d", from, earliest, latest)
	}
	return nil
}
