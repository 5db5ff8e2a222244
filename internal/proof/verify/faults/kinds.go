package faults

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// kind is one way to break a cluster.
type kind struct {
	name string
	// inject takes the members in random order, and leaves them all running and connected.
	inject func(in *Injector, nodes []int)
	// majority is set if a shard may lose more than one copy.
	majority bool
	// losesMemories is as in history.Fault.
	losesMemories bool
	moves         bool
}

// failures are the kinds that strike one node or one link.
var failures = []kind{
	{name: "kill", inject: (*Injector).killOne},
	{name: "quick-restart", inject: (*Injector).quickRestart},
	{name: "planned-stop", inject: (*Injector).plannedStop},
	{name: "pause", inject: (*Injector).pause},
	{name: "short-pauses", inject: (*Injector).shortPauses},
	{name: "slow", inject: (*Injector).slow},
	{name: "isolate", inject: cutting(true, true, false)},
	{name: "cut-off", inject: cutting(true, true, true)},
	{name: "one-way-out", inject: cutting(true, false, false)},
	{name: "one-way-in", inject: cutting(false, true, false)},
	{name: "cut-link", inject: (*Injector).cutLink},
	{name: "reset-connections", inject: (*Injector).resetConnections},
	{name: "lost-mark", inject: (*Injector).lostMark},
	{name: "old-disk", inject: (*Injector).oldDiskOnOne},
	{name: "empty-disk", inject: losing((*Injector).emptyDisk)},
	{name: "damaged-disk", inject: losing((*Injector).damageDisk)},
}

var kinds = slices.Concat(failures, []kind{
	{name: "kill-two", inject: (*Injector).killTwo, majority: true},
	{name: "kill-all", inject: (*Injector).killAll, majority: true},
	{name: "kill-all-lost-marks", inject: (*Injector).killAllLosingMarks, majority: true, losesMemories: true},
	{name: "split-all", inject: (*Injector).splitAll, majority: true},
	{name: "churn", inject: (*Injector).churn, majority: true},
	{name: "kill-lagging-peer", inject: (*Injector).killBesideLaggingPeer, majority: true},
	{name: "slow-lagging-peer", inject: (*Injector).slowBesideLaggingPeer, majority: true},
	{name: "lost-disk-lagging-peer", inject: (*Injector).lostDiskBesideLaggingPeer, majority: true, losesMemories: true},
	{name: "drain", inject: (*Injector).drain, moves: true},
	{name: "replace", inject: (*Injector).replace, moves: true},
})

// Names lists the kinds of fault.
func Names() []string {
	names := make([]string, len(kinds))
	for i, k := range kinds {
		names[i] = k.name
	}
	return names
}

func (in *Injector) kill(nodes ...int) {
	// Signal all first, so that they die together.
	for _, node := range nodes {
		in.note("kill %s", in.name(node))
		in.signal(node, syscall.SIGKILL)
	}
	for _, node := range nodes {
		in.do(func() error { return in.cluster.Kill(node) })
	}
}

func (in *Injector) signal(node int, signal syscall.Signal) {
	in.do(func() error { return in.cluster.Signal(node, signal) })
}

func (in *Injector) start(nodes ...int) {
	for _, node := range nodes {
		in.do(func() error { return in.cluster.Restart(node) })
	}
}

func (in *Injector) killOne(nodes []int) {
	in.kill(nodes[0])
	in.keepDisk(nodes[0])
	in.hold()
	in.start(nodes[0])
}

// quickRestart brings a node back inside its lease, and may kill it again as it starts.
func (in *Injector) quickRestart(nodes []int) {
	for range 1 + in.rand.IntN(3) {
		in.kill(nodes[0])
		in.start(nodes[0])
		in.sleep(0, 700*time.Millisecond)
	}
}

func (in *Injector) plannedStop(nodes []int) {
	in.note("stop %s", in.name(nodes[0]))
	in.signal(nodes[0], syscall.SIGTERM)
	in.do(func() error {
		ctx, cancel := context.WithTimeout(in.ctx, recoveryTimeout)
		defer cancel()
		if err := in.cluster.Wait(ctx, nodes[0]); err != nil {
			return fmt.Errorf("%s didn't stop cleanly: %w", in.name(nodes[0]), err)
		}
		return nil
	})
	in.hold()
	in.start(nodes[0])
}

func (in *Injector) pause(nodes []int) {
	in.note("pause %s", in.name(nodes[0]))
	in.signal(nodes[0], syscall.SIGSTOP)
	in.hold()
	in.signal(nodes[0], syscall.SIGCONT)
}

// slow makes clients take the node for silent, and then makes the node hand its shards over.
func (in *Injector) slow(nodes []int) {
	in.note("slow %s down", in.name(nodes[0]))
	in.network.Delay(nodes[0], 30*time.Millisecond)
	in.hold()
	in.network.Delay(nodes[0], 0)
}

// slowBesideLaggingPeer makes one of the two copies that answer a quorum read lack acknowledged writes.
func (in *Injector) slowBesideLaggingPeer(nodes []int) {
	in.cut(nodes[0], nodes[1:2], true, true)
	in.slow(nodes)
	in.heal()
}

