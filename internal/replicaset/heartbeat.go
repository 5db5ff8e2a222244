package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire"
)

const beatInterval = 100 * time.Millisecond

// Heartbeat goes each way between two nodes, for all the groups that they share. Each one is also the reply to the last that came
// the other way, which halves their number. As a reply it renews the receiver's leases, tells the receiver's secondaries how
// fresh they are, and gives a reading of the sender's clock.
type Heartbeat struct {
	Nonce  uint64
	SentAt replica.Instant
	WallMs int64
	Boot   wire.Boot
	// Holder is zero while the sender is stopping.
	Holder tail.Holder

	// EchoNonce and EchoAt identify the heartbeat that this one replies to. Held is the time since that one arrived.
	EchoNonce    uint64
	EchoAt, Held replica.Instant
	Supports     []Support

	Claims   []replica.Claim
	Backlogs []Backlog
	Sizes    []CopySize

	MapVersion uint64
	// Yours is the highest incarnation that the sender knows of the receiver.
	Yours uint64
	Room  Room
	// Needed asks the receiver to go on sending heartbeats, and Urgent asks for one at once.
	Needed, Urgent bool
	Fit, CaughtUp  bool
	// OwnCaughtUp says that the sender's copies of the shards that prefer it all follow a primary closely, or lead.
	OwnCaughtUp bool
	// Slow is about the sender. FindsYouSlow says that the receiver is much slower than the sender's other peers.
	Slow, FindsYouSlow bool
	// Vacancies is how many more shards the sender would take from a late node.
	Vacancies uint64
	// WantsProbes asks the receiver to time its round trips to the sender, as in probes.go.
	WantsProbes bool
	// Behind says that the sender's live writes wait for what it has yet to apply.
	Behind bool
	// CommitsLate says that one of the sender's commits or fsyncs has lately taken over replica.LateCommit.
	CommitsLate bool
	// CannotDialYou says that the sender's new connections to the receiver fail. PortInDoubt asks the receiver to test the sender
	// with a dial, since some peer has said so to the sender, or its commits were late.
	CannotDialYou, PortInDoubt bool
}

// Support is a lease grant: a trusted copy's promise to vote in no later epoch for replica.LeaseTime, unless the claim was revocable.
type Support struct {
	Group shardmap.ShardID
	Epoch replica.Epoch
}

// beat renews the set of peers, and makes a heartbeat due to each.
func (h *Host) beat() {
	now := h.now.Mono
	h.beatAt, h.caughtUp, h.ownCaughtUp = now+beatInterval, true, true
	for _, p := range h.peers {
		p.isPartner = false
	}
	for _, g := range h.groups {
		voters := g.copy.Voters()
		for _, ids := range [...][]shardmap.NodeID{voters, h.shards.Group(g.id).Want} {
			for _, id := range ids {
				if id != h.self {
					p := h.peer(id)
					p.neededAt, p.isPartner = now, p.isPartner || g.id != shardmap.Catalog
				}
			}
		}
		if slices.Contains(h.shards.Group(g.id).Have, h.self) {
			wait, _ := g.copy.Waiting()
			isBehind := wait == replica.WaitForCatchUp || wait == replica.WaitForPages || g.isStuck() || g.machine.AwaitsFiles()
			h.caughtUp = h.caughtUp && !isBehind
			h.ownCaughtUp = h.ownCaughtUp && (!g.isPreferred() || g.followsClosely())
		}
	}
	h.vacancies = h.countVacancies()
	h.seekClockReferences()
	h.peers = slices.DeleteFunc(h.peers, func(p *peer) bool {
		unused := now-max(p.neededAt, p.askedAt) > peerLinger && p.outbox == nil && p.tails == nil
		if unused {
			h.endSuspicion(p)
		}
		return unused
	})
	var slowest, distance time.Duration
	h.fastestTrip = flow.Never
	for _, p := range h.peers {
		p.beatDue, p.usualTrip, p.isReturning = true, p.roundTrips.median(), p.isReturning && !p.hasSettled(now)
		// A peer that no longer shares a shard gets no probe that could end the finding.
		p.probes.isSlow = p.probes.isSlow && now-p.probes.lateAt < settleTime
		if slowest = max(slowest, p.usualTrip); h.alive(p) && p.usualTrip != 0 {
			h.fastestTrip, distance = min(h.fastestTrip, p.usualTrip), max(distance, p.roundTrips.least())
		}
	}
	h.readPath.slowestTrip.Store(int64(slowest))
	h.readPath.distance.Store(int64(distance))
}

// followsClosely also holds for a primary that serves.
func (g *group) followsClosely() bool {
	wait, _ := g.copy.Waiting()
	return wait == replica.NotWaiting && !g.isStuck() && !g.machine.AwaitsFiles()
}

