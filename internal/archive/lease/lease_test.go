package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Nodes whose clocks differ by up to a tenth take replies in any order, restart, and pass leases around in circles.
func TestNoNodeServesOnceAPromotionHasOutlastedTheLease(t *testing.T) {
	const id, nodes, claimedAt = 7, 4, time.Minute
	standbys := []shardmap.Standby{{Lineage: shardmap.Lineage{Generation: 1, ID: id}, Lease: Default}}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			now     time.Duration
			clocks  [nodes]func() replica.Instant
			holders [nodes]*Holder
			until   [nodes]replica.Instant
			replies []func()
		)
		restart := func(n int) { holders[n] = NewHolder(standbys, clocks[n], func(end replica.Instant) { until[n] = end }) }
		for n := range nodes {
			boot, percent := time.Duration(random.IntN(1000))*time.Second, 90+random.IntN(11)
			clocks[n] = func() replica.Instant { return boot + now*time.Duration(percent)/100 }
			if restart(n); clocks[n]() < until[n] {
				t.Fatal("a node starts with a lease")
			}
		}
		hasServed := false
		for ; now < 3*claimedAt; now += 50 * time.Millisecond {
			n, isClaimed := random.IntN(nodes), now >= claimedAt
			h, asked, theirs := holders[n], clocks[n](), holders[random.IntN(nodes)].Remaining()
			switch step := random.IntN(100); {
			case step == 0:
				restart(n)
			case step < 10 && n > 0:
				replies = append(replies, func() { h.NoteListing(asked, map[uint64]bool{id: isClaimed}) })
			case step < 20 && n > 0 && !isClaimed:
				replies = append(replies, func() { h.NoteAnswer(asked, id, true) })
			case step < 25:
				h.NoteListing(asked, nil) // a missing mount
			case step < 55:
				replies = append(replies, func() { h.NotePeer(asked, theirs) })
			case len(replies) > 0:
				replies[len(replies)-1-random.IntN(min(len(replies), 30))]()
			}
			hasServed = hasServed || clocks[0]() < until[0]
			if now >= claimedAt+Outlast(Default) && clocks[n]() < until[n] {
				t.Fatalf("seed %d: node %d serves %v after the claim", seed, n, now-claimedAt)
			}
		}
		if !hasServed {
			t.Fatalf("seed %d: the node that has only peers never had a lease", seed)
		}
	}
}
