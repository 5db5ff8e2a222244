package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// A primary asks about twenty times for each answer whether some voters make a majority. So it works out its quorums once, when the voters
// change, and keeps the voters that can hold a batch as sets of bits.

// voterSet has a bit for each of a primary's peers, and ownVote for itself.
type voterSet uint32

const ownVote voterSet = 1

func (s voterSet) has(other voterSet) bool { return s&other == other }

// tailQuorums is a primary's view of its voters.
type tailQuorums struct {
	// quorums are the least sets that are a majority of every membership in force. Three voters' lie in fewQuorums.
	quorums    []voterSet
	fewQuorums [3]voterSet
	// listed are the voters that have a holder on the roster. holding are those that are known to be that holder.
	listed, holding voterSet
}

// findQuorums follows a change of the memberships and the peers.
func (l *tailLead) findQuorums() {
	for i := range l.peers {
		l.peers[i].vote = ownVote << (i + 1)
	}
	l.quorums = l.fewQuorums[:0]
	for set := range ownVote << (len(l.peers) + 1) { // a set comes after all its subsets
		isIn := func(id shardmap.NodeID) bool {
			if p := l.peer(id); p != nil {
				return set.has(p.vote)
			}
			return set.has(ownVote)
		}
		if !l.isMajority(set) && !slices.ContainsFunc(l.memberships, func(m replica.Membership) bool { return !m.IsMajority(isIn) }) {
			l.quorums = append(l.quorums, set)
		}
	}
	l.onePeerSuffices = slices.ContainsFunc(l.peers, func(p tailPeer) bool { return l.isMajority(ownVote | p.vote) })
}

// findHolders must follow each change of the peers, of their holders and of the listed roster.
func (h *Host) findHolders(l *tailLead) {
	roster := l.roster.listed
	if l.listed, l.holding = 0, 0; h.tails.Holder().IsIn(roster) {
		l.listed, l.holding = ownVote, ownVote
	}
	for i := range l.peers {
		p := &l.peers[i]
		if tail.Lists(roster, p.id) {
			l.listed |= p.vote
		}
		if p.holder.IsIn(roster) {
			l.holding |= p.vote
		}
	}
}

func (q *tailQuorums) isMajority(set voterSet) bool {
	for _, quorum := range q.quorums {
		if set.has(quorum) {
			return true
		}
	}
	return false
}

// reached returns the newest batch whose epoch a majority has confirmed, and the newest that a majority of holders has.
func (l *tailLead) reached() (confirmed, held tail.Number) {
	for _, quorum := range l.quorums {
		allConfirmed, allHeld := l.last, l.last
		for i := range l.peers {
			if p := &l.peers[i]; quorum.has(p.vote) {
				allConfirmed, allHeld = min(allConfirmed, p.confirmed), min(allHeld, p.held)
			}
		}
		if confirmed = max(confirmed, allConfirmed); l.holding.has(quorum) {
			held = max(held, allHeld)
		}
	}
	return confirmed, held
}
