package transport

import (
	"context"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These calls serve a consumer that checks its records.

// CheckRecord is Check for a named check, whose windows reach back from its event's time. It fails where Check would follow the cluster
// from this version of the schema to another. It saves the event only for some entity types.
func (c *Client) CheckRecord(ctx context.Context, version uint32, check api.Check, savedTypes []schema.EntityID) (api.CheckResult, error) {
	return await(ctx, c, &c.checkWaiters, func(options client.Options, done client.Receiver[api.CheckResult]) client.Call {
		options.Schema, options.FromEvent, options.SavedTypes = version, true, &savedTypes
		return client.NewCheck(c.directory.view(), options, check, nil, done)
	})
}

// SubmitUrgently is Submit for a stream's command that a check waits for, so the shard doesn't hold it back for its next round.
func (c *Client) SubmitUrgently(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	return c.submitToOne(ctx, shard, command, true)
}
