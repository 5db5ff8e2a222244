package backfill

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// spreadMarks goes before a fill. Nobody knows which entity of an added type had a part in an earlier event that was never saved.
// So the type's filled objects are incomplete, for all entities, in each period before it in which some shard lacks an event.
// Likewise for an object that needs a field which was ambiguous for an entity of another type.
func (j *Job) spreadMarks(ctx context.Context, targets []*target) error {
	if j.cluster.Map().Rules < codec.RulesV6 {
		return nil
	}
	byShard := make([]codec.MissingSpans, j.codec.Shards())
	err := j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		answer, err := s.inspect(ctx, codec.Inspection{Kind: codec.InspectUnsaved})
		r := codec.NewReader(answer)
		r.Byte()
		if byShard[s.number] = r.MissingSpans(); err == nil && !r.Done() {
			return codec.ErrMalformed
		}
		return err
	})
	if err != nil {
		return err
	}
	var unsaved codec.MissingSpans
	unsaved.AddAll(slices.Concat(byShard...))
	return j.eachShard(ctx, func(ctx context.Context, s *shard) error {
		var missing codec.Missing
		for _, t := range targets {
			for _, span := range unsaved {
				if span.Object == codec.ObjectOfAll(t.ref()) {
					missing.Spans.Add(span)
				}
				if span.Object != codec.AllObjects || t.entity.AddedIn <= 1 {
					continue
				}
				for _, slot := range t.entity.Slots {
					span.To = min(span.To, j.ledgers[s.number].Lacking[codec.ObjectRef{Entity: t.entity.ID, Object: slot.ID}])
				}
				span.Object = codec.LaterObjects(t.entity.ID)
				missing.AddSpan(span)
			}
		}
		if missing.IsEmpty() {
			return nil
		}
		return s.command(ctx, missing.Command(codec.RulesV6))
	})
}
