package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

// slowPrimary is a client's network. It delays what one node sends, and counts the hedges that the others decline.
type slowPrimary struct {
	addr     string
	delaying atomic.Bool
	declined atomic.Int64
}

func (s *slowPrimary) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &slowPrimaryConn{Conn: conn, network: s, slow: addr == s.addr}, nil
}

type slowPrimaryConn struct {
	net.Conn
	network *slowPrimary
	slow    bool
}

func (c *slowPrimaryConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if c.slow && c.network.delaying.Load() {
		time.Sleep(15 * time.Millisecond) // which makes the node stand out
	}
	c.network.declined.Add(int64(bytes.Count(into[:n], []byte("too busy for hedged reads"))))
	return n, err
}

// Imports make every node busy. So the secondaries decline hedged reads, and the check of a card that is
// paying must wait for its slow primary.
func TestACheckIsAnsweredRightlyWhenABusyNodeDeclinesItsHedge(t *testing.T) {
	t.Parallel()
	const card, enough = "paying", 5
	c := start(t, dev.Options{})
	var (
		sent, saved atomic.Int64
		stop        atomic.Bool
		load        sync.WaitGroup
	)
	defer load.Wait()
	defer stop.Store(true)
	repeat := func(what string, do func(n int) error) {
		load.Go(func() {
			for n := 0; !stop.Load(); n++ {
				if err := do(n); err != nil {
					t.Errorf("%s: %v", what, err)
					return
				}
			}
		})
	}
	repeat("paying", func(n int) error {
		sent.Add(1)
		_, err := c.client.Record(t.Context(), payment(fmt.Sprint("p", n), card, 1, time.Now()))
		if err == nil {
			saved.Add(1)
		}
		return err
	})
	before := time.Now().Add(-time.Hour)
	repeat("importing", func(n int) error {
		chunk := lately.Import{Job: "history", Chunk: uint64(n), Before: before, Disjoint: true}
		for i := range 100 {
			chunk.Events = append(chunk.Events, payment(fmt.Sprint("h", n, "-", i), fmt.Sprint("c", i), 1, before.Add(-time.Minute)))
		}
		_, err := c.client.Import(t.Context(), chunk)
		return err
	})

	network := &slowPrimary{addr: c.Addrs()[c.primaryOf(card)]}
	// Each client is new, since one whose hedges come to nothing soon stops sending them.
	checkWithNewClient := func() {
		network.delaying.Store(false)
		client, err := lately.Dial(t.Context(), lately.Config{Addrs: c.Addrs(), Timeout: waitTimeout, DialContext: network.dial})
		must(t, err)
		defer client.Close()
		for range 50 { // it takes several late replies to find a node slow
			least := saved.Load()
			got := ask(t, client, lately.Question{Entity: "card", Key: card, Object: "spend", Window: time.Hour})
			if most := sent.Load(); got.Value < least || got.Value > most || !got.Complete {
				t.Fatalf("got %+v, want from %d to %d", got, least, most)
			}
			network.delaying.Store(true) // now that it is connected
		}
	}
	eventually(t, "busy nodes to decline hedges", waitTimeout, func() bool {
		checkWithNewClient()
		return network.declined.Load() >= enough || t.Failed()
	})
}
