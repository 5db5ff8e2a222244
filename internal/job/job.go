// Package job has what loads, imports, fills, repairs, top-ups and erasures share: how they send a command, and how they make sure that a
// shard still has the history on which they began.
package job

import (
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Cluster is what a job needs of the shards. *transport.Client is one.
type Cluster interface {
	Codec() *codec.Codec
	Map() *shardmap.Map
	Refresh(context.Context) error
	Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error)
	Query(ctx context.Context, shard int, query []byte) ([]byte, error)
}

// RequestTimeout bounds a request with its retries. It is generous, since jobs yield to live traffic.
const RequestTimeout = time.Minute

// Sentinel returns an error that errors.Is finds only where it was returned itself. A bare *api.Error matches every error with its code.
func Sentinel(err *api.Error) error { return &sentinel{err} }

type sentinel struct{ cause *api.Error }

func (s *sentinel) Error() string { return s.cause.Error() }
func (s *sentinel) Unwrap() error { return s.cause }

// Submit sends a command, which must be safe to repeat, until no outcome of it could change with another try. It leaves codec.WrongSchema to
// the caller, who must encode the command again.
func Submit(ctx context.Context, cluster Cluster, timeout time.Duration, shard int, command []byte) (outcomes []codec.Outcome, err error) {
	err = retry.Within(ctx, timeout, func(ctx context.Context) (err error) {
		if outcomes, err = cluster.Submit(ctx, shard, command); err != nil || slices.Contains(outcomes, codec.WrongSchema) {
			return err
		}
		if undecided := slices.IndexFunc(outcomes, codec.Outcome.Retryable); undecided >= 0 {
			return outcomes[undecided].Err()
		}
		return nil
	})
	return outcomes, err
}
