package lately

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Import is one chunk of history. A chunk that is sent again, however much later, counts once.
type Import struct {
	Job       string    // names the whole load
	Chunk     uint64    // numbers this part of it
	Before    time.Time // the job takes only earlier events; zero means the job's start
	Only      []string  // objects to fill, as "card.merchants"; empty means all
	UniqueIDs bool      // with Disjoint or Only: the caller states that no ID repeats, so the IDs aren't remembered
	Disjoint  bool      // the caller states that the cluster has none of these events, though it has others of their period
	Events    []Event
}

// Import loads one chunk of history, with no limit on lateness. A chunk that is
// sent again with the same job and number, however much later, counts once.
// Results and error are as for Record. Unless the chunk is Disjoint, its events are rejected
// as too_late if the cluster has others of their period and has forgotten those IDs.
//
// A job's first chunk fixes its cut-off: chunk.Before, or else the present.
// Events from the cut-off on are rejected as too_early, since live traffic has them.
func (c *Client) Import(ctx context.Context, chunk Import) ([]Result, error) {
	results, err := c.transport.Import(ctx, as[api.Import](chunk))
	return as[[]Result](results), publicError(err)
}

// MarkFilled declares that an import has filled objects such as "card.merchants"
// from since on, so that their answers are complete. The zero time means for all time.
func (c *Client) MarkFilled(ctx context.Context, objects []string, since time.Time) error {
	return publicError(c.transport.MarkFilled(ctx, objects, since))
}

// Erase erases one entity up to the present, as durably as any write, and removes
// its key from other entities' keys, sequences and lists. The key has one part for
// each of the entity's key fields. Each call is a new request, and erases once.
// Keys are compared byte for byte, and a derived key must be given as it is derived.
// If the key matches nothing, the error has CodeNotFound. It is recorded as erased even so.
//
// It needs every shard, and may search them all. It then waits until the erasure's
// time has passed, which takes up to 70 seconds if some sender's clock is fast.
// Config.Timeout bounds each request to a shard, and ctx the whole. After an error,
// lately erase finishes what the call began.
func (c *Client) Erase(ctx context.Context, entity string, key ...string) error {
	_, _, err := c.EraseWithTime(ctx, entity, key...)
	return err
}

// EraseWithTime is Erase, and returns the erasure's time: the key's events up to it
// are erased, and later ones count. Keep it for as long as exports have the entity's
// events, since lately erase --as-of needs it after a restore or a recovery.
// reach is always the same time. An error with CodeNotFound comes with both.
func (c *Client) EraseWithTime(ctx context.Context, entity string, key ...string) (asOf, reach time.Time, err error) {
	asOf, err = c.transport.Erase(ctx, entity, key...)
	return asOf, asOf, publicError(err)
}
