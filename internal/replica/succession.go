package replica

// A handover's election needs three fsyncs in a row, and this file keeps reads from waiting for them. The old primary has
// committed its whole log, so it and its successor both hold every acknowledged write until a later primary commits. Every
// majority includes at least one of the two. So each may answer reads for as long as the other has promised to let nothing
// commit. The time in which the old primary still answers is called the overlap.

// outgoingHandover is the old primary's side. It answers reads until its Release has had time to arrive, and promises to vote for
// no candidate but its successor.
type outgoingHandover struct {
	successor NodeID
	epoch     Epoch // that was given up
	// The promise runs out at promisedUntil, and is renewed at most until renewUntil.
	answersUntil, promisedUntil, renewUntil Instant
	// supportedAt is the start of the last lease that the successor granted.
	supportedAt Instant
}

// incomingHandover is the successor's side. It answers reads during its election, and commits nothing until the overlap has
// ended.
type incomingHandover struct {
	from  NodeID
	epoch Epoch // that the successor stands for
	index Index // where the old primary's log ended
	// until is when the old primary's promise ends, and commitsFrom is when the overlap ends.
	until, commitsFrom Instant
	// isSeamless and isReady, which the old primary has been told, are as in seamless.go.
	isSeamless, isReady bool
}

// meetsEveryMajority reports whether every majority includes this copy or the other.
func (c *Copy) meetsEveryMajority(other NodeID) bool {
	membership := c.log.membership()
	return membership.has(c.self) && membership.has(other) && membership.meetsEveryMajority(func(id NodeID) bool { return id == c.self || id == other })
}

// beginOverlap lets a primary that has just handed over go on answering reads for overlapTime.
func (c *Copy) beginOverlap(l *leadership, successor *follower) {
	now := c.env.Now()
	if now < l.leaseUntil {
		c.fresh.asOf = min(now, LeaseStart(l.leaseUntil)) // the clock may have stood still since
	}
	c.promisedUntil = now + LeaseTime
	if !c.meetsEveryMajority(successor.id) {
		return
	}
	c.outgoing = outgoingHandover{successor: successor.id, epoch: c.ballot.Epoch, promisedUntil: c.promisedUntil, renewUntil: now + successionWait}
	if successor.supportedAt != 0 {
		// If the Release is lost, only the successor's last lease grant keeps it from voting for another candidate.
		c.outgoing.answersUntil = min(now+overlapTime, successor.supportedAt+LeaseTime-leaseMargin)
		c.outgoing.supportedAt = successor.supportedAt
	}
}

// RenewHandoverPromise is called for each heartbeat from a node. If that node is the successor and is still being elected, the
// old primary renews its promise, and returns the epoch for which to send a lease grant.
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

// succeed handles a Release that names this copy as the successor.
func (c *Copy) succeed(m *Message) {
	overlapEnd := c.env.Now() + overlapTime + overlapMargin
	c.holdUntil = max(c.holdUntil, overlapEnd)
	if !c.trusted() || c.annex != nil {
		c.deferStanding(electionWait)
		return
	}
	c.learnCommit(m.Commit)
	c.stand(true)
	if c.meetsEveryMajority(m.From) {
		// The old primary had received this node's heartbeat of that moment, so its promise began no earlier.
		asked := max(c.fresh.asOf, c.fresh.pending)
		c.incoming = incomingHandover{m.From, m.Epoch + 1, m.Commit, asked + LeaseTime - leaseMargin, overlapEnd, m.Leads, false}
	}
}

// succeeds reports whether the copy is the successor of an epoch's primary, and has yet to commit or to serve.
func (c *Copy) succeeds(primary NodeID, epoch Epoch) bool {
	i := &c.incoming
	return c.ballot.Epoch == epoch+1 && i.epoch == epoch+1 && i.from == primary && c.commit <= i.index && !c.serving()
}

// renew extends the old primary's promise, given its lease grant in reply to a heartbeat that was sent at sentAt.
func (i *incomingHandover) renew(from NodeID, epoch Epoch, sentAt Instant) {
	if from == i.from && epoch == i.epoch {
		i.until = max(i.until, sentAt+LeaseTime-leaseMargin)
	}
}

// countHandoverPromise counts the old primary's promise as a lease grant, when the successor has just won. Otherwise the
// inherited lease would end when the successor began to serve, and reads would wait for a heartbeat's reply.
func (c *Copy) countHandoverPromise() {
	if i := c.incoming; i.epoch == c.ballot.Epoch {
		c.OnSupport(i.from, i.epoch, LeaseStart(i.until))
	}
}

// endOverlap lets a successor commit early, once a message shows that the old primary has entered the new epoch and so has
// stopped answering.
func (c *Copy) endOverlap(m *Message) {
	if i := &c.incoming; i.commitsFrom != 0 && m.From == i.from && m.Epoch == i.epoch {
		i.commitsFrom = 0
	}
}

// incomingUntil returns until when the copy may answer as a successor, or zero. That ends once it serves as primary, since the
// voters may then change.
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

// interim returns zeros unless the copy may answer as either side of a handover.
func (c *Copy) interim() (from, until Instant) {
	until = c.incomingUntil()
	from = LeaseStart(until)
	if c.outgoing.epoch == c.ballot.Epoch {
		from, until = c.outgoing.supportedAt, c.outgoing.answersUntil
	}
	if c.env.Now() >= until {
		return 0, 0
	}
	return from, until
}
