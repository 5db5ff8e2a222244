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
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/schema"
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
	data       io.ReaderAt
	extents    [][]chunkExtent // by row group and column
	excess     []int64         // by column; see maxExcessBytes
	converters []converter     // by column
	read       *atomic.Int64
	spare      sync.Pool // of *parquetRows

	begun   int              // row groups
	cursors []*parquetCursor // by column, in the current group; nil for those that aren't read
	left    int64            // rows in the current group
	done    int64            // rows so far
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
	r := &parquetReader{file: opened, data: source.Data, extents: takeExtents(opened), read: read}
	if err := refuseJoined(source, r.extents); err != nil {
		return nil, err
	}
	var (
		names []string
		types []parquet.Type
	)
	unread, fixedText := unreadColumns(opened), fixedTextColumns(opened)
	for column, path := range opened.Schema().Columns() {
		leaf, _ := opened.Schema().Lookup(path...)
		name, convert := strings.Join(path, "."), converterFor(leaf.Node.Type())
		if whole, isUnread := unread[column]; isUnread {
			name, convert = whole.name, nil
		} else if fixedText[column] != nil {
			convert = fixedText[column]
		}
		names, types, r.converters = append(names, name), append(types, leaf.Node.Type()), append(r.converters, convert)
	}
	p.isOfParquet = true
	r.columns = resolveColumns(p, names)
	r.excess = make([]int64, len(names))
	p.noteLocalColumns(r.source, types)
	for slot, column := range r.source {
		if column == noColumn || r.converters[column] != nil {
			continue
		}
		cause := unread[column].cause
		if cause == unreadCollection && p.slots[slot].kind == schema.List {
			cause = unreadList
		}
		if !p.isDropped(slot) {
			return nil, fmt.Errorf("the column %s %s", api.Quote(names[column]), cause)
		}
		r.source[slot] = noColumn
	}
	r.spare.New = func() any {
		return &parquetRows{inputs: make([][]input, len(names)), values: make([]parquet.Value, parquetChunkRows)}
	}
	notes, err := r.readBinaryAsHex(p)
	return &file{next: r.next, ahead: parquetChunksAhead, columns: r.columns, notes: notes}, cmp.Or(r.check(p), err)
}

func isPlainBytes(t parquet.Type) bool {
	return (t.Kind() == parquet.ByteArray || t.Kind() == parquet.FixedLenByteArray) && logicalTypeOf(t) == nil
}

// firstValues returns a column's first values that aren't null. It returns none if it can't read them, which shows
// again if the column is used.
func (r *parquetReader) firstValues(column int) (found []parquet.Value) {
	var excess int64
	values := make([]parquet.Value, parquetChunkRows)
	for group := 0; group < len(r.extents) && len(found) == 0; group++ {
		pages, _ := r.openPages(group, column, &excess)
		for len(found) == 0 {
			page, err := pages.ReadPage()
			if err != nil {
				break
			}
			for reader := page.Values(); err == nil && len(found) == 0; {
				var n int
				n, err = reader.ReadValues(values)
				found = slices.DeleteFunc(values[:n], parquet.Value.IsNull)
			}
		}
	}
	return found
}

