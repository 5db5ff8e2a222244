package replica

import "slices"

// recovery is the state of a suspect: a copy whose disk may lack votes or acknowledgements that it has sent. It becomes trusted
// in two steps. First it probes enough other copies to learn every epoch in which it can have voted, and may then vote again.
// Then it fsyncs the log of the newest epoch's primary, which holds every entry that it can have acknowledged.
type recovery struct {
	// nonce is echoed in probe replies, which proves that they were sent after this recovery began.
	nonce   uint64
	probeAt Instant
	replies map[NodeID]*Message
	// epoch is the highest in which the copy can have voted. It is final once heard is set, which ends the first step.
	epoch Epoch
	heard bool
	// target is where the primary's log ended when it first replied to a probe. The second step must reach it.
	target Position
}

func (c *Copy) newRecovery() *recovery {
	return &recovery{nonce: c.env.Random() | 1, epoch: c.ballot.Epoch}
}

func (c *Copy) mayVote() bool { return c.recovery == nil || c.recovery.heard }

// MayHaveMissed reports whether the copy had to prove its disk, and has yet to hear from the others, or has heard that a trusted one had
// committed the entry at an index. A disk that lacked that entry may be a snapshot of a node which has run since.
func (c *Copy) MayHaveMissed(index Index) bool { return !c.mayVote() || c.probedCommit >= index }

func (c *Copy) tickRecovery() {
	r, now := c.recovery, c.env.Now()
	if r == nil || now < r.probeAt || c.deposit.made { // a probe would invalidate the receipt
		return
	}
	r.probeAt = now + probeWait
	c.tryHear()
	var ask []NodeID
	if !r.heard {
		ask = slices.Concat(c.newestMembership().Voters, c.place.Have, c.place.Want)
		if holder := c.ballot.Receipt.Holder; holder != 0 { // which may no longer be a voter
			ask = append(ask, holder)
		}
	} else if c.primary != 0 && r.target.Epoch != c.ballot.Epoch {
		ask = []NodeID{c.primary}
	}
	slices.Sort(ask)
	for _, id := range slices.Compact(ask) {
		if id != c.self {
			c.send(id, &Message{Kind: Probe, Nonce: r.nonce, Token: c.ballot.Receipt.Token})
		}
	}
}

// onProbe replies only after an fsync, so that the suspect's new incarnation is on this node's disk.
func (c *Copy) onProbe(m *Message) {
	if f := c.lead.follower(m.From); f != nil && f.nonce != m.Nonce {
		f.nonce, f.probedAt = m.Nonce, c.env.Now()
		f.restart(c.log.last())
	}
	membership := c.membershipToHear()
	c.sendDurable(m.From, &Message{
		Kind: ProbeReply, Nonce: m.Nonce, End: c.log.end(), Commit: c.commit, Membership: &membership, Leads: c.lead != nil, Token: c.spendReceipt(m),
	})
}

func (c *Copy) onProbeReply(m *Message) {
	r := c.recovery
	if r == nil || m.Nonce != r.nonce || m.Membership == nil {
		return
	}
	if r.replies == nil {
		r.replies = map[NodeID]*Message{}
	}
	if !r.heard && m.Trust == Trusted { // after a reboot of all nodes, the first that stopped is always behind
		c.probedCommit = max(c.probedCommit, m.Commit)
	}
	reply := *m
	r.replies[m.From], r.epoch = &reply, max(r.epoch, m.Epoch)
	if m.Leads && m.Epoch > r.target.Epoch {
		r.target = m.End
	}
	c.tryTrust()
}

// newestMembership returns the voters named by the latest log that the copy knows of.
func (c *Copy) newestMembership() Membership {
	if c.recovery == nil {
		return c.log.membership()
	}
	membership, end := c.membershipToHear(), c.log.end()
	for _, m := range c.recovery.replies {
		if len(m.Membership.Voters) > 0 && (len(membership.Voters) == 0 || end.Before(m.End)) {
			membership, end = *m.Membership, m.End
		}
	}
	return membership
}

// votersByTrust classifies the voters by their replies to a suspect's probes.
type votersByTrust struct {
	silent, wentBack []NodeID
	all, unproven    int
}

