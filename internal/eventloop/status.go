package eventloop

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/schema"
)

// Placement is a group's committed voters, and the position of the entry that named them.
type Placement struct {
	Shard        shardmap.ShardID
	Voters       []shardmap.NodeID
	Epoch, Index uint64
	// Recoveries is as in shardmap.Shard. Under RulesV4, a report without them would clear them.
	Recoveries []int64
}

func (n *Node) hostStatus() (s replicaset.Status) {
	n.step(func(h *replicaset.Host) { s = h.Status() })
	return s
}

// Status describes the node now. Rates and percentiles are of the last second.
func (n *Node) Status() admin.Report {
	from, rates := n.hostStatus(), n.metrics.rates.Load()
	r := admin.Report{Vitals: admin.Vitals{
		ReadP99Ms: rates.readP99.Seconds() * 1000, WriteP99Ms: rates.writeP99.Seconds() * 1000, Busy: rates.busy,
		MemoryUsed: n.pool.Used(), MemoryBudget: n.config.MemoryBudget, LogTail: int64(from.LogTail), DiskFree: max(n.store.Space().Free, 1),
		MemoryShort: from.Room.Memory > pressure.None, MemoryFull: from.Room.Memory == pressure.Full, DiskFull: from.Room.DiskFull,
		DiskStalled: from.DiskStalled, ClockInDoubt: !from.ClockAgrees, Slow: from.Slow, Leaving: from.Leaving, Streams: n.streams(),
		MemoryRefusesFrom:  from.Room.Memory.RefusesFrom(n.config.MemoryBudget),
		Outgrown:           from.Room.IsOutgrown,
		SlowBecause:        string(from.SlowBecause),
		RevisedSinceBackup: n.revisedSinceBackup(),
		HoldsUnsavedEvents: from.HoldsUnsavedEvents,
	}}
	r.Copies = slices.Grow(r.Copies, len(from.Copies))
	for _, c := range from.Copies {
		report := n.describe(c)
		if c.Machine.Shard != nil {
			rate := rates.byShard[c.Group]
			report.Bytes, report.ReadsPerSecond, report.UpdatesPerSecond = c.Machine.Shard.Bytes(), rate.reads, rate.updates
			report.UnmergedBytes, report.DataFileBytes = c.Machine.Shard.UnmergedBytes(), c.Machine.DataBytes()
			report.Schema, report.OldestSchema = c.Machine.Shard.SchemaVersion(), c.Machine.Shard.OldestSchemaVersion()
			report.LossIsOpen = c.Machine.Shard.LossIsOpen()
			report.AwaitsVouch, report.SealedFor = c.Machine.Shard.AwaitsVouch(), c.Machine.Shard.Seal().For
			if c.Leads {
				report.Gaps = DescribeGaps(c.Machine.Shard, now().WallMs)
			}
			report.Marks = describeMarks(c.Machine.Shard.Marks())
			report.SchemaInForce = c.Machine.Shard.SchemaInForce()
			r.ReadsPerSecond, r.UpdatesPerSecond = r.ReadsPerSecond+rate.reads, r.UpdatesPerSecond+rate.updates
		}
		r.Copies = append(r.Copies, report)
	}
	for _, p := range from.Peers {
		r.Peers = append(r.Peers, admin.PeerReport{ID: p.ID, SilentMs: p.Silent.Milliseconds(), ClockAheadMs: p.ClockAheadMs})
	}
	r.Hottest, r.Flagged = n.server.Hottest(), rates.flagged
	return r
}

// LastStamp returns the latest stamp in the log of any shard. After Close, no event that the node has acknowledged was logged later.
func (n *Node) LastStamp() int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.host.LastStamp()
}

// KeepVoidedLogs is as in replicaset.Host.
func (n *Node) KeepVoidedLogs(unreported []replicaset.VoidedLog, save func(replicaset.VoidedLog)) {
	n.step(func(h *replicaset.Host) { h.KeepVoidedLogs(unreported, save) })
}

// VoidedLogs is as in replicaset.Host.
func (n *Node) VoidedLogs() []replicaset.VoidedLog {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.host.VoidedLogs()
}

// Schema returns the schema of this node's copy of a shard, or nil.
func (n *Node) Schema(shard shardmap.ShardID) *schema.Schema {
	if v := n.readPath.View(shard); v != nil {
		return v.Machine.Shard.Schema()
	}
	return nil
}

// revisedSinceBackup counts the shards led here whose last import, repair or erasure the newest backup lacks.
func (n *Node) revisedSinceBackup() (shards int) {
	n.eachView(func(_ shardmap.ShardID, v *replicaset.View) {
		if v.Leads && v.Machine.Shard != nil && v.Machine.Shard.RevisedSinceBackup() {
			shards++
		}
	})
	return shards
}

func (n *Node) describe(c replicaset.CopyStatus) admin.CopyReport {
	return admin.CopyReport{
		Shard: c.Group, Epoch: uint64(c.Epoch), Leads: c.Leads, Serving: n.Leads(c.Group), Trusted: c.Trusted, Voters: c.Voters,
		EndEpoch: uint64(c.End.Epoch), EndIndex: uint64(c.End.Index), Applied: uint64(c.Applied),
		Stamp: c.LastStamp, StampAhead: c.StampAhead, Wait: string(c.Wait), WaitsFor: c.WaitsFor, Damaged: c.Damaged,
		PanicsAt: uint64(c.PanicsAt), HasAnnex: c.AnnexEnd.Index != 0,
	}
}

// describeMarks widens their periods to whole seconds.
func describeMarks(marks []engine.ShardMark) (described []admin.ShardMark) {
	for _, mark := range marks {
		described = append(described, admin.ShardMark{From: time.Unix(mark.From/1000, 0).UTC(), To: time.Unix((mark.To+999)/1000, 0).UTC()})
	}
	return described
}

// Ready reports whether every copy has caught up with a serving primary. One that has stopped at an entry never will, and callers
// must still reach the node's other shards.
func (n *Node) Ready() bool {
	s := n.hostStatus()
	return s.ClockAgrees && !s.Leaving && !slices.ContainsFunc(s.Copies, func(c replicaset.CopyStatus) bool {
		isBehind := c.Wait != replica.NotWaiting || c.Machine.Shard != nil && c.Machine.Shard.SchemaVersion() == 0 && !n.shards.Load().Restoring
		return isBehind && c.PanicsAt == 0
	})
}

// AtRest is as in replicaset.Host.
func (n *Node) AtRest() (version uint64, ok bool) {
	n.step(func(h *replicaset.Host) { version, ok = h.AtRest() })
	return version, ok
}

// Settled lists the groups led here whose committed voters the map doesn't show yet.
func (n *Node) Settled() (placements []Placement) {
	for _, c := range n.hostStatus().Copies {
		r := c.Unreported
		if r == nil {
			continue
		}
		p := Placement{Shard: c.Group, Voters: r.Voters, Epoch: uint64(r.Since.Epoch), Index: uint64(r.Since.Index)}
		if c.Machine.Shard != nil && r.Since.Epoch.Branch() > 0 {
			if c.Applied < r.Since.Index { // the shard may not list its last recovery yet
				continue
			}
			p.Recoveries = c.Machine.Shard.LegacyRecoveries()
		}
		placements = append(placements, p)
	}
	return placements
}
