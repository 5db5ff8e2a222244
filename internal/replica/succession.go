package replica

// A handover's election takes three fsyncs in a row, and reads wait for none of them. The old primary has drained its
// log, so it and its successor both hold every acknowledged write until a later primary commits. No majority does
// without both of them, so each may answer for as long as the other has promised to let nothing commit.

// outgoingHandover is the old primary's side. It answers until its release has had time to arrive, and backs no candidate
// but its successor.
type outgoingHandover struct {
	successor NodeID
	epoch     Epoch // that was given up
	// The promise runs out at promisedUntil, and is renewed at most until renewUntil.
	answersUntil, promisedUntil, renewUntil Instant
}

// incomingHandover is the successor's side. It answers during its election, and commits nothing while the old primary may answer.
type incomingHandover struct {
	from  NodeID
	epoch Epoch // that the successor stands for
	index Index // where the old primary's log ended
	// until is the end of the old primary's promise, and commitsFrom that of its answers.
	until, commitsFrom Instant
}

// meetsEveryMajority reports whether no majority does without both this copy and the other.
func (c *Copy) meetsEveryMajority(other NodeID) bool {
	membership := c.log.membership()
	return membership.has(c.self) && membership.has(other) && len(membership.Voters)-2 < membership.majority()
}

// beginOverlap takes the place of a leadership that was just handed over.
func (c *Copy) beginOverlap(l *leadership, successor *follower) {
	now := c.env.Now()
	if now < l.leaseUntil {
		c.fresh.asOf = now
	}
	c.promisedUntil = now + LeaseTime
	if !c.meetsEveryMajority(successor.id) {
		return
	}
	c.outgoing = outgoingHandover{successor: successor.id, epoch: c.ballot.Epoch, promisedUntil: c.promisedUntil, renewUntil: now + successionWait}
	if successor.supportedAt != 0 {
		// If the release is lost, only the successor's last support keeps it from backing another.
		c.outgoing.answersUntil = min(now+overlapTime, successor.supportedAt+LeaseTime-leaseMargin)
	}
}

// RenewHandoverPromise takes a heartbeat from a node. If that is the successor and its election is still going on, the copy
// renews its promise, and returns the epoch to support.
func (c *Copy) RenewHandoverPromise(from NodeID) (Epoch, bool) {
	o, now := &c.outgoing, c.env.Now()
	if from != o.successor || now >= min(o.promisedUntil, o.renewUntil) {
		return 0, false
	}
	if c.election.released != o.epoch || c.ballot.Epoch > o.epoch+1 || c.primary != 0 || !c.trusted() {
		return 0, false
	}
	o.promisedUntil = now + LeaseTime
	c.promisedUntil = o.promisedUntil
	return o.epoch + 1, true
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
		c.incoming = incomingHandover{m.From, m.Epoch + 1, m.Commit, asked + LeaseTime - leaseMargin, overlapEnd}
	}
}

// renew takes a node's support for an epoch, in answer to a heartbeat that was sent at sentAt.
func (i *incomingHandover) renew(from NodeID, epoch Epoch, sentAt Instant) {
	if from == i.from && epoch == i.epoch {
		i.until = max(i.until, sentAt+LeaseTime-leaseMargin)
	}
}

// countHandoverPromise has a successor that has just won count the old primary's promise toward its lease. It may
// otherwise serve before any heartbeat is answered, and so have neither that lease nor the inherited one.
func (c *Copy) countHandoverPromise() {
	if i := c.incoming; i.epoch == c.ballot.Epoch {
		c.OnSupport(i.from, i.epoch, i.until-LeaseTime+leaseMargin)
	}
}

// endOverlap lets a successor commit once the old primary is seen in its epoch, and so has stopped answering.
func (c *Copy) endOverlap(m *Message) {
	if i := &c.incoming; i.commitsFrom != 0 && m.From == i.from && m.Epoch == i.epoch {
		i.commitsFrom = 0
	}
}

// incomingUntil is how long the copy may answer as a successor. Once it serves, the voters may change.
func (c *Copy) incomingUntil() Instant {
	i := &c.incoming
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
	until := c.incomingUntil()
	if c.outgoing.epoch == c.ballot.Epoch {
		until = c.outgoing.answersUntil
	}
	if c.env.Now() >= until {
		return 0
	}
	return until
}
