// Package ingest reads events from files and records as users have them. Every command that takes data from outside
// reads it here, so one Mapping means the same to all of them.
//
// A format (CSV, JSON or Parquet) cuts a file into chunks, and puts each record's values into the slots of a plan. A
// builder makes an event of those, in the same way for every format. A survey meanwhile watches the columns that are
// ignored, and refuses the file if rows lack a value that objects need. After the last file, a setting of the mapping that
// had no effect is refused too.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Row is one row of a file, other than a blank one.
type Row struct {
	Batch  int        // the same for all the rows that parse is given at once; it counts up from 0
	Line   int        // in Parquet, the row's number
	Text   string     // the row as it reads under the Reader's Header; in Parquet, only if Err is set
	Event  api.Event  // valid for the schema, unless Err is set
	Values schema.Row // the event, bound to the schema
	Err    error
}

// Files reads the files of one command, which count as one file. Read them one after another, and then call Check. To
// read them again, make another Files.
type Files struct {
	schema  *schema.Schema
	mapping *Mapping
	effects *effects
	ids     *idMaker // nil unless the mapping asks for it
	changes changeLog
	lack    error // of the first file whose rows lack a value that no other column can hold

	companions Companions
	inDoubt    []fileInDoubt
}

// fileInDoubt has ambiguous nulls, which a later file may settle.
type fileInDoubt struct {
	name   string
	plan   *plan
	survey *survey
}

// NewFiles prepares to read files with a mapping.
func NewFiles(s *schema.Schema, m *Mapping) *Files {
	f := &Files{schema: s, mapping: m.Merged()}
	f.effects = newEffects(f.mapping)
	if f.mapping.MakeIDs {
		f.ids = newIDMaker(s)
	}
	return f
}

// Check follows the last Read. It refuses a mapping that doesn't fit the files, and otherwise lists what is odd about
// them together. Nothing should be saved until it has returned no error.
func (f *Files) Check() (notes []string, _ error) {
	notes = f.effects.notes(f.mapping)
	if f.ids != nil && f.ids.inEarlierFiles > 0 && !f.mapping.Parts {
		return notes, fmt.Errorf("--make-ids: some rows (%d) have the time and key of a row in an earlier file, so they may be the same events or further ones. "+
			"If the files overlap, cut them so that they don't. If they are parts of one export, give --parts", f.ids.inEarlierFiles)
	}
	for _, file := range f.inDoubt {
		if err := file.survey.checkNulls(file.plan); err != nil {
			return notes, fmt.Errorf("%s: %w", file.name, err)
		}
	}
	return notes, cmp.Or(f.effects.check(f.mapping), f.changes.check(), f.changes.checkReturns(), f.lack)
}

// Reader reads one Source once.
type Reader struct {
	plan     *plan
	file     *file
	read     atomic.Int64
	survey   *survey
	keywords []keywords
	ids      *idMaker // nil unless the mapping asks for it
	files    *Files
	name     string
	lack     error
}

// file is an opened source, in whatever format.
type file struct {
	next    func() (chunk, error) // returns io.EOF after the last chunk
	columns *columns              // nil in JSON, where each record names its own
	text    *blockReader          // nil in Parquet
	ahead   int                   // chunks that are read ahead, for each core
	header  string
	notes   []string
}

// chunk is a run of whole records. It passes each to the worker.
type chunk func(*worker)

// Open reads the top of the next file, and checks the mapping against it and the schema.
func (f *Files) Open(source Source) (*Reader, error) {
	p, err := newPlan(f.schema, f.mapping, f.effects)
	if err != nil {
		return nil, err
	}
	p.companions = &f.companions
	for i := range p.slots {
		p.slots[i].mayBeCast = p.slots[i].isCompared
	}
	folderNotes, err := p.readFolders(source.Name)
	if err != nil {
		return nil, err
	}
	r := &Reader{plan: p, survey: newSurvey(p), keywords: p.keywords(), ids: f.ids, files: f, name: source.Name}
	f.changes.files = append(f.changes.files, source.Name)
	if r.ids != nil {
		r.ids.file++
	}
	r.file, err = openFile(source, p, &r.read)
	if err != nil {
		return nil, err
	}
	r.file.notes = append(r.file.notes, folderNotes...)
	if r.file.columns != nil {
		r.file.columns.describe(r.survey, p)
	}
	return r, nil
}

