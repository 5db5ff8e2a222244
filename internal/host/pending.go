package host

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pendingList holds the live updates of one shard that this node has taken and not yet applied, in order, so that a
// check that saves its event afterwards can count them.
//
// It also holds the event of such a check that the node did not take, or then failed to log: the node may be refusing
// writes, or be standing in for the primary. Its sender is trying again meanwhile. Otherwise each of a burst of
// attempts would be the first, whenever writes are in trouble.
type pendingList struct {
	mu      sync.Mutex
	entries []takenEntry // oldest first
	hashes  []updateHash // apart, for a quick scan
	updates []pendingUpdate
	// untaken is how many of the updates are, and forgetAt is no later than the first of their deadlines.
	untaken  int
	forgetAt flow.Instant
	// busy keeps the overlays of entities that have many updates, until any update leaves the list.
	busy map[string]*entityOverlay
	slab []byte // for the untaken
}

// takenEntry has an entry's commands, in the gatherer's buffer. Their updates are listed only when a check needs them.
type takenEntry struct {
	number   flow.EntryNumber
	commands []byte
	listed   int // how many of those bytes
}

type pendingUpdate struct {
	key, body []byte
	time      int64
	entry     flow.EntryNumber // 0 if it isn't taken
	forgetAt  flow.Instant     // for when it isn't taken; 0 unless it is the event of a check
	version   uint32
}

// updateHash lets a scan pass over other entities' updates, and over an entity's other updates, without fetching them.
type updateHash struct{ key, id uint32 }

func (u *pendingUpdate) hash() updateHash {
	h := updateHash{key: uint32(maphash.Bytes(keySeed, u.key))}
	if len(u.body) > 0 {
		h.id = binary.LittleEndian.Uint32(u.body)
	}
	return h
}

// entityOverlay has an entity's updates among the first scanned of the list.
type entityOverlay struct {
	engine.Overlay
	scanned int
}

// busyUpdates is the size from which an overlay is worth keeping for its entity's next read.
const busyUpdates = 4

var (
	overlays = sync.Pool{New: func() any { return new(entityOverlay) }}
	keySeed  = maphash.MakeSeed()
)

func (o *entityOverlay) release() {
	o.Reset()
	o.scanned = 0
	overlays.Put(o)
}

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
	for i := range p.entries {
		e := &p.entries[i]
		for command := range codec.Commands(e.commands[e.listed:]) {
			p.listCommand(e.number, command)
		}
		e.listed = len(e.commands)
	}
}

func (p *pendingList) listCommand(entry flow.EntryNumber, command []byte) {
	var batch codec.Batch
	if !codec.IsCurrent(command) || !batch.Open(command) {
		return
	}
	for range batch.Count {
		key, body, time := batch.Next()
		update := pendingUpdate{key: key, body: body, time: time, entry: entry, version: batch.Version}
		if key != nil && !p.adopt(&update) {
			p.add(update)
		}
	}
}

// keep returns a copy of some bytes.
func (p *pendingList) keep(data []byte) []byte {
	const slabBytes = 4 << 10
	if len(data) > slabBytes/2 {
		return bytes.Clone(data)
	}
	if len(data) > cap(p.slab)-len(p.slab) {
		p.slab = make([]byte, 0, slabBytes)
	}
	p.slab = append(p.slab, data...)
	return p.slab[len(p.slab)-len(data):]
}

func (p *pendingList) add(u pendingUpdate) {
	p.hashes, p.updates = append(p.hashes, u.hash()), append(p.updates, u)
}

// adopt reports whether the list ends, or nearly, with the same update untaken, which it then marks as taken. That is
// how a check that leaves its event out arrives. Missing one costs only room, since an overlay counts each ID once.
func (p *pendingList) adopt(taken *pendingUpdate) bool {
	const reach = 8
	if p.untaken == 0 {
		return false
	}
	for i := max(len(p.updates)-reach, 0); i < len(p.updates); i++ {
		if u := &p.updates[i]; u.entry == 0 && u.equals(taken) {
			u.entry = taken.entry
			p.untaken--
			return true
		}
	}
	return false
}

func (u *pendingUpdate) equals(other *pendingUpdate) bool {
	return u.time == other.time && u.version == other.version && bytes.Equal(u.body, other.body) && bytes.Equal(u.key, other.key)
}

