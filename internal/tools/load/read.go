package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/words"
)

// Table is one of a schema's tables.
type Table struct {
	Entity *schema.Entity
	*schema.Object
}

// FindTable resolves a name such as account.profile.
func FindTable(s *schema.Schema, name string) (Table, error) {
	var names []string
	for i := range s.Entities {
		for n := range s.Entities[i].Objects {
			t := Table{&s.Entities[i], &s.Entities[i].Objects[n]}
			if t.Table != nil && t.String() == name {
				return t, nil
			} else if t.Table != nil {
				names = append(names, t.String())
			}
		}
	}
	return Table{}, fmt.Errorf("the schema has no table %s; it has %s", api.Quote(name), cmp.Or(strings.Join(names, ", "), "none"))
}

func (t Table) String() string { return schema.FullName(t.Entity.Name, t.Name) }

// Ref names the table to a shard.
func (t Table) Ref() codec.ObjectRef { return codec.ObjectRef{Entity: t.Entity.ID, Object: t.ID} }

// Snapshot is the files that hold a table's rows. They count as one file.
type Snapshot struct {
	Sources []ingest.Source
	Mapping ingest.Mapping
	// Rows, unless it is 0, is how many rows the export has written.
	Rows int

	// The callbacks are optional, and never run at the same time.
	OnBadRow   func(file string, line int, cause error)
	OnNote     func(file, note string)
	OnFirstRow func(row api.Event) // gets the first few rows
	OnProgress func(bytes int64)

	checkBatch func(context.Context, []ingest.Row) error // optional; runs on many goroutines at once
}

const (
	// commandBytes is the size at which a shard's command ends, as in an import.
	commandBytes = 64 << 10
	firstRows    = 3
	// maxUnsureLines bounds the lines that are kept until a file's columns are known.
	maxUnsureLines = 1000
)

var errMeetsDelete = errors.New("meets the table's `delete`: leave such rows out of the export, and give --replace")

// Read checks every row, and passes the commands that bring them to emit, which must not keep one. It sets the load's Digest and EndsOpen,
// and returns the number of keys. No command may reach a shard unless Read succeeds.
func (s *Snapshot) Read(ctx context.Context, c *codec.Codec, t Table, load *codec.Load, emit func(shard int, command []byte) error) (keys int, _ error) {
	r := &reading{Snapshot: s, codec: c, table: t, load: load, emit: emit, shards: make([]shardRows, c.Shards())}
	r.needed = slices.Clone(t.Fields)
	for _, c := range t.Table.Delete {
		r.needed = append(r.needed, c.Field)
	}
	for i := range r.shards {
		r.shards[i].ResetImport(c, load.Chunk())
	}
	mapping := s.Mapping
	mapping.SnapshotAsOf, mapping.WholeSchema = time.UnixMilli(load.AsOf), c.Schema()
	files := ingest.NewFiles(c.Schema().ForRowsOf(t.Entity, t.Object), &mapping)
	for _, source := range s.Sources {
		if err := r.readFile(ctx, files, source); err != nil {
			return 0, fmt.Errorf("%s: %w", source.Name, err)
		}
	}
	notes, err := files.Check()
	r.note(s.Sources[len(s.Sources)-1].Name, notes)
	if err != nil {
		return 0, err
	}
	if keys, load.Digest = r.compareKeys(); r.bad > 0 {
		return 0, fmt.Errorf("%s; nothing has changed", words.Count(r.bad, "bad row"))
	}
	if s.Rows != 0 && r.rows != s.Rows {
		return 0, fmt.Errorf("the files have %d rows, and --rows says %d; nothing has changed", r.rows, s.Rows)
	}
	for shard := range r.shards {
		if err := r.flush(shard); err != nil {
			return 0, err
		}
	}
	return keys, nil
}

// reading is one call of Read.
type reading struct {
	*Snapshot
	codec *codec.Codec
	table Table
	load  *codec.Load
	emit  func(shard int, command []byte) error
	// needed has the fields that a row stores, and those that the table's `delete` tests.
	needed []schema.FieldID

	shards     []shardRows
	fileStarts []int // by source: how many lines the earlier ones have
	lines      int   // of all files so far
	bytes      int64 // of the earlier files
	rows, bad  int
	command    []byte
}

type shardRows struct {
	codec.Builder // has those that await a command
	all           []rowHash
}

// batch is some consecutive rows, encoded.
type batch struct {
	data  []byte
	rows  []encodedRow
	bad   []badRow
	first []api.Event
	err   error // of checkBatch
	// unsure has the lines of the rows that meet the table's `delete` by having no value. They are bad if the file has such a column.
	unsure []int
}

type encodedRow struct {
	rowHash
	shard, end int // its update ends there in the batch's data
}

