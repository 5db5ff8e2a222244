// Package load brings a snapshot of a table from files to a cluster.
//
// It reads all the files into a temporary one, and changes nothing if a row is bad. It then begins the load on every shard, sends the rows,
// and ends the load on every shard. A row is a version, and the newest one wins, so every command is safe to repeat. A run that was
// interrupted is simply made again, and nothing of it is looked up.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Cluster is what a load needs of the shards. *transport.Client is one.
type Cluster = job.Cluster

// Job is one load. Call Run once.
type Job struct {
	Snapshot
	Cluster Cluster
	Table   string
	// AsOf is the time before which the snapshot has every change. For a table that takes no events it may be zero, which means now.
	AsOf    time.Time
	Replace bool // remove the rows that the snapshot lacks, unless they are newer
	Force   bool // accept a snapshot that is empty or seems cut short, and give up an unfinished load of other rows
	DryRun  bool
	// OnSent is optional, and may run on several goroutines.
	OnSent func(done, total int64)

	codec *codec.Codec
	table Table
	load  codec.Load
	// isUndated says that nobody has said when the export began.
	isUndated bool
	begun     *codec.Load // the last try that has reached a shard
	stopBeats func()
	erased    *erasedKeys
	histories []job.History // by shard, from the start of the last try
}

// Report says what a load has done.
type Report struct {
	AsOf   time.Time
	Keys   int
	Erased int // rows that an erasure has kept out
	// Lacks is not empty if the table stays incomplete. It runs from its snapshot until the table began to take events.
	Lacks codec.Period
}

const (
	// window is how far the commands may run ahead of the oldest that is unanswered. So the slowest node paces the load, as it does an import.
	window = 48
	// commitMargin is how long PostgreSQL waits by default for a standby that is silent, and so how long a commit can stay unseen.
	commitMargin = time.Minute
	// clockSlack is how far ahead of the cluster's clocks the operator's may be.
	clockSlack = time.Second
	// giveUpTimeout bounds the notice of a failure. A shard that misses it flags the table after codec.LoadSilence.
	giveUpTimeout = 3 * time.Second
)

// These errors have the code invalid, so that retry.Within doesn't retry them.
var (
	errSchemaChanged = job.Sentinel(api.Errorf(api.CodeInvalid, "the schema has changed meanwhile"))
	errOvertaken     = job.Sentinel(api.Errorf(api.CodeInvalid, "another load of the table has begun meanwhile"))
	errUnblocked     = job.Sentinel(api.Errorf(api.CodeInvalid, "the snapshot is older than an erasure that has left the blocklists, or whose field was dropped and added again, so it could bring erased keys back; take a newer one"))
)

// UnfinishedError is the failure of a load that has begun to change the table.
type UnfinishedError struct{ error }

func (e UnfinishedError) Unwrap() error { return e.error }

// Run does the job. If the schema changes meanwhile, it starts again, with the same time.
func (j *Job) Run(ctx context.Context) (Report, error) {
	j.isUndated, j.stopBeats = j.AsOf.IsZero(), func() {}
	report, err := j.try(ctx)
	for errors.Is(err, errSchemaChanged) && j.Cluster.Refresh(ctx) == nil && j.Cluster.Codec().Schema().Version != j.codec.Schema().Version {
		j.AsOf = cmp.Or(j.AsOf, report.AsOf)
		report, err = j.try(ctx)
	}
	if j.stopBeats(); err == nil || j.begun == nil {
		return report, err
	}
	if !errors.Is(err, errOvertaken) {
		j.giveUp(ctx)
	}
	return report, UnfinishedError{err}
}

// startBeats tells the shards that the load is running, however long it has no rows for them. No shard's beats wait for another's.
func (j *Job) startBeats(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	beat := j.codec.ContinueLoad(&j.load)
	var shards sync.WaitGroup
	for shard := range j.codec.Shards() {
		shards.Go(func() {
			for retry.Sleep(ctx, codec.LoadBeat) {
				_, _ = j.Cluster.Submit(ctx, shard, slices.Clone(beat)) // the next beat makes up for it
			}
		})
	}
	return func() {
		cancel()
		shards.Wait()
	}
}

// giveUp has the shards flag the keys that the load has not reached.
func (j *Job) giveUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), giveUpTimeout)
	defer cancel()
	_ = j.eachShard(ctx, func(ctx context.Context, shard int) error {
		_, _ = j.Cluster.Submit(ctx, shard, j.codec.GiveUpLoad(j.begun)) // see giveUpTimeout
		return nil
	})
}

