package replica

import (
	"slices"

	"github.com/latelydb/lately/internal/refcount"
)

// leadership is the state of a primary.
type leadership struct {
	followers []*follower
	// sending is scratch space for a message's entries.
	sending []Entry
	// servesAt is the index that the primary must have applied before it answers reads.
	servesAt Index
	// inherited is where the log ended at the election.
	inherited  Index
	leaseUntil Instant
	// revocableAt is when the primary last made a revocable claim. Only the grants for later heartbeats are binding.
	revocableAt Instant
	// movedAt is when the commit index last rose, or the log last had no uncommitted entry.
	electedAt, movedAt Instant
	// votersSince is when the primary last logged its voters. A new one may have yet to grant a lease, so the wait for one starts again.
	votersSince Instant
	// awaitsRoom is set while full disks keep the last entries from committing.
	awaitsRoom bool
	// countsAnnexes is set once a follower has acknowledged entries in its annex.
	countsAnnexes bool

	// successor is set while the primary drains its log to hand over.
	successor                       NodeID
	handoverUntil, nextHandoverFrom Instant
	// lagged says that the primary lagged when it chose the successor. It then resigns if the log doesn't drain in time.
	lagged bool
	// lastCall is set from when the successor is chosen until the next Flush. The node then proposes the writes that it has admitted.
	lastCall bool
	// stage and putOffVote, which is the successor's request, are as in seamless.go.
	stage      stage
	putOffVote *Message
	// seamlessBy ends the wait for a seamless handover to be possible.
	seamlessBy Instant

	// mustReport is the membership that a departing copy needs the catalog to have, before it can delete itself (removal.go).
	mustReport Position
}

type pace uint8

const (
	// searching sends one message at a time, to find the last entry that both logs share.
	searching pace = iota
	streaming
	// loading waits for the follower to fetch a checkpoint.
	loading
)

// follower is the primary's view of a voter, or of a learner that is to become one.
type follower struct {
	id   NodeID
	pace pace
	// match is the last index that the follower has fsynced, and sent is the last that it has been sent.
	match, sent Index
	// loadsTo is the index that a checkpoint must reach before a loading follower is offered it.
	loadsTo Index
	// trustedMatch is the last index that the follower acknowledged while it was trusted. Only that counts toward a commit.
	trustedMatch Index
	trusted      bool
	// nonce is that of the follower's last probe. A new nonce means that it has begun another recovery.
	nonce                          uint64
	probedAt, resendAt, advancedAt Instant
	// supportedAt is when the primary sent the last heartbeat that this follower has answered with a lease grant.
	supportedAt Instant
	annex       annexStream
}

