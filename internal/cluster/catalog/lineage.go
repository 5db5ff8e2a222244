package catalog

import (
	"math"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// versionsPerLineage is how many versions of the map lie between two recoveries of the catalog. Nodes and clients order maps by
// version alone, so each lineage has its own range: a catalog that was given up, and runs on behind a cut, can't overtake its successor.
const versionsPerLineage = 10_000_000_000

// FirstVersion gives the lowest version that a catalog of the lineage may publish.
func FirstVersion(lineage uint64) uint64 { return lineage * versionsPerLineage }

// LineageOf gives the lineage of the catalog that published a map.
func LineageOf(m *shardmap.Map) uint64 { return m.Version / versionsPerLineage }

// InLineage gives the map for a catalog of that lineage to adopt.
func InLineage(m *shardmap.Map, lineage uint64) *shardmap.Map {
	next := m.Clone()
	next.Version = max(m.Version, FirstVersion(lineage))
	return next
}

// nodeIDsPerLineage gives each lineage its own range of node IDs too. A catalog that was given up may admit a node meanwhile, which
// would otherwise pass for the one that its successor has admitted.
const nodeIDsPerLineage = 4096

// nodeIDInLineage moves an ID of an earlier lineage into this one's range. It keeps the low bits, which tell recoveries apart.
func nodeIDInLineage(id shardmap.NodeID, lineage uint64) shardmap.NodeID {
	return max(id, shardmap.NodeID(lineage*nodeIDsPerLineage)+id%nodeIDsPerLineage)
}

// skippedSchemaIDs is how many objects and entity types the first lineage may lose without a successor repeating an ID. IDs have 16 bits,
// too few for a range in each lineage, so two successors may repeat each other's. Shards tell those apart by the schema's version.
const skippedSchemaIDs = 1024

// SchemaToEvolve gives the schema from which the next one is numbered. If the catalog has been recovered since the last change, it
// skips the versions and IDs that the lost catalog may have handed out. Clients and shards may still hold those, with other meanings.
func SchemaToEvolve(m *shardmap.Map) *schema.Schema {
	lineages := LineageOf(m) - m.SchemaChanged/versionsPerLineage
	if lineages == 0 || m.Rules < codec.RulesV4 {
		return m.Schema
	}
	s := *m.Schema
	s.Version += uint32(lineages * schema.VersionsPerLineage)
	s.LastEntity += min(skippedSchemaIDs, math.MaxUint16-s.LastEntity)
	s.LastObject += min(skippedSchemaIDs, math.MaxUint16-s.LastObject)
	return &s
}
