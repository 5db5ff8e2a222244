package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A new primary stops flagging its answers as soon as it has evidence that its log lacks no event which an earlier primary has counted:
//
//  1. Each shard's log keeps a roster of senders. A primary gives an unflagged answer to a check that saves after only if the check's
//     sender is committed there. The node's own HTTP client is exempt, since it waits for its event's commit, and would die with the node.
//  2. A sender leaves the roster only behind all its admitted events in the log, and only while the shard has no flags.
//  3. A new primary calls the roll. A sender answers once it has settled all the events that it held when the call came.
//
// If a listed sender never answers, the flags last for as long as succession.go says. See journal/roll-call.md.

// shardRoster is a serving primary's part in that.
type shardRoster struct {
	epoch replica.Epoch
	// applied is the roster in the shard's state, and listed is that without the senders who are about to leave.
	applied codec.Roster
	listed  *codec.Roster
	// matches is the list of connected senders that applied was last found to equal.
	matches codec.Roster
	// joining and leaving are for Flush to log. changeAt is the index of the change that is yet to be applied, or zero.
	joining, leaving codec.Roster
	changeAt         replica.Index
	// absent are the senders that the epoch began with, and that have not answered the roll call whose number is rollCall.
	absent   codec.Roster
	rollCall uint64
	// settledAt and silent are the shard's PendingNotes. answered are those of silent that the next note is to release, as of the
	// node's answersSeen-th answer to a roll call.
	settledAt        int64
	silent, answered codec.Roster
	answersSeen      uint64
}

// lists reports whether a later primary will wait for the events of a check's sender, or needn't.
func (v *View) lists(c *Check) bool {
	if c.SenderInNode {
		return v.Roster != nil
	}
	if v.Roster == nil || v.AwaitsPendingNote || v.Roster != c.ListedIn && !v.Roster.IsOpen() && !v.Roster.Has(c.Sender) {
		return false
	}
	c.ListedIn = v.Roster
	return true
}

// willList is lists for a primary that admits events before it serves. It begins with the roster that its shard has applied.
func (v *View) willList(c *Check) bool {
	settledAt, _ := v.Machine.Shard.PendingNotes()
	roster := v.Machine.Shard.Roster()
	return c.SenderInNode || (settledAt != 0 || v.Rules < codec.RulesV6) && (roster.IsOpen() || roster.Has(c.Sender))
}

// isComplete reports whether every sender has brought its events to the primary of an epoch.
func (r *shardRoster) isComplete(epoch replica.Epoch) bool {
	return r.epoch == epoch && len(r.absent) == 0
}

func (r *shardRoster) read(g *group) {
	r.applied, r.joining, r.leaving, r.changeAt = g.machine.Shard.Roster(), nil, nil, 0
	r.listed, r.matches = g.host.shareRoster(r.applied), nil
	r.settledAt, r.silent = g.machine.Shard.PendingNotes()
	r.answered, r.answersSeen = nil, 0
	g.host.rostersDue = true
}

// shareRoster gives equal rosters one address. A node's shards mostly list the same senders, so one Check.ListedIn then serves for all.
func (h *Host) shareRoster(roster codec.Roster) *codec.Roster {
	if h.lastRoster == nil || !slices.Equal(*h.lastRoster, roster) {
		h.lastRoster = new(roster)
	}
	return h.lastRoster
}

// listedSenders returns the View's Roster.
func (h *Host) listedSenders(g *group, v *View) *codec.Roster {
	if v.LeaseUntil == 0 || g.id == shardmap.Catalog {
		return nil
	}
	r := &g.roster
	if r.epoch != v.Epoch {
		r.read(g)
		r.epoch, r.absent, r.rollCall = v.Epoch, r.applied, 0
	} else if _, applied, _, _ := g.copy.Indexes(); r.changeAt != 0 && applied >= r.changeAt {
		r.read(g)
	}
	return r.listed
}

