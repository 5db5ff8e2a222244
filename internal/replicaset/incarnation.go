package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// Known is the highest incarnation that a frame's sender knows of some node.
type Known struct {
	Node        shardmap.NodeID
	Incarnation uint64
}

// learnIncarnation records that a node has a new incarnation, and so may have lost state. From now on, frames from its earlier
// incarnations are refused.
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

// supersede handles news of a later incarnation of this very node: a clone of its disk has run, or its clock was behind when it
// drew its number. In both cases another process may have voted as this node, so every copy becomes a suspect. A node
// that was rolled back has forgotten its own votes, and does the same.
func (h *Host) supersede(incarnation uint64) {
	h.counters.Superseded++
	h.incarnations[h.self] = incarnation
	h.store.SaveDoubt(replica.WentBack, incarnation)
	h.disk.held = nil
	for _, p := range h.peers {
		p.outbox, p.tails, p.supports = nil, nil, nil
	}
	h.tails.Forget(tail.NewHolder(h.self, h.config.Rand.Uint64())) // a machine that goes back takes this memory with it
	for _, g := range h.groups {
		g.copy.Distrust()
		h.stopTailLead(g) // without its batches it can't tell which have failed, and would have the holders drop them all
		g.tail.held, g.tail.reports = tail.Place{}, tailReports{}
		h.touch(g)
	}
}

// incarnationsBehind lists the incarnations that this node knows for the voters named in its votes and probe replies. With four
// or five voters, a suspect can finish its recovery without contacting a candidate that still counts the vote of its earlier
// incarnation. The candidate then learns of the new incarnation from another voter, and discards that vote.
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
