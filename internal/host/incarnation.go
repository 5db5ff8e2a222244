package host

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Known is the highest incarnation that a frame's sender knows of some node.
type Known struct {
	Node        shardmap.NodeID
	Incarnation uint64
}

// learnIncarnation notes that a node has started over. Whatever its earlier
// selves still have on the way is refused from here on.
func (h *Host) learnIncarnation(id shardmap.NodeID, incarnation uint64) {
	known := h.incarnations[id]
	if incarnation <= known {
		return
	}
	if id == h.self {
		h.supersede(h.store.IncarnationAbove(incarnation))
		return
	}
	h.incarnations[id] = incarnation
	h.store.SaveIncarnation(id, incarnation)
	for _, g := range h.groups {
		g.copy.Restarted(id)
		h.touch(g)
	}
}

// supersede handles news of a later incarnation of this very node: a clone of
// its disk has run, or its clock was behind when it drew its number. Either way
// something may have voted in its name, so every copy must prove itself again.
func (h *Host) supersede(incarnation uint64) {
	h.counters.Superseded++
	h.incarnations[h.self] = incarnation
	h.store.SaveDoubt(replica.WentBack, incarnation)
	h.disk.held = nil
	for _, p := range h.peers {
		p.outbox, p.supports = nil, nil
	}
	for _, g := range h.groups {
		g.copy.Distrust()
		h.touch(g)
	}
}

// incarnationsBehind lists what the sender of votes and probe replies knows of
// the other voters. With four or five of them, a suspect can finish recovering
// without a word to a candidate that still holds the vote of its earlier self;
// one of the candidate's other voters then tells it.
func (h *Host) incarnationsBehind(messages []replica.Message) (known []Known) {
	for i := range messages {
		if messages[i].Membership == nil {
			continue
		}
		for _, id := range messages[i].Membership.Voters {
			if k := (Known{id, h.incarnations[id]}); !slices.Contains(known, k) {
				known = append(known, k)
			}
		}
	}
	return known
}
