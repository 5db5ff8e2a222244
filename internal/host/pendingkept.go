package host

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/bloom"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// KeptFor is how long a copy goes on counting an update that a check has counted and the shard has not saved. A sender
	// tries for 30 s, and then has the event's windows marked incomplete, after which the update needn't be counted.
	KeptFor = flow.SaveAfterTimeout + 10*time.Second
	// markingTime is how long it takes to mark windows incomplete, once the shard accepts commands.
	markingTime = 5 * time.Second

	// maxKeptBytes is a node's budget for kept updates. A shard may always use its equal share, so twice this is the bound.
	maxKeptBytes = 16 << 20
	// keptOverhead estimates the memory of an update's place in the list and in the two maps.
	keptOverhead = 240
)

// keptBudget is shared by a node's shards.
type keptBudget struct {
	used  atomic.Int64
	share int64
	// droppedBytes counts the lists of dropped events, and hasher is the one that shards use for marks.
	droppedBytes atomic.Int64
	hasher       codec.Hasher
}

// keptUpdates holds the updates that checks have counted, and that are neither saved nor in an admitted entry.
//
// When memory runs out it drops the oldest, and notes their entities in a filter. Checks of those entities then say
// that they are incomplete, for at least as long as the updates would have been kept.
type keptUpdates struct {
	budget *keptBudget
	bytes  int64
	// queue and the lists of byEntity are in the order in which updates were added, and may still have updates that are gone.
	queue    []*keptUpdate
	byEntity map[uint64][]*keptUpdate
	byID     map[keptID]*keptUpdate

	// New entities are added to the first filter of dropped. At rotateAt the first becomes the second, and the second is
	// discarded.
	dropped  [2]bloom.Filter
	rotateAt replica.Instant
	// droppedLists and unlisted have the marks that dropped events may need (pendingdropped.go).
	droppedLists []*droppedEvents
	unlisted     codec.Missing
	// No update or filter expires before frozenUntil.
	frozenUntil replica.Instant
	// marksDue says that some updates wait for markExpired.
	marksDue bool
}

type keptUpdate struct {
	pendingUpdate // zero once it is gone
	id            keptID
	forgetAt      replica.Instant
	// markedIn is the epoch in which this copy has logged it as missing, or 0.
	markedIn replica.Epoch
}

type keptID struct{ entity, event uint64 }

func keptIDOf(entity uint64, body []byte) keptID {
	return keptID{entity, binary.LittleEndian.Uint64(body)}
}

func (u *keptUpdate) isGone() bool { return u.key == nil }

func (u *pendingUpdate) keptBytes() int64 { return int64(len(u.key) + len(u.body) + keptOverhead) }

func (u *pendingUpdate) missingUpdate() codec.MissingUpdate {
	return codec.MissingUpdate{Key: u.key, ID: u.body[:codec.IDBytes], Time: u.time}
}

func (k *keptUpdates) isEmpty() bool { return len(k.byID) == 0 }

// add copies an update. One that is there already is kept longer, in the newer of the two encodings.
func (k *keptUpdates) add(entity uint64, update pendingUpdate, forgetAt replica.Instant) {
	id := keptIDOf(entity, update.body)
	u := k.byID[id]
	if u == nil {
		if k.byID == nil {
			k.byID, k.byEntity = map[keptID]*keptUpdate{}, map[uint64][]*keptUpdate{}
		}
		u = &keptUpdate{id: id}
		k.byID[id] = u
		k.byEntity[entity] = append(k.byEntity[entity], u)
		k.queue = append(k.queue, u)
	}
	u.forgetAt = max(u.forgetAt, forgetAt)
	if !u.isGone() {
		u.arrival = min(u.arrival, update.arrival)
		u.savesAfter = u.savesAfter || update.savesAfter
		update.arrival, update.savesAfter = u.arrival, u.savesAfter
	}
	if u.isGone() || update.version > u.version {
		data := slices.Concat(update.key, update.body)
		update.key, update.body = data[:len(update.key)], data[len(update.key):]
		k.replace(u, update)
	}
	if k.bytes > k.budget.share && k.budget.used.Load() > maxKeptBytes {
		k.dropOldest(k.bytes - k.bytes/16)
	}
}

// replace sets what u holds, and accounts for its bytes.
func (k *keptUpdates) replace(u *keptUpdate, update pendingUpdate) {
	var change int64
	if !u.isGone() {
		change -= u.keptBytes()
	}
	u.pendingUpdate = update
	if !u.isGone() {
		change += u.keptBytes()
	}
	k.bytes += change
	k.budget.used.Add(change)
}

func (k *keptUpdates) has(entity uint64, body []byte) bool {
	return k.byID[keptIDOf(entity, body)] != nil
}

// remove forgets the update that has the ID of this one, if there is any.
func (k *keptUpdates) remove(entity uint64, body []byte) {
	if u := k.byID[keptIDOf(entity, body)]; u != nil {
		k.forget(u)
	}
}

func (k *keptUpdates) forget(u *keptUpdate) {
	k.replace(u, pendingUpdate{})
	delete(k.byID, u.id)
	rest := k.byEntity[u.id.entity]
	for len(rest) > 0 && rest[0].isGone() {
		rest = rest[1:]
	}
	k.setEntity(u.id.entity, rest)
}

func (k *keptUpdates) setEntity(entity uint64, updates []*keptUpdate) {
	if len(updates) == 0 {
		delete(k.byEntity, entity)
	} else {
		k.byEntity[entity] = updates
	}
}

// ofEntity returns an entity's updates, oldest first.
func (k *keptUpdates) ofEntity(entity uint64) []*keptUpdate {
	updates := k.byEntity[entity]
	if len(updates) > 1 {
		updates = slices.DeleteFunc(updates, (*keptUpdate).isGone)
		k.setEntity(entity, updates)
	}
	return updates
}

// dropOldest drops updates until the rest use no more than so many bytes.
func (k *keptUpdates) dropOldest(bytes int64) {
	var list *droppedEvents
	for ; k.bytes > bytes; k.queue = k.queue[1:] {
		if u := k.queue[0]; !u.isGone() {
			k.dropped[0].Add(u.id.entity)
			if u.savesAfter {
				list = k.noteDropped(list, u.missingUpdate(), u.forgetAt)
			}
			k.forget(u)
		}
	}
}

// mayHaveDropped reports whether an entity may have an update that was dropped while it should still count.
func (k *keptUpdates) mayHaveDropped(entity uint64) bool {
	return k.dropped[0].MayHave(entity) || k.dropped[1].MayHave(entity)
}

// sweep forgets what has been kept long enough. It forgets nothing while the shard can't log that a sender has given up.
func (k *keptUpdates) sweep(now replica.Instant, v *View) {
	if v.Leads && v.Writes.refusesEverything() {
		k.frozenUntil = now + markingTime
	}
	frozen := now < k.frozenUntil
	k.queue = slices.DeleteFunc(k.queue, func(u *keptUpdate) bool {
		if !u.isGone() && !frozen && now >= u.forgetAt && k.expire(u, now, v) {
			k.forget(u)
		}
		return u.isGone()
	})
	if len(k.queue) == 0 { // a map never shrinks
		k.queue, k.byID, k.byEntity = nil, nil, nil
	}
	if frozen {
		return
	}
	k.sweepDropped(now, v)
	if now >= k.rotateAt {
		k.dropped = [2]bloom.Filter{nil, k.dropped[0]}
		k.rotateAt = now + KeptFor
	}
}
