package daemon_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestIdleConnectionsLockNoClientOut(t *testing.T) {
	const files, connections = 300, 100
	limited := filepath.Join(t.TempDir(), "lately")
	if err := os.WriteFile(limited, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", files, devtest.Binary(t)), 0o700); err != nil {
		t.Fatal(err)
	}
	c := start(t, dev.Options{Nodes: 1, Binary: limited})
	dialer := wire.Dialer{Cluster: c.currentMap().Cluster}
	for range connections {
		conn, err := dialer.Dial(c.ctx(), c.Addrs()[0], 1, wire.Client)
		c.must(err)
		defer conn.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if _, err := askAll(ctx, c.dial("")); err != nil {
		t.Error(err)
	}
}

func TestAnUnfinishedBodyHoldsNoConnection(t *testing.T) {
	c := start(t, dev.Options{Nodes: 1})
	conn, err := net.Dial("tcp", c.Addrs()[0])
	c.must(err)
	defer conn.Close()
	c.must(conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{")
	c.must(err)
	if _, err := io.ReadAll(conn); os.IsTimeout(err) {
		t.Error("the node kept the connection")
	}
}

func TestStalledBodiesOfOneTokenStopNoOthersChecks(t *testing.T) {
	c, _, tokens := startSecure(t, "--memory", "256MiB")
	const announced = 100 << 10
	// Ever shorter bodies fill what the longer ones have left of the budget.
	for _, sent := range slices.Concat(slices.Repeat([]int{announced - 1}, 300), slices.Repeat([]int{announced / 8}, 50), slices.Repeat([]int{1}, 50)) {
		conn, err := tls.Dial("tcp", c.Addrs()[0], c.options.TLS)
		c.must(err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /v1/check HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%*s", tokens["read"], announced, sent, "")
		c.must(err)
	}
	question := map[string]any{"entity": "card", "key": "c1", "object": "attempts", "window": "1h"}
	check := map[string]any{"questions": slices.Repeat([]any{question}, 200)}
	for range 20 {
		if err := c.Admin().At(c.Addrs()[0]).Call(c.ctx(), http.MethodPost, "/v1/check", check, nil); codeOf(err) == api.CodeOverloaded {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