type badRow struct {
	line  int
	cause error
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (r *reading) note(file string, notes []string) {
	for _, note := range notes {
		if r.OnNote != nil {
			r.OnNote(file, note)
		}
	}
}

func (r *reading) reportBad(file string, line int, cause error) {
	if r.bad++; r.OnBadRow != nil {
		r.OnBadRow(file, line, cause)
	}
}

func (r *reading) readFile(ctx context.Context, files *ingest.Files, source ingest.Source) error {
	reader, err := files.Open(source)
	if err != nil {
		return err
	}
	start := r.lines
	r.fileStarts = append(r.fileStarts, start)
	var unsure []int // the first few lines of the batches' unsure
	unnamed := 0
	err = ingest.Read(ctx, reader, func(rows []ingest.Row) *batch { return r.encode(ctx, rows, start) }, func(b *batch) error {
		defer batches.Put(b)
		if b.err != nil {
			return b.err
		}
		if r.OnProgress != nil {
			r.OnProgress(r.bytes + reader.BytesRead())
		}
		for _, row := range b.bad {
			r.reportBad(source.Name, row.line, row.cause)
		}
		for _, row := range b.first {
			r.OnFirstRow(row)
		}
		named := min(len(b.unsure), maxUnsureLines-len(unsure))
		unsure, unnamed = append(unsure, b.unsure[:named]...), unnamed+len(b.unsure)-named
		return r.keep(b)
	})
	if err == nil && slices.ContainsFunc(r.table.Table.Delete, func(c schema.Condition) bool { return reader.HasColumnFor(c.Field) }) {
		for _, line := range unsure {
			r.reportBad(source.Name, line, errMeetsDelete)
		}
		r.bad += unnamed
	}
	r.bytes, r.load.EndsOpen = r.bytes+source.Size, r.load.EndsOpen || reader.EndsOpen()
	r.note(source.Name, reader.Notes())
	return err
}

// encode runs on many goroutines at once. start is the file's entry in fileStarts.
func (r *reading) encode(ctx context.Context, rows []ingest.Row, start int) *batch {
	b, encoder := batches.Get().(*batch), r.codec.NewRowEncoder(r.load)
	*b = batch{data: b.data[:0], rows: b.rows[:0], unsure: b.unsure[:0]}
	if r.checkBatch != nil {
		b.err = r.checkBatch(ctx, rows)
	}
	for i := range rows {
		row := &rows[i]
		if err := r.check(row, start); err != nil {
			b.bad = append(b.bad, badRow{row.Line, err})
			continue
		}
		if r.table.Table.Deletes(row.Values) {
			b.unsure = append(b.unsure, row.Line)
		}
		var key, cells []byte
		b.data, key, cells = encoder.Append(b.data, row.Values)
		hash := rowHash{xxh3.Hash128(key), uint32(xxh3.Hash(cells)), uint32(start + row.Line)}
		b.rows = append(b.rows, encodedRow{hash, r.codec.ShardOfKey(key), len(b.data)})
		if r.OnFirstRow != nil && row.Batch == 0 && len(b.first) < firstRows {
			b.first = append(b.first, api.Event{Time: row.Event.Time, Fields: slices.Clone(row.Event.Fields)})
		}
	}
	return b
}

func (r *reading) check(row *ingest.Row, start int) error {
	if row.Err != nil {
		return row.Err
	}
	for _, field := range r.needed {
		if schema.IsTooLong(row.Values[field]) {
			return fmt.Errorf("%s: has over %d bytes, or can't be derived", r.codec.Schema().FieldByID(field).Name, api.MaxStringBytes)
		}
	}
	hasValue := func(c schema.Condition) bool { return !row.Values[c.Field].IsAbsent() }
	if deletion := r.table.Table; deletion.Deletes(row.Values) && slices.ContainsFunc(deletion.Delete, hasValue) {
		return errMeetsDelete
	}
	if int64(start+row.Line) > math.MaxUint32 {
		return fmt.Errorf("one load takes at most %d lines", uint32(math.MaxUint32))
	}
	return nil
}

func (r *reading) keep(b *batch) error {
	start := 0
	r.rows += len(b.rows)
	for i := range b.rows {
		row := &b.rows[i]
		s := &r.shards[row.shard]
		s.Add(b.data[start:row.end])
		s.all, start, r.lines = append(s.all, row.rowHash), row.end, int(row.line)
		if s.Size() >= commandBytes {
			if err := r.flush(row.shard); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reading) flush(shard int) error {
	s := &r.shards[shard]
	if s.Len() == 0 {
		return nil
	}
	r.command = s.AppendTo(r.command[:0])
	s.ResetImport(r.codec, r.load.Chunk())
	return r.emit(shard, r.command)
}
