package replica

// Checks that save their events need a primary, and can't wait for a handover's election. So in a seamless handover the old primary
// serves on through the overlap (succession.go), and the successor serves from its end:
//
//  1. The primary logs nothing more, but goes on admitting events into its tail, which the successor holds.
//  2. Once its log is drained, it sends a Release that says so. It puts off all messages of the next epoch.
//  3. The successor collects its votes, but goes on confirming the old epoch and holding its tail. It then says that it is ready.
//  4. The primary sends its clients on. Once its last answers are confirmed, it enters the new epoch and passes its tail.
//  5. The successor leads, and serves at once. It needs no commit of its own to know that its whole log is committed.
//
// If any step takes too long, the overlap ends by itself, and the successor saves the tail as after a failure.

// stage is how far a primary's handover has got.
type stage uint8

const (
	// pausing is that of any other handover, in which the primary admits nothing.
	pausing stage = iota
	draining
	released
	// passing begins once the successor is ready, or needs this copy's vote.
	passing
)

// AdmitsInHandover reports whether the copy is a primary that hands over, and still admits writes.
func (c *Copy) AdmitsInHandover() bool {
	return c.lead != nil && (c.lead.stage == draining || c.lead.stage == released)
}

// HasReleased reports whether the copy is a primary whose successor is being elected. No other copy confirms its epoch any more.
func (c *Copy) HasReleased() bool { return c.lead != nil && c.lead.stage >= released }

// IsPassing reports whether a primary's node is to stop answering, and then call Pass.
func (c *Copy) IsPassing() bool { return c.lead != nil && c.lead.stage == passing }

// DefersProposals reports whether a primary's log is frozen, while it may still admit writes. It will soon take proposals, or no longer lead.
func (c *Copy) DefersProposals() bool {
	return c.lead != nil && c.lead.stage != pausing && !c.lead.lastCall
}

// inherits reports whether the copy stands for its epoch, or leads it, as the successor of a seamless handover.
func (c *Copy) inherits() bool { return c.incoming.epoch == c.ballot.Epoch && c.incoming.isSeamless }

// HoldsTailOf reports whether the copy takes the batches of an epoch that it confirms. A successor reports its own tail only once it leads.
func (c *Copy) HoldsTailOf(epoch Epoch) bool {
	return c.ballot.Epoch == epoch || c.ballot.Epoch == epoch+1 && c.inherits() && c.election.votes != nil
}

// awaitsSeamless reports whether a primary that is well puts off a handover that would hold checks up. A successor that has just become
// a voter, or has just returned, can soon hold the tail.
func (c *Copy) awaitsSeamless() bool {
	l, now, self := c.lead, c.env.Now(), c.env.Health(c.self)
	if l.seamlessBy == 0 {
		l.seamlessBy = now + successionWait
	}
	return self.Fit && !self.Slow && c.env.SavesAfter() && now < l.seamlessBy
}

// releaseAndServeOn takes the place of resign, once the log is drained.
func (c *Copy) releaseAndServeOn() {
	l := c.lead
	c.giveUpEpoch(l.successor, true)
	l.stage, l.handoverUntil = released, c.outgoing.answersUntil
}

// putsOff reports whether a primary that serves on must ignore a message, since that would bring it into the next epoch.
func (c *Copy) putsOff(m *Message) bool {
	l := c.lead
	if !c.HasReleased() || m.Epoch != c.ballot.Epoch+1 {
		return false
	}
	if m.Kind == Vote && m.From == l.successor {
		if l.putOffVote = new(*m); m.Leads || !c.OthersSuffice(func(id NodeID) bool { return !c.env.IsSilent(id) }) {
			l.stage = passing
		}
	}
	return true
}

// Pass ends a primary's part in a seamless handover. Its node sends the tail to the successor in the same step.
func (c *Copy) Pass() {
	successor := c.lead.successor
	c.stopServingOn()
	c.fence(successor) // which ends the overlap sooner than the vote, since that waits for an fsync
}

func (c *Copy) stopServingOn() {
	vote := c.lead.putOffVote
	if c.lead = nil; vote != nil {
		c.Step(vote)
	}
}

// awaitsPass reports whether a successor that has its votes must wait, since it couldn't answer yet or the old primary may still do so.
func (c *Copy) awaitsPass() bool {
	i := &c.incoming
	if !c.inherits() || c.applied < i.index {
		return c.inherits()
	}
	isOverlapping := c.env.Now() < i.commitsFrom
	if isOverlapping && !i.isReady {
		i.isReady = true
		c.send(i.from, &Message{Kind: Vote, End: c.log.end(), Released: true, Leads: true, Membership: new(c.membershipToHear())})
	}
	return isOverlapping
}
