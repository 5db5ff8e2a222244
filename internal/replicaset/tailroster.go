package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/owed"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A shard's log keeps a roster of the holders that its primary may rely on. A holder counts only while it is on the committed roster,
// and leaves it only behind every update that it has confirmed. So a new primary waits for no copy that was down, stopped or new, and
// a shard whose roster is empty can have lost nothing.

const (
	// holderSilence is how long a holder may be silent before it leaves the roster.
	holderSilence = time.Second
	// rosterIdle is how long after its node's last check that saves after a shard empties its roster. The next such check waits for a commit.
	rosterIdle = 10 * time.Minute
	// settledNoteEvery spaces the notes from which a mark's period begins.
	settledNoteEvery = time.Minute
)

// shardRoster is a serving primary's part in that.
type shardRoster struct {
	// applied is the roster in the shard's state.
	applied codec.Roster
	// serial changes with applied, and no other primary of the node has had it.
	serial uint64
	// settledAt is the stamp of the shard's last codec.PendingNote, or zero if it has never had a pending event.
	settledAt int64
	// wasInUse says that the epoch began with a roster.
	wasInUse bool
	// due is the entry that Flush is to log. changeAt is the index of the one that is yet to be applied, or zero.
	due      []byte
	changeAt tail.Number
}

func (h *Host) readRoster(g *group, l *tailLead) {
	r, before := &l.roster, l.roster.applied
	r.applied, r.due, r.changeAt = g.machine.Shard.Roster(), nil, 0
	if r.settledAt = g.machine.Shard.SettledAt(); r.serial == 0 || !slices.Equal(before, r.applied) {
		h.rostersRead++
		r.serial = h.rostersRead
	}
	l.holders.SetRoster(r.applied)
	r.wasInUse = r.wasInUse || r.settledAt != 0 && len(r.applied) > 0
}

func (h *Host) followRoster(g *group, l *tailLead) {
	if _, applied, _, _ := g.copy.Indexes(); l.roster.changeAt != 0 && applied >= l.roster.changeAt {
		h.readRoster(g, l)
		h.rostersDue = true
	}
}

// beatTails runs at each heartbeat.
func (h *Host) beatTails() {
	for _, g := range h.groups {
		if g.id == shardmap.Catalog || g.view == nil {
			continue
		}
		h.logEarlyHints(g)
		if l := g.ledTail(); l != nil {
			if h.shards.Restoring || h.wasRestoring { // a backup brings a roster of its own
				h.readRoster(g, l)
			}
			h.sortPeers(g, l)
			h.notifyPeers(g, l)
		}
	}
	h.rostersDue, h.wasRestoring = true, h.shards.Restoring
}

// noteSaveAfter has the host fill the rosters, if the node has lately had no check that saves after.
func (rp *ReadPath) noteSaveAfter(now time.Duration) {
	if last := time.Duration(rp.savedAfterAt.Load()); last == 0 || now-last > time.Second {
		rp.savedAfterAt.Store(int64(now))
		rp.rostersWanted.Store(true)
	}
}

// planRosters runs before each step's round, which it makes take every admitted update if a roster is to change.
func (h *Host) planRosters() {
	if isWanted := h.readPath.rostersWanted.Load() && h.readPath.rostersWanted.Swap(false); !isWanted && !h.rostersDue {
		return
	}
	h.rostersDue = false
	for _, g := range h.groups {
		l := g.ledTail()
		if l == nil || !l.rescue.isSettled || l.rescue.hasFailed || l.roster.changeAt != 0 || !h.mayLogNotes(g.view) || h.keepsRoster(g) {
			continue
		}
		r, every := &l.roster, settledNoteEvery.Milliseconds()
		lastCheck := time.Duration(h.readPath.savedAfterAt.Load())
		isInUse := lastCheck != 0 && h.now.Mono-lastCheck < rosterIdle || r.wasInUse && h.now.Mono-l.servedAt < rosterIdle
		mayListLost := l.epoch.IsRecovery() && slices.ContainsFunc(r.applied, func(id uint64) bool { return !isSender(id) }) // for which secondaries flag answers
		if !isInUse && r.settledAt == 0 && !mayListLost {
			continue
		}
		var want codec.Roster
		if isInUse {
			want = h.chooseHolders(g, l)
		}
		if leaving := r.applied.Without(want); !slices.Equal(want, r.applied) {
			r.due = codec.AppendCommand(nil, codec.ChangeRoster(want.Without(r.applied), leaving))
			l.holders.SetRoster(r.applied.Without(leaving))
		}
		isNewMinute := r.settledAt/every != max(h.now.WallMs, g.copy.LastStamp())/every // all shards share that fsync
		owesNothing := len(h.debts.Entries(g.id)) == 0
		if r.settledAt == 0 || isNewMinute && owesNothing && h.now.Mono >= max(g.view.MayMissUntil, h.successorsFlags(g).until) {
			r.due = codec.AppendCommand(r.due, codec.PendingNote{Settled: true}.Command())
		}
		if r.due != nil {
			h.closeAdmission(g)
		}
	}
}

