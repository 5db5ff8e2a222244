package backfill

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A restore undoes the schema changes, imports, repairs and erasures that followed its backup, and a recovery may undo the
// latest ones. This file has the warning that a backup is outdated, and the confirmation that all have been repeated.

// OutdatedBackup is printed after a change that the newest backup lacks.
const OutdatedBackup = "The newest backup is from before this change, and restoring it would undo the change. Take another with lately backup."

// BeginBackup reads how many revisions each shard has made. Call it before a backup starts, and call finish once the backup
// is complete, to tell the shards that those revisions are backed up. A failure must not stop the backup, so only finish reports it.
func BeginBackup(ctx context.Context, cluster Cluster) (finish func(context.Context) error) {
	return NewJob(cluster, nil, nil, Options{}).beginBackup(ctx)
}

func (j *Job) beginBackup(ctx context.Context) (finish func(context.Context) error) {
	counts := make([]uint64, j.codec.Shards())
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		ledger, err := s.anyLedger(ctx)
		if err == nil {
			counts[s.number] = ledger.Revisions
		}
		return err
	})
	return func(ctx context.Context) error {
		if err != nil {
			return err
		}
		return j.eachShard(ctx, func(ctx context.Context, s *shard) error { return s.command(ctx, codec.BackedUp(counts[s.number])) })
	}
}

// Vouch confirms that the operator has repeated every undone import, repair and erasure, so that older windows can be complete
// again. It returns how many shards were waiting for that.
//
// streams, if not empty, are all those that the operator has, and the events that they bring then end a restore's gap,
// and from then on the marks of events that were lost while pending, or given up.
func Vouch(ctx context.Context, cluster Cluster, streams ...string) (shards int, _ error) {
	return NewJob(cluster, nil, nil, Options{}).vouch(ctx, streams...)
}

func (j *Job) vouch(ctx context.Context, streams ...string) (shards int, _ error) {
	if len(streams) > 0 {
		if err := j.eachShard(ctx, func(ctx context.Context, s *shard) error { return s.checkStreams(ctx, streams) }); err != nil {
			return 0, err
		}
	}
	ledgers := make([]*codec.Ledger, j.codec.Shards())
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) (err error) {
		ledgers[s.number], err = s.anyLedger(ctx)
		return err
	})
	if err != nil {
		return 0, err
	}
	if err := j.refuseLostLoads(ctx, ledgers); err != nil {
		return 0, err
	}
	var waiting atomic.Int64
	err = j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		ledger := ledgers[s.number]
		awaited, command := lossOf(ledger, codec.GapUndone), codec.Vouch
		if len(streams) > 0 {
			awaited = awaited.Hull(lossOf(ledger, codec.GapRestore)).Hull(lossOf(ledger, codec.GapLoss))
			command = codec.VouchForStreams
		}
		switch {
		case !awaited.Empty():
			waiting.Add(1)
		case len(streams) == 0:
			return nil
		}
		return s.command(ctx, command(awaited.To))
	})
	return int(waiting.Load()), err
}

// checkStreams refuses unless the shard has just these streams, and each is said to carry all events.
func (s *shard) checkStreams(ctx context.Context, names []string) error {
	answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectStreams})
	if err != nil {
		return err
	}
	held, err := codec.ParseStreams(answer)
	if err != nil {
		return err
	}
	const otherwise = "Or leave out --streams, and repair the gap."
	for _, name := range names {
		if held.Named(name) == nil {
			return refuse("the cluster has no stream %s, so nothing would bring its events again. Start its consumer, and follow its message if it is refused. %s",
				api.Quote(name), otherwise)
		}
	}
	for _, stream := range held.Streams {
		switch {
		case !slices.Contains(names, stream.Name):
			return refuse("--streams must name every stream, and lacks %s. Add it, and any other that you have, or retire it.", api.Quote(stream.Name))
		case !stream.CarriesAll:
			return refuse("the consumers of %s run without --carries-all-events. If every event is in some stream, start them with it. %s", api.Quote(stream.Name), otherwise)
		}
	}
	return nil
}

// lossOf returns the period that covers a shard's losses of one kind.
func lossOf(ledger *codec.Ledger, gap codec.Gap) (period codec.Period) {
	for _, loss := range ledger.Losses {
		if loss.Gap == gap {
			period = period.Hull(loss.Period)
		}
	}
	return period
}

func (j *Job) hasLoss(gap codec.Gap) bool {
	return slices.ContainsFunc(j.ledgers, func(l *codec.Ledger) bool { return !lossOf(l, gap).Empty() })
}

func adviseBackup(ledgers ...*codec.Ledger) []string {
	if slices.ContainsFunc(ledgers, func(l *codec.Ledger) bool { return l.RevisedSinceBackup }) {
		return []string{OutdatedBackup}
	}
	return nil
}

// AdviseAfterSchemaChange returns a warning if restoring the newest backup would undo a change that has reached every shard.
func AdviseAfterSchemaChange(ctx context.Context, cluster Cluster) []string {
	ledger, err := (&shard{job: NewJob(cluster, nil, nil, Options{})}).anyLedger(ctx)
	if err != nil {
		return nil // the change stands, and the cluster's status says the same
	}
	return adviseBackup(ledger)
}
