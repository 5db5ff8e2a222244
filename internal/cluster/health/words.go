package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// listed is how many names a sentence holds before it counts the rest.
const listed = 6

// Count gives "1 copy" or "3 copies".
func Count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}

// List gives "a", "a and b" or "a, b, c, d, e, f and 9 more".
func List(items []string) string {
	if len(items) > listed+1 {
		items = append(slices.Clip(items[:listed]), fmt.Sprint(len(items)-listed, " more"))
	}
	if len(items) < 2 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:len(items)-1], ", ") + " and " + items[len(items)-1]
}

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
		parts = append(parts, fmt.Sprintf("%d shards (%s)", len(numbers), List(numbers)))
	}
	if len(numbers) < len(ids) {
		parts = append(parts, shardmap.Catalog.String())
	}
	return List(parts)
}

// Sentence capitalises text that starts with one of this package's words.
func Sentence(text string) string { return strings.ToUpper(text[:1]) + text[1:] }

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
	return []string{List(s.names(slices.Sorted(slices.Values(ids)))) + " " + many}
}
