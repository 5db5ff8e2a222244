package lately

import (
	"context"

	"github.com/latelydb/lately/internal/wire/api"
)

// MaxBatch is the most events in a Batch.
const MaxBatch = api.MaxBatch

// Batch is a named check for each of many events, none of which is saved.
type Batch struct {
	Name    string  // of a check in the schema
	Events  []Event // each supplies keys and members, and needs no ID or Time
	Read    ReadMode
	Partial bool // a value that can't be answered gets its own Err, and the others are answered
}

// CheckBatch returns a result for each of the batch's events, in their order, as Check would with SaveNo.
// Each is read at its own moment. The timeout covers them all, and an invalid event fails them all.
func (c *Client) CheckBatch(ctx context.Context, batch Batch) ([]CheckResult, error) {
	results, err := c.transport.CheckBatch(ctx, as[api.Batch](batch), nil)
	for i := 0; i < len(results) && c.onDecision != nil; i++ {
		c.report(Check{Name: batch.Name, Event: &batch.Events[i], Save: SaveNo, Read: batch.Read, Partial: batch.Partial}, as[CheckResult](results[i]), nil)
	}
	return as[[]CheckResult](results), publicError(err)
}
