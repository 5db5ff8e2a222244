package replica

import (
	"testing"
	"time"
)

// Heartbeats and entries have a connection each, and a node with only one of them can't stay primary.
func TestASuccessorMustAnswerBothHeartbeatsAndEntries(t *testing.T) {
	longAgo := new(unsyncedEnv).Now() - LeaseTime
	for name, test := range map[string]struct {
		change    func(*follower)
		successor NodeID
	}{
		"both":            {func(*follower) {}, 2},
		"only entries":    {func(f *follower) { f.supportedAt = longAgo }, 0},
		"only heartbeats": {func(f *follower) { f.match, f.advancedAt = f.match-1, longAgo }, 0},
	} {
		c := newServingPrimary()
		c.place.Want = []NodeID{2, 1, 3}
		f := c.lead.follower(2)
		f.trusted, f.pace, f.match = true, streaming, c.log.last()
		test.change(f)
		if got := c.chooseSuccessor(); got != test.successor {
			t.Errorf("beside a follower that answers %s, the successor is %d", name, got)
		}
	}
}

// Reads would otherwise wait for the reply to its first heartbeat.
func TestASuccessorsLeaseBeginsWithTheOldPrimarysPromise(t *testing.T) {
	c, env := newVoter()
	c.stand(true)
	promise := env.Now() + 100*time.Millisecond
	c.incoming.from, c.incoming.epoch, c.incoming.until = 2, c.ballot.Epoch, promise
	c.promote(c.Membership(), nil)
	c.commit = c.log.last()
	c.Applied(c.commit)
	if v := c.View(); !c.Serves() || v.LeaseUntil != promise {
		t.Errorf("with a promise until %v, the view is %+v", promise, v)
	}
}
