package catalog

import "github.com/latelydb/lately/internal/cluster/shardmap"

// versionsPerLineage is how many versions of the map lie between two recoveries of the catalog. Nodes and clients order maps by
// version alone, so each lineage has its own range: a catalog that was given up, and runs on behind a cut, can't overtake its successor.
const versionsPerLineage = 10_000_000_000

// FirstVersion gives the lowest version that a catalog may publish after so many recoveries.
func FirstVersion(lineage uint64) uint64 { return lineage * versionsPerLineage }

// LineageOf gives the lineage of the catalog that published a map.
func LineageOf(m *shardmap.Map) uint64 { return m.Version / versionsPerLineage }

// InLineage gives the map for a catalog of that lineage to adopt.
func InLineage(m *shardmap.Map, lineage uint64) *shardmap.Map {
	next := m.Clone()
	next.Version = max(m.Version, FirstVersion(lineage))
	return next
}
