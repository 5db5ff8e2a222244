package requests

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pushBack removes from a command all updates of entities that take more than
// their share. If there are any, it also says which updates they were.
func (h *hotEntities) pushBack(shard shardmap.ShardID, command []byte, isOfCheck bool) (rest []byte, removed []bool) {
	var hot []string
	for _, e := range h.hottest() {
		if e.shard == shard && e.isHotFor(isOfCheck) {
			hot = append(hot, e.key)
		}
	}
	if hot == nil {
		return command, nil
	}
	for key := range codec.Keys(command) {
		removed = append(removed, slices.Contains(hot, string(key)))
	}
	if !slices.Contains(removed, true) {
		return command, nil
	}
	return codec.Filter(nil, command, func(i int) bool { return !removed[i] }), removed
}

// isHot reports whether an entity takes more than its share of the node's bytes.
func (h *hotEntities) isHot(shard shardmap.ShardID, key []byte) bool {
	return slices.ContainsFunc(h.hottest(), func(e hotEntity) bool {
		return e.shard == shard && e.isHot() && e.key == string(key)
	})
}

// EndHotPeriod renews the list of the entities that get the most updates. The shell calls it about once a second.
func (s *Server) EndHotPeriod(now time.Time) {
	s.hot.rotateAt(now)
	s.renewHeavyKeys()
	s.heldBack.freeLapsed(s.config.Clock.Mono())
}

// Hottest returns that list, the highest rate first.
func (s *Server) Hottest() (list []admin.HotEntity) {
	for _, e := range s.hot.hottest() {
		entity, key := codec.DescribeKey(s.shards.Load().Schema, []byte(e.key))
		list = append(list, admin.HotEntity{
			Entity: entity, Key: key, Shard: e.shard, UpdatesPerSecond: e.perSecond,
			PushedBack: s.refusesHot(&e) || s.refusedKeys().has([]byte(e.key)),
		})
	}
	return list
}
