package history

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// list visits the parts that an inspection finds, page by page.
func (s *shard) list(ctx context.Context, q codec.Inspection, visit func(codec.Part) error) error {
	for {
		answer, err := s.inspect(ctx, q)
		if err != nil {
			return err
		}
		page, err := codec.ParseListing(slices.Clone(answer))
		if err != nil {
			return err
		}
		for _, part := range page.Parts {
			if err := visit(part); err != nil {
				return err
			}
		}
		q.Cursor = page.Cursor
		if len(q.Cursor) == 0 {
			return nil
		}
	}
}

// partBatch groups parts into commands that stay within codec.MaxRemovedParts and codec.MaxRemovedItems.
type partBatch struct {
	limits map[schema.ObjectID]int // of sequences, and of sets' lists, whose ID is their set's plus one
	send   func([]codec.Part) error
	parts  []codec.Part
	items  int
}

func (s *shard) newPartBatch(send func([]codec.Part) error) *partBatch {
	b := &partBatch{limits: map[schema.ObjectID]int{}, send: send}
	for _, entity := range s.job.codec.Schema().Entities {
		for _, object := range entity.Objects {
			b.limits[object.ID] = object.Limit
			if object.List > 0 {
				b.limits[object.ID+1] = object.List
			}
		}
	}
	return b
}

func (b *partBatch) add(part codec.Part) error {
	if len(b.parts) == codec.MaxRemovedParts || b.items+b.limits[part.Object] > codec.MaxRemovedItems {
		if err := b.flush(); err != nil {
			return err
		}
	}
	b.parts, b.items = append(b.parts, part), b.items+b.limits[part.Object]
	return nil
}

func (b *partBatch) flush() error {
	if len(b.parts) == 0 {
		return nil
	}
	parts := b.parts
	b.parts, b.items = parts[:0], 0
	return b.send(parts)
}
