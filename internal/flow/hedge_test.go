package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// hedgeReads plays 10,000 reads a second. It returns, of the later half, the share that was hedged and the p99.
func hedgeReads(primary, secondary func() time.Duration) (hedged float64, p99 time.Duration) {
	const reads = 40_000
	var (
		h    Hedging
		took []time.Duration
	)
	for i := range reads {
		now, roundTrip := Instant(i)*100*time.Microsecond, primary()
		answered := roundTrip
		sent := roundTrip > h.Delay() && h.Spend(now)
		if sent {
			answered = min(roundTrip, h.Delay()+max(secondary(), secondary()))
		}
		if answered < roundTrip {
			h.Won(now)
		} else {
			h.PrimaryAnswered(now, roundTrip)
		}
		if i < reads/2 {
			continue
		}
		took = append(took, answered)
		if sent {
			hedged += 2.0 / reads
		}
	}
	slices.Sort(took)
	return hedged, took[len(took)*99/100]
}

func TestHedging(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	about := func(usual time.Duration) func() time.Duration {
		return func() time.Duration { return usual/2 + time.Duration(random.ExpFloat64()*float64(usual/2)) }
	}
	t.Run("one slow node of three is bypassed", func(t *testing.T) {
		fast := about(500 * time.Microsecond)
		primary := func() time.Duration { return fast() + 8*time.Millisecond*time.Duration(random.IntN(3)/2) }
		if hedged, p99 := hedgeReads(primary, fast); p99 > 4*time.Millisecond || hedged > 0.4 {
			t.Errorf("%.2f of the reads were hedged, for a p99 of %v", hedged, p99)
		}
	})
	t.Run("a cluster that is slow everywhere gets few hedges", func(t *testing.T) {
		for _, usual := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
			if hedged, _ := hedgeReads(about(usual), about(usual)); hedged > 1.5*wastedHedges || hedged < wastedHedges/2 {
				t.Errorf("with round trips of %v, %.3f of the reads were hedged", usual, hedged)
			}
		}
	})
	t.Run("a quiet client adds little to a cluster that stalls", func(t *testing.T) {
		const reads = 2500 // in ten seconds
		var h Hedging
		sent := 0
		for i := range reads {
			now, roundTrip := Instant(i)*4*time.Millisecond, time.Millisecond*time.Duration(1+50*(random.IntN(3)/2))
			if roundTrip > h.Delay() && h.Spend(now) {
				sent++
			}
			h.PrimaryAnswered(now, roundTrip)
		}
		if sent > reads/16 {
			t.Errorf("%d of %d reads were hedged in vain", sent, reads)
		}
	})
	t.Run("a quiet client can hedge a check of four entities", func(t *testing.T) {
		var h Hedging
		for entity := range 4 {
			if !h.Spend(time.Second) {
				t.Errorf("there is no hedge for entity %d", entity)
			}
		}
	})
	t.Run("a hedge that wins pays for one more", func(t *testing.T) {
		var h Hedging
		for range hedgeReserve {
			h.Spend(time.Second)
		}
		h.Won(time.Second)
		if first, second := h.Spend(time.Second), h.Spend(time.Second); !first || second {
			t.Errorf("the next two hedges were allowed: %v and %v", first, second)
		}
	})
	t.Run("the delay is never shorter than a timer's step", func(t *testing.T) {
		var h Hedging
		h.PrimaryAnswered(time.Second, time.Microsecond)
		if h.Delay() != MinHedgeDelay {
			t.Errorf("the delay is %v", h.Delay())
		}
	})
	t.Run("hedges that never win run out", func(t *testing.T) {
		var h Hedging
		sent := 0
		for h.Spend(time.Second) && sent <= hedgeReserve {
			sent++
		}
		if sent != hedgeReserve {
			t.Errorf("%d hedges were sent", sent)
		}
	})
}
