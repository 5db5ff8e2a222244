package node

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// pushBack removes from a command all updates of entities that take more than
// their share. If there are any, it also says which updates they were.
func (h *hotEntities) pushBack(shard shardmap.ShardID, command []byte) (rest []byte, removed []bool) {
	var greedy []string
	for _, e := range h.hottest() {
		if e.shard == shard && flow.IsHot(e.share) {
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
