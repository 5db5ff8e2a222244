package model

// firstHalf is the answer of one copy to a read that is waiting for a second.
type firstHalf struct {
	from       set
	membership position
	// owed is what had been shown when the read began.
	owed uint8
}

// tellSynced has a primary say how far it has fsynced. The entries come along, as they may in the same packet.
func (r *run) tellSynced(p, to node) bool {
	c := &r.copies[p]
	if !r.PairReads || c.role != primary || p == to {
		return false
	}
	m := message{kind: synced, log: c.log.prefix(c.synced)}
	if r.without(NoticeAfterSync) {
		m.log = c.log
	}
	r.send(p, to, m)
	return true
}

// onSynced has a secondary count the primary's disk and its own, just as the primary would.
func (r *run) onSynced(m message) {
	c := &r.copies[m.to]
	r.acceptFromPrimary(m)
	if !r.without(NoticeOwnSync) {
		r.sync(m.to)
	}
	if c.trust != trusted && !r.without(NoticeTrusted) || m.log.end().epoch() != c.epoch && !r.without(NoticeOwnEpoch) {
		return
	}
	for i := max(c.commit, 1); i <= c.log.length; i++ {
		if !(only(m.to) | only(m.from)).hasMajorityOf(c.log.entries[i].voters()) && !r.without(NoticeIsMajority) {
			return
		}
	}
	r.say("%s commits up to %d", m.to, m.log.length)
	r.commit(m.to, m.log.length)
}

// answerHalf has a copy answer its half of a pair read. It waits until it has applied as many entries as it had
// fsynced, so it may answer from any committed log of at least that length. Only answers that lack an
// acknowledged write are followed, since the client takes the later of the two.
func (r *run) answerHalf(n, _ node) bool {
	c, first := &r.copies[n], &r.firstHalf
	least, owed := max(c.synced, 1), r.shown
	if r.without(PairAppliesStored) {
		least = max(c.commit, 1)
	}
	if first.from != 0 {
		owed = first.owed
	}
	if !r.PairReads || first.from.has(n) || least >= owed || c.trust != trusted && !r.without(PairTrusted) {
		return false
	}
	applied := least + uint8(r.choose(int(owed-least)))
	membership := r.committed.namedAt(applied)
	switch {
	case !membership.voters().has(n) && !r.without(PairAreVoters):
		return false
	case membership.voters().majority() > 2 && !r.without(PairIsMajority):
		return false
	case first.from != 0 && membership != first.membership && !r.without(PairSameVoters):
		return false
	}
	r.say("%s answers half of a read at %d", n, applied)
	if first.from != 0 {
		r.fail("a pair read lacks an acknowledged write")
	}
	*first = firstHalf{only(n), membership, owed}
	return true
}
