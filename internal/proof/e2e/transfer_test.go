package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
)

// metric reads one of a node's metrics that has no labels.
func (c *cluster) metric(node int, name string) float64 {
	c.t.Helper()
	return c.metricAt(c.Addrs()[node], name)
}

func (c *cluster) metricAt(addr, name string) float64 {
	c.t.Helper()
	return metricAt(c.t, addr, name)
}

func metricAt(t testing.TB, addr, name string) (value float64) {
	t.Helper()
	response, err := http.Get("http://" + addr + "/metrics")
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	_, err = fmt.Sscan(rest, &value)
	must(t, err)
	return value
}

func TestCheckpointsRebuildEveryNodeInTurn(t *testing.T) {
	t.Parallel()
	const shards, cards, each = 2, 100, 1000
	// So many events fill the short log several times over, and their IDs are enough for files of their own.
	c := start(t, dev.Options{Shards: shards, NodeArgs: func(int) []string { return []string{"--log-tail", "1MiB"} }})
	payAll := func() {
		for card := range cards {
			c.record(paymentsOf(fmt.Sprint("c", card), 1, each)...)
		}
	}
	payAll()
	for node, p := range c.Processes() {
		c.stopGracefully(node)
		must(t, os.RemoveAll(p.Data))
		c.restart(node)
		if fetched := c.metric(node, "lately_checkpoints_fetched_total"); fetched < shards {
			t.Fatalf("%s loaded %v checkpoints from its peers, and has %d shards", p.Name, fetched, shards)
		}
		c.wantEqualCopies()
	}
	// No disk has seen the events themselves. What the nodes received must be on their disks, IDs included.
	c.restart(0, 1, 2)
	wantAll := func() {
		for card := range cards {
			c.want(fmt.Sprint("c", card), "spend", each*(each+1)/2, true)
		}
	}
	wantAll()
	payAll()
	wantAll()
}
