package daemon

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestWhatAReplacedNodeReportsOfItsTimeAfterASeal(t *testing.T) {
	const standby, promotedAt, lastStamp = 77, 9_000_000, 9_000_500
	promoted := &shardmap.Map{Schema: new(schema.Schema), Forks: shardmap.Forks{{ID: standby, At: promotedAt, Replaced: 1, Standby: true}}}
	for sealedFor, want := range map[uint64]codec.Kind{0: codec.KindExtendLoss, standby + 1: codec.KindExtendLoss, standby: codec.KindExtendUnsealedLoss} {
		own := &shardmap.Map{Schema: promoted.Schema, SealedFor: sealedFor}
		got, err := codec.ParseControl(lossReport(lostPeriod(promoted, own, 1, lastStamp), own, promoted))
		if err != nil || got.Kind != want || got.Lost.From != promotedAt-api.MaxLateness.Milliseconds() {
			t.Errorf("with a seal for %d, the node reports %v of kind %d: %v", sealedFor, got.Lost, got.Kind, err)
		}
	}
}
