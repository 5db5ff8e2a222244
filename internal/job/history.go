package job

import (
	"context"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// ErrRecovered is the error of a job whose shard has gone back to an older copy.
var ErrRecovered = Sentinel(api.Errorf(api.CodeInvalid,
	"a shard was recovered meanwhile, and may have lost rows that this command had saved; run the same command again, before lately vouch"))

// History names what one shard held when a job began, by the stamp of its last recovery. A restore or a promotion needs no such name,
// since a job's client stays with the lineage and the number of shards that it began with.
type History struct {
	cluster     Cluster
	shard       int
	RecoveredAt int64
	// AwaitsVouch says that a restore or a recovery may have undone jobs which the operator has yet to repeat.
	AwaitsVouch bool
}

// ReadHistory must precede all else that a job learns of the shard.
func ReadHistory(ctx context.Context, cluster Cluster, shard int) (History, error) {
	h, query := History{cluster: cluster, shard: shard}, codec.Inspection{Kind: codec.InspectErasure}.Query()
	err := retry.Within(ctx, RequestTimeout, func(ctx context.Context) error {
		answer, err := cluster.Query(ctx, shard, query)
		if err != nil {
			return err
		}
		state, err := codec.ParseErasureState(answer)
		h.RecoveredAt, h.AwaitsVouch = state.RecoveredAt, state.AwaitsVouch
		return err
	})
	return h, err
}

// Confirm returns ErrRecovered if the shard has another history by now.
func (h History) Confirm(ctx context.Context) error {
	now, err := ReadHistory(ctx, h.cluster, h.shard)
	if err == nil && now.RecoveredAt != h.RecoveredAt {
		return ErrRecovered
	}
	return err
}

// End has send submit a command that calls something complete, in the form that a shard with another history refuses.
// Shards of earlier rules know no such form, so they are asked first, which misses only a recovery between the two requests.
func (h History) End(ctx context.Context, command []byte, send func(context.Context, []byte) error) error {
	if h.cluster.Map().Rules >= codec.RulesV8 {
		command = codec.OnHistory(command, h.RecoveredAt)
	} else if err := h.Confirm(ctx); err != nil {
		return err
	}
	return h.Explain(ctx, send(ctx, command))
}

// Explain returns ErrRecovered in place of a refusal that a recovery has caused, as when the shard no longer knows of the job.
func (h History) Explain(ctx context.Context, err error) error {
	if retry.IsFinalRefusal(err) && h.Confirm(ctx) == ErrRecovered { //nolint:errorlint // Confirm doesn't wrap it
		return ErrRecovered
	}
	return err
}
