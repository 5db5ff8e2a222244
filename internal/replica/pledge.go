package replica

import "slices"

// While a primary is silent, its successor answers reads in its place, and is called the stand-in. A tail exchange for each read
// would cost both secondaries packets when they are busiest, and none can finish during the election. So the other secondary
// gives the stand-in a pledge: for pledgeTime, it helps to commit nothing that the stand-in lacks. Every commit then needs the
// stand-in's log, in any epoch, and the stand-in has every acknowledged write whenever it has applied that log.
//
// A pledge bars no election. A primary that returns goes on committing, with the stand-in.

// givenPledge is the side of the copy that has pledged.
type givenPledge struct {
	// to is zero after a start, when the copy must assume that it has pledged to anyone.
	to    NodeID
	until Instant
	// index is where the log ended when the pledge began. A renewal keeps it, if it is for the process that token names. A
	// stand-in that restarts may have lost entries that it has committed as primary.
	index Index
	token uint64
	// ackOwed says that the primary has been sent an acknowledgement that doesn't count.
	ackOwed bool
}

// heldPledge is the stand-in's side.
type heldPledge struct {
	from  NodeID
	until Instant
	index Index
}

// standIn schedules a stand-in's requests for a pledge.
type standIn struct {
	// away is the silent primary, or zero.
	away  NodeID
	askAt Instant
}

// tickStandIn asks for a pledge, or for its renewal, until the group has a serving primary again.
func (c *Copy) tickStandIn() {
	s, now := &c.standIn, c.env.Now()
	switch {
	case c.serving() && now < c.lead.leaseUntil:
		s.away = 0
	case c.lead == nil && c.primary != 0:
		s.away = c.primary
	}
	silentFor := c.env.SilentFor(s.away)
	next := slices.IndexFunc(c.place.Want, func(id NodeID) bool { return id != s.away })
	if silentFor == 0 || next < 0 || c.place.Want[next] != c.self || !c.trusted() {
		s.away = 0
	}
	if s.away == 0 || now < s.askAt {
		return
	}
	s.askAt = now + min(silentFor, pledgeTime/2)
	for _, id := range c.log.membership().Voters {
		if id != c.self && id != s.away && c.isMajorityWith(id) && c.env.Health(id).Alive {
			c.send(id, &Message{Kind: AskPledge, Nonce: uint64(now), Token: c.quorum.nonce})
		}
	}
}

// RenewPledge has a stand-in ask for its next pledge at once. It reports whether the copy holds one, and so needs no other promise.
func (c *Copy) RenewPledge() bool {
	if c.standIn.away != 0 {
		c.standIn.askAt = 0
		c.tickStandIn()
	}
	return c.standIn.away != 0 && c.standsInUntil() != 0
}

// onAskPledge pledges unless this copy hears another primary, which may be unable to reach the stand-in.
func (c *Copy) onAskPledge(m *Message) {
	p, now := &c.given, c.env.Now()
	hearsPrimary := c.primary != 0 && c.primary != m.From && c.env.SilentFor(c.primary) == 0
	if hearsPrimary || !c.trusted() || c.hasPledgedAgainst(m.From) || m.Epoch.Branch() != c.ballot.Epoch.Branch() {
		return
	}
	if now >= p.until || m.Token != p.token {
		p.to, p.token, p.index = m.From, m.Token, c.log.last()
	}
	p.until = now + pledgeTime
	c.send(m.From, &Message{Kind: Pledge, Nonce: m.Nonce, Token: m.Token, Commit: p.index})
}

// onPledge counts the pledge's time from when this copy asked for it.
func (c *Copy) onPledge(m *Message) {
	until := Instant(m.Nonce) + pledgeTime - pledgeMargin
	if m.Token != c.quorum.nonce || until <= c.pledged.until || !c.trusted() {
		return
	}
	c.pledged = heldPledge{m.From, until, m.Commit}
	if c.lead == nil && c.commit < max(c.log.last(), m.Commit) {
		c.AskQuorum() // which commits what the primary has left behind
	}
}

// standsInUntil is zero unless the copy may answer under a pledge. What a new primary has logged itself is acknowledged only
// once it has applied it.
func (c *Copy) standsInUntil() Instant {
	if c.env.Now() >= c.pledged.until {
		return 0
	}
	fromOthers := c.log.last()
	if c.lead != nil {
		fromOthers = c.lead.inherited
	}
	if c.applied < fromOthers || c.applied < c.pledged.index || !c.isMajorityWith(c.pledged.from) {
		return 0
	}
	return c.pledged.until
}

// hasPledgedAgainst reports whether the copy's pledge runs, and is to some other node.
func (c *Copy) hasPledgedAgainst(id NodeID) bool {
	return c.env.Now() < c.given.until && c.given.to != id
}

// waitForStandIn returns how much later the copy stands for election. That gives the stand-in a second poll if its first has come
// just before this copy's lease grant ran out, since only the stand-in can answer until it serves.
func (c *Copy) waitForStandIn() Instant {
	if c.given.to != 0 && c.env.Now() < c.given.until {
		return 3 * pollRetry
	}
	return 0
}

// acknowledge tells a primary how far the log is fsynced. Under a pledge to another node, it speaks as a suspect would, so that the
// primary goes on sending entries and counts none of them.
func (c *Copy) acknowledge(primary NodeID, end Position) {
	m := c.address(primary, &Message{Kind: Ack, End: end})
	if c.hasPledgedAgainst(primary) {
		m.Trust, c.given.ackOwed = min(m.Trust, Unproven), true
	}
	c.env.SendDurable(*m)
}

// commitLimit returns how far a primary's own pledge lets it commit.
func (c *Copy) commitLimit() Index {
	if !c.hasPledgedAgainst(c.self) {
		return c.log.last()
	}
	if f := c.lead.follower(c.given.to); f != nil {
		return f.trustedMatch
	}
	return 0
}

// tickPledges reports whether a pledge is to be renewed soon, or holds up a commit.
func (c *Copy) tickPledges() (needsFastTick bool) {
	c.tickStandIn()
	if p := &c.given; p.ackOwed && c.env.Now() >= p.until {
		if p.ackOwed = false; c.lead == nil && c.primary != 0 {
			c.acknowledge(c.primary, c.log.position(c.verified()))
		}
	}
	return c.standIn.away != 0 || c.given.ackOwed
}
