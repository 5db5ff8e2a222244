package health

import (
	"fmt"
	"net"
	"slices"

	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/words"
)

// PlacementWarnings says how the cluster's shape falls short of surviving any one failure.
func PlacementWarnings(m *shardmap.Map) []string {
	var warnings []string
	if m.Copies() < placement.Copies {
		warnings = append(warnings, fmt.Sprintf("With %s of each shard, losing a node stops the cluster. Add nodes, to at least %d.",
			words.Count(m.Copies(), "copy"), placement.Copies))
	}
	for _, domain := range []struct {
		name string
		of   func(shardmap.Node) string
	}{
		{"zone", func(n shardmap.Node) string { return n.Zone }},
		{"machine", machineOf},
	} {
		shared := 0
		for _, s := range m.Shards {
			places := make([]string, len(s.Want))
			for i, id := range s.Want {
				n, _ := m.Node(id)
				places[i] = domain.of(n)
				if places[i] != "" && slices.Contains(places[:i], places[i]) {
					shared++
					break
				}
			}
		}
		if shared > 0 {
			warnings = append(warnings, fmt.Sprintf("Losing one %s can stop shards: %d of %d have two copies in the same one.", domain.name, shared, len(m.Shards)))
		}
	}
	return warnings
}

// machineOf gives nothing for a node on loopback, as under "lately dev": such a cluster is on one machine on purpose.
func machineOf(n shardmap.Node) string {
	host, _, _ := net.SplitHostPort(n.Addr)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return n.Machine
}
