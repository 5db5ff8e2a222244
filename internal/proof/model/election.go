package model

// stand has a voter ask for the next epoch. The product first asks whether it
// could win, which only makes this rarer.
func (r *run) stand(n, _ node) bool {
	return r.copies[n].role != primary && !r.hasPromised(n) && r.becomeCandidate(n, false)
}

func (r *run) becomeCandidate(n node, named bool) bool {
	c := &r.copies[n]
	if int(c.epoch) == r.Epochs || int(c.log.length) == r.Entries || !c.mayVote() || !c.log.end().voters().has(n) {
		return false
	}
	if c.isAheadInAnnex() && !r.without(AnnexBarsStanding) {
		return false
	}
	if c.log.end().before(c.reported) && !r.without(MapBarsStanding) {
		return false
	}
	c.ballot, c.term = ballot{c.epoch + 1, only(n)}, term{role: candidate, named: named}
	r.say("%s stands for epoch %d", n, c.epoch)
	if c.hasty = r.Hasty && c.hasAtMostThreeVoters() && r.either(); c.hasty {
		r.say("%s doesn't wait for its fsync", n)
		if r.without(OwnVoteIsDurable) {
			r.countVote(n, n, c.trust)
		}
		return true
	}
	r.sync(n)
	r.countVote(n, n, c.trust)
	return true
}

func (c *replica) hasAtMostThreeVoters() bool {
	for i := max(c.commit, 1); i <= c.log.length; i++ {
		if c.log.entries[i].voters().size() > 3 {
			return false
		}
	}
	return true
}

// outliveVotesFor follows a restart. The product tells a new process by the number that its requests carry.
func (r *run) outliveVotesFor(n node) {
	for i := range r.delayed {
		m := &r.delayed[i]
		if m.hasty && (m.kind == vote && m.from == n || m.kind == voteReply && m.to == n) {
			m.outlived = !r.without(HastyVoteIsForOneProcess)
		}
	}
}

func (c *replica) mayVote() bool { return c.trust == trusted || c.heard }

func (r *run) askForVote(n, other node) bool {
	c := &r.copies[n]
	if c.role != candidate || other == n || c.votes.has(other) || !r.everyVoter(n).has(other) {
		return false
	}
	r.send(n, other, message{kind: vote, log: c.log, flag: c.named, hasty: c.hasty})
	return true
}

func (r *run) onVote(m message) {
	c := &r.copies[m.to]
	taken := c.vote != 0 && c.vote != only(m.from) && !r.without(OneVote)
	own := r.latest(m.to, VoteCountsAnnex)
	behind := m.log.end().before(own.end()) && !r.without(CompareLogs)
	outdated := m.log.end().before(c.reported) && !r.without(MapOutlivesCopy)
	if taken || behind || outdated || !c.mayVote() {
		r.sync(m.to)
		return
	}
	c.vote = only(m.from)
	if !r.without(SyncVote) {
		r.sync(m.to)
	}
	granted := message{kind: voteReply, hasty: m.hasty, outlived: m.outlived}
	if r.without(VotesTellIncarnations) {
		granted.log = c.log // it tells only of its own voters
	}
	r.reply(m, granted)
}

func (r *run) onVoteReply(m message) {
	if r.copies[m.to].role == candidate && !m.outlived {
		r.countVote(m.to, m.from, m.trust)
	}
}

func (r *run) countVote(n, voter node, t trust) {
	c := &r.copies[n]
	c.votes |= only(voter)
	if t == trusted || r.without(SuspectsNeedAll) {
		c.trustedVotes |= only(voter)
	}
	if all := r.everyVoter(n); !c.votes.has(n) || !c.log.end().isMajority(c.trustedVotes) && c.votes&all != all {
		return
	}
	if pair, _ := c.twoBecomingThree(); c.votes&pair != pair && !r.without(TwoVotersElectsTogether) {
		return
	}
	r.say("%s wins epoch %d", n, c.epoch)
	if r.won&(1<<c.epoch) != 0 {
		r.fail("an epoch has two primaries")
	}
	r.won |= 1 << c.epoch
	c.term = term{role: primary, support: c.successorOf, successorOf: c.successorOf, inherited: c.inherited, overlap: c.overlap}
	c.becomeTrusted()
	r.extend(n, c.log.end().inEpoch(c.epoch))
}

// everyVoter is whose votes an election needs if it counts a suspect.
func (r *run) everyVoter(n node) set {
	c := &r.copies[n]
	if r.without(AllThreeElect) {
		return c.log.end().voters()
	}
	return endToHear(c.log, c.commit).voters()
}
