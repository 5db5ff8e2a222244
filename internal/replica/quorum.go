package replica

import "slices"

// Ticket is the number of the tail exchange that a held quorum read waits for.
type Ticket uint64

// quorumReads lets a secondary answer with every acknowledged write while the primary is slow or silent. Each such write is on at
// least one of the two secondaries. So they send each other the tails of their logs, which is called a tail exchange. If the
// longer log ends in an entry of their common epoch, that entry is committed once both have fsynced it, just as if the primary
// had counted them. Among the four voters of a move, the exchange may need two replies with the same end.
//
// If the reader has committed as much as either log holds, there is nothing to exchange, and the epochs don't matter. So the planned
// successor, which is called the stand-in, commits what a silent primary has left behind, and can then answer through its election.
type quorumReads struct {
	// nonce keeps a reply that was meant for an earlier process from being accepted.
	nonce uint64
	// These number the exchanges. A read must wait for the first exchange that starts after it arrived.
	wanted, started, confirmed Ticket
	asking, gapSent            bool
	// standsIn says that the copy has begun an exchange for its primary's present silence.
	standsIn                   bool
	askedAt, retryAt, giveUpAt Instant
	// replied are the copies whose fsynced logs end at repliedEnd, in the current exchange. level is that index, once they are a majority
	// with this copy.
	replied           []NodeID
	repliedEnd, level Index
	// The exchange applyTicket becomes confirmed once applyIndex is applied.
	applyTicket Ticket
	applyIndex  Index
}

func (q *quorumReads) waiting() bool { return q.asking || q.wanted > q.started }

func (q *quorumReads) forget(id NodeID) {
	q.replied = slices.DeleteFunc(q.replied, func(other NodeID) bool { return other == id })
}

// abandon gives up the current exchange. Its reads wait for the next.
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
	if q.asking || q.wanted <= q.started || !c.trusted() || c.annex != nil {
		return
	}
	q.started++
	q.asking, q.gapSent, q.level = true, false, 0
	q.replied, q.repliedEnd = q.replied[:0], 0
	q.askedAt, q.retryAt = c.env.Now(), c.env.Now()+levelRetry
	// The primary is asked only if the other secondary is not alive.
	askPrimary := true
	for _, id := range c.votersInForce() {
		if id != c.self && id != c.primary && c.env.Health(id).Alive && !c.env.IsLost(id) {
			c.sendTail(id, c.commit, q.nonce+uint64(q.started))
			askPrimary = false
		}
	}
	if askPrimary && c.primary != 0 && c.lead == nil {
		c.sendTail(c.primary, c.commit, q.nonce+uint64(q.started))
	}
}

