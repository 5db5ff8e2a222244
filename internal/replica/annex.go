package replica

// A secondary that is far behind can acknowledge nothing until it has caught up, which takes longer the larger the state is. If commits
// need it meanwhile, the primary also sends it the newest entries, and it keeps those in a second log, its annex. Its own log and state catch
// up as always, and the annex is dropped once they have passed it. Nothing in an annex is ever applied.
//
//   - An annex begins after an entry that a majority has in its own logs, and that this copy lacks. So each committed entry stays on
//     a majority's disks, and every majority has a copy whose log can take the annex.
//   - The copy votes by the end of its annex, and is no candidate. It takes no part in tail exchanges, but tells that end.
//   - If it loses its primary, it relays the annex to the other voters, so that one of them can win.
//   - An annex helps to commit no change of voters, since the copies that leave may be those that have the earlier entries.
//
// annexstream.go has the primary's side, and journal/an-annex-for-new-entries.md the reasons.

// end is where the copy's log or its annex ends, whichever is later.
func (c *Copy) end() Position {
	if c.annex != nil && c.log.end().Before(c.annex.end()) {
		return c.annex.end()
	}
	return c.log.end()
}

// Annex returns the positions after which the copy's annex begins, and at which it ends. Both are zero if it has none.
func (c *Copy) Annex() (base, end Position) {
	if c.annex == nil {
		return base, end
	}
	return c.annex.position(c.annex.base), c.annex.end()
}

// AnnexPin returns the address of the annex's first entry. The write-ahead log must be kept from there.
func (c *Copy) AnnexPin() (at Address, ok bool) {
	if c.annex == nil || c.annex.last() == c.annex.base {
		return 0, false
	}
	return c.annex.slot(c.annex.base + 1).at, true
}

func (c *Copy) onAnnex(m *Message) {
	c.follow(m.From)
	if !c.trusted() { // a suspect's acknowledgements count for nothing
		return
	}
	if c.annex == nil || !c.annex.has(m.Prev) {
		if end, ok := c.accept(m.Prev, m.Entries); ok {
			c.acknowledge(m.From, end)
			return
		}
		if base, _ := c.Annex(); !m.IsWhole || m.Prev.Index <= base.Index {
			c.refuseAnnex(m)
			return
		}
		c.annex = NewLog(Base{Position: m.Prev})
		c.env.SaveAnnex(m.Prev)
		c.quorum.abandon()
	}
	if from, ok := c.AnnexPin(); ok && !c.env.MayExtendAnnex(from) {
		return
	}
	end := m.Prev
	for _, e := range m.Entries {
		if end = e.Position; !c.annex.has(end) {
			e.At, e.Evicted = c.env.SaveAnnexEntry(e), true
			c.annex.put(&e, len(e.Data))
		}
	}
	c.sendDurable(m.From, &Message{Kind: AnnexAck, End: end})
}

func (c *Copy) refuseAnnex(m *Message) {
	retryAt, end := c.Annex()
	if m.Prev.Index > end.Index {
		retryAt = end
	}
	c.send(m.From, &Message{Kind: AnnexAck, Refused: true, Prev: m.Prev, End: retryAt, Commit: c.wholeCommit})
}

// learnWholeCommit takes this epoch's primary's word that the entries up to an index are committed without any annex.
func (c *Copy) learnWholeCommit(i Index) {
	c.wholeCommit = max(c.wholeCommit, i)
	if c.annex != nil && i >= c.annex.last() {
		c.dropAnnex()
	}
}

func (c *Copy) dropPassedAnnex() {
	if c.annex != nil && !c.log.end().Before(c.annex.end()) {
		c.dropAnnex()
	}
}

func (c *Copy) dropAnnex() {
	if c.annex != nil {
		c.annex = nil
		c.env.SaveAnnex(Position{})
	}
}

// offerAnnex takes the place of a poll. It goes by the map, since the copy's own log may name voters that are long gone.
func (c *Copy) offerAnnex() {
	if c.env.Now() < c.relayingUntil {
		return
	}
	for _, id := range c.place.Holders() {
		if id != c.self && !c.env.IsLost(id) {
			c.relay(id, c.annex.base, 0)
		}
	}
}

func (c *Copy) relay(to NodeID, after Index, limit uint64) {
	entries := c.annex.appendEntries(nil, after, c.annex.last(), limit)
	c.send(to, &Message{Kind: Relay, Prev: c.annex.position(after), Entries: entries, End: c.annex.end()})
}

// onRelay replaces only entries that this copy can't have helped to commit, since its log ends before the annex.
func (c *Copy) onRelay(m *Message) {
	if c.lead != nil || !c.wantsElection() || !c.log.end().Before(m.End) || m.End.Before(c.end()) {
		return
	}
	shared, ok := c.accept(m.Prev, m.Entries)
	if !ok {
		return
	}
	// The annex may be of an earlier epoch, so it says nothing of this one's primary. Any votes were for another log.
	c.matched, c.election.polls, c.election.votes = 0, nil, nil
	// An annex may be gigabytes, and none of it is applied before the election. So it comes at the disk's pace, and doesn't stay in memory.
	c.log.evict(c.stored)
	c.relayingUntil = c.env.Now() + stallLimit
	c.sendDurable(m.From, &Message{Kind: RelayReply, End: c.log.end(), Commit: shared.Index})
}

func (c *Copy) onRelayReply(m *Message) {
	if c.annex == nil {
		return
	}
	after := max(m.Commit, c.annex.base)
	if c.annex.has(m.End) {
		after = m.End.Index
	}
	if last := c.annex.last(); after < last && c.env.Synced(c.annex.slot(last).at) { // the entries are read back from disk
		c.relayingUntil = c.env.Now() + resendWait
		c.relay(m.From, after, maxMessageBytes)
	}
}
