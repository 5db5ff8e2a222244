package daemon_test

import (
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestACutOffNodeIsRemovedThoughItIsTheFirstAddress(t *testing.T) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	c := start(t, dev.Options{Nodes: 4, Advertise: network.Add})
	c.must(network.Err())
	for other := 1; other < 4; other++ {
		network.Cut(0, other)
		network.Cut(other, 0)
	}
	c.awaitNote("don't answer")
	if out, err := c.run("remove", "n1"); err != nil {
		t.Error(out)
	}
}

func TestACutOffNodeDoesNotRefuseANewTokenForGood(t *testing.T) {
	c, _, _ := startSecure(t)
	signalOthers := func(signal syscall.Signal) { c.must(errors.Join(c.Signal(0, signal), c.Signal(1, signal))) }
	caller := admin.NewClient([]string{c.Processes()[2].HTTP}, "lately_CREATEDELSEWHERE", c.options.TLS)
	defer caller.Close()
	signalOthers(syscall.SIGSTOP)
	code := codeOf(caller.Call(c.ctx(), http.MethodGet, "/v1/schema", nil, nil))
	signalOthers(syscall.SIGCONT)
	if code != api.CodeUnavailable {
		t.Errorf("a founder that reaches no peer answered an unknown token with %q", code)
	}
}

func TestOnlyANodeWithALeaseConfirmsItsSchema(t *testing.T) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	c := start(t, dev.Options{Nodes: 3, Advertise: network.Add})
	c.must(network.Err())
	awaitConfirms := func(node int, want bool) {
		c.await(fmt.Sprint("node ", node, " to confirm its schema: ", want), func(*admin.Status) bool {
			var delta shardmap.Delta
			c.must(c.Admin().At(c.Processes()[node].HTTP).Call(c.ctx(), http.MethodGet, "/v1/map", nil, &delta))
			return delta.SchemaIsNewest == want
		})
	}
	awaitConfirms(2, true)
	for other := range 2 {
		network.Cut(2, other)
		network.Cut(other, 2)
	}
	awaitConfirms(2, false)
	awaitConfirms(0, true)
}
