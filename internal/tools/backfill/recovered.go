package backfill

import (
	"context"

	"github.com/latelydb/lately/internal/job"
)

// readHistories must precede the job's first look at the ledgers.
func (j *Job) readHistories(ctx context.Context) error {
	if j.histories != nil {
		return nil
	}
	j.histories = make([]job.History, j.codec.Shards())
	return j.eachShard(ctx, func(ctx context.Context, s *shard) (err error) {
		j.histories[s.number], err = job.ReadHistory(ctx, j.cluster, s.number)
		return err
	})
}

// failIfRecovered returns job.ErrRecovered if a shard has been recovered since readHistories.
func failIfRecovered(ctx context.Context, s *shard) error {
	return s.job.histories[s.number].Confirm(ctx)
}

// end is command for one that calls something complete.
func (s *shard) end(ctx context.Context, command []byte) error {
	return s.job.histories[s.number].End(ctx, command, s.command)
}
