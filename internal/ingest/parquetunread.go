package ingest

import (
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// unreadColumn is a Parquet column whose values no field can take.
type unreadColumn struct {
	name  string // all parts of a list, a map or a variant have the name of the whole
	cause string // follows the name in a message, and names the cure
}

const (
	unreadCollection = "is a list or a map, and a field takes one value: export it on its own"
	unreadList       = "is a Parquet list, which isn't read: export it as JSON text, as to_json does"
	unreadVariant    = "is a VARIANT, which isn't read: export it with a cast, as payload.merchant::text"
	unreadTimestamp  = "is a timestamp of 12 bytes, which isn't read: export it as one of 64 bits, or as text"
	unreadInt128     = "has polars' integers of 128 bits, which Parquet has no type for: export it as text, with cast(polars.String)"
)

// unreadColumns finds them by their indexes.
func unreadColumns(file *parquet.File) map[int]unreadColumn {
	unread := map[int]unreadColumn{}
	wide := wideTimestampColumns(file)
	// polars writes bytes with a variable length, so its only plain arrays of 16 are those integers.
	isOfPolars := strings.HasPrefix(file.Metadata().CreatedBy, "Polars")
	for index, path := range file.Schema().Columns() {
		column, name := file.Root(), ""
		for depth := 0; depth < len(path) && unread[index].cause == ""; depth++ {
			column, name = column.Column(path[depth]), strings.Join(path[:depth+1], ".")
			switch t := column.Type(); {
			case isVariant(column):
				unread[index] = unreadColumn{name, unreadVariant}
			case isCollection(column):
				unread[index] = unreadColumn{name, unreadCollection}
			case !column.Leaf():
			case slices.Contains(wide, index):
				unread[index] = unreadColumn{name, unreadTimestamp}
			case isOfPolars && isPlainBytes(t) && t.Kind() == parquet.FixedLenByteArray && t.Length() == 16:
				unread[index] = unreadColumn{name, unreadInt128}
			}
		}
	}
	return unread
}

func isCollection(column *parquet.Column) bool {
	switch logicalTypeOf(column.Type()).(type) {
	case *format.ListType, *format.MapType:
		return true
	}
	return column.Repeated()
}

// isVariant goes by a variant's two parts too, since Spark 4.0 writes it with no annotation.
func isVariant(column *parquet.Column) bool {
	hasBytes := func(name string) bool {
		part := column.Column(name)
		return part != nil && part.Leaf() && isPlainBytes(part.Type())
	}
	_, isAnnotated := logicalTypeOf(column.Type()).(*format.VariantType)
	return isAnnotated || len(column.Columns()) == 2 && hasBytes("metadata") && hasBytes("value")
}
