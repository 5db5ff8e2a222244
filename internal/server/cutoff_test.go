package server_test

import (
	"errors"
	"net/http"
	"syscall"
	"testing"

	"github.com/latelydb/lately/internal/cluster/admin"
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
