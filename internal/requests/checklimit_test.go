package requests

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

func TestALateReadIsBlamedOnItsKeyOnlyWhileTheNodeCutsChecks(t *testing.T) {
	for _, c := range []struct{ isLate, cuts, namesKey bool }{{false, false, true}, {true, false, false}, {true, true, true}} {
		op := operation{server: newAdmitting(t).server, hotKey: true, outOfTime: c.isLate}
		if op.TakesCuts = true; c.cuts {
			op.server.limits[flow.ClassOf(op.TimeLeft)].cuts.Store(new(publishedCuts))
		}
		var reply wire.Reply
		if op.addLimit(&reply); reply.HotKey != c.namesKey {
			t.Errorf("%+v: the reply is %+v", c, reply)
		}
	}
}

func TestANodeCountsAsRelievedWhileItAwaitsThatOrLeadsAHotShard(t *testing.T) {
	s := newAdmitting(t).server
	if s.AwaitRelief(time.Second); !s.workedSoFar(time.Second).IsRelieved || s.workedSoFar(time.Minute).IsRelieved {
		t.Error("its own report doesn't count, or counts for good")
	}
	for primary, want := range map[shardmap.NodeID]bool{1: true, 2: false} {
		m := *s.shards.Load()
		m.Shards = []shardmap.Shard{{Want: []shardmap.NodeID{primary, 3}, Heat: 9}}
		if s.SetMap(&m); s.workedSoFar(time.Minute).IsRelieved != want {
			t.Errorf("with a hot shard on node %d, node 1 counts as relieved: %t", primary, !want)
		}
	}
}
