package requests

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

// heldBackKeys remembers the keys whose checks clients have held back: the hot ones, and those that clients have named. Those clients
// keep the checks' events, so the node's answers may lack them until each has been saved or marked.
type heldBackKeys struct {
	// anyUntil is the latest time in any part. It is zero once they have been emptied.
	anyUntil flow.Deadline
	// parts divide the keys by their hashes, so that no sweep takes long.
	parts [256]heldBackPart
	// allUntil is for a flood, in which clients keep the updates of any key.
	allUntil atomic.Int64
}

type heldBackPart struct {
	mu    sync.Mutex
	until map[wire.KeyHash]flow.Instant
	// allUntil stands for the keys that had no room, and latest is the last time of any key.
	allUntil, latest flow.Instant
	sweepAt          flow.Instant
}

// maxKeysOfPart bounds all parts together at 448,000 keys, in about 9 MiB.
const maxKeysOfPart = 1750

// noteBacklog takes an operation with wire.Op.HasBacklog. Its client repeats that for as long as it is true.
func (h *heldBackKeys) noteBacklog(now flow.Instant) {
	h.allUntil.Store(int64(now + flow.BacklogShows))
}

func (h *heldBackKeys) partOf(key wire.KeyHash) *heldBackPart {
	return &h.parts[int(key)%len(h.parts)]
}

// add never shortens a key's time.
func (h *heldBackKeys) add(now flow.Instant, key wire.KeyHash, until flow.Instant) {
	h.partOf(key).add(now, key, until)
	h.anyUntil.Extend(until)
}

func (h *heldBackKeys) has(key []byte, at flow.Instant) bool {
	latest := h.anyUntil.Load()
	if int64(at) < latest {
		hash := wire.HashKey(key)
		return h.partOf(hash).has(hash, at)
	}
	if latest != 0 && int64(at) >= latest+int64(flow.DecayTime) && h.anyUntil.CompareAndSwap(latest, 0) {
		for i := range h.parts {
			h.parts[i].release(at)
		}
	}
	return false
}

func (p *heldBackPart) add(now flow.Instant, key wire.KeyHash, until flow.Instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.sweepAt {
		maps.DeleteFunc(p.until, func(_ wire.KeyHash, until flow.Instant) bool { return until <= now })
		p.sweepAt = now + flow.DecayTime
	}
	p.latest = max(p.latest, until)
	switch earlier, isKnown := p.until[key]; {
	case p.until == nil:
		p.until = map[wire.KeyHash]flow.Instant{key: until}
	case isKnown || len(p.until) < maxKeysOfPart:
		p.until[key] = max(earlier, until)
	default:
		p.allUntil = max(p.allUntil, until)
	}
}

func (p *heldBackPart) has(key wire.KeyHash, at flow.Instant) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return at < max(p.until[key], p.allUntil)
}

// release frees the memory of a part whose keys have all lapsed.
func (p *heldBackPart) release(now flow.Instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest <= now {
		p.until = nil
	}
}

// receiveHeldKeys takes the keys whose updates a client is keeping.
func (w *Worker) receiveHeldKeys(s *Session, message []byte) error {
	if !s.currentRights().Has(rightsOfSender) {
		return nil
	}
	if err := wire.VisitHeldKeys(message, func(key wire.HeldKey) { w.server.noteHeldKey(w.now, key) }); err != nil {
		return w.malformed(err)
	}
	return nil
}

func (s *Server) noteHeldKey(now flow.Instant, key wire.HeldKey) {
	if int(key.Shard) < len(s.config.Map.Shards) {
		until := now + min(key.Lasts, longestHeldBack)
		s.heldBack.add(now, key.Hash, until)
		s.readPath.NoteHeldBack(key.Shard, until)
	}
}

// longestHeldBack is the time in which a client saves or marks an event that it holds back by a cut of this moment.
const longestHeldBack = flow.DecayTime + replicaset.HintLasts

// flagIfHeldBack follows addLimit. As with other races, only the answer to a check that saves an event gets the flag.
func (op *operation) flagIfHeldBack(reply *wire.Reply) {
	h, query := &op.server.heldBack, &op.check.Query
	if op.hotKey && (op.Cut != 0 || reply.Cuts[max(op.HotKeys, 1)] != 0) {
		op.server.noteHeldKey(op.now, wire.HeldKey{Shard: op.Shard, Hash: wire.HashKey(query.Key), Lasts: longestHeldBack})
	}
	if query.Event.Use.CountsPending() || query.Event.IsSavedFirst() {
		h.flag(reply, query.Key, op.arrival)
	}
}

func (h *heldBackKeys) flag(answer *wire.Reply, key []byte, askedAt flow.Instant) {
	if answer.Status == wire.OK && (int64(askedAt) < h.allUntil.Load() || h.has(key, askedAt)) {
		answer.MayMissConcurrent = true
	}
}
