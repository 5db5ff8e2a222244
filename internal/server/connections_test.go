package server_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire"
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
		conn, _, err := dialer.Dial(c.ctx(), c.Addrs()[0], 1, wire.Client)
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