// UpdateRosters has each primary log the senders that have come or gone. The shell calls it in every step, before BeginRound.
func (h *Host) UpdateRosters() {
	if !h.rostersDue && !h.readPath.Senders.Joined() {
		return
	}
	h.rostersDue = false
	connected := h.readPath.Senders.current(h.now.Mono)
	for _, g := range h.groups {
		r, v := &g.roster, g.view
		if v == nil || v.Roster == nil || r.changeAt != 0 || !h.mayLogNotes(v) {
			continue
		}
		if h.logPendingNote(g); isSameList(r.matches, connected) {
			continue
		}
		r.joining, r.leaving = connected.Without(r.applied), r.applied.Without(connected)
		if len(r.joining)+len(r.leaving) == 0 {
			r.matches = connected
		}
		// An open roster covers those who are joining, whose checks would otherwise wait.
		if len(r.leaving) > 0 && (r.applied.IsOpen() && len(r.joining) > 0 || h.hasFlags(g)) {
			r.leaving = nil
		}
		if len(r.leaving) > 0 {
			r.listed = new(r.applied.Without(r.leaving))
			h.closeAdmission(g)
		} else if len(r.joining) > 0 {
			h.touch(g)
		}
	}
}

// isSameList compares two rosters without reading them, since none is ever changed in place.
func isSameList(a, b codec.Roster) bool { return len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] }

func (h *Host) mayLogNotes(v *View) bool {
	return v.Rules >= codec.KindChangeRoster.Rules() && !h.shards.Restoring && (v.Writes == Accepted || v.Writes.OnlyEvents())
}

// hasFlags reports whether a serving primary, or its successor, would flag answers for events that the log may lack.
func (h *Host) hasFlags(g *group) bool {
	return h.now.Mono < max(g.view.MayMissUntil, h.readPath.pending[g.id].flagsUntil(h.now, g.view))
}

// proposeRosterChange runs in the step of UpdateRosters, after its round, which may have failed.
func (h *Host) proposeRosterChange(g *group) {
	r := &g.roster
	if len(r.leaving) > 0 && h.hasFlags(g) {
		r.read(g)
	}
	if len(r.joining)+len(r.leaving) == 0 {
		return
	}
	at, ok := g.copy.Propose(codec.AppendCommand(nil, codec.ChangeRoster(r.joining, r.leaving)), nil, false)
	if r.joining, r.leaving, r.changeAt = nil, nil, at.Index; !ok {
		r.read(g)
	}
}

// firstRecall is when a roll call is first repeated, since an idle sender can't notice that it has lost a datagram. The gaps then double.
const firstRecall = time.Second / 2

// callRolls runs at each heartbeat. One roll call serves all of the node's new primaries.
func (h *Host) callRolls() {
	senders, call := &h.readPath.Senders, wire.RollCall{Number: h.rollCalls}
	var recalled codec.Roster
	for _, g := range h.groups {
		r, v := &g.roster, g.view
		switch {
		case v == nil || v.Roster == nil:
			r.rollCall = 0 // an answer to a call that leaves this shard out says nothing about it
			continue
		case h.shards.Restoring || h.wasRestoring: // a backup brings a roster of its own
			r.read(g)
			g.succession.inDoubt = false
			h.touch(g)
		}
		awaitsAbsent := h.now.Mono < v.MayMissUntil && !r.absent.IsOpen()
		if !awaitsAbsent && len(r.silent) == 0 {
			r.rollCall = 0
			continue
		}
		if r.rollCall == 0 {
			r.rollCall, call.Number = h.rollCalls+1, h.rollCalls+1
		}
		if awaitsAbsent {
			r.absent = senders.unanswered(r.absent, r.rollCall)
		}
		if answers := senders.answers.Load(); answers != r.answersSeen {
			r.answered, r.answersSeen = r.silent.Without(senders.unanswered(r.silent, r.rollCall)), answers
		}
		if len(r.absent)+len(r.silent) > 0 {
			call.Shards = append(call.Shards, g.id)
		}
		if h.now.Mono >= h.recallAt {
			recalled = recalled.With(r.absent).With(r.silent)
		}
		h.touch(g)
	}
	switch now := h.now.Mono; {
	case len(call.Shards) == 0:
		senders.rollCall.Store(nil)
	case call.Number > h.rollCalls || senders.rollCall.Load() == nil: // a mark may list senders after their call has ended
		call.Number = h.rollCalls + 1
		senders.call(call)
		h.calledAt, h.recallAt = now, now+firstRecall
	case len(recalled) > 0:
		senders.recall(recalled)
		h.recallAt = now + (now - h.calledAt)
	}
	h.rollCalls, h.rostersDue, h.wasRestoring = call.Number, true, h.shards.Restoring
	senders.pushRollCall()
}
