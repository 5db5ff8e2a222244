package node

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/store"
)

// costlyConn takes a slice of a core for each write.
type costlyConn struct{ net.Conn }

func (costlyConn) SetWriteDeadline(time.Time) error { return nil }

func (costlyConn) Write(p []byte) (int, error) {
	time.Sleep(2 * pacerSlice)
	return len(p), nil
}

// Live events fail because the move takes the time in which they would be applied, so this test measures that time.
func TestKnownAMoveGivesWayOnANodeThatIsBehind(t *testing.T) {
	bug := knownbug.Open(t, "imports-and-moves-fail-live-events")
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
	behind := new(Node)
	behind.tasks.push(now().Mono-time.Second, []*store.Task{{Awaited: true}})
	if !behind.tasks.backlog(now().Mono).Behind() {
		t.Fatal("a node with an entry of a second ago is not behind")
	}
	if idle, busy := pagesInASecond(new(Node)), pagesInASecond(behind); busy >= idle {
		bug.Errorf("a node that is a second behind with live writes sent %d pages in a second, and an idle one %d", busy, idle)
	}
}
