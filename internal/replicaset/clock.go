package replicaset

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
	// extraReferences is how many nodes besides its peers judge a node's clock. A node may have only two peers, or none.
	extraReferences = 6
	// outageWait is how long a node that starts waits for silent references before it takes their zone or machine to be down.
	outageWait = 2 * time.Second
	// inDoubt is stored as the trusted skew while there is none. No real skew is near it.
	inDoubt = math.MinInt64 / 2
)

// skew is a wall clock less this node's monotonic one. It is constant until the
// wall clock steps, so readings taken at different moments can be compared.
func (t Time) skew() int64 { return t.WallMs - t.Mono.Milliseconds() }

func isWithin(difference, limit int64) bool { return -limit <= difference && difference <= limit }

// clockSample bounds a peer's skew.
type clockSample struct {
	low, high int64
	at        replica.Instant
	// trusted says that the peer trusted its own clock.
	trusted bool
	// slewedApart is as in slewWatch.note.
	slewedApart bool
}

func (c clockSample) agreesWith(skew, toleranceMs int64) bool {
	return c.low-toleranceMs <= skew && skew <= c.high+toleranceMs
}

// clockGuard keeps a clock that jumps ahead from expiring live data.
type clockGuard struct {
	// doubtedSince is when the clock last stopped agreeing; zero while it agrees.
	doubtedSince replica.Instant
	// skew is as of the last call of noticeStep.
	skew int64
	// references are the nodes whose clocks this one's is compared with.
	references []shardmap.Node
	startedAt  replica.Instant
	// wasTrusted says that this process has trusted its clock at some time.
	wasTrusted bool
	// silentAreLost says that an operator is giving up silent nodes, whose clocks then no longer count.
	silentAreLost bool
}

func (h *Host) sampleClock(p *peer, b *Heartbeat, roundTrip time.Duration) {
	if roundTrip > maxRoundTrip {
		return
	}
	h.noticeStep()
	low := Time{h.now.Mono, b.WallMs}.skew()
	p.clock = clockSample{low: low, high: low + roundTrip.Milliseconds(), at: h.now.Mono, trusted: b.Fit}
	p.clock.slewedApart = p.slew.note(h.now, Time{b.SentAt, b.WallMs}, p.clock)
	h.judgeClock()
}

// noticeStep drops the readings from before a step of this clock. One of them may be of a peer whose clock made the same wrong
// step earlier, and has been set right since.
func (h *Host) noticeStep() {
	if !isWithin(h.now.skew()-h.clock.skew, clockToleranceMs) {
		for _, p := range h.peers {
			p.clock = clockSample{}
		}
	}
	h.clock.skew = h.now.skew()
}

// judgeClock decides whether the node trusts its wall clock.
//
// A clock that is new or has stepped needs a majority of the node and all its references, silent ones included. A reference whose
// own clock is trusted passes that majority on, so a node can restart while half of its references are down. A trusted clock
// stays trusted until it steps or is outvoted: one reference that disagrees may be the wrong one.
func (h *Host) judgeClock() {
	h.noticeStep()
	if trusted := h.readPath.skew.Load(); trusted != inDoubt && h.countClockVotes(trusted).refute() {
		h.readPath.skew.Store(inDoubt)
	}
	votes, hasNone := h.countClockVotes(h.now.skew()), h.readPath.skew.Load() == inDoubt
	if votes.confirm() || hasNone && votes.passOn() || h.startsInOutage(votes) {
		h.trustClock()
	}
	if h.readPath.clockAgrees(h.now) {
		h.clock.doubtedSince = 0
	} else if h.clock.doubtedSince == 0 {
		h.clock.doubtedSince = h.now.Mono
	}
}

func (h *Host) trustClock() {
	h.clock.wasTrusted = true
	h.store.NoteTrustedSkew(h.now.skew())
	h.readPath.skew.Store(h.now.skew())
}

// clockVotes is what a node and its references say of one skew.
type clockVotes struct {
	// voters is the node and its references, but for those that the map has written off and that are silent.
	voters int
	// agree includes the node. unread counts the references that are alive, and of whose clocks there is no fresh reading.
	agree, disagree, unread int
	// trustedAgrees and trustedFarAhead are about references that trust their own clocks.
	trustedAgrees, trustedFarAhead bool
	slewedApart                    bool
}

