package codec

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// EachPart visits the parts that an inspection finds. ask gets one page of the listing from the shard.
func (q Inspection) EachPart(ask func(Inspection) ([]byte, error), visit func(Part) error) error {
	for {
		answer, err := ask(q)
		if err != nil {
			return err
		}
		page, err := ParseListing(slices.Clone(answer))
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

// PartBatch groups parts into commands that stay within MaxRemovedParts and MaxRemovedItems.
type PartBatch struct {
	limits map[schema.ObjectID]int // of sequences, and of sets' lists, whose ID is their set's plus one
	send   func([]Part) error
	parts  []Part
	items  int
}

// NewPartBatch returns a batch that calls send for each command's parts.
func (c *Codec) NewPartBatch(send func([]Part) error) *PartBatch {
	b := &PartBatch{limits: map[schema.ObjectID]int{}, send: send}
	for _, entity := range c.schema.Entities {
		for _, object := range entity.Objects {
			b.limits[object.ID] = object.Limit
			if object.List > 0 {
				b.limits[object.ID+1] = object.List
			}
		}
	}
	return b
}

// Add adds a part, after sending the earlier ones if it doesn't fit beside them.
func (b *PartBatch) Add(part Part) error {
	if len(b.parts) == MaxRemovedParts || b.items+b.limits[part.Object] > MaxRemovedItems {
		if err := b.Flush(); err != nil {
			return err
		}
	}
	b.parts, b.items = append(b.parts, part), b.items+b.limits[part.Object]
	return nil
}

// Flush sends the parts that are left.
func (b *PartBatch) Flush() error {
	if len(b.parts) == 0 {
		return nil
	}
	parts := b.parts
	b.parts, b.items = parts[:0], 0
	return b.send(parts)
}
