package transport

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Erase erases one entity up to the present, and removes its key from all others. The key has one part for each of
// the entity's key fields. Config.Timeout bounds each of its requests, since the search and the wait for the cutoff take longer.
// If nothing held the key, it returns the erasure's time together with an error that has api.CodeNotFound.
func (c *Client) Erase(ctx context.Context, entity string, key ...string) (asOf time.Time, _ error) {
	ctx = c.pinLineage(ctx)
	err := c.withFreshSchema(ctx, func(current *codec.Codec) *api.Error {
		_, err := current.Key(entity, key)
		return err
	})
	if err != nil {
		return asOf, err
	}
	eraser := erasure.Eraser{Cluster: c, RequestTimeout: c.config.Timeout}
	report, failure := eraser.Erase(ctx, erasure.Request{Entity: entity, Keys: []erasure.Key{{Parts: key}}, Now: true})
	if failure != nil {
		return asOf, failure
	}
	return time.UnixMilli(report.Results[0].Time).UTC(), asError(erasure.NotFound(c.Schema(), entity, report))
}

// Submit logs an encoded command in a shard and returns its outcomes. It serves
// Lately's own tools, such as restore. A retry may log the command twice.
func (c *Client) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	return c.submitToOne(ctx, shard, command, false)
}

func (c *Client) submitToOne(ctx context.Context, shard int, command []byte, blocking bool) ([]codec.Outcome, error) {
	if err := c.checkShard(shard); err != nil {
		return nil, err
	}
	if len(command) > client.MaxCallBytes {
		return nil, api.Errorf(api.CodeTooLarge, "the command takes more than %d MiB", client.MaxCallBytes>>20)
	}
	outcomes, err := c.submitAs(ctx, []int{shard}, command, blocking)
	if err != nil {
		return nil, err
	}
	return outcomes, nil
}

func (c *Client) checkShard(shard int) *api.Error {
	if shard < 0 || shard >= c.Shards() {
		return api.Errorf(api.CodeInvalid, "shard: must be from 0 to %d", c.Shards()-1)
	}
	return nil
}

// submit sends one command to each of the shards.
func (c *Client) submit(ctx context.Context, shards []int, command []byte) ([]codec.Outcome, *api.Error) {
	return c.submitAs(ctx, shards, command, false)
}

func (c *Client) submitAs(ctx context.Context, shards []int, command []byte, blocking bool) ([]codec.Outcome, *api.Error) {
	w, options := newWaiter[[]api.Result](&c.recordWaiters), c.optionsOf(ctx)
	options.Blocking = blocking
	_, options.IsPinned = c.pinnedLineage(ctx)
	call := client.NewCommand(options, shards, command, w)
	// A consumer submits for all shards at once, from a goroutine for each. In a fleet, each command would fill little of its packet.
	inConvoy := codec.KindOf(command).FromConsumer() && len(command) <= flow.SmallQueueBytes && flow.IsFleet(len(c.Map().Nodes))
	c.startBlocking(newCall{call: call, release: w.release}, inConvoy)
	_, _ = w.wait(ctx, c, call, &c.recordWaiters) // Outcomes has the error
	return call.Outcomes()
}

// ErrWrongSchema is client.ErrWrongSchema, which Query returns.
var ErrWrongSchema = client.ErrWrongSchema

// Query has a shard's primary answer an encoded query, and returns the answer's bytes. It serves Lately's own tools,
// and tries until ctx ends.
func (c *Client) Query(ctx context.Context, shard int, query []byte) ([]byte, error) {
	if err := c.checkShard(shard); err != nil {
		return nil, err
	}
	if len(query) > client.MaxCallBytes {
		return nil, api.Errorf(api.CodeTooLarge, "the query takes more than %d MiB", client.MaxCallBytes>>20)
	}
	result, err := c.queryPrimary(ctx, shard, query)
	return result.Answer, err
}

func (c *Client) queryPrimary(ctx context.Context, shard int, query []byte) (client.QueryResult, error) {
	return await(ctx, c, &c.queryWaiters, func(options client.Options, done client.Receiver[client.QueryResult]) client.Call {
		return client.NewQuery(options, shard, query, done)
	})
}

// withFreshSchema calls f until it succeeds, or refuses under a schema that the cluster has confirmed.
func (c *Client) withFreshSchema(ctx context.Context, f func(*codec.Codec) *api.Error) *api.Error {
	refusal := f(c.directory.view().Codec)
	if refusal == nil {
		return nil
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	err := retry.Until(ctx, func(ctx context.Context) error {
		confirmed, err := c.directory.refresh(ctx, true)
		if err != nil {
			return err
		}
		if refusal = f(c.directory.view().Codec); refusal != nil && !confirmed {
			return errUnconfirmed
		}
		return nil
	})
	if err != nil {
		return typedError(err)
	}
	return refusal
}
