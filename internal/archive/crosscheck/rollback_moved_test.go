package crosscheck

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestOnlyAShardThatMovedAwayWithItsTimeInTheFutureCeasesToHoldTheNode(t *testing.T) {
	startedAt, shards := time.Now().UnixMilli(), []shardmap.ShardID{0}
	tomorrow := startedAt + (24 * time.Hour).Milliseconds()
	for name, test := range map[string]struct {
		stamp int64
		held  []shardmap.ShardID
		holds bool
	}{
		"moved, in the future":  {stamp: tomorrow},
		"kept, in the future":   {stamp: tomorrow, held: shards, holds: true},
		"moved, in the present": {stamp: startedAt, holds: true},
	} {
		c, holds := NewRollbackCheck(shards, startedAt), false
		c.SetArchived(map[shardmap.ShardID]archive.LogEnd{0: {At: codec.LogPosition{Index: 9}, Stamp: startedAt - 1}}, func(h bool) { holds = h })
		c.Applied(0, []replica.Entry{{Position: replica.Position{Index: 5}, Stamp: test.stamp}})
		if !holds {
			t.Fatalf("%s: the entry contradicts nothing", name)
		}
		if c.ForgetMoved(test.held); holds != test.holds {
			t.Errorf("%s: the node is held: %v", name, holds)
		}
	}
}
