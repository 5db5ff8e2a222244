package rules6

import (
	"bytes"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// Stop returns the record of a stopping node's unsaved deposits, by which its copies are still intact when it starts again.
func (n *Node) Stop() (kept []byte) {
	for id := range shardmap.ShardID(len(n.shards)) {
		kept = n.appendDeposits(kept, id)
	}
	if len(kept) > 2*maxBytes {
		return nil
	}
	return kept
}

func (n *Node) appendDeposits(dst []byte, id shardmap.ShardID) []byte {
	s, c := &n.shards[id], n.host.Copy(id)
	d := &s.deposits
	now, wallMs := n.host.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.batches {
		d.batches[i].reviewAt = now // at the next start, the shard may have forgotten their IDs
	}
	if c != nil {
		s.review(c, c.View(), now)
	}
	if len(d.batches) == 0 && (c == nil || s.isOver.Load()) {
		return dst
	}
	isIntact := c != nil && s.holder.isIntact(c) && c.CoveredBatch >= c.LastBatch
	dst = varint.Append(dst, uint64(id), varint.Flags(isIntact), 0, uint64(len(d.batches)))
	for _, b := range d.batches {
		sinceMs := wallMs - (now - b.since).Milliseconds()
		dst = codec.AppendBytes(varint.Append(dst, uint64(b.epoch), uint64(sinceMs), varint.Flags(b.isMissed)), b.commands)
	}
	return dst
}

// Start takes what Stop has returned, in this release or the last. logEnd gives the last index of a shard's copy.
func (n *Node) Start(kept []byte, logEnd func(shardmap.ShardID) replica.Index) {
	now, wallMs := n.host.Now()
	for r := varint.NewReader(kept); r.More(); {
		var isIntact, lostEntries bool
		id := replica.ReadGroup(&r)
		r.Flags(&isIntact, &lostEntries)
		failedUpdates, s := r.Bytes(), &n.shards[id]
		s.holder = holder{intact: isIntact && !lostEntries && len(failedUpdates) == 0, stoppedBefore: logEnd(id) + 1}
		d := &s.deposits
		for range r.Count() {
			epoch, age := replica.Epoch(r.Uvarint()), time.Duration(wallMs-int64(r.Uvarint()))*time.Millisecond
			b := depositBatch{epoch: epoch, since: now - max(age, 0)}
			r.Flags(&b.isMissed)
			d.batches = append(d.batches, b)
			d.set(&d.batches[len(d.batches)-1], bytes.Clone(r.Bytes()))
		}
	}
}
