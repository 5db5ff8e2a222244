package replicaset

import (
	"sync/atomic"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A primary's answer leaves only once a majority has confirmed its epoch, and holds the update that it counts as pending.
// Workers add answers to their shard's open batch (this file). In its next step the host forwards that batch (tailforward.go) to copies
// that hold it until it is committed (tailhold.go). A new primary saves what they still hold (tailrescue.go), and knows whom to ask
// from the shard's roster (tailroster.go). docs/internals/pending.md has the argument.

// Confirmation is what an answer waits for. The zero value is nothing.
type Confirmation struct {
	batch tail.Place
	// needsMajority is false if a commit or a tail exchange shows the answer to be fresh.
	needsMajority bool
	// NeedsHolders says that the answer counts its check's event, which must not be lost with this node.
	NeedsHolders bool
}

// IsAwaited reports whether the answer must wait.
func (c Confirmation) IsAwaited() bool { return c.needsMajority || c.NeedsHolders }

// Progress is how far a Confirmation has got.
type Progress uint8

// The steps of a Confirmation.
const (
	// Unconfirmed answers may be stale. They must wait, or be refused.
	Unconfirmed Progress = iota
	// Deposed ones will never be confirmed.
	Deposed
	// Unheld ones have every acknowledged write. If they can't wait, they need a flag, and their event isn't pending.
	Unheld
	// NeverHeld ones are Unheld for good.
	NeverHeld
	Confirmed
)

// TailProgress is that of one shard's batches, in the last epoch that this node has served.
type TailProgress struct {
	epoch replica.Epoch
	// A majority has confirmed the epoch after the batches up to confirmed. Those up to held are with a majority, or are committed.
	confirmed, held tail.Number
	// An entry has failed that may have had updates of the batches up to failed.
	failed tail.Number
	// isOver says that no further batch will be confirmed, and isUnstored that a batch has found no room and awaits its commit.
	isOver, isUnstored bool
	// onePeerSuffices says that some secondary makes a majority with this node. Peers are done with the answers of the batches up to
	// passed. They have passed on those after unpassed.
	onePeerSuffices  bool
	passed, unpassed tail.Number
	// spansZones says that some secondary is in another zone.
	spansZones bool
}

// Of judges one answer.
func (t *TailProgress) Of(c Confirmation) Progress {
	number, isOfEpoch := c.batch.Index, c.batch.Epoch == t.epoch
	switch {
	case c.needsMajority && isOfEpoch && number > t.confirmed && !t.isOver:
		return Unconfirmed
	case c.needsMajority && (!isOfEpoch || number > t.confirmed):
		return Deposed
	case !c.NeedsHolders:
		return Confirmed
	case !isOfEpoch || number <= t.failed:
		return NeverHeld
	case number <= t.held:
		return Confirmed
	case t.isOver:
		return NeverHeld
	}
	return Unheld
}

// openTail is the part of a shard's tail that workers share with the host. Its lock is held only to copy.
type openTail struct {
	mu adaptive.Mutex
	TailProgress
	// number is that of the open batch. isAwaited says that an answer waits for it, and commands has its updates.
	number    tail.Number
	isAwaited bool
	commands  []byte
	// passes is a run of its answers, for secondaries to send on.
	passes []byte
	// isPartial says that an answer counts an update which commands lacks, so that only the commit can confirm the batch.
	isPartial bool
	// hasFailed tells the host of a failed entry.
	hasFailed bool
	// counted is a run of updates that checks have counted since countedAtMs, and that no batch has. The host makes a debt of it.
	counted     []byte
	countedAtMs int64
	// lent and owed are runs of commands that the host has left for the shard's hints. It is to save those in early if it can.
	lent, owed, early []byte
	hasHints          atomic.Bool
}

// awaitConfirmation puts an answer, and if need be its check's admitted update, into the open batch.
func (rp *ReadPath) awaitConfirmation(c *Check, as *reading) {
	p := &rp.pending[c.Shard]
	t := &p.tail
	c.Awaits = Confirmation{needsMajority: as.needsMajority(c), NeedsHolders: as.needsHolders}
	if !c.Awaits.IsAwaited() && !as.joinsTail {
		return
	}
	var room [256]byte
	var command []byte
	if as.joinsTail && c.HasSalt {
		command = c.Query.AppendCommand(room[:0], c.Salt)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.epoch != as.view.Epoch || t.isOver {
		c.Awaits.batch.Index = ^tail.Number(0)
		return
	}
	c.Awaits.batch = tail.Place{Epoch: t.epoch, Index: t.number}
	switch {
	case !as.joinsTail:
	case as.failures != p.failures.Load(): // its entry may have failed before the batch could know of it
		if t.failed = t.number; command != nil {
			rp.oweLocked(c, as.wallMs)
		}
	case c.HasSalt:
		t.commands = codec.AppendCommand(t.commands, command)
	case as.needsHolders:
		t.isPartial = true
	}
	rp.awaitOpenBatch(c.Shard)
}

// awaitOpenBatch has the host take it in its next step. The tail's lock is held.
func (rp *ReadPath) awaitOpenBatch(id shardmap.ShardID) {
	if t := &rp.pending[id].tail; !t.isAwaited {
		t.isAwaited = true
		rp.awaitedTails.Add(id)
	}
}

// TailProgress returns how far a shard's answers are confirmed. Output.Confirmed tells of changes.
func (rp *ReadPath) TailProgress(id shardmap.ShardID) TailProgress {
	t := &rp.pending[id].tail
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.TailProgress
}

// ConfirmedAt returns when a peer last confirmed an epoch of any shard.
func (rp *ReadPath) ConfirmedAt() replica.Instant { return replica.Instant(rp.confirmedAt.Load()) }

// UsualConfirmTime is how long the slowest peer may take before its silence means anything.
func (rp *ReadPath) UsualConfirmTime() replica.Instant {
	return confirmMargin + 2*replica.Instant(rp.slowestTrip.Load())
}

// NoteFailedEntry follows Finished for an entry that the log has refused, or that its primary has abandoned. The host's lock is held.
func (rp *ReadPath) NoteFailedEntry(id shardmap.ShardID) {
	p := &rp.pending[id]
	p.unsaved.Add(1)
	p.failures.Add(1)
	p.tail.mu.Lock()
	defer p.tail.mu.Unlock()
	p.tail.failed, p.tail.hasFailed = p.tail.number, true
	rp.awaitOpenBatch(id)
	rp.stopGathering()
}

// awaitsHost reports whether an entry has failed of which the host has yet to take note.
func (t *openTail) awaitsHost() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasFailed
}

// lend leaves commands for the shard's hints. With isOwed, this node may save them early if it leads.
func (t *openTail) lend(commands []byte, isOwed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isOwed {
		t.owed = append(t.owed, commands...)
	} else {
		t.lent = append(t.lent, commands...)
	}
	t.hasHints.Store(true)
}

func (t *openTail) takeLent() (lent, owed []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	lent, owed, t.lent, t.owed = t.lent, t.owed, nil, nil
	t.hasHints.Store(false)
	return lent, owed
}
