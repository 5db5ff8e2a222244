package model

// changeVoters has a primary add or remove one other voter.
func (r *run) changeVoters(p, other node) bool {
	c := &r.copies[p]
	if c.role != primary || p == other || int(c.log.length) == r.Entries || int(r.used.changes) == r.Changes {
		return false
	}
	settled := c.log.entries[c.commit] == c.log.end().entry
	voters := c.log.end().voters() ^ only(other)
	// The product adds only a learner that is taking its entries.
	if !settled && !r.without(OneChangeAtATime) || voters.size() < r.Voters || r.copies[other].dismissed {
		return false
	}
	r.say("%s logs the voters %s", p, node(voters))
	r.used.changes++
	r.extend(p, voters)
	return true
}

// dismiss has a primary tell a copy that it is not among the committed voters.
func (r *run) dismiss(p, n node) bool {
	c, leaver := &r.copies[p], &r.copies[n]
	if int(r.used.deletions) == r.Deletions || c.role != primary {
		return false
	}
	if r.Losses > 0 && int(r.used.changes) < r.Changes {
		return false
	}
	voters := c.log.namedAt(c.log.length)
	if voters.voters().has(n) || voters.index > c.commit || voters.before(leaver.log.namedAt(leaver.log.length)) {
		return false
	}
	r.say("%s dismisses %s", p, node(only(n)))
	leaver.dismissed = true
	return true
}

// deleteCopy has a node delete its dismissed copy, once its map shows a committed
// membership that leaves it out and is as new as any that it knows of. What is
// left acts as an empty copy.
func (r *run) deleteCopy(n, _ node) bool {
	c := &r.copies[n]
	if int(r.used.deletions) == r.Deletions || c.role == primary || !c.dismissed && !r.without(WaitForDismissal) {
		return false
	}
	reported := r.committed.namedAt(1 + uint8(r.choose(int(r.committed.length))))
	if reported.voters().has(n) || reported.before(c.log.namedAt(c.log.length)) {
		return false
	}
	r.say("%s deletes its copy, as the map shows the voters %s", n, node(reported.voters()))
	r.used.deletions++
	fresh := ballot{epoch: reported.epoch()}
	*c = replica{ballot: fresh, onDisk: fresh, trust: wentBack, incarnations: c.incarnations, reported: reported, starting: r.Leases}
	return true
}
