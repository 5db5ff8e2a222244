package main

import (
	"io"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestSafeToStopPassesOverANamesakeThatWasGivenUp(t *testing.T) {
	status := &admin.Status{Nodes: []admin.NodeStatus{
		{Node: shardmap.Node{ID: 2, Name: "n2", State: shardmap.Draining, GivenUpAt: 5}, SafeToStop: true},
		{Node: shardmap.Node{ID: 4, Name: "n2", State: shardmap.Active}, Why: "shard 0 would have no majority without it"},
	}}
	if err := printSafeToStop(io.Discard, status, "n2"); err == nil || !strings.Contains(err.Error(), "no majority") {
		t.Errorf("got %v, want the verdict on the running n2", err)
	}
}
