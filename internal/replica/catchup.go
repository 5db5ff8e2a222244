package replica

import "time"

// catchUpStepBytes is how much a rate-limited follower is sent at a time. Reading it takes under a millisecond, however small the
// entries.
const catchUpStepBytes = 16 << 10

// farEntries are what a busy shard logs in about half a second.
const farEntries = 32

// catchesUp reports whether a secondary is stale, and knows of a long backlog. A read would wait there for longer than any caller does.
func (c *Copy) catchesUp() bool {
	isStale := c.fresh.asOf == 0 || c.fresh.pending-c.fresh.asOf > MaxStaleness
	return c.lead == nil && isStale && (c.fresh.index > c.applied+farEntries || !c.Replayed())
}

// paced reports whether the follower's next entries are subject to the node's rate limit (Env.MayCatchUp). Each entry that has
// left memory costs a disk read, and a returning node needs such entries for all its groups at once, which would delay clients'
// reads. So the limit applies unless commits or a handover depend on this follower.
func (c *Copy) paced(f *follower) bool {
	if f.sent >= c.log.lastEvicted() || f.id == c.lead.successor {
		return false
	}
	return c.log.membership().IsMajority(func(id NodeID) bool {
		other := c.lead.follower(id)
		return id == c.self || other != f && (c.keepsUp(other) || c.awaitsFirstAck(other)) && other.sent >= c.log.lastEvicted()
	})
}

// awaitsFirstAck reports whether a new primary has yet to learn if a follower keeps up. It most likely does, and a node that wins
// many elections at once would otherwise read all their logs back for the third copy.
func (c *Copy) awaitsFirstAck(f *follower) bool {
	return f.pace == searching && c.env.Health(f.id).Alive && c.env.Now()-c.lead.electedAt < resendWait
}

// stream sends a follower the entries that it lacks, within maxInflightBytes and the rate limit.
func (c *Copy) stream(f *follower) {
	for f.pace == streaming && f.sent < c.log.last() && c.log.weight(f.match, f.sent) < maxInflightBytes {
		paced, from := c.paced(f), f.sent
		if paced && !c.env.MayCatchUp() {
			return
		}
		if f.match == f.sent {
			f.resendAt = c.env.Now() + resendWait
		}
		if !paced {
			f.sent = c.sendEntries(f, maxMessageBytes)
			continue
		}
		f.sent = c.sendEntries(f, catchUpStepBytes)
		span := time.Duration(c.log.slot(f.sent).stamp-c.log.slot(from+1).stamp) * time.Millisecond
		c.env.CaughtUpBy(int(f.sent-from), c.log.weight(from, f.sent), span, !c.paced(f))
	}
}

// switchToCheckpoint offers a checkpoint in place of the log to a follower that lacks many applied entries.
// Loading state is much faster than replaying it.
//
// A voter on a full node, and any follower of a damaged primary, is sent the log for as long as there is one, also if it had been
// offered a checkpoint.
func (c *Copy) switchToCheckpoint(f *follower) {
	if c.env.Health(f.id).Full && c.log.membership().has(f.id) || !c.env.CanSendPages() {
		if f.pace == loading && f.sent >= c.log.base {
			f.pace, f.resendAt = searching, 0
		}
		return
	}
	if f.pace != streaming || f.sent >= c.log.lastEvicted() || !c.env.PrefersPages(c.log.weight(f.sent, c.applied)) {
		return
	}
	c.beginLoading(f, c.checkpoint)
}

// beginLoading has a follower wait for a checkpoint that reaches an index. If the last is so old that the follower would need another right
// after it, that is a new one.
func (c *Copy) beginLoading(f *follower, atLeast Index) {
	f.pace, f.loadsTo, f.resendAt = loading, atLeast, 0
	if c.env.CanSendPages() && c.env.PrefersPages(c.log.weight(c.checkpoint, c.applied)) {
		f.loadsTo = c.applied
		c.env.RequestCheckpoint()
	}
}

// CheckpointFailed resumes sending log entries to the followers that were waiting for a new checkpoint.
func (c *Copy) CheckpointFailed() {
	if c.lead == nil {
		return
	}
	for _, f := range c.lead.followers {
		if f.pace == loading && f.loadsTo > c.checkpoint {
			f.pace, f.resendAt = searching, 0
		}
	}
}
