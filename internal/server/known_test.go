package server_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/proof/verify/faults"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestKnownACutOffNodeIsRemovedThoughItIsTheFirstAddress(t *testing.T) {
	bug := knownbug.Open(t, "a-cut-off-node-misleads")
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
		bug.Error(out)
	}
}

func TestKnownARepairIsTakenAfterManyImports(t *testing.T) {
	bug := knownbug.Open(t, "a-full-catalog-refuses-repairs")
	c := start(t, dev.Options{Nodes: 1})
	at := time.Now().Add(-3 * time.Hour).Truncate(time.Hour)
	export := filepath.Join(t.TempDir(), "export.jsonl")
	c.must(os.WriteFile(export, fmt.Appendf(nil, `{"id": "e1", "time": %d, "type": "payment", "card_id": "c1"}`, at.UnixMilli()), 0o600))
	// Long notes fill the catalog with a thousand jobs.
	for n, operator := 0, c.Admin(); n < 2000; n++ {
		err := operator.Call(c.ctx(), http.MethodPost, "/v1/jobs", admin.Job{Name: fmt.Sprint(n), Note: make([]byte, catalog.MaxNoteBytes)}, nil)
		if codeOf(err) == api.CodeTooLarge {
			break
		}
		c.must(err)
	}
	if out, err := c.run("repair", "--from", at.Format(time.RFC3339), "--to", at.Add(time.Hour).Format(time.RFC3339), export); strings.Contains(out, "catalog is full") {
		bug.Error(out)
	} else if err != nil {
		t.Fatal(out)
	}
}

func TestKnownIdleConnectionsLockNoClientOut(t *testing.T) {
	bug := knownbug.Open(t, "one-caller-holds-a-nodes-connections")
	const files, connections = 300, 100
	limited := filepath.Join(t.TempDir(), "lately")
	if err := os.WriteFile(limited, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", files, devtest.Binary(t)), 0o700); err != nil {
		t.Fatal(err)
	}
	c := start(t, dev.Options{Nodes: 1, Binary: limited})
	dialer := wire.Dialer{Cluster: c.currentMap().Cluster}
	for range connections {
		conn, _, err := dialer.Dial(c.ctx(), c.Addrs()[0], 1, wire.Client)
		if refusal, ok := errors.AsType[*wire.RefusedError](err); ok && refusal.StatusCode == http.StatusTooManyRequests {
			break
		}
		c.must(err)
		defer conn.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := askAll(ctx, c.dial("")); err != nil {
		bug.Error(err)
	}
}
