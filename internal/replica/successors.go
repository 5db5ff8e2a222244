package replica

// IsReadyToSucceed reports whether a primary's follower is a live voter with nearly all of the committed log. Once it has applied that, it
// could take over.
func (c *Copy) IsReadyToSucceed(id NodeID) bool {
	f := c.lead.follower(id)
	return f != nil && f.trusted && f.pace != loading && f.match >= c.log.base && c.log.weight(f.match, c.commit) < nearBytes &&
		c.log.membership().has(id) && c.env.Health(id).Alive
}
