package host

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Vouch takes an operator's word that the disk under a copy was not restored, and that some other nodes are gone for good.
func (h *Host) Vouch(id shardmap.ShardID, lost []shardmap.NodeID) {
	if g := h.group(id); g != nil {
		g.copy.Vouch(lost)
		h.touch(g)
		h.tickSoon()
	}
}

// LeaveReceipts lets the copies that can't be spared return without a mark. It is the last thing that a stopping node
// does, since those copies take no further part. It reports whether any still waits, and should then be called again.
func (h *Host) LeaveReceipts() (waiting bool) {
	for _, g := range h.groups {
		waiting = g.copy.LeaveReceipt() || waiting
		h.touch(g)
	}
	return waiting
}
