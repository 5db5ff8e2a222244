package replica

func (c *Copy) onAppend(m *Message) {
	c.follow(m.From)
	end, ok := c.accept(m.Prev, m.Entries)
	if !ok {
		retryAt := c.verified()
		if m.Prev.Index > c.log.last() {
			retryAt = c.log.last()
		}
		c.send(m.From, &Message{Kind: Ack, Refused: true, Prev: m.Prev, End: Position{Index: retryAt}})
		return
	}
	c.pagesFrom = 0
	c.learnOrigin(m)
	if c.learnCommit(m.Commit); m.IsWhole {
		c.learnWholeCommit(m.Commit)
	}
	c.acknowledge(m.From, end)
}

// follow records a message from this epoch's primary, and postpones the next poll.
func (c *Copy) follow(primary NodeID) {
	if c.election.released == c.ballot.Epoch {
		return
	}
	if c.primary != primary && c.recovery != nil {
		c.recovery.probeAt = 0
	}
	c.primary = primary
	c.election.polls, c.election.votes, c.election.failures = nil, nil, 0
	c.election.isEarly, c.election.refused = false, nil
	c.deferStanding(LeaseTime)
}

// accept appends entries from the log of this epoch's primary, and returns the last position that the two logs now share. It
// returns false if this log doesn't hold prev.
func (c *Copy) accept(prev Position, entries []Entry) (Position, bool) {
	for len(entries) > 0 && prev.Index < c.commit {
		prev, entries = entries[0].Position, entries[1:]
	}
	if prev.Index < c.commit {
		return c.log.position(c.commit), true
	}
	if !c.log.has(prev) {
		return prev, false
	}
	for _, e := range entries {
		if !c.log.has(e.Position) {
			c.save(e)
		}
		prev = e.Position
	}
	c.matched = max(c.matched, prev.Index)
	return prev, true
}

// verified is how far the log is known to equal that of this epoch's primary.
func (c *Copy) verified() Index {
	if end := c.log.end(); end.Epoch == c.ballot.Epoch {
		return end.Index
	}
	return max(c.matched, c.commit)
}

func (c *Copy) learnCommit(i Index) { c.commit = max(c.commit, min(i, c.verified())) }

func (c *Copy) onOffer(m *Message) {
	c.follow(m.From)
	if end, ok := c.accept(m.Prev, nil); ok {
		c.acknowledge(m.From, end)
		return
	}
	c.pagesFrom = m.From
	c.send(m.From, &Message{Kind: Ack, Refused: true, Prev: m.Prev, End: Position{Index: c.verified()}})
}

// Reload is Install for a copy that can't read its state, or has no memory to apply its log.
// It also takes a checkpoint that the copy has passed, if the log still has the entries after it.
// The copy then starts again as after a crash, with all its votes and acknowledgements.
func (c *Copy) Reload(b Base, save func(dropLog bool)) bool {
	if b.Index > c.commit {
		return c.Install(b, save)
	}
	if !c.log.has(b.Position) {
		return false
	}
	c.Resign()
	save(false)
	c.log.compact(b.Index)
	stored := c.stored
	*c = *New(c.env, c.self, c.group, c.place, Saved{Ballot: c.ballot, Log: c.log, Annex: c.annex, Commit: c.commit})
	c.stored, c.unstored = stored, true
	return true
}

// LogBase is the index of the oldest checkpoint that Reload would take.
func (c *Copy) LogBase() Index { return c.log.base }

// PagesFrom names the node whose checkpoint the copy needs, or is zero.
func (c *Copy) PagesFrom() NodeID { return c.pagesFrom }

// Install replaces the copy's state with a fetched checkpoint that is already durable on its disk. It returns false if the copy
// is a primary, or has committed that far. Otherwise it calls save, which must record the checkpoint and, with dropLog, that the
// entries saved so far are void. The node must then swap in the new state machine.
func (c *Copy) Install(b Base, save func(dropLog bool)) bool {
	c.pagesFrom = 0
	if c.lead != nil || b.Index <= c.commit {
		return false
	}
	c.observe(b.Epoch)
	dropLog := !c.log.has(b.Position)
	save(dropLog)
	if dropLog {
		c.log, c.stored, c.matched = NewLog(b), min(c.stored, c.commit), 0
	}
	c.log.compact(b.Index)
	c.checkpoint, c.applied, c.commit, c.unstored = b.Index, b.Index, b.Index, true
	if c.primary != 0 {
		c.acknowledge(c.primary, b.Position)
	}
	return true
}

// acknowledge tells a primary how far the log is fsynced.
func (c *Copy) acknowledge(primary NodeID, end Position) {
	c.sendDurable(primary, &Message{Kind: Ack, End: end})
}
