package replay

import (
	"cmp"
	"encoding/binary"
	"io"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

const parquetMagic = "PAR1"

// parquetTable has an optional column for each value. A list is one of groups, whose members are optional too.
//
// The library encodes the metadata and the levels. Its writer is not used: it takes values one by one, and with a list
// in the check that was a third of a whole replay.
type parquetTable struct {
	out     io.Writer
	written int64
	columns []column
	footer  format.FileMetaData
}

func newParquetTable(out io.Writer, columns []column, _ string) table {
	t := &parquetTable{out: out, columns: columns, footer: format.FileMetaData{Version: 1, CreatedBy: "lately replay"}}
	t.footer.Schema = appendElements([]format.SchemaElement{{Name: "replay", NumChildren: thrift.New(int32(len(columns)))}}, columns)
	for range newLeaves(columns) {
		t.footer.ColumnOrders = append(t.footer.ColumnOrders, format.ColumnOrder{Value: &format.TypeDefinedOrder{}})
	}
	return t
}

func (t *parquetTable) write(data []byte) error {
	n, err := t.out.Write(data)
	t.written += int64(n)
	return err
}

func (t *parquetTable) close() error {
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &t.footer)
	if err != nil {
		return err
	}
	return t.write(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...))
}

// A decimal's units can have 19 digits, which is one more than Parquet allows in 64 bits.
const (
	decimalBytes  = 16
	decimalDigits = 38
)

// appendElements describes columns, depth first.
func appendElements(elements []format.SchemaElement, columns []column) []format.SchemaElement {
	for _, c := range columns {
		elements = append(elements, elementOf(c))
		if c.kind == listKind {
			elements = appendElements(append(elements,
				format.SchemaElement{Name: "list", RepetitionType: thrift.New(format.Repeated), NumChildren: thrift.New[int32](1)},
				format.SchemaElement{Name: "element", RepetitionType: thrift.New(format.Required), NumChildren: thrift.New(int32(len(c.item)))},
			), c.item)
		}
	}
	return elements
}

func elementOf(c column) format.SchemaElement {
	e := format.SchemaElement{Name: c.name, RepetitionType: thrift.New(format.Optional)}
	switch c.kind {
	case listKind:
		e.NumChildren, e.ConvertedType, e.LogicalType.Value = thrift.New[int32](1), thrift.New(deprecated.List), &format.ListType{}
	case timeKind:
		e.Type, e.ConvertedType = thrift.New(format.Int64), thrift.New(deprecated.TimestampMillis)
		e.LogicalType.Value = &format.TimestampType{IsAdjustedToUTC: true, Unit: format.TimeUnit{Value: &format.MilliSeconds{}}}
	case schema.String:
		e.Type, e.ConvertedType, e.LogicalType.Value = thrift.New(format.ByteArray), thrift.New(deprecated.UTF8), &format.StringType{}
	case schema.Int:
		e.Type, e.ConvertedType = thrift.New(format.Int64), thrift.New(deprecated.Int64)
		e.LogicalType.Value = &format.IntType{BitWidth: 64, IsSigned: true}
	case schema.Float:
		e.Type = thrift.New(format.Double)
	case schema.Bool:
		e.Type = thrift.New(format.Boolean)
	default:
		scale := int32(c.kind.Places())
		e.Type, e.TypeLength = thrift.New(format.FixedLenByteArray), thrift.New[int32](decimalBytes)
		e.ConvertedType, e.Scale, e.Precision = thrift.New(deprecated.Decimal), thrift.New(scale), thrift.New[int32](decimalDigits)
		e.LogicalType.Value = &format.DecimalType{Scale: scale, Precision: decimalDigits}
	}
	return e
}

func newLeaves(columns []column) (leaves []leaf) {
	for _, c := range columns {
		if c.kind != listKind {
			leaves = append(leaves, newLeaf(c, c.name))
		}
		for _, member := range c.item {
			leaves = append(leaves, newLeaf(member, c.name, "list", "element", member.name))
		}
	}
	return leaves
}

// parquetWriter makes a row group of each group.
type parquetWriter struct {
	*parquetTable
	leaves []leaf
	rows   int64
	pages  pageEncoder
}

func (t *parquetTable) newWriter() (groupWriter, error) {
	return &parquetWriter{parquetTable: t, leaves: newLeaves(t.columns)}, nil
}

func (w *parquetWriter) add(row []cell) error {
	leaves := w.leaves
	for i := range row {
		if c := &w.columns[i]; c.kind == listKind {
			addList(leaves[:len(c.item)], row[i].items)
			leaves = leaves[len(c.item):]
		} else {
			leaves[0].add(row[i].value, levelNull)
			leaves = leaves[1:]
		}
	}
	w.rows++
	return w.endPages(pageBytes)
}

func addList(members []leaf, items *api.Items) {
	count, level := 0, byte(levelNull)
	if items != nil {
		level = levelPresent
		items.Scan(func(item api.Item) bool {
			members[0].add(api.IntValue(item.Time.UnixMilli()), levelItem)
			fields := item.Fields // in the members' order, less the absent ones
			for i := 1; i < len(members); i++ {
				if len(fields) > 0 && fields[0].Name == members[i].name {
					members[i].add(fields[0].Value, levelItem)
					fields = fields[1:]
				} else {
					members[i].addNull(levelItem)
				}
			}
			count++
			return true
		})
	}
	for i := range members {
		if count == 0 {
			members[i].addNull(level)
		}
		members[i].endList()
	}
}

// endPages ends each page that has reached a size. Pages end between rows.
func (w *parquetWriter) endPages(size int) error {
	for i := range w.leaves {
		if l := &w.leaves[i]; l.pageSize() >= size {
			if err := l.endPage(&w.pages); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *parquetWriter) finish() error { return w.endPages(1) }

func (w *parquetWriter) commit() (err error) {
	if w.written == 0 {
		err = w.write([]byte(parquetMagic))
	}
	group := format.RowGroup{NumRows: w.rows, FileOffset: w.written, Ordinal: int16(len(w.footer.RowGroups))}
	for i := range w.leaves {
		pages, metadata := w.leaves[i].takeChunk()
		metadata.DataPageOffset = w.written
		group.Columns = append(group.Columns, format.ColumnChunk{MetaData: metadata})
		group.TotalByteSize += metadata.TotalUncompressedSize
		group.TotalCompressedSize += metadata.TotalCompressedSize
		err = cmp.Or(err, w.write(pages))
	}
	w.footer.RowGroups, w.footer.NumRows, w.rows = append(w.footer.RowGroups, group), w.footer.NumRows+w.rows, 0
	return err
}

func (w *parquetWriter) close() {}
