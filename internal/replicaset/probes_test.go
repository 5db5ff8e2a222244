package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
)

// A round trip can't tell which of its ends is slow, but a node knows when it was held up itself, as by its CPU quota.
func TestANodeBlamesNoPeerForItsOwnStalls(t *testing.T) {
	const stall = 50 * time.Millisecond
	for _, isOwn := range []bool{false, true} {
		h := &Host{now: Time{Mono: time.Second}}
		for _, id := range []shardmap.NodeID{2, 3} {
			p := h.peer(id)
			p.isPartner, p.roundTrips.count = true, len(p.roundTrips.last)
		}
		probed := h.peer(2)
		for range 10 {
			sentAt := h.now.Mono
			probed.pingDue = true
			h.probe(probed)
			if h.tickAt, h.flushed.TickAt = flow.Never, sentAt+stall; isOwn {
				h.flushed.TickAt = sentAt
			}
			h.Advance(Time{Mono: sentAt + stall})
			for _, p := range h.peers {
				p.heardAt = h.now.Mono
			}
			h.timeProbe(probed, &Frame{Pong: sentAt})
		}
		if probed.isSlow() == isOwn {
			t.Errorf("after ten late probes, the peer is slow: %v. The stalls were the node's own: %v", probed.isSlow(), isOwn)
		}
	}
}
