package replica

import (
	"slices"
	"time"
)

type election struct {
	// standAt is when the copy next polls the voters. A poll is Raft's pre-vote: it asks whether the copy could win.
	standAt Instant
	// polls is nil unless the copy is polling, and votes is nil unless it is a candidate.
	polls, votes tally
	// nonce is zero unless the candidate has asked for votes before its own fsync.
	nonce uint64
	// isEarly says that the copy has lost its primary, and has brought standAt forward.
	isEarly bool
	// refused is the last poll that the copy has refused for a revocable lease. It replies again if it loses its primary too.
	refused *Message
	// backedEarly is the last epoch for which the copy has backed a poll within a revocable lease.
	backedEarly Epoch
	// failures counts elections since a primary was last heard. Each lengthens
	// the wait, so that one can finish even on disks that take a second to sync.
	failures uint
	// syncing is set while the copy's vote in this epoch waits for its fsync. The copy takes part in no poll meanwhile, since
	// a new election would void that vote, and need as long again.
	syncing bool
	// released is the last epoch for which the copy has sent or received a Release.
	released Epoch
	// invited says that the copy last became a candidate because the primary handed over to it.
	invited bool
	stoodAt Instant
	// expected is the successor that a primary has named. Clients are redirected to it during the election.
	expected NodeID
}

// expect notes a candidate. Clients hear of one that no primary has named only once it has won, since it would refuse the writes
// that they have been keeping.
func (e *election) expect(candidate NodeID, named bool) {
	if e.expected = 0; named {
		e.expected = candidate
	}
}

// tally maps each copy that has granted a poll or a vote to its Trust.
type tally map[NodeID]Trust

func (t tally) forget(id NodeID) { delete(t, id) }

func (t tally) hasAll(voters []NodeID) bool {
	return !slices.ContainsFunc(voters, func(id NodeID) bool {
		_, granted := t[id]
		return !granted
	})
}

// elects reports whether the tally wins an election. That needs a majority of trusted voters, or else every voter. A suspect may
// have lost a committed entry, but a unanimous vote includes another copy that still has it.
func (c *Copy) elects(t tally) bool {
	trustedSuffice := c.log.membership().IsMajority(func(id NodeID) bool {
		trust, granted := t[id]
		return granted && trust == Trusted
	})
	pair, _ := c.twoBecomingThree()
	return t.hasAll(pair) && (trustedSuffice || t.hasAll(c.membershipToHear().Voters))
}

// deferStanding schedules the next poll. Copies poll in the catalog's order of preference, which keeps primaries spread over the
// nodes and avoids split votes.
func (c *Copy) deferStanding(wait time.Duration) {
	c.election.standAt = max(c.env.Now()+wait, c.promisedUntil, c.holdUntil) + time.Duration(c.rank())*standStep
}

// rank counts the copies that should succeed the primary before this one.
func (c *Copy) rank() (ahead int) {
	for _, id := range c.place.Want {
		if id == c.self {
			break
		}
		if id != c.primary && !c.env.IsLost(id) {
			ahead++
		}
	}
	return ahead
}

func (c *Copy) jitter(limit time.Duration) time.Duration {
	return time.Duration(c.env.Random() % uint64(limit))
}

// awaitElection postpones the copy's next poll, so that the election in which it has just voted can finish. The jitter grows
// with the wait, so that rivals on a slow network stop splitting the vote.
func (c *Copy) awaitElection() {
	c.deferStanding((electionWait + c.jitter(standStep)) << min(c.election.failures, 3))
	c.election.failures++
	c.election.syncing = true
}

func (c *Copy) mayStand() bool {
	return c.annex == nil && c.Replayed() && c.mayVote() && c.wantsElection() && c.log.membership().has(c.self) && !c.log.end().Before(c.reported()) && c.env.Health(c.self).Fit
}

func (c *Copy) tickElection() {
	e, now := &c.election, c.env.Now()
	if c.hasLostPrimary() {
		c.electEarly()
	}
	if now < e.standAt+c.env.Grace() || e.syncing {
		return
	}
	if !c.hasGrantedRevocably() {
		c.primary, e.expected = 0, 0
	}
	c.poll()
}

// electEarly is for a copy that has lost its primary within a revocable lease.
func (c *Copy) electEarly() {
	e := &c.election
	if !e.isEarly {
		e.isEarly = true
		c.deferStanding(0)
	}
	if poll := e.refused; poll != nil {
		e.refused = nil
		c.onPoll(poll)
	}
}

func (c *Copy) poll() {
	e := &c.election
	e.standAt = c.env.Now() + pollRetry + c.jitter(pollRetry)
	if c.annex != nil {
		c.offerAnnex()
	}
	if !c.mayStand() {
		return
	}
	e.polls = tally{c.self: c.ballot.Trust}
	for _, id := range c.membershipToHear().Voters {
		if id != c.self && !c.env.IsLost(id) { // a node that is cut off would otherwise return with thousands of polls
			c.send(id, &Message{Kind: Poll, End: c.log.end()})
		}
	}
	c.countPolls()
}

func (c *Copy) wouldBack(m *Message) bool {
	_, annexEnd := c.Annex()
	return c.mayVote() && !m.End.Before(c.log.end()) && !m.End.Before(annexEnd) && !m.End.Before(c.reported())
}

