package requests

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

// heldBackKeys remembers the keys whose updates clients are keeping, and have named. The node's answers may lack those updates.
type heldBackKeys struct {
	shards []heldBackShard
	// names counts those of all shards.
	names atomic.Int64
}

type heldBackShard struct {
	// latest is the last time of any name. It is zero once they are all gone.
	latest atomic.Int64

	mu    sync.Mutex
	names map[namedKey][]keyName
	// allUntil stands for the names that had no room.
	allUntil, sweepAt flow.Instant
	// unlisted is the sum of those names' hashes, less that of the unknown names that were withdrawn since. It returns to zero only if the two match.
	unlisted uint64
}

// namedKey is a wire.KeyHash, or allKeys.
type namedKey int64

const allKeys namedKey = -1

type keyName struct {
	serial uint32
	until  flow.Instant
}

// maxKeyNames take about 20 MiB.
const maxKeyNames = 300_000

// take adds, renews or withdraws a name. It never shortens the time of one that stays.
func (h *heldBackKeys) take(now flow.Instant, key wire.HeldKey, lasts flow.Instant) {
	if int(key.Shard) >= len(h.shards) {
		return
	}
	s, named := &h.shards[key.Shard], namedKey(key.Hash)
	if key.AllKeys {
		named = allKeys
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	h.sweepIfDue(s, now)
	names, latest := s.names[named], flow.Instant(s.latest.Load())
	switch i := slices.IndexFunc(names, func(n keyName) bool { return n.serial == key.Serial }); {
	case key.Withdrawn && i < 0:
		if s.unlisted -= hashName(named, key.Serial); s.unlisted == 0 {
			s.allUntil = 0
		}
	case key.Withdrawn && len(names) == 1:
		h.names.Add(-1)
		delete(s.names, named)
	case key.Withdrawn:
		h.names.Add(-1)
		s.names[named] = slices.Delete(names, i, i+1)
	case i >= 0:
		names[i].until = max(names[i].until, now+lasts)
	case h.names.Load() >= maxKeyNames:
		if now >= s.allUntil {
			s.unlisted = 0
		}
		s.allUntil, s.unlisted = max(s.allUntil, now+lasts), s.unlisted+hashName(named, key.Serial)
	default:
		if h.names.Add(1); s.names == nil {
			s.names = map[namedKey][]keyName{}
		}
		s.names[named] = append(names, keyName{key.Serial, now + lasts})
	}
	switch {
	case !key.Withdrawn:
		latest = max(latest, now+lasts)
	case len(s.names) == 0:
		s.names, latest = nil, s.allUntil
	}
	s.latest.Store(int64(latest))
}

func hashName(key namedKey, serial uint32) uint64 {
	return maphash.Comparable(hotSeed, [2]int64{int64(key), int64(serial)})
}

// sweepIfDue forgets the names that have lapsed.
func (h *heldBackKeys) sweepIfDue(s *heldBackShard, now flow.Instant) {
	if now < s.sweepAt {
		return
	}
	s.sweepAt = now + flow.NameLasts/8
	for hash, names := range s.names {
		s.names[hash] = slices.DeleteFunc(names, func(n keyName) bool { return n.until <= now })
		h.names.Add(int64(len(s.names[hash]) - len(names)))
	}
	maps.DeleteFunc(s.names, func(_ namedKey, names []keyName) bool { return len(names) == 0 })
}

// freeLapsed frees the memory of the shards whose names have all lapsed.
func (h *heldBackKeys) freeLapsed(now flow.Instant) {
	for i := range h.shards {
		if s := &h.shards[i]; s.latest.Load() != 0 {
			s.mu.Lock()
			if h.sweepIfDue(s, now); len(s.names) == 0 && s.allUntil <= now {
				s.names = nil
				s.latest.Store(0)
			}
			s.mu.Unlock()
		}
	}
}

func (h *heldBackKeys) has(shard shardmap.ShardID, key []byte, at flow.Instant) bool {
	if int(shard) >= len(h.shards) || int64(at) >= h.shards[shard].latest.Load() {
		return false
	}
	s := &h.shards[shard]
	s.mu.Lock()
	defer s.mu.Unlock()
	stands := func(n keyName) bool { return at < n.until }
	return at < s.allUntil || slices.ContainsFunc(s.names[allKeys], stands) || slices.ContainsFunc(s.names[namedKey(wire.HashKey(key))], stands)
}

// receiveHeldKeys takes the keys whose updates a client is keeping.
func (w *Worker) receiveHeldKeys(s *Session, message []byte) error {
	if !s.currentRights().Has(rightsOfSender) {
		return nil
	}
	err := wire.VisitHeldKeys(message, func(key wire.HeldKey) { w.server.heldBack.take(w.now, key, flow.NameLasts) })
	if err != nil {
		return w.malformed(err)
	}
	return nil
}

// mayLackHeldBack is asked before an answer is made, since a name may be withdrawn as soon as its update is saved. As with other races,
// only the answer to a check that saves an event gets the flag.
func (h *heldBackKeys) mayLackHeldBack(check *replicaset.Check, askedAt flow.Instant) bool {
	event := &check.Query.Event
	return (event.Use.CountsPending() || event.IsSavedFirst() || check.SavesFirst) && h.has(check.Shard, check.Query.Key, askedAt)
}
