package tail

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Holder names the memory in which one node keeps its tails during one boot. A shard's roster lists the holders that its primary
// may rely on, so a node that comes back under another name is known to have lost what it held.
//
//	| node 24 bits | random 24 bits | holderMark |
type Holder uint64

// holderMark tells a holder from the senders that rosters listed before RulesV7.
const holderMark = 0x7a11

// NewHolder returns a name for a node's empty memory.
func NewHolder(node shardmap.NodeID, random uint64) Holder {
	return Holder(uint64(node)<<40 | random>>40<<16 | holderMark)
}

// Node returns the holder's node, or 0 if h is no holder.
func (h Holder) Node() shardmap.NodeID {
	if uint16(h) != holderMark {
		return 0
	}
	return shardmap.NodeID(h >> 40)
}

// IsIn reports whether a roster lists the holder.
func (h Holder) IsIn(roster codec.Roster) bool { return h.Node() != 0 && roster.Has(uint64(h)) }

// Lists reports whether a roster has a holder of the node.
func Lists(roster codec.Roster, node shardmap.NodeID) bool {
	return slices.ContainsFunc(roster, func(id uint64) bool { return Holder(id).Node() == node })
}

// Candidate is a voter that could hold a shard's tail.
type Candidate struct {
	Holder        Holder
	Zone, Machine string
}

// UsualCandidates is how many fit on the stack. A primary chooses anew at each heartbeat, for each of its shards.
const UsualCandidates = 6

// Choose returns the roster for some candidates, which come in the order of preference. It leaves out those that would give one zone
// a majority of holders, or else one machine, unless the rest could then confirm nothing. So every majority that confirms a batch
// spans two zones, and a new primary knows that it did.
func Choose(voters replica.Membership, candidates []Candidate) codec.Roster {
	byZone := func(c Candidate) string { return c.Zone }
	byMachine := func(c Candidate) string { return c.Machine }
	chosen, room := candidates, make([]Candidate, 0, UsualCandidates)
	for _, domainOf := range [...]func(Candidate) string{byZone, byMachine} {
		if spread := spreadOver(room, voters, candidates, domainOf); isMajority(voters, spread, func(Candidate) bool { return true }) {
			chosen = spread
			break
		}
	}
	roster := slices.Grow(codec.Roster(nil), len(chosen))
	for _, c := range chosen {
		roster = append(roster, uint64(c.Holder))
	}
	slices.Sort(roster)
	return roster
}

func spreadOver(spread []Candidate, voters replica.Membership, candidates []Candidate, domainOf func(Candidate) string) []Candidate {
	for _, next := range candidates {
		spread = append(spread, next)
		if isMajority(voters, spread, func(c Candidate) bool { return domainOf(c) == domainOf(next) }) {
			spread = spread[:len(spread)-1]
		}
	}
	return spread
}

func isMajority(voters replica.Membership, among []Candidate, test func(Candidate) bool) bool {
	return voters.IsMajority(func(id shardmap.NodeID) bool {
		return slices.ContainsFunc(among, func(c Candidate) bool { return c.Holder.Node() == id && test(c) })
	})
}

// RulesOutLoss reports whether the holders that have reported to a new primary have every batch that an earlier one has confirmed.
// Such a batch is with a majority of the voters, all of them on the roster.
func RulesOutLoss(voters replica.Membership, roster codec.Roster, reported func(Holder) bool) bool {
	return !voters.IsMajority(func(node shardmap.NodeID) bool {
		return slices.ContainsFunc(roster, func(id uint64) bool { return Holder(id).Node() == node && !reported(Holder(id)) })
	})
}
