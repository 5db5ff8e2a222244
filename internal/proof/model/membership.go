package model

import "cmp"

func (r *run) mayChangeVoters(p node) bool {
	c := &r.copies[p]
	settled := c.log.entries[c.commit] == c.log.end().entry || r.without(OneChangeAtATime)
	return c.role == primary && settled && int(c.log.length) < r.Entries && int(r.used.changes) < r.Changes
}

// beginSwap has a primary add a voter that shares the vote of any present one.
func (r *run) beginSwap(p, in node) bool {
	c := &r.copies[p]
	voters := c.log.end().voters()
	if r.Replaced == 0 || !r.mayChangeVoters(p) || voters.size() != 3 || voters.has(in) || r.copies[in].dismissed {
		return false
	}
	out := node(r.choose(r.Nodes))
	if !(voters & r.Replaced).has(out) {
		return false
	}
	r.say("%s logs a swap of %s", p, node(only(in)|only(out)))
	r.used.changes++
	r.extend(p, newEntry(c.epoch, voters|only(in), only(in)|only(out)))
	return true
}

// keepBoth has a primary end a swap by giving each of its two voters a vote.
func (r *run) keepBoth(p, _ node) bool {
	c := &r.copies[p]
	end := c.log.end()
	if end.swap == 0 || !r.mayChangeVoters(p) {
		return false
	}
	r.say("%s logs the voters %s", p, node(end.voters()))
	r.used.changes++
	r.extend(p, newEntry(c.epoch, end.voters(), 0))
	return true
}

// changeVoters has a primary add or remove one other voter.
func (r *run) changeVoters(p, other node) bool {
	c := &r.copies[p]
	if p == other || !r.mayChangeVoters(p) || r.Replaced != 0 && r.used.changes == 0 {
		return false
	}
	if swap := c.log.end().swap; swap != 0 && !swap.has(other) && !r.without(SwapEndsFirst) {
		return false
	}
	voters := c.log.end().voters() ^ only(other)
	// The product adds only a learner that is taking its entries.
	if voters.size() < cmp.Or(r.Fewest, r.Voters) || r.copies[other].dismissed {
		return false
	}
	r.say("%s logs the voters %s", p, node(voters))
	r.used.changes++
	r.extend(p, newEntry(c.epoch, voters, 0))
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

// twoBecomingThree returns two voters that are being joined by a third, and the entry that says so, until a copy knows it to be committed.
func (c *replica) twoBecomingThree() (pair set, grown uint8) {
	for i := c.commit + 1; i <= c.log.length; i++ {
		if pair := c.log.entries[i-1].voters(); pair.size() == 2 && c.log.entries[i].voters().size() == 3 {
			return pair, i
		}
	}
	return 0, 0
}

// awaitsBothVoters reports whether one of such a pair has yet to fsync the change.
func (r *run) awaitsBothVoters(p node) bool {
	pair, grown := r.copies[p].twoBecomingThree()
	for n, match := range r.copies[p].match {
		if pair.has(node(n)) && match < grown && !r.without(TwoVotersCommitsItsThird) {
			return true
		}
	}
	return false
}

// endToHear is a log's end, with the voters that a suspect must hear from: all three while one is being removed.
func endToHear(l log, commit uint8) position {
	end := l.end()
	for i := commit + 1; i <= l.length; i++ {
		if before := l.entries[i-1].voters(); before.size() == 3 && l.entries[i].voters().size() == 2 {
			return position{end.index, newEntry(end.epoch(), before, 0)}
		}
	}
	return end
}
