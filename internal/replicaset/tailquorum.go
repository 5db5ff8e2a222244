package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// A primary asks about twenty times for each answer whether some voters make a majority. So it works out its quorums once, when the voters
// change, and keeps the voters that can hold a batch as sets of bits.

// tailQuorums is a primary's view of its voters.
type tailQuorums struct {
	// quorums are the least sets that are a majority of every membership in force. Three voters' lie in fewQuorums.
	quorums    []tail.VoterSet
	fewQuorums [3]tail.VoterSet
	holders    tail.Holders
}

// findQuorums follows a change of the memberships and the peers.
func (l *tailLead) findQuorums() {
	ids := make([]shardmap.NodeID, len(l.peers))
	for i := range l.peers {
		ids[i], l.peers[i].vote = l.peers[i].id, tail.OwnVote<<(i+1)
	}
	l.holders.SetPeers(ids)
	l.quorums = l.fewQuorums[:0]
	for set := range tail.OwnVote << (len(l.peers) + 1) { // a set comes after all its subsets
		isIn := func(id shardmap.NodeID) bool {
			if p := l.peer(id); p != nil {
				return set.Has(p.vote)
			}
			return set.Has(tail.OwnVote)
		}
		if !l.isMajority(set) && !slices.ContainsFunc(l.memberships, func(m replica.Membership) bool { return !m.IsMajority(isIn) }) {
			l.quorums = append(l.quorums, set)
		}
	}
	l.onePeerSuffices = slices.ContainsFunc(l.peers, func(p tailPeer) bool { return l.isMajority(tail.OwnVote | p.vote) })
}

func (q *tailQuorums) isMajority(set tail.VoterSet) bool {
	for _, quorum := range q.quorums {
		if set.Has(quorum) {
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
			if p := &l.peers[i]; quorum.Has(p.vote) {
				allConfirmed, allHeld = min(allConfirmed, p.confirmed), min(allHeld, p.held)
			}
		}
		if confirmed = max(confirmed, allConfirmed); l.holders.Holding().Has(quorum) {
			held = max(held, allHeld)
		}
	}
	return confirmed, held
}
