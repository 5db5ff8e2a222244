package host

import (
	"bytes"
	"container/list"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pendingList holds the live updates of one shard that this node has taken and not yet applied, so that a check that
// saves its event afterwards can count them. Nothing that it does for a check takes longer as it grows.
//
// It also holds the event of such a check that the node did not take, or then failed to log: the node may be refusing
// writes, or be standing in for the primary. Its sender is trying again meanwhile. Otherwise each of a burst of
// attempts would be the first, whenever writes are in trouble.
type pendingList struct {
	mu    sync.Mutex
	taken takenLog
	// kept has the overlays that are long or have an untaken update, until they are empty. Others last for one read.
	kept    map[entityHash]*entityOverlay
	untaken list.List // of *pendingUpdate, in the order in which they are forgotten
}

// entityOverlay has an entity's untaken updates, and its taken ones up to a number.
type entityOverlay struct {
	engine.Overlay
	entity  entityHash
	upTo    int
	untaken int
	kept    bool
}

// pendingUpdate is an update in an overlay.
type pendingUpdate struct {
	engine.Pending
	overlay *entityOverlay
	number  int // in the takenLog; 0 if it is untaken
	// While it is untaken:
	place    *list.Element
	forgetAt flow.Instant
}

var (
	overlays       = sync.Pool{New: func() any { return new(entityOverlay) }}
	pendingUpdates = sync.Pool{New: func() any { return new(pendingUpdate) }}
)

func (o *entityOverlay) add(version uint32, time int64, body []byte) *pendingUpdate {
	u := pendingUpdates.Get().(*pendingUpdate)
	u.Version, u.Time, u.Body, u.Holder, u.overlay = version, time, body, u, o
	o.Add(&u.Pending)
	return u
}

func holderOf(p *engine.Pending) *pendingUpdate {
	if p == nil {
		return nil
	}
	return p.Holder.(*pendingUpdate)
}

// Taken implements flow.Observer.
func (rp *ReadPath) Taken(shard shardmap.ShardID, entry flow.EntryNumber, commands []byte) {
	p := &rp.pending[shard]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken.take(entry, commands)
}

// Finished implements flow.Observer.
func (rp *ReadPath) Finished(now flow.Instant, shard shardmap.ShardID, entry flow.EntryNumber, applied bool) {
	p := &rp.pending[shard]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.untaken.Len() > 0 {
		p.taken.list() // the entry may have some of them
	}
	if applied && len(p.kept) == 0 {
		p.taken.finish(entry, nil)
		return
	}
	p.taken.finish(entry, func(taken *takenUpdate) {
		staysCounted := !applied && now < taken.forgetAt
		if taken.counted == nil && (staysCounted || p.hasUntaken(taken.entity)) {
			p.keep(p.overlayOf(taken.entity))
		}
		switch u := taken.counted; {
		case u == nil:
		case applied || max(taken.forgetAt, u.forgetAt) <= now:
			p.remove(u)
		default:
			p.setUntaken(now, u)
		}
	})
	p.forget(now)
}

func (p *pendingList) hasUntaken(entity entityHash) bool {
	return p.untaken.Len() > 0 && p.kept[entity] != nil && p.kept[entity].untaken > 0
}

// overlayOf returns an overlay with all of an entity's listed updates.
func (p *pendingList) overlayOf(entity entityHash) *entityOverlay {
	o := p.kept[entity]
	if o == nil {
		o = overlays.Get().(*entityOverlay)
		o.entity, o.upTo, o.kept = entity, 0, false
	}
	var space [16]int
	for _, number := range slices.Backward(p.taken.since(space[:0], entity, o.upTo)) {
		taken := p.taken.at(number)
		var u *pendingUpdate
		if o.untaken > 0 { // its write may have come after all
			u = holderOf(o.Find(taken.version, taken.time, taken.body))
		}
		if u == nil || u.place == nil {
			u = o.add(taken.version, taken.time, taken.body)
		}
		p.unlist(u)
		u.number, taken.counted = number, u
	}
	o.upTo = p.taken.newest()
	return o
}

func (p *pendingList) keep(o *entityOverlay) {
	if p.kept == nil {
		p.kept = map[entityHash]*entityOverlay{}
	}
	p.kept[o.entity], o.kept = o, true
}

// unlist makes an update neither taken nor untaken.
func (p *pendingList) unlist(u *pendingUpdate) {
	if u.number != 0 {
		p.taken.at(u.number).counted = nil
	}
	if u.place != nil {
		p.untaken.Remove(u.place)
		u.overlay.untaken--
	}
	u.number, u.place = 0, nil
}

// setUntaken has an update counted for UntakenFor from now on.
func (p *pendingList) setUntaken(now flow.Instant, u *pendingUpdate) {
	p.unlist(u)
	u.forgetAt, u.place = now+flow.UntakenFor, p.untaken.PushBack(u)
	u.overlay.untaken++
}

func (p *pendingList) remove(u *pendingUpdate) {
	o := u.overlay
	p.unlist(u)
	o.Remove(&u.Pending)
	*u = pendingUpdate{}
	pendingUpdates.Put(u)
	if o.kept && o.Len() == 0 {
		delete(p.kept, o.entity)
		overlays.Put(o)
	}
}

// forget drops the untaken updates that have been kept long enough, or that are too many.
func (p *pendingList) forget(now flow.Instant) {
	for p.untaken.Len() > 0 {
		oldest := p.untaken.Front().Value.(*pendingUpdate)
		if now < oldest.forgetAt && p.untaken.Len() <= flow.MaxUntaken {
			return
		}
		p.remove(oldest)
	}
}

// read calls its argument with the updates of a check's entity, its own among them. taken says that the event is in the
// node's hands as a write.
//
// No update leaves the list meanwhile, and one that left earlier is in the state, so none is missed.
func (p *pendingList) read(now flow.Instant, key []byte, version uint32, own codec.OwnEvent, read func(*engine.Overlay)) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken.list()
	p.forget(now)
	o := p.overlayOf(hashEntity(key))
	taken = len(own.Body) == 0 || p.noteCheck(now, o, version, own)
	read(&o.Overlay)
	switch {
	case o.kept:
	case o.Long() || o.untaken > 0:
		p.keep(o)
	default:
		for o.Len() > 0 {
			p.remove(holderOf(o.Newest()))
		}
		overlays.Put(o)
	}
	return taken
}

// noteCheck makes sure that an overlay has a check's event, and reports whether it is taken.
func (p *pendingList) noteCheck(now flow.Instant, o *entityOverlay, version uint32, own codec.OwnEvent) (taken bool) {
	u := holderOf(o.Find(version, own.Time, own.Body))
	if u == nil {
		u = o.add(version, own.Time, bytes.Clone(own.Body))
	}
	if u.number == 0 {
		p.setUntaken(now, u)
		return false
	}
	p.taken.at(u.number).forgetAt = now + flow.UntakenFor
	return true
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
