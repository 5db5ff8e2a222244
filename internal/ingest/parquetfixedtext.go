package ingest

import (
	"bytes"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// fixedTextColumns returns a converter for each column of fixed length that the file marks as text or JSON, as fastparquet's
// fixed_text does. parquet-go drops that mark, so it is read from the file's footer.
func fixedTextColumns(file *parquet.File) map[int]converter {
	converters := map[int]converter{}
	for column, element := range leafElements(file) {
		if element.Type.V == format.FixedLenByteArray && element.ConvertedType.Valid {
			switch element.ConvertedType.V {
			case deprecated.UTF8:
				converters[column] = trimZeroBytes(convertStrings)
			case deprecated.Json:
				converters[column] = trimZeroBytes(convertJSON)
			default:
			}
		}
	}
	return converters
}

// wideTimestampColumns lists the timestamps that are stored in an array of 12 bytes. parquet-go drops that mark too.
func wideTimestampColumns(file *parquet.File) (wide []int) {
	for column, element := range leafElements(file) {
		if _, isTimestamp := element.LogicalType.Value.(*format.TimestampType); isTimestamp && element.Type.V == format.FixedLenByteArray {
			wide = append(wide, column)
		}
	}
	return wide
}

// leafElements returns the footer's description of each column.
func leafElements(file *parquet.File) []format.SchemaElement {
	isGroup := func(element format.SchemaElement) bool { return element.NumChildren.V > 0 || !element.Type.Valid }
	return slices.DeleteFunc(slices.Clone(file.Metadata().Schema[1:]), isGroup)
}

// trimZeroBytes takes off the zero bytes with which a writer fills a short value, or one key would differ by its column's width.
func trimZeroBytes(convert converter) converter {
	return func(dst []input, values []parquet.Value) {
		trimmed := make([]parquet.Value, len(values))
		for i, v := range values {
			if !v.IsNull() {
				trimmed[i] = parquet.ByteArrayValue(bytes.TrimRight(v.ByteArray(), "\x00"))
			}
		}
		convert(dst, trimmed)
	}
}
