package eventloop

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/retry"
)

// Unproven lists the groups whose copies here look whole, but have nothing to show for it.
func (n *Node) Unproven() (groups []shardmap.ShardID) {
	for _, c := range n.hostStatus().Copies {
		if c.Trust == replica.Unproven {
			groups = append(groups, c.Group)
		}
	}
	return groups
}

// Vouch applies an operator's declaration that this disk was not restored, so that the groups can go on without the lost nodes.
func (n *Node) Vouch(groups []shardmap.ShardID, lost []shardmap.NodeID) {
	n.log.Warn("an operator vouches for this node's disk", "groups", len(groups))
	n.step(func(h *replicaset.Host) {
		for _, id := range groups {
			h.Vouch(id, lost)
		}
	})
}

// receiptTimeout bounds the wait for peers to take the receipts, and receiptRetry is how often they are sent.
const (
	receiptTimeout = time.Second
	receiptRetry   = 20 * time.Millisecond
)

// LeaveReceipts is called between HandOver and Close. With them, the node can serve again without its mark while a peer
// is down.
func (n *Node) LeaveReceipts(ctx context.Context) {
	n.leaveRosters(ctx)
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	for {
		var waiting bool
		running := n.step(func(h *replicaset.Host) { waiting = h.LeaveReceipts() })
		if !running || !waiting {
			return
		}
		if ctx.Err() != nil {
			n.log.Warn("a peer took no receipt; without its disk mark, this node will wait for its other peers")
			return
		}
		retry.Sleep(n.ctx, receiptRetry)
	}
}

// leaveRosters waits until no shard relies on this node's memory, so that a reboot of its machine loses nothing.
func (n *Node) leaveRosters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	for isReliedOn := true; n.step(func(h *replicaset.Host) { isReliedOn = h.IsReliedOn() }) && isReliedOn && ctx.Err() == nil; {
		retry.Sleep(ctx, receiptRetry)
	}
}

// Owe takes a command that marks missing events, which the node's own client couldn't send. The node keeps it, also through a stop,
// until the shard has logged it.
func (n *Node) Owe(id shardmap.ShardID, mark []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.host.Owe(id, mark)
}

// keepDebts runs in Close, once the loops have ended.
func (n *Node) keepDebts() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.host.Advance(now())
	if !n.host.KeepDebts() {
		n.log.Error("the disk has no room for the unsaved events that this node has counted; start it again before its machine reboots, or repair the last minutes")
	}
}
