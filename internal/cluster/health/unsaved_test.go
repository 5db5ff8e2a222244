package health

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestADrainedNodeIsNotSafeToStopWhileItHoldsUnsavedEvents(t *testing.T) {
	for _, holds := range []bool{true, false} {
		s := newScene()
		drained := shardmap.NodeID(len(s.m.Nodes) + 1)
		s.m.Nodes = append(s.m.Nodes, shardmap.Node{ID: drained, Name: "drained", State: shardmap.Draining})
		s.answers[0].HoldsUnsavedEvents = true // as any node does under load
		s.answers = append(s.answers, &Answer{Node: drained, Report: admin.Report{Vitals: admin.Vitals{HoldsUnsavedEvents: holds}}})
		nodes := NewSurvey(s.m, s.answers, time.Unix(0, 0)).Status().Nodes
		if last := nodes[len(nodes)-1]; last.SafeToStop == holds || !nodes[0].SafeToStop {
			t.Errorf("holding unsaved events: %t, the drained node is safe to stop: %t, and a busy member: %t", holds, last.SafeToStop, nodes[0].SafeToStop)
		}
	}
}
