package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A virtual machine can be frozen together with its clock. When it wakes, that clock shows a promise which has long run out. So a fresh
// read relies on no clock: a primary has it confirmed, and a successor waits for a promise that begins after the read's arrival.
//
// A secondary's bound is a time, so it also asks the caller's clock whether the read was sent in time. The two clocks must have been
// compared before the promise began, or the freeze could lie between the two. A read with no such comparison waits for a renewal.
// journal/bugs/a-frozen-clock-answers-stale.md has the argument and the costs.
const (
	// A CallerClock keeps the promptest request of each of its last periods.
	callerPeriods, callerPeriod = 3, time.Second
	// callerDrift allows for a caller's clock that loses one part in so many.
	callerDrift = 1000
	// maxCallerSlip is how much longer than the one before it a request may seem to have travelled. Beyond that, the caller may have been
	// frozen, and the time that its clock has lost would hide a freeze of the node. So the earlier comparisons are dropped.
	// They also are if the node's wall clock has stepped ahead by as much, as it does after a freeze that the caller may have shared.
	maxCallerSlip = 100 * time.Millisecond
)

// CallerClock compares a client's monotonic clock with the node's.
type CallerClock struct {
	readings  [callerPeriods]clockReading // the newest first
	periodEnd replica.Instant
	// lastOffset and lastSkewMs are as of the latest request.
	lastOffset time.Duration
	lastSkewMs int64
}

// clockReading says that a request had arrived by the node's time at, which was offset more than the caller's time of sending.
type clockReading struct {
	at     replica.Instant
	offset time.Duration
}

// Sending bounds the time at which a request was sent.
type Sending struct {
	// ReceivedAt is zero for a read that needs no bound.
	ReceivedAt replica.Instant
	// The request was sent by the node's time by, if the node's clock had run without a stop from the time since.
	bounds [callerPeriods]struct{ since, by replica.Instant }
}

// Note takes a request that has arrived by some time.
func (c *CallerClock) Note(sentAt time.Duration, at Time) Sending {
	now := at.Mono
	reading := clockReading{now, now - sentAt}
	if reading.offset > c.lastOffset+maxCallerSlip || at.skew() > c.lastSkewMs+maxCallerSlip.Milliseconds() {
		*c = CallerClock{}
	}
	c.lastOffset, c.lastSkewMs = reading.offset, at.skew()
	if now >= c.periodEnd {
		copy(c.readings[1:], c.readings[:])
		c.readings[0], c.periodEnd = reading, now+callerPeriod
	} else if reading.offset < c.readings[0].offset-time.Millisecond { // an older reading serves more leases
		c.readings[0] = reading
	}
	s := Sending{ReceivedAt: now}
	for i, r := range c.readings {
		s.bounds[i].since, s.bounds[i].by = r.at, sentAt+r.offset+(now-r.at)/callerDrift
	}
	return s
}

// latest returns the latest time at which the request can have been sent, by a clock that has run without a stop since from.
func (s *Sending) latest(from replica.Instant) replica.Instant {
	if s.ReceivedAt == 0 || s.ReceivedAt < from {
		return s.ReceivedAt
	}
	latest := flow.Never
	for _, b := range s.bounds {
		if b.since != 0 && b.since < from {
			latest = min(latest, b.by)
		}
	}
	return latest
}

// needsMajority reports whether an answer is a primary's, or that of one which has just handed over, and is shown to be fresh by no commit.
// A shard that has yet to apply RulesV7 goes by its lease.
func (as *reading) needsMajority(r *Check) bool {
	isOfEpoch := as.role == wire.RolePrimary || as.interim && as.view.HandedOver
	return isOfEpoch && !r.SavesFirst && len(r.Query.Data) > 0 && as.view.Rules >= codec.RulesV7
}

// wasSentInTime reports whether a read was sent before the true end of the promise by which the copy answers it. A commit or a tail
// exchange shows as much without a clock.
func (as *reading) wasSentInTime(r *Check) bool {
	switch v := as.view; {
	case r.SavesFirst || len(r.Query.Data) == 0 && r.Mode != wire.Secondary || as.needsMajority(r):
		return true
	case as.interim && v.Rules >= codec.RulesV7:
		return r.Sent.ReceivedAt <= v.InterimFrom
	case as.interim:
		return r.Sent.latest(v.InterimFrom) < v.InterimUntil
	case as.role == wire.RolePrimary:
		return r.Sent.latest(replica.LeaseStart(v.LeaseUntil)) < v.LeaseUntil
	case as.role == wire.RoleSecondary:
		return r.Sent.latest(v.FreshAsOf) <= v.FreshAsOf+replica.MaxStaleness
	}
	return true
}

// FreezesWith reports whether a caller's clock would stop with this node's, while some peer's went on.
func (rp *ReadPath) FreezesWith(caller wire.Boot) bool {
	return caller != 0 && uint32(caller) == rp.separateBoot.Load()
}

func (h *Host) notePeersBoot(boot wire.Boot) {
	if boot != 0 && boot != h.config.Boot {
		h.readPath.separateBoot.Store(uint32(h.config.Boot))
	}
}

// RenewAfter gets a copy a lease or a proof of freshness that begins after a time.
func (h *Host) RenewAfter(id shardmap.ShardID, after replica.Instant) {
	g := h.group(id)
	if g == nil {
		return
	}
	g.renewAfter = max(g.renewAfter, after)
	h.touch(g)
	for _, voter := range g.copy.Voters() {
		if voter != h.self {
			p := h.peer(voter)
			p.renewAfter = max(p.renewAfter, after)
		}
	}
}

// awaitsFreshness reports whether a read is held until a secondary has shown that it is up to date.
func (h *Host) awaitsFreshness(g *group) bool {
	return g.renewAfter != 0 && h.now.Mono-g.renewAfter < flow.MaxHold && g.view != nil && !g.view.Leads && g.view.FreshAsOf <= g.renewAfter
}

// askAgainForFreshness asks the primary for another heartbeat, if the copy has applied all that it can and reads still wait. The last
// one may have named an entry that the copy didn't know to be committed, or have come while an earlier proof was incomplete.
func (h *Host) askAgainForFreshness(g *group) {
	if h.awaitsFreshness(g) && g.copy.Backlog() == 0 && g.view.Primary != 0 && g.view.Primary != h.self {
		p := h.peer(g.view.Primary)
		p.renewAfter = max(p.renewAfter, min(p.last.EchoAt, h.now.Mono))
	}
}

// beatForRenewal keeps one urgent heartbeat under way, until the peer has answered one that is late enough. A read that arrives when the
// reply is overdue sends another.
func (h *Host) beatForRenewal(p *peer) {
	isOverdue := p.renewAfter-p.renewalSentAt > pingMargin+2*p.usualTrip && !p.isSilent() && h.alive(p)
	if p.renewAfter != 0 && p.last.EchoAt <= p.renewAfter && (p.last.EchoAt >= p.renewalSentAt || isOverdue) {
		p.beatDue, p.urgent, p.renewalSentAt = true, true, h.now.Mono
	}
}
