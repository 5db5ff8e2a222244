package eventloop

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTheLeaseClockFollowsTheKernels(t *testing.T) {
	for range 1000 {
		before, got, ofLoop, after := sinceBoot(), now().Mono, loopTime(), sinceBoot()
		if min(got, ofLoop) < before-anchorSlack || max(got, ofLoop) > after+anchorSlack {
			t.Fatalf("read %v and %v between %v and %v", got, ofLoop, before, after)
		}
	}
}

func TestASuspendMovesTheLeaseClock(t *testing.T) {
	// After an hour's suspend, Go's clock has the anchor only a moment ago, and both other clocks an hour ago.
	now()
	stale := *clockAnchor.Load()
	stale.wall, stale.boot = stale.wall-time.Hour, stale.boot-time.Hour
	clockAnchor.Store(&stale)
	if before, got := sinceBoot(), now().Mono; got < before-anchorSlack {
		t.Fatalf("the clock is %v behind, so a lease would outlive the suspend", before-got)
	}
}

func TestASlowKernelClockIsReadOnceAndNotAnchored(t *testing.T) {
	var current atomic.Pointer[anchor]
	readings := 0
	got := anchoredTime(&current, func() time.Duration {
		readings++
		if readings > 1 {
			t.Fatal("the slow clock was read again")
		}
		time.Sleep(anchorSlack)
		return time.Hour
	})
	if got.Mono != time.Hour || current.Load() != nil {
		t.Errorf("read %v, and anchored at %+v", got.Mono, current.Load())
	}
}

func TestASuspendEndsTheAnchorThoughTheKernelsClockIsSlow(t *testing.T) {
	var current atomic.Pointer[anchor]
	at := time.Now()
	current.Store(&anchor{at: at, wall: time.Duration(at.UnixNano()) - time.Hour})
	anchoredTime(&current, func() time.Duration {
		time.Sleep(anchorSlack)
		return time.Hour
	})
	if a := current.Load(); a != nil {
		t.Errorf("the loops would stay an hour behind, by %+v", a)
	}
}