// Finished implements flow.Observer.
func (rp *ReadPath) Finished(now flow.Instant, shard shardmap.ShardID, entry flow.EntryNumber, applied bool) {
	p := &rp.pending[shard]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.untaken > 0 {
		p.listTaken() // the entry may adopt some
	}
	p.entries = slices.DeleteFunc(p.entries, func(e takenEntry) bool { return e.number == entry })
	if len(p.updates) == 0 {
		return
	}
	p.prune(now, func(u *pendingUpdate) bool {
		if u.entry != entry {
			return false
		}
		u.entry = 0
		return applied
	})
}

// prune drops the updates that are done, and the untaken ones that no check brought or that have been kept long enough.
func (p *pendingList) prune(now flow.Instant, done func(*pendingUpdate) bool) {
	kept, surplus := 0, 0
	if p.untaken > flow.MaxUntaken {
		surplus = p.untaken - flow.MaxUntaken/2
	}
	p.untaken, p.forgetAt = 0, flow.Never
	for i := range p.updates {
		u := &p.updates[i]
		switch {
		case done(u), u.entry == 0 && now >= u.forgetAt:
			continue
		case u.entry == 0 && surplus > 0:
			surplus--
			continue
		case u.entry == 0:
			p.untaken, p.forgetAt = p.untaken+1, min(p.forgetAt, u.forgetAt)
		}
		p.hashes[kept], p.updates[kept] = p.hashes[i], *u
		kept++
	}
	p.hashes, p.updates = p.hashes[:kept], slices.Delete(p.updates, kept, len(p.updates))
	if kept == 0 && cap(p.updates) > flow.MaxUntaken {
		p.hashes, p.updates = nil, nil
	}
	for _, o := range p.busy {
		o.release()
	}
	clear(p.busy)
}

// read calls its argument with the updates of a check's entity, its own among them. taken says that the event is in the node's hands as a write.
//
// No update leaves the list meanwhile, and one that left earlier is in the state, so none is missed.
func (p *pendingList) read(now flow.Instant, own pendingUpdate, read func(*engine.Overlay)) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listTaken()
	// While writes are refused, an event is due at nearly every read, and each pruning costs all the overlays.
	if p.untaken > flow.MaxUntaken || p.untaken > 0 && now-p.forgetAt >= flow.MaxBacklog {
		p.prune(now, func(*pendingUpdate) bool { return false })
	}
	hash := own.hash()
	taken = len(own.body) == 0 || p.noteCheck(now, hash, own)

	o, wasBusy := p.busy[string(own.key)]
	if !wasBusy {
		o = overlays.Get().(*entityOverlay)
	}
	hashes, i := p.hashes, o.scanned
	for ; i < len(hashes); i++ {
		if hashes[i].key != hash.key {
			continue
		}
		if u := &p.updates[i]; bytes.Equal(u.key, own.key) && !o.Add(u.version, u.time, u.body) {
			break
		}
	}
	o.scanned = i
	read(&o.Overlay)
	switch {
	case wasBusy:
	case o.Len() < busyUpdates:
		o.release()
	case p.busy == nil:
		p.busy = map[string]*entityOverlay{string(own.key): o}
	default:
		p.busy[string(own.key)] = o
	}
	return taken
}

// noteCheck makes sure that the list has a check's event, and reports whether it is taken.
func (p *pendingList) noteCheck(now flow.Instant, hash updateHash, own pendingUpdate) (taken bool) {
	own.forgetAt = now + flow.UntakenFor
	for i, other := range slices.Backward(p.hashes) {
		if u := &p.updates[i]; other == hash && u.equals(&own) {
			u.forgetAt = own.forgetAt
			return u.entry != 0
		}
	}
	if p.untaken == 0 {
		p.forgetAt = own.forgetAt
	}
	own.key, own.body = p.keep(own.key), p.keep(own.body)
	p.add(own)
	p.untaken++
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
	own := pendingUpdate{key: key, body: event.Body, time: event.Time, version: version}
	taken := rp.pending[id].read(clock.Mono(), own, read)
	if err == nil && (taken || codec.Outcome(answer[len(dst)]) == codec.Duplicate) {
		answer[len(dst)] |= byte(codec.VerdictTaken)
	}
	return answer, position, err
}
