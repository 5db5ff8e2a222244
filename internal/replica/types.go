// Package replica is the replication protocol of one copy of one group.
//
// It owns no socket, file, goroutine or clock: messages and time come in
// through method calls, and actions leave through an [Env]. It rests on four
// invariants.
//
//  1. An epoch has at most one primary, whose log holds every entry that was
//     committed in an earlier epoch (election.go).
//  2. An entry is committed once it, or a later entry, is fsynced on a majority
//     of trusted voters during the epoch that the later entry bears (lead.go,
//     quorum.go), in their logs or annexes (annex.go). Only committed entries are applied.
//  3. No epoch begins while an earlier primary's binding lease runs (lease.go),
//     and nothing commits while either side of a handover answers
//     (succession.go).
//  4. A copy that may have forgotten a vote or an acknowledgement counts toward
//     no majority until it has learned both again (trust.go), or has shown that
//     it forgot neither (receipt.go).
//
// A group is a shard or the catalog. Some names differ from Raft's: an epoch is
// a term, a poll is a pre-vote, to stand is to become a candidate, a support is
// a lease grant, and pages are a checkpoint's contents.
package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/refcount"
)

// NodeID names the node that holds a copy.
type NodeID = shardmap.NodeID

// Epoch numbers a group's primaries.
type Epoch uint64

// branchSpan is how far an operator's recovery moves the epoch. Elections never cross a multiple of it, so an epoch divided by
// it tells which recovery a log descends from.
const branchSpan Epoch = shardmap.BranchSpan

// Branch is 0 until an operator recovers the group, and rises with each recovery. Logs of different
// branches may disagree even about committed entries.
func (e Epoch) Branch() uint64 { return uint64(e / branchSpan) }

// IsRecovery reports whether an operator's recovery has begun the epoch.
func (e Epoch) IsRecovery() bool { return e != 0 && e%branchSpan == 0 }

// branchesPerRecovery is more than a cluster has nodes.
const branchesPerRecovery = 1024

// RecoveriesBefore counts the recoveries that led to a branch. Rival recoveries of one log have different branches and the same count.
func RecoveriesBefore(branch uint64) uint64 { return branch / branchesPerRecovery }

// BeforeRecoveryBy gives the last epoch below the branch that a recovery through the node begins. The branch depends on the node,
// since two recoveries may run at once, through different nodes. With one branch for both, each copy would stay a primary for good.
func (e Epoch) BeforeRecoveryBy(node NodeID) Epoch {
	return Epoch((e.Branch()/branchesPerRecovery+1)*branchesPerRecovery+uint64(node)%branchesPerRecovery)*branchSpan - 1
}

// Index numbers a group's entries from 1, across epochs.
type Index uint64

// Position identifies an entry. Two logs that hold one position are equal up to it.
type Position struct {
	Epoch Epoch
	Index Index
}

// Before orders log ends: the epoch decides first.
func (p Position) Before(q Position) bool {
	return p.Epoch < q.Epoch || p.Epoch == q.Epoch && p.Index < q.Index
}

// Compare is Before for sorting.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Index, q.Index))
}

// Instant is a reading of a clock that never steps and runs through suspend.
// Instants of different nodes are never compared.
type Instant = time.Duration

// Address locates a record in the node's write-ahead log.
type Address uint64

// Entry is one step of a group's history: commands, or a list of voters.
type Entry struct {
	Position
	// Stamp is the primary's wall clock in Unix milliseconds, and "now" to every
	// copy that applies the entry.
	Stamp  int64
	Data   []byte
	Voters []NodeID
	Swap   Swap
	// Buffer holds Data, if that is to be recycled. The log retains it for itself, and for each entry that it gives out.
	Buffer *refcount.Buffer
	// Evicted says that Data must be read back from the local log, at At.
	Evicted bool
	At      Address
}

// ReleaseEntries ends the use of entries that a log gave out. Their data may then change.
func ReleaseEntries(entries []Entry) {
	for i := range entries {
		e := &entries[i]
		e.Buffer.Release()
		e.Buffer, e.Data = nil, nil
	}
}

// Membership is a group's voters, with the entry that named them.
type Membership struct {
	Since  Position
	Voters []NodeID
	Swap   Swap
}

func (r Membership) has(id NodeID) bool { return slices.Contains(r.Voters, id) }

// Base describes a checkpoint: the position, stamp and membership of the last entry that it includes.
type Base struct {
	Position
	Stamp      int64
	Membership Membership
}

// Trust says whether a copy's disk is known to hold every vote and acknowledgement that the copy has sent. A copy that is not
// Trusted is a suspect.
type Trust uint8

// The zero value is the least trusted, so a copy with no saved Trust counts toward no majority.
const (
	// WentBack is a copy that is known to have lost state, or never had any.
	WentBack Trust = iota
	// Unproven is a copy whose disk looks complete, but that has no disk mark to prove it, as after a reboot.
	Unproven
	Trusted
)

func (t Trust) String() string { return [...]string{"went back", "unproven", "trusted"}[t] }

// Ballot is the part of a copy's state that must outlive a crash, besides its log.
type Ballot struct {
	Epoch Epoch
	// Vote is the candidate granted in Epoch, if any.
	Vote  NodeID
	Trust Trust
	// Receipt is set only while Trust is Unproven.
	Receipt Receipt
}