func (h *Host) mayLogNotes(v *View) bool {
	return v != nil && v.Rules >= codec.RulesV6 && !h.shards.Restoring && (v.Writes == Accepted || v.Writes == Sealed || v.Writes.OnlyEvents())
}

// chooseHolders returns the roster of the voters that are up. A holder joins only once it has trimmed what earlier rosters left it.
func (h *Host) chooseHolders(g *group, l *tailLead) codec.Roster {
	candidates := make([]tail.Candidate, 0, tail.UsualCandidates)
	voters := g.copy.Membership()
	add := func(holder tail.Holder) {
		if node, _ := h.shards.Node(holder.Node()); slices.Contains(voters.Voters, holder.Node()) {
			candidates = append(candidates, tail.Candidate{Holder: holder, Zone: node.Zone, Machine: node.Machine})
		}
	}
	add(h.offeredHolder())
	for i := range l.peers {
		p, node := &l.peers[i], h.peer(l.peers[i].id)
		switch holder, confirmedAs := node.last.Holder, l.holders.HolderOf(p.vote); {
		case h.now.Mono-max(node.heardAt, node.since) > holderSilence+h.grace():
			p.covered = tail.Place{}
		case holder.IsIn(l.roster.applied) || holder == confirmedAs && p.covered.Epoch == l.epoch:
			add(holder)
		case !p.hasReplied && h.alive(node): // without this new voter, the others might all be in one zone
			return slices.DeleteFunc(slices.Clone(l.roster.applied), isSender)
		case holder != confirmedAs:
			p.covered = tail.Place{}
		}
	}
	return tail.Choose(voters, candidates)
}

// offeredHolder is zero while the node is stopping, so that its machine may then reboot.
func (h *Host) offeredHolder() tail.Holder {
	if h.leaving {
		return 0
	}
	return h.tails.Holder()
}

// proposeAfterRound logs the changes of a roster and of voters. Their step's round has logged every update that was confirmed without them.
func (h *Host) proposeAfterRound(g *group) {
	l, votersDue := g.ledTail(), g.tail.votersDue
	if g.tail.votersDue = false; l == nil {
		return
	}
	r := &l.roster
	if l.rescue.hasFailed {
		if r.due != nil {
			h.readRoster(g, l)
		}
		return
	}
	if r.due != nil {
		at, ok := g.copy.Propose(r.due, nil, false)
		if r.due, r.changeAt = nil, at.Index; !ok {
			h.readRoster(g, l)
		}
	}
	if g.tail.mayChangeVoters = votersDue; votersDue {
		g.copy.ChangeVoters()
		g.tail.mayChangeVoters = false
	}
}

// mayChangeVoters implements replica.Env.MayChangeVoters. A batch is with a majority of the voters that were in force when it was
// confirmed, so the log must have it before others are.
func (h *Host) mayChangeVoters(g *group) bool {
	if g.id == shardmap.Catalog || g.tail.mayChangeVoters {
		return true
	}
	if l := g.ledTail(); l != nil && l.rescue.isSettled && !l.rescue.hasFailed {
		g.tail.votersDue, h.round.forced = true, true
		h.touch(g)
	}
	return false
}

// IsReliedOn reports whether a shard that can still commit has this node's memory on its roster. A stopping node waits for that to end.
func (h *Host) IsReliedOn() bool {
	return slices.ContainsFunc(h.groups, func(g *group) bool {
		if g.id == shardmap.Catalog || g.view == nil || !g.copy.Membership().IsMajority(func(id shardmap.NodeID) bool { return h.health(id).Alive }) {
			return false
		}
		roster := g.machine.Shard.Roster()
		return h.tails.Holder().IsIn(roster) && !tail.RulesOutLoss(g.copy.Membership(), roster, func(tail.Holder) bool { return false })
	})
}

// HoldsUnsavedEvents reports whether the node has a tail or a debt. Before RulesV8 only its votes and reports pass a debt on, and nothing
// tells it of a mark. So a drain doesn't wait for one that the primary has had the time to settle.
func (h *Host) HoldsUnsavedEvents() bool {
	isAwaited := func(e *owed.Entry) bool { return h.knowsDebts() || h.now.Mono-e.Since < HintLasts }
	for id := range shardmap.ShardID(len(h.shards.Shards)) {
		if slices.ContainsFunc(h.debts.Entries(id), isAwaited) {
			return true
		}
	}
	return !h.tails.IsEmpty()
}
