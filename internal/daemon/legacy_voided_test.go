package daemon

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAVoidedLogIsLostFromWhereTheHistoriesParted(t *testing.T) {
	const end, nothing = 5e9, 0
	for name, c := range map[string]struct {
		voided, surviving []int64
		partedAt          int64
	}{
		"it ended before the recovery":             {nil, []int64{6e9}, nothing},
		"it outlasted the recovery":                {nil, []int64{2e9}, 2e9},
		"it outlasted two":                         {nil, []int64{2e9, 4e9}, 2e9},
		"it outlasted only the first of two":       {nil, []int64{2e9, 6e9}, 2e9},
		"both have been through an earlier one":    {[]int64{1e9}, []int64{1e9, 2e9}, 2e9},
		"it ended between two":                     {[]int64{1e9}, []int64{1e9, 6e9}, nothing},
		"it was recovered after the other side":    {[]int64{3e9}, []int64{2e9}, 2e9},
		"it was recovered, and the other one late": {[]int64{3e9}, []int64{6e9}, 3e9},
		"the recovery was under other rules":       {nil, nil, nothing},
	} {
		var want codec.Period
		if c.partedAt != nothing {
			want = codec.Period{From: c.partedAt - api.MaxLateness.Milliseconds(), To: end + api.MaxEarliness.Milliseconds() + 1}
		}
		recovered := shardmap.Shard{HaveEpoch: uint64(replica.Epoch(0).BeforeRecoveryBy(1) + 1), Recoveries: c.surviving}
		got := voidedPeriod(&shardmap.Map{Shards: []shardmap.Shard{recovered}}, []replicaset.VoidedLog{{LastStamp: end, Recoveries: c.voided}})
		if got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
