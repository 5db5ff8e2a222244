package transport

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/wire/codec"
)

// spreadMarks goes before objects are declared filled, and gives each shard the marks that they inherit from other shards. See codec.Unsaved.
func (c *Client) spreadMarks(ctx context.Context, current *codec.Codec, objects []string) error {
	answers, lacking := make([][]byte, current.Shards()), make([]map[codec.ObjectRef]int64, current.Shards())
	err := eachShard(ctx, len(answers), func(ctx context.Context, shard int) (err error) {
		if lacking[shard], err = c.lackingOn(ctx, shard, current.Schema().Version); err != nil {
			return err
		}
		answers[shard], err = c.Query(ctx, shard, codec.Inspection{Kind: codec.InspectUnsaved}.Query())
		return err
	})
	if err != nil {
		return err
	}
	unsaved, err := codec.ParseUnsaved(answers)
	if err != nil || len(unsaved) == 0 {
		return err
	}
	return eachShard(ctx, len(answers), func(ctx context.Context, shard int) error {
		var missing codec.Missing
		for _, name := range objects {
			entity, slot, refusal := current.FindObject(name)
			if refusal != nil {
				return refusal
			}
			unsaved.Mark(&missing, entity, slot.ID, lacking[shard], false)
		}
		if missing.IsEmpty() {
			return nil
		}
		outcomes, err := c.Submit(ctx, shard, missing.Command())
		if err == nil && !outcomes[0].OK() {
			return outcomes[0].Err()
		}
		return err
	})
}

// lackingOn returns a shard's Ledger.Lacking. It fails if the shard has another version of the schema, which may lack the objects.
func (c *Client) lackingOn(ctx context.Context, shard int, version uint32) (map[codec.ObjectRef]int64, error) {
	answer, err := c.Query(ctx, shard, codec.Inspection{Kind: codec.InspectLedger}.Query())
	if err != nil {
		return nil, err
	}
	ledger, err := codec.ParseLedger(answer)
	if err != nil {
		return nil, err
	}
	if ledger.Version != version {
		return nil, errSchemaDiffers
	}
	return ledger.Lacking, nil
}

func eachShard(ctx context.Context, shards int, f func(ctx context.Context, shard int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(queriesAtOnce)
	for shard := range shards {
		group.Go(func() error { return f(ctx, shard) })
	}
	return group.Wait()
}
