package follow

import (
	"context"
	"slices"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// PartialCutoffs returns the cutoffs of the erasures that a promotion has left on only some shards, for as long as it awaits its vouch.
// It needs neither the archive nor the keys, so it finds those too that no command could finish.
func PartialCutoffs(ctx context.Context, client *transport.Client) ([]int64, error) {
	m, eraser := client.Map(), &erasure.Eraser{Cluster: client}
	if !m.WasPromoted() || m.Takeover.ErasuresFrom == 0 {
		return nil, nil
	}
	// The last cutoff of the replaced cluster may lie well after its last entry.
	period := codec.Period{From: m.Takeover.ErasuresFrom, To: openedAt(m) + 2*api.MaxEarliness.Milliseconds()}
	states, err := eraser.ShardStates(ctx)
	if err != nil || !slices.ContainsFunc(states, func(s codec.ErasureState) bool { return s.AwaitsVouch && s.RecoveredAt < period.To }) {
		return nil, err
	}
	return eraser.PartialCutoffs(ctx, period)
}
