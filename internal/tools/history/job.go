// Package history brings files of past events into a cluster: it imports them, fills new objects from them, and
// repairs a period or an entity to agree with them.
//
// It also erases entities, and their keys wherever others hold them.
//
// Import, fill and repair read the files once, and sort their updates by shard and time. Each shard's updates are then compared with
// its ledger, which has a count and checksums for every span of time of which the shard has taken anything. So the
// cluster itself says what it has, whichever path that came by, and a job that was killed needs no record of its own:
// run again, it finds what it had sent.
//
// Nothing is sent until every row has been read and every shard compared.
package history

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Cluster is what a job needs of the shards. *transport.Client is one.
type Cluster interface {
	Codec() *codec.Codec
	Map() *shardmap.Map
	Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error)
	Query(ctx context.Context, shard int, query []byte) ([]byte, error)
}

// Catalog keeps the notes that jobs leave. *admin.Client is one.
type Catalog interface {
	Jobs(context.Context) ([]admin.Job, error)
	Job(context.Context, admin.Job) (admin.Job, error)
}

// Options are those that all jobs share.
type Options struct {
	Mapping     ingest.Mapping
	SkipBadRows bool // load the good rows although others are bad
	Force       bool // go on where the cluster's records speak against it
	DryRun      bool // change nothing

	// The callbacks are optional, and never run at the same time.
	OnBadRow func(BadRow)
	OnNote   func(file, note string) // something odd, which doesn't stop the job
	OnEvent  func(event string)      // the first few events of a dry run, as they would be saved
}

// BadRow is a row that can't be loaded.
type BadRow struct {
	File   string
	Line   int
	Text   string // as in the file, with its line break
	Header string // under which Text makes a file like its own
	Cause  string
}

// Stage is the part of a job that is under way.
type Stage int32

// The stages, in order.
const (
	Reading   Stage = iota // counts bytes
	Comparing              // counts shards
	Sending                // counts shards, or erasures
	Waiting                // until no earlier event can come; counts shards
	Searching              // counts shards
)

// Job is one import, fill or repair. Call one of those methods, once.
type Job struct {
	cluster       Cluster
	catalog       Catalog
	codec         *codec.Codec // the whole job keeps to one version of the schema
	sources       []ingest.Source
	options       Options
	atOnce        int                 // shards; tests set 1, so that a seed decides their order
	erasingAtOnce int                 // keys; likewise
	sleep         func(time.Duration) // tests move their clock instead

	ledgers    []*codec.Ledger // by shard, from before the files were read
	revised    codec.Period    // spans the earlier fills and repairs
	derivedIDs codec.Period    // spans the earlier jobs that made their IDs from other columns
	spool      *spool
	rows       rowTable
	erasures   erasures
	absent     map[string]string // fields for which a file has no column, and that file's name
	given      map[string]bool   // fields for which some file has one

	stage       atomic.Int32
	done, total atomic.Int64
}

// NewJob prepares a job on some files, which count as one.
func NewJob(cluster Cluster, catalog Catalog, sources []ingest.Source, options Options) *Job {
	return &Job{
		cluster: cluster, catalog: catalog, codec: cluster.Codec(), sources: sources, options: options,
		atOnce: shardsAtOnce, erasingAtOnce: erasuresAtOnce, erasures: erasures{references: heldReferences(cluster.Codec()), keys: map[string]int64{}},
		sleep: time.Sleep,
	}
}

// Progress may be called while the job runs.
func (j *Job) Progress() (stage Stage, done, total int64) {
	return Stage(j.stage.Load()), j.done.Load(), j.total.Load()
}

func (j *Job) enter(stage Stage, total int64) {
	j.done.Store(0)
	j.total.Store(total)
	j.stage.Store(int32(stage))
}

func (j *Job) note(file, format string, args ...any) {
	if j.options.OnNote != nil {
		j.options.OnNote(file, fmt.Sprintf(format, args...))
	}
}

const (
	// shardsAtOnce hides the wait for three copies' disks, since each shard has one command under way.
	shardsAtOnce = 32
	// loadedBytes bounds the updates that are in memory at once, unless one shard alone has more.
	loadedBytes = 512 << 20
)

// eachShard calls work for every shard, on several at a time, until one fails.
func (j *Job) eachShard(ctx context.Context, work func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(j.atOnce)
	for number := range j.codec.Shards() {
		group.Go(func() error { return work(ctx, &shard{job: j, number: number}) })
	}
	return group.Wait()
}

// eachLoadedShard is eachShard for a stage that needs the shard's updates, in the order of the files. They are valid
// until work returns.
func (j *Job) eachLoadedShard(ctx context.Context, stage Stage, work func(context.Context, *shard, []update) error) error {
	j.enter(stage, int64(j.codec.Shards()))
	memory := semaphore.NewWeighted(loadedBytes)
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		weight := min(j.spool.size(s.number), loadedBytes)
		if err := memory.Acquire(ctx, weight); err != nil {
			return err
		}
		defer memory.Release(weight)
		defer j.done.Add(1)
		buffer := loadBuffers.Get().(*loadBuffer)
		defer loadBuffers.Put(buffer)
		updates, err := j.spool.load(s.number, &j.rows, buffer)
		if err != nil {
			return fmt.Errorf("reading back the temporary file in %s: %w", os.TempDir(), err)
		}
		return work(ctx, s, updates)
	})
}

// readLedgers reads every shard's ledger.
func (j *Job) readLedgers(ctx context.Context) ([]*codec.Ledger, error) {
	ledgers := make([]*codec.Ledger, j.codec.Shards())
	return ledgers, j.eachShard(ctx, func(ctx context.Context, s *shard) (err error) {
		ledgers[s.number], err = s.ledger(ctx)
		return err
	})
}

// settled returns the time before which no shard can still be sent a live event.
func (j *Job) settled() int64 {
	settled := int64(math.MaxInt64)
	for _, ledger := range j.ledgers {
		settled = min(settled, ledger.Settled)
	}
	return settled
}

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.999Z") }
