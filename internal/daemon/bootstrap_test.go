package daemon_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestInitHappensOnce(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3, NoInit: true})
	path := filepath.Join(t.TempDir(), "schema.yaml")
	c.must(os.WriteFile(path, examples.Tallowmere, 0o600))
	c.fails(`waits for "lately init"`, "status")
	c.fails("the same name", "init", "--schema", path, "--addr", c.Addrs()[0]+","+c.Addrs()[0])

	first := c.Admin().At(c.Addrs()[0])
	identity, err := first.Identity(c.ctx())
	c.must(err)
	c.succeeds("init", "--schema", path, "--shards", "12")
	created := c.currentMap().Cluster
	if out, m := c.succeeds("init", "--schema", path), c.currentMap(); !strings.Contains(out, "Nothing was changed") || m.Cluster != created || len(m.Shards) != 12 {
		t.Fatalf("a second init left cluster %x with %d shards, and printed:\n%s", m.Cluster, len(m.Shards), out)
	}
	client := c.dial("")
	c.save(client)

	// Alone, and on an empty directory, a node that took init's messages again would answer 0.
	m := c.currentMap()
	c.kill("n2", "n3")
	c.wipe("n1")
	c.restart("n1")
	for _, err = first.Identity(c.ctx()); admin.IsUnreachable(err); {
		_, err = first.Identity(c.ctx())
	}
	for path, body := range map[string]any{"/v1/admin/reserve": admin.Reservation{Nonce: identity.Nonce, Cluster: m.Cluster}, "/v1/admin/init": m} {
		if err := first.Call(c.ctx(), http.MethodPost, path, body, nil); !errors.Is(err, &api.Error{Code: api.CodeInvalid}) {
			t.Errorf("a wiped node answered %s with %v", path, err)
		}
	}
	c.restart("n2", "n3")
	c.awaitSettled(3)
	c.verify(client)
}

func TestANodeThatIsOpeningAnEmptyDiskIsNotGivenUp(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	c.wipe("n1")
	data := c.Processes()[0].Data
	c.must(os.MkdirAll(data, 0o700))
	c.must(syscall.Mkfifo(filepath.Join(data, "map.new"), 0o600)) // nobody reads it, so the disk seems to stall
	c.restart("n1")
	c.await("n1 to be starting", func(s *admin.Status) bool { return s.Nodes[0].Starting })
	if plan, err := c.Admin().GiveUp(c.ctx(), admin.GiveUpRequest{Nodes: []string{"n1"}, Vouch: true}); err == nil {
		t.Errorf("the node was given up: %+v", plan)
	}
	c.kill("n1")
}

func TestEmptyDirectoryIsFoundByItsPeers(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	client := c.dial("")
	c.save(client)
	c.wipe("n2")
	argv := c.Processes()[1].Argv
	join := slices.Index(argv, "--join")
	c.runNode(slices.Delete(slices.Clone(argv), join, join+2)[2:]...)
	c.await("n2 to be ready", func(s *admin.Status) bool { return s.Nodes[1].Ready && s.Condition == admin.Healthy })
	c.kill("n1")
	c.verify(client)
}

func TestDamagedMapIsFetchedAgain(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	client := c.dial("")
	c.save(client)
	c.kill("n3")
	c.must(os.Truncate(filepath.Join(c.Processes()[2].Data, "map"), 100))
	c.restart("n3")
	c.must(c.WaitReady(c.ctx()))
	c.kill("n1")
	c.verify(client)
}

func TestWholeClusterChangesItsAddresses(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3, Dir: t.TempDir()})
	c.moveAllNodes(c.MarkDir(), 3)
}

// Without disk marks, every election needs all of its voters, and so nodes that only the seed has heard from.
func TestASeedPassesNewAddressesOn(t *testing.T) {
	c := start(t, dev.Options{Nodes: 6, Dir: t.TempDir()})
	c.moveAllNodes(t.TempDir(), 1)
}

// moveAllNodes restarts every node at a new address, of which --join gets only the first few.
func (c *cluster) moveAllNodes(markDir string, seeds int) {
	c.save(c.dial(""))
	c.must(c.Stop())
	var addrs []string
	for _, p := range c.Processes() {
		addrs = append(addrs, c.runNode("--data", p.Data, "--mark-dir", markDir, "--listen", "127.0.0.1:0", "--join", strings.Join(addrs[:min(seeds, len(addrs))], ",")))
	}
	c.addrs = addrs
	c.await("the map to have the new addresses", func(s *admin.Status) bool {
		return s.Condition == admin.Healthy && slices.EqualFunc(s.Nodes, addrs, func(n admin.NodeStatus, addr string) bool { return n.Addr == addr })
	})
	c.verify(c.dial(""))
}

func TestMistakesAreRefusedAtStart(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3})
	n1 := c.Processes()[0]
	node := func(flags ...string) []string {
		return append([]string{"node", "--listen", "127.0.0.1:0", "--mark-dir", t.TempDir(), "--data", t.TempDir()}, flags...)
	}
	c.fails("is beyond loopback", node("--listen", ":0")...)
	c.fails("another node is running on", node("--data", n1.Data)...)
	c.fails("a node named n1 is running at", node("--name", "n1", "--join", n1.HTTP)...)
	c.fails("zone:", node("--zone", "two words")...)
	c.kill("n1")
	c.fails("holds the data of node n1, not of n9", node("--name", "n9", "--data", n1.Data)...)
}