func (c *Copy) tickQuorum() {
	q, now := &c.quorum, c.env.Now()
	standsIn := c.primary != 0 && c.env.IsSilent(c.primary) && c.rank() == 0 && !c.hasOverThreeVoters()
	if standsIn && !q.standsIn {
		c.AskQuorum()
	}
	switch q.standsIn = standsIn; {
	case now > q.giveUpAt:
		q.asking, q.level, q.wanted = false, 0, q.started
	case q.asking && q.level == 0 && now >= q.retryAt:
		q.gapSent, q.retryAt = false, now+min(now-q.askedAt, maxLevelRetry)
		for _, id := range c.votersInForce() {
			if id != c.self && !c.env.IsLost(id) {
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

// worthLevelling reports whether the entries after an index are few enough to send in a tail exchange. A longer gap is left to
// the primary. Reading it from disk for every exchange of every group would slow this node, and so cause still more quorum reads.
func (c *Copy) worthLevelling(after Index) bool {
	return after+maxLevelReads >= c.log.lastEvicted() && c.log.weight(after, c.log.last()) < maxInflightBytes
}

func (c *Copy) sendTail(to NodeID, after Index, nonce uint64) {
	if c.lead != nil { // its entries go in Appends
		after = c.log.last()
	}
	c.send(to, c.tail(&Message{Kind: Level, Nonce: nonce}, after))
}

// acceptTail appends the sender's tail, and reports whether this log now holds every entry that may be committed in the sender's.
func (c *Copy) acceptTail(m *Message) bool {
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
	level := c.acceptTail(m)
	if m.Nonce == 0 || !c.trusted() {
		return
	}
	if !level || c.annex != nil {
		c.tellLogEnd(m)
		return
	}
	after := m.Commit
	if c.log.has(m.End) {
		after = m.End.Index
	}
	reply := c.tail(&Message{Kind: LevelReply, Nonce: m.Nonce, HasEnd: true}, after)
	if c.stored == c.log.last() {
		c.send(m.From, reply)
	} else {
		c.tellLogEnd(m)
		c.sendDurable(m.From, reply)
	}
}

// tellLogEnd is the reply of a copy that can't say that it has fsynced the sender's tail.
func (c *Copy) tellLogEnd(level *Message) {
	if level.Nonce != 0 {
		c.send(level.From, &Message{Kind: LevelReply, Nonce: level.Nonce, Refused: true, Commit: c.verified(), End: c.end(), HasEnd: true})
	}
}

func (q *quorumReads) awaits(m *Message) bool {
	return q.asking && m.Nonce == q.nonce+uint64(q.started) && m.Trust == Trusted
}

// onLogEnd ends an exchange if the copy has committed all that is in the two logs, one of which has each acknowledged write. What a
// primary has logged itself doesn't count, since it acknowledges only what it has applied.
func (c *Copy) onLogEnd(m *Message) {
	q, own, other := &c.quorum, c.log.last(), m.End.Index
	if c.lead != nil {
		own = c.lead.inherited
	}
	if c.lead != nil && m.End.Epoch == c.ballot.Epoch {
		other = 0
	}
	if m.HasEnd && q.awaits(m) && c.commit >= max(own, other) && m.Epoch.Branch() == c.ballot.Epoch.Branch() && c.isMajorityWith(m.From) {
		c.endExchange(c.commit)
	}
}

func (c *Copy) onLevelReply(m *Message) {
	q := &c.quorum
	if c.lead != nil || q.level != 0 || !q.awaits(m) {
		return
	}
	if m.Refused {
		// The other log is shorter than this one's committed part: send the gap, if it is small. The other copy may refuse again,
		// so the gap is sent only once for each retry, which prevents an endless loop.
		if !q.gapSent && m.Commit < c.commit && m.Commit >= c.log.base && c.worthLevelling(m.Commit) {
			q.gapSent = true
			c.sendTail(m.From, m.Commit, m.Nonce)
		}
		return
	}
	if !c.acceptTail(m) || m.End.Index == 0 {
		return
	}
	if m.End.Index < q.repliedEnd {
		c.sendTail(m.From, c.commit, m.Nonce)
		return
	}
	q.forget(m.From)
	if m.End.Index > q.repliedEnd {
		for _, id := range q.replied {
			c.sendTail(id, c.commit, m.Nonce)
		}
		q.replied, q.repliedEnd = q.replied[:0], m.End.Index
	}
	if q.replied = append(q.replied, m.From); c.isMajorityWith(q.replied...) {
		q.level = q.repliedEnd
		c.commitLevelled()
	}
}

// votersInForce returns those of every membership that may be in force.
func (c *Copy) votersInForce() []NodeID {
	voters := slices.Clip(c.log.membership().Voters)
	for _, r := range c.log.membershipsFrom(c.commit) {
		for _, id := range r.Voters {
			if !slices.Contains(voters, id) {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

// isMajorityWith reports whether this copy and some others are a majority of every membership that may be in force.
func (c *Copy) isMajorityWith(others ...NodeID) bool {
	for _, r := range c.log.membershipsFrom(c.commit) {
		isMajority := r.IsMajority(func(id NodeID) bool { return id == c.self || slices.Contains(others, id) })
		if !r.has(c.self) || !isMajority {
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
	c.wholeCommit = max(c.wholeCommit, q.level)
	c.endExchange(q.level)
}

// endExchange lets the exchange's reads be answered once an index is applied.
func (c *Copy) endExchange(at Index) {
	q := &c.quorum
	q.applyTicket, q.applyIndex, q.asking, q.level = q.started, at, false, 0
	q.reach(c.applied)
}

func (q *quorumReads) reach(applied Index) {
	if applied >= q.applyIndex {
		q.confirmed = q.applyTicket
	}
}
