package node

import (
	"net"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func linkBetween(self, to shardmap.NodeID) *link {
	return &link{node: &Node{config: Config{Self: self}}, linkKey: linkKey{to: to}}
}

func TestEndsThatDialAtOnceKeepTheSameConnection(t *testing.T) {
	for order := range 4 {
		low, high := linkBetween(1, 2), linkBetween(2, 1)
		lowDialed, highAccepted := net.Pipe()
		highDialed, lowAccepted := net.Pipe()
		offerBoth := func(l *link, dialed, accepted net.Conn, dialedFirst bool) {
			if dialedFirst {
				l.offer(dialed, true)
			}
			l.offer(accepted, false)
			if !dialedFirst {
				l.offer(dialed, true)
			}
		}
		offerBoth(low, lowDialed, lowAccepted, order&1 == 0)
		offerBoth(high, highDialed, highAccepted, order&2 == 0)
		if low.current() != lowDialed || high.current() != highAccepted {
			t.Errorf("order %d: the ends don't both send on the connection that the lower ID dialed", order)
		}
	}
}

// The old connection may be to a machine that lost power, and so never closed it.
func TestAPeerThatDialsAgainReplacesAnOldConnection(t *testing.T) {
	l := linkBetween(1, 2)
	old, fresh := net.Pipe()
	l.offer(old, true)
	l.dialedAt = l.dialedAt.Add(-time.Minute)
	l.offer(fresh, false)
	l.forget(old)
	if l.current() != fresh {
		t.Error("the link doesn't send on the new connection")
	}
}
