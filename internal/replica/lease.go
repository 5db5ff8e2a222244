package replica

import "math"

// hasPromised reports whether the copy may not back a new epoch: it holds a lease, or
// has promised to honour one. A successor's inherited lease counts too, so that
// slow disks don't cost it the election.
func (c *Copy) hasPromised() bool {
	now := c.env.Now()
	return now < max(c.promisedUntil, c.holdUntil, c.incomingUntil()) || c.lead != nil && now < c.lead.leaseUntil
}

// serving reports whether the copy is a primary that has replayed all earlier epochs.
func (c *Copy) serving() bool { return c.lead != nil && c.applied >= c.lead.servesAt }

// Claim returns the copy's line for a heartbeat to the node, if it leads a copy there.
func (c *Copy) Claim(to NodeID) (Claim, bool) {
	if c.lead.follower(to) == nil {
		return Claim{}, false
	}
	leased := c.serving() && c.env.Now() < c.lead.leaseUntil
	return Claim{Group: c.group, Epoch: c.ballot.Epoch, Applied: c.applied, Commit: c.commit, Leased: leased}, true
}

// OnClaim takes a line of a primary's heartbeat, and reports whether the copy
// supports it. The primary wrote the line after hearing what this node sent at
// askedAt, which is zero if it has heard nothing.
func (c *Copy) OnClaim(from NodeID, claim Claim, askedAt Instant) bool {
	if claim.Epoch < c.ballot.Epoch {
		c.fence(from)
		return false
	}
	c.observe(claim.Epoch)
	if c.election.released == claim.Epoch {
		return false
	}
	c.promisedUntil = c.env.Now() + LeaseTime
	c.follow(from)
	c.learnCommit(claim.Applied)
	if claim.Leased && askedAt != 0 {
		c.fresh.expect(askedAt, claim.Commit, c.applied)
	}
	return c.trusted()
}

// OnSupport extends the lease from when the supported heartbeat was sent, so an
// answer that was long on its way renews nothing.
func (c *Copy) OnSupport(from NodeID, epoch Epoch, sentAt Instant) {
	c.incoming.renew(from, epoch, sentAt)
	if f := c.lead.follower(from); f != nil && epoch == c.ballot.Epoch && sentAt > f.supportedAt {
		f.supportedAt = sentAt
		c.renewLease()
	}
}

func (c *Copy) renewLease() {
	const forever = math.MaxInt64 - LeaseTime
	c.lead.leaseUntil = 0
	if from := majorityValue(c, forever, func(f *follower) Instant { return f.supportedAt }); from != 0 {
		c.lead.leaseUntil = from + LeaseTime - leaseMargin
	}
}

// freshness tracks the moment before which a secondary has applied every acknowledged write.
type freshness struct {
	asOf Instant
	// Once index is applied, the copy is fresh as of pending.
	pending Instant
	index   Index
}

func (f *freshness) expect(asOf Instant, index, applied Index) {
	switch {
	case index <= applied:
		f.asOf = max(f.asOf, asOf)
	case f.pending <= f.asOf:
		// An older goal stays until it is met, or a busy copy would never meet one.
		f.pending, f.index = asOf, index
	}
}

func (f *freshness) reach(applied Index) {
	if applied >= f.index {
		f.asOf = max(f.asOf, f.pending)
	}
}
