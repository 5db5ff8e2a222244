package model

// The model has no clocks, only the order that they guarantee: a lease that is
// counted from when a heartbeat was sent, less a margin, ends before the promise
// of the copy that answered it.

func (r *run) leased(p node) bool {
	c := &r.copies[p]
	return c.role == primary && c.log.end().isMajority(c.support|only(p))
}

// hasPromised reports whether a copy may not back a new epoch.
func (r *run) hasPromised(n node) bool {
	c := &r.copies[n]
	return c.promised || c.starting || r.leased(n)
}

// servesEarly reports whether the successor of a drained log may answer as primary before its first commit.
func (r *run) servesEarly(p node) bool {
	c := &r.copies[p]
	return c.role == primary && c.inherited && c.overlap == 0
}

func (r *run) serving(p node) bool {
	c := &r.copies[p]
	return c.role == primary && (c.log.entries[c.commit].epoch() == c.epoch || r.without(ReplayBeforeServing))
}

// checkPrimaryReads asks every copy that would answer as a primary right now.
func (r *run) checkPrimaryReads() {
	for p := range node(r.Nodes) {
		if r.serving(p) && (r.leased(p) || r.without(CheckLease)) && r.copies[p].commit < r.shown {
			r.fail("a primary read lacks an acknowledged write")
		}
		c := &r.copies[p]
		if (c.successorOf != 0 || c.inherited && r.leased(p)) && !r.serving(p) && c.commit < r.shown {
			r.fail("a successor's read lacks an acknowledged write")
		}
		if c.role == resigned && c.support != 0 && c.commit < r.shown {
			r.fail("an old primary's read lacks an acknowledged write")
		}
	}
}

// sendHeartbeat also answers the secondary's question, asked just now, of how
// far it must apply to be fresh.
func (r *run) sendHeartbeat(p, to node) bool {
	c := &r.copies[p]
	if !r.Leases || c.role != primary || p == to {
		return false
	}
	serves := r.serving(p) || r.servesEarly(p)
	fresh := serves && (r.leased(p) || r.without(FreshFromLease))
	m := message{kind: heartbeat, commit: c.commit, flag: fresh, owed: r.shown}
	if r.Revocable {
		m.flag = fresh || serves && r.confirmsAlone(p, to)
		if m.revocable = r.either(); m.revocable {
			r.say("%s asks for a revocable lease", p)
			m.reads = r.serving(p) || c.inherited
			r.giveUpBindingLease(p)
		}
	}
	r.send(p, to, m)
	return true
}

// giveUpBindingLease has a primary disregard the answers to its earlier heartbeats.
func (r *run) giveUpBindingLease(p node) {
	if !r.without(RevocableEndsBinding) {
		r.copies[p].support = 0
		r.dropDelayed(func(m *message) bool { return m.kind == support && m.to == p && !m.revocable })
	}
}

// confirmsAlone reports whether another copy that is still in a primary's epoch rules out a later one.
func (r *run) confirmsAlone(p, other node) bool {
	return r.copies[p].isMajority(only(p)|only(other)) || r.without(ConfirmationIsMajority)
}

func (r *run) onHeartbeat(m message) {
	c := &r.copies[m.to]
	if c.released {
		return
	}
	if c.role == candidate {
		c.term = term{}
	}
	if !m.revocable {
		c.promised, c.handedTo = !r.without(HonourLease), 0
	} else if m.flag && c.handedTo.has(m.from) {
		c.promised, c.handedTo = false, 0
	}
	if c.trust != trusted && !r.without(ConfirmationIsTrusted) {
		return
	}
	applied := min(c.log.length, m.commit)
	if m.flag && (applied == m.commit || r.without(FreshOnceApplied)) && applied < m.owed {
		r.fail("a secondary is staler than it says")
	}
	answer := message{kind: support, revocable: m.revocable}
	if m.reads {
		answer.reads, answer.commit, answer.owed = true, m.commit, m.owed
	}
	r.reply(m, answer)
}

func (r *run) onSupport(m message) {
	c := &r.copies[m.to]
	if c.role != primary {
		return
	}
	if !m.revocable || r.without(RevocableIsNoProof) {
		c.support |= only(m.from)
	}
	if m.reads && r.confirmsAlone(m.to, m.from) && m.commit < m.owed {
		r.fail("a confirmed read lacks an acknowledged write")
	}
}