func (j *Job) try(ctx context.Context) (report Report, err error) {
	j.codec = j.Cluster.Codec()
	if j.table, err = FindTable(j.codec.Schema(), j.Table); err != nil {
		return report, err
	}
	j.histories = make([]job.History, j.codec.Shards())
	if err := j.eachShard(ctx, func(ctx context.Context, shard int) (err error) {
		j.histories[shard], err = job.ReadHistory(ctx, j.Cluster, shard)
		return err
	}); err != nil {
		return report, err
	}
	states, err := j.readStates(ctx)
	if err != nil {
		return report, err
	}
	if err := j.plan(states); err != nil {
		return report, err
	}
	spool, err := newSpool()
	if err != nil {
		return report, err
	}
	defer spool.close()
	report.AsOf = time.UnixMilli(j.load.AsOf).UTC()
	if j.checkBatch, j.erased = nil, new(erasedKeys); j.mustLookUpErased(states) {
		j.checkBatch = j.lookUpErased
	}
	if report.Keys, err = j.Read(ctx, j.codec, j.table, &j.load, spool.add); err != nil {
		return report, err
	}
	j.load.Keys = uint64(report.Keys)
	if err := j.refuseFirstInPart(states); err != nil {
		return report, err
	}
	if err := errors.Join(spool.flush(), j.checkRows(states), j.refuseHidingLostLoads(states)); err != nil {
		return report, err
	}
	if err := j.checkErasures(ctx, states, spool); err != nil || j.DryRun {
		return report, err
	}
	if err := j.erased.block(ctx, j); err != nil {
		return report, err
	}
	// Of two loads that race, the first shard stops one before it has touched the others.
	if err := j.step(ctx, 0, j.codec.BeginLoad(&j.load)); err != nil {
		return report, err
	}
	j.stopBeats()
	j.begun, j.stopBeats = new(j.load), j.startBeats(ctx)
	if report.Erased, err = j.send(ctx, spool); err != nil {
		return report, err
	}
	j.begun = nil
	if slices.ContainsFunc(states, awaitsLoad) {
		states, err = j.readStates(ctx)
		for _, s := range states {
			report.Lacks = report.Lacks.Hull(codec.Period{From: s.WholeAsOf(), To: s.AwaitsAsOf})
		}
	}
	return report, err
}

// refuseFirstInPart has the load that completes an added table replace it, since a late event may have set a row that a change from before the
// table had deleted. It asks for that, since the rows that events have set would go. A fill or the table's keep may have completed it already.
func (j *Job) refuseFirstInPart(states []codec.TableState) error {
	isFirst := func(s codec.TableState) bool {
		return s.LoadedAsOf == 0 && s.AwaitsAsOf > 0 && s.AwaitsAsOf+api.MaxEarliness.Milliseconds() >= s.Now-j.table.Keep
	}
	if !j.Replace && slices.ContainsFunc(states, isFirst) {
		return fmt.Errorf("%s lacks the changes from before it was added, and its first load stands for all of them. So load the whole table, with --replace", j.table)
	}
	return nil
}

func awaitsLoad(s codec.TableState) bool { return s.LoadedAsOf == 0 || s.AwaitsAsOf > 0 }

func (j *Job) eachShard(ctx context.Context, work func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(window)
	for shard := range j.codec.Shards() {
		group.Go(func() error { return work(ctx, shard) })
	}
	return group.Wait()
}

func (j *Job) readStates(ctx context.Context) ([]codec.TableState, error) {
	states, query := make([]codec.TableState, j.codec.Shards()), codec.InspectionOfTable(j.table.Ref()).Query()
	return states, j.eachShard(ctx, func(ctx context.Context, shard int) error {
		return retry.Within(ctx, job.RequestTimeout, func(ctx context.Context) error {
			answer, err := j.Cluster.Query(ctx, shard, query)
			if err == nil {
				states[shard], err = codec.ParseTableState(answer)
			}
			return err
		})
	})
}

// plan sets all of the load that does not depend on its rows.
func (j *Job) plan(states []codec.TableState) error {
	var latest codec.TableState
	j.load = codec.Load{Table: j.table.Ref(), Number: codec.FirstLoad, Run: rand.Uint64(), AsOf: j.AsOf.UnixMilli(), Replaces: j.Replace}
	for _, s := range states {
		j.load.Number = max(j.load.Number, s.Last.Number+1)
		latest.Now, latest.ReplacedAsOf = max(latest.Now, s.Now), max(latest.ReplacedAsOf, s.ReplacedAsOf)
		latest.UnblockedBefore, latest.LoadedAsOf = max(latest.UnblockedBefore, s.UnblockedBefore), max(latest.LoadedAsOf, s.LoadedAsOf, s.Last.AsOf)
	}
	if j.AsOf.IsZero() {
		j.load.AsOf = latest.Now
	}
	switch asOf := j.load.AsOf; {
	case j.AsOf.IsZero() && j.table.TakesEvents():
		return fmt.Errorf("events change %s too, so give --as-of, the time at which the export began. Then no row undoes a later change", j.table)
	case asOf > latest.Now+clockSlack.Milliseconds():
		return fmt.Errorf("--as-of is in the future: the cluster's time is %s", formatTime(latest.Now))
	case latest.LoadedAsOf > latest.Now+clockSlack.Milliseconds():
		return fmt.Errorf("%s was loaded as of %s, by clocks that were ahead, and those rows outrank these. Load it with --replace after that time, or add it under a new name",
			j.table, formatTime(latest.LoadedAsOf))
	case asOf < latest.ReplacedAsOf:
		return fmt.Errorf("a later snapshot, as of %s, has replaced %s, so none of these rows could count", formatTime(latest.ReplacedAsOf), j.table)
	case asOf < latest.Now-j.table.Keep:
		return fmt.Errorf("--as-of is further back than the keep of %s, so all of these rows have expired", j.table)
	case asOf < latest.UnblockedBefore:
		return errUnblocked
	}
	j.load.AsOf = j.withMargin(states)
	return nil
}

