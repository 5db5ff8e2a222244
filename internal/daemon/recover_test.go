package daemon_test

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
)

// checkRecovered asserts that the shards with a loss say so, and that no other does.
func (c *cluster) checkRecovered(recovered, emptied func(shard int) bool) {
	c.t.Helper()
	client := c.dial("")
	c.save(client)
	answers, err := askAll(c.ctx(), client)
	c.must(err)
	for i, a := range answers {
		want := c.rounds
		if emptied(a.Served.Shard) {
			want = 1
		}
		if a.Value != want || a.Complete == recovered(a.Served.Shard) {
			c.t.Errorf("card %d in shard %d has %d of %d events, complete: %v", i, a.Served.Shard, a.Value, want, a.Complete)
		}
	}
}

func always(int) bool { return true }

func never(int) bool { return false }

func TestRecoverFromOneSurvivor(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	client := c.dial("")
	c.kill("n3")
	if out := c.succeeds("recover", "--accept-loss"); !strings.Contains(out, "Nothing needs recovery") {
		t.Fatalf("one dead node was taken for a loss:\n%s", out)
	}
	c.save(client) // so n2 is sure to have it
	c.kill("n1")
	c.awaitNote("n1 and n3 don't answer")
	c.fails("nothing was changed", "recover")
	c.fails("not every shard serves", "status")

	if out := c.succeeds("recover", "--accept-loss"); !strings.Contains(out, "go on from the copy on n2") {
		t.Errorf("the plan was:\n%s", out)
	}
	c.awaitNote("one copy is too few")
	c.add(2)
	c.awaitSettled(3)
	c.checkRecovered(always, never)

	// The lost nodes' old copies never count again.
	c.restart("n1", "n3")
	c.awaitRefusal("n1", "n3")
	c.rejoinEmpty("n1", "n3")
	c.awaitSettled(5)
	c.checkRecovered(always, never)
}

func TestRecoverAfterTwoDisksAreWiped(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.kill("n1")
	c.save(c.dial(""))
	c.wipe("n1")
	c.wipe("n2")
	c.restart("n1", "n2")
	c.awaitNote("n1 and n2 have old or empty disks")
	c.succeeds("recover", "--accept-loss")
	c.awaitSettled(3)
	c.checkRecovered(always, never)
}

func TestRecoverWithNoCopyLeft(t *testing.T) {
	c := start(t, dev.Options{Nodes: 8})
	c.save(c.dial(""))
	before := c.awaitSettled(8)
	lost := before.Catalog.Nodes
	losses := func(shard int) int {
		return len(slices.DeleteFunc(slices.Clone(before.Shards[shard].Nodes), func(n string) bool { return !slices.Contains(lost, n) }))
	}
	// Secondaries must have caught up, for the counts below to be exact.
	c.await("every copy to have everything", func(*admin.Status) bool { return c.copiesAgree(before) })
	c.kill(lost...)
	c.await("the shards with a majority to serve", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Shards, func(s admin.ShardStatus) bool { return (s.Primary == "") != (losses(int(s.ID)) >= 2) })
	})
	if out := c.succeeds("recover", "--accept-loss"); !strings.Contains(out, "The catalog: start anew") || !strings.Contains(out, "No copy survives") {
		t.Errorf("the plan was:\n%s", out)
	}
	c.succeeds(append([]string{"remove"}, lost...)...)
	c.awaitSettled(3)
	c.checkRecovered(func(shard int) bool { return losses(shard) >= 2 }, func(shard int) bool { return losses(shard) == 3 })
}

// A machine that is off refuses no connection, so each call to it takes its whole time.
func TestRecoverAfterTheCatalogsFirstHoldersFallSilent(t *testing.T) {
	c := start(t, dev.Options{Nodes: 5})
	c.awaitSettled(5)
	before := c.currentMap()
	holders := before.Catalog.Holders()
	for _, id := range holders[:3] {
		c.must(c.Signal(c.Index(before.Name(id)), syscall.SIGSTOP))
	}
	time.Sleep(5 * time.Second) // by the recovery's proposals, the node's search for the catalog is then back at the first holder
	through := c.Addrs()[c.Index(before.Name(holders[4]))]
	c.succeeds("recover", "--accept-loss", "--addr", through)
	after, err := c.Admin().At(through).Map(c.ctx())
	c.must(err)
	for _, id := range holders[:3] {
		if n, _ := after.Node(id); !after.WasRemoved(id) {
			t.Errorf("%s was given up, and is %v", n.Name, n.State)
		}
	}
}

func (c *cluster) copiesAgree(status *admin.Status) bool {
	for _, s := range status.Shards {
		digests := map[admin.Digest]bool{}
		for _, name := range s.Nodes {
			digest, err := c.Admin().At(c.Addrs()[c.Index(name)]).Digest(c.ctx(), s.ID)
			c.must(err)
			digests[digest] = true
		}
		if len(digests) > 1 {
			return false
		}
	}
	return true
}

// Two clocks of four are no majority, so the catalog has its voters and no primary.
func TestRecoverShardsAfterTheCatalogsSurvivorsHaveRestarted(t *testing.T) {
	c := start(t, dev.Options{Nodes: 4})
	c.save(c.dial(""))
	before := c.awaitSettled(4)
	c.await("every copy to have everything", func(*admin.Status) bool { return c.copiesAgree(before) })
	survivors := before.Catalog.Nodes[:2]
	c.kill("n1", "n2", "n3", "n4")
	c.restart(survivors...)
	c.await("the survivors to have started", func(s *admin.Status) bool {
		return len(slices.DeleteFunc(s.Nodes, func(n admin.NodeStatus) bool { return !n.Up })) == 2
	})
	c.succeeds("recover", "--accept-loss")
	c.checkRecovered(func(shard int) bool {
		return slices.ContainsFunc(survivors, func(name string) bool { return !slices.Contains(before.Shards[shard].Nodes, name) })
	}, never)
}

// That map removes the nodes that are given up. Without it, the shard's two histories could meet.
func TestANodeRecoversNoShardWithoutTheMapOfItsOrder(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	m := c.currentMap()
	c.kill("n3")
	order := map[string]any{"cluster": m.Cluster, "shard": 0, "remedy": admin.Promote, "map_at": c.Addrs()[2], "lineage": m.Lineage().String()}
	err := c.Admin().At(c.Addrs()[0]).Of(m.Cluster).Call(c.ctx(), http.MethodPost, "/v1/peer/recover", order, nil)
	if err == nil || !strings.Contains(err.Error(), "can't fetch the map") {
		t.Errorf("got %v", err)
	}
}
