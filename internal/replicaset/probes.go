package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

// A node times one ping at a time to each peer that shares a shard with it. That ping is called a probe. Probes ride in the frames that checks wait for, so they meet the
// same stalls, queues and losses. Without such frames, they are sent only after a sign of lateness.
//
// A round trip can't tell which of its two ends is slow. So a node only finds that one peer's probes are late far more often than its
// other peers', and tells that peer (slow.go). journal/slow-nodes.md has the measurements behind the numbers.
const (
	probeGap = 3 * time.Millisecond
	// A probe is late if it takes lateMargin more than twice the usual round trip to the other peers.
	lateMargin = 2 * time.Millisecond
	// maxDelay is the most that one probe counts for, and what a lost one does. So no single stall makes a node slow.
	maxDelay = 10 * time.Millisecond
	// Nor does a late probe count for more than this part of the time since the last, or one garbage collection would do.
	lateShareOneIn = 4
	// Delays are averaged over about so many probes.
	recentProbes, usualProbes = 64, 4096
	// A peer is slow if its recent delay passes slowFactor times the other peers' by slowDelay, which takes three stalls or more.
	slowFactor, slowDelay = 4, 2 * maxDelay / recentProbes
	// probingLasts is how long probes go on after a sign of lateness. Those to all peers then stop for at least probeAllRests.
	probingLasts, probeAllRests = 200 * time.Millisecond, time.Second
	// Probes in frames of their own have a budget of one in each ownFrameEvery, and a burst of ownFrameBurst. Beyond that, only a peer that
	// stands out is probed as often. That matters where all are late.
	ownFrameEvery, ownFrameBurst = 20 * time.Millisecond, 48
)

// probeRecord is what the probes to one peer have shown.
type probeRecord struct {
	// probedAt is when the last probe left, and isAwaited says that it has had no reply.
	probedAt  replica.Instant
	isAwaited bool
	// roundTrip is the average of the last few replies. Unlike those of heartbeats, it rests on one clock.
	roundTrip time.Duration
	// recent and usual are the average delays of probes, of which there have been count. A prompt one has no delay.
	recent, usual time.Duration
	count         int
	// lateAt is when one was last late. The peer is probed until watchedUntil.
	lateAt, watchedUntil replica.Instant
	// isSlow is the finding that the peer has been told.
	isSlow bool
}

func (r *probeRecord) add(delay time.Duration) {
	r.count++
	r.recent += (delay - r.recent) / recentProbes
	r.usual += (delay - r.usual) / time.Duration(min(r.count+usualProbes/8, usualProbes))
}

// probing is the node's own part.
type probing struct {
	// Every peer is probed until then.
	allUntil replica.Instant
	// The budget is whole again at repaidAt.
	repaidAt replica.Instant
}

