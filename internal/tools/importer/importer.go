// Package importer loads history from JSON Lines and CSV files, so that no event counts twice however often a file,
// or a corrected or longer version of it, is imported.
//
// An import reads its file twice. The first pass checks every row and lists the distinct events. The plan then
// compares that list with the notes that earlier jobs left in the cluster's catalog, and gives each row to the job
// that took it before, or else to a new one. The second pass sends the rows of unfinished jobs in numbered chunks,
// each of which a shard takes once.
package importer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Catalog keeps the records of import jobs. *admin.Client is one.
type Catalog interface {
	Jobs(context.Context) ([]admin.Job, error)
	Job(context.Context, admin.Job) (admin.Job, error)
}

// Store takes chunks of history. *lately.Client is one.
type Store interface {
	Schema() *schema.Schema
	Import(context.Context, api.Import) ([]api.Result, error)
}

// Options say how to import a file.
type Options struct {
	Before    time.Time // rows at or after it are left to live traffic; zero means now, and makes later rows bad
	Only      []string  // objects to fill, as "card.merchants"; empty means all
	UniqueIDs bool      // none of these events also arrives another way, so the cluster needn't remember their IDs
	Disjoint  bool      // no row was in an earlier import, though it may be of the same period
	Force     bool      // import rows that can't be told apart from those of an earlier job
	DryRun    bool      // only check the rows and make the plan

	Rename   map[string]string // CSV: header names, and the fields that they mean
	TimeZone *time.Location    // CSV: the zone of times without an offset; nil makes them bad

	// The callbacks are optional, and never run at the same time.
	OnBadRow func(BadRow)
	OnNote   func(note string) // something odd about the file, which doesn't stop the import
}

// BadRow is a row that was not imported.
type BadRow struct {
	Line   int
	Text   string // as in the file, with its line break
	Header string // the file's CSV header, if any, with its line break
	Cause  string
}

// Summary says what became of a file's rows. Blank ones aren't counted.
type Summary struct {
	Saved    int // counted now; in a dry run, those that would be sent
	Earlier  int // the cluster had them already
	Repeated int // copies of an earlier row of the file
	CutOff   int // at or after Options.Before
	Bad      int
}

// Progress is how far an import has come.
type Progress struct {
	Sending     bool  // false during the first pass
	Done, Total int64 // bytes checked, then events sent
}

// Import is the import of one file.
type Import struct {
	source  Source
	options Options
	schema  *schema.Schema
	store   Store
	catalog Catalog
	now     func() time.Time

	checked, sent, toSend atomic.Int64

	mu      sync.Mutex // guards the summary and the callbacks
	summary Summary
}

// New prepares an import.
func New(store Store, catalog Catalog, source Source, options Options) *Import {
	return &Import{source: source, options: options, schema: store.Schema(), store: store, catalog: catalog, now: time.Now}
}

// Progress may be called while Run runs.
func (im *Import) Progress() Progress {
	if total := im.toSend.Load(); total > 0 {
		return Progress{Sending: true, Done: im.sent.Load(), Total: total}
	}
	return Progress{Done: im.checked.Load(), Total: im.source.Size}
}

// Run imports the file's good rows. Bad rows are no error. After an error, another run takes up where this one stopped.
func (im *Import) Run(ctx context.Context) (Summary, error) {
	err := im.run(ctx)
	if errors.Is(err, errEmpty) {
		im.note("the file is empty")
		err = nil
	}
	return im.summary, err
}

func (im *Import) run(ctx context.Context) error {
	scope, err := newScope(im.schema, im.options.Only)
	if err != nil {
		return err
	}
	cutOff := im.options.Before
	if cutOff.IsZero() {
		cutOff = im.now()
	}
	found, err := im.scan(ctx, cutOff.Truncate(time.Millisecond))
	if err != nil {
		return err
	}
	var earlier []admin.Job
	if err := retry.Within(ctx, patience, func(ctx context.Context) (err error) {
		earlier, err = im.catalog.Jobs(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("listing earlier imports: %w", err)
	}
	p, err := im.plan(found, scope, earlier)
	if err != nil {
		return err
	}
	im.summary.Earlier = found.rows.len() - p.rows()
	if im.options.DryRun {
		im.summary.Saved = p.rows()
		return nil
	}
	if p.rows() == 0 {
		return nil
	}
	if err := im.record(ctx, p, false); err != nil {
		return err
	}
	if err := im.send(ctx, found, p); err != nil {
		return err
	}
	return im.record(ctx, p, true)
}

// record writes the plan's jobs to the catalog, which keeps the first note and cut-off that it gets for a name.
func (im *Import) record(ctx context.Context, p *plan, done bool) error {
	for _, job := range p.jobs {
		job.Done = done
		if err := retry.Within(ctx, patience, func(ctx context.Context) error {
			stored, err := im.catalog.Job(ctx, job.Job)
			if err == nil {
				job.Before = stored.Before
			}
			return err
		}); err != nil {
			return fmt.Errorf("recording the import: %w", err)
		}
	}
	return nil
}

func (im *Import) note(format string, args ...any) {
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.options.OnNote != nil {
		im.options.OnNote(fmt.Sprintf(format, args...))
	}
}

func (im *Import) reject(f *format, r *row, cause string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.summary.Bad++
	if im.options.OnBadRow != nil {
		im.options.OnBadRow(BadRow{Line: r.line, Text: r.text, Header: f.header, Cause: cause})
	}
}