// Header returns the text under which the Text of rows makes a file that reads, with the same mapping, as this one does.
func (r *Reader) Header() string { return r.file.header }

// BytesRead says how much of the source has been read. It may be called during Read.
func (r *Reader) BytesRead() int64 { return r.read.Load() }

// Notes lists what is odd about the file. It is complete after Read.
func (r *Reader) Notes() []string {
	return slices.Concat(r.file.notes, r.survey.notes(r.plan, "the file has"))
}

// Absent lists the declared fields that have neither a column nor a value from the mapping. It is complete after Read.
func (r *Reader) Absent() []string { return r.survey.absent(r.plan) }

// Lack follows Read, and returns the file's LackError, if it has one. Files.Check reports the first of those.
func (r *Reader) Lack() error { return r.lack }

// maxCores bounds the memory for the chunks that are read ahead. So many cores read faster than a cluster can save.
const maxCores = 8

// Read hands the file's rows to parse, in batches and on several cores, and the results to consume in the file's order.
// The rows, with their Fields and Values, are valid only until parse returns, but their strings stay valid. A file
// always gives the same batches.
//
// Some faults of a file show only at its end, so nothing should be saved until Files.Check has passed.
func Read[T any](ctx context.Context, r *Reader, parse func(rows []Row) T, consume func(T) error) error {
	type result struct {
		parsed T
		survey *survey
		err    error
	}
	group, ctx := errgroup.WithContext(ctx)
	type task struct {
		records chunk
		batch   int
		turn    turn
		done    chan result
	}
	cores := min(runtime.GOMAXPROCS(0), maxCores)
	tasks, inOrder := make(chan task, r.file.ahead*cores), make(chan chan result, r.file.ahead*cores)
	group.Go(func() error {
		defer close(inOrder)
		defer close(tasks)
		for batch, turn := 0, firstTurn(); ; batch, turn = batch+1, turn.following() {
			records, err := r.file.next()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			done := make(chan result, 1)
			select {
			case inOrder <- done:
				tasks <- task{records, batch, turn, done}
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	})
	for range cores {
		group.Go(func() error {
			w := newWorker(r) // one for each core, so that its rows stay in the cache
			for t := range tasks {
				w.work(t.records, t.batch, t.turn)
				t.done <- result{parse(w.rows), w.survey, w.fatal}
			}
			return nil
		})
	}
	group.Go(func() error {
		for done := range inOrder {
			batch := <-done
			r.survey.add(r.plan, batch.survey)
			r.files.changes.add(batch.survey.changes)
			r.files.changes.addSteps(batch.survey.steps)
			if err := errors.Join(batch.err, context.Cause(ctx)); err != nil {
				return err
			}
			if err := consume(batch.parsed); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil || r.survey.records == 0 {
		return err
	}
	r.survey.noteOtherFolders(r.plan)
	if err := r.survey.checkNamed(r.plan); err != nil && r.survey.records == 1 {
		return fmt.Errorf("%w. The file is one JSON object: if the events are in an array inside it, take them out, as with jq -c '.NAME[]'. %s", err, adviceOnPandas)
	} else if err != nil {
		return err
	}
	lack, nulls := r.survey.checkLacks(r.plan), r.survey.checkNulls(r.plan)
	switch {
	case lack != nil && nulls != nil:
		lack = fmt.Errorf("%w\nAlso %w", lack, nulls)
	case nulls != nil:
		r.files.inDoubt = append(r.files.inDoubt, fileInDoubt{r.name, r.plan, r.survey})
	case lack != nil && len(r.survey.standInsOf(&r.survey.lacking)) == 0: // a setting that had no effect on any file is the likelier cause, so Files.Check reports that first
		r.lack, lack = LackError{fmt.Errorf("%s: %w", r.name, lack)}, nil
		r.files.lack = cmp.Or(r.files.lack, r.lack)
	}
	return cmp.Or(lack, r.survey.ambiguity, r.survey.checkDerivations(r.plan))
}
