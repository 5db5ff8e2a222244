package schema

// VersionsPerLineage is how far apart the versions of two lineages of the catalog lie. A lineage is the catalog's history between
// two recoveries. It may lose so many changes of the schema without a successor repeating a version.
const VersionsPerLineage = 1000

// InLineageOf reports whether a version is in the same range as the schema's. One then follows from the other, so an ID means the
// same in both. Otherwise one may be of a catalog that was lost or given up.
func (s *Schema) InLineageOf(version uint32) bool {
	return s.Version/VersionsPerLineage == version/VersionsPerLineage
}

// Agrees reports whether a version that has the ID of one of the schema's objects is sure to mean that object. Recovered catalogs that
// don't know of each other's changes hand out the same IDs, but all skip those of the first lineage.
func (s *Schema) Agrees(version uint32, o *Object) bool {
	return o.AddedIn < VersionsPerLineage || s.InLineageOf(version)
}