func (h *Host) heartbeatTo(p *peer) *Heartbeat {
	b := &Heartbeat{
		Nonce: h.nonce, SentAt: h.now.Mono, WallMs: h.now.WallMs,
		EchoNonce: p.last.Nonce, EchoAt: p.last.SentAt, Held: h.now.Mono - p.lastAt, Supports: p.supports,
		MapVersion: h.shards.Version, Yours: h.incarnations[p.id], Room: h.room,
		Needed: p.neededAt != 0 && h.now.Mono-p.neededAt < peerLinger, Urgent: p.urgent, Fit: h.fit(), CaughtUp: h.caughtUp,
		Slow: h.slow(), FindsYouSlow: p.probes.isSlow, WantsProbes: h.probesAll(), Behind: h.now.Mono < h.behindUntil,
		CommitsLate: h.now.Mono < h.work.lateUntil, CannotDialYou: p.port.failures >= failedDials, PortInDoubt: h.work.portInDoubt,
	}
	b.Room.AwaitsMerges, b.Boot, b.OwnCaughtUp = h.room.AwaitsMerges, h.config.Boot, h.ownCaughtUp
	b.Holder, b.Vacancies = h.offeredHolder(), h.vacancies
	b.Backlogs = h.backlogsFor(p.id)
	for _, g := range h.groups {
		if claim, ok := g.copy.Claim(p.id); ok {
			claim.RefusingWrites = h.readPath.refusedLately(g.id, h.now.Mono) || h.readPath.refusedKeys.anyIn(g.id, h.now.Mono)
			b.Claims = append(b.Claims, claim)
		}
	}
	b.Sizes = h.sizesFor(p, b.Claims)
	return b
}

func (h *Host) onHeartbeat(p *peer, b *Heartbeat) {
	h.learnIncarnation(h.self, b.Yours)
	h.notePeersBoot(b.Boot)
	p.beatDue = p.beatDue || b.Urgent // even if a later heartbeat has overtaken it
	if b.Nonce == p.last.Nonce && b.SentAt < p.last.SentAt {
		return
	}
	if b.Nonce != p.last.Nonce {
		p.beatDue, p.urgent, p.reconnectedBy = true, true, h.now.Mono+settleTime
		p.isReturning = p.last.Nonce != 0
	}
	if b.Nonce != p.last.Nonce || !b.CaughtUp {
		p.behindAt = h.now.Mono
	}
	h.rostersDue = h.rostersDue || b.Holder != p.last.Holder
	if b.Room != p.last.Room || b.Holder != p.last.Holder {
		for _, g := range h.groups {
			h.touch(g)
		}
	}
	isNewFinding := b.FindsYouSlow && !p.last.FindsYouSlow
	p.last, p.lastAt, p.supports = *b, h.now.Mono, make([]Support, 0, len(b.Claims))
	if b.Needed {
		p.askedAt = h.now.Mono
	}
	if b.MapVersion > h.shards.Version {
		h.out.NewerMap = p.id
	}

	p.noteVacancies(h.now.Mono, b.Vacancies)
	if b.FindsYouSlow {
		h.judgeSpeed(isNewFinding)
	}
	if b.Behind {
		h.peerBehindUntil = h.now.Mono + beatInterval
	}

	var askedAt replica.Instant
	if b.EchoNonce == h.nonce {
		askedAt = b.EchoAt
		roundTrip := max(0, h.now.Mono-b.EchoAt-b.Held)
		h.timeRoundTrip(p, b.EchoAt, roundTrip)
		p.notePause(h.now.Mono, min(roundTrip, p.lastGap)-h.pause.lateBy) // a heartbeat that other frames have overtaken was merely dropped
		h.sampleClock(p, b, roundTrip)
		for _, s := range b.Supports {
			if g := h.group(s.Group); g != nil {
				g.copy.OnSupport(p.id, s.Epoch, askedAt)
				h.moveOn(g)
			}
		}
	}
	for _, claim := range b.Claims {
		if g := h.group(claim.Group); g != nil {
			g = h.inBranch(g, claim.Epoch)
			if claim.RefusingWrites {
				h.readPath.showRefusalUntil(g.id, h.now.Mono+claimedRefusalShows)
			}
			if g.copy.OnClaim(p.id, claim, askedAt) {
				p.supports = append(p.supports, Support{g.id, claim.Epoch})
			}
			h.moveOn(g)
		}
	}
	for _, g := range h.groups {
		if epoch, ok := g.copy.RenewHandoverPromise(p.id); ok {
			p.supports = append(p.supports, Support{g.id, epoch})
		}
	}
}

// seekLease sends heartbeats to a new primary's voters at once, so that its lease needn't wait for the next beat.
func (h *Host) seekLease(g *group) {
	for _, id := range g.copy.Voters() {
		if id != h.self {
			p := h.peer(id)
			p.beatDue, p.urgent = true, true
		}
	}
}
