package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestANodesNewestAddressWinsHoweverOftenAnOlderOneIsPassedOn(t *testing.T) {
	for _, newest := range []string{"third:1", "recorded:1"} {
		synctest.Test(t, func(t *testing.T) {
			n := shardmap.Node{ID: 1, Addr: "recorded:1"}
			var a, b, c addressBook
			ask := func(caller, peer *addressBook) {
				asked := time.Now()
				reply := peer.movedAmong([]shardmap.Node{n})
				time.Sleep(time.Second)
				caller.merge(reply, asked)
			}
			a.note(n, "second:1")
			time.Sleep(time.Millisecond)
			c.note(n, newest)
			ask(&b, &a)
			if got := b.of(n); got != "second:1" {
				t.Errorf("the first move wasn't passed on: got %s", got)
			}
			ask(&a, &b)
			ask(&c, &a)
			ask(&a, &c)
			ask(&b, &a)
			if a.of(n) != newest || b.of(n) != newest || c.of(n) != newest {
				t.Errorf("the books have %s, %s and %s, want %s", a.of(n), b.of(n), c.of(n), newest)
			}
			n.Addr, n.Changed = "in-the-catalog:1", 2
			if got := a.of(n); got != n.Addr || a.movedAmong([]shardmap.Node{n}) != nil {
				t.Errorf("a move outlasts the node's new record: got %s", got)
			}
		})
	}
}
