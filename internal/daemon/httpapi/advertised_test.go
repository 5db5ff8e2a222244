package httpapi_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
)

func importOnePayment(t *testing.T, cluster *dev.Cluster) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	cmd := cluster.Command(ctx, "import", "--addr", cluster.Addrs()[0], "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(`{"id": "e1", "time": %d, "type": "payment", "card_id": "c1"}`, time.Now().Add(-time.Hour).UnixMilli()))
	return cmd
}

func TestCallersBehindAPortMappingNameTheAdvertisedAddress(t *testing.T) {
	t.Parallel()
	advertised, err := dev.FreeAddr()
	if err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, dev.Options{Nodes: 1, Shards: 2, Schema: examples.Tallowmere, Advertise: func(string) string { return advertised }})
	callerAt(t, cluster.Addrs()[0]).ask(attempts(fresh())).values("0")

	gateway := startGateway(t, "--addr", cluster.Addrs()[0])
	replies := []reply{gateway.get("/readyz"), gateway.askBriefly(fresh(), false)}
	time.Sleep(time.Second) // until the first probe's result has expired
	for i, r := range append(replies, gateway.get("/readyz")) {
		if r.is(503); !strings.Contains(string(r.text), advertised) {
			t.Errorf("reply %d doesn't name %s: %s", i, advertised, r.text)
		}
	}
	if out, err := importOnePayment(t, cluster).CombinedOutput(); err == nil || !strings.Contains(string(out), advertised) {
		t.Errorf("the import ended with %v, and printed %s", err, out)
	}
}

func TestAnImportThatWaitsNamesTheNodeThatItCannotReach(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 2, Schema: examples.Tallowmere})
	job := importOnePayment(t, cluster)
	stderr, err := job.StderrPipe()
	if err := errors.Join(err, cluster.Kill(1), cluster.Kill(2), job.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = job.Process.Kill(), job.Wait() }()
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), "note: can't connect to n"); {
		if !lines.Scan() {
			t.Fatal("the import never said what it waits for")
		}
	}
}
