package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replicaset"
)

// Nodes whose clocks differ by up to a tenth take replies in any order, restart, and pass leases around in circles.
func TestNoNodeServesOnceAPromotionHasOutlastedTheLease(t *testing.T) {
	const id, nodes, claimedAt = 7, 4, time.Minute
	standbys := []shardmap.Standby{{Lineage: shardmap.Lineage{Generation: 1, ID: id}, Lease: Default}}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			now     time.Duration
			clocks  [nodes]func() replicaset.Time
			holders [nodes]*Holder
			until   [nodes]replicaset.Time
			replies []func()
		)
		restart := func(n int) {
			holders[n] = NewHolder(standbys, clocks[n], func(l replicaset.RegionLease) { until[n] = l.Until })
		}
		for n := range nodes {
			boot, percent := time.Duration(random.IntN(1000))*time.Second, 90+random.IntN(11)
			clocks[n] = func() replicaset.Time { // the wall clock stands, so only the other ends a lease
				return replicaset.Time{Mono: boot + now*time.Duration(percent)/100}
			}
			if restart(n); clocks[n]().Mono < until[n].Mono {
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
			hasServed = hasServed || timeLeft(clocks[0](), until[0]) > 0
			if now >= claimedAt+Outlast(Default) && clocks[n]().Mono < until[n].Mono {
				t.Fatalf("seed %d: node %d serves %v after the claim", seed, n, now-claimedAt)
			}
		}
		if !hasServed {
			t.Fatalf("seed %d: the node that has only peers never had a lease", seed)
		}
	}
}

// testNode has clocks that only its test moves.
type testNode struct {
	*Holder
	clocks   replicaset.Time
	readPath *replicaset.ReadPath
}

func newTestNode(id uint64) *testNode {
	n := &testNode{clocks: replicaset.Time{Mono: time.Hour, WallMs: 1e12}, readPath: replicaset.NewReadPath(1)}
	standbys := []shardmap.Standby{{Lineage: shardmap.Lineage{ID: id}, Lease: Default}}
	n.Holder = NewHolder(standbys, func() replicaset.Time { return n.clocks }, n.readPath.SetRegionLease)
	return n
}

func (n *testNode) Mono() time.Duration  { return n.clocks.Mono }
func (n *testNode) Now() replicaset.Time { return n.clocks }
func (n *testNode) WallMs() int64        { return n.clocks.WallMs }

func (n *testNode) wantLease(t *testing.T, want bool) {
	t.Helper()
	if has := n.readPath.HasRegionLease(n.Mono(), n); has != want || n.Status().Expired == want {
		t.Errorf("the node serves: %v, want %v; its status is %+v", has, want, n.Status())
	}
}

func TestAFreezeOfAMachineAndItsClocksExtendsNoLease(t *testing.T) {
	const id = 7
	frozen, peer := newTestNode(id), newTestNode(id)
	asked := frozen.clocks
	frozen.NoteAnswer(asked, id, true)
	peer.NotePeer(peer.clocks, frozen.Remaining())
	peer.wantLease(t, true)

	peer.clocks = after(peer.clocks, Outlast(Default))
	peer.NotePeer(peer.clocks, frozen.Remaining())
	peer.wantLease(t, false)

	frozen.clocks.WallMs = peer.clocks.WallMs // its time daemon steps it
	frozen.wantLease(t, false)
	frozen.NoteListing(asked, map[uint64]bool{id: false}) // this reply has waited in a socket
	frozen.wantLease(t, false)

	frozen.NoteAnswer(frozen.clocks, id, true)
	frozen.wantLease(t, true)
}

func TestAWallClockThatFallsBehindRevivesNoLeaseFromAFrozenPeer(t *testing.T) {
	const id = 7
	frozen, n := newTestNode(id), newTestNode(id)
	n.NoteAnswer(n.clocks, id, true)
	frozen.clocks = after(frozen.clocks, RenewInterval)
	frozen.NoteAnswer(frozen.clocks, id, true)

	n.clocks.Mono += Outlast(Default) // its wall clock stays with the frozen node's
	n.NotePeer(n.clocks, frozen.Remaining())
	n.wantLease(t, false)

	// After a renewal of its own, it takes its peers' leases by the new setting of its wall clock.
	n.NoteAnswer(n.clocks, id, true)
	n.clocks, frozen.clocks = after(n.clocks, 2*Default), after(frozen.clocks, 2*Default)
	frozen.NoteAnswer(frozen.clocks, id, true)
	n.NotePeer(n.clocks, frozen.Remaining())
	n.wantLease(t, true)
}

func TestAClientsClockEndsTheLeaseOfARegionThatWasFrozenWhole(t *testing.T) {
	const id = 7
	n := newTestNode(id)
	originMs, clientsNow := n.WallMs(), time.Duration(0)
	connect := func() *replicaset.LeaseClock { return new(replicaset.NewLeaseClock(originMs, n.clocks)) }
	isRefused := func(w *replicaset.LeaseClock) bool { return n.readPath.RefutesRegionLease(w, clientsNow, n.Mono()) }
	renew := func() {
		n.clocks, clientsNow = after(n.clocks, RenewInterval), clientsNow+RenewInterval
		n.NoteAnswer(n.clocks, id, true)
	}
	old := connect()
	for i := range 100 {
		if renew(); i == 50 {
			n.readPath.RefutesRegionLease(old, 0, n.Mono()) // a cut has held this request up
		}
		if isRefused(old) || isRefused(connect()) {
			t.Fatalf("request %d is refused before the freeze", i)
		}
	}
	clientsNow += Outlast(Default)
	young := connect()
	if !isRefused(old) || !isRefused(young) {
		t.Fatal("a request is served after the freeze")
	}
	if renew(); isRefused(young) {
		t.Error("a client whose wall clock is ahead is refused after a renewal")
	}
	isRefused(old)
	if renew(); isRefused(old) {
		t.Error("the old connection is refused after two renewals")
	}
}

func TestAWokenRegionRefusesACallerWhoseClockRanOn(t *testing.T) {
	const id = 7
	n := newTestNode(id)
	caller := replicaset.NewLeaseClock(n.WallMs(), n.clocks)
	serves := func(sentAt time.Duration) bool {
		return n.readPath.HasRegionLease(n.Mono(), n) && !n.readPath.RefutesRegionLease(&caller, sentAt, n.Mono())
	}
	n.clocks = after(n.clocks, RenewInterval)
	if n.NoteAnswer(n.clocks, id, true); !serves(RenewInterval) {
		t.Fatal("a request is refused before the freeze")
	}
	// The node's clocks stand still while a promotion outlasts the lease, and then run for a second.
	n.clocks = after(n.clocks, time.Second)
	if serves(RenewInterval + Outlast(Default) + time.Second) {
		t.Error("a caller whose clock ran on is served")
	}
}
