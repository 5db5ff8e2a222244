package codec

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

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

// FlagsOnly reports whether the marks make no other objects than these incomplete, now or when one is filled.
func (m *Missing) FlagsOnly(objects []schema.ObjectName) bool {
	flagsOther := func(span MissingSpan) bool {
		return span.Entity != AllEntities || !slices.ContainsFunc(objects, func(o schema.ObjectName) bool { return span.Object == ObjectOfAll(ObjectRef(o)) })
	}
	return len(m.listed) == 0 && len(m.Unlisted) == 0 && m.UnlistedIn.Empty() && !slices.ContainsFunc(m.Spans, flagsOther)
}
