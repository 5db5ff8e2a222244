package tail

import (
	"math/bits"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// VoterSet has a bit for each of a primary's peers, and OwnVote for itself.
type VoterSet uint32

// OwnVote is the primary's bit.
const OwnVote VoterSet = 1

// Has reports whether the set has all voters of another.
func (s VoterSet) Has(other VoterSet) bool { return s&other == other }

// Holders tells a primary which of its voters it may rely on to hold a batch. It asks that for every answer, so the sets are worked out
// when an input changes. Only these methods can change one, so the sets are never stale.
//
// A Holders must not be copied after Begin.
type Holders struct {
	listed, holding VoterSet
	roster          codec.Roster
	// voters are in the order of their bits. Three lie in few.
	voters []knownVoter
	few    [3]knownVoter
}

type knownVoter struct {
	node   shardmap.NodeID
	holder Holder
}

// Begin starts an epoch, with no peers and an empty roster. A node that takes a new name must stop leading in that epoch.
func (h *Holders) Begin(own Holder) {
	*h = Holders{}
	h.voters = append(h.few[:0], knownVoter{own.Node(), own})
}

// SetPeers gives the peers the bits after OwnVote, in order. Those that stay keep their holders.
func (h *Holders) SetPeers(peers []shardmap.NodeID) {
	before := slices.Clone(h.voters[1:])
	h.voters = h.voters[:1]
	for _, node := range peers {
		peer := knownVoter{node: node}
		if i := slices.IndexFunc(before, func(v knownVoter) bool { return v.node == node }); i >= 0 {
			peer = before[i]
		}
		h.voters = append(h.voters, peer)
	}
	h.update()
}

// SetRoster takes the holders that the log lists, without those that are about to leave. The caller must not change it afterwards.
func (h *Holders) SetRoster(roster codec.Roster) {
	h.roster = roster
	h.update()
}

// SetHolder notes the name under which a peer has confirmed a batch.
func (h *Holders) SetHolder(peer VoterSet, holder Holder) {
	if v := h.voter(peer); v.holder != holder {
		v.holder = holder
		h.update()
	}
}

// HolderOf returns what SetHolder has noted, or 0.
func (h *Holders) HolderOf(peer VoterSet) Holder { return h.voter(peer).holder }

// Listed returns the voters that may be on the roster: the primary if it is, and the peers that have any holder there.
func (h *Holders) Listed() VoterSet { return h.listed }

// Holding returns the voters that are known to be the holder on the roster.
func (h *Holders) Holding() VoterSet { return h.holding }

func (h *Holders) voter(vote VoterSet) *knownVoter {
	return &h.voters[bits.TrailingZeros32(uint32(vote))]
}

func (h *Holders) update() {
	h.listed, h.holding = 0, 0
	for i, v := range h.voters {
		switch vote := OwnVote << i; {
		case v.holder.IsIn(h.roster):
			h.listed, h.holding = h.listed|vote, h.holding|vote
		case vote != OwnVote && Lists(h.roster, v.node):
			h.listed |= vote
		}
	}
}
