package erasure

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/job"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Cluster is what an erasure needs of the shards. *transport.Client is one.
type Cluster = job.Cluster

const (
	// keysAtOnce is how many keys are worked on concurrently, so that many erasures share each of a node's log syncs.
	keysAtOnce   = 512
	shardsAtOnce = 32
)

// errSchemaDiffers is the error of a request that was encoded for another schema than its shard has.
var errSchemaDiffers = codec.WrongSchema.Err()

// isExactly is errors.Is for one error of this package. errors.Is matches every error with the same code.
func isExactly(err error, target *api.Error) bool {
	refusal, _ := errors.AsType[*api.Error](err)
	return refusal == target
}

// Stage is the part of an erasure that is under way.
type Stage string

// The stages.
const (
	Finding   Stage = "looking up"
	Blocking  Stage = "blocking"
	Erasing   Stage = "erasing"
	Searching Stage = "searching"

	WaitingForRoom   Stage = "waiting for room on the blocklists"
	WaitingForCutoff Stage = "waiting for the erasure's time to pass"
)

// Eraser sends an erasure's requests. It serves one call at a time.
type Eraser struct {
	Cluster Cluster
	// RequestTimeout bounds each request to a shard, with its retries. Zero means a minute.
	RequestTimeout time.Duration
	// WaitsForRoom has an erasure wait while a blocklist is full. Otherwise that is an error.
	WaitsForRoom bool
	// WaitsForAsOf has a repeat wait for a time that is no further ahead than a new cutoff can be. Otherwise that is an error.
	WaitsForAsOf bool
	// Sleep replaces retry.Sleep, for a test that has its own clock.
	Sleep func(context.Context, time.Duration) bool
	// Serial sends one request at a time, so that a test's seed decides their order.
	Serial bool

	codec       *codec.Codec // of the attempt under way
	stage       atomic.Value
	done, total atomic.Int64
}

// Progress may be called while an erasure runs.
func (e *Eraser) Progress() (stage Stage, done, total int64) {
	stage, _ = e.stage.Load().(Stage)
	return cmp.Or(stage, Finding), e.done.Load(), e.total.Load()
}

// each calls work for the numbers below count, on several at a time, until one fails.
func (e *Eraser) each(ctx context.Context, stage Stage, count, atOnce int, work func(context.Context, int) error) error {
	e.stage.Store(stage)
	e.done.Store(0)
	e.total.Store(int64(count))
	if e.Serial {
		atOnce = 1
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range count {
		group.Go(func() error {
			defer e.done.Add(1)
			return work(ctx, i)
		})
	}
	return group.Wait()
}

func (e *Eraser) eachShard(ctx context.Context, stage Stage, work func(_ context.Context, shard int) error) error {
	return e.each(ctx, stage, e.codec.Shards(), shardsAtOnce, work)
}

func (e *Eraser) eachTarget(ctx context.Context, stage Stage, targets []*target, work func(context.Context, *target) error) error {
	return e.each(ctx, stage, len(targets), keysAtOnce, func(ctx context.Context, i int) error { return work(ctx, targets[i]) })
}

func (e *Eraser) wait(ctx context.Context, stage Stage, d time.Duration) error {
	e.stage.Store(stage)
	sleep := e.Sleep
	if sleep == nil {
		sleep = retry.Sleep
	}
	if !sleep(ctx, d) {
		return cmp.Or(ctx.Err(), context.Canceled)
	}
	return nil
}

func (e *Eraser) requestTimeout() time.Duration {
	return cmp.Or(e.RequestTimeout, job.RequestTimeout)
}

// withShardsSchema calls attempt, and again with a fresh schema as long as a shard has another.
func (e *Eraser) withShardsSchema(ctx context.Context, attempt func() error) error {
	var giveUp time.Time
	for {
		e.codec = e.Cluster.Codec()
		err := attempt()
		if !isExactly(err, errSchemaDiffers) {
			return err
		}
		_ = e.Cluster.Refresh(ctx) // if it fails, so does the next attempt
		if giveUp.IsZero() || e.Cluster.Codec() != e.codec {
			giveUp = time.Now().Add(e.requestTimeout())
		}
		if time.Now().After(giveUp) || !retry.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func (e *Eraser) inspect(ctx context.Context, shard int, q codec.Inspection) (answer []byte, err error) {
	var schemaDiffers bool
	err = retry.Within(ctx, e.requestTimeout(), func(ctx context.Context) (err error) {
		answer, err = e.Cluster.Query(ctx, shard, q.Query())
		if schemaDiffers = isExactly(err, client.ErrWrongSchema); schemaDiffers {
			return nil // the same query would be refused again
		}
		return err
	})
	if schemaDiffers {
		return nil, errSchemaDiffers
	}
	return answer, err
}

// stateOn reads the state of a shard and, unless key is empty, of one of its entities.
func (e *Eraser) stateOn(ctx context.Context, shard int, key []byte, places ...uint64) (codec.ErasureState, error) {
	answer, err := e.inspect(ctx, shard, codec.Inspection{Kind: codec.InspectErasure, Key: key, Batch: codec.AppendPlaces(nil, places)})
	if err != nil {
		return codec.ErasureState{}, err
	}
	state, err := codec.ParseErasureState(answer)
	if err == nil && state.Version != e.codec.Schema().Version {
		err = errSchemaDiffers
	}
	return state, err
}

func (e *Eraser) stateOf(ctx context.Context, key []byte, places ...uint64) (codec.ErasureState, error) {
	return e.stateOn(ctx, e.codec.ShardOfKey(key), key, places...)
}

func (e *Eraser) shardStates(ctx context.Context) ([]codec.ErasureState, error) {
	states := make([]codec.ErasureState, e.codec.Shards())
	return states, e.eachShard(ctx, Finding, func(ctx context.Context, shard int) (err error) {
		states[shard], err = e.stateOn(ctx, shard, nil)
		return err
	})
}

// These are the errors of the outcomes that an erasure deals with itself.
var (
	errBlocklistFull = codec.BlocklistFull.Err()
	errOvertaken     = codec.Overtaken.Err()
)

// submit sends a command until its outcome is final. Every command of an erasure is safe to repeat.
func (e *Eraser) submit(ctx context.Context, shard int, command []byte) error {
	outcomes, err := job.Submit(ctx, e.Cluster, e.requestTimeout(), shard, command)
	if err != nil {
		return err
	}
	outcome := outcomes[0]
	switch {
	case outcome.OK():
		return nil
	case outcome == codec.WrongSchema:
		return errSchemaDiffers
	case outcome == codec.BlocklistFull:
		return errBlocklistFull
	case outcome == codec.Overtaken:
		return errOvertaken
	}
	return outcome.Err()
}

func (e *Eraser) send(ctx context.Context, command codec.Erasure) error {
	command.Version, command.SearchesLongKeys = e.codec.Schema().Version, true
	return e.submit(ctx, e.codec.ShardOfKey(command.Key), command.Command())
}

// sendAndRead returns the state of the command's entity afterwards.
func (e *Eraser) sendAndRead(ctx context.Context, command codec.Erasure) (codec.ErasureState, error) {
	if err := e.send(ctx, command); err != nil {
		return codec.ErasureState{}, err
	}
	return e.stateOf(ctx, command.Key)
}
