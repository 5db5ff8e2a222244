package replica

// leavesOut reports whether a primary sends a follower nothing, since that has no memory for more and the other voters can commit without it.
func (c *Copy) leavesOut(f *follower) bool {
	return c.env.Health(f.id).IsSetAside && c.log.membership().IsMajority(func(id NodeID) bool {
		other := c.lead.follower(id)
		return id == c.self || other != nil && c.env.Health(id).Fit && (other.trusted && other.pace != loading || c.awaitsFirstAck(other))
	})
}
