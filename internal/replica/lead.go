package replica

import "slices"

// leadership is the state of a primary.
type leadership struct {
	followers []*follower
	// servesAt is the entry that must be applied before the primary answers.
	servesAt   Index
	leaseUntil Instant
	// movedAt is when the commit index last rose or had nothing to wait for.
	electedAt, movedAt Instant
	// awaitsRoom is set while full disks keep the last entries from committing.
	awaitsRoom bool

	// successor is set while the primary drains its log to hand over.
	successor                       NodeID
	handoverUntil, nextHandoverFrom Instant

	// mustReport is a position that the catalog's membership must reach before some copy can leave.
	mustReport Position
}

type pace uint8

const (
	// searching sends one message at a time, to find where the logs meet.
	searching pace = iota
	streaming
	// loading waits for the follower to fetch a checkpoint.
	loading
)

// follower is the primary's view of a voter, or of a learner that is to become one.
type follower struct {
	id   NodeID
	pace pace
	// match is fsynced there; sent is the last index on its way.
	match, sent Index
	// loadsTo is how far a checkpoint must reach to be worth offering, while loading.
	loadsTo Index
	// trustedMatch is the part of match that it acknowledged while trusted. Only that counts.
	trustedMatch Index
	trusted      bool
	// nonce is that of its last probe. A new one means that it has started over.
	nonce                          uint64
	probedAt, resendAt, advancedAt Instant
	// supportedAt is when the last heartbeat that it answered was sent.
	supportedAt Instant
}

func (f *follower) restart(last Index) {
	f.pace, f.match, f.trustedMatch, f.sent, f.trusted, f.resendAt = searching, 0, 0, last, false, 0
}

