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
	// digest stands for the membership and its voters' incarnations. It is zero if the copy can't answer.
	digest       uint64
	since        replica.Position
	incarnations []uint64
	// floor is what the copy had fsynced when that last changed. It also covers the reads that took their tickets earlier.
	floor replica.Index
}

// pairDigest returns what a half's reply must share with the other's, or zero if the copy can't answer. The
// incarnations expose a copy that has yet to hear that a clone of its disk has taken its place.
func (h *Host) pairDigest(g *group) uint64 {
	p := &g.pairing
	membership, ok := g.copy.PairMembership()
	if !ok {
		p.digest = 0
		return 0
	}
	current := func(id replica.NodeID, incarnation uint64) bool { return h.incarnations[id] == incarnation }
	if p.digest == 0 || p.since != membership.Since || !slices.EqualFunc(membership.Voters, p.incarnations, current) {
		p.since, p.incarnations, p.floor = membership.Since, p.incarnations[:0], g.copy.Synced()
		for _, id := range membership.Voters {
			p.incarnations = append(p.incarnations, h.incarnations[id])
		}
		hash := fnv.New64a()
		hash.Write(varint.Append(p.since.Append(nil), p.incarnations...))
		p.digest = hash.Sum64() | 1
	}
	if _, applied, _, _ := g.copy.Indexes(); applied < p.floor {
		return 0
	}
	return p.digest
}

// publishSettled lets halves be answered at once while the copy has applied all that it has fsynced. That changes
// with every entry, so it is kept out of the view, and follows it.
func (h *Host) publishSettled(g *group) {
	digest := g.view.MembershipDigest
	if _, applied, _, _ := g.copy.Indexes(); applied < g.copy.Synced() {
		digest = 0
	}
	slot, _ := h.readPath.slot(g.id)
	h.readPath.settled[slot].Store(digest)
}

// settledUnder is loaded before the view, so that the view's state is at least as new.
func (rp *ReadPath) settledUnder(r wire.Read) (digest uint64) {
	if slot, ok := rp.slot(r.Shard); ok && r.Mode == wire.Half {
		return rp.settled[slot].Load()
	}
	return 0
}
