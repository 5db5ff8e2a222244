package daemon_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3, NodeArgs: inZones()})
	c.fails("add nodes first", "remove", "n1")
	c.underLoad(func() {
		c.add(3)
		status := c.awaitSettled(6)
		for _, n := range status.Nodes {
			if n.Copies != shards/2 {
				t.Errorf("%s has %d copies", n.Name, n.Copies)
			}
		}
		if len(status.Catalog.Nodes) != 5 {
			t.Errorf("the catalog is on %v", status.Catalog.Nodes)
		}
		c.succeeds("remove", "n1", "n2", "n3")
		for i := range 3 {
			c.must(c.Wait(c.ctx(), i))
		}
	})
	c.verify(c.dial(""))
	c.restart("n1")
	if c.Wait(c.ctx(), 0) == nil || !strings.Contains(c.Processes()[0].LogTail(), "was removed") {
		t.Error("a removed node started again on its old directory")
	}
}

func TestDeadNodeIsReplacedAndReturns(t *testing.T) {
	c := start(t, dev.Options{Nodes: 6, NodeArgs: inZones("--replace-after", "1s")})
	c.underLoad(func() {
		victim := c.awaitSettled(6).Catalog.Primary
		c.kill(victim)
		c.awaitNote(victim + " was given up for dead")
		if held := c.awaitSettled(6).Nodes[c.Index(victim)].Copies; held != 0 {
			t.Errorf("the dead node still has %d copies", held)
		}
		c.restart(victim)
		c.await("the node to have copies again", func(s *admin.Status) bool { return s.Nodes[c.Index(victim)].Copies > 0 })
		c.awaitSettled(6)
	})
}

func TestLostZoneLosesNothingAndCopiesNothing(t *testing.T) {
	c := start(t, dev.Options{Nodes: 6, NodeArgs: inZones("--replace-after", "1s")})
	c.underLoad(func() {
		c.kill("n1", "n4")
		c.awaitNote("too many to replace unasked")
		c.fails("not safe to stop", "status", "--safe-to-stop", "n2")
		time.Sleep(8 * time.Second) // a new planner's wait for reports, and the grace period
		for _, n := range c.currentMap().Nodes {
			if n.State != shardmap.Active {
				t.Errorf("%s is %s", n.Name, n.State)
			}
		}
		c.restart("n1", "n4")
		c.awaitSettled(6)
		c.succeeds("status", "--safe-to-stop", "n2")
	})
}

func TestShardsGoOnWithoutTheCatalog(t *testing.T) {
	c := start(t, dev.Options{Nodes: 9})
	client := c.dial("")
	c.save(client)
	located, err := askAll(c.ctx(), client)
	c.must(err)
	status := c.awaitSettled(9)
	lost := status.Catalog.Nodes[:3]
	c.kill(lost...)
	c.awaitNote("don't need the catalog")
	failedOver := 0
	c.await("the shards with a majority to serve", func(now *admin.Status) bool {
		failedOver = 0
		for i, s := range status.Shards {
			if len(slices.DeleteFunc(slices.Clone(s.Nodes), func(n string) bool { return slices.Contains(lost, n) })) >= 2 {
				if now.Shards[i].Condition == admin.Waiting {
					return false
				}
				if slices.Contains(lost, s.Primary) {
					failedOver++
				}
			}
		}
		return true
	})
	if failedOver == 0 {
		t.Fatal("the test needs a shard that fails over")
	}
	c.fails("the catalog has no primary", "drain", "n9", "--addr", c.Addrs()[8])

	now, newcomer := c.await("a status", func(*admin.Status) bool { return true }), c.dial("")
	round := c.nextRound()
	for i, event := range round {
		card := fmt.Sprint("c", i)
		if now.Shards[located[i].Served.Shard].Condition == admin.Waiting {
			continue
		}
		question := api.Question{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}
		result, err := newcomer.Check(c.ctx(), api.Check{Event: &event, Questions: []api.Question{question}})
		c.must(err)
		if result.Answers[0].Value != c.rounds {
			t.Errorf("without the catalog, %s has %d of %d events", card, result.Answers[0].Value, c.rounds)
		}
	}
	c.restart(lost...)
	_, err = client.Record(c.ctx(), round...)
	c.must(err)
	c.verify(client)
}

func TestRollingRestart(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.underLoad(func() {
		for i := range 3 {
			c.must(c.Signal(i, syscall.SIGTERM))
			c.must(c.Wait(c.ctx(), i))
			c.must(c.Restart(i))
			c.must(c.WaitReady(c.ctx()))
		}
	})
	c.await("primaries to come back", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Primaries != shards/3 })
	})
}

func TestSchemaIsInForceWhenApplyReturns(t *testing.T) {
	c := start(t, dev.Options{Nodes: 6})
	old := c.dial("")
	yaml := strings.Replace(string(examples.Tallowmere), "      attempts: ", "      added: {counter: {}, keep: 1h, bucket: 1s}\n      attempts: ", 1)
	_, err := c.Admin().ApplySchema(c.ctx(), admin.SchemaRequest{YAML: yaml})
	c.must(err)
	c.save(old)
	for i := range cards {
		question := api.Question{Entity: "card", Key: fmt.Sprint("c", i), Object: "added", Window: time.Hour}
		result, err := old.Check(c.ctx(), api.Check{Questions: []api.Question{question}})
		c.must(err)
		if result.Answers[0].Value != 1 {
			t.Errorf("the new object of card %d missed an event", i)
		}
	}
}

// Such a node shares no shard with any other, and must still compare its clock with someone's.
func TestADrainedNodeIsReadyAfterARestart(t *testing.T) {
	c := start(t, dev.Options{Nodes: 4})
	c.succeeds("drain", "n2")
	c.awaitNote("n2 is drained")
	awaitPage := func(node int, path, text string) {
		c.await(fmt.Sprintf("%q in %s of n%d", text, path, node), func(*admin.Status) bool {
			response, err := http.Get("http://" + c.Cluster.Addrs()[node-1] + path)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			page, err := io.ReadAll(response.Body)
			return err == nil && strings.Contains(string(page), text)
		})
	}
	for range 2 { // at the first restart it may still find its old copies on disk
		awaitPage(2, "/metrics", "\nlately_peers 0\n")
		c.must(c.Signal(1, syscall.SIGTERM))
		c.must(c.Wait(c.ctx(), 1))
		for _, node := range []int{1, 3, 4} { // until they no longer send it heartbeats
			awaitPage(node, "/metrics", "\nlately_peers 2\n")
		}
		c.restart("n2")
		awaitPage(2, "/readyz", `"ready"`)
		awaitPage(2, "/metrics", "\nlately_clock_agrees 1\n")
	}
}

func TestDrainIsUndone(t *testing.T) {
	c := start(t, dev.Options{Nodes: 4})
	c.underLoad(func() {
		c.succeeds("drain", "n2")
		c.awaitNote("n2 is drained")
		c.succeeds("drain", "--undo", "n2")
		c.await("n2 to have its share", func(s *admin.Status) bool { return s.Balanced && s.Nodes[1].Copies == shards*3/4 })
	})
}
