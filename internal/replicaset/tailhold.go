package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// copyTail is a copy's state of its shard's tail. The batches themselves are in the host's tail.Store.
type copyTail struct {
	// The copy has every batch of held's epoch up to there, but for those that other holders have, and those up to covered, which are committed.
	held, covered tail.Place
	// flags are as its primary has last asked.
	flags flags
	// ballotAt is where the node's log ended after the copy's last ballot.
	ballotAt replica.Address
	// The batches up to lent have become hints, and those up to shown have gone to a stand-in.
	lent, shown tail.Place
	reports     tailReports
	lastReport  sentReport

	// lead is of the last epoch that the copy has served, or nil. isListed says that Host.awaitedGroups has the group.
	lead     *tailLead
	isListed bool
	// wroteIn is the last epoch in which it has logged a client's write.
	wroteIn replica.Epoch
	// loggedAgainAt is when it last logged its own tail, after a failed entry.
	loggedAgainAt replica.Instant
	// stoppedBefore is the first index that its log lacked at a stop under RulesV6 that kept every event, or zero.
	stoppedBefore replica.Index
	// roster is the one that it has applied.
	roster codec.Roster
	// countsInherited says that checks count the rescue of its last epoch, which it has yet to apply.
	countsInherited bool
	// votersDue says that the copy has asked to change its voters in this step, and mayChangeVoters that it now may.
	votersDue, mayChangeVoters bool
}

func (h *Host) receiveTails(from *peer, f *Frame) {
	m := &f.Tails
	h.prefetchTails(len(m.Forwards), func(i int) shardmap.ShardID { return m.Forwards[i].Group })
	for i := range m.Forwards {
		h.onForward(from, &f.Watermarks, &m.Forwards[i])
	}
	for i := range m.Confirms {
		h.onConfirm(from, m.Holder, &m.Confirms[i])
	}
	for i := range m.Reports {
		h.onReport(from.id, &m.Reports[i])
	}
}

// onForward confirms a primary's epoch, and holds its batches. A copy that has entered a later epoch holds no more, since it may
// have reported its tail.
func (h *Host) onForward(from *peer, w *Watermarks, m *tail.Forward) {
	g, reply := h.group(m.Group), tail.Confirm{Group: m.Group, Epoch: m.Epoch, Through: m.Through, Refused: true}
	if g != nil && g.id != shardmap.Catalog {
		isOfEpoch := g.copy.Ballot().Epoch == m.Epoch
		if reply.Refused = !g.copy.Confirms(from.id, m.Epoch); !reply.Refused && g.copy.HoldsTailOf(m.Epoch) {
			h.hold(g, m)
			reply.Held, reply.Covered, reply.HasPassed = g.tail.held.Index, g.tail.covered, h.passOn(g, from, w, m)
		}
		if isOfEpoch && m.WantsReport && h.disk.synced >= g.tail.ballotAt && !g.tail.lastReport.mayBeOnItsWay(m.Epoch, h.now.Mono) {
			h.report(g, from, m.Epoch)
		}
	}
	f := h.tailFrameTo(from)
	f.Tails.Confirms = append(f.Tails.Confirms, reply)
}

func (h *Host) hold(g *group, m *tail.Forward) {
	t := &g.tail
	if t.held.Epoch != m.Epoch {
		t.held = tail.Place{Epoch: m.Epoch}
	}
	if m.Through >= t.held.Index {
		t.flags = flags{h.now.Mono + m.FlagFor, m.FlagKeys}
	}
	h.trimTail(g, m.Covered)
	if t.held.Index = max(t.held.Index, m.Covered.Index); m.After > t.held.Index {
		return // the reply shows the gap
	}
	for b := range tail.Batches(m.Batches) {
		if t.held.Before(b.Place) && !h.tails.Add(g.id, b) {
			return
		}
		for d := range owed.In(b.Commands) {
			if e := h.addDebt(g.id, d); e != nil {
				e.SentIn = m.Epoch
			}
		}
		t.held.Index = max(t.held.Index, b.Index)
	}
	t.held.Index = max(t.held.Index, m.Through)
}

// trimTail drops the batches that the log has committed.
func (h *Host) trimTail(g *group, covered tail.Place) {
	if g.tail.covered.Before(covered) {
		if g.tail.covered.Epoch < covered.Epoch {
			h.oweEarlierBatches(g, covered.Epoch)
		}
		g.tail.covered = covered
		h.tails.Trim(g.id, covered)
	}
}

// forgetTailsWithoutCopies drops what an earlier process held of a shard that the disk knows nothing of, since no commit might ever trim
// it. If the disk is an old one, the node is still that shard's holder, and so must take a new name.
func (h *Host) forgetTailsWithoutCopies() {
	for id := range shardmap.ShardID(len(h.shards.Shards)) {
		if h.group(id) == nil && !h.shards.Group(id).Holds(h.self) && h.tails.Last(id) != (tail.Place{}) {
			h.tails.Forget(tail.NewHolder(h.self, h.config.Rand.Uint64()))
		}
	}
}

// reportOf describes a copy's tail after a place.
func (h *Host) reportOf(g *group, epoch replica.Epoch, after tail.Place) tail.Report {
	r := tail.Report{Group: g.id, Epoch: epoch, Holder: h.tails.Holder(), Covered: g.tail.covered, HasWholeStop: g.hasWholeStop()}
	h.tails.After(g.id, after, func(b tail.Batch) { r.Batches = b.AppendTo(r.Batches) })
	return r
}

// report sends a copy's tail, with the attempts that it has counted outside any, to the candidate or the primary of an epoch.
func (h *Host) report(g *group, to *peer, epoch replica.Epoch) {
	r := h.reportOf(g, epoch, tail.Place{})
	h.addFlags(g, &r)
	g.tail.lastReport.note(&r, h.now.Mono)
	f := h.outboxTo(to)
	f.Tails.Reports = append(f.Tails.Reports, r)
}

// carryTail sends a copy's tail in the frame of a vote, so that an election ends all doubt, or of a tail exchange.
func (h *Host) carryTail(m *replica.Message) {
	g := h.group(m.Group)
	if g == nil || g.id == shardmap.Catalog {
		return
	}
	if m.Kind == replica.VoteReply {
		h.report(g, h.peer(m.To), m.Epoch)
	} else if last := h.tails.Last(g.id); g.tail.shown.Before(last) {
		f := h.outboxTo(h.peer(m.To))
		f.Tails.Reports, g.tail.shown = append(f.Tails.Reports, h.reportOf(g, 0, g.tail.shown)), last
	}
}

// lendTail has a copy that answers in its primary's place count the updates that it holds, so that a burst's counts go on rising.
func (h *Host) lendTail(g *group) {
	if last := h.tails.Last(g.id); g.tail.lent.Before(last) && g.ledTail() == nil && (g.copy.Awaited() || g.copy.View().InterimUntil != 0) {
		h.tails.After(g.id, g.tail.lent, func(b tail.Batch) { h.readPath.pending[g.id].tail.lend(b.Commands, false) })
		g.tail.lent = last
	}
}
