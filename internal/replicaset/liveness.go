package replicaset

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

// Heartbeats are too rare to find a dead node within a check's timeout. So a node pings a peer whose frames have stopped, or about which
// a client or another copy asks. If no frame comes back, it gives two verdicts in turn:
//
//   - A silent peer has missed one ping, by more than it has lately paused. That only sends clients to other copies, so a wrong verdict costs little.
//   - A lost peer has been silent for much longer than it has lately paused, or its process is gone. Its shards elect other primaries.
//
// journal/who-is-dead.md and journal/electing-at-once.md have the measurements.
const (
	// A ping may take twice the usual round trip, and pingMargin more.
	pingMargin = 1500 * time.Microsecond
	// A peer that was heard within justHeard needs no ping. That bounds the rate of pings, however many clients ask.
	justHeard = time.Millisecond
	// A primary's node is pinged once it has sent nothing for quietGaps of its usual gaps, and at least minQuiet.
	quietGaps, minQuiet = 4, 3 * time.Millisecond
	// A peer is lost after two usual round trips and lostMargin, which is about what a needless election costs. If pauseFactor times
	// its longest recent pause is more, that counts.
	lostMargin, pauseFactor = 10 * time.Millisecond, 3
	// pauseHalfLife is how fast a pause is forgotten.
	pauseHalfLife = 10 * time.Second
)

// Silence names a peer that has sent nothing since it was pinged.
type Silence struct {
	Node  shardmap.NodeID
	Since replica.Instant
}

// suspicion is a ping that awaits any frame from its peer.
type suspicion struct {
	// pingedAt is zero if there is none. verdictAt is zero once the peer has been found silent.
	pingedAt, verdictAt replica.Instant
	// againAt is when the ping is repeated, since it or its reply may have been dropped.
	againAt replica.Instant
	// lostAt is when a silent peer is lost. excused is how long this node has been held up itself since the ping.
	lostAt  replica.Instant
	excused time.Duration
	isLost  bool
	// Unless somebody asks about it, the peer isn't lost before unaskedUntil. That spares an idle cluster elections that nobody waits for.
	unaskedUntil replica.Instant
	// restarted says that a new process of the peer has been heard since.
	restarted bool
}

// pausePeak is the longest that a peer has lately taken to reply. An outage doesn't count, since it says nothing about the next pause.
type pausePeak struct {
	length time.Duration
	at     replica.Instant
}

// notePause leaves out the pauses of a process that is starting or catching up, at either end, unless they have cost an election.
func (p *peer) notePause(now replica.Instant, length time.Duration) {
	if length < silence && length > p.pauses.longest(now) && (now-p.behindAt > settleTime || p.suspicion.isLost) {
		p.pauses = pausePeak{length, now}
	}
}

func (p *pausePeak) longest(now replica.Instant) time.Duration {
	return time.Duration(float64(p.length) * math.Exp2(-float64(now-p.at)/float64(pauseHalfLife)))
}

// Suspect pings a peer for which somebody waits, unless that has been done or is needless.
func (h *Host) Suspect(id shardmap.NodeID) {
	if p := h.checkOn(id); p != nil {
		p.suspicion.unaskedUntil = 0
	}
}

// checkOn is Suspect for a peer that another node finds silent. It returns that peer, if there is one.
func (h *Host) checkOn(id shardmap.NodeID) *peer {
	i, known := h.findPeer(id)
	if !known {
		return nil
	}
	p := h.peers[i]
	if p.suspicion.pingedAt == 0 && h.now.Mono-p.heardAt >= justHeard {
		h.ping(p)
	}
	return p
}

func (h *Host) ping(p *peer) {
	now := h.now.Mono
	trips, pause := 2*p.roundTrips.median(), p.pauses.longest(now)
	p.pingDue, p.suspicion = true, suspicion{
		pingedAt:     now,
		againAt:      now + pingMargin/2 + trips,
		verdictAt:    now + max(pingMargin+trips, pause+pause/4),
		lostAt:       now + max(lostMargin+trips, pauseFactor*pause),
		unaskedUntil: now + (now - p.busyAt),
	}
}

// noteGap is called for each frame. The replies to pings count too, so pings grow rarer once the traffic has stopped.
func (p *peer) noteGap(now replica.Instant, f *Frame) {
	if len(f.Tails.Forwards) > 0 || len(f.Messages) > 0 {
		p.busyAt = now
	}
	if p.lastGap = now - p.heardAt; p.lastGap > 0 {
		p.usualGap += (min(p.lastGap, beatInterval) - p.usualGap) / 8
	}
}

// pingAt returns when a peer that leads some of this node's groups will have been quiet for too long.
func (h *Host) pingAt(p *peer) replica.Instant {
	if len(p.last.Claims) == 0 {
		return flow.Never
	}
	return p.heardAt + min(max(quietGaps*p.usualGap, minQuiet), 2*beatInterval) + h.grace()
}

