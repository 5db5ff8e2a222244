package rules6

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Nearly every deposit is dropped within a second, since the shard has saved it. One that its sender has had the time to save is
// overdue, and its holder reports it to the primary, which saves or marks it.
const (
	overdueAfter = flow.SaveAfterTimeout + flow.MarkingTime/2
	// oldAfter is less than a shard remembers an ID.
	oldAfter = 9 * time.Minute
	// missedAfter is when no shard would save a deposit any more.
	missedAfter = flow.PendingTimeout + time.Minute
	// firstReview is when a batch is first compared with the shard. The gaps then double.
	firstReview = 500 * time.Millisecond
	// maxBytes is a node's budget. A shard may always use its equal share, so twice this is the bound.
	maxBytes = 16 << 20
	// A batch takes deposits for batchTime, up to fullBatch bytes.
	batchTime, fullBatch = 100 * time.Millisecond, 8 << 10
)

// deposits are those of one shard. Workers hold mu only to append.
type deposits struct {
	mu        adaptive.Mutex
	nodeBytes *atomic.Int64
	bytes     int64
	batches   []depositBatch
	left      leftReport
}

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
}

func (b *depositBatch) isOverdue(now replica.Instant) bool { return now-b.since >= overdueAfter }

// isOld reports whether no copy can tell any more if the shard has saved the updates.
func (b *depositBatch) isOld(now replica.Instant) bool { return now-b.since > oldAfter && !b.isMissed }

// appendReported adds the batch to a DepositReport's Overdue, without the senders that a stop's record may name.
func (b *depositBatch) appendReported(dst []byte) []byte {
	for _, command := range codec.Deposits(b.commands) {
		dst = codec.AppendDeposit(dst, codec.Anyone, command)
	}
	return dst
}

// Deposit keeps a command, and reports whether there was room.
func (n *Node) Deposit(id shardmap.ShardID, command []byte, epoch replica.Epoch, now replica.Instant) bool {
	d := &n.shards[id].deposits
	d.mu.Lock()
	defer d.mu.Unlock()
	hasRoom := d.bytes <= int64(maxBytes/len(n.shards)) || n.bytes.Load() <= maxBytes
	if hasRoom {
		d.add(command, epoch, now)
	}
	return hasRoom
}

// KeepBatch makes deposits of a batch that this node has admitted as a primary, unless it has done so.
func (n *Node) KeepBatch(id shardmap.ShardID, b tail.Batch) {
	s := &n.shards[id]
	if !s.kept.Before(b.Place) {
		return
	}
	s.kept = b.Place
	now, wallMs := n.host.Now()
	s.deposits.mu.Lock()
	defer s.deposits.mu.Unlock()
	for command := range codec.Commands(b.Commands) {
		if u, _ := codec.FirstUpdate(command); engine.MayBeOutOfTime(u.Time, wallMs) { // the shard may have saved it, and forgotten its ID
			s.holder.intact = false
		} else {
			s.deposits.add(command, b.Epoch, now)
		}
	}
}

// add is called under mu.
func (d *deposits) add(command []byte, epoch replica.Epoch, now replica.Instant) {
	if n := len(d.batches); n == 0 || !d.batches[n-1].takes(epoch, now) {
		d.batches = append(d.batches, depositBatch{epoch: epoch, since: now, reviewAt: now + firstReview})
	}
	b := &d.batches[len(d.batches)-1]
	d.set(b, codec.AppendDeposit(b.commands, codec.Anyone, command))
}

func (b *depositBatch) takes(epoch replica.Epoch, now replica.Instant) bool {
	return b.epoch == epoch && b.report == 0 && (now-b.since).Abs() < batchTime && len(b.commands) < fullBatch
}

func (d *deposits) set(b *depositBatch, commands []byte) {
	added := int64(len(commands) - len(b.commands))
	b.commands, d.bytes = commands, d.bytes+added
	d.nodeBytes.Add(added)
}

func (d *deposits) dropIf(isDone func(*depositBatch) bool) {
	d.batches = slices.DeleteFunc(d.batches, func(b depositBatch) bool {
		if isDone(&b) {
			d.set(&b, nil)
		}
		return len(b.commands) == 0
	})
}

// review drops the deposits that a shard, which may be nil, has saved. The shard has every write that was acknowledged before freshAsOf.
// It also drops those that are old, and reports whether there were any. Their holder then counts as crashed.
func (d *deposits) review(now, freshAsOf replica.Instant, shard *engine.Shard) (hasOld bool) {
	for i := 0; i < len(d.batches) && shard != nil; i++ {
		b := &d.batches[i]
		isFinal := freshAsOf > 0 && freshAsOf-b.since > missedAfter && now-b.since <= oldAfter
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
		return b.isOld(now)
	})
	return hasOld
}
