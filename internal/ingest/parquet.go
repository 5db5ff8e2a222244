package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/go-faster/jx"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/wire/api"
)

const (
	parquetMagic = "PAR1"
	// parquetChunkRows is how many rows one goroutine turns into events at a time.
	parquetChunkRows = 512
	// parquetChunksAhead keeps the cores busy while a large page is unpacked.
	parquetChunksAhead = 32
)

// parquetReader unpacks only the columns that are used, each on a goroutine of its own. A chunk is a slice of their pages.
type parquetReader struct {
	*columns
	file       *parquet.File
	converters []converter // by column
	read       *atomic.Int64
	spare      sync.Pool // of *parquetRows

	groups  []parquet.RowGroup // those not begun
	cursors []*parquetCursor   // by column, in the current group
	left    int64              // rows in the current group
	done    int64              // rows so far
}

func openParquet(source Source, p *plan, read *atomic.Int64) (_ *file, err error) {
	if err := refuseLakeTable(source.Name); err != nil {
		return nil, err
	}
	defer recoverDamage(&err)
	opened, err := parquet.OpenFile(source.Data, source.Size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(blockBytes))
	if err != nil {
		return nil, errDamaged(err)
	}
	r := &parquetReader{file: opened, groups: opened.RowGroups(), read: read}
	var names []string
	for _, path := range opened.Schema().Columns() {
		leaf, _ := opened.Schema().Lookup(path...)
		if leaf.MaxRepetitionLevel > 0 {
			names = append(names, collectionName(opened.Root(), path))
			r.converters = append(r.converters, nil)
		} else {
			names = append(names, strings.Join(path, "."))
			r.converters = append(r.converters, converterFor(leaf.Node.Type()))
		}
	}
	r.columns = resolveColumns(p, names)
	for _, column := range r.source {
		if column != noColumn && r.converters[column] == nil {
			return nil, fmt.Errorf("the column %s is a list or a map, and a field takes one value: export it on its own", api.Quote(names[column]))
		}
	}
	if err := r.refuseFieldsInMaps(p); err != nil {
		return nil, err
	}
	for i := range p.slots {
		p.slots[i].mayBeCast = p.slots[i].isCompared
	}
	r.watched = slices.DeleteFunc(slices.Clone(r.watched), func(column int) bool { return r.converters[column] == nil })
	r.spare.New = func() any {
		return &parquetRows{inputs: make([][]input, len(names)), values: make([]parquet.Value, parquetChunkRows)}
	}
	return &file{next: r.next, ahead: parquetChunksAhead, columns: r.columns}, r.check(p)
}

// collectionName returns the name of the outermost list or map on the path to a column.
func collectionName(root *parquet.Column, path []string) string {
	column := root
	for depth, name := range path {
		column = column.Column(name)
		switch logicalTypeOf(column.Type()).(type) {
		case *format.ListType, *format.MapType:
			return strings.Join(path[:depth+1], ".")
		}
		if column.Repeated() {
			return strings.Join(path[:depth+1], ".")
		}
	}
	return strings.Join(path, ".")
}

