package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// An attempt that a primary has counted and refused is a debt (debts.go), of which a vote may have no room for all. So each Forward also
// says which entities' answers a successor must flag, and for how long. Votes carry that on.

// flags are such a request. The zero value asks for none.
type flags struct {
	until replica.Instant
	keys  *tail.Keys
}

// with returns flags that cover both, as of now.
func (f flags) with(other flags, now replica.Instant) flags {
	switch {
	case other.until <= now:
		return f
	case f.until <= now:
		return other
	}
	return flags{max(f.until, other.until), f.keys.Union(other.keys)}
}

// encode returns the FlagFor and the FlagKeys of a message.
func (f flags) encode(now replica.Instant) (time.Duration, *tail.Keys) {
	if f.until <= now {
		return 0, nil
	}
	return f.until - now, f.keys
}

// successorsFlags are those that a primary asks for.
func (h *Host) successorsFlags(g *group) flags {
	p := &h.readPath.pending[g.id]
	return flags{p.flagsUntil(), p.refusedKeys.Load()}.with(h.inheritedFlags(g), h.now.Mono)
}

func (h *Host) inheritedFlags(g *group) flags {
	return g.tail.reports.flags.with(h.sealsFlags(g), h.now.Mono)
}

// addFlags completes a report with the attempts that are in no batch. An old primary that can name them all spares the shard its flag.
func (h *Host) addFlags(g *group, r *tail.Report) {
	p, asked := &h.readPath.pending[g.id], g.tail.flags
	unnamedUntil, isAll := p.flagsUntil(), false
	if r.Hints, isAll = h.reportedDebts(g.id); isAll {
		unnamedUntil = 0
	}
	r.HasLostDebts = slices.ContainsFunc(h.debts.Entries(g.id), isBlind)
	if r.FlagEpoch = g.tail.held.Epoch; r.FlagEpoch >= r.Epoch { // it would only echo the receiver
		r.FlagEpoch, asked = 0, flags{}
	}
	if l := g.tail.lead; l != nil && l.epoch >= r.FlagEpoch && l.epoch < r.Epoch {
		r.FlagEpoch, r.IsOwnFlag, asked = l.epoch, true, flags{unnamedUntil, p.refusedKeys.Load()}.with(h.inheritedFlags(g), h.now.Mono)
	}
	r.FlagFor, r.FlagKeys = asked.encode(h.now.Mono)
}

// mayMiss returns a serving primary's View.MayMissUntil and View.MayMissKeys.
func (h *Host) mayMiss(g *group, l *tailLead) (replica.Instant, *tail.Keys) {
	if !l.rescue.countsAll() || l.rescue.hasFailed {
		return flow.Never, nil
	}
	if inherited := h.inheritedFlags(g); inherited.until > h.now.Mono {
		return inherited.until, inherited.keys
	}
	return 0, nil
}
