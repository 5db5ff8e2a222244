package health

import (
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// Groups gives "the catalog", "shard 4" or "3 shards (4, 9 and 17) and the catalog".
func Groups(ids []shardmap.ShardID) string {
	var numbers, parts []string
	for _, id := range ids {
		if id != shardmap.Catalog {
			numbers = append(numbers, fmt.Sprint(uint32(id)))
		}
	}
	if len(numbers) == 1 {
		parts = append(parts, "shard "+numbers[0])
	} else if len(numbers) > 1 {
		parts = append(parts, fmt.Sprintf("%d shards (%s)", len(numbers), words.List(numbers)))
	}
	if len(numbers) < len(ids) {
		parts = append(parts, shardmap.Catalog.String())
	}
	return words.List(parts)
}

func (s *Survey) names(ids []shardmap.NodeID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = s.m.Name(id)
	}
	return names
}

// clause gives "n1 is down" or "n1 and n2 are down", in a fixed order, or nothing without nodes.
func (s *Survey) clause(ids []shardmap.NodeID, one, many string) []string {
	switch len(ids) {
	case 0:
		return nil
	case 1:
		return []string{s.m.Name(ids[0]) + " " + one}
	}
	return []string{words.List(s.names(slices.Sorted(slices.Values(ids)))) + " " + many}
}
