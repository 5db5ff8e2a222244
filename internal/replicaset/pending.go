package replicaset

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pendingList holds the live updates of one shard that this node has not applied, so that checks can count them.
//
// An update is in one of two places. It is in an admitted entry from when the node admits it as a write until that entry is
// applied or fails (pendinginbox.go). It is a hint if a check has counted it and no write of it is under way (pendinghints.go).
//
// Only checks wait for mu, which is held while one is answered. Writes go through the inbox, and the host uses only TryLock.
type pendingList struct {
	inbox    pendingInbox
	tail     openTail
	kept     keptAnswers
	readPath *ReadPath
	// These copy those of the hints for the host. The first is a replica.Instant.
	refusalsFlagUntil atomic.Int64
	refusedKeys       atomic.Pointer[tail.Keys]
	// failures counts the admitted entries that have failed, and unsaved those and the ones whose shard has refused some update.
	failures, unsaved atomic.Uint64
	// owedSince is when the node's oldest debt to the shard arose, as a replica.Instant, or flow.Never.
	owedSince atomic.Int64

	mu adaptive.Mutex
	// entries are the unfinished ones, as of the last refresh. The first was opened at oldestOpenedAt.
	entries        []*admittedEntry
	oldestOpenedAt replica.Instant
	hints          hints
	// busy has the overlays of entities with many updates. They last until the next sweep.
	busy map[string]*engine.Overlay
	// cleared has the memory of those that the last sweep dropped. A bot's would otherwise grow to megabytes twice a second, while checks wait.
	cleared map[string]*engine.Overlay
	// These have the bit of each of those entities' tags, which spares most other keys a search.
	busyTags, clearedTags uint64
	// busyEpoch is the epoch in which this node led the shard when they were made, or 0 if it didn't.
	busyEpoch replica.Epoch
	sweepAt   replica.Instant
	// few is the usual room of entries.
	few [2 * fewEntries]*admittedEntry
}

// pendingUpdate is an update, as a batch or a query carries it.
type pendingUpdate struct {
	key, body []byte
	time      int64
	version   uint32
	// isOwed says that a check has brought it, and that no primary has yet tried to save it early.
	isOwed bool
	// salt is that of its sender's command, by which the shard tells the sender that its own call has saved the event.
	salt uint64
}

// appendCommand appends a live command that has only this update.
func (u *pendingUpdate) appendCommand(dst []byte) []byte {
	query := codec.ParsedQuery{Version: u.version, Key: u.key, Event: codec.OwnEvent{Time: u.time, Body: u.body}}
	return query.AppendCommand(dst, u.salt)
}

func hashKey(key []byte) uint64 { return xxh3.Hash(key) }

func (t keyTag) bit() uint64 { return 1 << (t % 64) }

const (
	// manyEntries is how many entries a shard has under way on a node that is about to refuse writes.
	manyEntries = 3 * flow.MaxBacklog / 2 / flow.RoundInterval
	// busyUpdates is the size from which an overlay is worth keeping for its entity's next read.
	busyUpdates = 16
	// sweepInterval is how long an overlay is kept, and so how long it may count an update that was rejected.
	sweepInterval = 500 * time.Millisecond
)

var overlays = sync.Pool{New: func() any { return new(engine.Overlay) }}

func releaseOverlay(o *engine.Overlay) {
	o.Reset()
	overlays.Put(o)
}

// openOverlay is an entity's overlay during one check.
type openOverlay struct {
	*engine.Overlay
	key  []byte
	hash uint64
	// isBusy says that the list keeps it. isPartial says that it lacks the entity's hints, so that the list can't.
	isBusy, isPartial bool
	// omitsHints says that the entity has, or may have had, hints that the overlay lacks.
	omitsHints bool
}