func (l *leadership) follower(id NodeID) *follower {
	if l != nil {
		for _, f := range l.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

// promote makes the copy primary. An epoch's first entries name its voters, and
// commit those of earlier epochs with them.
func (c *Copy) promote(voters []NodeID, first []byte) {
	now, earlierEnd := c.env.Now(), c.log.last()
	c.lead = &leadership{electedAt: now, movedAt: now}
	c.primary, c.election.polls, c.election.votes = c.self, nil, nil
	c.becomeTrusted()
	if first != nil {
		c.extend(Entry{Data: first}, false)
	}
	c.extend(Entry{Voters: voters}, false)
	c.lead.servesAt = c.log.last()
	c.updateFollowers()
	for _, f := range c.lead.followers {
		f.sent = earlierEnd
	}
	c.countHandoverPromise()
}

// extend stamps an entry and adds it to the primary's log.
func (c *Copy) extend(e Entry, rewind bool) Position {
	e.Position, e.Stamp = Position{c.ballot.Epoch, c.log.last() + 1}, c.LastStamp()
	if wall, ok := c.env.Stamp(); ok && (rewind || wall > e.Stamp) {
		e.Stamp = wall
	}
	if c.commit == c.log.last() {
		c.lead.movedAt = c.env.Now()
	}
	c.save(e)
	return e.Position
}

// Propose logs commands, if the copy is a primary that isn't handing over. With
// rewind, the entry takes the clock's time even if that is before the last stamp.
func (c *Copy) Propose(data []byte, rewind bool) (Position, bool) {
	if c.lead == nil || c.lead.successor != 0 {
		return Position{}, false
	}
	return c.extend(Entry{Data: data}, rewind), true
}

func (c *Copy) replicate() {
	now := c.env.Now()
	for _, f := range c.lead.followers {
		// A dead node is sent nothing, so that it costs no memory or disk reads.
		if f.trustedMatch == c.log.last() && f.pace == streaming || !c.env.Health(f.id).Alive {
			continue
		}
		if f.sent < c.log.base && f.pace != loading {
			f.pace, f.loadsTo, f.resendAt = loading, c.log.base, 0
		}
		c.switchToCheckpoint(f)
		c.stream(f)
		if f.pace == loading && f.loadsTo > c.checkpoint {
			f.advancedAt = now // the wait is for this node's checkpoint
			continue
		}
		if now < f.resendAt {
			continue
		}
		switch {
		case f.pace == loading:
			c.send(f.id, &Message{Kind: Offer, Prev: c.log.position(c.checkpoint)})
		case f.pace == searching && f.resendAt == 0 && !c.paced(f):
			c.sendEntries(f, maxMessageBytes)
		default:
			// No entries: if the earlier ones were lost, the refusal will say so.
			c.sendEntries(f, 0)
		}
		f.resendAt = now + resendWait
	}
	c.finishHandover()
}

// sendEntries sends what follows f.sent, and returns the last index that it sent.
func (c *Copy) sendEntries(f *follower, limit uint64) Index {
	entries := c.log.appendEntries(nil, f.sent, c.log.last(), limit)
	// Announcing only what is applied keeps secondaries from showing more than the primary does.
	c.send(f.id, &Message{Kind: Append, Prev: c.log.position(f.sent), Entries: entries, Commit: c.applied})
	return f.sent + Index(len(entries))
}

func (c *Copy) onAck(m *Message) {
	f := c.lead.follower(m.From)
	// A refusal of no position is a fence, meant for an earlier epoch of this copy.
	if f == nil || m.Refused && m.Prev.Index == 0 {
		return
	}
	if m.Refused {
		if f.pace == loading {
			f.advancedAt = c.env.Now() // it has the offer, and is fetching
		}
		if f.pace == streaming || f.pace == searching && m.Prev.Index == f.sent {
			f.sent = min(m.End.Index, c.log.last())
			f.pace, f.match, f.trustedMatch, f.resendAt = searching, min(f.match, f.sent), min(f.trustedMatch, f.sent), 0
		}
		return
	}
	// A checkpoint from a later epoch can leave a follower with entries that this log lacks.
	if m.End.Index > c.commit && !c.log.has(m.End) {
		return
	}
	if m.Trust == Trusted {
		f.trusted, f.trustedMatch = true, max(f.trustedMatch, m.End.Index)
	}
	if m.End.Index > f.match {
		f.match, f.advancedAt = m.End.Index, c.env.Now()
		f.resendAt = f.advancedAt + resendWait
		if f.pace == loading {
			f.resendAt = 0 // if the log was trimmed past the checkpoint that it loaded, it needs the next at once
		}
	}
	awaited := f.sent
	if f.pace == loading {
		awaited = max(f.loadsTo, c.log.base)
	}
	if f.match >= awaited {
		f.pace, f.sent = streaming, f.match
	}
	c.advanceCommit()
}

func (c *Copy) advanceCommit() {
	if c.env.Now() < c.incoming.commitsFrom || c.awaitsBothVoters() {
		return
	}
	i := majorityValue(c, c.stored, func(f *follower) Index { return f.trustedMatch })
	if i > c.commit && c.log.slot(i).epoch == c.ballot.Epoch {
		c.commit, c.lead.movedAt = i, c.env.Now()
	}
}

// majorityValue returns the highest value that a majority of voters has reached.
func majorityValue[T Index | Instant](c *Copy, own T, of func(*follower) T) T {
	membership, values := c.log.membership(), make([]T, 0, 8)
	for _, id := range membership.Voters {
		if id == c.self {
			values = append(values, own)
		} else {
			values = append(values, of(c.lead.follower(id)))
		}
	}
	slices.Sort(values)
	return values[len(values)-membership.majority()]
}

func (c *Copy) tickPrimary() (needsFastTick bool) {
	c.advanceCommit() // which may have waited for the old primary's last answers
	l, now := c.lead, c.env.Now()
	grace := c.env.Grace()
	leaseless := now-leaselessGrace-grace > max(l.leaseUntil, l.electedAt+LeaseTime)
	stalled := c.commit < c.log.last() && now-l.movedAt > c.commitTimeout()+grace
	// A new primary would answer nothing until those entries had committed, and this one still answers reads.
	l.awaitsRoom = (stalled || l.awaitsRoom) && c.commit < c.log.last() && c.serving() && c.env.DisksFull()
	if l.awaitsRoom {
		stalled, l.movedAt = false, now
	}
	if (leaseless || stalled) && !c.awaitsCatchUp() {
		c.resign(0)
		return true
	}
	if l.successor != 0 && now > l.handoverUntil {
		l.successor, l.nextHandoverFrom = 0, now+stallLimit
	}
	c.updateFollowers()
	c.changeVoters()
	return l.successor != 0 || now > l.leaseUntil || now < c.incoming.commitsFrom
}

// AwaitsRoom reports whether the copy is a primary that can commit nothing until the disks have room.
func (c *Copy) AwaitsRoom() bool { return c.lead != nil && c.lead.awaitsRoom }

// commitTimeout is how long the primary waits for a commit before it gives up. A successor's first
// needs no more than its election did, and the node that it relieved can take the group back.
func (c *Copy) commitTimeout() Instant {
	if c.Invited() && c.commit < c.lead.servesAt {
		return min(LeaseTime+2*(c.lead.electedAt-c.election.stoodAt), stallLimit)
	}
	return stallLimit
}

// awaitsCatchUp reports whether a majority is alive, and part of it is working
// through a backlog. Another primary would have to wait just as long.
func (c *Copy) awaitsCatchUp() bool {
	membership, alive, behind := c.log.membership(), 1, false
	for _, f := range c.lead.followers {
		if membership.has(f.id) && c.env.Health(f.id).Alive {
			alive++
			advancing := f.match < c.log.last() && c.env.Now()-f.advancedAt < stallLimit
			// A suspect that has the whole log and is still not trusted waits for something else.
			recovering := !f.trusted && f.nonce != 0 && c.env.Now()-f.probedAt < stallLimit
			behind = behind || advancing || recovering
		}
	}
	return behind && alive >= membership.majority()
}
