package host

import (
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

const (
	// clockToleranceMs is how far a wall clock may be from a peer's.
	clockToleranceMs = 1000
	// sampleLife is how long a reading of a peer's clock is used. A reading whose round trip took longer than maxRoundTrip is too
	// imprecise, and is discarded.
	sampleLife   = time.Second
	maxRoundTrip = 500 * time.Millisecond
	// futureStampMs is how far a shard's stamp may be ahead of a sane clock. Beyond
	// that, all clocks were wrong together, and live data may have expired.
	futureStampMs = 5000
	// clockWitnesses is how many nodes are asked for their clocks by one that has no peers.
	clockWitnesses = 3
	// inDoubt is stored as the accepted skew while the clock disagrees with the peers'. No real skew is near it.
	inDoubt = math.MinInt64 / 2
)

// skew is a wall clock less this node's monotonic one. It is constant until the
// wall clock steps, so readings taken at different moments can be compared.
func (t Time) skew() int64 { return t.WallMs - t.Mono.Milliseconds() }

// clockSample bounds a peer's skew.
type clockSample struct {
	low, high int64
	at        replica.Instant
}

// clockGuard keeps a clock that jumps ahead from expiring live data.
type clockGuard struct {
	// doubtedSince is when the clock last stopped agreeing; zero while it agrees.
	doubtedSince replica.Instant
	// skew is as of the last call of noticeStep.
	skew int64
}

func (h *Host) sampleClock(p *peer, wallMs int64, roundTrip time.Duration) {
	if roundTrip > maxRoundTrip {
		return
	}
	h.noticeStep()
	low := Time{h.now.Mono, wallMs}.skew()
	p.clock = clockSample{low, low + roundTrip.Milliseconds(), h.now.Mono}
	h.judgeClock()
}

// noticeStep drops the readings from before a step of this clock. One of them may be of a peer whose clock made the same wrong
// step earlier, and has been set right since.
func (h *Host) noticeStep() {
	if step := h.now.skew() - h.clock.skew; step < -clockToleranceMs || step > clockToleranceMs {
		for _, p := range h.peers {
			p.clock = clockSample{}
		}
	}
	h.clock.skew = h.now.skew()
}

// judgeClock accepts the present skew, unless most reachable peers disagree with it. If no peer is reachable, the last accepted
// skew stays, so a step of the clock still makes clockAgrees false.
func (h *Host) judgeClock() {
	h.noticeStep()
	skew, reachable, against := h.now.skew(), 0, 0
	for _, p := range h.peers {
		if p.clock.at != 0 && h.now.Mono-p.clock.at < sampleLife {
			reachable++
			if skew < p.clock.low-clockToleranceMs || skew > p.clock.high+clockToleranceMs {
				against++
			}
		}
	}
	switch {
	case 2*against > reachable:
		h.readPath.skew.Store(inDoubt)
	case reachable > 0 || len(h.shards.Nodes) == 1:
		h.readPath.skew.Store(skew)
	}
	if h.readPath.clockAgrees(h.now) {
		h.clock.doubtedSince = 0
	} else if h.clock.doubtedSince == 0 {
		h.clock.doubtedSince = h.now.Mono
	}
}

// seekClockWitnesses makes a few nodes into peers while the clock is in doubt, if this node holds no copy and so has none.
// They are the next active nodes in the map, so that many new nodes don't all ask the same ones.
func (h *Host) seekClockWitnesses() {
	if len(h.groups) > 0 || h.readPath.clockAgrees(h.now) {
		return
	}
	nodes := h.shards.Nodes
	self := slices.IndexFunc(nodes, func(n shardmap.Node) bool { return n.ID == h.self })
	asked := 0
	for i := 1; i <= len(nodes) && asked < clockWitnesses; i++ {
		if n := nodes[(self+i)%len(nodes)]; n.ID != h.self && n.State == shardmap.Active {
			h.peer(n.ID).neededAt = h.now.Mono
			asked++
		}
	}
}

func (rp *ReadPath) clockAgrees(now Time) bool {
	step := now.skew() - rp.skew.Load()
	return -clockToleranceMs <= step && step <= clockToleranceMs
}