// open returns the pending updates of an entity. The caller holds mu until it has called close. No update leaves the list meanwhile,
// and one that left earlier is in the shard's state, so none is missed.
func (p *pendingList) open(now Time, v *View, key []byte, withHints bool) openOverlay {
	p.refresh(now, v)
	o := openOverlay{key: key, hash: hashKey(key)}
	o.isPartial = !withHints && p.hints.byEntity[o.hash] != nil && p.keepsUnsavedHints(v, o.hash)
	o.omitsHints = o.isPartial || p.hints.mayHaveDropped(o.hash)
	if !o.isPartial && p.busyTags&keyTag(o.hash).bit() != 0 {
		o.Overlay, o.isBusy = p.busy[string(key)]
	}
	if !o.isBusy {
		o.Overlay = p.newOverlay(key, o.hash, !o.isPartial)
	}
	o.Findings = engine.Findings{}
	return o
}

// keepsUnsavedHints forgets an entity's oldest hints as far as the shard has saved them, and reports whether any are left.
func (p *pendingList) keepsUnsavedHints(v *View, hash uint64) bool {
	for len(p.hints.byEntity[hash]) > 0 {
		oldest := p.hints.byEntity[hash][0]
		if !v.Machine.Shard.HasSaved(oldest.key, oldest.body) {
			return true
		}
		p.hints.forget(oldest)
	}
	return false
}

// close keeps a large overlay for its entity's next check. listsOwn says that the check's event has been admitted or has become a
// hint. Otherwise no later check may count it, so an overlay that holds it is dropped.
func (p *pendingList) close(o openOverlay, listsOwn bool) {
	if !o.isBusy {
		for body := range o.Saved() {
			p.hints.remove(o.hash, body)
		}
	}
	switch spoilt := o.AwaitsAdmission && !listsOwn; {
	case o.isBusy && spoilt:
		delete(p.busy, string(o.key))
		releaseOverlay(o.Overlay)
	case o.isBusy:
	case spoilt || o.isPartial || o.Len() < busyUpdates:
		releaseOverlay(o.Overlay)
	default:
		// Only on a primary does every write come through this list.
		if p.busyEpoch != 0 {
			o.CatchUp = p.listNewlyAdmitted
		}
		if p.busy == nil {
			p.busy = map[string]*engine.Overlay{}
		}
		p.busy[string(o.key)] = o.Overlay
		p.busyTags |= keyTag(o.hash).bit()
	}
}

// unlock releases mu. If the list has no hints and no busy overlays, it lets the inbox discard the entries that are applied
// before any read has seen them.
func (p *pendingList) unlock() {
	p.inbox.watched.Store(p.isWatching())
	if p.refusedKeys.Load() != p.hints.refusedKeys {
		p.refusedKeys.Store(p.hints.refusedKeys)
	}
	if until := p.hints.refusalsFlagUntil(); until != p.flagsUntil() {
		p.refusalsFlagUntil.Store(int64(until))
	}
	p.mu.Unlock()
}

func (p *pendingList) isWatching() bool { return len(p.busy) > 0 || !p.hints.isEmpty() }

// flagsUntil returns until when a successor must flag its answers, for the events that this primary has refused. It may still cover an
// event that has been saved since the last refresh.
func (p *pendingList) flagsUntil() replica.Instant {
	return replica.Instant(p.refusalsFlagUntil.Load())
}

// newOverlay collects an entity's admitted updates in the order of the log, and then its hints. It goes through the tags of all
// admitted updates, which takes less time than keeping an index of them would.
func (p *pendingList) newOverlay(key []byte, hash uint64, withHints bool) *engine.Overlay {
	o := p.emptyOverlay(key, hash)
	for _, e := range p.entries {
		for i, tag := range e.tags {
			if tag != keyTag(hash) {
				continue
			}
			if u := e.update(i); bytes.Equal(u.key, key) {
				o.Add(u.version, u.time, u.body, true)
			}
		}
	}
	if !withHints {
		return o
	}
	for _, u := range p.hints.ofEntity(hash) {
		if bytes.Equal(u.key, key) {
			o.Add(u.version, u.time, u.body, false)
		}
	}
	return o
}

func (p *pendingList) emptyOverlay(key []byte, hash uint64) *engine.Overlay {
	if p.clearedTags&keyTag(hash).bit() != 0 {
		if o := p.cleared[string(key)]; o != nil {
			delete(p.cleared, string(key))
			return o
		}
	}
	return overlays.Get().(*engine.Overlay)
}

