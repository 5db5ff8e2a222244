package requests

import (
	"testing"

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
