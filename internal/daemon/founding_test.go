package daemon_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/tools/dev"
)

// failInit has every node exit between saving its first map and writing its first log, since it can't create its disk mark.
func failInit(t *testing.T) (_ *cluster, schemaPath string) {
	c := start(t, dev.Options{Nodes: 3, NoInit: true})
	schemaPath = filepath.Join(t.TempDir(), "schema.yaml")
	c.must(os.WriteFile(schemaPath, examples.Tallowmere, 0o600))
	aside := c.MarkDir() + ".aside"
	c.must(os.Rename(c.MarkDir(), aside))
	c.must(os.WriteFile(c.MarkDir(), nil, 0o600))
	c.fails("not every node confirmed it", "init", "--schema", schemaPath, "--shards", "4")
	for i := range 3 {
		_ = c.Wait(c.ctx(), i) // which reports the node's failure
		if c.Running(i) {
			t.Fatalf("n%d runs without a disk mark", i+1)
		}
	}
	c.must(os.Remove(c.MarkDir()))
	c.must(os.Rename(aside, c.MarkDir()))
	return c, schemaPath
}

func TestNodesThatStoppedDuringInitGoOnWithIt(t *testing.T) {
	c, schemaPath := failInit(t)
	c.restart("n1", "n2", "n3")
	c.succeeds("init", "--schema", schemaPath)
	c.must(c.WaitReady(c.ctx()))
	c.save(c.dial(""))
}

func TestInitSaysHowToStartOverIfTheClusterCanNeverServe(t *testing.T) {
	c, schemaPath := failInit(t)
	c.must(os.RemoveAll(c.Processes()[2].Data))
	c.restart("n1", "n2", "n3")
	_, err := c.Admin().AwaitMembers(c.ctx())
	c.must(err)
	c.fails("empty their directories", "init", "--schema", schemaPath, "--timeout", "5s")

	for _, name := range []string{"n1", "n2", "n3"} {
		c.wipe(name)
	}
	c.restart("n1", "n2", "n3")
	c.succeeds("init", "--schema", schemaPath, "--shards", "4")
	c.save(c.dial(""))
}