// refresh processes the inbox's new entries, and expires overlays and hints.
func (p *pendingList) refresh(now Time, v *View) {
	var epoch replica.Epoch
	if v.LeaseUntil != 0 {
		epoch = v.Epoch
	}
	if epoch != p.busyEpoch || now.Mono >= p.sweepAt {
		p.dropBusy()
		p.busyEpoch = epoch
	}
	var room [manyEntries]entryState
	p.entries, p.oldestOpenedAt = emptied(p.entries), now.Mono
	for _, state := range p.inbox.drain(room[:0]) {
		if state.finished {
			p.finish(now, state)
		} else {
			p.list(state)
			p.entries, p.oldestOpenedAt = append(p.entries, state.entry), min(p.oldestOpenedAt, state.openedAt)
		}
	}
	if p.tail.hasHints.Load() {
		p.addLentHints(now)
	}
	if now.Mono >= p.sweepAt {
		if p.sweepAt = now.Mono + sweepInterval; epoch != 0 && !p.hints.isEmpty() {
			p.collectEarlyHints(v)
		}
		p.hints.sweep(now.Mono, p.flagsMayEndBy(now.Mono))
	}
}

// flagsMayEndBy returns the time by which hints expire. It stands still before the hint of a debt would, however long the log takes to settle that.
func (p *pendingList) flagsMayEndBy(now replica.Instant) replica.Instant {
	const margin = HintLasts - time.Second // a debt's time is rounded
	return min(now-margin, replica.Instant(p.owedSince.Load())) + margin
}

// listNewlyAdmitted adds to the busy overlays the updates that were admitted since refresh. A delayed read could otherwise find an
// update applied to the shard that its overlay has never listed.
func (p *pendingList) listNewlyAdmitted() {
	var room [manyEntries]entryState
	for _, state := range p.inbox.peek(room[:0]) {
		p.list(state)
	}
}

func (p *pendingList) dropBusy() {
	for _, o := range p.cleared {
		releaseOverlay(o)
	}
	clear(p.cleared)
	for _, o := range p.busy {
		o.Clear()
	}
	p.busy, p.cleared = p.cleared, p.busy
	p.busyTags, p.clearedTags = 0, p.busyTags
}

// list parses the commands that were added to an entry since the last call, and adds their updates to the busy overlays.
func (p *pendingList) list(state entryState) {
	e := state.entry
	first := len(e.tags)
	e.list(state.commands)
	for i := first; i < len(e.tags); i++ {
		if p.busyTags&e.tags[i].bit() == 0 {
			continue
		}
		u := e.update(i)
		if o := p.busy[string(u.key)]; o != nil {
			o.Add(u.version, u.time, u.body, true)
		}
	}
}

// finish removes the hints of an entry that has been applied. The updates of one that has failed become hints, since checks may
// have counted them and their senders will try again. One that no check can have counted doesn't: if it is early, it would count later.
func (p *pendingList) finish(now Time, state entryState) {
	e, openedAtMs := state.entry, now.WallMs-(now.Mono-state.openedAt).Milliseconds()
	if p.isWatching() || !state.applied {
		p.list(state)
	}
	for i := 0; i < len(e.tags) && (!state.applied || !p.hints.isEmpty()); i++ {
		if u := e.update(i); state.applied {
			p.hints.remove(hashKey(u.key), u.body)
		} else if !engine.IsTooLateToCount(u.time, openedAtMs) && !engine.IsTooEarlyToCount(u.time, now.WallMs) {
			p.hints.add(now.Mono, hashKey(u.key), u, false)
		}
	}
	if !state.applied {
		p.dropBusy() // the overlays mark this entry's updates as admitted
	}
	state.recycle()
}

// sweepPending expires the overlays and hints of the shards that get no checks.
func (h *Host) sweepPending() {
	var noCopy View
	for id := range h.readPath.pending {
		h.readPath.pending[id].kept.expire(h.now.Mono)
		// A check that holds the lock sweeps by itself.
		if p := &h.readPath.pending[id]; p.mu.TryLock() {
			if h.now.Mono >= p.sweepAt || p.flagsUntil() > h.now.Mono {
				p.refresh(h.now, cmp.Or(h.readPath.View(shardmap.ShardID(id)), &noCopy))
			}
			p.unlock()
		}
	}
}
