package replica

import "slices"

// annexStream is a primary's view of a follower's annex (annex.go).
type annexStream struct {
	// isOn says that commits need the annex, and isFound that the primary knows where it ends.
	isOn, isFound bool
	// match is the last index that the follower has fsynced there, and sent is the last that it has been sent.
	match, sent Index
	resendAt    Instant
}

// needsAnnex reports whether commits would otherwise wait for a follower to load a checkpoint or a long stretch of the log.
func (c *Copy) needsAnnex(f *follower) bool {
	isFarBehind := f.pace == loading || c.log.weight(f.sent, c.commit) > nearBytes
	if !isFarBehind || !c.env.Health(f.id).Alive || !c.env.UsesAnnexes() || !c.log.membership().has(f.id) {
		return false
	}
	isLate := c.commit < c.log.last() && c.env.Now()-c.lead.movedAt > LateCommit
	return isLate || !c.log.membership().IsMajority(func(id NodeID) bool {
		if id == c.self { // whose disk may stall like any other
			return c.stored >= c.commit
		}
		other := c.lead.follower(id)
		return other != f && (other.trustedMatch >= c.commit && c.env.Health(id).Alive || c.awaitsFirstAck(other))
	})
}

// feedAnnex sends a follower the newest entries, for as long as commits need that.
func (c *Copy) feedAnnex(f *follower) {
	a := &f.annex
	if a.isOn = c.needsAnnex(f); !a.isOn {
		a.isFound, a.resendAt = false, 0
		return
	}
	now, last := c.env.Now(), c.log.last()
	a.isFound = a.isFound && a.sent >= c.log.base
	for a.isFound && a.sent < last && c.log.weight(max(a.match, f.match), a.sent) < maxInflightBytes {
		if a.match == a.sent {
			a.resendAt = now + resendWait
		}
		c.sendToAnnex(f, maxMessageBytes)
	}
	if now < a.resendAt || a.match == last {
		return
	}
	if !a.isFound {
		a.sent = last
	}
	c.sendToAnnex(f, 0) // if the follower lacks earlier entries, it refuses this, and says where its annex ends
	a.resendAt = now + resendWait
}

func (c *Copy) sendToAnnex(f *follower, limit uint64) {
	a := &f.annex
	entries := c.log.appendEntries(c.lead.sending, a.sent, c.log.last(), limit)
	c.send(f.id, &Message{Kind: Annex, Prev: c.log.position(a.sent), Entries: entries, IsWhole: a.sent <= c.wholeCommit})
	a.sent += Index(len(entries))
	c.lead.sending = slices.Delete(entries, 0, len(entries))
}

func (c *Copy) onAnnexAck(m *Message) {
	f := c.lead.follower(m.From)
	if f == nil || m.Trust != Trusted || !m.Refused && m.End.Index > c.log.last() {
		return
	}
	a := &f.annex
	if m.Refused {
		if !a.isOn || !a.isFound && m.Prev.Index != a.sent {
			return
		}
		a.isFound = false
		c.wholeCommit = max(c.wholeCommit, m.Commit) // a primary that has restarted knows of none
		if from := min(max(m.End.Index, c.wholeCommit, c.log.base), c.log.last()); from != m.Prev.Index {
			a.sent = from
			c.sendToAnnex(f, 0)
		}
		return
	}
	if m.End.Index > a.match {
		a.match, a.resendAt = m.End.Index, c.env.Now()+resendWait
	}
	a.isFound = a.isFound || a.isOn && m.End.Index == a.sent
	c.lead.countsAnnexes = true
	c.advanceCommit()
}

// reachedWithAnnexes returns the highest index that a majority has fsynced in either place, or zero if annexes don't count.
func (c *Copy) reachedWithAnnexes() Index {
	newest := c.log.membership()
	differs := func(m Membership) bool { return m.Swap != newest.Swap || !slices.Equal(m.Voters, newest.Voters) }
	if !c.lead.countsAnnexes || slices.ContainsFunc(c.MembershipsInForce(), differs) {
		return 0
	}
	return majorityValue(c, c.stored, func(f *follower) Index { return max(f.trustedMatch, f.annex.match) })
}

// isAppliedWhole reports whether a primary may tell its secondaries that all it has applied is committed without any annex.
func (c *Copy) isAppliedWhole() bool { return c.wholeCommit >= c.applied && c.env.UsesAnnexes() }
