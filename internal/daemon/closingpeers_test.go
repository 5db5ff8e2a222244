package daemon

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestAStoppingNodeStaysThroughThePauseOfAPeerThatIsClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state string
		peers := closingPeers{ask: func(ctx context.Context, _ shardmap.Node) (bool, error) {
			switch state {
			case "silent":
				<-ctx.Done()
				return false, ctx.Err()
			case "gone":
				return false, syscall.ECONNREFUSED
			}
			return state == "closing", nil
		}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stays := func(next string) bool {
			state = next
			return peers.poll(ctx, []shardmap.Node{{ID: 2}})
		}
		for i, step := range []struct {
			state string
			stays bool
		}{
			{"silent", false},
			{"closing", true}, {"silent", true}, {"silent", true}, {"finished", false}, {"silent", false},
			{"closing", true}, {"gone", false}, {"silent", false},
			{"closing", true},
		} {
			if got := stays(step.state); got != step.stays {
				t.Errorf("step %d: beside a peer that is %s, the node stays: %t", i, step.state, got)
			}
		}
		if cancel(); stays("silent") {
			t.Error("the node stays beyond its limit")
		}
	})
}
