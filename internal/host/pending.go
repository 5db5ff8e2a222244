package host

import (
	"bytes"
	"container/list"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pendingList holds the live updates of one shard that this node has taken and not yet applied, by entity, so that a
// check that saves its event afterwards can count them. Nothing that it does for a check takes longer as it grows.
//
// It also holds the event of such a check that the node did not take, or then failed to log: the node may be refusing
// writes, or be standing in for the primary. Its sender is trying again meanwhile. Otherwise each of a burst of
// attempts would be the first, whenever writes are in trouble.
type pendingList struct {
	mu       sync.Mutex
	entries  []takenEntry               // oldest first
	overlays map[uint64]*engine.Overlay // by the hash of the entity's key; none is empty
	untaken  list.List                  // of *pendingUpdate, in the order in which they are forgotten
}

// takenEntry has an entry's commands, in the gatherer's buffer. Their updates are listed only when a check needs them.
type takenEntry struct {
	number   flow.EntryNumber
	commands []byte
	listed   int            // how many of those bytes
	updates  *pendingUpdate // the last that was listed
}

type pendingUpdate struct {
	engine.Pending
	entity   uint64
	overlay  *engine.Overlay
	earlier  *pendingUpdate // in its entry
	untaken  *list.Element  // nil if it is taken
	forgetAt flow.Instant   // for when it isn't taken; 0 unless it is the event of a check
}

var (
	pendingUpdates = sync.Pool{New: func() any { return new(pendingUpdate) }}
	overlays       = sync.Pool{New: func() any { return new(engine.Overlay) }}
	keySeed        = maphash.MakeSeed()
)

// Taken implements flow.Observer.
func (rp *ReadPath) Taken(shard shardmap.ShardID, entry flow.EntryNumber, commands []byte) {
	p := &rp.pending[shard]
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.entries); n == 0 || p.entries[n-1].number != entry {
		p.entries = append(p.entries, takenEntry{number: entry})
	}
	p.entries[len(p.entries)-1].commands = commands
}

// listTaken adds the updates of the commands that were taken since it last ran.
func (p *pendingList) listTaken() {
	first := len(p.entries)
	for first > 0 && p.entries[first-1].listed < len(p.entries[first-1].commands) {
		first--
	}
	for i := first; i < len(p.entries); i++ {
		e := &p.entries[i]
		for command := range codec.Commands(e.commands[e.listed:]) {
			p.listCommand(e, command)
		}
		e.listed = len(e.commands)
	}
}

// listCommand lets an update that is untaken keep its place, when its write comes after all.
func (p *pendingList) listCommand(e *takenEntry, command []byte) {
	var batch codec.Batch
	if !codec.IsCurrent(command) || !batch.Open(command) {
		return
	}
	for range batch.Count {
		key, body, time := batch.Next()
		if key == nil {
			continue
		}
		entity := maphash.Bytes(keySeed, key)
		var u *pendingUpdate
		if p.untaken.Len() > 0 {
			u = p.find(entity, batch.Version, time, body)
		}
		if u != nil && u.untaken != nil {
			p.untaken.Remove(u.untaken)
		} else {
			u = p.add(entity, batch.Version, time, body)
		}
		u.untaken, u.earlier, e.updates = nil, e.updates, u
	}
}

func (p *pendingList) find(entity uint64, version uint32, time int64, body []byte) *pendingUpdate {
	if overlay := p.overlays[entity]; overlay != nil {
		if found := overlay.Find(version, time, body); found != nil {
			return found.Holder.(*pendingUpdate)
		}
	}
	return nil
}

func (p *pendingList) add(entity uint64, version uint32, time int64, body []byte) *pendingUpdate {
	u := pendingUpdates.Get().(*pendingUpdate)
	u.Body, u.Time, u.Version, u.Holder = body, time, version, u
	u.entity, u.overlay = entity, p.overlays[entity]
	if u.overlay == nil {
		if p.overlays == nil {
			p.overlays = map[uint64]*engine.Overlay{}
		}
		u.overlay = overlays.Get().(*engine.Overlay)
		p.overlays[entity] = u.overlay
	}
	u.overlay.Add(&u.Pending)
	return u
}

