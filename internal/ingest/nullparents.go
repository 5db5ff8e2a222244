package ingest

import "slices"

// A null parent makes the columns inside it null. But a slot may have columns under several parents, as after a rename or for
// a oneof. An unset member of a oneof says nothing of the one that is set, whose column the producer may have moved. So
// Mapping.Nullable excuses such a null only if every column of the slot has a null parent.

// fillFromNullParents follows the reading of a record, and gives a null to the slots that have only a null parent.
func (j *jsonWalker) fillFromNullParents() {
	clear(j.partlyNull)
	lacksNullParent := func(column string) bool {
		return !slices.ContainsFunc(j.nulls, func(null *jsonNode) bool { return null.isParentOf(column) })
	}
	for _, node := range j.nulls {
		for _, i := range node.nullSlots {
			if j.hasColumn(i) {
				continue
			}
			if j.sources[i].node = node; i < j.markValue() && slices.ContainsFunc(j.slots[i].columns, lacksNullParent) {
				j.partlyNull.add(i)
			}
		}
	}
}

func (n *jsonNode) isParentOf(column string) bool {
	return column != n.nullPath && IsWithin(column, n.nullPath)
}
