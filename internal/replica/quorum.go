package replica

// Ticket is the number of the round of quorum reads that a held read waits for.
type Ticket uint64

// quorumReads lets a secondary answer with every acknowledged write while the
// primary is silent. Any such write is on one of the two secondaries. So they
// trade tails, and if the later log ends in an entry of their common epoch, both
// fsyncing it commits it, just as if the primary had counted them.
type quorumReads struct {
	// nonce keeps replies to an earlier process from passing for fresh ones.
	nonce uint64
	// A read is covered by the first round that starts after it arrived.
	wanted, started, confirmed Ticket
	asking, gapSent            bool
	askedAt, retryAt, giveUpAt Instant
	// level is where both logs end in the round under way, once the other copy has fsynced.
	level Index
	// applyRound is confirmed once applyIndex is applied.
	applyRound Ticket
	applyIndex Index
}

func (q *quorumReads) waiting() bool { return q.asking || q.wanted > q.started }

// abandon drops the round under way, leaving its reads to the next.
func (q *quorumReads) abandon() {
	if q.asking {
		q.asking, q.level, q.wanted = false, 0, q.started+1
	}
}

// AskQuorum returns the ticket that View.Confirmed must reach before a read
// that has just arrived may be answered.
func (c *Copy) AskQuorum() Ticket {
	q := &c.quorum
	q.wanted, q.giveUpAt = q.started+1, c.env.Now()+levelTimeout
	return q.wanted
}

func (c *Copy) startLevelling() {
	q := &c.quorum
	if q.asking || q.wanted <= q.started || !c.trusted() {
		return
	}
	q.started++
	q.asking, q.gapSent, q.level = true, false, 0
	q.askedAt, q.retryAt = c.env.Now(), c.env.Now()+levelRetry
	// The primary is asked too only when the other secondary can't be.
	askPrimary := true
	for _, id := range c.log.membership().Voters {
		if id != c.self && id != c.primary && c.env.Health(id).Alive {
			c.sendTail(id, c.commit, q.nonce+uint64(q.started))
			askPrimary = false
		}
	}
	if askPrimary && c.primary != 0 {
		c.sendTail(c.primary, c.commit, q.nonce+uint64(q.started))
	}
}

func (c *Copy) tickQuorum() {
	q, now := &c.quorum, c.env.Now()
	switch {
	case now > q.giveUpAt:
		q.asking, q.level, q.wanted = false, 0, q.started
	case q.asking && q.level == 0 && now >= q.retryAt:
		q.gapSent, q.retryAt = false, now+min(now-q.askedAt, maxLevelRetry)
		for _, id := range c.log.membership().Voters {
			if id != c.self {
				c.sendTail(id, c.commit, q.nonce+uint64(q.started))
			}
		}
	}
}

// tail fills m with the log's end and, if that is of this epoch, the entries
// after an index. Only then is the log known to be a prefix of the primary's.
func (c *Copy) tail(m *Message, after Index) *Message {
	m.End, m.Commit = c.log.end(), c.commit
	if m.End.Epoch == c.ballot.Epoch {
		after = min(max(after, c.log.base), m.End.Index)
		m.Prev = c.log.position(after)
		if m.Nonce == 0 || c.worthLevelling(after) {
			m.Entries = c.log.appendEntries(nil, after, m.End.Index, maxInflightBytes)
		}
	}
	return m
}

// worthLevelling reports whether a read may cost the entries after an index. A
// longer gap is the primary's to fill: reading it from disk for every round of
// every group would slow this node, and so bring still more quorum reads.
func (c *Copy) worthLevelling(after Index) bool {
	return after+maxLevelReads >= c.log.lastEvicted() && c.log.weight(after, c.log.last()) < maxInflightBytes
}

func (c *Copy) sendTail(to NodeID, after Index, nonce uint64) {
	c.send(to, c.tail(&Message{Kind: Level, Nonce: nonce}, after))
}

// takeTail reports whether the log now holds all that the sender's may have committed.
func (c *Copy) takeTail(m *Message) bool {
	if m.End.Epoch != c.ballot.Epoch {
		return c.log.end().Epoch == c.ballot.Epoch
	}
	if c.lead == nil {
		c.accept(m.Prev, m.Entries)
	}
	end := c.log.end()
	return end.Epoch == c.ballot.Epoch && end.Index >= m.End.Index
}

func (c *Copy) onLevel(m *Message) {
	level := c.takeTail(m)
	if m.Nonce == 0 || !c.trusted() {
		return
	}
	if !level {
		c.send(m.From, &Message{Kind: LevelReply, Nonce: m.Nonce, Refused: true, Commit: c.verified()})
		return
	}
	after := m.Commit
	if c.log.has(m.End) {
		after = m.End.Index
	}
	reply := c.tail(&Message{Kind: LevelReply, Nonce: m.Nonce}, after)
	if c.stored == c.log.last() {
		c.send(m.From, reply)
	} else {
		c.sendDurable(m.From, reply)
	}
}

func (c *Copy) onLevelReply(m *Message) {
	q := &c.quorum
	if c.lead != nil || !q.asking || q.level != 0 || m.Nonce != q.nonce+uint64(q.started) || m.Trust != Trusted {
		return
	}
	if m.Refused {
		// The other log is shorter than this one's committed part: send the gap, if it is small.
		// That may not help, so it is tried once for each retry, or the two would go on for ever.
		if !q.gapSent && m.Commit < c.commit && m.Commit >= c.log.base && c.worthLevelling(m.Commit) {
			q.gapSent = true
			c.sendTail(m.From, m.Commit, m.Nonce)
		}
		return
	}
	if !c.takeTail(m) || m.End.Index == 0 || !c.isMajorityWith(m.From) {
		return
	}
	q.level = m.End.Index
	c.commitLevelled()
}

// isMajorityWith reports whether this copy and the other are a majority of every membership that may be in force.
func (c *Copy) isMajorityWith(other NodeID) bool {
	for _, r := range c.log.membershipsFrom(c.commit) {
		if !r.has(c.self) || !r.has(other) || r.majority() > 2 {
			return false
		}
	}
	return true
}

func (c *Copy) commitLevelled() {
	q := &c.quorum
	if !q.asking || q.level == 0 || c.stored < q.level {
		return
	}
	c.commit = max(c.commit, q.level)
	q.applyRound, q.applyIndex, q.asking, q.level = q.started, q.level, false, 0
	q.reach(c.applied)
}

func (q *quorumReads) reach(applied Index) {
	if applied >= q.applyIndex {
		q.confirmed = q.applyRound
	}
}