func (h *Host) countClockVotes(skew int64) clockVotes {
	v := clockVotes{voters: 1, agree: 1}
	for _, n := range h.clock.references {
		switch c, alive := h.clockOf(n.ID); {
		case c.at == 0 && alive:
			v.unread++
		case c.at == 0 && n.State != shardmap.Active:
			continue
		case c.at == 0:
		case c.agreesWith(skew, clockToleranceMs):
			v.agree++
			v.trustedAgrees = v.trustedAgrees || c.trusted
		default:
			v.disagree++
			v.slewedApart = v.slewedApart || c.slewedApart
			v.trustedFarAhead = v.trustedFarAhead || c.trusted && c.low > skew+futureStampMs
		}
		v.voters++
	}
	return v
}

// clockOf returns a fresh reading of a node's clock, or a zero one, and whether the node is alive.
func (h *Host) clockOf(id shardmap.NodeID) (c clockSample, alive bool) {
	i, known := h.findPeer(id)
	if !known {
		return c, false
	}
	if p := h.peers[i]; h.now.Mono-p.clock.at < sampleLife {
		c = p.clock
	}
	return c, h.alive(h.peers[i])
}

func (v clockVotes) confirm() bool { return 2*v.agree > v.voters }

// passOn reports whether a reference lends its own trust. It must not move a skew that is trusted already, or two clocks that drift
// together would confirm each other's every small step.
func (v clockVotes) passOn() bool { return v.trustedAgrees && !v.refute() }

// refute reports whether the skew is outvoted. Two trusted clocks can also be far apart because a machine was frozen together
// with its clock, which is no step. The one that is behind is then the wrong one. After a slew, either may be, so a tie refutes both.
func (v clockVotes) refute() bool {
	return 2*v.disagree > v.voters || v.trustedFarAhead && 2*v.agree <= v.voters || v.slewedApart && v.agree <= v.disagree
}

// unanimous reports whether every reference that is alive agrees.
func (v clockVotes) unanimous() bool { return v.disagree+v.unread == 0 }

// startsInOutage reports whether a cluster is starting without one zone or machine, which may hold most of this node's references.
// Nobody has a trusted clock to pass on then, so it is enough that all the others agree, if an earlier process trusted this clock and
// it hasn't stepped since. A reboot loses that knowledge with the disk mark, but then the copies wait for the zone or an operator anyway.
func (h *Host) startsInOutage(v clockVotes) bool {
	if h.clock.wasTrusted || h.now.Mono-h.clock.startedAt < outageWait || v.agree == 1 || !v.unanimous() {
		return false
	}
	if !isWithin(h.now.skew()-h.store.TrustedSkew(), clockToleranceMs) && !h.clock.silentAreLost {
		return false
	}
	self, _ := h.shards.Node(h.self)
	zones, machines := map[string]bool{}, map[string]bool{}
	for _, n := range h.clock.references {
		if c, _ := h.clockOf(n.ID); c.at == 0 && n.State == shardmap.Active {
			zones[n.Zone], machines[n.Machine] = true, true
		}
	}
	isOneOther := func(domains map[string]bool, own string) bool {
		return len(domains) == 1 && !domains[""] && !domains[own]
	}
	return isOneOther(zones, self.Zone) || isOneOther(machines, self.Machine)
}

// chooseClockReferences lists the node's peers and a few more active nodes. Those are the next in the map, so that the nodes of a
// large cluster don't all ask the same ones.
func (h *Host) chooseClockReferences() {
	nodes, peers := h.shards.Nodes, h.shards.Peers(h.self)
	self := slices.IndexFunc(nodes, func(n shardmap.Node) bool { return n.ID == h.self })
	h.clock.references = h.clock.references[:0]
	extra := 0
	for i := 1; i <= len(nodes); i++ {
		switch n := nodes[(self+i)%len(nodes)]; {
		case slices.Contains(peers, n.ID):
			h.clock.references = append(h.clock.references, n)
		case n.ID != h.self && n.State == shardmap.Active && extra < extraReferences:
			h.clock.references = append(h.clock.references, n)
			extra++
		}
	}
}

// seekClockReferences trades heartbeats with every reference, peer or not, while the clock is in doubt or any of them disputes it.
func (h *Host) seekClockReferences() {
	if h.readPath.clockAgrees(h.now) && h.countClockVotes(h.now.skew()).disagree == 0 {
		return
	}
	for _, n := range h.clock.references {
		h.peer(n.ID).neededAt = h.now.Mono
	}
}

// TrustsClock reports whether the node may act on this reading of its clock.
func (rp *ReadPath) TrustsClock(now Time) bool { return rp.clockAgrees(now) }

func (rp *ReadPath) clockAgrees(now Time) bool {
	step := now.skew() - rp.skew.Load()
	return -clockToleranceMs <= step && step <= clockToleranceMs
}
