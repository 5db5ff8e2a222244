package daemon

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// fencedNode is a fence and a listener, in a cluster that has the first rules.
type fencedNode struct {
	*rulesFence
	t    *testing.T
	addr string
}

func newFencedNode(t *testing.T) *fencedNode {
	saved, err := decodeIdentity(sampleMapFile(t))
	if err != nil {
		t.Fatal(err)
	}
	dir := &dataDir{path: t.TempDir(), rules: codec.RulesV1}
	if err := dir.save(*saved); err != nil {
		t.Fatal(err)
	}
	n := &fencedNode{rulesFence: newRulesFence(dir, slog.New(slog.DiscardHandler)), t: t}
	n.addr = listen(t, func(w http.ResponseWriter, r *http.Request) {
		hello, err := wire.ParseHello(r)
		err = errors.Join(err, n.accept(w, hello, echo))
		if err != nil {
			t.Error(err)
		}
	})
	return n
}

func listen(t *testing.T, serve http.HandlerFunc) (addr string) {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func echo(conn net.Conn) {
	_, _ = io.Copy(conn, conn)
	_ = conn.Close()
}

func (n *fencedNode) connect(addr string) (net.Conn, error) {
	conn, err := n.dial(n.t.Context(), new(wire.Dialer), addr, 1, wire.Log)
	if err == nil {
		n.t.Cleanup(func() { _ = conn.Close() })
	}
	return conn, err
}

func (n *fencedNode) mustConnect(addr string) net.Conn {
	n.t.Helper()
	conn, err := n.connect(addr)
	if err != nil || !carries(conn) {
		n.t.Fatal("no stream:", err)
	}
	return conn
}

func carries(conn net.Conn) bool {
	_, writeErr := conn.Write([]byte{1})
	deadlineErr := conn.SetReadDeadline(time.Now().Add(time.Minute))
	_, readErr := conn.Read(make([]byte, 1))
	return errors.Join(writeErr, deadlineErr, readErr) == nil
}

func (n *fencedNode) closedToTheFirstRelease() bool {
	data, err := os.ReadFile(filepath.Join(n.dir.path, mapFile))
	return err == nil && errors.Is(mapFormat(codec.RulesV1).CheckPreamble(data, [16]byte{7}), disk.ErrNewerFormat)
}

func TestARaisedFenceSpreadsBeforeAnyEntryCan(t *testing.T) {
	a, b, c := newFencedNode(t), newFencedNode(t), newFencedNode(t)
	firstRelease := listen(t, func(w http.ResponseWriter, _ *http.Request) {
		if conn, err := wire.AcceptRequiring(w, codec.RulesV1); err == nil {
			echo(conn)
		}
	})
	earlier := []net.Conn{a.mustConnect(firstRelease), b.mustConnect(firstRelease), c.mustConnect(firstRelease), a.mustConnect(b.addr), c.mustConnect(a.addr)}
	if a.closedToTheFirstRelease() {
		t.Fatal("a node can't be rolled back before the switch")
	}

	if err := a.raise(codec.RulesV2); err != nil {
		t.Fatal(err)
	}
	a.mustConnect(b.addr) // b learns by being dialed,
	c.mustConnect(b.addr) // and c by dialing
	for i, n := range []*fencedNode{a, b, c} {
		if _, err := n.connect(firstRelease); err == nil || !n.closedToTheFirstRelease() {
			t.Errorf("node %d is still open to the first release (dialing it gave %v)", i, err)
		}
	}
	for i, conn := range earlier {
		if carries(conn) {
			t.Errorf("stream %d outlived the switch", i)
		}
	}
}
