// Package backfill changes what a cluster holds of the past. A job imports files of events, fills a new object from them,
// or repairs a period or an entity to agree with them.
//
// Import, fill and repair have the same three stages:
//
//  1. Read parses the files, and any topics (topics.go), once, turns each row into an update for each of its entities, and spools those by shard.
//  2. Compare checks each shard's updates against its ledger. A ledger is a list of spans of event time, each with a
//     count and checksums of the updates that the shard has saved in it, by whatever path they came. Where a span doesn't
//     match, the job asks whether the shard still remembers the updates' IDs. If it can't tell what the shard has, it
//     returns a Refusal, and nothing has changed.
//  3. Send submits the updates, one command at a time to each shard.
//
// If a job is killed and run again, the comparison finds what it had sent. For an import, the shards help with that: see unfinished.go.
//
// The operator can settle a refusal in several ways. Disjoint, Since and Events state a fact that the cluster can't check, and are
// refused where it can see that they are false. Force trusts the files where they contradict the cluster. Vouch is no
// option of a job: it confirms that the changes which a restore has undone have been repeated.
package backfill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/tools/consume"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Cluster is what a job needs of the shards. *transport.Client is one.
type Cluster = job.Cluster

// Catalog stores each job's note. *admin.Client is one.
type Catalog interface {
	Jobs(context.Context) ([]admin.Job, error)
	Job(context.Context, admin.Job) (admin.Job, error)
}

// Options are those that all jobs share.
type Options struct {
	Mapping ingest.Mapping
	// Topics are further sources of a fill or a top-up. TopicMapping, unless nil, stands in for Mapping there.
	Topics       []*consume.Reread
	TopicMapping *ingest.Mapping

	SkipBadRows bool // load the good rows although others are bad
	Force       bool // trust the files where they contradict the cluster
	DryRun      bool // change nothing
	OnlyExtends bool // the token has the extend right, and can't keep erased keys out of other entities

	// The callbacks are optional, and never run at the same time.
	OnBadRow func(BadRow)
	OnNote   func(file, note string) // a warning, which doesn't stop the job
	OnEvent  func(event string)      // the first few events of a dry run, as they would be saved
}

// BadRow is a row that can't be loaded.
type BadRow struct {
	File   string
	Line   int
	Text   string // as in the file, with its line break
	Header string // the file's header, without which Text can't be read again
	Cause  string
	// IsRecord says that File names a topic's partition, and Line an offset.
	IsRecord bool
}

// Stage is the part of a job that is under way.
type Stage int32

// The stages, in order.
const (
	Reading      Stage = iota // counts bytes
	ReadingTopic              // counts records
	Comparing                 // counts shards
	Sending                   // counts shards
)

// Job is one import, fill or repair. Call one of those methods, once.
type Job struct {
	cluster    Cluster
	catalog    Catalog
	codec      *codec.Codec // for one version of the schema; the job fails if that changes
	sources    []ingest.Source
	options    Options
	batchBytes int // tests set less, so that a small file has several chunks
	atOnce     int // shards worked on concurrently; tests set 1, so that a seed decides their order

	version     uint32          // of the schema whose fields and entity types the updates have; see findEarlierRuns
	ledgers     []*codec.Ledger // by shard, from before the files were read
	histories   []job.History   // by shard; see readHistories
	revised     codec.Period    // covers the periods of all earlier fills and repairs
	derivedIDs  codec.Period    // covers those of the earlier jobs that made their IDs from other columns
	interrupted []*note         // the unfinished imports among notebook.prefixes
	unsent      []unsent        // of an import, by shard
	shared      sharedSpans
	spool       *spool
	bystanders  *spool              // see census
	memory      *semaphore.Weighted // limits the loaded updates to loadedBytes
	window      *window
	rows        rowTable
	topicRows   topicRows
	erasures    erasures
	sleep       func(context.Context, time.Duration) bool
	absent      map[string]string // fields for which a file has no column, and that file's name
	lack        error             // rows lack needed values; a repair or a fill first tries to name the object that this would spoil

	stage       atomic.Int32
	done, total atomic.Int64
}

