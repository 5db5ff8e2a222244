package replica

import "github.com/latelydb/lately/internal/cluster/shardmap"

// Saved is a copy's state as its disk has it.
type Saved struct {
	Ballot Ballot
	// Log begins at the checkpoint that the state machine was loaded from.
	Log *Log
	// Commit is an index known to be committed. It may be too low.
	Commit Index
	// Bootstrap says that the cluster was created just now, so no lease can be running.
	Bootstrap bool
}

// Copy is one node's part in one group. After any calls that may change it,
// its node calls Flush.
type Copy struct {
	env   Env
	self  NodeID
	group shardmap.ShardID
	// place is where the catalog wants the group, and where it last saw it.
	place shardmap.Shard

	ballot Ballot
	log    *Log
	// checkpoint <= applied <= commit <= log.last(), and stored <= log.last().
	checkpoint, applied, commit, stored Index
	// unstored says that entries were saved since the last Stored note was queued.
	unstored bool

	// primary is this epoch's primary, if it is known and hasn't released the epoch.
	primary NodeID
	// matched is how far the log is known to equal that of this epoch's primary.
	matched Index
	// promisedUntil is when the copy may back a new epoch again.
	promisedUntil Instant
	// holdUntil covers what an earlier process may have promised, and the last answers
	// of a primary that has handed over to this copy. No Release lifts it.
	holdUntil Instant
	fresh     freshness
	// pagesFrom is a node that has offered a checkpoint which this copy needs.
	pagesFrom NodeID
	outgoing  outgoingHandover
	incoming  incomingHandover
	handed    handover

	lead     *leadership // nil unless primary
	recovery *recovery   // nil once trusted
	deposit  deposit
	held     heldReceipt
	removal  removal
	election election
	quorum   quorumReads
}

// New starts a copy as a secondary.
func New(env Env, self NodeID, group shardmap.ShardID, place shardmap.Shard, saved Saved) *Copy {
	log := saved.Log
	c := &Copy{
		env: env, self: self, group: group, place: place, ballot: saved.Ballot, log: log,
		checkpoint: log.base, applied: log.base, stored: log.last(),
		commit: min(max(saved.Commit, log.base), log.last()),
	}
	c.quorum.nonce = env.Random()
	if !saved.Bootstrap {
		c.holdUntil = env.Now() + LeaseTime
	}
	c.deferStanding(0)
	if !c.trusted() {
		c.recovery = c.newRecovery()
	}
	return c
}

// Place tells the copy what the catalog says of its group.
func (c *Copy) Place(place shardmap.Shard) { c.place = place }

// Step takes one message. The node has checked the sender's incarnation, and
// that the message is of this copy's lineage or an earlier one.
func (c *Copy) Step(m *Message) {
	switch m.Kind {
	case Stored:
		c.onStored(m.End)
		return
	case Poll:
		c.onPoll(m)
		return
	case Probe:
		c.onProbe(m)
		return
	case Deposit:
		c.onDeposit(m)
		return
	case DepositReply:
		c.deposit.confirmed = c.deposit.confirmed || c.deposit.made && m.Token == c.ballot.Receipt.Token
		return
	case Leave:
		c.onLeave(m)
		return
	case Dismiss:
		c.removal.dismissed = true
		return
	case Vote:
		if c.hasPromised() && !m.Released {
			return
		}
	}
	c.observe(m.Epoch)
	switch {
	case m.Kind == PollReply:
		c.onPollReply(m)
	case m.Kind == ProbeReply:
		c.onProbeReply(m)
	case m.Epoch == c.ballot.Epoch:
		c.stepInEpoch(m)
	case m.Kind == Append || m.Kind == Offer || m.Kind == Level:
		c.fence(m.From)
	}
}

func (c *Copy) stepInEpoch(m *Message) {
	c.endOverlap(m)
	switch m.Kind {
	case Append:
		c.onAppend(m)
	case Ack:
		c.onAck(m)
	case Vote:
		c.onVote(m)
	case VoteReply:
		c.onVoteReply(m)
	case Release:
		c.onRelease(m)
	case Offer:
		c.onOffer(m)
	case Level:
		c.onLevel(m)
	case LevelReply:
		c.onLevelReply(m)
	}
}

// Tick lets time pass. It reports whether the copy is waiting for something,
// and so wants ticks more often than heartbeats.
func (c *Copy) Tick() (needsFastTick bool) {
	if c.lead != nil {
		return c.tickPrimary()
	}
	c.tickRecovery()
	c.tickRemoval()
	c.tickElection()
	c.tickQuorum()
	return c.recovery != nil || c.quorum.waiting() || c.env.Now()+LeaseTime/2 > c.election.standAt
}

// Flush sends what the calls since the last Flush have made ready.
func (c *Copy) Flush() {
	if c.lead != nil {
		c.replicate()
	} else {
		c.startLevelling()
	}
	if c.unstored {
		c.unstored = false
		c.sendDurable(c.self, &Message{Kind: Stored, End: c.log.end()})
	}
}

// Restarted drops all that was heard from a node which has since lost its state.
func (c *Copy) Restarted(id NodeID) {
	c.election.votes.forget(id)
	if c.recovery != nil {
		delete(c.recovery.replies, id)
	}
	if f := c.lead.follower(id); f != nil {
		f.restart(c.log.last())
	}
}

// observe moves the copy on to a higher epoch, if that is one.
func (c *Copy) observe(e Epoch) {
	if e > c.ballot.Epoch {
		c.enter(Ballot{Epoch: e, Trust: c.ballot.Trust})
	}
}

func (c *Copy) enter(b Ballot) {
	c.resign(0)
	c.primary, c.matched, c.pagesFrom = 0, 0, 0
	c.election.polls, c.election.votes = nil, nil
	c.quorum.abandon()
	b.Receipt = c.ballot.Receipt
	c.ballot = b
	c.env.SaveBallot(b)
}

// fence tells a node that acts in an old epoch of the present one.
func (c *Copy) fence(id NodeID) { c.send(id, &Message{Kind: Ack, Refused: true}) }

func (c *Copy) trusted() bool { return c.ballot.Trust == Trusted }

func (c *Copy) address(to NodeID, m *Message) *Message {
	m.Group, m.From, m.To, m.Epoch, m.Trust = c.group, c.self, to, c.ballot.Epoch, c.ballot.Trust
	return m
}

func (c *Copy) send(to NodeID, m *Message)        { c.env.Send(*c.address(to, m)) }
func (c *Copy) sendDurable(to NodeID, m *Message) { c.env.SendDurable(*c.address(to, m)) }

// save makes e the log's last entry.
func (c *Copy) save(e Entry) {
	if e.Index <= c.commit {
		panic("replica: overwriting a committed entry")
	}
	e.At, e.Evicted = c.env.SaveEntry(e, c.commit), false
	c.log.put(&e, len(e.Data))
	c.stored, c.unstored = min(c.stored, e.Index-1), true
}

func (c *Copy) onStored(end Position) {
	if !c.log.has(end) {
		return // cut since, or covered by a checkpoint
	}
	// The same entry may have been cut and saved again; only its newest record counts.
	if end.Index > c.log.base && !c.env.Synced(c.log.slot(end.Index).at) {
		return
	}
	c.stored = max(c.stored, end.Index)
	if c.lead != nil {
		c.advanceCommit()
	}
	c.tryTrust()
	c.commitLevelled()
}