// Health is what heartbeats say about a node.
type Health struct {
	Alive bool
	// Fit is false for a node that should be the primary of no group: it is stopping, its disk is stalled, or its clock
	// disagrees.
	Fit bool
	// Slow is true for a node that does its work much worse than its peers. It should be a primary only where no other node can.
	Slow bool
	// Laden is true for a node that leads too many groups to take more from a slow one.
	Laden bool
	// CaughtUp is false while the node replays or fetches a backlog. If the group prefers a node that is returning, only the backlogs of such groups count.
	CaughtUp bool
	// Full is true for a node whose memory or disk may have no room for a checkpoint beside the copy that it would replace.
	Full bool
	// IsSetAside is true for a copy that applies nothing, since its node has no memory for more. It is not Fit.
	IsSetAside bool
}

// Env is what a copy needs from its node: the clock, the network and the disk. Saves are buffered, and become durable in call
// order.
type Env interface {
	Now() Instant
	// Stamp returns the wall clock. ok is false unless that clock agrees with the peers'.
	Stamp() (unixMs int64, ok bool)
	Random() uint64
	// Health also accepts the ID of the copy's own node.
	Health(NodeID) Health
	// IsSilent reports whether a node has left a ping unanswered.
	IsSilent(NodeID) bool
	// IsLost reports whether a node has been silent for so long that its shards should elect other primaries.
	IsLost(NodeID) bool
	// ConfirmsAnswers reports whether all that a primary's node says of the group waits for a majority's confirmation, so that
	// none of it relies on the lease. Once it is true, it stays so.
	ConfirmsAnswers() bool
	// Grace is added to each timeout on another copy. It is zero unless the node is starved of CPU, or has just been paused.
	Grace() time.Duration
	// DisksFull reports whether every majority of the group includes a node whose disk is full.
	DisksFull() bool

	// MayChangeVoters reports whether a primary may log other voters now. If not, the node later calls ChangeVoters.
	MayChangeVoters() bool
	// SavesAfter reports whether a primary has lately had checks whose events are pending.
	SavesAfter() bool
	// MayServeOn reports whether a primary's node can answer checks through a handover, with the successor's help and no log.
	MayServeOn(successor NodeID) bool
	// FirstEntry returns the commands that a copy which has just been elected must log before any other, or nil. They get stampMs, or the
	// last entry's stamp if that is later.
	FirstEntry() (commands []byte, stampMs int64)

	// Send must copy the message's list of entries if it keeps it.
	Send(Message)
	// SendDurable holds the message until all saves so far are fsynced. It may
	// be addressed to the copy itself.
	SendDurable(Message)
	SaveBallot(Ballot)
	// SaveEntry supersedes any saved entries at or after the entry's index.
	SaveEntry(e Entry, commit Index) Address
	// Synced reports whether the record at the address is fsynced.
	Synced(Address) bool

	// MayCatchUp reports whether the primary may now read some of a follower's backlog from disk. The primary then calls
	// CaughtUpBy with how much it has read, how long that had taken to write, and whether the backlog is gone.
	MayCatchUp() bool
	CaughtUpBy(entries int, bytes uint64, span time.Duration, done bool)
	// CanSendPages is false while a data file of the copy is damaged, so that nobody can fetch its checkpoints.
	CanSendPages() bool
	// PrefersPages reports whether sending a checkpoint is cheaper than sending a backlog of so many bytes.
	PrefersPages(backlog uint64) bool
	// RequestCheckpoint asks for a new checkpoint. The node later calls Checkpointed or CheckpointFailed.
	RequestCheckpoint()

	// UsesAnnexes reports whether all nodes know of annexes.
	UsesAnnexes() bool
	// MayExtendAnnex reports whether the disk has room for more of an annex whose first entry is at the address.
	MayExtendAnnex(from Address) bool
	// SaveAnnex begins an empty annex after a position, in place of any other. The zero position leaves none.
	SaveAnnex(base Position)
	// SaveAnnexEntry is SaveEntry for the annex.
	SaveAnnexEntry(Entry) Address
}

// Timing of the protocol. Safety depends only on the first five.
const (
	// LeaseTime is how long a copy refuses to vote in a new epoch after it has answered its primary's heartbeat.
	LeaseTime = 500 * time.Millisecond
	// leaseMargin lets the primary's clock run up to 10% slower than a secondary's.
	leaseMargin = 50 * time.Millisecond
	// overlapTime is how long a primary goes on answering reads after a handover. overlapMargin allows for 10% of clock drift in
	// it.
	overlapTime   = 45 * time.Millisecond
	overlapMargin = 5 * time.Millisecond
	// MaxStaleness bounds a secondary read: the promised 2 s, less 10% for clock drift.
	MaxStaleness = 1800 * time.Millisecond

	standStep       = 60 * time.Millisecond
	pollRetry       = 40 * time.Millisecond
	electionWait    = 300 * time.Millisecond
	resendWait      = 200 * time.Millisecond
	probeWait       = 100 * time.Millisecond
	levelRetry      = 10 * time.Millisecond
	maxLevelRetry   = 100 * time.Millisecond
	levelTimeout    = 300 * time.Millisecond
	handoverWait    = 300 * time.Millisecond
	successionWait  = time.Second
	handoverRest    = 5 * time.Second
	maxHandoverRest = 5 * time.Minute
	leaselessGrace  = 300 * time.Millisecond
	stallLimit      = 2 * time.Second

	// commitWait outlasts two fsyncs of a disk that doesn't yet count as stalled.
	commitWait    = 3200 * time.Millisecond
	maxCommitWait = 8 * time.Second
)

// Bounds on entry bytes, for each group.
const (
	maxMessageBytes  = 256 << 10
	maxInflightBytes = 1 << 20
	// nearBytes is a backlog that takes a few milliseconds to clear.
	nearBytes = 256 << 10
	// maxStuckBytes is more than a primary leaves uncommitted.
	maxStuckBytes = 64 << 20
)

// maxLevelReads is how many entries a tail exchange (quorum.go) may read back from disk.
const maxLevelReads = 64
