package model

import "slices"

func (r *run) mayCrash() bool {
	return int(r.used.crashes) < r.Crashes || int(r.used.reboots) < r.Reboots
}

// crash restarts a copy's process. It keeps its mark, and loses what it hasn't fsynced.
func (r *run) crash(n, _ node) bool {
	if int(r.used.crashes) == r.Crashes {
		return false
	}
	r.say("%s crashes", n)
	r.used.crashes++
	r.restart(n, trusted)
	return true
}

// reboot is a power cut: a crash that also takes the mark.
func (r *run) reboot(n, _ node) bool {
	if int(r.used.reboots) == r.Reboots {
		return false
	}
	r.say("%s reboots", n)
	r.used.reboots++
	r.restart(n, r.withoutMark())
	return true
}

func (r *run) withoutMark() trust {
	if r.without(NoMarkIsSuspect) {
		return trusted
	}
	return unproven
}

// loseDisk restarts a copy on an empty disk, or on one that holds any beginning
// of its log and no later vote. One such loss may go with
// a reboot, so that nothing shows it to be old.
func (r *run) loseDisk(n, _ node) bool {
	c := &r.copies[n]
	if int(r.used.losses) == r.Losses || r.OnlyStoppedDisk || int(r.used.deletions) < r.Deletions {
		return false
	}
	r.used.losses++
	c.synced = uint8(r.choose(int(c.synced) + 1))
	c.onDisk = ballot{epoch: c.log.entries[c.synced].epoch()}
	if c.annex.base != 0 && r.either() {
		c.annex = annex{}
	}
	c.onDisk.epoch = max(c.onDisk.epoch, c.annex.log.end().epoch())
	c.receipt = receipt{}
	r.forgetPeers(n)
	r.say("%s restarts on a disk with %d entries", n, c.synced)
	switch {
	case r.used.unseenLosses == 0 && c.synced > 0 && r.either():
		if int(r.used.losses) < r.Losses { // after the last loss, the count would only double the states
			r.used.unseenLosses++
		}
		c.restored = true
		if r.without(PastMarkIsNoProof) {
			r.say("its mark is from an earlier run")
			r.restart(n, trusted)
			break
		}
		r.say("its mark is gone") // or is from an earlier run, which counts the same
		r.restart(n, r.withoutMark())
	case r.without(MarkCatchesOldDisk):
		r.restart(n, trusted)
	default:
		r.restart(n, wentBack)
	}
	return true
}

// forgetPeers drops what an old disk doesn't know of the others.
func (r *run) forgetPeers(n node) {
	c := &r.copies[n]
	own := c.incarnations[n]
	c.incarnations, c.reported = [maxNodes]uint8{}, position{}
	c.incarnations[n] = own
}

func (r *run) restart(n node, found trust) {
	c := &r.copies[n]
	*c = replica{
		ballot: c.onDisk, onDisk: c.onDisk, log: c.log.prefix(c.synced), synced: c.synced, commit: min(c.synced, 1),
		trust: max(c.trust, found), incarnations: c.incarnations, reported: c.reported, restored: c.restored, receipt: c.receipt, annex: c.annex,
		starting: r.Leases && !r.without(WaitAfterRestart),
	}
	r.outliveVotesFor(n)
	c.receipt.marked = c.receipt.marked && found == trusted
	anew := found != trusted || c.receipt.holder != 0 && !r.without(LateDepositIsRefused)
	if c.receipt.marked && r.without(SpendBeforePromising) {
		c.becomeTrusted()
	}
	// With three nodes and no delays, the promises hold without incarnations,
	// and there are far fewer states.
	if anew && !r.without(RefuseOldIncarnation) && (r.Delays > 0 || r.Nodes > 3) {
		c.incarnations[n]++
	}
	// A request carries a number drawn at start-up, and its reply echoes it.
	if !r.without(FreshReplies) {
		r.dropDelayed(func(m *message) bool {
			isReply := m.kind == probeReply || m.kind == levelReply || m.kind == logEnd
			return m.to == n && isReply || m.from == n && (m.kind == probe || m.kind == level || m.kind == askLogEnd)
		})
	}
}

// checkIncarnation reports whether a message is from its sender's newest known
// incarnation. A vote also tells what its sender knows of the others: with four
// voters, a suspect can recover without the candidate that it once granted.
func (r *run) checkIncarnation(m message) bool {
	c := &r.copies[m.to]
	if m.incarnations[m.from] < c.incarnations[m.from] {
		return false
	}
	for n := range node(r.Nodes) {
		told := m.kind == voteReply && (m.log.end().voters().has(n) || !r.without(VotesTellIncarnations))
		if n != m.to && (n == m.from || told) && m.incarnations[n] > c.incarnations[n] {
			c.incarnations[n], c.match[n], c.annexMatch[n] = m.incarnations[n], 0, 0
			for _, heardFrom := range []*set{&c.votes, &c.trustedVotes, &c.replied, &c.repliedTrusted, &c.repliedWentBack} {
				*heardFrom &^= only(n)
			}
		}
	}
	return true
}

