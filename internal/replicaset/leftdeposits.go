package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Deposits and hints outlive a copy that has moved away. Its node hears of no election, so it reports them to all of the shard's nodes,
// without an epoch. It asks early to have them saved, since a drained node may soon be switched off.

// leftReport is such a node's report that has yet to be confirmed.
type leftReport struct {
	number  uint64
	isEarly bool
	sendAt  replica.Instant
}

func (h *Host) reportLeftDeposits(id shardmap.ShardID) {
	d, now := &h.readPath.pending[id].deposits, h.now.Mono
	if report := d.nextLeftReport(now, (h.nonce+uint64(now))|1); report != nil {
		report.Group = id
		for _, to := range h.shards.Group(id).Holders() {
			h.sendDepositReport(to, report)
		}
	}
}

func (d *deposits) nextLeftReport(now replica.Instant, newNumber uint64) *DepositReport {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := &d.left
	if len(d.batches) == 0 || now < left.sendAt {
		return nil
	}
	isEarly := !slices.ContainsFunc(d.batches, func(b depositBatch) bool { return b.isOverdue(now) })
	isNew := left.number == 0 || isEarly != left.isEarly || !slices.ContainsFunc(d.batches, func(b depositBatch) bool { return b.leftReport == left.number })
	if isNew {
		left.number, left.isEarly = newNumber, isEarly
	}
	var commands []byte
	for i := range d.batches {
		b := &d.batches[i]
		if isNew && len(commands) < fullDepositReport && (b.isOverdue(now) || isEarly && now-b.since >= departingReportsAfter) {
			b.leftReport = left.number
		}
		if b.leftReport == left.number {
			commands = b.appendReported(commands, now)
		}
	}
	if commands == nil {
		return nil
	}
	left.sendAt = now + depositReportEvery
	return &DepositReport{Number: left.number, Overdue: commands, IsEarly: isEarly, Drained: true}
}

func (d *deposits) confirmLeftReport(number uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if number != 0 && number == d.left.number {
		d.dropIf(func(b *depositBatch) bool { return b.leftReport == number })
		d.left = leftReport{}
	}
}

// HoldsUnsavedEvents reports whether the node may have a deposit or a hint that no shard has saved or marked yet. It waits for no check.
func (rp *ReadPath) HoldsUnsavedEvents() bool {
	for id := range rp.pending {
		if rp.hasher.Load() != nil && rp.pending[id].holdsUnsavedEvents() {
			return true
		}
	}
	return false
}

func (p *pendingList) holdsUnsavedEvents() bool {
	if !p.mu.TryLock() {
		return true
	}
	k := &p.hints
	hasHints := len(k.unlisted[0].senders)+len(k.unlisted[1].senders) > 0 ||
		slices.ContainsFunc(k.queue, func(u *hint) bool { return u.isOwed && !u.isGone() })
	p.mu.Unlock()
	p.deposits.mu.Lock() // hints become deposits, so those come second
	defer p.deposits.mu.Unlock()
	return hasHints || len(p.deposits.batches) > 0
}
