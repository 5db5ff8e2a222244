package replica

import "slices"

// updateFollowers makes followers of the voters, and of the nodes that the catalog wants. A learner counts toward no majority, so
// it is not logged until it becomes a voter.
func (c *Copy) updateFollowers() {
	l, membership := c.lead, c.log.membership()
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool {
		return !membership.has(f.id) && !slices.Contains(c.place.Want, f.id)
	})
	for _, ids := range [...][]NodeID{membership.Voters, c.place.Want} {
		for _, id := range ids {
			if id != c.self && l.follower(id) == nil {
				l.followers = append(l.followers, &follower{id: id, sent: c.log.last()})
			}
		}
	}
	c.renewLease()
}

// changeVoters adds or removes one voter, toward the catalog's placement. Each change must commit in this epoch before the next
// begins, so any two majorities that can be in use overlap.
func (c *Copy) changeVoters() {
	membership := c.log.membership()
	if membership.Since.Index > c.commit || c.lead.successor != 0 || len(c.place.Want) == 0 {
		return
	}
	if voters := c.nextVoters(membership); voters != nil {
		c.extend(Entry{Voters: voters}, false)
		c.lead.votersSince = c.env.Now()
		c.updateFollowers()
	}
}

func (c *Copy) nextVoters(membership Membership) []NodeID {
	// Removing comes first, but only ever down to the wanted number of copies.
	if len(membership.Voters) > len(c.place.Want) {
		for _, healthy := range [...]bool{false, true} {
			for i, id := range membership.Voters {
				if id == c.self || slices.Contains(c.place.Want, id) || c.keepsUp(c.lead.follower(id)) != healthy {
					continue
				}
				if rest := slices.Delete(slices.Clone(membership.Voters), i, i+1); c.couldCommit(rest) {
					return rest
				}
			}
		}
	}
	for _, f := range c.lead.followers {
		if !membership.has(f.id) && c.keepsUp(f) {
			if more := append(slices.Clone(membership.Voters), f.id); c.couldCommit(more) {
				return more
			}
		}
	}
	return nil
}

// couldCommit reports whether a majority of these voters is keeping up.
func (c *Copy) couldCommit(voters []NodeID) bool {
	ready := 0
	for _, id := range voters {
		if id == c.self || c.keepsUp(c.lead.follower(id)) {
			ready++
		}
	}
	return ready >= Membership{Voters: voters}.majority()
}
