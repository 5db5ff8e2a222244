package replica

// Origin names a stretch of the log whose primaries have each followed the one before, without a restart in between. If all disks go
// back to snapshots, epochs and indexes are used again, but the next primary begins a new Origin. Within one history, the committed
// entries of two origins never overlap, so a client that sees an overlap has proof of a rollback.
//
// It lives only in memory, and no vote or commit depends on it.
type Origin struct {
	// Start is the stretch's first index, or 0 if the origin is unknown.
	Start Index
	// ID comes from that entry's stamp. It tells two returns to one snapshot apart.
	ID uint32
}

// epochOrigin is the Origin of one epoch's entries.
type epochOrigin struct {
	Origin
	epoch Epoch
}

// learnOrigin takes the origin of an accepted Append, once the log ends in its epoch.
func (c *Copy) learnOrigin(m *Message) {
	if c.log.end().Epoch == m.Epoch {
		c.origin = epochOrigin{Origin{Start: m.End.Index, ID: uint32(m.Nonce)}, m.Epoch}
	}
}

// continueOrigin gives a new primary the origin of the entry before its own first. If it doesn't know that, it begins another.
func (c *Copy) continueOrigin(earlierEnd Position) {
	if c.origin.epoch != earlierEnd.Epoch || c.origin.Start == 0 {
		c.origin.Origin = Origin{Start: earlierEnd.Index + 1, ID: uint32(c.LastStamp())}
	}
	c.origin.epoch = c.ballot.Epoch
}