// withMargin returns the time of the load's rows. A database stamps a commit before an export can see it, so a stream's changes from just
// before the export must win. That is right only while the stream has lost none, so the margin reaches into no gap that the load can end.
func (j *Job) withMargin(states []codec.TableState) int64 {
	if !slices.ContainsFunc(states, func(s codec.TableState) bool { return s.IsStreamed }) {
		return j.load.AsOf
	}
	asOf := j.load.AsOf - min(commitMargin.Milliseconds(), j.table.Keep/10)
	for _, s := range states {
		for _, bound := range append([]int64{s.AwaitsAsOf, s.LoadedAsOf, s.Last.AsOf, s.UnblockedBefore}, s.GapEnds...) {
			if bound <= j.load.AsOf {
				asOf = max(asOf, bound)
			}
		}
	}
	return asOf
}

func (j *Job) send(ctx context.Context, rows *spool) (erased int, err error) {
	if err := j.eachShard(ctx, func(ctx context.Context, shard int) error { return j.step(ctx, shard, j.codec.BeginLoad(&j.load)) }); err != nil {
		return 0, err
	}
	if erased, err = j.sendRows(ctx, rows); err != nil {
		return 0, err
	}
	if err := j.eachShard(ctx, j.end); err != nil {
		return 0, err
	}
	// One shard may have gone back to before its end while the load waited for another.
	return erased, j.eachShard(ctx, func(ctx context.Context, shard int) error { return j.histories[shard].Confirm(ctx) })
}

func (j *Job) end(ctx context.Context, shard int) error {
	return j.histories[shard].End(ctx, j.codec.EndLoad(&j.load), func(ctx context.Context, command []byte) error { return j.step(ctx, shard, command) })
}

// eachCommand passes on the spooled commands in the order of the files, in which all shards take turns. It adds up the rows that send finds erased.
func (j *Job) eachCommand(ctx context.Context, rows *spool, send func(ctx context.Context, shard int, command []byte) (erased int, _ error)) (int, error) {
	group, ctx := errgroup.WithContext(ctx)
	var erased atomic.Int64
	places := make([]chan struct{}, min(window, j.codec.Shards()))
	for i, spooled := range rows.commands {
		place := &places[i%len(places)]
		if *place != nil {
			<-*place
		}
		if ctx.Err() != nil {
			break
		}
		answered := make(chan struct{})
		*place = answered
		group.Go(func() error {
			defer close(answered)
			command, err := rows.read(spooled)
			if err != nil {
				return err
			}
			n, err := send(ctx, spooled.shard, command)
			erased.Add(int64(n))
			return err
		})
	}
	cancelled := ctx.Err() // Wait cancels it too
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return int(erased.Load()), cancelled
}

func (j *Job) sendRows(ctx context.Context, rows *spool) (erased int, _ error) {
	var sent atomic.Int64
	return j.eachCommand(ctx, rows, func(ctx context.Context, shard int, command []byte) (int, error) {
		erased, err := j.submit(ctx, shard, command)
		if j.OnSent != nil {
			j.OnSent(sent.Add(1), int64(len(rows.commands)))
		}
		return erased, err
	})
}

func (j *Job) step(ctx context.Context, shard int, command []byte) error {
	_, err := j.submit(ctx, shard, command)
	return err
}

// submit sends a command until all of it has succeeded, or been kept out by an erasure.
func (j *Job) submit(ctx context.Context, shard int, command []byte) (erased int, err error) {
	outcomes, err := job.Submit(ctx, j.Cluster, job.RequestTimeout, shard, command)
	if err != nil {
		return 0, err
	}
	for _, outcome := range outcomes {
		switch {
		case outcome.OK():
		case outcome == codec.Erased:
			erased++
		case outcome == codec.WrongSchema:
			return 0, errSchemaChanged
		case outcome == codec.Overtaken:
			return 0, j.histories[shard].Explain(ctx, errOvertaken)
		case outcome == codec.TooLate:
			return 0, errUnblocked
		default:
			return 0, outcome.Err()
		}
	}
	return erased, nil
}

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }
