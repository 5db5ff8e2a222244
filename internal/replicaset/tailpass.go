package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/tail"
	"slices"
)

// Where a primary and one secondary are a majority, the answer needn't return to the primary. It travels in the tail.Forward, and the
// secondary sends it to the client in the step in which it confirms. The primary judges its own part of the rules when it forwards,
// and the secondary the rest. The primary keeps the answer, and sends it itself once it is confirmed, unless it knows that it was passed.

// Pass has an answer travel with its batch. It reports false if the host has taken that batch already.
func (rp *ReadPath) Pass(id shardmap.ShardID, awaits Confirmation, pass tail.Pass) bool {
	t := &rp.pending[id].tail
	t.mu.Lock()
	defer t.mu.Unlock()
	if awaits.batch != (tail.Place{Epoch: t.epoch, Index: t.number}) {
		return false
	}
	t.passes = pass.AppendTo(t.passes)
	return true
}

// MayPass reports whether it is worth sealing an answer for Pass.
func (t *TailProgress) MayPass(c Confirmation) bool { return t.onePeerSuffices && c.needsMajority }

// WasPassed reports whether a secondary has sent on an answer that Pass has taken, and that is now Confirmed.
func (t *TailProgress) WasPassed(c Confirmation) bool { return c.batch.Index > t.unpassed }

// passing is a primary's state of the passes that it gives one peer.
type passing struct {
	// passes is a run for the next Forward.
	passes []byte
	// withPasses are the batches whose passes it has been sent, and has yet to confirm.
	withPasses []tail.Number
}

// mayPassThrough reports whether the newest batch's answers could leave, if this peer confirmed it now as the holder that it was.
func (h *Host) mayPassThrough(g *group, l *tailLead, p *tailPeer) bool {
	pair := ownVote | p.vote
	// A change of the voters is logged at the end of this step, and may be ahead of the batch's updates.
	if g.ledTail() == nil || !g.mayAsk(p) || g.tail.votersDue || l.failed >= l.last || !l.isMajority(pair) {
		return false
	}
	if h.peer(p.id).watermarkIncarnation != h.incarnations[p.id] { // its Confirm would be refused
		return false
	}
	return l.held >= l.lastUpdate || h.mayHold(g, l) && l.holding.has(p.vote) && l.isMajority(pair&l.holding)
}

// assignPasses gives each of the newest batch's passes to a peer: the promptest, and among those the one in its client's zone.
func (h *Host) assignPasses(g *group, l *tailLead, passes []byte) {
	for pass := range tail.Passes(passes) {
		nearest, _ := h.shards.Node(pass.Nearest)
		var best *tailPeer
		least := flow.Never
		for i := range l.peers {
			p := &l.peers[i]
			cost := h.costOfAsking(p.id, false)
			if (cost < least || cost == least && best != nil && p.zone == nearest.Zone && best.zone != p.zone) && h.mayPassThrough(g, l, p) {
				best, least = p, cost
			}
		}
		if best == nil {
			l.unpassed = l.last
			return
		}
		best.passes = pass.AppendTo(best.passes)
	}
}

// addPasses moves a peer's passes into its Forward.
func (l *tailLead) addPasses(f *Frame, m *tail.Forward, p *tailPeer) {
	if len(p.passes) == 0 {
		return
	}
	if l.held < l.lastUpdate {
		m.PassAs = p.holder
	}
	start := len(f.tailBytes)
	f.tailBytes = append(f.tailBytes, p.passes...)
	m.Passes, p.passes, p.withPasses = f.tailBytes[start:], p.passes[:0], append(p.withPasses, l.last)
}

func (p *passing) notePassed(batch tail.Number) {
	p.withPasses = slices.DeleteFunc(p.withPasses, func(n tail.Number) bool { return n == batch })
}

// giveUpPasses has the primary send the confirmed answers itself whose peers haven't said that they have passed them.
func (l *tailLead) giveUpPasses() {
	for i := range l.peers {
		p := &l.peers[i]
		if n, _ := slices.BinarySearch(p.withPasses, l.confirmed+1); n > 0 {
			l.unpassed, p.withPasses = max(l.unpassed, p.withPasses[n-1]), slices.Delete(p.withPasses, 0, n)
		}
	}
}

// passOn is for a secondary that has just confirmed a Forward of its own epoch. It reports whether it sends the answers on.
func (h *Host) passOn(g *group, from *peer, w *Watermarks, m *tail.Forward) bool {
	// A primary that has been rolled back would learn that from the Confirm. A frame that was merely overtaken looks the same.
	isCurrent := !from.watermark.exceeds(w.Sender) && w.ReceiverIncarnation == h.incarnations[h.self]
	holds := m.PassAs == 0 || m.PassAs == h.tails.Holder() && g.tail.held.Index >= m.Through
	if len(m.Passes) == 0 || !isCurrent || !holds {
		return false
	}
	h.out.Passes = append(h.out.Passes, m.Passes...)
	return true
}
