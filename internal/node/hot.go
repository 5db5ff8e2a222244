package node

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An entity with more than 1/fairShare of a node's bytes is the first to be pushed back.
const fairShare = 10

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
