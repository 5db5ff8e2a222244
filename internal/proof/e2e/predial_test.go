package e2e

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// handshakes counts, for each address, the connections that a node has accepted for reads and writes. Those that only
// fetch the map don't count.
type handshakes struct {
	mu     sync.Mutex
	counts map[string]int
}

func (h *handshakes) with(addr string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.counts[addr]
}

func (h *handshakes) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: conn, upgraded: func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.counts[addr]++
	}}, nil
}

type watchedConn struct {
	net.Conn
	upgraded func()
	head     []byte
}

func (c *watchedConn) Read(into []byte) (int, error) {
	const accepted = "HTTP/1.1 101"
	n, err := c.Conn.Read(into)
	if len(c.head) < len(accepted) {
		c.head = append(c.head, into[:n]...)
		if bytes.HasPrefix(c.head, []byte(accepted)) {
			c.upgraded()
		}
	}
	return n, err
}

func TestAClientDialsANodeThatJoinsOrReturnsBeforeItLeads(t *testing.T) {
	t.Parallel()
	// A client refreshes its map after 30 seconds anyway, and must not have to wait for that.
	const soon = 15 * time.Second
	// The only shard stays on the first three nodes, so no request ever needs the fourth.
	c := start(t, dev.Options{Shards: 1})
	seen := &handshakes{counts: map[string]int{}}
	client, err := lately.Dial(t.Context(), lately.Config{Addrs: c.Addrs(), Timeout: waitTimeout, DialContext: seen.dial})
	must(t, err)
	defer client.Close()
	check := func() {
		ask(t, client, lately.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour})
	}
	check()

	added, err := c.Add()
	must(t, err)
	node := c.Processes()[added]
	awaitHandshake := func(what string, before int) {
		t.Helper()
		eventually(t, what, soon, func() bool {
			check()
			return seen.with(node.HTTP) > before
		})
		at, err := client.Locate(t.Context(), "card", "c1")
		must(t, err)
		if at.Primary == node.Name || slices.Contains(at.Secondaries, node.Name) {
			t.Fatalf("%s holds the shard, so a request may have needed it: %+v", node.Name, at)
		}
	}
	awaitHandshake("a connection to the node that joined", 0)

	must(t, c.Kill(added))
	// The client must go on trying after it has been refused.
	for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		check()
	}
	before := seen.with(node.HTTP)
	must(t, c.Restart(added))
	awaitHandshake("a connection to the node that returned", before)
}
