package model

// askQuorum has a read arrive at a secondary, which trades log tails with another copy.
func (r *run) askQuorum(n, other node) bool {
	c := &r.copies[n]
	if !r.QuorumReads || n == other || c.role == primary || !r.mayLevel(c) {
		return false
	}
	r.send(n, other, message{kind: level, log: c.log, owed: r.shown})
	return true
}

func (r *run) mayLevel(c *replica) bool {
	return (c.trust == trusted || r.without(QuorumTrusted)) && (!c.isAheadInAnnex() || r.without(QuorumWithoutAnnex))
}

// acceptTail makes the receiver's log the later of the two, and reports whether
// that ends in an entry of its epoch.
func (r *run) acceptTail(m message) bool {
	c := &r.copies[m.to]
	anyEpoch := r.without(QuorumOwnEpoch)
	if c.role != primary && (m.log.end().epoch() == m.epoch || anyEpoch && c.log.end().before(m.log.end())) {
		r.accept(m.to, m.log)
	}
	if !r.without(QuorumSync) {
		r.sync(m.to)
	}
	return anyEpoch || c.log.end().epoch() == m.epoch
}

func (r *run) onLevel(m message) {
	if c := &r.copies[m.to]; r.acceptTail(m) && r.mayLevel(c) {
		r.reply(m, message{kind: levelReply, log: c.log, owed: m.owed})
	}
}

// gatherer is the only copy that keeps a reply to wait for a second. If all did, the states would not fit in memory.
const gatherer node = 1

func (r *run) onLevelReply(m message) {
	c := &r.copies[m.to]
	if c.role == primary || !r.acceptTail(m) {
		return
	}
	copies, end, owed := only(m.to)|only(m.from), m.log.length, m.owed
	if !c.isMajority(copies) && c.levelled != 0 && (end == c.levelledTo || r.without(QuorumSameEnd)) {
		copies, end, owed = copies|c.levelled, min(end, c.levelledTo), min(owed, c.levelledOwed)
	}
	if !c.isMajority(copies) && !r.without(QuorumIsMajority) {
		if m.to == gatherer {
			c.levelled, c.levelledTo, c.levelledOwed = only(m.from), m.log.length, m.owed
		}
		return
	}
	c.levelled, c.levelledTo, c.levelledOwed = 0, 0, 0
	r.say("%s answers as a quorum up to %d", m.to, end)
	r.commit(m.to, min(end, c.log.length))
	if r.Annexes != 0 {
		c.wholeCommit = max(c.wholeCommit, min(end, c.log.length))
	}
	if c.commit < owed {
		r.fail("a quorum read lacks an acknowledged write")
	}
}

// isMajority reports whether some copies are a majority of every membership that may be in force.
func (c *replica) isMajority(copies set) bool {
	for i := max(c.commit, 1); i <= c.log.length; i++ {
		if !c.log.entries[i].isMajority(copies) {
			return false
		}
	}
	return true
}

// askLogEnd has a read arrive at a copy in any role, which asks another in any epoch where its log ends.
func (r *run) askLogEnd(n, other node) bool {
	if !r.StandIns || n == other || r.copies[n].trust != trusted {
		return false
	}
	r.send(n, other, message{kind: askLogEnd, owed: r.shown})
	return true
}

func (r *run) onLogEnd(m message) {
	c := &r.copies[m.to]
	own, other := c.fromOthers(), m.log.length
	if c.role == primary && m.log.end().epoch() == c.epoch {
		other = 0
	}
	answers := c.trust == trusted && !c.isAheadInAnnex() && (m.trust == trusted || r.without(LogEndIsTrusted)) &&
		(c.commit >= own || r.without(StandInAppliesItsLog)) &&
		(c.commit >= other || r.without(StandInAppliesOtherLog)) &&
		(c.isMajority(only(m.to)|only(m.from)) || r.without(LogEndIsMajority))
	if answers && c.commit < m.owed {
		r.fail("a stand-in's read lacks an acknowledged write")
	}
}

// fromOthers returns the length of the log without the entries that the copy has logged as the present primary.
func (c *replica) fromOthers() uint8 {
	length := c.log.length
	for c.role == primary && length > 0 && c.log.entries[length].epoch() == c.epoch {
		length--
	}
	return length
}
