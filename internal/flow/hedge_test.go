package flow

import (
	"testing"
	"time"
)

// hedgesIn counts the hedges of 3,000 reads in a second, which go to three nodes in turn. A hedge wins if wins is set.
func hedgesIn(roundTrips [3]time.Duration, wins bool) (hedges [3]int) {
	var h Hedging
	for i := range 3000 {
		now, roundTrip := time.Second+time.Duration(i)*time.Second/3000, roundTrips[i%3]
		h.PrimaryAnswered(roundTrip)
		if h.IsSlow(roundTrip) && h.Spend(now) {
			hedges[i%3]++
			if wins {
				h.Won(now)
			}
		}
	}
	return hedges
}

func TestOnlyANodeThatStandsOutIsHedged(t *testing.T) {
	const fast, slow = 300 * time.Microsecond, 8 * time.Millisecond
	if got := hedgesIn([3]time.Duration{fast, fast, slow}, true); got != [3]int{0, 0, 1000} {
		t.Errorf("with one slow node, the nodes' reads were hedged %v times", got)
	}
	if got := hedgesIn([3]time.Duration{slow, slow, slow}, true); got != [3]int{} {
		t.Errorf("with all nodes slow, their reads were hedged %v times", got)
	}
	if got := hedgesIn([3]time.Duration{fast, fast, slow}, false); got[2] == 0 || got[2] > 2*hedgeReserve {
		t.Errorf("%d hedges were sent in a second, though none won", got[2])
	}
}
