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

// SharesObjectWith reports whether two parts are of one object of one entity.
func (p Part) SharesObjectWith(other Part) bool {
	return p.Object == other.Object && slices.Equal(p.Key, other.Key)
}

// maxAdoptedEntities bounds the entities with objects on disk that one command edits. Each comes into memory whole, with up to 64 KiB.
const maxAdoptedEntities = 32

// PartBatch groups parts into commands that stay within MaxRemovedParts and MaxRemovedItems.
type PartBatch struct {
	// SharesRebuilds counts a sequence's items once for a run of its parts, as a redaction does under RulesV8.
	SharesRebuilds bool

	limits map[schema.ObjectID]int // of sequences, and of sets' lists, whose ID is their set's plus one
	onDisk map[schema.EntityID]bool
	send   func([]Part) error
	parts  []Part
	items  int
}

// NewPartBatch returns a batch that calls send for each command's parts.
func (c *Codec) NewPartBatch(send func([]Part) error) *PartBatch {
	b := &PartBatch{limits: map[schema.ObjectID]int{}, onDisk: map[schema.EntityID]bool{}, send: send}
	for _, entity := range c.layout.Entities {
		b.onDisk[entity.ID] = slices.ContainsFunc(entity.Slots, func(slot Slot) bool { return slot.OnDisk })
	}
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
	items := b.limits[part.Object]
	if b.onDisk[EntityOf(part.Key)] && (len(b.parts) == 0 || !slices.Equal(part.Key, b.parts[len(b.parts)-1].Key)) {
		items = max(items, MaxRemovedItems/maxAdoptedEntities)
	}
	if last := len(b.parts) - 1; b.SharesRebuilds && last >= 0 && len(b.parts) < MaxRemovedParts && part.SharesObjectWith(b.parts[last]) {
		items = 0
	}
	if len(b.parts) == MaxRemovedParts || b.items+items > MaxRemovedItems {
		if err := b.Flush(); err != nil {
			return err
		}
	}
	b.parts, b.items = append(b.parts, part), b.items+items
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
