package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/schema"
)

// A producer that moves a value to a new column may go on writing the old one as a null, and an export that spans a rename has
// both. So a null is ambiguous if an object needs the value, and the record has a value in an undeclared column that
// is no companion of it (companions.go).
//
// Mapping.Nullable says that a null means none. Unlike Mapping.Absent, it leaves a record without the column flagged.

// nullPrefix begins the name under which shards keep such a null. It must never change.
const nullPrefix = ambiguousPrefix + "null in "

// unsetPrefix is nullPrefix for an unset Protobuf number. That is saved as 0 and not as a null, so Nullable says nothing of it, and
// Verbatim confirms it. It must never change.
const unsetPrefix = ambiguousPrefix + "unset "

// allowsNull reports whether the mapping lets a value be null in every record.
func (p *plan) allowsNull(name string) bool {
	return slices.Contains(p.Nullable, name) || slices.Contains(p.Absent, name) || slices.Contains(p.ZeroIsNull, name)
}

// isNull reports whether the current record has no value for a field or a part of the ID. Protobuf writes an unset number as 0.
func (b *builder) isNull(slot int, row schema.Row) bool {
	if b.unavailable.has(slot) {
		return false
	}
	if s := &b.slots[slot]; s.field != nil {
		return b.unset.has(slot) || row[s.field.ID].IsAbsent() && !b.unreadable.has(slot)
	}
	value, err := b.value(&b.slots[slot], &b.inputs[slot])
	return err == nil && value.IsAbsent()
}

// isNonNull reports whether the mapping expects a value in records like the current one.
func (b *builder) isNonNull(slot int, row schema.Row) bool {
	return b.nonNull.has(slot) && !b.excuses(slot, row, true)
}

// isUnexplainedNull reports whether the current record has a null that the mapping doesn't allow.
func (b *builder) isUnexplainedNull(slot int, row schema.Row) bool {
	if b.zeroed.has(slot) && b.slots[slot].verbatim {
		return false
	}
	if b.partlyNull.has(slot) || b.zeroed.has(slot) {
		return b.expected.has(slot) && !b.excuses(slot, row, false)
	}
	return b.isNonNull(slot, row) && b.isNull(slot, row)
}

// partlyNullSource is the Value.Source of a null that only --absent explains. It must never change.
func partlyNullSource(source uint64) uint64 { return source + 1 }

// listUndeclared finds the current record's values that may be needed ones under other names.
func (j *jsonWalker) listUndeclared() {
	j.undeclared = j.undeclared[:0]
	for i, node := range j.ignored {
		if node.isConnectors || !j.mayHoldNeeded(&node.column) {
			continue
		}
		if node.beside == nil {
			node.beside = j.newKnownCompanions()
		}
		j.undeclared = append(j.undeclared, undeclaredValue{node.name, j.ignoredValues[i], j.unsetColumns[node.name], node.beside})
	}
}

// mayHoldNeeded reports whether an undeclared column may be a needed one under another name.
func (p *plan) mayHoldNeeded(c *column) bool { return !p.isOfDropped(c) }

// explainNulls names both readings of some nulls, and the setting for each. columns says where their values may be.
func explainNulls(names []string, columns, flag string) string {
	return "records have a null for " + strings.Join(names, ", ") + " and a value in " + columns + ", as after a rename that left the old column. " +
		"If a value is there under another name, give both, as --rename OLD=FIELD,NEW=FIELD. If a null means that there is none, give " + flag
}

// explainUnset is explainNulls for an unset Protobuf number.
func explainUnset(name, columns string) string {
	return fmt.Sprintf("records leave %s unset, which is read as 0 or its declared default, and have a value in %s, as after a rename that left the old field. "+
		"If it is there under another name, give both, as --rename OLD=%[1]s,NEW=%[1]s. %[3]s", name, columns, adviseOnUnset(name))
}

func adviseOnUnset(name string) string {
	return fmt.Sprintf("If unset means that there is none, give --zero-is-null %s. If it means that value, give --verbatim %[1]s", name)
}

func nullableFlag(names []string) string { return "--nullable " + argument(strings.Join(names, ",")) }

// flagsForNulls explains the nulls of some settings. One that Nullable has already comes from a null parent, and needs --absent.
func (p *plan) flagsForNulls(settings []string) string {
	var nullable, absent, flags []string
	for _, setting := range settings {
		if name, _, _, _ := cutKind(setting); p.allowsNull(setting) || p.allowsNull(name) {
			absent = append(absent, setting)
		} else {
			nullable = append(nullable, setting)
		}
	}
	if len(nullable) > 0 {
		flags = append(flags, nullableFlag(nullable))
	}
	if len(absent) > 0 {
		flags = append(flags, AbsentFlag(absent))
	}
	return strings.Join(flags, " ")
}
