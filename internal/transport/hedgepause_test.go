package transport

import (
	"testing"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

func TestOnlyAnOverloadedNodeIsSparedHedges(t *testing.T) {
	for status, spared := range map[wire.Status]bool{wire.Overloaded: true, wire.Unavailable: false, wire.OK: false} {
		var p peer
		p.noteHalf(1, status)
		if p.takesHedges(2) == spared || !p.takesHedges(1+flow.HedgePause) {
			t.Errorf("after %v, the node takes hedges from %v", status, p.hedgeAt)
		}
	}
}
