// Package ingest reads events from files and records as users have them. Every command that takes data from outside
// reads it here, so one Mapping means the same to all of them.
package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Row is one row of a file, other than a blank one.
type Row struct {
	Line  int
	Text  string    // as in the file, with its line break
	Event api.Event // valid for the schema, unless Err is set
	Err   error
}

// Reader reads a Source once. To read it again, make another Reader.
type Reader struct {
	schema *schema.Schema
	blocks *blockReader // nil if the file is empty
	read   atomic.Int64
	notes  []string
	seen   []atomic.Bool // by field ID: some row has the field
}

// NewReader reads the top of a file, and checks the mapping against it and the schema.
func NewReader(source Source, s *schema.Schema, m *Mapping) (*Reader, error) {
	if _, err := m.zone(); err != nil {
		return nil, err
	}
	r := &Reader{schema: s, seen: make([]atomic.Bool, s.RowLen())}
	var err error
	r.blocks, err = newBlockReader(source, &r.read, func(head string) (*format, error) { return detectFormat(head, s, m) })
	if errors.Is(err, errEmpty) {
		r.notes = []string{err.Error()}
		return r, nil
	} else if err != nil {
		return nil, err
	}
	if f := r.blocks.format; f.table != nil {
		if above := strings.TrimSuffix(f.preamble, f.header); strings.TrimSpace(above) != "" {
			r.notes = append(r.notes, fmt.Sprintf("the header is on line %d; the lines above it are skipped", 1+strings.Count(above, f.newline)))
		}
		if len(f.table.ignored) > 0 {
			r.notes = append(r.notes, "columns that the schema doesn't declare are ignored: "+strings.Join(f.table.ignored, ", "))
		}
		for _, c := range f.table.columns {
			r.seen[c.field.ID].Store(true)
		}
	}
	return r, nil
}

// Header returns the text under which the Text of rows makes a file that reads as this one does.
func (r *Reader) Header() string {
	if r.blocks == nil {
		return ""
	}
	return r.blocks.format.header
}

// BytesRead says how much of the source has been read. It may be called during Read.
func (r *Reader) BytesRead() int64 { return r.read.Load() }

// Notes lists what is odd about the file. It is complete after Read.
func (r *Reader) Notes() []string {
	if absent := r.Absent(); len(absent) > 0 && r.blocks != nil {
		return append(slices.Clip(r.notes), "the file has no column for: "+strings.Join(absent, ", "))
	}
	return r.notes
}

// Absent lists the declared fields that the file has no column for. It is complete after Read.
func (r *Reader) Absent() []string {
	var absent []string
	for _, field := range r.schema.Fields {
		if !r.seen[field.ID].Load() {
			absent = append(absent, field.Name)
		}
	}
	return absent
}

// Read hands the file's rows to parse, in batches and on every core, and the results to consume in the file's order.
// The rows and their Fields are valid only until parse returns, but their strings stay valid. A file always gives
// the same batches.
func Read[T any](ctx context.Context, r *Reader, parse func(rows []Row) T, consume func(T) error) error {
	if r.blocks == nil {
		return nil
	}
	return parseBlocks(ctx, r.blocks, func(b block) T {
		rows := batchPool.Get().(*batch)
		defer batchPool.Put(rows)
		r.fill(rows, b)
		return parse(rows.rows)
	}, func(parsed T) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return consume(parsed)
	})
}

// batch holds the rows of one block. Batches are recycled, or the garbage collector would set the pace.
type batch struct {
	rows   []Row
	fields []api.Field
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (r *Reader) fill(out *batch, b block) {
	out.rows, out.fields = out.rows[:0], out.fields[:0]
	reader := rowReader{format: r.blocks.format}
	values := make(schema.Row, r.schema.RowLen())
	for text, line := b.text, b.firstLine; text != ""; {
		out.fields = slices.Grow(out.fields, len(r.schema.Fields))
		row := Row{Line: line}
		var size int
		row.Event, size, row.Err = reader.next(text, out.fields[len(out.fields):])
		row.Text, text = text[:size], text[size:]
		line += strings.Count(row.Text, reader.newline)
		if errors.Is(row.Err, errBlank) {
			continue
		}
		if row.Err == nil {
			out.fields = out.fields[:min(len(out.fields)+len(row.Event.Fields), cap(out.fields))]
			if _, invalid := r.schema.Bind(values, &row.Event); invalid != nil {
				row.Err = errors.New(invalid.Message)
			}
			for id, value := range values {
				if !value.IsAbsent() && !r.seen[id].Load() {
					r.seen[id].Store(true)
				}
			}
		}
		out.rows = append(out.rows, row)
	}
}
