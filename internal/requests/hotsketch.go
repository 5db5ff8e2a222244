package requests

import (
	"cmp"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// hotAdmissions is about how many entities enter the table in a period, and hotHeld how many stay on in it.
	hotAdmissions = 512
	hotHeld       = 256
	// hotPeriods is how many periods a rate is the mean of.
	hotPeriods = 5
	// The list has the hotListed busiest entities, and the hotListedOfType busiest of each type, so that merchants hide no card.
	hotListed, hotListedOfType = 10, 5
	// hotCounted bounds the updates that are counted in a period, and so the sketch's cost on an overloaded node.
	hotCounted = 1 << 16
)

// hotEntities finds the entities that get the most updates, by sample and hold (Estan and Varghese, 2002): a random
// update puts its entity into a table, and from then on every update of that entity is counted. So chance decides only
// how soon a busy entity is noticed, and not the rate that is shown for it. Updates count whether or not they are
// admitted. Time is divided into periods, of about a second, by calls of rotateAt.
type hotEntities struct {
	top atomic.Pointer[[]hotEntity]
	// skippedCommands is how many commands are passed over, at random, for each that is counted.
	skippedCommands atomic.Int64

	mu adaptive.Mutex
	// table is in the order in which the entities entered, and keys holds their keys in that order.
	table []heldEntity
	keys  []byte
	// A new entity enters the table after skip more updates of such entities. The mean skip is meanSkip.
	skip, meanSkip int
	random         rand.PCG
	// These describe the present period.
	began                      time.Time
	updates, bytes, admissions int
	// lengths holds those of the last periods, the latest first.
	lengths  [hotPeriods]time.Duration
	ranked   []*heldEntity // scratch space
	counters hotCounters   // of the present period
}

// hotEntity is a line of the published list.
type hotEntity struct {
	key       string
	shard     shardmap.ShardID
	perSecond float64
	// share is the entity's part of the node's bytes, each by its shard's weight, in the last period. plainShare leaves out the events of checks.
	share, plainShare float64
}

// isHotFor reports whether refusing the entity's writes of one kind would relieve the node. Nearly all events of a merchant in its sale come
// with checks. Refusing its few others would save nothing, and would flag all of its answers.
func (e *hotEntity) isHotFor(ofChecks bool) bool {
	return ofChecks && e.isHot() || flow.IsHot(e.plainShare)
}

func (e *hotEntity) isHot() bool { return flow.IsHot(e.share) }

type heldEntity struct {
	hotEntity     // without its key
	hash          uint64
	keyAt, keyEnd int
	// leaves marks it for removal at the end of rotateAt.
	leaves bool
	// history holds the updates of the last periods, the latest first.
	history [hotPeriods]int
	// periods counts those that have ended since it entered. It was watched for only a part of the first.
	periods int
}

// sample counts the updates of a live command.
func (h *hotEntities) sample(shard shardmap.ShardID, command []byte, weight flow.Weight, isOfCheck bool) {
	if skipped := h.skippedCommands.Load(); skipped > 0 && rand.N(skipped+1) != 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for key, size := range codec.Keys(command) {
		h.count(shard, key, weight.Of(size), isOfCheck)
	}
}

// hotSeed keeps a caller from making up a key whose updates count as another entity's.
var hotSeed = maphash.MakeSeed()

func (h *hotEntities) count(shard shardmap.ShardID, key []byte, size int, isOfCheck bool) {
	plain := uint32(size)
	if isOfCheck {
		plain = 0
	}
	h.updates++
	h.bytes += size
	hash := maphash.Bytes(hotSeed, key) | 1
	if c := h.counters.find(hash); c != nil {
		c.updates++
		c.bytes += min(uint32(size), math.MaxUint32-c.bytes)
		c.plainBytes += min(plain, math.MaxUint32-c.plainBytes)
		return
	}
	if h.skip > 0 {
		h.skip--
		return
	}
	h.table = append(h.table, heldEntity{hotEntity: hotEntity{shard: shard}, hash: hash, keyAt: len(h.keys), keyEnd: len(h.keys) + len(key)})
	h.keys = append(h.keys, key...)
	h.counters.add(hotCounter{hash: hash, updates: 1, bytes: uint32(size), plainBytes: plain})
	// When traffic jumps within a period, the table grows only with the logarithm of the jump.
	h.admissions++
	if h.admissions%hotAdmissions == 0 {
		h.meanSkip = 2*h.meanSkip + 1
	}
	h.skip = int(h.random.Uint64() % uint64(2*h.meanSkip+1))
}

