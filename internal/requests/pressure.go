package requests

import (
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// memoryPressure applies package pressure to the writes of shards that are short of memory on some copy's node.
// Keys are spread by a hash, so a primary sees the same mix of traffic as that node, and needs only its level.
type memoryPressure struct {
	heavy atomic.Pointer[heavyKeys]

	mu sync.Mutex
	// demand counts first tries, and judges them. withRetries also counts the retries that were admitted, and judges retries.
	// So a refused flood lands no faster than the reserve can bear, and its retries get no first try refused once it has ended.
	demand, withRetries *pressure.Demand
}

// refusedForMemory marks the updates of a live command that there is no memory for. It returns nil if there are none.
func (s *Server) refusedForMemory(shard shardmap.ShardID, command []byte, retry bool) []bool {
	view := s.readPath.View(shard)
	if view == nil || view.Memory == pressure.None {
		return s.refusedAsHeavy(shard, command)
	}
	// A refusal covers all of an entity's updates in the command, so that their order is kept.
	classOf := map[string]pressure.Class{}
	for key := range codec.Keys(command) {
		if _, seen := classOf[string(key)]; seen {
			continue
		}
		class := pressure.Class{Type: uint32(knownType(s.shards.Load().Schema, key)), Kind: pressure.Known}
		if !view.Machine.Shard.Holds(key) {
			class.Kind = pressure.New
		} else if s.hot.isHot(shard, key) {
			class.Kind = pressure.Hot
		}
		classOf[string(key)] = class
	}

	m, at := &s.memory, s.config.Clock.Mono()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.demand.Advance(at)
	m.withRetries.Advance(at)
	judge := m.withRetries
	if !retry {
		judge = m.demand
		for key, bytes := range codec.Keys(command) {
			m.demand.Add(classOf[string(key)], bytes)
		}
	}
	var refused []bool
	count := 0
	for key := range codec.Keys(command) {
		refuses := judge.Refuses(view.Memory, classOf[string(key)]) || s.refusedKeys().has(key)
		refused = append(refused, refuses)
		if refuses {
			count++
		}
	}
	i := 0
	for key, bytes := range codec.Keys(command) {
		if !retry || !refused[i] {
			m.withRetries.Add(classOf[string(key)], bytes)
		}
		i++
	}
	if count == 0 {
		return nil
	}
	s.config.Metrics.Refused("memory_short_updates", count)
	s.readPath.NoteRefusal(shard, at)
	return refused
}

// knownType returns 0 for a type that the schema lacks, so that a client can't make up classes.
func knownType(s *schema.Schema, key []byte) schema.EntityID {
	if entity := s.EntityByID(codec.EntityOf(key)); entity != nil {
		return entity.ID
	}
	return 0
}
