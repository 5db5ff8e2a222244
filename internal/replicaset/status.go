package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Counters count what a host has done since it started.
type Counters struct {
	// Handovers counts the epochs that a primary passed to this node, and Elections the others that it won.
	Elections, Handovers, Checkpoints, Fetches, Superseded uint64
	// Rollbacks are those of Superseded that a Watermark has shown.
	Rollbacks uint64
	// Reviews counts how often a step has reviewed a copy that wasn't steady.
	Reviews uint64
	// HandingOver is how many handovers were under way at the last tick.
	HandingOver int
}

// Status describes a host at one moment.
type Status struct {
	Counters
	Copies []CopyStatus
	Peers  []PeerStatus
	// LogTail is how much log a restart would read.
	LogTail                  uint64
	ClockAgrees, DiskStalled bool
	HoldsUnsavedEvents       bool
	Leaving, Slow            bool
	SlowBecause              replica.Slowness
	Room                     Room
}

// CopyStatus describes one copy.
type CopyStatus struct {
	Group shardmap.ShardID
	*View
	Trust                       replica.Trust
	Voters                      []shardmap.NodeID
	Checkpoint, Applied, Commit replica.Index
	End, AnnexEnd               replica.Position
	LastStamp                   int64
	Wait                        replica.Wait
	WaitsFor                    []shardmap.NodeID
	// Damaged says that the copy can't read its log or a data file.
	Damaged bool
	// PanicsAt, unless it is zero, is the entry at which it has stopped, since that has crashed the node twice.
	PanicsAt replica.Index
	// Unreported, if set, is a committed membership that this primary should report to the catalog.
	Unreported *replica.Membership
}

// PeerStatus describes a node that this one shares a group with.
type PeerStatus struct {
	ID     shardmap.NodeID
	Silent time.Duration
	// ClockAheadMs is about how far the peer's clock is ahead of this node's.
	ClockAheadMs int64
}

// LastStamp returns the latest stamp in the log of any shard, in Unix milliseconds.
func (h *Host) LastStamp() (stamp int64) {
	for _, g := range h.groups {
		if g.id != shardmap.Catalog {
			stamp = max(stamp, g.copy.LastStamp())
		}
	}
	return stamp
}

// Counters returns the counters alone.
func (h *Host) Counters() Counters { return h.counters }

// Status describes the host as of its last Flush.
func (h *Host) Status() Status {
	s := Status{
		Counters: h.counters, LogTail: uint64(h.store.End() - h.checkpointer.floor), Room: h.room, Leaving: h.leaving, Slow: h.slow(),
		SlowBecause: h.slowness(), ClockAgrees: h.readPath.clockAgrees(h.now), DiskStalled: h.diskStalled(), Copies: make([]CopyStatus, 0, len(h.groups)),
	}
	s.HoldsUnsavedEvents = h.HoldsUnsavedEvents()
	for _, g := range h.groups {
		if g.view != nil {
			s.Copies = append(s.Copies, g.status())
		}
	}
	for _, p := range h.peers {
		if p.neededAt == 0 {
			continue
		}
		peer := PeerStatus{ID: p.id, Silent: h.now.Mono - max(p.heardAt, p.since)}
		if p.clock.at != 0 {
			peer.ClockAheadMs = (p.clock.low+p.clock.high)/2 - h.now.skew()
		}
		s.Peers = append(s.Peers, peer)
	}
	return s
}

// AtRest is a cheap stand-in for Status. It reports whether the node is fit and none of its copies waits for anything. If so, version
// changes with any copy's epoch or voters.
func (h *Host) AtRest() (version uint64, ok bool) {
	for _, g := range h.groups {
		if wait, _ := g.copy.Waiting(); wait != replica.NotWaiting {
			return 0, false
		}
		version += uint64(g.copy.Ballot().Epoch) + uint64(g.copy.Membership().Since.Index)
	}
	return version, h.fit()
}

// CopyStatus describes one copy, if the node has it.
func (h *Host) CopyStatus(id shardmap.ShardID) (CopyStatus, bool) {
	if g := h.group(id); g != nil && g.view != nil {
		return g.status(), true
	}
	return CopyStatus{}, false
}

func (g *group) status() CopyStatus {
	c := CopyStatus{Group: g.id, View: g.view, Trust: g.copy.Ballot().Trust, Voters: g.copy.NeededVoters(), LastStamp: g.copy.LastStamp()}
	c.Checkpoint, c.Applied, c.Commit, c.End = g.copy.Indexes()
	_, c.AnnexEnd = g.copy.Annex()
	c.Damaged, c.PanicsAt = g.needsReplacing(), g.damage.panicsAt
	c.Wait, c.WaitsFor = g.copy.Waiting()
	if membership, ok := g.copy.Unreported(); ok {
		c.Unreported = &membership
	}
	return c
}
