package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A node whose map is sealed answers no read and admits no write. Each of its primaries then logs a seal, as it would a schema: behind
// the rescue of earlier primaries' tails, behind all that it has admitted, and behind its debts. So every event that is acknowledged or pending
// precedes the seal. journal/a-sealed-switch.md has the argument.

// shardSeal tracks a primary's change to the seal that the map has.
type shardSeal struct {
	// logged is the last that the primary of epoch has found in its shard, or has logged.
	epoch  replica.Epoch
	logged codec.Seal
	// isDue says that Flush is to log the map's.
	isDue bool
}

// isSealed reports whether a primary must admit nothing. Once the seal is lifted, a write must still not precede the entry that says so.
func (h *Host) isSealed(g *group, v *View) bool {
	return h.shards.SealedFor != 0 || g.seal.epoch == v.Epoch && g.seal.logged.For != 0
}

// logSeal has the map's seal logged, or a released standby's lifted, at the end of this step.
func (h *Host) logSeal(g *group) {
	if h.shards.Restoring || h.appliedRules(g) < codec.KindSeal.Rules() { // a follower has the archived shard's seal
		return
	}
	s, wanted := &g.seal, h.shards.SealedFor
	if s.epoch != g.view.Epoch {
		s.epoch, s.logged = g.view.Epoch, g.machine.Shard.Seal()
	}
	// A map without the seal may be an old one, or that of a recovered catalog. Only a release lifts it.
	_, isUnreleased := h.shards.Standby(s.logged.For)
	if s.isDue = wanted != s.logged.For && !isUnreleased && h.shards.Version > s.logged.MapVersion && h.maySeal(g); s.isDue {
		h.closeAdmission(g)
	}
}

// maySeal reports whether a primary's log has every pending event, apart from those that wait for the next round.
func (h *Host) maySeal(g *group) bool {
	l := g.ledTail()
	return l != nil && l.rescue.isSettled && !l.rescue.hasFailed && h.mayRescue(g)
}

// proposeDueSeal runs in the step of logSeal, after its round. If it can't log the seal, the next heartbeat tries again.
func (h *Host) proposeDueSeal(g *group) {
	if !g.seal.isDue {
		return
	}
	g.seal.isDue = false
	p := &h.readPath.pending[g.id]
	if !h.maySeal(g) || !p.mu.TryLock() {
		return
	}
	p.refresh(h.now, g.view)
	p.unlock() // no check that began before the seal is left to count an update
	h.takeCounted(g.id, false)
	var entry []byte
	seal := codec.Seal{For: h.shards.SealedFor, MapVersion: h.shards.Version}
	if seal.For != 0 {
		unsealed := *g.view
		unsealed.Writes = h.refusalAsPrimary(g, g.view)
		debts := h.takeDebts(g.id, maxSettledDebts, func(*owed.Entry) bool { return true })
		if entry = owed.Settlement(debts, unsealed.admitsUnsaved); len(debts) < len(h.debts.Entries(g.id)) {
			if g.tail.lead.settling.at == 0 {
				h.logSettlement(g, debts, entry)
			}
			return
		}
		if left := h.inheritedFlags(g).until - h.now.Mono; left > 0 {
			seal.MayMissUntil = h.now.WallMs + min(left, HintLasts).Milliseconds() + 1
		}
	}
	if h.propose(g, replica.Entry{Data: codec.AppendCommand(entry, seal.Command())}, nil, false) == Accepted {
		g.seal.logged = seal
		h.touch(g)
	}
}

// sealsFlags are those that the primary of a replaced shard has asked for.
func (h *Host) sealsFlags(g *group) flags {
	forks := h.shards.Forks
	if len(forks) == 0 || h.now.WallMs > forks[len(forks)-1].At+(HintLasts+flow.MarkingTime).Milliseconds() { // spares the shard's lock
		return flags{}
	}
	return flags{until: h.now.Mono + time.Duration(max(g.machine.Shard.Seal().MayMissUntil-h.now.WallMs, 0))*time.Millisecond}
}
