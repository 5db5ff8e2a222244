package model

// write has a primary log an event. It sends the entry while it fsyncs it.
func (r *run) write(p, _ node) bool {
	c := &r.copies[p]
	if c.role != primary || int(c.log.length) == r.Entries {
		return false
	}
	r.say("%s logs a write", p)
	r.extend(p, c.log.end().inEpoch(c.epoch))
	return true
}

func (r *run) extend(p node, e entry) {
	c := &r.copies[p]
	c.log.add(e)
	// Without a crash to come, it makes no difference when the fsync ends.
	if !r.mayCrash() {
		r.sync(p)
	}
}

func (r *run) finishSync(n, _ node) bool {
	c := &r.copies[n]
	if c.synced == c.log.length && c.onDisk == c.ballot {
		return false
	}
	r.say("%s fsyncs", n)
	r.sync(n)
	return true
}

func (r *run) sync(n node) {
	c := &r.copies[n]
	c.synced, c.onDisk = c.log.length, c.ballot
	if !c.isAheadInAnnex() {
		c.annex = annex{}
	}
	if c.role == candidate && c.hasty && !c.votes.has(n) {
		r.countVote(n, n, c.trust)
	}
	r.advanceCommit(n)
	r.tryTrust(n)
}

// replicate sends a primary's log, up to any index, to another copy.
func (r *run) replicate(p, to node) bool {
	c := &r.copies[p]
	if c.role != primary || p == to {
		return false
	}
	through := c.log.length - uint8(r.choose(int(c.log.length)))
	r.say("%s sends its log up to %d", p, through)
	r.send(p, to, message{kind: appendEntries, log: c.log.prefix(through), commit: c.commit, flag: r.Annexes != 0 && c.wholeCommit >= c.commit})
	return true
}

// acceptFromPrimary has a copy follow the sender, and take its log.
func (r *run) acceptFromPrimary(m message) {
	c := &r.copies[m.to]
	if c.role == candidate {
		c.term = term{}
	}
	c.dismissed = false
	r.accept(m.to, m.log)
}

func (r *run) onAppend(m message) {
	r.acceptFromPrimary(m)
	r.learnCommit(m.to, min(m.commit, m.log.length))
	r.learnWholeCommit(m)
	if !r.without(SyncBeforeAck) {
		r.sync(m.to)
	}
	r.reply(m, message{kind: ack, log: m.log})
}

// accept makes a copy's log begin with the given one.
func (r *run) accept(n node, theirs log) {
	c := &r.copies[n]
	for i := uint8(1); i <= theirs.length; i++ {
		if i <= c.log.length && (c.log.entries[i].epoch() == theirs.entries[i].epoch() || r.without(CutDifferingTail)) {
			continue
		}
		if i <= c.commit {
			r.fail("a committed entry is overwritten")
		}
		c.log, c.synced = c.log.prefix(i-1), min(c.synced, i-1)
		c.log.add(theirs.entries[i])
	}
}

func (r *run) onAck(m message) {
	c := &r.copies[m.to]
	if c.role == primary && (m.trust == trusted || r.without(SuspectsDontCommit)) {
		c.match[m.from] = max(c.match[m.from], m.log.length)
		r.advanceCommit(m.to)
	}
}

func (r *run) advanceCommit(p node) {
	c := &r.copies[p]
	if c.role != primary {
		return
	}
	c.match[p] = c.synced
	from := c.commit
	if r.Annexes != 0 {
		from = c.wholeCommit
	}
	for i := c.log.length; i > from && c.overlap == 0 && !r.awaitsBothVoters(p); i-- {
		var holders set
		for n, match := range c.match {
			if match >= i {
				holders |= only(node(n))
			}
		}
		own := c.log.entries[i].epoch() == c.epoch || r.without(CommitOwnEpoch)
		if own && c.log.end().isMajority(holders) {
			r.say("%s commits up to %d", p, i)
			r.commit(p, i)
			r.shown, from = max(r.shown, i), i
		}
	}
	if r.Annexes != 0 {
		c.wholeCommit = from
		r.commitWithAnnexes(p)
	}
	// Acknowledgements of what is committed can't matter again.
	for n, match := range c.match {
		if match <= from {
			c.match[n] = 0
		}
	}
}

// learnCommit has a secondary take its primary's word. It needs to remember it
// only if it may answer reads.
func (r *run) learnCommit(n node, index uint8) {
	c := &r.copies[n]
	before := c.commit
	r.commit(n, index)
	if !r.QuorumReads && !r.StandIns {
		c.commit = before
	}
}

// commit applies a copy's log up to an index. All copies must apply the same
// entries, so this is where a lost or a diverging write shows.
func (r *run) commit(n node, index uint8) {
	c := &r.copies[n]
	c.commit = max(c.commit, index)
	common := min(index, r.committed.length)
	if c.log.prefix(common) != r.committed.prefix(common) {
		r.fail("two different entries are committed at one index")
	}
	if index > r.committed.length {
		r.committed = c.log.prefix(index)
	}
}
