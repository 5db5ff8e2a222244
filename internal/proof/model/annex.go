package model

// annex holds the entries after base for a copy whose log lacks that one. Those up to base are there only to identify it: the
// copy doesn't have them. An annex is fsynced before anything depends on it, so the model has it fsynced at once.
type annex struct {
	log  log
	base uint8 // zero if the copy has no annex
}

// has reports whether two logs hold the same entry at an index, and so are equal up to it.
func (l *log) has(other *log, index uint8) bool {
	return index <= l.length && l.entries[index].epoch() == other.entries[index].epoch()
}

// isAheadInAnnex is false from when the log has passed the annex, even before the fsync that drops it.
func (c *replica) isAheadInAnnex() bool { return c.log.end().before(c.annex.log.end()) }

// latest returns whichever of a copy's log and annex ends later, or else the log if the rule is out.
func (r *run) latest(n node, rule Guard) log {
	if c := &r.copies[n]; c.isAheadInAnnex() && !r.without(rule) {
		return c.annex.log
	}
	return r.copies[n].log
}

// sendForAnnex has a primary send the part of its log that follows any entry.
func (r *run) sendForAnnex(p, to node) bool {
	c := &r.copies[p]
	if !r.Annexes.has(to) || c.role != primary || p == to {
		return false
	}
	through := c.log.length - uint8(r.choose(int(c.log.length)))
	after := through - uint8(r.choose(int(through)))
	r.say("%s sends its entries after %d and up to %d", p, after, through)
	isWhole := after <= c.wholeCommit || after <= c.commit && r.without(AnnexBeginsOnWholeLogs)
	r.send(p, to, message{kind: annexEntries, log: c.log.prefix(through), commit: after, flag: isWhole})
	return true
}

func (r *run) onAnnexEntries(m message) {
	c, after := &r.copies[m.to], m.commit
	if c.role == candidate {
		c.term = term{}
	}
	switch a := &c.annex; {
	case c.trust != trusted:
		return
	case a.base != 0 && after >= a.base && a.log.has(&m.log, after):
		if !a.log.has(&m.log, m.log.length) {
			a.log = m.log
		}
	case c.log.has(&m.log, after) && (!r.without(AnnexOnlyAcrossAGap) || !m.flag):
		r.onAppend(message{from: m.from, to: m.to, epoch: m.epoch, log: m.log})
		return
	case m.flag && (after > a.base || r.without(AnnexNeverGoesBack)):
		r.say("%s begins an annex after %d", m.to, after)
		*a = annex{m.log, after}
	default:
		r.reply(m, message{kind: annexAck, commit: c.wholeCommit})
		return
	}
	r.sync(m.to)
	r.reply(m, message{kind: annexAck, log: m.log})
}

func (r *run) onAnnexAck(m message) {
	if c := &r.copies[m.to]; c.role == primary {
		c.wholeCommit = max(c.wholeCommit, m.commit)
		c.annexMatch[m.from] = max(c.annexMatch[m.from], m.log.length)
		r.advanceCommit(m.to)
	}
}

// commitWithAnnexes counts what the copies have fsynced in either place.
func (r *run) commitWithAnnexes(p node) {
	c := &r.copies[p]
	end := c.log.end()
	isChanging := false
	for i := c.commit; i < c.log.length; i++ {
		isChanging = isChanging || c.log.entries[i].inEpoch(end.epoch()) != end.entry
	}
	for i := c.log.length; i > c.commit && c.overlap == 0 && (!isChanging || r.without(AnnexCommitsNoChange)); i-- {
		var holders set
		for n := range c.match {
			if max(c.match[n], c.annexMatch[n]) >= i {
				holders |= only(node(n))
			}
		}
		if c.log.entries[i].epoch() == c.epoch && end.isMajority(holders) {
			r.say("%s commits up to %d with an annex", p, i)
			r.commit(p, i)
			r.shown = max(r.shown, i)
		}
	}
	for n, match := range c.annexMatch {
		if match <= c.commit {
			c.annexMatch[n] = 0
		}
	}
}

// learnWholeCommit has a secondary take its primary's word that the committed entries are in a majority's logs.
func (r *run) learnWholeCommit(m message) {
	c := &r.copies[m.to]
	if m.flag {
		c.wholeCommit = max(c.wholeCommit, m.commit)
	}
	if (m.flag || r.without(AnnexStaysUntilWhole)) && m.commit >= c.annex.log.length {
		c.annex = annex{}
	}
}

// relay has a copy send its annex, up to any index, to another.
func (r *run) relay(n, to node) bool {
	a := &r.copies[n].annex
	if a.base == 0 || n == to {
		return false
	}
	through := a.log.length - uint8(r.choose(int(a.log.length-a.base)+1))
	r.say("%s relays its annex up to %d", n, through)
	r.send(n, to, message{kind: relay, log: a.log, commit: a.base, through: through})
	return true
}

func (r *run) onRelay(m message) {
	c, base, through := &r.copies[m.to], m.commit, m.through
	own := r.latest(m.to, 0)
	isBehind := c.log.end().before(m.log.end()) && !m.log.end().before(own.end())
	if c.role == primary || !c.log.has(&m.log, base) || !isBehind && !r.without(RelayOnlyForward) {
		return
	}
	if c.role == candidate {
		c.term = term{}
	}
	// The product refuses entries that differ from those that it knows to be committed.
	if c.commit <= m.log.length && m.log.has(&c.log, c.commit) {
		r.accept(m.to, m.log.prefix(through))
		r.sync(m.to)
	}
}

// checkAnnexes makes sure that any majority could go on, as long as no disk is lost. It must have a copy whose log reaches the base
// of each annex, and one that holds each committed entry.
func (r *run) checkAnnexes() {
	if r.used.losses > 0 {
		return
	}
	inLogs := func(l *log, index uint8) (holders set) {
		for n := range node(r.Nodes) {
			if c := &r.copies[n]; index <= c.synced && c.log.has(l, index) {
				holders |= only(n)
			}
		}
		return holders
	}
	last := r.committed.length
	holders := inLogs(&r.committed, last)
	for n := range node(r.Nodes) {
		a := &r.copies[n].annex
		if a.base == 0 {
			continue
		}
		takers := inLogs(&a.log, a.base)
		if r.used.changes == 0 { // a copy can't relay to itself
			takers &^= only(n)
		}
		if !r.isInEveryMajority(takers) {
			r.fail("a majority has no log that could take an annex")
		}
		if a.log.has(&r.committed, last) {
			holders |= only(n)
		}
	}
	if !r.isInEveryMajority(holders) {
		r.fail("a majority lacks a committed entry")
	}
}

// isInEveryMajority reports whether no majority does without some copies, among the committed voters or any that have been logged since.
func (r *run) isInEveryMajority(copies set) bool {
	for n := range node(r.Nodes) {
		if l := &r.copies[n].log; l.has(&r.committed, r.committed.length) && !l.end().isMajority(^copies) {
			return true
		}
	}
	return !r.committed.end().isMajority(^copies)
}
