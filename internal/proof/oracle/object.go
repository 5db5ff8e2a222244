// Package oracle says whether an answer is right, given what clients sent and
// what they were told. It imports nothing of the product.
//
// A right answer holds at least what was acknowledged before the question left,
// and at most what had been sent when the answer came. An Object keeps both
// bounds for one object of one entity. The benchmark feeds Objects as it runs,
// through a Judge, and "lately verify" feeds them afterwards, from its record.
package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
)

// Question is what was asked of one object.
type Question struct {
	Spec   *workload.Object
	Window time.Duration // zero for all that the object keeps
	Last   int           // of a sequence; zero for all its items
	// AboutMember asks whether a set holds Member.
	AboutMember bool
	Member      uint64
	// MayLackPending says that its check saves after, or that an earlier one brought the object an event, which may have been given up.
	MayLackPending bool
}

func (q *Question) room() int {
	if q.Last > 0 {
		return min(q.Last, q.Spec.Limit)
	}
	return q.Spec.Limit
}

// Answer is a store's answer to one question.
type Answer struct {
	Value      int64
	Items      []Item // newest first
	From       int64  // the window's start, in Unix milliseconds
	At         int64  // instead of From: a named check's moment, which is no earlier than the one that the window was measured from
	LowerBound bool   // the store flagged the value as incomplete
	Reason     string // that it gave for the flag
}

// tooManyPending is the reason for an answer that leaves out some of the entity's pending events.
const tooManyPending = "some of the entity's events are not saved and could not be counted: they were refused or given up, a value that the object needs could not be computed, or too many are waiting"

// lacksOnlyPending reports whether an answer is flagged for no more than that. Pending events are
// not acknowledged, so both bounds hold for it.
func (q *Question) lacksOnlyPending(a *Answer) bool {
	return q.MayLackPending && a.Reason == tooManyPending
}

// Bound names one of an Object's two summaries.
type Bound int

// An event is added to Sent before it leaves, and to Acknowledged, once, when it is known to be saved.
const (
	Sent Bound = iota
	Acknowledged
)

// Object is what clients know of one object of one entity. The zero value is one
// that no event has reached. Its fields are exported only so that it can be saved.
type Object struct {
	Buckets  [2]buckets          // of a Distinct: its members, by when they were last seen
	LastSeen map[uint64][2]int64 // member to bucket start; 0 is never
	Items    [2][]Item           // oldest first
	// HadPending says that a check that saves after has brought it an event. No other event is ever flagged as given up.
	HadPending bool
}

// Add counts an event in one bound, if the object takes it.
func (o *Object) Add(to Bound, spec *workload.Object, e *workload.Event) {
	if !spec.Takes(e) {
		return
	}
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

func (o *Object) value(of Bound, q *Question, from int64) int64 {
	if !q.AboutMember {
		return o.Buckets[of].since(from)
	}
	if o.LastSeen[q.Member][of] >= from {
		return 1
	}
	return 0
}

const diskWasLate = "the object is on disk, and the disk did not answer in time, so the value may be too low"

// lacksDisk reports whether an answer about an object on disk is flagged because the disk was late. Its check counts as failed.
func (q *Question) lacksDisk(a *Answer) bool {
	return q.Spec.OnDisk && a.LowerBound && a.Reason == diskWasLate
}

// AtMost checks that an answer holds nothing that wasn't sent.
func (o *Object) AtMost(q *Question, a *Answer) error {
	if q.Spec.Kind == workload.Sequence {
		return itemsWereSent(a.Items, o.Items[Sent])
	}
	most := o.value(Sent, q, a.From)
	if a.Value > most {
		return fmt.Errorf("%d is too high: only %d had been sent", a.Value, most)
	}
	if a.LowerBound && !q.lacksOnlyPending(a) && !q.lacksDisk(a) && (q.Spec.Limit == 0 || len(o.LastSeen) < q.Spec.Limit) {
		return fmt.Errorf("%d is flagged as incomplete, though no limit was reached", a.Value)
	}
	return nil
}

// AtLeast checks that an answer holds all that was acknowledged. own, unless it is nil, is an
// event that the same check saved and that isn't yet among those. The answer must hold it too.
func (o *Object) AtLeast(q *Question, own *workload.Event, a *Answer) error {
	if q.lacksDisk(a) {
		return nil
	}
	spec := q.Spec
	ownCounts := own != nil && spec.Takes(own) && own.Time >= a.From
	if spec.Kind == workload.Sequence {
		required := o.Items[Acknowledged]
		if ownCounts {
			required = insertItem(slices.Clone(required), Item{own.Time, own.Digest(spec.Items)})
		}
		return itemsAreShown(a.Items, required, q.room(), a.From)
	}
	if a.LowerBound && !q.lacksOnlyPending(a) {
		return nil
	}
	if ownCounts && spec.Kind == workload.Distinct {
		member := own.Values[spec.Input]
		ownCounts = o.LastSeen[member][Acknowledged] < a.From && (!q.AboutMember || q.Member == member)
	}
	least := o.value(Acknowledged, q, a.From)
	if ownCounts {
		least += weight(spec, own)
	}
	if a.Value < least {
		return fmt.Errorf("%d is short: %d had been acknowledged", a.Value, least)
	}
	return nil
}

// windowStart returns where the question's window starts at a moment.
func (q *Question) windowStart(now int64) int64 {
	return roundDown(now-cmp.Or(q.Window, q.Spec.Keep).Milliseconds(), q.Spec.Bucket)
}

// Widest returns the answer with the longest window that it may cover, for AtMost. That differs only for a named check,
// whose values must reach back from At, and may from any moment since the question left. It sets such an answer's From.
func (q *Question) Widest(a *Answer, earliestNow int64) *Answer {
	if a.At == 0 {
		return a
	}
	widest := *a
	a.From, widest.From = q.windowStart(a.At), q.windowStart(earliestNow)
	return &widest
}

// CheckWindow checks where an answer's window starts, given the range of the store's clock.
// A window that starts late gives a short answer that agrees with its own From.
func (q *Question) CheckWindow(from, earliestNow, latestNow int64) error {
	earliest, latest := q.windowStart(earliestNow), q.windowStart(latestNow)
	if from < earliest || from > latest || from != roundDown(from, q.Spec.Bucket) {
		return fmt.Errorf("it starts its window at %d, not at a bucket from %d to %d", from, earliest, latest)
	}
	return nil
}

// CheckOrder checks that a sequence's answer has no more items than were asked for, all within
// its window, and the newest first. Items of equal time may come in any order, since a client can't
// always tell which of two racing events was saved later.
func (q *Question) CheckOrder(a *Answer) error {
	items := a.Items
	newestFirst := slices.IsSortedFunc(items, func(a, b Item) int { return cmp.Compare(b.Time, a.Time) })
	if len(items) > 0 && (len(items) > q.room() || !newestFirst || items[len(items)-1].Time < a.From) {
		return fmt.Errorf("its %d items are not the last %d of its window, in order", len(items), q.room())
	}
	return nil
}
