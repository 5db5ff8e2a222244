package node

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// One update in sampleOneIn is counted, in a sketch of hotCounters entities.
	sampleOneIn = 32
	hotCounters = 256
	hotListed   = 10
	// An entity with more than 1/fairShare of a node's bytes is the first to be pushed back.
	fairShare = 10
)

// hotEntities finds the entities that take the most bytes, with a Misra-Gries
// sketch over a sample of the updates that are offered, admitted or not.
type hotEntities struct {
	// top is the result for the last second, hottest first.
	top atomic.Pointer[[]hotEntity]

	mu     sync.Mutex
	counts map[string]*hotEntity
	bytes  int
	since  time.Time
}

type hotEntity struct {
	key            string
	shard          shardmap.ShardID
	bytes, updates int
	perSecond      float64
	share          float64
}

func (h *hotEntities) sample(shard shardmap.ShardID, command []byte) {
	// A small command is skipped whole, which saves parsing it.
	next := rand.N(sampleOneIn)
	if next >= codec.Count(command) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for key, size := range codec.Keys(command) {
		if next--; next < 0 {
			next = sampleOneIn - 1
			h.count(shard, key, size)
		}
	}
}

func (h *hotEntities) count(shard shardmap.ShardID, key []byte, size int) {
	h.bytes += size
	if e := h.counts[string(key)]; e != nil {
		e.bytes, e.updates = e.bytes+size, e.updates+1
		return
	}
	if h.counts == nil {
		h.counts = map[string]*hotEntity{}
	}
	if len(h.counts) < hotCounters {
		e := &hotEntity{key: string(key), shard: shard, bytes: size, updates: 1}
		h.counts[e.key] = e
		return
	}
	for key, e := range h.counts {
		if e.bytes -= e.bytes / e.updates; e.updates == 1 {
			delete(h.counts, key)
		}
		e.updates--
	}
}

// rotate publishes the counts, and starts over.
func (h *hotEntities) rotate() {
	h.mu.Lock()
	defer h.mu.Unlock()
	var top []hotEntity
	for _, e := range h.counts {
		if e.updates > 1 {
			e.perSecond, e.share = float64(e.updates*sampleOneIn)/time.Since(h.since).Seconds(), float64(e.bytes)/float64(h.bytes)
			top = append(top, *e)
		}
	}
	slices.SortFunc(top, func(a, b hotEntity) int { return cmp.Compare(b.bytes, a.bytes) })
	top = top[:min(len(top), hotListed)]
	h.top.Store(&top)
	clear(h.counts)
	h.bytes, h.since = 0, time.Now()
}

func (h *hotEntities) hottest() []hotEntity {
	if top := h.top.Load(); top != nil {
		return *top
	}
	return nil
}

// pushBack removes from a command all updates of entities that take more than
// their share. If there are any, it also says which updates they were.
func (h *hotEntities) pushBack(shard shardmap.ShardID, command []byte) (rest []byte, removed []bool) {
	var greedy []string
	for _, e := range h.hottest() {
		if e.shard == shard && e.share*fairShare > 1 {
			greedy = append(greedy, e.key)
		}
	}
	if greedy == nil {
		return command, nil
	}
	for key := range codec.Keys(command) {
		removed = append(removed, slices.Contains(greedy, string(key)))
	}
	if !slices.Contains(removed, true) {
		return command, nil
	}
	return codec.Filter(nil, command, func(i int) bool { return !removed[i] }), removed
}
