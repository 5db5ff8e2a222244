package replicaset

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/bloom"
)

const (
	// HintLasts is how long an event that was not admitted flags its entity's answers. By then its sender or its
	// primary has usually had it saved or marked, and otherwise the flag waits for that.
	HintLasts = flow.SaveAfterTimeout + flow.MarkingTime

	// maxHintBytes is a node's budget for hints. A shard may always use its equal share, so twice this is the bound.
	maxHintBytes = 16 << 20
	// hintOverhead estimates the memory of a hint's place in the queue and in the two maps.
	hintOverhead = 240
)

// memoryBudget is shared by a node's shards.
type memoryBudget struct {
	used  atomic.Int64
	share int64
}

func (b *memoryBudget) isExceeded(ofShard, ofNode int64) bool {
	return ofShard > b.share && b.used.Load() > ofNode
}

// hints holds the updates that checks have counted, and that are neither saved nor admitted: the node refused them, failed to log
// them, or answered for the primary. Later checks count them, so that a burst's counts still rise in an overload. That is no
// promise, so every answer about an entity that has a hint is flagged.
//
// When memory runs out the oldest hints are dropped, and a filter of their entities goes on flagging those. Hints only shape
// answers. The node's debts (debts.go) see to it that the updates are saved or marked.
type hints struct {
	budget *memoryBudget
	bytes  int64
	// queue and the lists of byEntity are in the order in which hints were added, and may still have hints that are gone.
	queue    []*hint
	byEntity map[uint64][]*hint
	byID     map[hintID]*hint

	// New entities are added to the first filter of dropped. At rotateAt the first becomes the second, and the second is
	// discarded.
	dropped  [2]bloom.Filter
	rotateAt replica.Instant
	// refused counts the hints of that kind, of which the last expires at refusedUntil. The last that was dropped would have
	// expired at droppedUntil.
	refused                    int
	refusedUntil, droppedUntil replica.Instant
	// refusedKeys has the entities of both. It is nil until there is one.
	refusedKeys *tail.Keys
}

type hint struct {
	pendingUpdate // zero once it is gone
	id            hintID
	expiresAt     replica.Instant
	// refused says that this copy left the update out while it was the serving primary.
	refused bool
}

type hintID struct{ entity, event uint64 }

func hintIDOf(entity uint64, body []byte) hintID {
	return hintID{entity, binary.LittleEndian.Uint64(body)}
}

func (u *hint) isGone() bool { return u.key == nil }

func (k *hints) isEmpty() bool { return len(k.byID) == 0 }

// add copies an update. One that is there already lasts longer, in the newer of the two encodings.
func (k *hints) add(now replica.Instant, entity uint64, update pendingUpdate, refused bool) {
	id := hintIDOf(entity, update.body)
	u := k.byID[id]
	if u == nil {
		if k.byID == nil {
			k.byID, k.byEntity = map[hintID]*hint{}, map[uint64][]*hint{}
		}
		u = &hint{id: id}
		k.byID[id] = u
		k.byEntity[entity] = append(k.byEntity[entity], u)
		k.queue = append(k.queue, u)
	}
	u.expiresAt = now + HintLasts
	update.isOwed, update.salt = update.isOwed || u.isOwed, cmp.Or(update.salt, u.salt)
	u.isOwed, u.salt = update.isOwed, update.salt
	if refused {
		k.refusedUntil = u.expiresAt
	}
	if refused && !u.refused {
		u.refused = true
		k.refused++
		k.addRefusedKey(entity)
	}
	if u.isGone() || update.version > u.version {
		data := slices.Concat(update.key, update.body)
		update.key, update.body = data[:len(update.key)], data[len(update.key):]
		k.replace(u, update)
	}
	if k.budget.isExceeded(k.bytes, maxHintBytes) {
		k.dropOldest(k.bytes - k.bytes/16)
	}
}