func (f *follower) restart(last Index) {
	f.pace, f.match, f.trustedMatch, f.sent, f.trusted, f.resendAt = searching, 0, 0, last, false, 0
	f.annex = annexStream{}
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

// promote makes the copy primary. It logs the voters, and committing that entry also commits those of earlier epochs.
// Until then an earlier primary's unseen schema or seal could still commit, ahead of any event that this one had called pending.
func (c *Copy) promote(membership Membership, first []byte) {
	now, earlierEnd := c.env.Now(), c.log.end()
	c.lead = &leadership{electedAt: now, movedAt: now, inherited: earlierEnd.Index}
	c.primary, c.election.polls, c.election.votes = c.self, nil, nil
	c.becomeTrusted()
	if first != nil {
		c.extend(Entry{Data: first}, false)
	} else if left, stamp := c.firstEntry(); left != nil {
		// With a stamp of the old primary's time, the shard applies these as the old primary would have, however long the election took.
		c.save(Entry{Position: Position{c.ballot.Epoch, c.log.last() + 1}, Stamp: max(c.LastStamp(), stamp), Data: left})
	}
	c.logVoters(membership)
	c.continueOrigin(earlierEnd)
	if c.lead.servesAt = c.log.last(); c.inherits() {
		c.lead.servesAt = earlierEnd.Index
	}
	c.updateFollowers()
	for _, f := range c.lead.followers {
		f.sent = earlierEnd.Index
	}
	c.countHandoverPromise()
}

// firstEntry is empty for a successor that serves at once. Its node logs the tail then, and has checks count it.
func (c *Copy) firstEntry() (commands []byte, stampMs int64) {
	if c.inherits() {
		return nil, 0
	}
	return c.env.FirstEntry()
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

// Propose logs commands, if the copy is a primary. One that has begun to hand over logs them only until its next Flush. With
// rewind, the entry is stamped with the wall clock even if that is before the last stamp.
func (c *Copy) Propose(data []byte, buffer *refcount.Buffer, rewind bool) (Position, bool) {
	if c.lead == nil || c.lead.successor != 0 && !c.lead.lastCall {
		return Position{}, false
	}
	return c.extend(Entry{Data: data, Buffer: buffer}, rewind), true
}

func (c *Copy) replicate() {
	now := c.env.Now()
	for _, f := range c.lead.followers {
		c.feedAnnex(f)
		awaitsAck := f.pace == streaming && f.sent == c.log.last() && now < f.resendAt
		// A dead node is sent nothing, so that it costs no memory or disk reads.
		if f.trustedMatch == c.log.last() && f.pace == streaming || awaitsAck || !c.env.Health(f.id).Alive || c.leavesOut(f) {
			continue
		}
		if f.sent < c.log.base && f.pace != loading {
			c.beginLoading(f, c.log.base)
		}
		c.switchToCheckpoint(f)
		c.stream(f)
		if f.pace == loading && f.loadsTo > c.checkpoint {
			f.advancedAt = now // the follower is waiting for this node's checkpoint, so it isn't stalled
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
			// Send an empty Append. If earlier entries were lost, the follower refuses it.
			c.sendEntries(f, 0)
		}
		f.resendAt = now + resendWait
	}
	c.finishHandover()
}

// sendEntries sends what follows f.sent, and returns the last index that it sent.
func (c *Copy) sendEntries(f *follower, limit uint64) Index {
	entries := c.log.appendEntries(c.lead.sending, f.sent, c.log.last(), limit)
	// Commit is the applied index, so that no secondary shows a write before the primary does.
	c.send(f.id, &Message{
		Kind: Append, Prev: c.log.position(f.sent), Entries: entries, Commit: c.applied, IsWhole: c.isAppliedWhole(),
		End: Position{Index: c.origin.Start}, Nonce: uint64(c.origin.ID),
	})
	c.lead.sending = slices.Delete(entries, 0, len(entries))
	return f.sent + Index(len(entries))
}

func (c *Copy) onAck(m *Message) {
	f := c.lead.follower(m.From)
	// A refusal with no position comes from fence, and was a reply to an earlier epoch of this copy.
	if f == nil || m.Refused && m.Prev.Index == 0 {
		return
	}
	if m.Refused {
		if f.pace == loading {
			f.advancedAt = c.env.Now() // the follower has received the Offer, and is fetching the checkpoint
		}
		if f.pace == streaming || f.pace == searching && m.Prev.Index == f.sent {
			f.sent = min(m.End.Index, c.log.last())
			f.trusted = f.trusted && m.Trust == Trusted // a deleted copy's late Ack may have set it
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
			f.resendAt = 0 // the log may have been trimmed past the follower's checkpoint, and it then needs another Offer at once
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
	if i > c.lead.inherited {
		c.wholeCommit = max(c.wholeCommit, i)
	}
	i = max(i, c.reachedWithAnnexes())
	if i > c.commit && c.log.slot(i).epoch == c.ballot.Epoch {
		c.commit, c.lead.movedAt = i, c.env.Now()
	}
}

// majorityValue returns the highest value that a majority of voters has reached.
func majorityValue[T Index | Instant](c *Copy, own T, of func(*follower) T) T {
	return valueOfMajority(c.log.membership(), func(id NodeID) T {
		if id == c.self {
			return own
		}
		return of(c.lead.follower(id))
	})
}

func (c *Copy) tickPrimary() (needsFastTick bool) {
	c.advanceCommit() // a commit may have been waiting for the old primary's overlap to end
	l, now := c.lead, c.env.Now()
	grace := c.env.Grace()
	leaseless := now-leaselessGrace-grace > max(l.leaseUntil, l.votersSince+LeaseTime)
	stalled := c.commit < c.log.last() && now-l.movedAt > c.commitTimeout()+grace
	// With full disks the primary stays, although it can't commit. It still answers reads, and a new primary could not until
	// those entries had committed.
	l.awaitsRoom = (stalled || l.awaitsRoom) && c.commit < c.log.last() && c.serving() && c.env.DisksFull()
	if l.awaitsRoom {
		stalled, l.movedAt = false, now
	}
	if (leaseless || stalled) && !c.awaitsCatchUp() {
		c.resign(0)
		return true
	}
	if l.successor != 0 && now > l.handoverUntil {
		if c.HasReleased() {
			c.stopServingOn()
			return true
		}
		if l.lagged && c.OthersSuffice(func(NodeID) bool { return true }) {
			c.resign(0)
			return true
		}
		l.successor, l.stage, l.nextHandoverFrom = 0, pausing, now+stallLimit
	}
	c.updateFollowers()
	c.ChangeVoters()
	return l.successor != 0 || now > l.leaseUntil || now < c.incoming.commitsFrom
}

// AwaitsRoom reports whether the copy is a primary that can commit nothing until the disks have room.
func (c *Copy) AwaitsRoom() bool { return c.lead != nil && c.lead.awaitsRoom }

// commitTimeout is how long the primary waits for a commit before it resigns. It is shorter for a successor's first commit, which
// should take no longer than its election did, because the previous primary can lead again at once.
//
// It is longer after a slow election. That took at least one fsync of the slowest disk that a majority needs, and a commit may
// wait for two.
func (c *Copy) commitTimeout() Instant {
	election := c.lead.electedAt - c.election.stoodAt
	if c.Invited() && c.commit <= c.lead.inherited {
		return min(LeaseTime+2*election, maxCommitWait)
	}
	return min(max(3*election, commitWait), maxCommitWait)
}

// awaitsCatchUp reports whether a majority is alive, and some follower is still catching up. Resigning would not help then, since
// another primary would wait just as long.
func (c *Copy) awaitsCatchUp() bool {
	membership, behind := c.log.membership(), false
	for _, f := range c.lead.followers {
		if membership.has(f.id) && c.env.Health(f.id).Alive {
			advancing := f.match < c.log.last() && c.env.Now()-f.advancedAt < stallLimit
			// Only a recent probe counts: a suspect that has the whole log and is still not trusted is not catching up.
			recovering := !f.trusted && f.nonce != 0 && c.env.Now()-f.probedAt < stallLimit
			behind = behind || advancing || recovering
		}
	}
	return behind && membership.IsMajority(func(id NodeID) bool { return c.env.Health(id).Alive })
}
