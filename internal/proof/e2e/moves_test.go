package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
)

func TestANodeThatJoinsInAPauseGetsCopiesByItsMemoryAfterwards(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Shards: 24, NodeArgs: func(node int) []string {
		return []string{"--zone", []string{"a", "b", "c", "a"}[node], "--memory", []string{"1GiB", "1GiB", "1GiB", "3GiB"}[node]}
	}})
	c.record(payment("p1", "c1", 5, time.Now()))
	c.lately("moves", "pause")
	_, err := c.Add()
	must(t, err)
	newcomersShards := func() (held int) {
		m, err := c.Admin().Map(t.Context())
		must(t, err)
		for _, s := range m.Shards {
			if s.Holds(shardmap.NodeID(4)) {
				held++
			}
		}
		return held
	}
	eventually(t, "a plan that waits", time.Minute, func() bool {
		status, err := c.Admin().Status(t.Context())
		return err == nil && status.CopiesToMake > 0 && strings.Contains(strings.Join(status.Notes, " "), `until "lately moves resume"`)
	})
	c.refused("moves are paused", "drain", "n1")
	if held := newcomersShards(); held > 0 {
		t.Fatalf("the new node got %d copies in the pause", held)
	}

	c.lately("moves", "resume")
	eventually(t, "the end of the moves", time.Minute, func() bool {
		status, err := c.Admin().Status(t.Context())
		return err == nil && status.Balanced
	})
	if held := newcomersShards(); held < 17 || held > 19 {
		t.Errorf("a node with three quarters of its zone's memory has %d of 24 shards", held)
	}
	c.want("c1", "attempts", 1, true)
}
