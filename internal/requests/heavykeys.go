package requests

import (
	"maps"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// heavyKeys holds the keys whose events are refused because their IDs would fill a node, with their shards. It never changes.
type heavyKeys map[string]shardmap.ShardID

// renewHeavyKeys follows a new list of hot entities. A key stays refused until its shard has room again, since its sender slows down
// when it is refused, and then doesn't look hot.
func (s *Server) renewHeavyKeys() {
	keys := heavyKeys{}
	maps.Copy(keys, s.refusedKeys())
	for _, e := range s.hot.hottest() {
		if pressure.IsHeavyKey(e.perSecond, time.Duration(s.shards.Load().Schema.RememberIDs)*time.Millisecond, s.config.MemoryBudget) && e.isHot() {
			keys[e.key] = e.shard
		}
	}
	maps.DeleteFunc(keys, func(_ string, shard shardmap.ShardID) bool {
		v := s.readPath.View(shard)
		return v == nil || !pressure.RefusesHeavyKeys(v.Machine.Shard.Stats().IDBytes, s.config.MemoryUsed(), s.config.MemoryBudget, v.Memory)
	})
	s.memory.heavy.Store(&keys)
}

func (s *Server) refusedKeys() heavyKeys {
	if keys := s.memory.heavy.Load(); keys != nil {
		return *keys
	}
	return nil
}

func (k heavyKeys) has(key []byte) bool {
	_, has := k[string(key)]
	return has
}

// refusedAsHeavy is refusedForMemory for a shard whose nodes have not begun on their reserves.
func (s *Server) refusedAsHeavy(shard shardmap.ShardID, command []byte) (refused []bool) {
	heavy, count := s.refusedKeys(), 0
	if len(heavy) == 0 {
		return nil
	}
	i := 0
	for key := range codec.Keys(command) {
		if heavy.has(key) {
			if count++; refused == nil {
				refused = make([]bool, codec.Count(command))
			}
			refused[i] = true
		}
		i++
	}
	if count > 0 {
		s.config.Metrics.Refused("memory_short_updates", count)
		s.noteRefusedKeys(shard, command, refused)
	}
	return refused
}

// noteRefusedKeys has the answers about those updates' entities say that events are being refused, and not their neighbours'.
func (s *Server) noteRefusedKeys(shard shardmap.ShardID, command []byte, refused []bool) {
	now, i := s.config.Clock.Mono(), 0
	for key := range codec.Keys(command) {
		if refused[i] {
			s.readPath.NoteRefusedKey(shard, key, now)
		}
		i++
	}
}
