package daemon_test

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
)

func TestAnotherClustersNodeChangesNoMap(t *testing.T) {
	c, lost := start(t, dev.Options{Nodes: 3}), devtest.Start(t, dev.Options{Nodes: 3, Shards: shards})
	for i := range lost.Processes() {
		c.must(lost.Kill(i))
	}
	before := c.currentMap().NodesChanged()
	c.runNode("--data", lost.Processes()[2].Data, "--mark-dir", lost.MarkDir(), "--listen", "127.0.0.1:0", "--join", strings.Join(c.Addrs(), ","))
	// It turns to its --join nodes once its own catalog has been silent for 5 s.
	time.Sleep(10 * time.Second)
	if m := c.currentMap(); m.NodesChanged() != before {
		t.Errorf("the nodes have changed: %+v", m.Nodes)
	}
}

func TestRemovedNodesDoNotReturnAsASecondCluster(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.save(c.dial(""))
	c.kill("n2", "n3")
	c.succeeds("recover", "--accept-loss")
	c.add(2)
	c.awaitSettled(3)

	c.restart("n2", "n3")
	for _, name := range []string{"n2", "n3"} {
		i, ctx := c.Index(name), c.ctx()
		for c.Running(i) && ctx.Err() == nil {
			if identity, err := c.Admin().At(c.Addrs()[i]).Identity(ctx); err == nil && identity.Node.ID != 0 {
				t.Fatalf("%s runs as a member", name)
			}
		}
		if log := c.Processes()[i].LogTail(); !strings.Contains(log, "was removed from its cluster") {
			t.Errorf("%s didn't refuse to start:\n%s", name, log)
		}
	}
}

func TestAnIdleClientOutlivesTheReplacementOfAllNodes(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	client := c.dial("")
	c.save(client)
	added := time.Now()
	c.add(3)
	c.await("the new nodes", func(s *admin.Status) bool { return len(s.Nodes) == 6 })
	c.await("a new node that serves", func(*admin.Status) bool {
		_, err := c.Admin().At(c.Addrs()[3]).Map(c.ctx())
		return err == nil
	})
	c.succeeds("remove", "n1", "n2", "n3", "--addr", strings.Join(c.Addrs()[3:], ","))
	// This client may have asked for the map by luck. Another may wait for the whole gap.
	if overlap := time.Since(added); overlap < transport.RoutineRefreshGap {
		t.Errorf("the old nodes were gone %v after the new ones came, and an idle client may be silent for %v", overlap, transport.RoutineRefreshGap)
	}
	c.kill("n1", "n2", "n3") // unless they have exited
	c.save(client)
	c.verify(client)
}
