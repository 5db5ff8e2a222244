package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// A node that is alive but slow hands its shards over, and gets them back once it has recovered.
// It is slow if most of its peers find it so (probes.go), or if its own work fails where theirs doesn't (work.go). One bad link, or a
// cluster that is slow everywhere, makes no node slow.
//
// A node stays slow for a probation after the last such finding. That doubles with each relapse, which is a new slow period within
// maxProbation of the last one's end. A node that led nothing has delayed no check, as while it replays its log, and waits only for settleTime.
const minProbation, maxProbation = 5 * time.Second, 5 * time.Minute

// slowPeriod is the last time that the node counted as slow.
type slowPeriod struct {
	until replica.Instant
	cause replica.Slowness
	// hasLed says that the node has led a shard in this period. The last such period had this probation, which ended at servedUntil.
	hasLed      bool
	probation   time.Duration
	servedUntil replica.Instant
}

func (h *Host) slow() bool { return h.slowness() != "" }

// isSlow includes this node's own finding, since the heartbeat in which a peer calls itself slow is likely to be late.
func (p *peer) isSlow() bool { return p.last.Slow || p.probes.isSlow }

func (h *Host) slowness() replica.Slowness {
	switch {
	case h.hasOldMap():
		return replica.HasOldMap
	case h.now.Mono < h.slowPeriod.until:
		return h.slowPeriod.cause
	}
	return ""
}

// mostPeersSay reports whether something holds for the last heartbeats of most live partners, and of at least two.
func (h *Host) mostPeersSay(holds func(*Heartbeat) bool) bool {
	alive, saySo := 0, 0
	for _, p := range h.peers {
		if !p.isPartner || !h.alive(p) {
			continue
		}
		alive++
		if holds(&p.last) {
			saySo++
		}
	}
	return saySo >= 2 && 2*saySo > alive
}

// judgeSpeed follows a peer's word that this node is slow. The first such word has the other peers probe it too.
func (h *Host) judgeSpeed(isNewFinding bool) {
	if isNewFinding && !h.slow() {
		h.probeAll()
	}
	if h.mostPeersSay(func(b *Heartbeat) bool { return b.FindsYouSlow }) {
		h.noteLateness(replica.AnswersLate)
	}
}

// extendSlowPeriod also starts one. The peers then hear of it at once, or they would hand the first shards straight back.
func (h *Host) extendSlowPeriod(cause replica.Slowness) {
	if !h.slow() {
		h.beatAt, h.tickAt = h.now.Mono, min(h.tickAt, h.now.Mono)
	}
	s, now := &h.slowPeriod, h.now.Mono
	if now >= s.until {
		s.hasLed = false
	}
	if !s.hasLed && h.leadsAShard() {
		isRelapse := s.probation != 0 && now-s.servedUntil < maxProbation
		if s.hasLed, s.probation = true, min(2*s.probation, maxProbation); !isRelapse {
			s.probation = minProbation
		}
	}
	if s.until, s.cause = now+settleTime, cause; s.hasLed {
		s.until, s.servedUntil = now+s.probation, now+s.probation
	}
}

// NoteOverloaded is called while the node has more work than it can do. Until that has paused for settleTime, it takes no shard from a
// node that is merely late.
func (h *Host) NoteOverloaded() { h.overloadedUntil = h.now.Mono + settleTime }

// countVacancies returns the Vacancies of this node's heartbeats. It may lead twice its share, which is a third of its copies.
func (h *Host) countVacancies() uint64 {
	if h.now.Mono < h.overloadedUntil {
		return 0
	}
	copies, led := 0, 0
	for _, g := range h.groups {
		if g.id != shardmap.Catalog && g.view != nil {
			if copies++; g.view.Leads {
				led++
			}
		}
	}
	return uint64(max((2*copies+2)/3-led, 0))
}

// fillVacancy follows the start of a handover to the peer.
func (p *peer) fillVacancy(now replica.Instant) {
	p.vacancies, p.givenAt = max(p.vacancies, 1)-1, now
}

// noteVacancies takes a heartbeat's. It may lack the last handovers, and so can't raise the count just after one.
func (p *peer) noteVacancies(now replica.Instant, vacancies uint64) {
	if p.givenAt == 0 || now-p.givenAt > settleTime || vacancies < p.vacancies {
		p.vacancies = vacancies
	}
}

// isLaden reports whether a peer is overloaded, or has collected so many shards that this node, which is merely late, would only make it late too.
func (h *Host) isLaden(id shardmap.NodeID) bool {
	i, known := h.findPeer(id)
	return known && h.peers[i].lastAt != 0 && h.peers[i].vacancies == 0 && h.slowness() == replica.AnswersLate
}
