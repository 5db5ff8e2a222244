package daemon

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
	// unreadyAfter is how long a copy may be behind or without a primary before that counts against its node. It outlasts a failover.
	unreadyAfter = 5 * time.Second
	// cutOffAfter is how long a peer must be silent before that can't be put down to load.
	cutOffAfter = 2 * replica.LeaseTime
	// readinessInterval is short enough to see the progress of a copy that is catching up.
	readinessInterval = unreadyAfter / 20
)

func (m *member) ready(*http.Request) (string, error) {
	if m.stopping.Load() {
		return "", errStopping
	}
	if _, ready := m.assess(); !ready {
		return "", api.Errorf(api.CodeUnavailable, "some of this node's copies are catching up, wait for a primary, or have yet to lead again")
	}
	return "ready", nil
}

// assess gives the node's report, and whether it is ready.
func (m *member) assess() (admin.Report, bool) {
	m.readiness.mu.Lock()
	defer m.readiness.mu.Unlock()
	caughtUp, report, now := m.node.Ready(), m.node.Status(), time.Now()
	ready := m.readiness.update(now, caughtUp, &report) && !m.readiness.awaitsPrimaries(now, m.latest.Load(), &report)
	return report, ready
}

// watchReadiness keeps the copies' history current while nobody asks whether the node is ready.
func (m *member) watchReadiness(ctx context.Context) {
	var assessed uint64
	every(ctx, readinessInterval, func() {
		// A whole report takes each shard's lock, and was a quarter of a busy node's garbage.
		if version, ok := m.node.AtRest(); !ok || version != assessed || !m.readiness.staysWell(time.Now()) {
			assessed = version
			m.assess()
		}
	})
}

// readiness tells a passing delay from trouble. On a busy node some copy or other is often a moment behind, as all
// are after a handover, and a load balancer that dropped the node for it would do so at the peak. So a node is first
// ready when all its copies have caught up at once, and stays so until one of them has been stuck for the whole grace,
// or has lost its majority.
type readiness struct {
	self   shardmap.NodeID
	opened *shardmap.Map // the map at the start

	mu sync.Mutex
	// isReady is the last verdict of update.
	wasReady, isReady bool
	copies            map[shardmap.ShardID]copyHistory
	// clockAgreed is when the node's clock was last seen to agree with its peers'.
	clockAgreed time.Time
	// primariesDue is when the node stops waiting for its primaries. That wait begins whenever it turns ready.
	primariesDue time.Time
}

type copyHistory struct {
	epoch, applied uint64
	voters         []shardmap.NodeID
	changedAt      time.Time // when the epoch or the voters last changed
	healthyAt      time.Time // when the copy last did its part, or had none to do
}

// update notes a report, marks its copies that are Settling, and reports whether the node is ready.
func (r *readiness) update(now time.Time, caughtUp bool, report *admin.Report) bool {
	r.wasReady = r.wasReady || caughtUp
	if !report.ClockInDoubt {
		r.clockAgreed = now
	}
	ready := r.wasReady && !report.Leaving && now.Sub(r.clockAgreed) < unreadyAfter
	copies := make(map[shardmap.ShardID]copyHistory, len(report.Copies))
	for i := range report.Copies {
		c := &report.Copies[i]
		history, known := r.copies[c.Shard]
		if history.epoch != c.Epoch || !slices.Equal(history.voters, c.Voters) {
			history.epoch, history.voters, history.changedAt = c.Epoch, c.Voters, now
		}
		// No majority needs a copy that is being made for a move. One that the node had before its restart is needed at once.
		beingMade := !known || !slices.Contains(c.Voters, r.self)
		restarting := !r.wasReady && slices.Contains(r.opened.Group(c.Shard).Have, r.self)
		// Under enough load a secondary stays behind for as long as the load lasts. It is healthy if it keeps applying.
		keepsApplying := c.Wait == string(replica.WaitForCatchUp) && c.Applied > history.applied && now.Sub(history.healthyAt) < unreadyAfter
		history.applied = c.Applied
		if c.Wait == "" || keepsApplying || c.PanicsAt != 0 || (beingMade && !restarting) {
			history.healthyAt = now
		}
		copies[c.Shard] = history
		withinGrace := now.Sub(history.healthyAt) < unreadyAfter && !cutOff(c, report.Peers)
		c.Settling = withinGrace && !restarting && now.Sub(history.changedAt) < unreadyAfter
		ready = ready && withinGrace
	}
	if ready && !r.isReady {
		r.primariesDue = now.Add(unreadyAfter)
	}
	r.copies, r.isReady = copies, ready
	return ready
}

// awaitsPrimaries reports whether a node that has just caught up has yet to lead the shards that prefer it. If a rolling restart stopped
// the next node then, their peers would bear the checks of both.
func (r *readiness) awaitsPrimaries(now time.Time, current *shardmap.Map, report *admin.Report) bool {
	isLent := func(c admin.CopyReport) bool {
		want := current.Group(c.Shard).Want
		return c.Shard != shardmap.Catalog && len(want) > 0 && want[0] == r.self && !c.Leads
	}
	if !slices.ContainsFunc(report.Copies, isLent) {
		r.primariesDue = time.Time{}
	}
	return now.Before(r.primariesDue)
}

// staysWell takes the place of update if no copy waits or has changed. It reports false, and does nothing, until the node has been ready.
func (r *readiness) staysWell(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wasReady {
		r.clockAgreed = now
		for id, history := range r.copies {
			history.healthyAt = now
			r.copies[id] = history
		}
	}
	return r.wasReady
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