// shortPauses wake a primary just as its lease ends and its successor is chosen.
func (in *Injector) shortPauses(nodes []int) {
	in.note("pause %s", in.name(nodes[0]))
	for range 3 {
		in.signal(nodes[0], syscall.SIGSTOP)
		in.sleep(350*time.Millisecond, 800*time.Millisecond)
		in.signal(nodes[0], syscall.SIGCONT)
		in.sleep(0, 500*time.Millisecond)
	}
}

// cutting cuts a node's links. HTTP callers always reach it, as they bypass the proxies.
func cutting(out, inward, clients bool) func(*Injector, []int) {
	return func(in *Injector, nodes []int) {
		others := nodes[1:]
		if clients {
			others = append([]int{client}, others...)
		}
		in.cut(nodes[0], others, out, inward)
		in.hold()
		in.heal()
	}
}

func (in *Injector) cut(node int, others []int, out, inward bool) {
	in.note("cut %s", in.name(node))
	for _, other := range others {
		if out {
			in.network.Cut(node, other)
		}
		if inward {
			in.network.Cut(other, node)
		}
	}
}

func (in *Injector) heal() { in.network.Heal(in.either()) }

func (in *Injector) cutLink(nodes []int) {
	bothWays := in.either()
	in.cut(nodes[0], nodes[1:2], true, bothWays)
	in.note("to %s, both ways: %t", in.name(nodes[1]), bothWays)
	in.hold()
	in.heal()
}

func (in *Injector) resetConnections([]int) {
	for range 5 {
		in.network.Reset()
		in.sleep(0, 300*time.Millisecond)
	}
}

func (in *Injector) lostMark(nodes []int) {
	in.kill(nodes[0])
	in.loseMark(nodes[0])
	in.sleep(0, time.Second)
	in.start(nodes[0])
}

func (in *Injector) oldDiskOnOne(nodes []int) {
	in.haveOldDisk(nodes[0])
	losing((*Injector).restoreOldDisk)(in, nodes)
}

// losing restarts a node on a spoilt disk, half the time as if after a reboot.
func losing(spoil func(*Injector, int)) func(*Injector, []int) {
	return func(in *Injector, nodes []int) {
		in.kill(nodes[0])
		spoil(in, nodes[0])
		if in.either() {
			in.loseMark(nodes[0])
		}
		in.sleep(0, time.Second)
		in.start(nodes[0])
		if in.rand.IntN(4) == 0 { // it must stay suspect through a crash
			in.sleep(0, 700*time.Millisecond)
			in.kill(nodes[0])
			in.start(nodes[0])
		}
	}
}

func (in *Injector) killTwo(nodes []int) {
	in.kill(nodes[0], nodes[1])
	in.sleep(0, 3*time.Second)
	in.start(nodes[0])
	in.sleep(0, 2*time.Second)
	in.start(nodes[1])
}

func (in *Injector) killAll(nodes []int) {
	in.kill(nodes...)
	in.startOneByOne(nodes)
}

// killAllLosingMarks is a power cut, except that unsynced writes survive. One
// disk may not come back.
func (in *Injector) killAllLosingMarks(nodes []int) {
	in.kill(nodes...)
	for _, node := range nodes {
		in.loseMark(node)
	}
	if !in.either() {
		in.startOneByOne(nodes)
		return
	}
	emptied := nodes[in.rand.IntN(len(nodes))]
	in.emptyDisk(emptied)
	in.startOneByOne(nodes)
	in.giveUpDisk(emptied)
}

func (in *Injector) startOneByOne(nodes []int) {
	for _, node := range nodes {
		in.sleep(0, 700*time.Millisecond)
		in.start(node)
	}
}

func (in *Injector) splitAll(nodes []int) {
	for i, node := range nodes[1:] {
		in.cut(node, nodes[:i+1], true, true)
	}
	in.sleep(time.Second, 4*time.Second)
	in.heal()
}

// churn keeps changing which links work, so that elections and failovers are cut short.
func (in *Injector) churn(nodes []int) {
	for range 6 {
		for _, from := range nodes {
			for _, to := range nodes {
				if in.rand.IntN(5) < 2 {
					in.network.Cut(from, to)
				}
			}
		}
		in.sleep(300*time.Millisecond, 1200*time.Millisecond)
		in.heal()
	}
}

// killBesideLaggingPeer kills a node, and brings back a copy that has missed writes
// in time for the election, which it must not win.
func (in *Injector) killBesideLaggingPeer(nodes []int) {
	in.cut(nodes[0], nodes[1:], true, true)
	in.hold()
	in.kill(nodes[1])
	// Until the dead node's leases have run out, quorum reads would level the logs first.
	in.sleep(600*time.Millisecond, time.Second)
	in.network.Heal(true)
	in.hold()
	in.start(nodes[1])
}

// lostDiskBesideLaggingPeer leaves writes on one dead node alone: their second copy
// loses its disk, and the third never got them. Those two are a majority, and
// must not act as one.
func (in *Injector) lostDiskBesideLaggingPeer(nodes []int) {
	lagging, emptied, holder := nodes[0], nodes[1], nodes[2]
	in.haveOldDisk(emptied)
	in.cut(lagging, nodes[1:], true, true)
	in.hold()
	in.kill(emptied, holder)
	if in.either() {
		in.emptyDisk(emptied)
	} else {
		in.restoreOldDisk(emptied)
	}
	if in.either() {
		in.loseMark(emptied)
	}
	in.network.Heal(true)
	in.start(emptied)
	in.sleep(2*time.Second, 4*time.Second)
	in.start(holder)
}
