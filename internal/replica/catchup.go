package replica

// catchUpStepBytes is what a paced follower is sent at a time: under a
// millisecond of reading, however small the entries.
const catchUpStepBytes = 16 << 10

// paced reports whether the follower's next entries must wait for the node's
// leave. Those that are no longer in memory cost a disk read each, and a node
// that returns wants them for all its groups at once. That would starve reads,
// so it is done at full speed only when commits wait for it.
func (c *Copy) paced(f *follower) bool {
	if f.sent >= c.log.lastEvicted() || f.id == c.lead.successor {
		return false
	}
	membership, without := c.log.membership(), 1
	for _, other := range c.lead.followers {
		if other != f && membership.has(other.id) && c.keepsUp(other) && other.sent >= c.log.lastEvicted() {
			without++
		}
	}
	return without >= membership.majority()
}

// stream sends a follower what it lacks, as far as its window and pace allow.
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
		c.env.CaughtUpBy(int(f.sent-from), c.log.weight(from, f.sent), !c.paced(f))
	}
}

// switchToCheckpoint switches a follower that lacks many applied entries from the log to a
// checkpoint, a fresh one if need be: loading state is much faster than building it.
func (c *Copy) switchToCheckpoint(f *follower) {
	if f.pace != streaming || f.sent >= c.log.lastEvicted() || !c.env.PrefersPages(c.log.weight(f.sent, c.applied)) {
		return
	}
	f.pace, f.loadsTo, f.resendAt = loading, c.checkpoint, 0
	if c.env.PrefersPages(c.log.weight(c.checkpoint, c.applied)) {
		f.loadsTo = c.applied
		c.env.RequestCheckpoint()
	}
}

// CheckpointFailed sends the followers that were waiting for it back to the log.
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
