package flow

import "time"

// Starvation measures how late a node's own timer fires. A node that waits long for a core hears its peers late and
// is heard late, and an election would only add to its work. So it allows more time before it gives anyone up.
// That is always safe: only leases must not be stretched, and they aren't.
type Starvation struct {
	average time.Duration
}

// Woke notes a timer that fired so long after it was due.
func (s *Starvation) Woke(late time.Duration) {
	s.average += (min(late, DecayTime) - s.average) / 8
}

// Grace is what to add to a timeout. A message and its answer take several wake-ups on each side.
func (s *Starvation) Grace() time.Duration {
	return min(starvedWakeUps*max(s.average-RoundInterval, 0), maxGrace)
}
