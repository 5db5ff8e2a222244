package replicaset

import (
	"bytes"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

const (
	// maxKeptBytes is a node's bound on deposits.
	maxKeptBytes = 2 * maxDepositBytes
	// maxKeptFailedBytes is the size of a stop's record from which it keeps no more failedUpdates, to leave room for deposits.
	maxKeptFailedBytes = 2 * maxFailedBytes
)

// KeepDeposits ends the node's log with its unsaved deposits and hints, so that its copies are still intact when it starts again. A
// stopping node calls it once nothing can bring a deposit any more, just before it closes its store.
func (h *Host) KeepDeposits() {
	var kept []byte
	for id := range shardmap.ShardID(len(h.readPath.pending)) {
		if h.shards.Rules >= codec.RulesV6 {
			kept = h.appendDeposits(kept, id)
		}
	}
	if len(kept) > 0 && len(kept) <= maxKeptBytes && h.store.Fits(replica.Entry{Data: kept}) {
		h.store.SaveStop(kept)
	}
}

// appendDeposits also keeps what a copy that has moved away has left.
func (h *Host) appendDeposits(dst []byte, id shardmap.ShardID) []byte {
	g, p := h.group(id), &h.readPath.pending[id]
	hasCopy := g != nil && g.view != nil
	var epoch replica.Epoch
	if hasCopy {
		epoch = g.view.Epoch
	}
	p.depositHints(flow.Never, epoch)
	p.deposits.mu.Lock() // the status may still read them
	defer p.deposits.mu.Unlock()
	for i := range p.deposits.batches {
		p.deposits.batches[i].reviewAt = h.now.Mono // at the next start, the shard may have forgotten their IDs
	}
	var isIntact bool
	var failed failedUpdates
	if hasCopy {
		h.reviewDeposits(g, p)
		isIntact, failed = g.isIntact(), g.failedAtStop(&p.inbox, maxKeptFailedBytes-len(dst))
	} else if len(p.deposits.batches) == 0 {
		return dst
	}
	dst = codec.AppendBytes(varint.Append(dst, uint64(id), varint.Flags(isIntact, failed.isPartial)), failed.unsaved)
	dst = varint.Append(dst, uint64(len(p.deposits.batches)))
	for _, b := range p.deposits.batches {
		sinceMs := h.now.WallMs - (h.now.Mono - b.since).Milliseconds()
		dst = codec.AppendBytes(varint.Append(dst, uint64(b.epoch), uint64(sinceMs), varint.Flags(b.isMissed, b.ofHints)), b.commands)
	}
	return dst
}

// failedAtStop counts the unfinished entries as failed too.
func (g *group) failedAtStop(inbox *pendingInbox, room int) failedUpdates {
	failed := &g.holder.failed
	for _, entry := range inbox.peek(nil) {
		if !entry.finished {
			failed.add(entry.commands)
		}
	}
	failed.add(inbox.takeFailed())
	if failed.mayBeLost(g.machine.Shard) && len(failed.unsaved) > room {
		return failedUpdates{isPartial: true}
	}
	return *failed
}

// loadDeposits takes what KeepDeposits has saved.
func (h *Host) loadDeposits(kept []byte) {
	for r := varint.NewReader(kept); r.More(); {
		var holder depositHolder
		id := replica.ReadGroup(&r)
		r.Flags(&holder.intact, &holder.failed.isPartial)
		holder.failed.unsaved = bytes.Clone(r.Bytes())
		d := &h.readPath.pending[id].deposits
		for range r.Count() {
			epoch, age := replica.Epoch(r.Uvarint()), time.Duration(h.now.WallMs-int64(r.Uvarint()))*time.Millisecond
			b := depositBatch{epoch: epoch, since: h.now.Mono - max(age, 0)}
			r.Flags(&b.isMissed, &b.ofHints)
			d.batches = append(d.batches, b)
			d.set(&d.batches[len(d.batches)-1], bytes.Clone(r.Bytes()))
		}
		if g := h.group(id); g != nil {
			_, _, _, end := g.copy.Indexes()
			g.holder, g.holder.stoppedBefore = holder, end.Index+1
		}
	}
}

// isIntact reports whether the copy has lost no deposit since the shard was last settled. What a stop has kept shows that only if the
// node can't have run again, and then gone back to a snapshot of that stop.
func (g *group) isIntact() bool {
	d := &g.holder
	return d.intact && (d.stoppedBefore == 0 || !g.copy.MayHaveMissed(d.stoppedBefore))
}
