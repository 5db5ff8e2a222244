package daemon

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestWhatAReplacedNodeReportsOfItsTimeAfterASeal(t *testing.T) {
	const standby, lastShared, promotedAt, lastStamp = 77, 10, 9_000_000, 9_000_500
	for name, c := range map[string]struct {
		version, sealedFor uint64
		isRestore          bool
		want               codec.Kind
	}{
		"its map is sealed":                  {version: lastShared + 1, sealedFor: standby, want: codec.KindExtendUnsealedLoss},
		"it has missed the map of the seal":  {version: lastShared - 1, want: codec.KindExtendUnsealedLoss},
		"its map has gone on without a seal": {version: lastShared + 1, want: codec.KindExtendLoss},
		"its map is sealed for another":      {version: lastShared + 1, sealedFor: standby + 1, want: codec.KindExtendLoss},
		"a restore has replaced it":          {version: lastShared - 1, isRestore: true, want: codec.KindExtendLoss},
	} {
		fork := shardmap.Fork{ID: standby, After: lastShared, At: promotedAt, Replaced: 1, Standby: !c.isRestore}
		promoted := &shardmap.Map{Schema: new(schema.Schema), Forks: shardmap.Forks{fork}}
		own := &shardmap.Map{Schema: promoted.Schema, Version: c.version, SealedFor: c.sealedFor}
		got, err := codec.ParseControl(lossReport(lostPeriod(promoted, own, 1, lastStamp), own, promoted))
		sparesTheStandby := got.Seal.For == standby
		if err != nil || got.Kind != c.want || sparesTheStandby != (c.want == codec.KindExtendUnsealedLoss) || got.Lost.From != promotedAt-api.MaxLateness.Milliseconds() {
			t.Errorf("%s: the node reports %v of kind %d, and spares the seals for %d: %v", name, got.Lost, got.Kind, got.Seal.For, err)
		}
	}
}
