package server

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// lapseGrace is how long a copy may wait before that counts against its node. It outlasts a failover.
	lapseGrace = 5 * time.Second
	// cutOffAfter is a silence that no load explains.
	cutOffAfter = 2 * replica.LeaseTime
	// lapseCheck is short enough that a copy which keeps catching up is seen to.
	lapseCheck = lapseGrace / 20
)

func (m *member) ready(*http.Request) (string, error) {
	if m.stopping.Load() {
		return "", errStopping
	}
	if _, ready := m.assess(); !ready {
		return "", api.Errorf(api.CodeUnavailable, "some of this node's copies are catching up, or wait for a primary")
	}
	return "ready", nil
}

// assess gives the node's report, and whether it is ready.
func (m *member) assess() (admin.Report, bool) {
	m.readiness.mu.Lock()
	defer m.readiness.mu.Unlock()
	caughtUp, report := m.node.Ready(), m.node.Status()
	return report, m.readiness.judge(time.Now(), caughtUp, &report)
}

// watchLapses keeps the history between callers' questions.
func (m *member) watchLapses(ctx context.Context) {
	every(ctx, lapseCheck, func() { m.assess() })
}

// readiness tells a passing lapse from trouble. On a busy node some copy or other is often a moment behind, as all
// are after a handover, and a load balancer that dropped the node for it would do so at the peak. So a node is first
// ready when all its copies have caught up at once, and stays so until one of them has been stuck for the whole grace,
// or has lost its majority.
type readiness struct {
	self   shardmap.NodeID
	opened *shardmap.Map // the map at the start

	mu       sync.Mutex
	wasReady bool
	copies   map[shardmap.ShardID]copyHistory
	// clockAgreed is when the node's clock was last seen to agree with its peers'.
	clockAgreed time.Time
}

type copyHistory struct {
	epoch, applied uint64
	voters         []shardmap.NodeID
	// changed is when the epoch or the voters last changed, and well when the copy last did its part, or had none.
	changed, well time.Time
}

// judge notes a report, marks its copies that are Settling, and reports whether the node is ready.
func (r *readiness) judge(now time.Time, caughtUp bool, report *admin.Report) bool {
	r.wasReady = r.wasReady || caughtUp
	if !report.ClockInDoubt {
		r.clockAgreed = now
	}
	ready := r.wasReady && !report.Leaving && now.Sub(r.clockAgreed) < lapseGrace
	copies := make(map[shardmap.ShardID]copyHistory, len(report.Copies))
	for i := range report.Copies {
		c := &report.Copies[i]
		history, known := r.copies[c.Shard]
		if history.epoch != c.Epoch || !slices.Equal(history.voters, c.Voters) {
			history.epoch, history.voters, history.changed = c.Epoch, c.Voters, now
		}
		// A copy that is being made for a move is in no majority. One that the node started with was missed from then on.
		beingMade := !known || !slices.Contains(c.Voters, r.self)
		restarting := !r.wasReady && slices.Contains(r.opened.Group(c.Shard).Have, r.self)
		// Under enough load a secondary stays behind for as long as the load lasts. It is well if it keeps applying.
		keepsApplying := c.Wait == string(replica.WaitForCatchUp) && c.Applied > history.applied && now.Sub(history.well) < lapseGrace
		history.applied = c.Applied
		if c.Wait == "" || keepsApplying || beingMade && !restarting {
			history.well = now
		}
		copies[c.Shard] = history
		passing := now.Sub(history.well) < lapseGrace && !cutOff(c, report.Peers)
		c.Settling = passing && !restarting && now.Sub(history.changed) < lapseGrace
		ready = ready && passing
	}
	r.copies = copies
	return ready
}

// cutOff reports whether a copy waits while half of its voters are silent, which won't pass by itself.
func cutOff(c *admin.CopyReport, peers []admin.PeerReport) bool {
	silent := 0
	for _, peer := range peers {
		if peer.SilentMs > cutOffAfter.Milliseconds() && slices.Contains(c.Voters, peer.ID) {
			silent++
		}
	}
	return c.Wait != "" && silent > 0 && 2*silent >= len(c.Voters)
}