// ofOtherPeers returns the median of some measure of the live partners other than p.
func (h *Host) ofOtherPeers(p *peer, measure func(*peer) time.Duration) (_ time.Duration, exists bool) {
	values := make([]time.Duration, 0, 32)
	for _, other := range h.peers {
		if other != p && other.isPartner && h.alive(other) && other.roundTrips.isKnown() {
			values = append(values, measure(other))
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	slices.Sort(values)
	return values[len(values)/2], true
}

// delayOf returns what a round trip to a peer counts for.
func (h *Host) delayOf(p *peer, roundTrip time.Duration) time.Duration {
	if roundTrip <= lateMargin {
		return 0
	}
	usual, hasOthers := h.ofOtherPeers(p, func(other *peer) time.Duration { return max(other.usualTrip, other.probes.roundTrip) })
	if !hasOthers || roundTrip <= 2*usual+lateMargin {
		return 0
	}
	return min(roundTrip-2*usual, maxDelay)
}

// timeProbe takes any frame from a peer. One that comes long after the probe's reply was due shows that one of the two was lost.
func (h *Host) timeProbe(p *peer, f *Frame) {
	r := &p.probes
	if !r.isAwaited {
		return
	}
	if delay := h.delayOf(p, h.now.Mono-r.probedAt); f.Pong >= r.probedAt || delay == maxDelay {
		r.isAwaited = false
		if f.Pong == r.probedAt {
			r.roundTrip += min(h.now.Mono-r.probedAt-r.roundTrip, maxDelay) / 16
		}
		if r.add(min(delay, (h.now.Mono-r.lateAt)/lateShareOneIn)); delay > 0 {
			r.lateAt, r.watchedUntil = h.now.Mono, 0 // the first of many late peers stands out only until the others' replies come
			h.watch(p, 0)
		}
		if delay > 0 && !r.isSlow && h.standsOut(p, maxDelay/recentProbes) {
			h.probeAll()
		}
		h.judgeLateness(p)
	}
}

// standsOut reports whether a peer's recent delay is beyond what is usual for the others, by some margin.
func (h *Host) standsOut(p *peer, margin time.Duration) bool {
	usual, hasOthers := h.ofOtherPeers(p, func(other *peer) time.Duration { return other.probes.usual })
	return hasOthers && p.probes.recent > slowFactor*usual+margin
}

// watch has a peer probed after a late round trip, unless the other peers are as late. A heartbeat's delay is only a sign, and isn't
// recorded, since a clock that is being slewed mismeasures how long it was held.
func (h *Host) watch(p *peer, heartbeatDelay time.Duration) {
	if others, hasOthers := h.ofOtherPeers(p, h.delayToCompare); hasOthers && p.probes.recent+heartbeatDelay/recentProbes > slowFactor*others {
		p.probes.watchedUntil = h.now.Mono + probingLasts
	}
}

// probeAll gives a peer that is late again a fair comparison. It also asks all peers to probe this node, which may be the slow one.
func (h *Host) probeAll() {
	if h.probing.allUntil != 0 && h.now.Mono < h.probing.allUntil+probeAllRests {
		return
	}
	h.probing.allUntil = h.now.Mono + probingLasts
	for _, p := range h.peers {
		p.beatDue = p.beatDue || p.isPartner
	}
}

func (h *Host) probesAll() bool { return h.now.Mono < h.probing.allUntil }

// noteOwnStall is called before the host takes a new time. A stall of this node delays all that it exchanges with its peers, so it counts
// against each of them alike. On crowded cores, a peer must then be all the later to stand out.
func (h *Host) noteOwnStall(stall time.Duration) {
	if stall <= 2*lateMargin {
		return
	}
	h.inherited.stalledAt = h.now.Mono + stall
	for _, p := range h.peers {
		p.probes.isAwaited = false
		p.probes.add(min(stall, maxDelay))
	}
	if slices.ContainsFunc(h.peers, func(p *peer) bool { return h.standsOut(p, 0) }) {
		h.probeAll()
	}
}

func (h *Host) judgeLateness(p *peer) {
	r := &p.probes
	isSlow := r.recent > slowDelay && h.now.Mono-r.lateAt < probingLasts
	if isSlow {
		others, _ := h.ofOtherPeers(p, h.delayToCompare)
		isSlow = r.recent > slowDelay+slowFactor*others
	}
	r.isSlow, p.beatDue = isSlow, p.beatDue || isSlow && !r.isSlow && !p.last.Slow
}

// delayToCompare includes a probe that is overdue. As all nodes become slow together, some peer's late replies must come first.
func (h *Host) delayToCompare(p *peer) time.Duration {
	r := p.probes
	if r.isAwaited {
		r.add(h.delayOf(p, h.now.Mono-r.probedAt))
	}
	return max(r.recent, r.usual)
}

// nextProbe returns when a peer is to get a probe in a frame of its own.
func (h *Host) nextProbe(p *peer) replica.Instant {
	r := &p.probes
	isWatched := p.isSlow() || h.now.Mono < r.watchedUntil
	switch isWanted := isWatched || h.probesAll() || p.last.WantsProbes; {
	case !isWanted || r.isAwaited || !p.isPartner || !h.alive(p):
		return flow.Never
	case p.last.Slow:
		return r.probedAt + 2*probeGap
	case !isWatched && h.probing.repaidAt-h.now.Mono > ownFrameBurst*ownFrameEvery:
		return r.probedAt + time.Duration(len(h.peers))*ownFrameEvery
	}
	return r.probedAt + probeGap
}

// probe sends a probe with this step, if one is due or would cost no frame.
func (h *Host) probe(p *peer) {
	r, now := &p.probes, h.now.Mono
	switch hasFrame := p.tails != nil && !p.delaysConfirms(now) || p.pingDue; {
	case hasFrame && !r.isAwaited && now >= r.probedAt+probeGap:
	case now < h.nextProbe(p):
		return
	case !p.isSlow():
		h.probing.repaidAt = min(max(h.probing.repaidAt, now)+ownFrameEvery, now+(ownFrameBurst+1)*ownFrameEvery)
	}
	r.probedAt, r.isAwaited, p.pingDue = now, true, true
}

// planStep returns when the shell is to step the host, given all else that is due.
func (h *Host) planStep(due replica.Instant) replica.Instant {
	for _, p := range h.peers {
		due = min(due, h.nextProbe(p), p.confirmsDue())
	}
	return due
}