// NewJob prepares a job. It treats the sources as one file.
func NewJob(cluster Cluster, catalog Catalog, sources []ingest.Source, options Options) *Job {
	options.Mapping = *options.Mapping.Merged()
	c := cluster.Codec()
	return &Job{
		batchBytes: batchBytes, version: c.Schema().Version,
		cluster: cluster, catalog: catalog, codec: c, sources: sources, options: options,
		unsent: make([]unsent, c.Shards()), atOnce: shardsAtOnce, sleep: retry.Sleep,
		erasures: erasures{references: erasure.HeldReferences(c), keys: map[string]erasure.Extent{}},
		memory:   semaphore.NewWeighted(loadedBytes), window: newWindow(),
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
	// shardsAtOnce is how many shards a job works on together. Each waits for its replicas' disks after every command.
	shardsAtOnce = 32
	// loadedBytes bounds the memory for the shards' updates that are loaded at once, unless one shard alone needs more.
	loadedBytes = 192 << 20
)

// eachShard calls work for every shard, on several at a time, until one fails.
func (j *Job) eachShard(ctx context.Context, work func(context.Context, *shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(j.atOnce)
	for _, number := range j.largestFirst() {
		group.Go(func() error {
			s := &shard{job: j, number: number}
			defer s.reserveOnly(0)
			return work(ctx, s)
		})
	}
	return group.Wait()
}

// largestFirst orders the shards by their spooled updates. A shard takes one command at a time, so a large one that began
// late would finish long after the others.
func (j *Job) largestFirst() []int {
	numbers := make([]int, j.codec.Shards())
	for i := range numbers {
		numbers[i] = i
	}
	if j.spool != nil {
		slices.SortStableFunc(numbers, func(a, b int) int { return cmp.Compare(j.spool.shards[b].count, j.spool.shards[a].count) })
	}
	return numbers
}

// eachLoadedShard is eachShard for a stage that needs the shard's updates, in the order of the files. They are valid
// until work returns.
func (j *Job) eachLoadedShard(ctx context.Context, stage Stage, work func(context.Context, *shard, []update) error) error {
	j.enter(stage, int64(j.codec.Shards()))
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		defer j.done.Add(1)
		updates, err := s.load(ctx)
		if err != nil {
			return err
		}
		return work(ctx, s, updates)
	})
}

// load waits for memory, and returns the shard's updates in the order of the files. The caller must no longer use
// any that it loaded before, since load releases their reservation.
func (s *shard) load(ctx context.Context) ([]update, error) {
	j := s.job
	s.reserveOnly(0)
	size := min(j.spool.loadedSize(s.number), loadedBytes)
	if err := j.memory.Acquire(ctx, size); err != nil {
		return nil, err
	}
	s.reserved, s.loaded = size, loadBuffers.Get().(*loadBuffer)
	updates, err := j.spool.load(s.number, &j.rows, s.loaded)
	if err != nil {
		return nil, fmt.Errorf("reading back the temporary file in %s: %w", os.TempDir(), err)
	}
	return updates, nil
}

// reserveOnly shrinks the shard's memory reservation to bytes, so that other shards can load their updates. Its loaded updates are
// invalid from then on.
func (s *shard) reserveOnly(bytes int64) {
	if s.loaded != nil {
		loadBuffers.Put(s.loaded)
		s.loaded = nil
	}
	if bytes < s.reserved {
		s.job.memory.Release(s.reserved - bytes)
		s.reserved = bytes
	}
}

// readLedgers reads every shard's ledger.
func (j *Job) readLedgers(ctx context.Context) ([]*codec.Ledger, error) {
	if err := j.readStamps(ctx); err != nil {
		return nil, err
	}
	if err := j.readHistories(ctx); err != nil {
		return nil, err
	}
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

// hasStreams goes by Settled, which only a stream makes older than the lateness limit.
func (j *Job) hasStreams() bool {
	return j.ledgers[0].Settled < j.ledgers[0].Now-api.MaxLateness.Milliseconds()
}

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.999Z") }
