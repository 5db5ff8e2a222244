package history

import (
	"context"
	"slices"
	"sync/atomic"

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
func Vouch(ctx context.Context, cluster Cluster) (shards int, _ error) {
	return NewJob(cluster, nil, nil, Options{}).vouch(ctx)
}

func (j *Job) vouch(ctx context.Context) (shards int, _ error) {
	var waiting atomic.Int64
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		ledger, err := s.anyLedger(ctx)
		if err != nil {
			return err
		}
		undone := lossOf(ledger, codec.GapUndone)
		if undone.Empty() {
			return nil
		}
		waiting.Add(1)
		return s.command(ctx, codec.Vouch(undone.To))
	})
	return int(waiting.Load()), err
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