// refuseFieldsInMaps refuses a file that lacks a field while an ignored map has a key of that name, in its first page.
func (r *parquetReader) refuseFieldsInMaps(p *plan) error {
	paths := r.file.Schema().Columns()
	for _, column := range r.watched {
		path := paths[column]
		if r.converters[column] != nil || path[len(path)-1] != "key" || len(r.groups) == 0 {
			continue
		}
		page, err := r.groups[0].ColumnChunks()[column].Pages().ReadPage()
		if err != nil {
			continue // the column is otherwise never read, so its damage loses nothing
		}
		keys := make([]parquet.Value, parquetChunkRows)
		n, _ := page.Values().ReadValues(keys)
		for i, field := range p.schema.Fields {
			isField := func(key parquet.Value) bool { return fold(key.String()) == fold(field.Name) }
			if p.slots[i].mustArrive() && r.source[i] == noColumn && slices.ContainsFunc(keys[:n], isField) {
				return errInsideColumn(r.all[column].name, field.Name)
			}
		}
	}
	return nil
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
			r.cursors[i] = &parquetCursor{chunk: column}
		}
		r.left, r.groups = r.groups[0].NumRows(), r.groups[1:]
	}

	rows, first := int(min(r.left, parquetChunkRows)), int(r.done)+1
	pages, err := r.slicePages(rows, first == 1)
	if err != nil {
		return nil, err
	}
	r.left, r.done = r.left-int64(rows), r.done+int64(rows)
	r.read.Store(int64(float64(r.file.Size()) * float64(r.done) / float64(max(r.file.NumRows(), r.done))))
	return func(w *worker) {
		decoded := r.spare.Get().(*parquetRows)
		defer r.spare.Put(decoded)
		w.fatal = decoded.decode(pages, r.converters, rows)
		for i := 0; i < rows && w.fatal == nil; i++ {
			r.readRow(w, decoded.inputs, i, first+i)
		}
	}, nil
}

// slicePages takes the next rows of the columns that are used, and at the top of the file also of those that are watched.
func (r *parquetReader) slicePages(rows int, isTop bool) (pages [][]parquet.Page, err error) {
	pages = make([][]parquet.Page, len(r.cursors))
	var group errgroup.Group
	for i, cursor := range r.cursors {
		take := func() (err error) {
			defer recoverDamage(&err)
			pages[i], err = cursor.take(int64(rows))
			return err
		}
		switch isWanted := slices.Contains(r.source, i) || (isTop && slices.Contains(r.watched, i)); {
		case !isWanted:
		case cursor.left < int64(rows):
			group.Go(take)
		default: // nothing needs unpacking, and a goroutine would wait for a core
			err = cmp.Or(err, take())
		}
	}
	return pages, cmp.Or(group.Wait(), err)
}

// parquetRows is a chunk's values.
type parquetRows struct {
	inputs [][]input // by column; none of one that wasn't read
	values []parquet.Value
}

// decode releases the pages.
func (p *parquetRows) decode(pages [][]parquet.Page, converters []converter, rows int) (err error) {
	defer recoverDamage(&err)
	for column := range pages {
		p.inputs[column] = p.inputs[column][:0]
		for _, page := range pages[column] {
			if err := p.decodePage(column, page, converters[column]); err != nil {
				return errDamaged(err)
			}
			parquet.Release(page)
		}
		if len(pages[column]) > 0 && len(p.inputs[column]) != rows {
			return errDamaged("a column has the wrong number of values")
		}
	}
	return nil
}

func (p *parquetRows) decodePage(column int, page parquet.Page, convert converter) error {
	for values := page.Values(); ; {
		n, err := values.ReadValues(p.values)
		have := len(p.inputs[column])
		p.inputs[column] = slices.Grow(p.inputs[column], n)[:have+n]
		convert(p.inputs[column][have:], p.values[:n])
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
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
	chunk parquet.ColumnChunk
	pages parquet.Pages
	page  parquet.Page
	left  int64 // rows of the page
}

// take returns slices of pages that hold the next rows.
func (c *parquetCursor) take(rows int64) (taken []parquet.Page, err error) {
	if c.pages == nil {
		c.pages = c.chunk.Pages()
	}
	for rows > 0 {
		if c.left == 0 {
			c.page, err = c.pages.ReadPage()
			if err != nil {
				return nil, errDamaged(err)
			}
			c.left = c.page.NumRows()
		}
		start, count := c.page.NumRows()-c.left, min(rows, c.left)
		taken = append(taken, c.page.Slice(start, start+count))
		rows, c.left = rows-count, c.left-count
		if c.left == 0 {
			parquet.Release(c.page)
		}
	}
	return taken, nil
}