// addRefusedKey replaces the filter, which the host may be reading.
func (k *hints) addRefusedKey(entity uint64) {
	if k.refusedKeys != nil && k.refusedKeys.MayHave(entity) {
		return
	}
	keys := new(tail.Keys)
	if k.refusedKeys != nil {
		*keys = *k.refusedKeys
	}
	keys.Add(entity)
	k.refusedKeys = keys
}

// renewRefusedKeys leaves out the entities whose hints are gone. Those that were dropped can't be told from them.
func (k *hints) renewRefusedKeys(now replica.Instant) {
	if k.refusedKeys == nil || now < k.droppedUntil || *k.refusedKeys == (tail.Keys{}) {
		return
	}
	k.refusedKeys = new(tail.Keys)
	for _, u := range k.queue {
		if u.refused {
			k.refusedKeys.Add(u.id.entity)
		}
	}
}

func (u *hint) bytes() int64 {
	if u.isGone() {
		return 0
	}
	return int64(len(u.key) + len(u.body) + hintOverhead)
}

// replace sets what u holds, and accounts for its bytes.
func (k *hints) replace(u *hint, update pendingUpdate) {
	before := u.bytes()
	u.pendingUpdate = update
	k.bytes += u.bytes() - before
	k.budget.used.Add(u.bytes() - before)
}

// remove forgets the hint that has the ID of this update, if there is any.
func (k *hints) remove(entity uint64, body []byte) {
	if u := k.byID[hintIDOf(entity, body)]; u != nil {
		k.forget(u)
	}
}

func (k *hints) forget(u *hint) {
	k.replace(u, pendingUpdate{})
	delete(k.byID, u.id)
	if u.refused {
		k.refused--
	}
	rest := k.byEntity[u.id.entity]
	for len(rest) > 0 && rest[0].isGone() {
		rest = rest[1:]
	}
	k.setEntity(u.id.entity, rest)
}

func (k *hints) setEntity(entity uint64, updates []*hint) {
	if len(updates) == 0 {
		delete(k.byEntity, entity)
	} else {
		k.byEntity[entity] = updates
	}
}

// ofEntity returns an entity's hints, oldest first.
func (k *hints) ofEntity(entity uint64) []*hint {
	updates := k.byEntity[entity]
	if len(updates) > 1 {
		updates = slices.DeleteFunc(updates, (*hint).isGone)
		k.setEntity(entity, updates)
	}
	return updates
}

// dropOldest drops hints until the rest use no more than so many bytes.
func (k *hints) dropOldest(bytes int64) {
	for ; k.bytes > bytes; k.queue = k.queue[1:] {
		if u := k.queue[0]; !u.isGone() {
			k.dropped[0].Add(u.id.entity)
			if u.refused {
				k.droppedUntil = max(k.droppedUntil, u.expiresAt)
			}
			k.forget(u)
		}
	}
}

// mayHaveDropped reports whether an entity may have had a hint that was dropped before it expired.
func (k *hints) mayHaveDropped(entity uint64) bool {
	return k.dropped[0].MayHave(entity) || k.dropped[1].MayHave(entity)
}

// refusalsFlagUntil returns until when the events that this primary has refused flag some entity's answers.
func (k *hints) refusalsFlagUntil() replica.Instant {
	if k.refused == 0 {
		return k.droppedUntil
	}
	return k.refusedUntil
}

// sweep forgets the hints and the filter that have expired by a time, which may be earlier than now.
func (k *hints) sweep(now, by replica.Instant) {
	k.queue = slices.DeleteFunc(k.queue, func(u *hint) bool {
		if !u.isGone() && by >= u.expiresAt {
			k.forget(u)
		}
		return u.isGone()
	})
	k.renewRefusedKeys(by)
	if len(k.queue) == 0 { // a map never shrinks
		k.queue, k.byID, k.byEntity = nil, nil, nil
	}
	if by >= k.rotateAt {
		k.dropped = [2]bloom.Filter{nil, k.dropped[0]}
		k.rotateAt = now + HintLasts
	}
}
