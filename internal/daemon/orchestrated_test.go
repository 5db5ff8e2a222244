package daemon_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/tools/dev"
)

func (c *cluster) awaitLog(name, words string) {
	c.t.Helper()
	process := c.Processes()[c.Index(name)]
	for ctx := c.ctx(); !strings.Contains(process.LogTail(), words); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			c.t.Fatalf("%s never logged %q:\n%s", name, words, process.LogTail())
		}
	}
}

func TestInitMakesNoClusterOfOneFromASharedName(t *testing.T) {
	c := start(t, dev.Options{Nodes: 1, NoInit: true})
	path := filepath.Join(t.TempDir(), "schema.yaml")
	c.must(os.WriteFile(path, examples.Tallowmere, 0o600))
	alias := strings.Replace(c.Addrs()[0], "127.0.0.1", "localhost", 1)
	c.fails("may stand for several nodes", "init", "--schema", path, "--addr", alias)
	c.fails(`waits for "lately init"`, "status")
	c.succeeds("init", "--schema", path, "--shards", "1")

	other := c.runNode("--data", t.TempDir(), "--mark-dir", t.TempDir(), "--listen", "127.0.0.1:0")
	both := c.Addrs()[0] + "," + other
	c.fails("has not joined", "init", "--schema", path, "--addr", both, "--timeout", "5s")
	c.succeeds("init", "--schema", path, "--shards", "1", "--addr", other)
	c.fails("different clusters", "init", "--schema", path, "--addr", both)
}

func TestANodeServesUntilItIsSafeToStop(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3, NodeArgs: inZones("--safe-stop-wait", "1h")})
	defer c.kill("n1", "n2", "n3")
	client := c.dial("")
	c.kill("n3")
	for i, name := range []string{"n1", "n2"} {
		c.must(c.Signal(i, syscall.SIGTERM))
		c.awaitLog(name, "would have no majority")
	}
	c.save(client)
	c.verify(client)

	// Once n3 is back, either of the others is safe to stop, but not both.
	c.restart("n3")
	c.must(c.Wait(c.ctx(), 0))
	c.save(client)
	c.verify(client)
	c.restart("n1")
	c.must(c.Wait(c.ctx(), 1))
	c.verify(client)
}

func TestTheWaitForASafeStopEnds(t *testing.T) {
	c := start(t, dev.Options{Nodes: 3, NodeArgs: inZones("--safe-stop-wait", "1s")})
	c.kill("n3")
	c.must(c.Signal(0, syscall.SIGTERM))
	c.must(c.Wait(c.ctx(), 0))
	c.awaitLog("n1", "although it is not safe")
}

func TestARemovedNodeIdles(t *testing.T) {
	c := start(t, dev.Options{Nodes: 4, NodeArgs: inZones("--idle-if-removed")})
	removed := c.Admin().At(c.Addrs()[3])
	c.succeeds("remove", "n4")
	for range 2 { // as the process that was removed, and then on its old directory
		for ctx := c.ctx(); ; time.Sleep(20 * time.Millisecond) {
			c.must(ctx.Err())
			if err := removed.Call(ctx, http.MethodGet, "/readyz", nil, nil); err != nil && strings.Contains(err.Error(), "was removed") {
				break
			}
		}
		c.must(removed.Call(c.ctx(), http.MethodGet, "/healthz", nil, nil))
		c.succeeds("status", "--addr", c.Addrs()[3]+","+c.Addrs()[0])
		c.must(c.Signal(3, syscall.SIGTERM))
		c.must(c.Wait(c.ctx(), 3))
		c.restart("n4")
	}
	c.fails("no node named", "remove", "n4")
	c.succeeds("remove", "--if-present", "n4")
}

func TestANodeThatWaitsToStopLeavesOnceItIsGivenUp(t *testing.T) {
	c, network := startWithFirstNodeCutOff(t, "--safe-stop-wait", "1h")
	defer c.kill("n1", "n2", "n3")
	c.must(c.Signal(1, syscall.SIGTERM))
	c.awaitLog("n2", "would have no majority")
	c.addrs = c.Addrs()[:1]
	c.recoverOnFirstNode()
	c.addNodeBeside("n4", c.addrs[0])
	network.Heal(false)
	c.awaitRefusal("n2", "n3")
}
