package host

import (
	"slices"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A copy that drops the event of a check for want of memory keeps what its mark needs: the key, the ID and the time. That takes a
// tenth of the memory, and lets a primary mark the event like a kept one if its sender never saves it.

// maxDroppedBytes is a node's budget for those lists. Further entities go into a filter, which a primary logs at once.
const maxDroppedBytes = 16 << 20

// droppedEvents are the marks of some events that were dropped together.
type droppedEvents struct {
	missing codec.Missing
	bytes   int64
	// dueAt is when their senders have had time to save them all, and isDue says that the shard lacked some then.
	dueAt replica.Instant
	isDue bool
	// markedIn is the epoch in which this copy has logged them, or 0.
	markedIn replica.Epoch
}

// noteDropped adds an update to a list, which may be nil, and returns the list for the next one.
func (k *keptUpdates) noteDropped(list *droppedEvents, u codec.MissingUpdate, dueAt replica.Instant) *droppedEvents {
	if k.budget.droppedBytes.Load() > maxDroppedBytes {
		k.unlisted.Unlisted.Add(k.budget.hasher.Sum64(u.Key))
		k.unlisted.UnlistedIn = k.unlisted.UnlistedIn.Hull(codec.Period{From: u.Time, To: u.Time + 1})
		return list
	}
	if list == nil || list.missing.IsFull() {
		list = new(droppedEvents)
		k.droppedLists = append(k.droppedLists, list)
	}
	const timeAndSlack = 16
	bytes := int64(len(u.Key) + codec.IDBytes + timeAndSlack)
	list.missing.List(u)
	list.dueAt, list.bytes = max(list.dueAt, dueAt), list.bytes+bytes
	k.budget.droppedBytes.Add(bytes)
	return list
}

// sweepDropped forgets the lists that need no mark from this copy, and passes the others that are due to markDropped.
func (k *keptUpdates) sweepDropped(now replica.Instant, v *View) {
	// A filter is large and outside the budget, so it grows in place while the shard takes no mark.
	if !k.unlisted.IsEmpty() && !slices.ContainsFunc(k.droppedLists, func(list *droppedEvents) bool { return list.isDue }) {
		k.droppedLists = append(k.droppedLists, &droppedEvents{missing: k.unlisted})
		k.unlisted = codec.Missing{}
	}
	k.droppedLists = slices.DeleteFunc(k.droppedLists, func(list *droppedEvents) bool {
		if now < list.dueAt {
			return false
		}
		logged := v.Leads && list.markedIn == v.Epoch
		list.isDue = !logged && v.Machine != nil && k.keepUnsaved(list, v) && v.Leads && v.Rules >= codec.KindMarkMissing.Rules()
		if !list.isDue {
			k.budget.droppedBytes.Add(-list.bytes)
		}
		return !list.isDue
	})
}

// keepUnsaved removes from a list the events that the shard has, and reports whether any are left. Their entities stay in
// the copy's own filter until the mark has committed.
func (k *keptUpdates) keepUnsaved(list *droppedEvents, v *View) bool {
	unsaved := codec.Missing{Unlisted: list.missing.Unlisted, UnlistedIn: list.missing.UnlistedIn}
	for u := range list.missing.Listed() {
		if !v.Machine.Shard.HasSaved(u.Key, u.ID) {
			unsaved.List(u)
			k.dropped[0].Add(hashKey(u.Key))
		}
	}
	list.missing = unsaved
	return !unsaved.IsEmpty()
}

// markDropped has a primary log the lists that are due.
func (k *keptUpdates) markDropped(now replica.Instant, v *View, propose func(command []byte) Refusal) {
	for _, list := range k.droppedLists {
		if !list.isDue {
			continue
		}
		if propose(list.missing.Command()) != Accepted {
			return
		}
		list.isDue, list.markedIn, list.dueAt = false, v.Epoch, now+markingTime
	}
}

// droppedMarks returns all lists, for a successor.
func (k *keptUpdates) droppedMarks() (marks []codec.Missing) {
	for _, list := range k.droppedLists {
		marks = append(marks, list.missing)
	}
	if !k.unlisted.IsEmpty() {
		marks = append(marks, codec.Missing{Unlisted: slices.Clone(k.unlisted.Unlisted), UnlistedIn: k.unlisted.UnlistedIn})
	}
	return marks
}

// inheritMarks treats a predecessor's dropped events as this copy's own.
func (k *keptUpdates) inheritMarks(marks []codec.Missing, dueAt replica.Instant) {
	var list *droppedEvents
	for _, missing := range marks {
		for u := range missing.Listed() {
			list = k.noteDropped(list, u, dueAt)
		}
		k.unlisted.Unlisted.Merge(missing.Unlisted)
		k.unlisted.UnlistedIn = k.unlisted.UnlistedIn.Hull(missing.UnlistedIn)
	}
}
