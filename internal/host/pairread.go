package host

import (
	"hash/fnv"
	"slices"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/varint"
)

// pairing is the membership under which a copy answers its half of a pair read (see replica/pairread.go).
type pairing struct {
	// membership stands for the roster and its voters' incarnations. It is zero if the copy can't answer.
	membership   uint64
	since        replica.Position
	incarnations []uint64
	// floor is what the copy had fsynced when that last changed. It also covers the reads that took their tickets earlier.
	floor replica.Index
}

// pairMembership returns what a half's reply must share with the other's, or zero if the copy can't answer. The
// incarnations expose a copy that has yet to hear that a clone of its disk has taken its place.
func (h *Host) pairMembership(g *group) uint64 {
	p := &g.pairing
	roster, ok := g.copy.PairRoster()
	if !ok {
		p.membership = 0
		return 0
	}
	current := func(id replica.NodeID, incarnation uint64) bool { return h.incarnations[id] == incarnation }
	if p.membership == 0 || p.since != roster.Since || !slices.EqualFunc(roster.Voters, p.incarnations, current) {
		p.since, p.incarnations, p.floor = roster.Since, p.incarnations[:0], g.copy.Synced()
		for _, id := range roster.Voters {
			p.incarnations = append(p.incarnations, h.incarnations[id])
		}
		digest := fnv.New64a()
		digest.Write(varint.Append(p.since.Append(nil), p.incarnations...))
		p.membership = digest.Sum64() | 1
	}
	if _, applied, _, _ := g.copy.Indexes(); applied < p.floor {
		return 0
	}
	return p.membership
}

// publishSettled lets halves be answered at once while the copy has applied all that it has fsynced. That changes
// with every entry, so it is kept out of the view, and follows it.
func (h *Host) publishSettled(g *group) {
	membership := g.view.Membership
	if _, applied, _, _ := g.copy.Indexes(); applied < g.copy.Synced() {
		membership = 0
	}
	slot, _ := h.gate.slot(g.id)
	h.gate.settled[slot].Store(membership)
}

// settledUnder is loaded before the view, so that the view's state is at least as new.
func (g *Gate) settledUnder(r wire.Read) (membership uint64) {
	if slot, ok := g.slot(r.Shard); ok && r.Mode == wire.Half {
		return g.settled[slot].Load()
	}
	return 0
}
