package backfill

import (
	"context"

	"github.com/latelydb/lately/internal/wire/codec"
)

// list visits the parts that an inspection finds, page by page.
func (s *shard) list(ctx context.Context, q codec.Inspection, visit func(codec.Part) error) error {
	return q.EachPart(func(q codec.Inspection) ([]byte, error) { return s.inspect(ctx, q) }, visit)
}
