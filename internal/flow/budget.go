package flow

// Budget bounds what a client sends again, to a share of what is being served. So retries and hedges add
// little to the load of a cluster that is slow because of its load. The zero value holds the reserve.
type Budget struct {
	// surplus is what is left beyond the reserve. It fades toward zero, from either side.
	surplus recent
}

// Spend reports whether a request may be sent again, and counts it if so.
func (b *Budget) Spend(now Instant) bool {
	if b.surplus.value(now)+retryReserve < 1 {
		return false
	}
	b.surplus.add(now, -1)
	return true
}

// Served notes a request that a node has served. One that had been sent again earns two more
// tries, so that recovery from an outage speeds up as soon as tries succeed.
func (b *Budget) Served(now Instant, resent bool) {
	if resent {
		b.surplus.add(now, 2)
	} else {
		b.surplus.add(now, retryShare)
	}
}
