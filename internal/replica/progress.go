package replica

import "math"

// Committed adds to dst the entries that are ready to apply, up to about limit bytes.
func (c *Copy) Committed(dst []Entry, limit uint64) []Entry {
	return c.log.appendEntries(dst, c.applied, c.commit, limit)
}

// Applied reports that the state machine has reached the index.
func (c *Copy) Applied(i Index) {
	c.applied = max(c.applied, i)
	c.fresh.reach(c.applied)
	c.quorum.reach(c.applied)
}

// Replayed reports whether fewer than nearBytes of the copy's committed entries remain to be applied.
func (c *Copy) Replayed() bool { return c.log.weight(c.applied, c.commit) < nearBytes }

// Backlog returns about how many bytes are committed and not yet applied.
func (c *Copy) Backlog() uint64 { return c.log.weight(c.applied, c.commit) }

// Awaited reports whether clients wait for what the copy applies: it is the primary or a candidate, or quorum reads are waiting.
func (c *Copy) Awaited() bool {
	q := &c.quorum
	return c.lead != nil || c.election.votes != nil || q.waiting() || q.applyTicket > q.confirmed
}

// Follows reports whether the copy has a primary, and less than so many bytes to apply.
func (c *Copy) Follows(within uint64) bool {
	return c.primary != 0 && c.log.weight(c.applied, c.commit) < within
}

// Evict drops from memory the data that is on disk and not about to be used.
func (c *Copy) Evict() {
	through := c.applied
	if !c.Replayed() {
		through = c.log.last() // a backlog is read back from disk when it is applied
	}
	if c.lead != nil {
		for _, f := range c.lead.followers {
			if f.sent < through && c.keepsUp(f) {
				through = f.sent
			}
		}
	}
	c.log.evict(min(through, c.stored))
}

// BaseAt describes a checkpoint of the state machine at a committed index.
func (c *Copy) BaseAt(i Index) Base { return c.log.baseAt(i) }

// Checkpointed reports that a checkpoint at the index has been saved.
func (c *Copy) Checkpointed(i Index) { c.checkpoint = max(c.checkpoint, i) }

// Pin returns the address and stamp of the first entry after the checkpoint. The
// write-ahead log must be kept from there.
func (c *Copy) Pin() (at Address, stamp int64, ok bool) { return c.entryAfter(c.checkpoint) }

func (c *Copy) entryAfter(i Index) (at Address, stamp int64, ok bool) {
	if i == c.log.last() {
		return 0, 0, false
	}
	s := c.log.slot(i + 1)
	return s.at, s.stamp, true
}

// Stuck returns the entries after the checkpoint if none of them is committed,
// so that no new checkpoint can free the write-ahead log of them. It leaves a relayed
// annex out, which is about to commit, and may be too large for the memory.
func (c *Copy) Stuck() []Entry {
	if c.commit > c.checkpoint || c.stored < c.log.last() {
		return nil
	}
	if c.env.Now() < c.relayingUntil || c.log.weight(c.checkpoint, c.log.last()) > maxStuckBytes {
		return nil
	}
	return c.log.appendEntries(nil, c.checkpoint, c.log.last(), math.MaxUint64)
}

// Moved records that an entry is also durable at a later address. It is ignored if the entry has been truncated since. It is also
// ignored if any entry has committed since the checkpoint, because an applier may be reading that entry from its old address.
func (c *Copy) Moved(e Entry, to Address) {
	if c.commit == c.checkpoint && e.Index > c.log.base && c.log.has(e.Position) && c.log.slot(e.Index).at == e.At {
		c.log.move(e.Index, to)
	}
}

// Owed returns the address of the first entry that a live follower has yet to get. If the log were trimmed past it, that follower
// would have to fetch a checkpoint.
func (c *Copy) Owed() (at Address, ok bool) {
	if c.lead == nil {
		return 0, false
	}
	after := c.log.last()
	for _, f := range c.lead.followers {
		switch {
		case !c.env.Health(f.id).Alive || c.leavesOut(f):
		case f.pace == loading:
			after = c.log.base
		default:
			after = min(after, max(f.sent, c.log.base))
		}
	}
	if after == c.log.last() {
		return 0, false
	}
	return c.log.slot(after + 1).at, true
}

// Oldest returns the address and stamp of the log's first entry.
func (c *Copy) Oldest() (at Address, stamp int64, ok bool) { return c.entryAfter(c.log.base) }

// Trim forgets the checkpointed entries whose records lie before the address.
func (c *Copy) Trim(before Address) { c.log.compact(min(c.checkpoint, c.log.lastBelow(before))) }

// LastStamp is the stamp of the last entry.
func (c *Copy) LastStamp() int64 { return c.log.slot(c.log.last()).stamp }

// AppliedStamp is the stamp of the last applied entry. It is after LastStamp while a rewind waits to be applied.
func (c *Copy) AppliedStamp() int64 { return c.log.slot(c.applied).stamp }

// Ballot returns the copy's epoch, vote and trust.
func (c *Copy) Ballot() Ballot { return c.ballot }

// Membership returns the newest membership that the copy knows of.
func (c *Copy) Membership() Membership { return c.newestMembership() }

// MembershipsInForce returns all that the next commit or election may go by. The slice is valid until the log changes.
func (c *Copy) MembershipsInForce() []Membership { return c.log.membershipsFrom(c.commit) }

// Voters returns the voters of that membership.
func (c *Copy) Voters() []NodeID { return c.newestMembership().Voters }

// Indexes returns the copy's checkpointed, applied and committed indexes, and the end of its log.
func (c *Copy) Indexes() (checkpoint, applied, commit Index, end Position) {
	return c.checkpoint, c.applied, c.commit, c.log.end()
}
