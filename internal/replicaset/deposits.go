package replicaset

import (
	"bytes"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A sender and its primary may share a machine or a zone. So a client deposits each update of a check that saves after with a secondary,
// beside the check, and calls the event pending only once that has replied. A copy also takes a hint as a deposit before it expires.
//
// Nearly every deposit is dropped within a second, since the shard has saved it. One that its sender has had the time to save is
// overdue, and its holder reports it to the primary, which saves or marks it (depositreports.go). See journal/deposits.md.

const (
	// DepositsOverdueAfter leaves a sender all its time, and the primary a few seconds before the event's hint expires.
	DepositsOverdueAfter = flow.SaveAfterTimeout + flow.MarkingTime/2
	// depositsOldAfter is less than a shard remembers an ID.
	depositsOldAfter = 9 * time.Minute
	// depositsMissedAfter is when no shard would save a deposit any more.
	depositsMissedAfter = flow.PendingTimeout + time.Minute
	// firstDepositReview is when a batch is first compared with the shard. The gaps then double.
	firstDepositReview = 500 * time.Millisecond

	// maxDepositBytes is a node's budget. A shard may always use its equal share, so twice this is the bound.
	maxDepositBytes  = 16 << 20
	fullDepositBatch = 8 << 10
)

// deposits are those of one shard. Workers hold mu only to append.
type deposits struct {
	mu      adaptive.Mutex
	budget  *memoryBudget
	bytes   int64
	batches []depositBatch
	left    leftReport
}

// depositBatch has the deposits of about one heartbeat.
type depositBatch struct {
	// commands is a run of codec.Deposits: live commands with one update each, or those that mark missing events.
	commands []byte
	// epoch is the newest that the holder knew of when it took them.
	epoch           replica.Epoch
	since, reviewAt replica.Instant
	// report is the number of the DepositReport that has the batch, or 0. leftReport is the same once the copy has gone.
	report, leftReport uint64
	// isMissed says that the shard is known to lack the updates for good.
	isMissed bool
	// ofHints says that this copy has counted the updates, and may be the only one that knows them. Only such a batch names senders.
	ofHints bool
}

func (b *depositBatch) isOverdue(now replica.Instant) bool {
	return now-b.since >= DepositsOverdueAfter
}

// isOld reports whether no copy can tell any more if the shard has saved the updates.
func (b *depositBatch) isOld(now replica.Instant) bool {
	return now-b.since > depositsOldAfter && !b.isMissed
}

// appendReported adds the batch to a DepositReport's Overdue, where only old deposits name their senders.
func (b *depositBatch) appendReported(dst []byte, now replica.Instant) []byte {
	if b.isOld(now) {
		return append(dst, b.commands...)
	}
	for _, command := range codec.Deposits(b.commands) {
		dst = codec.AppendDeposit(dst, codec.Anyone, command)
	}
	return dst
}

// add is called under mu. since is when a check brought the update.
func (d *deposits) add(sender uint64, command []byte, epoch replica.Epoch, since replica.Instant, ofHints bool) {
	n := len(d.batches)
	if n == 0 || d.batches[n-1].ofHints != ofHints || !d.batches[n-1].takes(epoch, since) {
		d.batches = append(d.batches, depositBatch{epoch: epoch, since: since, reviewAt: since + firstDepositReview, ofHints: ofHints})
	}
	b := &d.batches[len(d.batches)-1]
	d.set(b, codec.AppendDeposit(b.commands, sender, command))
}

func (b *depositBatch) takes(epoch replica.Epoch, since replica.Instant) bool {
	return b.epoch == epoch && b.report == 0 && (since-b.since).Abs() < beatInterval && len(b.commands) < fullDepositBatch
}

func (d *deposits) set(b *depositBatch, commands []byte) {
	added := int64(len(commands) - len(b.commands))
	b.commands, d.bytes = commands, d.bytes+added
	d.budget.used.Add(added)
}

func (d *deposits) dropIf(isDone func(*depositBatch) bool) {
	d.batches = slices.DeleteFunc(d.batches, func(b depositBatch) bool {
		if isDone(&b) {
			d.set(&b, nil)
		}
		return len(b.commands) == 0
	})
}

// addOverdue takes a command for the hints that are about to expire. It ignores the budget, since their own has bounded them.
func (d *deposits) addOverdue(sender uint64, command []byte, epoch replica.Epoch, since replica.Instant) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.add(sender, command, epoch, since, true)
}

