package flow

import (
	"math/rand/v2"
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

func TestAQuietClientCanHedgeACheckOfFourEntitiesAndThenOnlyByWinning(t *testing.T) {
	var h Hedging
	spendAll := func() (sent int) {
		for sent < 100 && h.Spend(time.Second) {
			sent++
		}
		return sent
	}
	if sent := spendAll(); sent != 4 {
		t.Errorf("a new client could send %d hedges", sent)
	}
	h.Won(time.Second)
	if sent := spendAll(); sent != 2 {
		t.Errorf("a hedge that won paid for %d, want itself and one more", sent)
	}
}

func TestAQuietClientAddsLittleToAClusterThatStalls(t *testing.T) {
	const reads = 2500 // in ten seconds
	random := rand.New(rand.NewPCG(1, 2))
	var h Hedging
	sent := 0
	for i := range reads {
		now, roundTrip := Instant(i)*4*time.Millisecond, time.Millisecond*time.Duration(1+50*(random.IntN(3)/2))
		if h.IsSlow(roundTrip) && h.Spend(now) {
			sent++
		}
		h.PrimaryAnswered(roundTrip)
	}
	if sent == 0 || sent > reads/16 {
		t.Errorf("%d of %d reads were hedged in vain", sent, reads)
	}
}