func (r *run) sendProbe(n, other node) bool {
	c := &r.copies[n]
	if c.trust == trusted || c.stopping || n == other {
		return false
	}
	r.send(n, other, message{kind: probe, token: c.receipt.token})
	return true
}

func (r *run) onProbe(m message) {
	c := &r.copies[m.to]
	r.sync(m.to)
	r.reply(m, message{kind: probeReply, log: c.log, commit: c.commit, flag: c.role == primary, token: r.spendReceipt(m)})
}

func (r *run) onProbeReply(m message) {
	c := &r.copies[m.to]
	if c.trust == trusted || c.stopping {
		return
	}
	if c.redeems(m) {
		r.say("%s is trusted again", m.to)
		c.becomeTrusted()
		r.sync(m.to)
		return
	}
	if m.flag && m.epoch > c.target.epoch() {
		c.target = m.log.end()
	}
	if !c.heard {
		r.hear(m)
	}
	r.sync(m.to)
}

func (r *run) hear(m message) {
	c, from := &r.copies[m.to], only(m.from)
	c.replied |= from
	c.repliedTrusted &^= from
	c.repliedWentBack &^= from
	switch m.trust {
	case trusted:
		c.repliedTrusted |= from
	case wentBack:
		c.repliedWentBack |= from
	}
	if m.flag && m.log.entries[m.commit] == m.log.end().entry && r.Changes > 0 {
		c.settled = m.log.end().entry
	}
	ends := []position{endToHear(c.log, c.commit), endToHear(m.log, m.commit)}
	if r.without(HearAllThree) {
		ends = []position{c.log.end(), m.log.end()}
	}
	for _, end := range ends {
		if c.newest.before(end) {
			c.newest = end
		}
	}
	if r.hasHeard(m.to, c.newest.entry) {
		// Each reply has raised its epoch already. It may have voted in that one.
		c.recovery = recovery{heard: true, target: c.target}
		if c.vote == 0 {
			c.vote = only(m.to)
		}
	}
}

// hasHeard reports whether a suspect has heard from enough of the voters to know
// of every epoch that it may have voted in.
func (r *run) hasHeard(n node, newest entry) bool {
	c, voters := &r.copies[n], newest.voters()
	if voters == 0 || r.without(HearBeforeTrust) {
		return voters != 0
	}
	enough := newest.isMajority(c.repliedTrusted)
	if c.settled == newest.inEpoch(c.epoch) || r.without(HearMajority) {
		enough = !newest.isMajority(voters &^ c.repliedTrusted)
	}
	lost := c.repliedWentBack
	if c.trust == wentBack {
		lost |= only(n)
	}
	all := (c.replied|only(n))&voters == voters
	lostVoters := (lost & voters).size()
	if someUnproven := voters&^lost&^c.repliedTrusted != 0; lostVoters > 0 && someUnproven && !r.without(LossBesideUnprovenWaits) {
		lostVoters++
	}
	return enough || all && (2*lostVoters < voters.size() || r.without(TwoLossesWait))
}

func (r *run) tryTrust(n node) {
	c := &r.copies[n]
	if c.trust == trusted || !c.heard || c.target.epoch() != c.epoch {
		return
	}
	caughtUp := c.synced >= c.target.index && c.log.entries[c.target.index].epoch() == c.epoch
	if caughtUp || r.without(SyncLogEndBeforeTrust) {
		r.say("%s is trusted again", n)
		c.becomeTrusted()
	}
}

func (c *replica) becomeTrusted() {
	c.trust, c.recovery, c.restored, c.receipt = trusted, recovery{}, false, receipt{}
}

// vouch has an operator speak for a copy's disk. It may happen at any time, and to any copies, whether or not the node
// that is given up is really gone.
func (r *run) vouch(n, _ node) bool {
	c := &r.copies[n]
	if !r.Vouching || c.trust == trusted || c.stopping || c.trust == wentBack && !r.without(VouchOnlyUnproven) || c.restored && !r.without(VouchTruly) {
		return false
	}
	r.say("an operator vouches for %s", n)
	// A receipt must still be spent, unless its holder is gone and so has forgotten it.
	if c.receipt.holder != 0 && slices.ContainsFunc(r.copies[:], func(other replica) bool { return other.held.from.has(n) }) {
		c.receipt.marked = true
	} else {
		c.becomeTrusted()
	}
	return true
}
