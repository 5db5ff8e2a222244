package rules6

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A primary in doubt marks its shard after doubtFor, or after doubtBesideDepositsFor if some copy is known to hold deposits.
const (
	doubtFor               = flow.SaveAfterTimeout + flow.MarkingTime
	doubtBesideDepositsFor = flow.PendingTimeout + flow.MarkingTime
)

// Handover goes ahead of a primary's Release, and tells its successor how long the shard's answers must stay flagged.
type Handover struct {
	Group      shardmap.ShardID
	Epoch      replica.Epoch
	MayMissFor time.Duration
	// InDoubt says that the successor must rule out a loss of pending events, or mark it.
	InDoubt bool
	// Voters, with InDoubt, may have held those events. Cleared are those that have reported that they have lost nothing, and hold nothing.
	Voters, Cleared []shardmap.NodeID
}

// succession is the state of the last epoch that a copy has served.
type succession struct {
	epoch    replica.Epoch
	servedAt replica.Instant
	// voters and cleared are as in a Handover, and reports has the last DepositReport of each copy.
	voters, cleared []shardmap.NodeID
	reports         []heardReport
	// inDoubt says that earlier primaries may have lost pending events, and sendersDeposit that each of those had a deposit.
	inDoubt, sendersDeposit bool
	// markedAt, unless it is zero, is the entry that marks those.
	markedAt replica.Index
	// inherited is the newest Handover, until its doubt has been taken over. That of inheritedEpoch asked for flags until inheritedUntil.
	inherited      *Handover
	inheritedEpoch replica.Epoch
	inheritedUntil replica.Instant
}

// TakeOver is called when a copy begins to serve. hasPending says that its shard has ever had a pending event.
func (n *Node) TakeOver(id shardmap.ShardID, epoch replica.Epoch, voters []shardmap.NodeID, roster codec.Roster, hasPending bool) {
	s := &n.shards[id].succession
	s.epoch, s.servedAt, s.voters, s.cleared, s.reports, s.markedAt = epoch, n.now(), slices.Clone(voters), nil, nil, 0
	s.inDoubt = hasPending && listsSenders(roster) && !n.IsOver(id) && !n.host.Map().Restoring
	s.sendersDeposit = roster.Without(codec.Roster{codec.Anyone}).AllDeposit()
}

// IsInDoubt reports whether a serving primary has no evidence yet that its shard has lost no pending event, and no mark for that.
func (n *Node) IsInDoubt(id shardmap.ShardID) bool {
	s := &n.shards[id].succession
	if from := s.inherited; from != nil && from.Epoch+1 == s.epoch {
		if s.inherited, s.inDoubt = nil, s.inDoubt && from.InDoubt; from.InDoubt {
			s.voters, s.cleared = from.Voters, slices.Concat(s.cleared, from.Cleared)
		}
	}
	s.inDoubt = s.inDoubt && !s.reportsRuleOutLoss(len(n.host.Map().Group(id).Want))
	return s.inDoubt
}

// FlagsUntil returns until when the primary before an epoch has asked for flags.
func (n *Node) FlagsUntil(id shardmap.ShardID, epoch replica.Epoch) replica.Instant {
	if s := &n.shards[id].succession; s.inheritedEpoch+1 == epoch {
		return s.inheritedUntil
	}
	return 0
}

// reportsRuleOutLoss reports whether the log has every event that an earlier primary gave an unflagged answer for, or its mark.
//
// Two voters held each such event, if its sender deposits: the primary that admitted it, and the secondary with its deposit. So it can be lost
// only if one voter may have lost entries, and another deposits. A voter that is silent or has crashed may have lost both.
// Two voters of a shard that wants more don't count, since the holder may have been the third.
func (s *succession) reportsRuleOutLoss(wanted int) bool {
	lostAny, lostDeposits := 0, 0
	hasHolders := len(s.voters) > 2 || len(s.voters) == 2 && wanted == 2
	for _, id := range s.voters {
		if slices.Contains(s.cleared, id) {
			continue
		}
		i := slices.IndexFunc(s.reports, func(r heardReport) bool { return r.from == id && r.drained && r.intact })
		if i < 0 {
			lostDeposits++
		}
		if i < 0 || s.reports[i].lostEntries {
			lostAny++
		}
	}
	return lostAny == 0 || s.sendersDeposit && hasHolders && (lostAny == 1 || lostDeposits == 0)
}

func (n *Node) markIfDue(id shardmap.ShardID, c *Copy) {
	s, wait := &n.shards[id].succession, doubtFor
	if slices.ContainsFunc(s.reports, func(r heardReport) bool { return !r.drained }) {
		wait = doubtBesideDepositsFor
	}
	switch _, applied, _, _ := c.Indexes(); {
	case !n.IsInDoubt(id):
	case s.markedAt != 0:
		s.inDoubt = applied < s.markedAt
	case c.MayLog && n.now() >= s.servedAt+wait:
		s.markedAt, _ = n.host.Propose(id, n.host.MarkEntry(id))
	}
}

// HandOver returns what a primary tells its successor. hasFailed says that the log may lack updates that it has admitted itself.
func (n *Node) HandOver(id shardmap.ShardID, epoch replica.Epoch, flagFor time.Duration, hasFailed bool) *Handover {
	s, handover := &n.shards[id].succession, &Handover{Group: id, Epoch: epoch, MayMissFor: flagFor}
	if n.IsInDoubt(id) || hasFailed {
		handover.InDoubt, handover.Voters, handover.MayMissFor = true, s.voters, max(flagFor, doubtFor)
	}
	if handover.InDoubt && !hasFailed {
		handover.Cleared = slices.Clone(s.cleared)
	}
	return handover
}

// ReceiveHandover takes a predecessor's Handover.
func (n *Node) ReceiveHandover(from *Handover) {
	if uint(from.Group) >= uint(len(n.shards)) {
		return
	}
	if s := &n.shards[from.Group].succession; from.Epoch > s.inheritedEpoch {
		s.inherited, s.inheritedEpoch, s.inheritedUntil = from, from.Epoch, n.now()+from.MayMissFor
	}
}

// Append encodes the Handover. Three unused zeros come before its doubt.
func (t *Handover) Append(dst []byte) []byte {
	dst = varint.Append(dst, uint64(t.Group), uint64(t.Epoch), uint64(t.MayMissFor), 0, 0, 0)
	if !t.InDoubt {
		return dst
	}
	for _, nodes := range [...][]shardmap.NodeID{t.Voters, t.Cleared} {
		dst = varint.Append(dst, uint64(len(nodes)))
		for _, id := range nodes {
			dst = varint.Append(dst, uint64(id))
		}
	}
	return dst
}

// ReadHandover decodes a Handover, whose frame says whether it is in doubt.
func ReadHandover(r *varint.Reader, inDoubt bool) *Handover {
	t := &Handover{Group: replica.ReadGroup(r), Epoch: replica.Epoch(r.Uvarint()), MayMissFor: time.Duration(r.AtMost(uint64(doubtBesideDepositsFor))), InDoubt: inDoubt}
	if _, _, _ = r.AtMost(0), r.AtMost(0), r.AtMost(0); !inDoubt {
		return t
	}
	for _, nodes := range [...]*[]shardmap.NodeID{&t.Voters, &t.Cleared} {
		for range r.Count() {
			*nodes = append(*nodes, replica.ReadNodeID(r))
		}
	}
	return t
}
