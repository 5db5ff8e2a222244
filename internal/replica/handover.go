package replica

import (
	"slices"
	"time"
)

// handover describes the last handover that this copy made or was told of. It keeps a primary from handing over again and again
// to a node that can't stay primary.
type handover struct {
	to    NodeID
	epoch Epoch // that was given up
	at    Instant
	// failed says that the successor resigned soon afterwards, and before counts its earlier failures in a row.
	failed bool
	before int
	// Up to this epoch, the copy names no successor that has yet to win, since the old primary serves on.
	unannounced Epoch
}

// rest is how long to wait before another handover to the same successor. It triples with each failure in a row. Only a
// resignation counts as a failure, since a crash doesn't predict that the next handover will fail.
func (h *handover) rest() time.Duration {
	rest := handoverRest
	for i := 0; h.failed && i < h.before && rest < maxHandoverRest; i++ {
		rest *= 3
	}
	return min(rest, maxHandoverRest)
}

// note records a Release. One from a primary that has become a suspect counts as a crash, and not as a failure.
func (h *handover) note(epoch Epoch, successor NodeID, trust Trust, now Instant) {
	switch {
	case successor == 0:
		h.failed = h.failed || trust == Trusted && epoch == h.epoch+1 && now-h.at < handoverRest
	case successor == h.to && h.failed:
		*h = handover{to: successor, epoch: epoch, at: now, before: h.before + 1}
	default:
		*h = handover{to: successor, epoch: epoch, at: now}
	}
}

// HandOver starts a handover to a voter that is caught up: the catalog's preferred primary, or any voter if this node is unfit,
// slow or no longer wanted. It reports whether a handover is under way.
func (c *Copy) HandOver() bool {
	l, now := c.lead, c.env.Now()
	if l == nil || l.successor != 0 {
		return l != nil
	}
	if now < l.nextHandoverFrom || l.awaitsRoom {
		return false
	}
	l.lagged = c.lags()
	successor := c.chooseSuccessor()
	if successor == 0 {
		l.seamlessBy = 0
		return false
	}
	isSeamless := !l.lagged && c.meetsEveryMajority(successor) && c.env.MayServeOn(successor)
	if !isSeamless && c.awaitsSeamless() {
		return false
	}
	l.successor, l.handoverUntil, l.lastCall = successor, now+handoverWait, true
	if l.lagged {
		l.handoverUntil = now + laggingHandoverWait
	} else if isSeamless {
		l.stage = draining
	}
	return true
}

// candidates returns the nodes that should lead in this one's place, the best first.
func (c *Copy) candidates() []NodeID {
	want, self := c.place.Want, c.env.Health(c.self)
	var fast, slow []NodeID
	add := func(ids []NodeID) {
		for _, id := range ids {
			if c.env.Health(id).Slow {
				slow = append(slow, id)
			} else {
				fast = append(fast, id)
			}
		}
	}
	switch {
	case !self.Fit:
		add(want)
		add(c.log.membership().Voters)
		return append(fast, slow...)
	case !slices.Contains(want, c.self):
		add(want)
		return append(fast, slow...)
	case self.Slow:
		add(want)
		fast = slices.DeleteFunc(fast, func(id NodeID) bool { return c.env.Health(id).Laden })
	case want[0] != c.self:
		add(want[:1])
	}
	return fast
}

func (c *Copy) chooseSuccessor() NodeID {
	mustGo := !c.env.Health(c.self).Fit || c.lead.lagged
	var fallback NodeID
	candidates := c.candidates()
	// The two voters of a swap don't meet every majority, so reads would wait for the election if one handed over to the other.
	if swap := c.log.membership().Swap; swap.Out == c.self {
		if i := slices.Index(candidates, swap.In); i >= 0 {
			candidates = append(slices.Delete(candidates, i, i+1), swap.In)
		}
	}
	for _, id := range candidates {
		f, health := c.lead.follower(id), c.env.Health(id)
		if f == nil || !c.log.membership().has(id) || !health.Fit {
			continue
		}
		if ready := c.keepsUp(f) && c.answers(f) || c.lead.lagged && f.pace != loading && c.supportsAtAll(f); !ready {
			continue
		}
		if health.CaughtUp && !c.paced(f) && (mustGo || !c.failedHandover(id)) {
			return id
		}
		if mustGo && fallback == 0 {
			fallback = id
		}
	}
	return fallback
}

// failedHandover reports whether the node lost the group soon after a recent handover. A node can look healthy until it leads, so
// the next attempt waits, and the group can commit writes meanwhile.
func (c *Copy) failedHandover(id NodeID) bool {
	return !c.Invited() && id == c.handed.to && c.env.Now()-c.handed.at < c.handed.rest()
}

// answers reports whether the follower has lately replied to both heartbeats and entries. Each kind has its own connection, and a
// node with only one of them can't stay primary.
func (c *Copy) answers(f *follower) bool {
	now := c.env.Now()
	return now-f.supportedAt < LeaseTime && (f.match == c.log.last() || now-f.advancedAt < LeaseTime)
}

func (c *Copy) keepsUp(f *follower) bool {
	return f.trusted && f.pace == streaming && c.env.Health(f.id).Alive &&
		f.match >= c.log.base && c.log.weight(f.match, c.log.last()) < nearBytes
}

// finishHandover resigns once every entry is applied here and fsynced on the successor. No write is then in doubt, and the
// successor's log is long enough to win.
func (c *Copy) finishHandover() {
	last := c.log.last()
	switch f := c.lead.follower(c.lead.successor); {
	case f == nil || f.match != last || c.applied != last || c.HasReleased():
	case c.lead.stage == draining:
		c.releaseAndServeOn()
	default:
		c.resign(f.id)
	}
}

// Resign gives the epoch up for good, without waiting for a successor.
func (c *Copy) Resign() { c.resign(0) }

// resign gives up the epoch and its lease, so that the other copies can vote without waiting for the lease to expire. The node
// must stop answering reads before it sends the Release messages.
func (c *Copy) resign(successor NodeID) {
	if c.lead != nil && !c.HasReleased() {
		c.giveUpEpoch(successor, false)
	}
	c.lead = nil
}

func (c *Copy) giveUpEpoch(successor NodeID, servesOn bool) {
	l := c.lead
	for _, f := range l.followers {
		c.send(f.id, &Message{Kind: Release, Successor: successor, Commit: c.applied, Leads: servesOn})
	}
	c.release(successor, c.ballot.Trust)
	if successor != 0 {
		c.beginOverlap(l, l.follower(successor))
	}
	wait := LeaseTime
	if c.env.Health(c.self).Slow { // its Release may be late, and the others must have the first try all the same
		wait += electionWait
	}
	c.deferStanding(wait)
}

func (c *Copy) onRelease(m *Message) {
	if c.election.released == m.Epoch {
		return
	}
	if c.release(m.Successor, m.Trust); m.Leads {
		c.handed.unannounced = m.Epoch + 1
	}
	switch {
	case m.Successor == c.self:
		c.succeed(m)
	case m.Successor != 0:
		c.deferStanding(electionWait)
	default:
		c.deferStanding(0)
	}
}

// release lets the copy vote at once: the primary has given up this epoch's lease, and earlier leases ended before the epoch
// began.
func (c *Copy) release(successor NodeID, trust Trust) {
	c.election.released, c.election.expected = c.ballot.Epoch, successor
	c.primary, c.promisedUntil, c.revocable = 0, 0, revocableGrant{}
	c.handed.note(c.ballot.Epoch, successor, trust, c.env.Now())
}
