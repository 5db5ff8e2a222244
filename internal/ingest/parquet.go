package ingest

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/go-faster/jx"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/wire/api"
)

const (
	parquetMagic = "PAR1"
	// parquetChunkRows is how many rows one goroutine turns into events at a time.
	parquetChunkRows = 4096
)

// parquetReader reads only the columns that are used, each on a goroutine of its own.
type parquetReader struct {
	*columns
	file       *parquet.File
	converters []converter // by column
	read       *atomic.Int64
	spare      sync.Pool // of the inputs of chunks that are done

	groups  []parquet.RowGroup // those not begun
	cursors []*parquetCursor   // by column, in the current group
	left    int64              // rows in the current group
	done    int64              // rows so far
}

func openParquet(source Source, p *plan, read *atomic.Int64) (_ *file, err error) {
	defer recoverDamage(&err)
	opened, err := parquet.OpenFile(source.Data, source.Size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(blockBytes))
	if err != nil {
		return nil, errDamaged(err)
	}
	r := &parquetReader{file: opened, groups: opened.RowGroups(), read: read}
	var names []string
	for _, path := range opened.Schema().Columns() {
		leaf, _ := opened.Schema().Lookup(path...)
		names = append(names, strings.Join(path, "."))
		if leaf.MaxRepetitionLevel > 0 {
			r.converters = append(r.converters, nil)
		} else {
			r.converters = append(r.converters, converterFor(leaf.Node.Type()))
		}
	}
	r.columns = resolveColumns(p, names)
	for _, column := range r.source {
		if column != noColumn && r.converters[column] == nil {
			return nil, fmt.Errorf("the column %s is in a list or a map, and a field takes one value: export it on its own", api.Quote(names[column]))
		}
	}
	r.watched = slices.DeleteFunc(slices.Clone(r.watched), func(column int) bool { return r.converters[column] == nil })
	return &file{next: r.next, columns: r.columns}, r.check(p)
}

func errDamaged(cause any) error {
	return fmt.Errorf("the Parquet file is damaged or cut short: %v", cause)
}

// recoverDamage is deferred around the library, which trusts the sizes and indexes in a file.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = errDamaged(cause)
	}
}

func (r *parquetReader) next() (chunk, error) {
	for r.left <= 0 {
		if len(r.groups) == 0 {
			r.read.Store(r.file.Size())
			return nil, io.EOF
		}
		r.cursors = make([]*parquetCursor, len(r.all))
		for i, column := range r.groups[0].ColumnChunks() {
			r.cursors[i] = &parquetCursor{chunk: column, convert: r.converters[i]}
		}
		r.left, r.groups = r.groups[0].NumRows(), r.groups[1:]
	}

	rows, first := int(min(r.left, parquetChunkRows)), int(r.done)+1
	inputs, _ := r.spare.Get().([][]input)
	if inputs == nil {
		inputs = make([][]input, len(r.all))
	}
	var group errgroup.Group
	for i, cursor := range r.cursors {
		inputs[i] = inputs[i][:0]
		if slices.Contains(r.source, i) || (first == 1 && slices.Contains(r.watched, i)) {
			group.Go(func() (err error) {
				defer recoverDamage(&err)
				inputs[i], err = cursor.read(inputs[i], rows)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.left, r.done = r.left-int64(rows), r.done+int64(rows)
	r.read.Store(int64(float64(r.file.Size()) * float64(r.done) / float64(max(r.file.NumRows(), r.done))))
	return func(w *worker) {
		for i := range rows {
			r.readRow(w, inputs, i, first+i)
		}
		r.spare.Put(inputs) //nolint:staticcheck // one small allocation for thousands of rows
	}, nil
}

func (r *parquetReader) readRow(w *worker, inputs [][]input, index, number int) {
	for slot, column := range r.source {
		if column != noColumn {
			w.inputs[slot] = inputs[column][index]
		}
	}
	for n, column := range r.watched {
		if len(inputs[column]) > 0 && inputs[column][index].origin == typed {
			w.watch(r.columns, n, inputs[column][index].Value)
		}
	}
	if row := w.addRecord(number, ""); row.Err != nil {
		row.Text = r.asJSON(inputs, index)
	}
}

// asJSON writes the used columns of a row as a line that can be corrected and read again.
func (r *parquetReader) asJSON(inputs [][]input, index int) string {
	var e jx.Encoder
	e.ObjStart()
	for column := range inputs {
		if !slices.Contains(r.source, column) {
			continue
		}
		e.FieldStart(r.all[column].name)
		switch in := inputs[column][index]; {
		case in.IsAbsent():
			e.Null()
		case in.origin == typed && in.Kind() != api.KindString && jx.Valid([]byte(in.String())):
			e.RawStr(in.String())
		default:
			e.Str(in.text())
		}
	}
	e.ObjEnd()
	return e.String() + "\n"
}

// parquetCursor reads one column of one row group.
type parquetCursor struct {
	chunk   parquet.ColumnChunk
	convert converter
	pages   parquet.Pages
	page    parquet.Page
	values  parquet.ValueReader
	buffer  []parquet.Value
}

func (c *parquetCursor) read(inputs []input, rows int) ([]input, error) {
	if c.pages == nil {
		c.pages, c.buffer = c.chunk.Pages(), make([]parquet.Value, rows)
	}
	inputs = slices.Grow(inputs, rows)
	for len(inputs) < rows {
		if c.page == nil {
			var err error
			if c.page, err = c.pages.ReadPage(); err != nil {
				return nil, errDamaged(err)
			}
			c.values = c.page.Values()
		}
		n, err := c.values.ReadValues(c.buffer[:min(len(c.buffer), rows-len(inputs))])
		inputs = c.convert(inputs, c.buffer[:n])
		if errors.Is(err, io.EOF) {
			parquet.Release(c.page)
			c.page = nil
		} else if err != nil {
			return nil, errDamaged(err)
		}
	}
	return inputs, nil
}
