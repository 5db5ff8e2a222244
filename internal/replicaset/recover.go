package replicaset

import (
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Recover makes this node's copy the whole of its group, accepting the loss of whatever it lacks. A shard first logs that loss. The
// catalog first logs the command fork, and starts empty if the node has no copy of it, since no catalog is left to place one here.
func (h *Host) Recover(id shardmap.ShardID, above replica.Epoch, fork []byte) Refusal {
	g := h.group(id)
	if g == nil && id != shardmap.Catalog {
		return NotPrimary
	}
	h.TrustSurvivingClocks()
	if !h.readPath.clockAgrees(h.now) {
		return ClockInDoubt
	}
	first := fork
	if id != shardmap.Catalog {
		first = h.lossEntry(g)
	} else if g == nil {
		g = h.addEmptyGroup(id)
	}
	g.copy.Recover(above, first)
	h.touch(g)
	return Accepted
}

// TrustSurvivingClocks applies an operator's word that the silent nodes are lost, so that the clock needs only the agreement of
// those that are left.
func (h *Host) TrustSurvivingClocks() {
	if h.countClockVotes(h.now.skew()).unanimous() {
		h.trustClock()
	}
}

func (h *Host) lossEntry(g *group) (entry []byte) {
	// An empty copy has the first rules, under which a loss doesn't wait for lately vouch.
	if h.shards.Rules > codec.RulesV1 {
		entry = codec.AppendCommand(nil, codec.SetRules(h.shards.Rules))
	}
	entry = codec.AppendCommand(entry, codec.AcceptLoss())
	// That loss begins at the copy's last write. But a deposed primary may have logged that write long after its successor had saved
	// others. Only the applied entries are known to be committed, and so to come before all that is lost.
	from := max(g.machine.Shard.Stamp()-api.MaxLateness.Milliseconds(), 0)
	return codec.AppendCommand(entry, codec.ExtendLoss(codec.Period{From: from, To: api.MaxTimeMillis}))
}
