package rules6

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Deposits outlive a copy that has moved away. Its node hears of no election, so it reports them to all of the shard's nodes,
// without an epoch. It asks early to have them saved, since a drained node may soon be switched off.

// leftReport is such a node's report that has yet to be confirmed.
type leftReport struct {
	number  uint64
	isEarly bool
	sendAt  replica.Instant
}

func (n *Node) reportLeftDeposits(id shardmap.ShardID) {
	if report := n.shards[id].deposits.nextLeftReport(n.now(), (n.nonce+uint64(n.now()))|1); report != nil {
		report.Group = id
		for _, to := range n.host.Map().Group(id).Holders() {
			n.send(to, report)
		}
	}
}

func (d *deposits) nextLeftReport(now replica.Instant, newNumber uint64) *DepositReport {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.review(now, 0, nil)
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
		if isNew && len(commands) < fullReport && (b.isOverdue(now) || isEarly && now-b.since >= departingReportsAfter) {
			b.leftReport = left.number
		}
		if b.leftReport == left.number {
			commands = b.appendReported(commands)
		}
	}
	if commands == nil {
		return nil
	}
	left.sendAt = now + reportEvery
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
