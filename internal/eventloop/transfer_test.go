package eventloop

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// costlyConn takes a slice of a core for each write.
type costlyConn struct{ net.Conn }

func (costlyConn) SetWriteDeadline(time.Time) error { return nil }

func (costlyConn) Write(p []byte) (int, error) {
	time.Sleep(2 * pacerSlice)
	return len(p), nil
}

// Live events fail because the move takes the time in which they would be applied, so this test measures that time.
func TestAMoveGivesWayOnAFullNodeButGoesOn(t *testing.T) {
	pagesInASecond := func(n *Node) (pages int) {
		synctest.Test(t, func(t *testing.T) {
			move := n.newTransfer(costlyConn{}, false)
			for began := time.Now(); time.Since(began) < time.Second; pages++ {
				if _, err := move.Write([]byte("a page")); err != nil {
					t.Fatal(err)
				}
			}
		})
		return pages
	}
	full := new(Node)
	full.bulk.setSlowdown(new(flow.SpareTime).Slowdown(time.Second, time.Second, 1))
	if idle, busy := pagesInASecond(new(Node)), pagesInASecond(full); busy > idle/4 || busy < idle/8 {
		t.Errorf("a node whose loop is never idle sent %d pages in a second, and an idle one %d", busy, idle)
	}
}
