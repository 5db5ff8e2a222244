package daemon

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestWhatAReplacedNodeReportsOfItsTimeAfterASeal(t *testing.T) {
	const standby, sealedAt, promotedAt, lastStamp = 77, 1_000_000, 9_000_000, 9_000_500
	promoted := &shardmap.Map{Schema: new(schema.Schema), Forks: shardmap.Forks{{ID: standby, At: promotedAt, Replaced: 1, Standby: true}}}
	for name, c := range map[string]struct {
		seal  shardmap.Seal
		kind  codec.Kind
		since int64
	}{
		"no seal":                {shardmap.Seal{}, codec.KindExtendLoss, promotedAt},
		"another standby's seal": {shardmap.Seal{For: standby + 1, At: sealedAt}, codec.KindExtendLoss, promotedAt},
		"a seal":                 {shardmap.Seal{For: standby, At: sealedAt}, codec.KindExtendUnsealedLoss, promotedAt},
		"a lifted seal":          {shardmap.Seal{For: standby, At: sealedAt, Lifted: true}, codec.KindExtendLoss, sealedAt},
	} {
		own := &shardmap.Map{Schema: promoted.Schema, Seal: c.seal}
		got, err := codec.ParseControl(lossReport(lostPeriod(promoted, own, 1, lastStamp), own, promoted))
		if err != nil || got.Kind != c.kind || got.Lost.From != c.since-api.MaxLateness.Milliseconds() {
			t.Errorf("with %s, the node reports %v of kind %d: %v", name, got.Lost, got.Kind, err)
		}
	}
}
