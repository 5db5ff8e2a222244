package replica

// View is what a reader needs to know of a copy. It is a value, so that readers
// on other goroutines can hold one.
type View struct {
	Epoch Epoch
	// Primary is the node that leads the group, or is about to, if any is known.
	Primary NodeID
	// Standing is set on a candidate, which may be about to lead.
	Leads, Standing bool
	// HandedOver is set on a primary that has named its successor, until it hears of the next epoch.
	HandedOver bool
	// In a seamless handover, the primary first AdmitsInHandover. It then IsPassing, and sends its clients on to the next epoch.
	AdmitsInHandover, IsPassing bool
	// LeaseUntil is set on a primary that has replayed all earlier epochs.
	LeaseUntil Instant
	// Origin is set on a primary, and on a secondary that has learnt that of its last entry.
	Origin Origin
	// InterimUntil is set on either side of a handover, while it has every acknowledged write.
	// That rests on a promise which this node asked for at InterimFrom.
	InterimFrom, InterimUntil Instant
	// FreshAsOf is set on a trusted secondary that has applied every write
	// acknowledged before then.
	FreshAsOf Instant
	// Confirmed is the last tail exchange whose entries are applied.
	Confirmed Ticket
	// CanExchange is set on a trusted copy that is a voter in every membership that may be in force, and has no annex.
	CanExchange bool
	Trusted     bool
	// CatchesUp is set on a secondary that is new or was away, and has yet to apply what it has missed.
	CatchesUp bool
}

// View returns the copy's present view.
func (c *Copy) View() View {
	v := View{Epoch: c.ballot.Epoch, Primary: c.primary, Leads: c.lead != nil, Standing: c.election.votes != nil, Trusted: c.trusted()}
	v.HandedOver = c.outgoing.successor != 0 && c.outgoing.epoch == c.ballot.Epoch
	if v.Primary == 0 && c.ballot.Epoch > c.handed.unannounced {
		v.Primary = c.election.expected
	}
	if v.Leads || c.origin.epoch == c.log.end().Epoch {
		v.Origin = c.origin.Origin
	}
	if c.serving() {
		v.LeaseUntil = c.lead.leaseUntil
	}
	if v.AdmitsInHandover = c.AdmitsInHandover(); c.HasReleased() {
		v.Primary, v.HandedOver, v.IsPassing, v.LeaseUntil = c.self, false, c.IsPassing(), min(v.LeaseUntil, c.outgoing.answersUntil)
	}
	if v.Trusted {
		v.FreshAsOf, v.Confirmed = c.fresh.asOf, c.quorum.confirmed
		v.InterimFrom, v.InterimUntil = c.interim()
		v.CatchesUp = c.catchesUp()
		v.CanExchange = c.annex == nil
		for _, r := range c.MembershipsInForce() {
			v.CanExchange = v.CanExchange && r.has(c.self)
		}
	}
	return v
}

// Invited reports whether a primary got its epoch by a handover.
func (c *Copy) Invited() bool { return c.election.invited }

// Successor names the node that a primary is handing over to, or is zero.
func (c *Copy) Successor() NodeID {
	if c.lead == nil {
		return 0
	}
	return c.lead.successor
}

// Wait is the reason why a copy can't vote, commit or answer yet.
type Wait string

// Reasons to wait.
const (
	NotWaiting Wait = ""
	// WaitToHear is a suspect that needs replies from the listed voters.
	WaitToHear Wait = "hear"
	// WaitForOperator is a group whose listed voters have lost state, and whose others can't prove that they have all of it.
	WaitForOperator Wait = "operator"
	// WaitForPrimary is a copy that knows no primary; the listed voters are silent.
	WaitForPrimary Wait = "primary"
	// WaitForMajority is a primary whose listed voters are silent, suspect or behind.
	WaitForMajority Wait = "majority"
	// WaitForPages is a copy that needs the listed node's checkpoint.
	WaitForPages Wait = "pages"
	// WaitForCatchUp is a copy that is fetching or replaying entries.
	WaitForCatchUp Wait = "catch-up"
)

// Waiting says what the copy waits for, and for whom.
func (c *Copy) Waiting() (Wait, []NodeID) {
	now, membership := c.env.Now(), c.newestMembership()
	others := func(pick func(NodeID) bool) (ids []NodeID) {
		for _, id := range membership.Voters {
			if id != c.self && pick(id) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	switch {
	case c.lead != nil && (c.commit < c.lead.servesAt || now >= c.lead.leaseUntil):
		return WaitForMajority, others(func(id NodeID) bool { return !c.keepsUp(c.lead.follower(id)) })
	case c.serving():
		return NotWaiting, nil
	case !c.mayVote():
		if len(membership.Voters) == 0 {
			membership.Voters = c.place.Have
		}
		voters := c.sortVoters(membership)
		if voters.halfWentBack() || len(voters.silent) == 0 && voters.oneSnapshotFromHalf() {
			return WaitForOperator, voters.wentBack
		}
		return WaitToHear, voters.silent
	case c.primary == 0:
		return WaitForPrimary, others(func(id NodeID) bool { return !c.env.Health(id).Alive })
	case c.pagesFrom != 0:
		return WaitForPages, []NodeID{c.pagesFrom}
	case c.lead != nil || !c.trusted() || c.fresh.asOf == 0 || now-c.fresh.asOf > LeaseTime:
		return WaitForCatchUp, nil
	}
	return NotWaiting, nil
}
