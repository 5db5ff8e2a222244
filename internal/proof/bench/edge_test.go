package bench

import (
	"io"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/workload"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

// The edge's events lie inside the history's period, whose IDs the cluster doesn't keep. It takes them only as disjoint.
// The rest of the scenario waits for minutes, so this stops after the loading.
func TestTheEdgesEventsLoadOnTopOfTheHistory(t *testing.T) {
	const events = 1000
	nodes := devtest.Start(t, dev.Options{Shards: 12})
	cluster, err := joinCluster(t.Context(), Endpoint{Addrs: nodes.Addrs()})
	if err != nil {
		t.Fatal(err)
	}
	c := &runner{out: io.Discard, dir: t.TempDir(), target: Lately(), cluster: cluster, figures: map[string]float64{}}
	// A sparser history would leave minutes without events, which the edge can fall into.
	c.Workload, c.Accounts, c.History, c.Seed = "tallowmere", 600, 100, 1
	c.EdgeItems, c.EdgeAfter = events*workload.ItemsPerEdgeEvent, 10*time.Minute
	if err := c.loadHistory(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := c.loadEdge(t.Context()); err != nil {
		t.Fatal(err)
	}
	// Each event leaves an ID with its card, its device and its merchant, on every copy. The history leaves hardly any.
	const want = events * 3 * latelyCopies
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		got := cluster.Read(t.Context()).Levels().IDs
		if got >= want {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the nodes remember %v IDs, want at least %d", got, want)
		}
	}
}
