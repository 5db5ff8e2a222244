package flow

import "math"

// RetryBudget bounds what a client sends again, to a share of what is being served. So retries add
// little to the load of a cluster that is slow because of its load. The zero value holds the reserve.
type RetryBudget struct {
	// surplus is what is left beyond the reserve. It fades toward zero, from either side.
	surplus decayingSum
	// onRefused is what was spent on requests that a node had refused.
	onRefused decayingSum
}

// Spend reports whether a request may be sent again, and counts it if so.
func (b *RetryBudget) Spend(now Instant) bool { return b.surplus.spend(now, retryReserve) }

// NoteRefused says that the last Spend was for a request that a node had refused, and not for a probe.
func (b *RetryBudget) NoteRefused(now Instant) { b.onRefused.add(now, 1) }

// ProbeAt returns when there is next room for a probe of a shard that no copy serves, if nothing is served meanwhile.
// Probes get half of the reserve at once, and half in each DecayTime, so even their first second takes no more than all of it.
// Refused requests can use up the budget for as long as one shard is full, so they don't count against that half.
func (b *RetryBudget) ProbeAt(now Instant) Instant {
	const mostSpent = retryReserve/2 - 1
	spent := -b.surplus.value(now) - b.onRefused.value(now)
	if spent <= mostSpent {
		return now
	}
	return now + Instant(math.Ceil(float64(DecayTime)*math.Log(spent/mostSpent)))
}

// Served notes a request that a node has served. One that had been sent again earns two more
// attempts, so that recovery from an outage speeds up as soon as attempts succeed.
func (b *RetryBudget) Served(now Instant, resent bool) {
	if resent {
		b.surplus.add(now, 2)
	} else {
		b.surplus.add(now, retryShare)
	}
}