// readBinaryAsHex has the columns of plain bytes that feed strings read as hexadecimal, as a stream's Avro is, unless
// their field is verbatim. The values never decide, or one key would be spelt differently in two files. But some writers
// store text as plain bytes, so it refuses a column whose first values contradict its reading. It returns a note for each.
func (r *parquetReader) readBinaryAsHex(p *plan) (notes []string, _ error) {
	fixedText := fixedTextColumns(r.file)
	for column, path := range r.file.Schema().Columns() {
		leaf, _ := r.file.Schema().Lookup(path...)
		isBytes := isPlainBytes(leaf.Node.Type()) && fixedText[column] == nil
		// A number or a time would take some hexadecimal digits for decimal ones.
		feedsOnlyStrings := !slices.ContainsFunc(r.all[column].feeds, func(f feed) bool {
			if p.isDropped(f.slot) && p.isNeeded(&r.all[column]) {
				return false
			}
			return p.slots[f.slot].kind != schema.String || p.slots[f.slot].field == nil && !slices.Contains(p.idSlots, f.slot)
		})
		if !isBytes || !slices.Contains(r.source, column) || !feedsOnlyStrings {
			continue
		}
		slot := slices.Index(r.source, column)
		s, name := &p.slots[slot], api.Quote(r.all[column].name)
		values := r.firstValues(column)
		all := len(values)
		switch binary := len(slices.DeleteFunc(values, isText)); {
		case p.isDropped(slot):
			if !s.verbatim {
				r.converters[column] = convertToHex
			}
		case s.verbatim && 2*binary > all:
			return nil, fmt.Errorf("the column %s is binary, and --verbatim %s takes it for text: leave that flag out, and it is read as hexadecimal", name, s.name)
		case s.verbatim:
		case 2*binary <= all && all > 0:
			return nil, fmt.Errorf("the column %s is declared as bytes, but looks like text: if it is, give --verbatim %s; if not, export it as hexadecimal text", name, s.name)
		default:
			r.converters[column] = convertToHex
			notes = append(notes, fmt.Sprintf("the column %s is binary, and is read as hexadecimal", name))
		}
	}
	return notes, nil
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
		if r.begun == len(r.extents) {
			r.read.Store(r.file.Size())
			return nil, io.EOF
		}
		if err := r.beginGroup(); err != nil {
			return nil, err
		}
	}

	rows, first := int(min(r.left, parquetChunkRows)), int(r.done)+1
	pages, err := r.slicePages(rows)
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

// beginGroup opens the next row group's columns that are used or watched.
func (r *parquetReader) beginGroup() (err error) {
	defer recoverDamage(&err)
	r.cursors = make([]*parquetCursor, len(r.all))
	for i := range r.all {
		if r.converters[i] != nil && (r.isUsed(i) || slices.Contains(r.watched, i)) {
			pages, filter := r.openPages(r.begun, i, &r.excess[i])
			r.cursors[i] = &parquetCursor{name: r.all[i].name, pages: pages, filter: filter}
		}
	}
	r.left = r.file.RowGroups()[r.begun].NumRows()
	r.begun++
	return nil
}

// slicePages takes the next rows of the open columns.
func (r *parquetReader) slicePages(rows int) (pages [][]parquet.Page, err error) {
	pages = make([][]parquet.Page, len(r.cursors))
	var group errgroup.Group
	for i, cursor := range r.cursors {
		take := func() (err error) {
			defer recoverDamage(&err)
			pages[i], err = cursor.take(int64(rows))
			if errors.Is(err, errHugeValues) && !r.isUsed(i) {
				r.cursors[i] = nil
				return nil // such a column is no field
			}
			return err
		}
		switch {
		case cursor == nil:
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
	valueOf := func(column int) api.Value {
		if len(inputs[column]) == 0 {
			return api.CompositeValue()
		}
		return inputs[column][index].Value
	}
	refusal := r.checkChange(w, valueOf)
	w.watch(r.columns, valueOf)
	if refusal != nil {
		w.passOver(number, w.withFolders(r.asJSON(inputs, index)), refusal)
	} else if row := w.addRecord(number, ""); row.Err != nil {
		row.Text = w.withFolders(r.asJSON(inputs, index))
	}
}

// asJSON writes the used columns of a row as a line that can be corrected and read again.
func (r *parquetReader) asJSON(inputs [][]input, index int) string {
	var e jx.Encoder
	e.ObjStart()
	for column := range inputs {
		if len(inputs[column]) == 0 || !r.isUsed(column) {
			continue
		}
		e.FieldStart(r.all[column].name)
		switch in := inputs[column][index]; {
		case in.IsAbsent():
			e.Null()
		case in.Kind() == api.KindComposite: // as an object, so that the description can't be loaded as the value
			e.Obj(func(e *jx.Encoder) { e.Field("unreadable", func(e *jx.Encoder) { e.Str(in.Text()) }) })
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
	name   string
	pages  parquet.Pages
	filter *pageFilter
	page   parquet.Page
	left   int64 // rows of the page
}

// take returns slices of pages that hold the next rows.
func (c *parquetCursor) take(rows int64) (taken []parquet.Page, err error) {
	for rows > 0 {
		if c.left == 0 {
			c.page, err = c.pages.ReadPage()
			switch {
			case errors.Is(c.filter.err, errHugeValues):
				return nil, fmt.Errorf("the column %s %w", api.Quote(c.name), errHugeValues)
			case err != nil:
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