// rotateAt ends a period, and publishes the list.
func (h *hotEntities) rotateAt(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	copy(h.lengths[1:], h.lengths[:])
	h.lengths[0] = now.Sub(h.began)

	weight := int(h.skippedCommands.Load()) + 1
	for i := range h.table {
		e := &h.table[i]
		if e.endPeriod(h.counters.find(e.hash), &h.lengths, h.bytes, weight) > weight {
			h.ranked = append(h.ranked, e)
		} else {
			e.leaves = e.periods > 1 // a newcomer gets one whole period to show its rate
		}
	}
	slices.SortFunc(h.ranked, func(a, b *heldEntity) int { return cmp.Compare(b.perSecond, a.perSecond) })
	var top []hotEntity
	listedOfType := map[schema.EntityID]int{}
	for rank, e := range h.ranked {
		if entity := codec.EntityOf(h.keys[e.keyAt:e.keyEnd]); rank < hotListed || listedOfType[entity] < hotListedOfType || e.isHot() {
			listedOfType[entity]++
			line := e.hotEntity
			line.key = string(h.keys[e.keyAt:e.keyEnd])
			top = append(top, line)
		} else {
			e.leaves = rank >= hotHeld && e.periods > 1
		}
	}
	h.top.Store(&top)
	h.ranked = slices.Delete(h.ranked, 0, len(h.ranked))
	h.removeLeavers()

	offered := h.updates * weight
	h.skippedCommands.Store(int64(offered / hotCounted))
	h.meanSkip = min(offered, hotCounted) / hotAdmissions
	h.skip = min(h.skip, h.meanSkip)
	h.began, h.updates, h.bytes, h.admissions = now, 0, 0, 0
}

// removeLeavers closes up the table and the keys, and gives each entity that stays an empty counter.
func (h *hotEntities) removeLeavers() {
	h.table = slices.DeleteFunc(h.table, func(e heldEntity) bool { return e.leaves })
	h.counters.clear()
	end := 0
	for i := range h.table {
		e := &h.table[i]
		e.keyAt, e.keyEnd = end, end+copy(h.keys[end:], h.keys[e.keyAt:e.keyEnd])
		end = e.keyEnd
		h.counters.add(hotCounter{hash: e.hash})
	}
	h.keys = slices.Delete(h.keys, end, len(h.keys))
}

// endPeriod computes the entity's rate and share, and returns the number of its updates in the last periods.
//
// The period in which it entered was counted only in part, so including it can only understate a steady rate. But it may
// hold the only burst so far of an entity that pauses between bursts. The rate is the higher of the two means.
func (e *heldEntity) endPeriod(counted *hotCounter, lengths *[hotPeriods]time.Duration, nodeBytes, weight int) (updates int) {
	copy(e.history[1:], e.history[:])
	e.history[0] = int(counted.updates) * weight
	e.periods++
	e.perSecond = 0
	var seconds float64
	for i := range min(e.periods, hotPeriods) {
		if i > 0 && i == e.periods-1 {
			e.perSecond = float64(updates) / seconds
		}
		updates += e.history[i]
		seconds += lengths[i].Seconds()
	}
	e.perSecond = max(e.perSecond, float64(updates)/seconds)
	e.share = float64(counted.bytes) / float64(max(nodeBytes, 1))
	e.plainShare = float64(counted.plainBytes) / float64(max(nodeBytes, 1))
	return updates
}

// hottest lists the entities with the highest rates, overall and of each type, the highest first, and any other with more than its share of bytes.
func (h *hotEntities) hottest() []hotEntity {
	if top := h.top.Load(); top != nil {
		return *top
	}
	return nil
}
