package daemon_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/tools/dev"
)

func (c *cluster) markOf(name string) string {
	return mark.Path(c.MarkDir(), c.currentMap().Cluster, name)
}

// rebootAllBut kills every node, takes their marks, and starts all but the lost ones.
func (c *cluster) rebootAllBut(lost ...string) {
	marks := map[string]string{}
	for _, p := range c.Processes() {
		marks[p.Name] = c.markOf(p.Name)
	}
	for name := range marks {
		c.kill(name)
	}
	for name, path := range marks {
		c.must(os.Remove(path))
		if !slices.Contains(lost, name) {
			c.restart(name)
		}
	}
}

func TestGiveUpOneOfThree(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.fails("n3 is running", "give-up", "n3", "--vouch")
	c.fails("no node named", "give-up", "n9", "--vouch")
	c.save(c.dial(""))
	c.rebootAllBut("n3")
	c.awaitNote(`"lately give-up n3"`)
	if out, _ := c.run("status"); strings.Contains(out, "recover") || strings.Contains(out, "remove") {
		t.Errorf("the status gives other advice too:\n%s", out)
	}
	c.fails("give-up", "recover")
	c.fails("nothing was changed", "give-up", "n3")
	c.fails("not every shard serves", "status")

	c.succeeds("give-up", "n3", "--vouch")
	c.awaitSettled(2)
	c.checkRecovered(never, never)

	old := c.Processes()[c.Index("n3")]
	for range 2 { // it learns of its removal, and then knows
		if out, _ := c.run("node", "--data", old.Data, "--listen", old.HTTP, "--mark-dir", c.MarkDir()); !strings.Contains(out, "removed from") {
			t.Errorf("on the old disk, the node said:\n%s", out)
		}
	}
	c.runNode("--name", "n3", "--data", t.TempDir(), "--listen", old.HTTP, "--mark-dir", c.MarkDir(), "--join", c.Addrs()[0])
	c.await("three copies of each shard", func(s *admin.Status) bool {
		return s.Condition == admin.Healthy && len(s.Nodes) == 3 && s.Nodes[2].Copies == shards && len(s.Catalog.Nodes) == 3
	})
	c.checkRecovered(never, never)
}

func TestAPowerCutThatCostsADiskWaitsForGiveUp(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.save(c.dial(""))
	c.rebootAllBut("n3")
	c.wipe("n3")
	c.restart("n3")
	c.awaitNote(`"lately give-up n3"`)
	c.fails("not every shard serves", "status")
	c.fails("n2 is running", "give-up", "n2", "--vouch")

	c.succeeds("give-up", "n3", "--vouch")
	c.awaitSettled(3)
	c.checkRecovered(never, never)
}

func TestGiveUpOneOfManyWhileTheCatalogWaitsToo(t *testing.T) {
	c := start(t, dev.Options{Nodes: 6})
	c.save(c.dial(""))
	lost := c.awaitSettled(6).Catalog.Nodes[0]
	c.rebootAllBut(lost)
	c.awaitNote(`"lately give-up ` + lost + `"`)
	if out := c.succeeds("give-up", lost, "--vouch"); !strings.Contains(out, "and the catalog") {
		t.Errorf("the catalog didn't wait:\n%s", out)
	}
	c.awaitSettled(5)
	c.checkRecovered(never, never)
}

func TestGiveUpRefusesShardsThatLostASecondCopy(t *testing.T) {
	c := start(t, dev.Options{Nodes: 5})
	c.save(c.dial(""))
	before := c.awaitSettled(5)
	c.await("every copy to have everything", func(*admin.Status) bool { return c.copiesAgree(before) })
	lost, wiped := before.Shards[0].Nodes[0], before.Shards[0].Nodes[1]
	lostTwo := func(shard int) bool {
		return slices.Contains(before.Shards[shard].Nodes, lost) && slices.Contains(before.Shards[shard].Nodes, wiped)
	}
	c.rebootAllBut(lost, wiped)
	c.must(os.RemoveAll(c.Processes()[c.Index(wiped)].Data))
	c.restart(wiped)
	c.await("the emptied node to be back", func(s *admin.Status) bool { return s.Nodes[c.Index(wiped)].Up })
	c.awaitNote(`After that, "lately recover"`)

	c.fails("a second copy", "give-up", lost, wiped, "--vouch")
	c.await("only those shards to wait", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Shards, func(s admin.ShardStatus) bool { return (s.Primary == "") != lostTwo(int(s.ID)) })
	})
	c.succeeds("recover", "--accept-loss")
	c.succeeds("give-up", lost, "--vouch")
	c.awaitSettled(4)
	c.checkRecovered(lostTwo, never)
}

func TestCleanStopNeedsNoMarkWhileAPeerIsDown(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.kill("n3")
	for _, name := range []string{"n2", "n1"} {
		c.await("every shard to serve without n3", func(s *admin.Status) bool {
			return s.Condition == admin.Degraded && s.Catalog.Condition == admin.Degraded
		})
		c.save(c.dial(""))
		time.Sleep(replica.LeaseTime) // so that n3 counts as down
		path := c.markOf(name)
		c.must(c.Signal(c.Index(name), syscall.SIGTERM))
		c.must(c.Wait(c.ctx(), c.Index(name)))
		c.must(os.Remove(path))
		c.restart(name)
	}
	c.checkRecovered(never, never)
}

// Two containers run on other hosts for a while, and then both return to their first.
func TestMarksFromEarlierHostsCondemnNoDisk(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	marks := map[string]string{"n1": c.markOf("n1"), "n2": c.markOf("n2")}
	for name, path := range marks {
		c.kill(name)
		c.must(os.Rename(path, path+".left"))
		c.restart(name)
		c.awaitSettled(3)
		c.save(c.dial(""))
	}
	c.kill("n1", "n2")
	for _, path := range marks {
		c.must(os.Rename(path+".left", path))
	}
	c.restart("n1", "n2")
	c.checkRecovered(never, never)
}
