package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// This file has the tail's part in a seamless handover, which package replica describes. The old primary's last pending events are in no
// log. It passes them to its successor, which logs them and counts them as admitted at once, so no check waits for their commit.

// savesAfter implements replica.Env.SavesAfter.
func (h *Host) savesAfter(g *group) bool {
	last := replica.Instant(h.readPath.savedAfterAt.Load())
	return g.ledTail() != nil && last != 0 && h.now.Mono-last < 2*time.Second
}

// isSeamless implements replica.Env.MayServeOn. The primary and its successor must be able to hold a batch by themselves.
func (h *Host) isSeamless(g *group, successor shardmap.NodeID) bool {
	l := g.ledTail()
	if l == nil || !h.mayHold(g, l) || l.rescue.hasFailed || l.roster.changeAt != 0 || l.roster.due != nil {
		return false
	}
	pair := tail.OwnVote
	if p := l.peer(successor); p != nil {
		pair |= p.vote
	}
	return l.isMajority(pair & l.holders.Listed())
}

// RedirectsWrites reports whether a primary that hands over admits no more writes.
func (v *View) RedirectsWrites() bool { return v.Successor != 0 && !v.AdmitsInHandover }

// mayAsk reports whether a peer can confirm the primary's epoch.
func (g *group) mayAsk(p *tailPeer) bool { return !g.copy.HasReleased() || p.id == g.copy.Successor() }

// DefersProposals reports whether a shard's entries must wait for a later step. They are then proposed in their order, ahead of any others.
func (h *Host) DefersProposals(id shardmap.ShardID) bool {
	g := h.group(id)
	return g != nil && g.copy.DefersProposals()
}

// passTails has each primary whose successor is ready send its clients on, and pass its tail once its last answers are confirmed.
func (h *Host) passTails() {
	h.servingOn = slices.DeleteFunc(h.servingOn, func(g *group) bool {
		if !g.copy.IsPassing() {
			return !g.copy.AdmitsInHandover()
		}
		if !g.view.IsPassing {
			h.touch(g)
			h.publish(g)
		}
		if h.readPath.pending[g.id].tail.isOpen() || h.awaitsPeers(g, g.tail.lead) {
			return false
		}
		successor := h.peer(g.copy.Successor())
		g.copy.Pass()
		h.report(g, successor, g.copy.Ballot().Epoch) // which is final without an fsync, since only this copy has made its epoch's batches
		h.touch(g)
		return true
	})
}

func (t *openTail) isOpen() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isAwaited
}

// inheritedEntry stands for a new primary's rescue among the admitted entries. It is ahead of them in the log.
const inheritedEntry flow.EntryNumber = 0

// inherit has checks count an entry that a new primary has just logged, and that has every pending event which its log lacked.
func (h *Host) inherit(g *group, l *tailLead, entry []byte) {
	l.rescue.hasInherited, g.tail.countsInherited = true, true
	e := admittedEntries.Get().(*admittedEntry)
	in := &h.readPath.pending[g.id].inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	in.entries = slices.Insert(in.entries, 0, entryState{entry: e, number: inheritedEntry, openedAt: h.now.Mono, commands: append(e.listed, entry...)})
}

// finishInherited is called once that entry is applied, or its primary no longer leads.
func (h *Host) finishInherited(g *group, applied bool) {
	if g.tail.countsInherited {
		g.tail.countsInherited = false
		h.readPath.Finished(h.now.Mono, g.id, inheritedEntry, applied)
	}
}