func (p *pendingList) remove(u *pendingUpdate) {
	u.overlay.Remove(&u.Pending)
	if u.overlay.Len() == 0 {
		delete(p.overlays, u.entity)
		overlays.Put(u.overlay)
	}
	*u = pendingUpdate{}
	pendingUpdates.Put(u)
}

// keepUntaken has an update counted for UntakenFor from now on.
func (p *pendingList) keepUntaken(now flow.Instant, u *pendingUpdate) {
	if u.untaken != nil {
		p.untaken.Remove(u.untaken)
	}
	u.forgetAt, u.untaken = now+flow.UntakenFor, p.untaken.PushBack(u)
}

// forget drops the untaken updates that have been kept long enough, or that are too many.
func (p *pendingList) forget(now flow.Instant) {
	for p.untaken.Len() > 0 {
		oldest := p.untaken.Front().Value.(*pendingUpdate)
		if now < oldest.forgetAt && p.untaken.Len() <= flow.MaxUntaken {
			return
		}
		p.untaken.Remove(oldest.untaken)
		p.remove(oldest)
	}
}

// Finished implements flow.Observer.
func (rp *ReadPath) Finished(now flow.Instant, shard shardmap.ShardID, entry flow.EntryNumber, applied bool) {
	p := &rp.pending[shard]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.untaken.Len() > 0 {
		p.listTaken() // the entry may have some of them
	}
	i := slices.IndexFunc(p.entries, func(e takenEntry) bool { return e.number == entry })
	if i < 0 {
		return // it has only imports
	}
	for next := p.entries[i].updates; next != nil; {
		u := next
		next = u.earlier
		if applied || now >= u.forgetAt {
			p.remove(u)
		} else {
			p.keepUntaken(now, u)
		}
	}
	p.entries = slices.Delete(p.entries, i, i+1)
	p.forget(now)
}

// read calls its argument with the updates of a check's entity, its own among them. taken says that the event is in the
// node's hands as a write.
//
// No update leaves the list meanwhile, and one that left earlier is in the state, so none is missed.
func (p *pendingList) read(now flow.Instant, key []byte, version uint32, own codec.OwnEvent, read func(*engine.Overlay)) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listTaken()
	p.forget(now)
	entity := maphash.Bytes(keySeed, key)
	taken = len(own.Body) == 0 || p.noteCheck(now, entity, version, own)
	overlay := p.overlays[entity]
	if overlay == nil {
		overlay = overlays.Get().(*engine.Overlay)
		defer overlays.Put(overlay)
	}
	read(overlay)
	return taken
}

// noteCheck makes sure that the list has a check's event, and reports whether it is taken.
func (p *pendingList) noteCheck(now flow.Instant, entity uint64, version uint32, own codec.OwnEvent) (taken bool) {
	u := p.find(entity, version, own.Time, own.Body)
	if u == nil {
		u = p.add(entity, version, own.Time, bytes.Clone(own.Body))
	} else if u.untaken == nil {
		u.forgetAt = now + flow.UntakenFor
		return true
	}
	p.keepUntaken(now, u)
	return false
}

// readShard answers a query from a copy's state, and from what is pending if the query asks for that.
func (rp *ReadPath) readShard(dst []byte, id shardmap.ShardID, shard *engine.Shard, query []byte, clock Clock, wallMs int64, large bool) (answer []byte, position uint64, err error) {
	read := func(pending *engine.Overlay) {
		if large {
			answer, position, err = shard.ReadOver(dst, query, pending, wallMs)
		} else {
			answer, position, err = shard.ReadWithin(dst, query, pending, wallMs, SmallAnswerBytes)
		}
	}
	version, key, event := codec.EventOfQuery(query)
	if !event.Use.CountsPending() {
		read(nil)
		return answer, position, err
	}
	taken := rp.pending[id].read(clock.Mono(), key, version, event, read)
	if err == nil && (taken || codec.Outcome(answer[len(dst)]) == codec.Duplicate) {
		answer[len(dst)] |= byte(codec.VerdictTaken)
	}
	return answer, position, err
}
