package replica

import "time"

const (
	// LateCommit is a wait for a commit that no healthy primary has, and that an ordinary handover would not outlast.
	LateCommit = 250 * time.Millisecond
	// shortLease is how little of its lease a primary has left, at some tick, if its round trips take as long as LateCommit.
	shortLease = 100 * time.Millisecond
	// laggingHandoverWait takes the place of handoverWait for a primary that lags.
	laggingHandoverWait = 1500 * time.Millisecond
)

// Slowness says why a node leaves its primaries to its peers. It is empty for a node that doesn't.
type Slowness string

// The causes of slowness.
const (
	AnswersLate        Slowness = "answers_late"
	CommitsLate        Slowness = "commits_late"
	HasOldMap          Slowness = "old_map"
	TakesNoConnections Slowness = "takes_no_connections"
)

// CommitLag returns how long a primary's oldest uncommitted entry has waited, or zero.
func (c *Copy) CommitLag() time.Duration {
	if c.lead == nil || c.commit == c.log.last() {
		return 0
	}
	wall, _ := c.env.Stamp()
	return time.Duration(max(0, wall-c.log.slot(c.commit+1).stamp)) * time.Millisecond
}

// lags reports whether the primary's node is so slow that it can't meet the conditions of an ordinary handover. No follower keeps up
// with such a primary or stays fresh, through no fault of its own, and the log takes long to drain.
func (c *Copy) lags() bool {
	if !c.env.Health(c.self).Slow {
		return false
	}
	now := c.env.Now()
	return c.CommitLag() > LateCommit || now > max(c.lead.leaseUntil-shortLease, c.lead.votersSince+LeaseTime)
}

// OthersSuffice reports whether a primary's followers could commit without it, counting only those that are trusted, are on healthy
// nodes and pass the test.
func (c *Copy) OthersSuffice(test func(NodeID) bool) bool {
	return c.log.membership().IsMajority(func(id NodeID) bool {
		f, health := c.lead.follower(id), c.env.Health(id)
		return f != nil && f.pace != loading && health.Fit && !health.Slow && !health.Full && c.supportsAtAll(f) && test(id)
	})
}

// supportsAtAll reports whether the follower grants leases, which only a trusted copy does, however late they arrive.
func (c *Copy) supportsAtAll(f *follower) bool {
	return f.supportedAt != 0 && c.env.Now()-f.supportedAt < stallLimit
}