func (c *Copy) onPoll(m *Message) {
	if c.election.syncing {
		return
	}
	// A longer log blocks the poller, so the copy sends the entries that it lacks, unless it would rather be a candidate itself.
	isAhead := m.Epoch == c.ballot.Epoch && m.End.Before(c.log.end())
	sendsTail := isAhead && c.wantsElection() && (c.hasLostPrimary() || !c.mayStand())
	if sendsTail {
		c.sendTail(m.From, m.End.Index, 0)
	}
	yes := m.Epoch >= c.ballot.Epoch && c.wantsElection() && (c.wouldBack(m) || sendsTail && c.hasLostPrimary() && c.mayVote())
	if yes && c.lead == nil && m.From < c.self {
		// If two copies poll at once, the one with the higher ID abandons its poll.
		c.election.polls = nil
	}
	if c.hasLostPrimary() {
		c.election.backedEarly = m.Epoch + 1
	} else if c.hasGrantedRevocably() {
		c.election.refused = &Message{Kind: Poll, From: m.From, Epoch: m.Epoch, End: m.End}
	}
	c.send(m.From, &Message{Kind: PollReply, Refused: !yes, Nonce: uint64(m.Epoch), End: c.end()})
}

func (c *Copy) onPollReply(m *Message) {
	if c.election.polls != nil && !m.Refused && Epoch(m.Nonce) == c.ballot.Epoch && !c.log.end().Before(m.End) {
		c.election.polls[m.From] = m.Trust
		c.countPolls()
	}
}

func (c *Copy) countPolls() {
	if c.elects(c.election.polls) && c.mayStand() {
		c.stand(false)
	}
}

// stand makes the copy a candidate for the next epoch. The Vote requests wait for the ballot's fsync, so any epoch in which a
// suspect may have voted is also recorded on another disk.
//
// One that has lost its primary is among at most three voters, who hear from each other before they trust a disk. It sends them at
// once, and so the two fsyncs overlap. A crash may then take its ballot and the log that it has shown, so the votes name its process.
func (c *Copy) stand(released bool) {
	if !c.log.membership().has(c.self) {
		return
	}
	send := c.sendDurable
	if c.election.nonce = 0; c.hasLostPrimary() && !c.hasOverThreeVoters() {
		send, c.election.nonce = c.send, c.quorum.nonce|1
	}
	c.enter(Ballot{Epoch: c.ballot.Epoch + 1, Vote: c.self, Trust: c.ballot.Trust})
	c.election.votes, c.election.invited = tally{}, released
	c.election.expect(c.self, released)
	c.election.stoodAt = c.env.Now()
	c.awaitElection()
	c.sendDurable(c.self, &Message{Kind: VoteReply, Nonce: c.election.nonce})
	membership := c.membershipToHear()
	for _, id := range membership.Voters {
		if id != c.self {
			send(id, &Message{Kind: Vote, End: c.log.end(), Nonce: c.election.nonce, Released: released, Membership: &membership})
		}
	}
}

func (c *Copy) onVote(m *Message) {
	if m.Epoch == c.election.backedEarly && c.ballot.Vote == 0 && c.primary == 0 && m.End.Before(c.end()) {
		// The old primary has sent more entries since the poll. The candidate has deposed it, and can't win.
		c.poll()
	}
	if c.ballot.Vote != 0 && c.ballot.Vote != m.From || c.primary != 0 || !c.wouldBack(m) {
		return
	}
	if c.ballot.Vote == 0 {
		c.election.expect(m.From, m.Released)
		c.ballot.Vote = m.From
		c.env.SaveBallot(c.ballot)
		c.awaitElection()
		c.sendDurable(c.self, &Message{Kind: VoteReply})
	}
	// The host attaches the incarnations that it knows for these voters. They are the candidate's voters, because this copy's own
	// membership may lack some whose votes the candidate counts.
	c.sendDurable(m.From, &Message{Kind: VoteReply, Membership: m.Membership, Nonce: m.Nonce})
}

func (c *Copy) onVoteReply(m *Message) {
	if e := &c.election; m.From == c.self && e.syncing {
		// The other copies learn of the vote only now.
		e.syncing, e.standAt = false, max(e.standAt, c.env.Now()+electionWait)
	}
	if c.election.votes != nil && m.Nonce == c.election.nonce {
		c.election.votes[m.From] = m.Trust
		c.countVotes()
	}
}

func (c *Copy) countVotes() {
	_, durable := c.election.votes[c.self]
	if durable && c.elects(c.election.votes) && !c.awaitsPass() {
		c.promote(c.log.membership(), nil)
	}
}

// Recover makes this copy the group's only voter and its primary, in a branch later than its own and that of the epoch above.
// Any entries that it lacks are lost. The commands in first record that loss, and are logged before anything else.
func (c *Copy) Recover(above Epoch, first []byte) {
	epoch := Epoch(max(above, c.ballot.Epoch).Branch()+1) * branchSpan
	c.enter(Ballot{Epoch: epoch, Vote: c.self, Trust: c.ballot.Trust})
	c.dropAnnex()
	c.promote(Membership{Voters: []NodeID{c.self}}, first)
}
