package replica

import (
	"math"
	"slices"
)

// A lease is binding or revocable, as the primary's claim says. A binding one keeps a copy from voting until it has run out, so the
// primary may rely on it. A revocable one only protects a primary that is heard: a copy that has lost its primary votes at once.
// That is safe where a majority confirms each of the primary's answers, and each secondary is a majority with the primary.

// revocableGrant is the revocable lease that a copy has granted in its epoch.
type revocableGrant struct {
	to    NodeID
	until Instant
}

func (c *Copy) hasGrantedRevocably() bool { return c.env.Now() < c.revocable.until }

func (c *Copy) hasOverThreeVoters() bool {
	return slices.ContainsFunc(c.MembershipsInForce(), func(m Membership) bool { return len(m.Voters) > 3 })
}

// hasLostPrimary reports whether the copy revokes its grant.
func (c *Copy) hasLostPrimary() bool { return c.hasGrantedRevocably() && c.env.IsLost(c.revocable.to) }

// wantsElection reports whether the copy may poll, or back another's poll.
func (c *Copy) wantsElection() bool {
	return !c.hasPromised() && (!c.hasGrantedRevocably() || c.hasLostPrimary())
}

// hasPromised reports whether the copy must refuse to vote in a new epoch, because it holds a lease or has granted a binding one. The
// lease that a successor inherits counts too, so that a slow fsync doesn't lose it the election.
func (c *Copy) hasPromised() bool {
	now := c.env.Now()
	return now < max(c.promisedUntil, c.holdUntil, c.incomingUntil()) || c.lead != nil && now < c.lead.leaseUntil
}

// serving reports whether the copy is a primary that has replayed all earlier epochs.
func (c *Copy) serving() bool { return c.lead != nil && c.applied >= c.lead.servesAt }

// Serves reports whether the copy is a primary that has applied all earlier epochs. It may lack a lease.
func (c *Copy) Serves() bool { return c.serving() }

// Confirms reports whether the copy has helped no primary after an epoch to commit anything, and tells that epoch's primary if it has.
// A read at that primary has every acknowledged write if a majority says so afterwards, whatever any clock shows.
func (c *Copy) Confirms(primary NodeID, epoch Epoch) bool {
	if c.ballot.Epoch > epoch && !c.succeeds(primary, epoch) {
		c.fence(primary)
		return false
	}
	return c.trusted()
}

// Claim returns this group's part of a heartbeat to the node, if this copy is the primary and that node has a follower.
func (c *Copy) Claim(to NodeID) (Claim, bool) {
	if c.lead.follower(to) == nil {
		return Claim{}, false
	}
	l, now := c.lead, c.env.Now()
	claim := Claim{Group: c.group, Epoch: c.ballot.Epoch, Applied: c.applied, Commit: c.commit, IsWhole: c.isAppliedWhole()}
	if claim.Revocable = c.env.ConfirmsAnswers() && !c.hasOverThreeVoters(); claim.Revocable {
		l.revocableAt = now
	}
	// A receiver that is a majority with the primary confirms the epoch by itself. Any other relies on a binding lease.
	claim.Leased = c.serving() && now < l.leaseUntil && (c.isMajorityWith(to) || LeaseStart(l.leaseUntil) > l.revocableAt)
	return claim, true
}

// OnClaim handles this group's part of a primary's heartbeat, and reports whether the copy grants the lease. The primary sent the
// claim after receiving the heartbeat that this node sent at askedAt, which is zero if it has received none.
func (c *Copy) OnClaim(from NodeID, claim Claim, askedAt Instant) bool {
	if claim.Epoch < c.ballot.Epoch {
		c.fence(from)
		return false
	}
	c.observe(claim.Epoch)
	if c.election.released == claim.Epoch {
		return false
	}
	if claim.Revocable {
		c.revocable = revocableGrant{from, c.env.Now() + LeaseTime}
	} else {
		c.promisedUntil = c.env.Now() + LeaseTime
	}
	if o := &c.outgoing; claim.Revocable && claim.Leased && from == o.successor && c.promisedUntil == o.promisedUntil {
		c.promisedUntil = 0 // the successor serves, and relies on the handover's promise no more
	}
	c.follow(from)
	if c.learnCommit(claim.Applied); claim.IsWhole {
		c.learnWholeCommit(claim.Applied)
	}
	if claim.Leased && askedAt != 0 && c.trusted() {
		c.fresh.expect(askedAt, claim.Commit, c.applied)
	}
	return c.trusted()
}

// OnSupport handles a lease grant. The lease counts from sentAt, when the primary sent the heartbeat, so a delayed grant can't
// extend it too far.
func (c *Copy) OnSupport(from NodeID, epoch Epoch, sentAt Instant) {
	c.incoming.renew(from, epoch, sentAt)
	if f := c.lead.follower(from); f != nil && epoch == c.ballot.Epoch && sentAt > f.supportedAt {
		f.supportedAt = sentAt
		c.renewLease()
	}
}

// LeaseStart returns when a node sent the heartbeat that earned it a lease with this end.
func LeaseStart(until Instant) Instant { return until - LeaseTime + leaseMargin }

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
	// asOf advances to pending once index is applied.
	pending Instant
	index   Index
}

func (f *freshness) expect(asOf Instant, index, applied Index) {
	switch {
	case index <= applied:
		f.asOf = max(f.asOf, asOf)
	case f.pending <= f.asOf:
		// An earlier index is kept until it is applied. Otherwise a busy copy would never reach the newest, and asOf would never
		// advance.
		f.pending, f.index = asOf, index
	}
}

func (f *freshness) reach(applied Index) {
	if applied >= f.index {
		f.asOf = max(f.asOf, f.pending)
	}
}
