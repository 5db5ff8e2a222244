// Package replay computes, for past events, the values that a named check would have given them live. It needs no
// cluster: it runs the engine that serves, with each event's arrival as the clock.
//
// Entities don't affect one another, so the work is done in three stages, each on every core and in bounded memory:
//
//  1. Split turns each event into the updates and queries that a client would send, and sorts those by shard and
//     arrival into temporary files.
//  2. Apply takes one shard at a time through its whole history, and sorts the answers by the row that they belong to.
//  3. Join puts each row together, and writes the rows in the order of the input.
//
// A check with `over` knows whom to ask only once it has its lists, so it takes the second stage twice (members.go).
package replay

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Options say what to replay.
type Options struct {
	Schema  *schema.Schema
	Check   string
	On      []string // FIELD=VALUE[,VALUE...]: only events that match all of these get a row
	Labels  []string // COLUMN[:TYPE], to copy into the rows
	Arrival string   // the column of the times at which events arrived; if empty, each arrived at its own time
	// Sent is the column of the times by which lateness is judged: when an event reached its stream, or "time" for an
	// import. An event with no value there is judged by its arrival, as a live one is.
	Sent string
	// AskFirst leaves each event out of its own answers, as if the check was made with "save: no" and the event was
	// saved just after.
	AskFirst bool
	// Since, unless zero, is the user's statement that the files have every event that arrived from then on.
	Since time.Time

	Loads []Load

	Sources []ingest.Source
	Mapping ingest.Mapping
	SkipBad bool // bad rows are left out, and don't stop the replay

	Output      string // ends in .parquet or .csv
	TempDir     string // by default the output's directory, since that of the system may be in memory
	BufferBytes int    // of each core, for sorting; 0 means DefaultBufferBytes

	// The callbacks are optional, and never run at the same time.
	OnBadRow func(source string, line int, cause error)
	OnNote   func(source, note string)
}

// DefaultBufferBytes makes a sorted run long enough for large reads, and costs little on a machine with many cores.
const DefaultBufferBytes = 8 << 20

// Summary says what became of the input.
type Summary struct {
	Events   int // good rows of the input
	Bad      int
	Rows     int            // of the output
	Statuses map[string]int // of those
	// Dropped counts, by status, the events that get no row and were not saved.
	Dropped    map[string]int
	Incomplete int // rows with a value that is not complete
	// LateStart describes the object whose history starts last, unless all start with the files.
	LateStart string
}

// Progress is how far a replay has come within one stage.
type Progress struct {
	Stage       string
	Done, Total int64
}

// Replay is one run.
type Replay struct {
	Options
	*definition
	workers   int
	groupRows int

	stage atomic.Pointer[func() Progress]

	summary Summary
	shapes  shapes
	groupOf []int // by batch of the input: the group of output rows that its events belong to

	// See history.go.
	first        firstArrivals
	objectStarts map[codec.ObjectRef]int64
	valueStarts  []int64
	asksTable    []bool // by value
}

// New checks the options against the schema.
func New(options Options) (*Replay, error) {
	if extension := strings.ToLower(filepath.Ext(options.Output)); formats[extension] == nil {
		return nil, fmt.Errorf("the output's name must end in .parquet or .csv, and is %q", options.Output)
	}
	d, err := define(&options)
	if err != nil {
		return nil, err
	}
	if options.TempDir == "" {
		options.TempDir = filepath.Dir(options.Output)
	}
	if options.BufferBytes == 0 {
		options.BufferBytes = DefaultBufferBytes
	}
	r := &Replay{Options: options, definition: d, workers: runtime.GOMAXPROCS(0), groupRows: groupRows, first: d.newFirstArrivals()}
	r.track("reading", 1)
	return r, nil
}

// Progress may be called while Run runs.
func (r *Replay) Progress() Progress { return (*r.stage.Load())() }

// track begins a stage, and returns its counter.
func (r *Replay) track(stage string, total int64) *atomic.Int64 {
	done := new(atomic.Int64)
	progress := func() Progress { return Progress{stage, done.Load(), total} }
	r.stage.Store(&progress)
	return done
}

// Run writes the output. After an error there is none, and a file of that name is as it was.
func (r *Replay) Run(ctx context.Context) (Summary, error) {
	output, err := renameio.NewPendingFile(r.Output, renameio.WithTempDir(filepath.Dir(r.Output)), renameio.WithPermissions(0o666))
	if err != nil {
		return r.summary, err
	}
	err = r.run(ctx, output)
	return r.summary, errors.Join(err, output.Cleanup())
}

func (r *Replay) run(ctx context.Context, output *renameio.PendingFile) error {
	byShard, byRow := newShuffle(r.TempDir, r.BufferBytes), newShuffle(r.TempDir, r.BufferBytes)
	defer byShard.close()
	defer byRow.close()
	if err := r.splitLoads(ctx, byShard); err != nil {
		return err
	}
	if err := r.split(ctx, byShard, byRow); err != nil {
		return err
	}
	r.findHistoryStarts()
	if err := r.apply(ctx, byShard, byRow, false); err != nil {
		return err
	}
	if len(r.check.Hops) > 0 {
		if err := r.askMembers(ctx, byShard, byRow); err != nil {
			return err
		}
		if err := r.apply(ctx, byShard, byRow, true); err != nil {
			return err
		}
	}
	byShard.close()
	newTable := formats[strings.ToLower(filepath.Ext(r.Output))]
	if err := r.join(ctx, byRow, newTable(output, r.columns, r.TempDir)); err != nil {
		return err
	}
	return output.CloseAtomicallyReplace()
}
