package transport

import (
	"cmp"
	"context"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Import loads one chunk of history, with no limit on lateness. A chunk that is
// sent again with the same job and number, however much later, counts once.
// Results and error are as for Record.
//
// A job's first chunk fixes its cut-off: chunk.Before, or else the present.
// Events from the cut-off on are rejected as too_early, since live traffic has them.
func (c *Client) Import(ctx context.Context, chunk api.Import) ([]api.Result, error) {
	if chunk.Job == "" || len(chunk.Job) > api.MaxStringBytes {
		return nil, api.Errorf(api.CodeInvalid, "job: must be a name of 1 to %d bytes", api.MaxStringBytes)
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	err := c.withFreshSchema(ctx, func(current *codec.Codec) *api.Error {
		_, err := current.NewChunk(&api.Import{Only: chunk.Only})
		return err
	})
	var job importJob
	if err == nil {
		job, err = c.job(ctx, chunk.Job, chunk.Before)
		chunk.Before = job.Before
	}
	imported := client.Import{Import: chunk, Recorded: job.Recorded}
	if err == nil && len(chunk.Events) <= api.MaxEvents {
		var failure error
		ctx := pinShards(ctx, c.Shards())
		imported.Erased, imported.ErasedUnder, failure = (&erasure.Eraser{Cluster: c}).FindKeysIn(ctx, chunk.Events)
		if failure == nil {
			failure = FollowEarlierTry(ctx, c, &imported)
		}
		err = typedError(failure)
	}
	if err != nil && !err.Retryable {
		return nil, err
	}
	return await(ctx, c, &c.recordWaiters, func(options client.Options, done client.Receiver[[]api.Result]) client.Call {
		options.Failure = cmp.Or(options.Failure, err)
		return client.NewImport(c.directory.view(), options, imported, done)
	})
}

// importJob is the catalog's record of a job.
type importJob struct {
	Name     string    `json:"job"`
	Before   time.Time `json:"before,omitzero"`
	Recorded time.Time `json:"recorded,omitzero"`
}

// job returns a job's record, making it with the given cut-off if the job is new.
func (c *Client) job(ctx context.Context, name string, before time.Time) (importJob, *api.Error) {
	job := c.lastJob.Load()
	if job == nil || job.Name != name {
		job = new(importJob)
		if err := c.directory.post(ctx, "/v1/jobs", importJob{Name: name, Before: before}, job); err != nil {
			return importJob{}, err
		}
		c.lastJob.Store(job)
	}
	if !before.IsZero() && before.UnixMilli() != job.Before.UnixMilli() {
		return importJob{}, api.Errorf(api.CodeInvalid, "before: job %s has the cut-off %s, which can't change",
			api.Quote(name), job.Before.UTC().Format(time.RFC3339Nano))
	}
	return *job, nil
}

// MarkFilled declares that an import has filled objects such as "card.merchants"
// from since on, so that their answers are complete. The zero time means for all time.
func (c *Client) MarkFilled(ctx context.Context, objects []string, since time.Time) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	var last *api.Error
	isFinal := func(error) bool { return last != errSchemaDiffers && last != client.ErrDoubled }
	return retry.Every(awaitedRefreshGap, isFinal).Until(ctx, func(ctx context.Context) error {
		if last != nil {
			_ = c.refresh(ctx, true) // if it fails, so does this try
		}
		last = c.tryMarkFilled(ctx, objects, since)
		return asError(last)
	})
}

// errSchemaDiffers is the outcome of a command that was encoded for another schema than its shard has.
var errSchemaDiffers = codec.WrongSchema.Err()

func (c *Client) tryMarkFilled(ctx context.Context, objects []string, since time.Time) *api.Error {
	shards := make([]int, c.Shards())
	for i := range shards {
		shards[i] = i
	}
	ctx = pinShards(ctx, len(shards))
	var command []byte
	var encodedBy *codec.Codec
	err := c.withFreshSchema(ctx, func(current *codec.Codec) (err *api.Error) {
		command, err = current.MarkFilled(objects, since)
		encodedBy = current
		return err
	})
	if err == nil {
		err = typedError(c.spreadMarks(ctx, encodedBy, objects))
	}
	if err != nil {
		return err
	}
	outcomes, err := c.submit(ctx, shards, command)
	if err != nil {
		return err
	}
	for _, outcome := range outcomes {
		if outcome == codec.WrongSchema {
			return errSchemaDiffers
		}
		if !outcome.OK() {
			return outcome.Err()
		}
	}
	return nil
}
