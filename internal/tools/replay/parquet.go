package replay

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// parquetTable has an optional column for each value. A list is one of groups, whose members are optional too.
type parquetTable struct {
	columns []column
	mu      sync.Mutex // guards file
	file    *parquet.GenericWriter[any]
}

func newParquetTable(out io.Writer, columns []column, _ string) table {
	root := parquet.NewSchema("replay", groupOf(columns))
	options := []parquet.WriterOption{root, parquet.Compression(&parquet.Snappy)}
	for _, path := range root.Columns() {
		if len(path) > 1 { // readers don't skip pages by what is inside lists
			options = append(options, parquet.SkipPageBounds(path...))
		}
	}
	return &parquetTable{columns: columns, file: parquet.NewGenericWriter[any](out, options...)}
}

func (t *parquetTable) close() error { return t.file.Close() }

// orderedGroup keeps its fields in their order. The library's own group is a map, and sorts them by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func groupOf(columns []column) parquet.Node {
	g := orderedGroup{Group: parquet.Group{}}
	for _, c := range columns {
		g.Group[c.name] = parquet.Optional(nodeOf(c))
	}
	sorted := g.Group.Fields()
	for _, c := range columns {
		g.fields = append(g.fields, sorted[slices.IndexFunc(sorted, func(f parquet.Field) bool { return f.Name() == c.name })])
	}
	return g
}

// A decimal's units can have 19 digits, which is one more than Parquet allows in 64 bits.
const (
	decimalBytes  = 16
	decimalDigits = 38
)

func nodeOf(c column) parquet.Node {
	switch c.kind {
	case listKind:
		return parquet.List(groupOf(c.item))
	case timeKind:
		return parquet.Timestamp(parquet.Millisecond)
	case schema.String:
		return parquet.Encoded(parquet.String(), &parquet.Plain)
	case schema.Int:
		return parquet.Int(64)
	case schema.Float:
		return parquet.Leaf(parquet.DoubleType)
	case schema.Bool:
		return parquet.Leaf(parquet.BooleanType)
	default:
		return parquet.Decimal(int(c.kind.Places()), decimalDigits, parquet.FixedLenByteArrayType(decimalBytes))
	}
}

// parquetWriter gathers some rows' values by leaf column, and hands those to the library together.
type parquetWriter struct {
	*parquetTable
	group    *parquet.ConcurrentRowGroupWriter
	leaves   [][]parquet.Value
	gathered int
	bytes    []byte // that the values refer to
}

// gatherValues is few enough to stay in a core's cache.
const gatherValues = 4096

// Definition levels: how much of the path to a value exists.
const (
	levelNull    = 0
	levelPresent = 1 // a plain value, or a list that is empty
	levelItem    = 2 // an item that lacks the field
)

func (t *parquetTable) newWriter() (groupWriter, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	group := t.file.BeginRowGroup()
	return &parquetWriter{parquetTable: t, group: group, leaves: make([][]parquet.Value, len(group.ColumnWriters()))}, nil
}

func (w *parquetWriter) add(row []cell) error {
	leaf := 0
	for i := range row {
		if c := &w.columns[i]; c.kind == listKind {
			w.addList(leaf, c.item, row[i].items)
			leaf += len(c.item)
		} else {
			w.addValue(leaf, row[i].value, 0, levelNull)
			leaf++
		}
	}
	if w.gathered < gatherValues {
		return nil
	}
	return w.handOver()
}

func (w *parquetWriter) addList(firstLeaf int, members []column, items *api.Items) {
	if items == nil || items.Len() == 0 {
		level := levelNull
		if items != nil {
			level = levelPresent
		}
		for i := range members {
			w.addValue(firstLeaf+i, api.Value{}, 0, level)
		}
		return
	}
	repetition := 0
	items.Scan(func(item api.Item) bool {
		w.addValue(firstLeaf, api.IntValue(item.Time.UnixMilli()), repetition, levelItem)
		fields := item.Fields // in the members' order, less the absent ones
		for i := 1; i < len(members); i++ {
			var value api.Value
			if len(fields) > 0 && fields[0].Name == members[i].name {
				value, fields = fields[0].Value, fields[1:]
			}
			w.addValue(firstLeaf+i, value, repetition, levelItem)
		}
		repetition = 1
		return true
	})
}

// addValue takes the definition level that an absent value has. That of any other is one more.
func (w *parquetWriter) addValue(leaf int, v api.Value, repetition, absentLevel int) {
	var value parquet.Value
	level, start := absentLevel+1, len(w.bytes)
	switch v.Kind() {
	case api.KindString:
		w.bytes = append(w.bytes, v.Text()...)
		value = parquet.ByteArrayValue(w.bytes[start:])
	case api.KindInt:
		value = parquet.Int64Value(v.Int())
	case api.KindFloat:
		value = parquet.DoubleValue(v.Float())
	case api.KindBool:
		value = parquet.BooleanValue(v.Bool())
	case api.KindDecimal:
		w.bytes = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.bytes, uint64(v.Int()>>63)), uint64(v.Int()))
		value = parquet.FixedLenByteArrayValue(w.bytes[start:])
	default:
		level = absentLevel
	}
	w.leaves[leaf] = append(w.leaves[leaf], value.Level(repetition, level, leaf))
	w.gathered++
}

func (w *parquetWriter) handOver() error {
	for i, column := range w.group.ColumnWriters() {
		if _, err := column.WriteRowValues(w.leaves[i]); err != nil {
			return err
		}
		w.leaves[i] = w.leaves[i][:0]
	}
	w.gathered, w.bytes = 0, w.bytes[:0]
	return nil
}

func (w *parquetWriter) finish() error {
	if err := w.handOver(); err != nil {
		return err
	}
	return w.group.Flush()
}

func (w *parquetWriter) commit() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := w.group.Commit()
	return err
}

func (w *parquetWriter) close() {}
