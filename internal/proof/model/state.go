// Package model is an explicit-state model of Lately's replication protocol for
// one shard, with a checker that visits every state within given bounds.
//
// It restates the rules of internal/replica in a form small enough to exhaust:
// commit, fencing, promotion, leases, secondary reads, suspect disks, changes of
// membership, receipts, annexes and quorum reads. Each rule has a [Guard] that can be
// taken out, to show that the checker notices and that the rule is needed.
//
// A message arrives at once, is lost, or is delayed. [Bounds.Delays] limits how
// many are delayed in one run; such a message may arrive at any later moment,
// any number of times. Entries carry no data, a committed entry is applied at
// once, and there are no checkpoints. Nothing is said about liveness.
package model

import "math/bits"

const (
	maxNodes   = 5
	maxEntries = 5
	maxDelays  = 2
)

// node numbers the copies from 0.
type node = uint8

// set is a set of nodes.
type set uint8

func only(n node) set         { return 1 << n }
func (s set) has(n node) bool { return s&only(n) != 0 }
func (s set) size() int       { return bits.OnesCount8(uint8(s)) }

// entry is a log entry: its epoch, and the voters in force from it on.
type entry struct {
	epochAndVoters uint8
	// swap is the two voters that share one vote, while one replaces the other.
	swap set
}

func newEntry(epoch uint8, voters, swap set) entry {
	return entry{epoch<<maxNodes | uint8(voters), swap}
}
func (e entry) epoch() uint8 { return e.epochAndVoters >> maxNodes }
func (e entry) voters() set  { return set(e.epochAndVoters) & (1<<maxNodes - 1) }

// inEpoch returns an entry of another epoch that leaves the voters as they are.
func (e entry) inEpoch(epoch uint8) entry { return newEntry(epoch, e.voters(), e.swap) }

// isMajority reports whether some copies hold most of the votes.
func (e entry) isMajority(copies set) bool {
	single := e.voters() &^ e.swap
	held, all := (copies & single).size(), single.size()
	if e.swap != 0 {
		all++
		if copies&e.swap == e.swap {
			held++
		}
	}
	return 2*held > all
}

// log holds entries 1 to length. The rest of the array is zero, so that equal
// logs compare equal; entries[0] stands for the start.
type log struct {
	length  uint8
	entries [maxEntries + 1]entry
}

func (l log) prefix(length uint8) log {
	if length < l.length {
		clear(l.entries[length+1:])
		l.length = length
	}
	return l
}

func (l *log) add(e entry) {
	l.length++
	l.entries[l.length] = e
}

// position is where a log ends.
type position struct {
	index uint8
	entry
}

func (l *log) end() position { return position{l.length, l.entries[l.length]} }

// namedAt returns the entry that named the voters in force at an index.
func (l *log) namedAt(index uint8) position {
	for index > 1 && l.entries[index-1] == l.entries[index] {
		index--
	}
	return position{index, l.entries[index]}
}

func (p position) before(q position) bool {
	return p.epoch() < q.epoch() || p.epoch() == q.epoch() && p.index < q.index
}

type trust uint8

const (
	trusted  trust = iota
	unproven       // its mark is gone, as after a reboot
	wentBack       // its disk is known to be old or empty
)

type role uint8

const (
	secondary role = iota
	candidate
	primary
	resigned
)

// ballot is a copy's epoch, and whom it has granted it to.
type ballot struct {
	epoch uint8
	vote  set
}

// replica is one copy.
type replica struct {
	ballot
	log    log
	trust  trust
	commit uint8
	// wholeCommit is an index that is known to be committed without any annex. The log may not reach it.
	wholeCommit uint8
	annex       annex
	// restored is seen only by the checker and the operator: the disk is old, and nothing shows it.
	restored bool
	// onDisk and synced are what outlives a crash of ballot and log.
	onDisk ballot
	synced uint8
	// incarnations holds the newest that it knows of each node, itself included.
	incarnations [maxNodes]uint8

	// reported is the committed membership that its node's map shows. It outlives the copy.
	reported position
	// dismissed says that a primary has no use for it, and none has sent it entries since.
	dismissed bool

	receipt receipt
	held    heldReceipt
	// stopping is set from leaving a receipt until the next start.
	stopping bool

	// promised is set while it must honour a heartbeat that it answered, and
	// starting while it must assume that it answered one before a restart, or
	// that the primary which has handed over to it still answers reads.
	promised, starting bool
	// handedTo is the successor to which it has made that promise, if it has made no other since.
	handedTo set

	term
	recovery
}

// term is what a copy forgets when it enters another epoch.
type term struct {
	role role
	// A candidate's votes, and those of them that came from trusted copies.
	votes, trustedVotes set
	// named says that the last primary named this candidate as its successor.
	named bool
	// hasty says that it asks for votes before its own fsync.
	hasty bool
	// match is how far each trusted copy has fsynced the primary's log.
	match [maxNodes]uint8
	// annexMatch is the same for its annex.
	annexMatch [maxNodes]uint8
	// support holds the copies whose answers to heartbeats still count toward the lease.
	support set
	// levelled is a copy that has replied to a quorum request, and is no majority with this one. It has fsynced up to
	// levelledTo. The checker alone sees levelledOwed, which is what that read must have.
	levelled                 set
	levelledTo, levelledOwed uint8
	// released says that the epoch's primary is known to have given it up.
	released bool
	// successor is whom a primary has handed over to, and drained says that its promise to back no other still runs.
	// successorOf is set on that successor, which may answer reads meanwhile.
	successor, successorOf set
	drained                bool
	// inherited stays set on the successor when that promise ends, since a lease of its own does as well.
	inherited bool
	// overlap is the old primary, while the successor must assume that it still answers reads.
	overlap set
}

// recovery is what a suspect has heard since it started.
type recovery struct {
	replied, repliedTrusted, repliedWentBack set
	newest                                   position // the latest log end among the replies
	target                                   position // that of the latest primary to reply
	settled                                  entry    // that primary's voters, if they were committed
	heard                                    bool
}

// state is the whole system. It holds only bytes, so it is hashed as memory.
type state struct {
	copies  [maxNodes]replica
	delayed [maxDelays]message
	used    struct{ delays, crashes, reboots, losses, unseenLosses, changes, deletions, stops uint8 }
	stopped stoppedDisk

	// What follows is seen only by the checker.
	committed log   // the longest log that any copy has taken as committed
	shown     uint8 // the highest index that a primary has acknowledged or shown
	won       uint8 // a bit for each epoch that has had a primary
}

// initial is a running shard: copy 0 leads epoch 1, whose first entry all have
// committed. Nodes that aren't voters are learners that have caught up.
func initial(b Bounds) state {
	s := state{shown: 1, won: 1 << 1}
	s.committed.add(newEntry(1, only(node(b.Voters))-1, 0))
	for n := range b.Nodes {
		first := ballot{1, only(0)}
		s.copies[n] = replica{ballot: first, onDisk: first, log: s.committed, synced: 1, commit: 1}
	}
	s.copies[0].role = primary
	return s
}
