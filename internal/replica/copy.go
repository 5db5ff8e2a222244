package replica

import "github.com/latelydb/lately/internal/cluster/shardmap"

// Saved is the state that a copy starts from, as read from its disk.
type Saved struct {
	Ballot Ballot
	// Log begins at the checkpoint that the state machine was loaded from.
	Log *Log
	// Annex is nil unless the copy has one.
	Annex *Log
	// Commit is an index known to be committed. It may be too low.
	Commit Index
	// Bootstrap says that the cluster was created just now, so no lease can be running.
	Bootstrap bool
}

// Copy is one node's replica of one group. After any calls that may change it, its node calls Flush.
type Copy struct {
	env   Env
	self  NodeID
	group shardmap.ShardID
	// place lists the nodes on which the catalog wants the group, and the voters that were last reported to the catalog.
	place shardmap.Shard

	ballot Ballot
	log    *Log
	// checkpoint <= applied <= commit <= log.last(), and stored <= log.last().
	checkpoint, applied, commit, stored Index
	// unstored says that entries were saved since the last Stored note was queued.
	unstored bool
	// wholeCommit is an index that is known to be committed in this branch without any annex. A secondary's log may not reach it.
	wholeCommit Index
	// annex is nil unless the copy has acknowledged entries that its log has yet to reach.
	annex *Log
	// relayingUntil is shortly after the copy has last sent or taken a part of an annex.
	relayingUntil Instant

	// primary is this epoch's primary, if it is known and hasn't released the epoch.
	primary NodeID
	// matched is how far the log is known to equal that of this epoch's primary.
	matched Index
	// promisedUntil is when the binding lease that this copy has granted ends, so that it may vote in a new epoch.
	promisedUntil Instant
	revocable     revocableGrant
	// holdUntil also delays voting. It covers any lease granted before a restart, and the last reads of a primary that has handed
	// over to this copy. Unlike promisedUntil, a Release doesn't clear it.
	holdUntil Instant
	fresh     freshness
	origin    epochOrigin
	// pagesFrom is a node that has offered a checkpoint which this copy needs.
	pagesFrom NodeID
	outgoing  outgoingHandover
	incoming  incomingHandover
	handed    handover

	lead     *leadership // nil unless primary
	recovery *recovery   // nil once trusted
	// probedCommit is the highest commit index that trusted copies have reported while this one could not vote.
	probedCommit Index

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
		env: env, self: self, group: group, place: place, ballot: saved.Ballot, log: log, annex: saved.Annex,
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

// Place updates the group's placement from the catalog.
func (c *Copy) Place(place shardmap.Shard) { c.place = place }

// Step handles one message. The node has checked the sender's incarnation, and that the message is of this copy's branch or an
// earlier one.
func (c *Copy) Step(m *Message) {
	if c.putsOff(m) {
		return
	}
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
	case LevelReply:
		c.onLogEnd(m)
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
	case m.Kind.IsAppend() || m.Kind == Offer || m.Kind == Relay:
		c.fence(m.From)
	case m.Kind == Level:
		c.fence(m.From)
		c.tellLogEnd(m)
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
	case Annex:
		c.onAnnex(m)
	case AnnexAck:
		c.onAnnexAck(m)
	case Relay:
		c.onRelay(m)
	case RelayReply:
		c.onRelayReply(m)
	}
}

// Tick acts on the copy's timeouts. It reports whether one is about to expire, so that the node should tick more often than it
// sends heartbeats.
func (c *Copy) Tick() (needsFastTick bool) {
	c.tickQuorum()
	if c.lead != nil {
		return c.tickPrimary() || c.quorum.waiting()
	}
	c.tickRecovery()
	c.tickRemoval()
	c.tickElection()
	return c.env.Now() < c.incoming.commitsFrom || c.recovery != nil || c.quorum.waiting() || c.env.Now()+LeaseTime/2 > c.election.standAt
}

// Flush sends what the calls since the last Flush have made ready.
func (c *Copy) Flush() {
	if c.lead != nil {
		c.lead.lastCall = false
		c.replicate()
	} else {
		c.dropPassedAnnex()
		c.countVotes()
	}
	c.startLevelling()
	if c.unstored {
		c.unstored = false
		c.sendDurable(c.self, &Message{Kind: Stored, End: c.log.end()})
	}
}

// Restarted discards the votes, probe replies and acknowledgements of a node that has a new incarnation, since it may have
// forgotten them.
func (c *Copy) Restarted(id NodeID) {
	c.election.votes.forget(id)
	c.quorum.forget(id)
	if c.recovery != nil {
		delete(c.recovery.replies, id)
	}
	if f := c.lead.follower(id); f != nil {
		f.restart(c.log.last())
	}
}

// observe enters the epoch if it is higher than the copy's own.
func (c *Copy) observe(e Epoch) {
	if e > c.ballot.Epoch {
		c.enter(Ballot{Epoch: e, Trust: c.ballot.Trust})
	}
}

func (c *Copy) enter(b Ballot) {
	c.resign(0)
	c.primary, c.matched, c.pagesFrom, c.revocable = 0, 0, 0, revocableGrant{}
	c.election.polls, c.election.votes, c.election.syncing = nil, nil, false
	c.quorum.abandon()
	if b.Epoch.Branch() != c.ballot.Epoch.Branch() {
		c.wholeCommit = 0
	}
	b.Receipt = c.ballot.Receipt
	c.ballot = b
	c.env.SaveBallot(b)
}

// fence sends the current epoch to a node that is still in an older one, which makes a deposed primary step down.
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
		return // the entry has been truncated since, or is in a checkpoint
	}
	// The same entry may have been truncated and saved again, so only the fsync of its newest record counts.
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
