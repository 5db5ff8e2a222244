package eventloop

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTheLeaseClockFollowsTheKernels(t *testing.T) {
	for range 1000 {
		before, got, after := sinceBoot(), now().Mono, sinceBoot()
		if got < before-anchorSlack || got > after+anchorSlack {
			t.Fatalf("read %v between %v and %v", got, before, after)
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
