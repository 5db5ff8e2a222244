package replica

// A handover's election takes three fsyncs in a row, and reads wait for none of them. The old primary has drained its
// log, so it and its successor both hold every acknowledged write until a later primary commits. No majority does
// without both of them, so each may answer for as long as the other has promised to let nothing commit.

// bequest is the old primary's side. It answers until its release has had time to arrive, and backs no candidate
// but its successor.
type bequest struct {
	successor NodeID
	epoch     Epoch // that was given up
	// The promise runs out at promisedUntil, and is renewed at most until renewUntil.
	answersUntil, promisedUntil, renewUntil Instant
}

// inheritance is the successor's side. It answers during its election, and commits nothing while the old primary may answer.
type inheritance struct {
	from  NodeID
	epoch Epoch // that the successor stands for
	index Index // where the old primary's log ended
	// until is the end of the old primary's promise, and commitsFrom that of its answers.
	until, commitsFrom Instant
}

// meetsEveryMajority reports whether no majority does without both this copy and the other.
func (c *Copy) meetsEveryMajority(other NodeID) bool {
	roster := c.log.roster()
	return roster.has(c.self) && roster.has(other) && len(roster.Voters)-2 < roster.majority()
}

// bequeath takes the place of a leadership that was just handed over.
func (c *Copy) bequeath(l *leadership, successor *follower) {
	now := c.env.Now()
	if now < l.leaseUntil {
		c.fresh.asOf = now
	}
	c.promisedUntil = now + LeaseTime
	if !c.env.Upgraded() || !c.meetsEveryMajority(successor.id) {
		return
	}
	c.bequest = bequest{successor: successor.id, epoch: c.ballot.Epoch, promisedUntil: c.promisedUntil, renewUntil: now + successionWait}
	if successor.supportedAt != 0 {
		// If the release is lost, only the successor's last support keeps it from backing another.
		c.bequest.answersUntil = min(now+overlapTime, successor.supportedAt+LeaseTime-leaseMargin)
	}
}

// RenewBequest takes a heartbeat from a node. If that is the successor and its election is still going on, the copy
// renews its promise, and returns the epoch to support.
func (c *Copy) RenewBequest(from NodeID) (Epoch, bool) {
	b, now := &c.bequest, c.env.Now()
	if from != b.successor || now >= min(b.promisedUntil, b.renewUntil) {
		return 0, false
	}
	if c.election.released != b.epoch || c.ballot.Epoch > b.epoch+1 || c.primary != 0 || !c.trusted() {
		return 0, false
	}
	b.promisedUntil = now + LeaseTime
	c.promisedUntil = b.promisedUntil
	return b.epoch + 1, true
}

// succeed takes a release that names this copy.
func (c *Copy) succeed(m *Message) {
	overlapEnd := c.env.Now() + overlapTime + overlapMargin
	c.holdUntil = max(c.holdUntil, overlapEnd)
	if !c.trusted() {
		c.deferStanding(electionWait)
		return
	}
	c.learnCommit(m.Commit)
	c.stand(true)
	if c.meetsEveryMajority(m.From) {
		// The primary heard from this node at that moment, so its promise began later.
		asked := max(c.fresh.asOf, c.fresh.pending)
		c.inherited = inheritance{m.From, m.Epoch + 1, m.Commit, asked + LeaseTime - leaseMargin, overlapEnd}
	}
}

// renew takes a node's support for an epoch, in answer to a heartbeat that was sent at sentAt.
func (i *inheritance) renew(from NodeID, epoch Epoch, sentAt Instant) {
	if from == i.from && epoch == i.epoch {
		i.until = max(i.until, sentAt+LeaseTime-leaseMargin)
	}
}

// countBequest has a successor that has just won count the old primary's promise toward its lease. It may
// otherwise serve before any heartbeat is answered, and so have neither that lease nor the inherited one.
func (c *Copy) countBequest() {
	if i := c.inherited; i.epoch == c.ballot.Epoch {
		c.OnSupport(i.from, i.epoch, i.until-LeaseTime+leaseMargin)
	}
}

// endOverlap lets a successor commit once the old primary is seen in its epoch, and so has stopped answering.
func (c *Copy) endOverlap(m *Message) {
	if i := &c.inherited; i.commitsFrom != 0 && m.From == i.from && m.Epoch == i.epoch {
		i.commitsFrom = 0
	}
}

// inheritedUntil is how long the copy may answer as a successor. Once it serves, the voters may change.
func (c *Copy) inheritedUntil() Instant {
	i := &c.inherited
	switch {
	case i.epoch != c.ballot.Epoch || c.serving() || c.applied < i.index:
		return 0
	case c.lead != nil:
		return max(i.until, c.lead.leaseUntil)
	case c.election.votes != nil:
		return i.until
	}
	return 0
}

// interimUntil is zero unless the copy may answer as either side of a handover.
func (c *Copy) interimUntil() Instant {
	until := c.inheritedUntil()
	if c.bequest.epoch == c.ballot.Epoch {
		until = c.bequest.answersUntil
	}
	if c.env.Now() >= until {
		return 0
	}
	return until
}
