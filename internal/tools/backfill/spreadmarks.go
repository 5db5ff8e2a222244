package backfill

import (
	"context"

	"github.com/latelydb/lately/internal/wire/codec"
)

// spreadMarks goes before a fill, and gives each shard the marks that the targets inherit from other shards. See codec.Unsaved.
func (j *Job) spreadMarks(ctx context.Context, targets []*target) error {
	answers := make([][]byte, j.codec.Shards())
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) (err error) {
		answers[s.number], err = s.inspect(ctx, codec.Inspection{Kind: codec.InspectUnsaved})
		return err
	})
	if err != nil {
		return err
	}
	unsaved, err := codec.ParseUnsaved(answers)
	if err != nil {
		return err
	}
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		var missing codec.Missing
		for _, t := range targets {
			unsaved.Mark(&missing, t.entity, t.ID, j.ledgers[s.number].Lacking, j.options.OnlyExtends)
		}
		if missing.IsEmpty() {
			return nil
		}
		return s.command(ctx, missing.Command())
	})
}
