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

// ChangeVoters adds or removes one voter, toward the catalog's placement. Each change must commit in this epoch before the next
// begins, so any two majorities that can be in use overlap.
func (c *Copy) ChangeVoters() {
	membership := c.log.membership()
	if c.lead == nil || membership.Since.Index > c.commit || c.lead.successor != 0 || len(c.place.Want) == 0 {
		return
	}
	next := c.nextVoters(membership)
	if next.Voters == nil {
		return
	}
	// Two of the four voters of a swap are a majority, which one without a third voter need not overlap. So before any other voter
	// comes or goes, each of the swap's two gets a vote of its own.
	if swap := membership.Swap; next.has(swap.Out) && next.has(swap.In) {
		next = Membership{Voters: membership.Voters}
	}
	if c.couldCommit(next) && c.env.MayChangeVoters() {
		c.logVoters(next)
		c.updateFollowers()
	}
}

func (c *Copy) logVoters(membership Membership) {
	c.extend(Entry{Voters: membership.Voters, Swap: membership.Swap}, false)
	c.lead.votersSince = c.env.Now()
}

// nextVoters returns no voters if no change is due. A voter that is added in place of another begins by sharing that one's vote.
func (c *Copy) nextVoters(membership Membership) Membership {
	count, unwanted := len(membership.Voters), c.unwantedVoters(membership)
	// Removing comes first, but only ever down to the wanted number of copies.
	for _, id := range unwanted {
		rest := Membership{Voters: slices.DeleteFunc(slices.Clone(membership.Voters), func(voter NodeID) bool { return voter == id })}
		if id != c.self && count > len(c.place.Want) && c.couldCommit(rest) {
			return rest
		}
	}
	for _, f := range c.lead.followers {
		if membership.has(f.id) || !c.keepsUp(f) {
			continue
		}
		more := Membership{Voters: append(slices.Clone(membership.Voters), f.id)}
		if count >= max(3, len(c.place.Want)) && count%2 == 1 && len(unwanted) > 0 {
			more.Swap = Swap{Out: unwanted[0], In: f.id}
		}
		if c.couldCommit(more) {
			return more
		}
	}
	return Membership{}
}

// unwantedVoters returns the voters that the catalog doesn't want, in the order in which they should go: those of a swap, those
// that don't keep up, the others, and the primary.
func (c *Copy) unwantedVoters(membership Membership) (unwanted []NodeID) {
	for _, id := range membership.Voters {
		if !slices.Contains(c.place.Want, id) {
			unwanted = append(unwanted, id)
		}
	}
	rank := func(id NodeID) int {
		switch {
		case id == c.self:
			return 3
		case membership.Swap.has(id):
			return 0
		case !c.keepsUp(c.lead.follower(id)):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(unwanted, func(a, b NodeID) int { return rank(a) - rank(b) })
	return unwanted
}

// couldCommit reports whether a majority of these voters is keeping up.
func (c *Copy) couldCommit(membership Membership) bool {
	return membership.IsMajority(func(id NodeID) bool { return id == c.self || c.keepsUp(c.lead.follower(id)) })
}
