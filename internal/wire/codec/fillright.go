package codec

import "slices"

// These say what the extend right allows, which is all that "lately import --only" sends for files without erased keys.

var inspectionsOfAFill = []InspectionKind{
	InspectLedger, InspectUpdates, InspectUnmatched, InspectByID, InspectLastChange, InspectHadStreams, InspectErasure, InspectPending,
	InspectStamp, InspectUnsaved, InspectSearches, InspectSparseEvents, InspectUnvouched, InspectAncestors,
}

// InspectsForAFill reports whether a query is an inspection that a fill makes. None of them lists keys.
func InspectsForAFill(query []byte) bool {
	return IsInspection(query) && len(query) > 1 && slices.Contains(inspectionsOfAFill, InspectionKind(query[1]))
}

// FillsOnly reports whether the chunk's updates reach only objects that lack history. A shard sees to that from RulesV7 on.
func (h *ChunkHeader) FillsOnly() bool { return h.Only && (h.Mode == Filling || h.Mode == Backdating) }

// IsOfAFill reports whether a command is a fill's chunk that erases nothing, or the mark that ends a fill.
func IsOfAFill(command []byte) bool {
	var b Batch
	kind := KindOf(command)
	return kind == KindMarkFilled || kind == KindImport && b.Open(command) && b.Chunk.FillsOnly() && len(b.Chunk.Erased.Blockings) == 0
}
