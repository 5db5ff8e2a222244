package ingest

import (
	"slices"
	"strings"
)

// A null parent makes the columns inside it null. But a slot may have columns under several parents, as after a rename or for
// a oneof. An unset member of a oneof says nothing of the one that is set, which the producer may have renamed.

// fillFromNullParents follows the reading of a record, and gives a null to the slots that have only a null parent.
func (j *jsonWalker) fillFromNullParents() {
	for _, node := range j.nulls {
		for _, i := range node.nullSlots {
			if !j.hasColumn(i) && !slices.ContainsFunc(j.slots[i].columns, j.mayBeRenamed) {
				j.sources[i].node = node
			}
		}
	}
}

func (n *jsonNode) isParentOf(column string) bool {
	return column != n.nullPath && IsWithin(column, n.nullPath)
}

// mayBeRenamed reports whether a missing column has no null parent, and the record has an undeclared value in the column's
// parent, in place of that parent, or in an object beside it.
func (j *jsonWalker) mayBeRenamed(column string) bool {
	if slices.ContainsFunc(j.nulls, func(null *jsonNode) bool { return null.isParentOf(column) }) {
		return false
	}
	names := strings.SplitAfter(column, ".")
	grandparent := strings.Join(names[:max(len(names)-2, 0)], "")
	return slices.ContainsFunc(j.ignored, func(n *jsonNode) bool {
		isNear := strings.Count(n.name, ".")+1 >= len(names) && strings.HasPrefix(n.name, grandparent)
		return n.isParentOf(column) || isNear && isOutsideValue(n.name) == isOutsideValue(column)
	})
}