// letLeaseTimePass ends a copy's promises, and so every lease that rests on them.
func (r *run) letLeaseTimePass(n, _ node) bool {
	c := &r.copies[n]
	if !c.promised && !c.starting {
		return false
	}
	r.say("%s has heard no heartbeat for a lease time", n)
	c.promised, c.starting, c.handedTo = false, false, 0
	for p := range r.copies {
		r.copies[p].support &^= only(n)
		r.copies[p].successorOf &^= only(n)
	}
	for i := range r.delayed {
		if m := &r.delayed[i]; m.kind == release && m.from == n {
			m.commit = 0
		}
	}
	c.drained, c.overlap = false, 0
	if !r.without(LeaseFromSend) {
		r.dropDelayed(func(m *message) bool { return m.kind == support && m.from == n })
	}
	return true
}

// resign has a primary give up its epoch for good.
func (r *run) resign(p, _ node) bool {
	c := &r.copies[p]
	if c.role != primary {
		return false
	}
	r.say("%s resigns", p)
	overlap := c.overlap
	c.term, c.promised = term{}, false
	if r.Leases {
		c.role, c.overlap = resigned, overlap
	}
	return true
}

// handOver has a primary resign once a successor has its whole log, and promise to back no other.
func (r *run) handOver(p, to node) bool {
	c := &r.copies[p]
	if !r.Leases || p == to || !r.serving(p) || c.commit < c.log.length || r.copies[to].log.prefix(r.copies[to].synced) != c.log {
		return false
	}
	r.say("%s hands over to %s", p, uint8(only(to)))
	// It goes on answering for as long as the successor's support counts.
	support := c.support & only(to)
	if r.without(OverlapNeedsSupport) {
		support = only(to)
	}
	if !r.meetEveryMajority(p, to) {
		support = 0
	}
	c.term, c.promised = term{role: resigned, successor: only(to), drained: true, support: support}, !r.without(PromiseToSuccessor)
	if r.Revocable {
		c.handedTo = only(to)
	}
	return true
}

// meetEveryMajority reports whether no majority of the first copy's voters does without both copies.
func (r *run) meetEveryMajority(n, other node) bool {
	end := r.copies[n].log.end()
	return end.voters().has(other) && (!end.isMajority(end.voters()&^only(n)&^only(other)) || r.without(HandoverMeetsMajorities))
}

// renewPromise has a primary that has handed over support its successor's epoch, which it has yet to enter.
// That it also prolongs its promise needs no step: the lease time just hasn't passed.
func (r *run) renewPromise(p, to node) bool {
	c := &r.copies[p]
	if !c.drained || !c.successor.has(to) {
		return false
	}
	r.send(p, to, message{kind: support, epoch: c.epoch + 1})
	return true
}

// sendRelease frees another copy from its promise, and may name it as the
// successor. Unless it has handed over, the model may name several. A primary
// that may not commit yet names none, as it has not drained its log.
func (r *run) sendRelease(p, to node) bool {
	c := &r.copies[p]
	if p == to || c.role != resigned && (c.role != primary || !r.without(StopBeforeRelease)) {
		return false
	}
	m := message{kind: release, flag: c.successor.has(to) || c.successor == 0 && c.overlap == 0 && r.either()}
	if c.drained {
		m.commit = c.commit
	}
	r.send(p, to, m)
	return true
}

func (r *run) onRelease(m message) {
	c := &r.copies[m.to]
	if c.released {
		return
	}
	c.released, c.promised = true, false
	if r.without(WaitOutlastsRelease) {
		c.starting = false
	}
	if m.flag && !r.without(SuccessorHoldsItsVote) {
		c.starting = true
	}
	if !m.flag || c.trust != trusted || !r.becomeCandidate(m.to, true) || !r.meetEveryMajority(m.to, m.from) {
		return
	}
	if !r.without(SuccessorHoldsCommits) {
		c.overlap = only(m.from)
	}
	if m.commit != 0 && m.commit <= c.log.length {
		c.successorOf, c.inherited, c.commit = only(m.from), true, max(c.commit, m.commit)
	}
}
