package replica

import (
	"testing"
	"time"
)

func (*unsyncedEnv) ConfirmsAnswers() bool { return true }

// newServingPrimary returns copy 1 of three, with a lease and the learner 4.
func newServingPrimary() *Copy {
	c, env := newVoter()
	c.place.Want = []NodeID{1, 2, 3, 4}
	c.promote(c.Membership(), nil)
	c.commit = c.log.last()
	c.Applied(c.commit)
	c.OnSupport(2, 1, env.Now()-time.Millisecond)
	return c
}

// The two other voters may have revoked their grants, and neither the primary nor the learner would know.
func TestARevocableLeaseShowsOnlyAVoterThatItIsFresh(t *testing.T) {
	c := newServingPrimary()
	for to, want := range map[NodeID]bool{3: true, 4: false} {
		if claim, _ := c.Claim(to); !claim.Revocable || claim.Leased != want {
			t.Errorf("copy %d got %+v", to, claim)
		}
	}
}

func TestALeaseIsBindingAgainOnlyByLaterGrants(t *testing.T) {
	c := newServingPrimary()
	c.Claim(2)
	c.logVoters(Membership{Voters: c.place.Want})
	for sentAt := c.env.Now(); sentAt <= c.env.Now()+1; sentAt++ {
		c.OnSupport(2, 1, sentAt)
		c.OnSupport(3, 1, sentAt)
		if claim, _ := c.Claim(4); claim.Revocable || claim.Leased != (sentAt > c.env.Now()) {
			t.Errorf("with grants for a heartbeat of %v, the claim is %+v", sentAt, claim)
		}
	}
}

// It may have forgotten a vote for a later epoch.
func TestAClaimShowsASuspectNoFreshness(t *testing.T) {
	for _, trust := range []Trust{Trusted, Unproven} {
		c, _ := newVoter()
		c.ballot.Trust = trust
		c.OnClaim(2, Claim{Epoch: 1, Commit: 5, Leased: true, Revocable: true}, time.Millisecond)
		if isFresh := c.fresh.asOf != 0; isFresh != (trust == Trusted) {
			t.Errorf("a copy that is %v is fresh as of %v", trust, c.fresh.asOf)
		}
	}
}
