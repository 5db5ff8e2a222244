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
