package replica

// Every committed entry is fsynced on one of any two voters of three. So a client that asks two copies, each of which
// first applies all that it has fsynced, finds every acknowledged write in the later of the two answers. That is a
// pair read. It needs no lease, and no write waits for it.
//
// A copy may apply only what is committed, and the primary's word for that comes a round too late. So the primary gives
// notice of its own fsync, and a secondary that has fsynced the same entry knows that a majority has.

// pairReads is a copy's part in them.
type pairReads struct {
	// primaryStored is how far the primary of some epoch has fsynced.
	primaryStored Position
	primary       NodeID
	// awaited is the highest index that a read has waited for.
	awaited Index
}

// giveNotice tells the other voters how far the primary has fsynced.
func (c *Copy) giveNotice() {
	membership := c.log.membership()
	if membership.majority() > 2 || c.stored <= c.applied {
		return
	}
	for _, f := range c.lead.followers {
		if f.pace == streaming && membership.has(f.id) && c.env.Health(f.id).Alive {
			c.send(f.id, &Message{Kind: Notice, End: c.log.position(c.stored)})
		}
	}
}

func (c *Copy) onNotice(m *Message) {
	if p := &c.pairReads; p.primaryStored.Before(m.End) {
		p.primaryStored, p.primary = m.End, m.From
		c.commitNoticed()
	}
}

// commitNoticed counts the primary's disk and this one, just as the primary would. A copy that is still applying waits
// for the primary's word unless a read needs more, or an overloaded node would take on work sooner than its primary does.
func (c *Copy) commitNoticed() {
	p := &c.pairReads
	if c.applied < c.commit && p.awaited <= c.commit {
		return
	}
	shared := min(c.stored, p.primaryStored.Index)
	if shared <= c.commit || !c.trusted() || p.primaryStored.Epoch != c.ballot.Epoch {
		return
	}
	if c.log.slot(shared).epoch == c.ballot.Epoch && c.isMajorityWith(p.primary) {
		c.commit = shared
	}
}

// isMajorityWith reports whether this copy and the other are a majority of every membership that may be in force.
func (c *Copy) isMajorityWith(other NodeID) bool {
	for _, r := range c.log.membershipsFrom(c.commit) {
		if !r.has(c.self) || !r.has(other) || r.majority() > 2 {
			return false
		}
	}
	return true
}

// Synced returns the last index that is fsynced. An acknowledgement can leave before the Stored note is taken,
// so this asks the disk.
func (c *Copy) Synced() Index {
	i := max(c.stored, c.log.base)
	for i < c.log.last() && c.env.Synced(c.log.slot(i+1).at) {
		i++
	}
	return i
}

// PairMembership returns the voters as of the applied entries, if this copy and any other of them can answer a pair read.
// A later change would be fsynced on one of the two, which would then apply it and name other voters.
func (c *Copy) PairMembership() (Membership, bool) {
	membership := c.log.membershipsFrom(c.applied)[0]
	return membership, c.trusted() && membership.has(c.self) && membership.majority() <= 2 && c.Replayed()
}

// AwaitSynced returns the ticket that View.Reached must reach before a read
// that has arrived may be answered as half of a pair.
func (c *Copy) AwaitSynced() Ticket {
	c.pairReads.awaited = max(c.pairReads.awaited, c.Synced())
	c.commitNoticed()
	return Ticket(c.Synced())
}