// sortVoters counts the suspect itself as having replied.
func (c *Copy) sortVoters(membership Membership) votersByTrust {
	v := votersByTrust{all: len(membership.Voters)}
	for _, id := range membership.Voters {
		trust := c.ballot.Trust
		if id != c.self {
			reply := c.recovery.replies[id]
			if reply == nil {
				v.silent = append(v.silent, id)
				continue
			}
			trust = reply.Trust
		}
		switch trust {
		case Unproven:
			v.unproven++
		case WentBack:
			v.wentBack = append(v.wentBack, id)
		}
	}
	return v
}

// halfWentBack reports whether so many voters have lost state that they may have formed an epoch which no other has recorded.
func (v votersByTrust) halfWentBack() bool { return 2*len(v.wentBack) >= v.all }

// oneSnapshotFromHalf reports whether halfWentBack would hold if an unproven disk were an old snapshot. Nothing tells the two
// apart, so beside a disk that is known to be lost, only an operator can vouch for an unproven one.
func (v votersByTrust) oneSnapshotFromHalf() bool {
	return len(v.wentBack) > 0 && v.unproven > 0 && 2*(len(v.wentBack)+1) >= v.all
}

// tryHear decides whether the suspect has enough probe replies to vote. It decides afresh each time, since a later reply may show
// a newer membership.
func (c *Copy) tryHear() {
	r, membership := c.recovery, c.newestMembership()
	voters := c.sortVoters(membership)
	repliedTrusted := func(id NodeID) bool { return r.replies[id] != nil && r.replies[id].Trust == Trusted }
	// An uncommitted membership may be replaced by the previous one, so the replies must intersect every majority of both.
	enough := membership.IsMajority(repliedTrusted)
	for _, m := range r.replies {
		if m.Leads && m.Epoch == c.ballot.Epoch && m.Membership.Since == membership.Since && m.Commit >= membership.Since.Index {
			enough = membership.meetsEveryMajority(repliedTrusted)
		}
	}
	heardAll := len(voters.silent) == 0 && !voters.halfWentBack() && !voters.oneSnapshotFromHalf()
	r.heard = enough || heardAll
	if r.heard && c.ballot.Vote == 0 && c.ballot.Epoch <= r.epoch {
		c.ballot.Vote = c.self
		c.env.SaveBallot(c.ballot)
	}
}

func (c *Copy) tryTrust() {
	r := c.recovery
	if r == nil {
		return
	}
	c.tryHear()
	caughtUp := r.heard && r.target.Epoch == c.ballot.Epoch && r.target.Index != 0 && min(c.stored, c.verified()) >= r.target.Index
	if !caughtUp && !c.redeemed() {
		return
	}
	c.becomeTrusted()
	if c.primary != 0 {
		c.acknowledge(c.primary, c.log.position(c.verified()))
	}
}

func (c *Copy) becomeTrusted() {
	if c.recovery != nil {
		c.recovery, c.ballot.Trust, c.ballot.Receipt = nil, Trusted, Receipt{}
		c.env.SaveBallot(c.ballot)
	}
}

// Distrust makes the copy a suspect. Its node has already recorded that on disk.
func (c *Copy) Distrust() {
	c.suspect(WentBack)
	// The node has dropped the messages that waited for an fsync, including this copy's Stored and its own VoteReply.
	c.unstored, c.election.syncing = true, false
}

func (c *Copy) suspect(trust Trust) {
	c.ballot.Trust, c.ballot.Receipt = trust, Receipt{} // before resign, so that the Release carries the new Trust
	c.resign(0)
	c.election.polls, c.election.votes = nil, nil
	c.quorum.abandon()
	c.held, c.recovery = heldReceipt{}, c.newRecovery()
}

// Vouch trusts an Unproven copy without a disk mark, because an operator has declared that its disk is current and that the lost
// nodes won't return. It has no effect on a copy that is known to have lost state. If the holder of the copy's receipt is not
// lost, the copy must still probe it.
func (c *Copy) Vouch(lost []NodeID) {
	switch holder := c.ballot.Receipt.Holder; {
	case c.ballot.Trust != Unproven || c.deposit.made:
	case holder == 0 || slices.Contains(lost, holder):
		c.becomeTrusted()
	default:
		c.ballot.Receipt.Marked = true
		c.env.SaveBallot(c.ballot)
		c.tryTrust()
	}
}