// excuseSuspects is for a node that was held up itself. Its peers may have been too, or their replies may wait in its sockets.
func (h *Host) excuseSuspects(now replica.Instant, lateBy time.Duration) {
	for _, p := range h.peers {
		if s := &p.suspicion; s.pingedAt != 0 && !s.isLost {
			s.excused, s.lostAt = s.excused+lateBy, max(s.lostAt+lateBy, now+min(lateBy, lostMargin))
		}
	}
}

// isSilent also holds for a peer that is lost.
func (p *peer) isSilent() bool { return p.suspicion.pingedAt != 0 && p.suspicion.verdictAt == 0 }

func (h *Host) isLost(id shardmap.NodeID) bool {
	if len(h.silent) == 0 {
		return false
	}
	i, known := h.findPeer(id)
	return known && h.peers[i].suspicion.isLost
}

// Suspects reports whether a peer has sent nothing since Suspect pinged it.
func (h *Host) Suspects(id shardmap.NodeID) bool {
	i, known := h.findPeer(id)
	return known && h.peers[i].suspicion.pingedAt != 0
}

// SilentPeers returns the peers that this node finds silent. The slice is valid until the next call to the host.
func (h *Host) SilentPeers() []Silence { return h.silent }

// judgeSuspects pings the peers that have fallen quiet, and gives the verdicts that are due. If this node is late itself, a reply may be
// waiting in its socket, so it looks again first. A node that is short of CPU is therefore slow to invite a peer's checks.
func (h *Host) judgeSuspects() {
	now := h.now.Mono
	for _, p := range h.peers {
		s := &p.suspicion
		if s.againAt != 0 && now >= s.againAt {
			p.pingDue, s.againAt = true, now+max((now-s.pingedAt)/2, minQuiet)
		}
		switch {
		case now < h.verdictDue(p):
		case s.pingedAt == 0:
			h.ping(p)
		case s.verdictAt == 0:
			s.isLost, s.againAt, h.tickAt = true, 0, min(h.tickAt, now)
			h.requestSync() // or the polls would wait with a round's frames
		case now-s.verdictAt > (now-s.pingedAt)/4 && !p.gone && !s.restarted:
			s.verdictAt = now + pingMargin/2
		default:
			s.verdictAt, h.silent = 0, append(h.silent, Silence{p.id, s.pingedAt})
			h.tickAt = min(h.tickAt, now)
		}
	}
}

// verdictDue returns when judgeSuspects next has something to do about a peer.
func (h *Host) verdictDue(p *peer) replica.Instant {
	switch s := &p.suspicion; {
	case s.pingedAt == 0:
		return h.pingAt(p)
	case s.isLost:
		return flow.Never
	case p.gone || s.restarted:
		return h.now.Mono
	case s.verdictAt != 0:
		return s.verdictAt
	default:
		return max(s.lostAt, s.unaskedUntil)
	}
}

// nextVerdict returns when judgeSuspects is next due.
func (h *Host) nextVerdict() replica.Instant {
	due := flow.Never
	for _, p := range h.peers {
		due = min(due, h.verdictDue(p), cmp.Or(p.suspicion.againAt, flow.Never))
	}
	return due
}

// reviewSuspicion takes a frame as proof that its sender answers for its shards again, unless it has restarted. A new process leads
// nothing, so it counts as silent until its successors serve. Otherwise each check would ask it first.
func (h *Host) reviewSuspicion(p *peer, f *Frame) {
	s := &p.suspicion
	if s.pingedAt == 0 {
		return
	}
	s.restarted = s.restarted || p.gone || f.Heartbeat != nil && f.Heartbeat.Nonce != p.last.Nonce
	if !s.restarted {
		p.notePause(h.now.Mono, h.now.Mono-s.pingedAt-s.excused)
	}
	leads := f.Heartbeat != nil && len(f.Heartbeat.Claims) > 0
	lacksPrimary := func(g *group) bool {
		v := g.view
		return v != nil && (v.Primary == 0 || v.Primary == p.id || v.Leads && v.LeaseUntil == 0)
	}
	if !s.restarted || leads || h.now.Mono-s.pingedAt > 2*replica.LeaseTime || !slices.ContainsFunc(h.groups, lacksPrimary) {
		h.endSuspicion(p)
	}
}

func (h *Host) endSuspicion(p *peer) {
	if p.suspicion.pingedAt != 0 {
		p.suspicion = suspicion{}
		h.silent = slices.DeleteFunc(h.silent, func(s Silence) bool { return s.Node == p.id })
	}
}

func (h *Host) findsSilent(id shardmap.NodeID) bool {
	return slices.ContainsFunc(h.silent, func(s Silence) bool { return s.Node == id })
}