// review drops the deposits that a shard, which may be nil, has saved. The shard has every write that was acknowledged before freshAsOf.
//
// It reports whether any are old. It drops those that a sender has left, since the copy that counted them has had them saved or marked.
// If that copy has failed too, this one counts as crashed, and so a silent sender gets the shard marked.
func (d *deposits) review(now, freshAsOf replica.Instant, shard *engine.Shard) (hasOld bool) {
	for i := 0; i < len(d.batches) && shard != nil; i++ {
		b := &d.batches[i]
		isFinal := freshAsOf > 0 && freshAsOf-b.since > depositsMissedAfter && now-b.since <= depositsOldAfter
		if b.isMissed || now < b.reviewAt && !isFinal {
			continue
		}
		unsaved, done := shard.RemoveSaved(b.commands)
		if !done {
			break
		}
		d.set(b, bytes.Clone(unsaved))
		b.reviewAt, b.isMissed = now+(now-b.since), isFinal
	}
	d.dropIf(func(b *depositBatch) bool {
		hasOld = hasOld || b.isOld(now) && len(b.commands) > 0
		return b.isOld(now) && !b.ofHints
	})
	return hasOld
}

// Deposit has a secondary keep the command of a query's event. newestSchema is the version in the node's map.
// It refuses with wire.TooStale if another copy may do, since that status says nothing about the primary. A node without a copy leaves out wire.RoleSecondary.
func (rp *ReadPath) Deposit(id shardmap.ShardID, command []byte, query *codec.ParsedQuery, newestSchema uint32, clock Clock) wire.Reply {
	d, reply, now := &rp.pending[id].deposits, wire.Reply{Role: wire.RoleSecondary}, Time{clock.Mono(), clock.WallMs()}
	before := rp.View(id)
	if query.Version < newestSchema && before != nil && query.Version < before.Machine.Shard.SchemaVersion() {
		return refusal(reply, nil, wire.WrongSchema, NewSchema.String())
	}
	// By the first review, the shard may have forgotten the ID of a duplicate or a conflict.
	isSaved := before != nil && before.Machine.Shard.HasSaved(query.Key, query.Event.Body)
	d.mu.Lock()
	defer d.mu.Unlock()
	// The view is loaded under the lock, so that no deposit of an earlier epoch can follow a report that there is none.
	v := rp.View(id)
	switch {
	case v == nil:
		return refusal(wire.Reply{}, nil, wire.TooStale, "this node has no copy of the shard")
	case v.Leads || !v.CanExchange || rp.restoring.Load() || !rp.clockAgrees(now):
		return refusal(reply, nil, wire.TooStale, "this node has no secondary that can take a deposit")
	case now.Mono-v.FreshAsOf > replica.MaxStaleness || v.FreshAsOf == 0: // it may have been replaced, and no primary would then wait for its report
		return refusal(reply, nil, wire.TooStale, "this copy has not lately caught up with a primary")
	case engine.MayBeOutOfTime(query.Event.Time, now.WallMs): // the primary may reject it, and it must then never count
		return refusal(reply, nil, wire.Invalid, "the event is nearly too late or too early")
	case d.budget.isExceeded(d.bytes, maxDepositBytes):
		return refusal(reply, nil, wire.TooStale, "too many deposits are unsaved")
	}
	if !isSaved {
		d.add(codec.Anyone, command, v.Epoch, now.Mono, false)
	}
	reply.Epoch = uint64(v.Epoch)
	return reply
}
