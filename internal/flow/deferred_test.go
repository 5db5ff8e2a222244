package flow

import (
	"testing"
	"time"
)

// A rate that grew while something else held the events back would later send them all at once.
func TestADeferredPaceGrowsOnlyWhileItIsUsedUp(t *testing.T) {
	const waiting = 300
	roomAfterASecond := func(mostSent int) int {
		var p DeferredPace
		p.Begin(start)
		for now := start; now <= start+time.Second; now += MaxBacklog {
			p.Sent(now, min(p.Room(now, waiting), mostSent), true)
		}
		return p.Room(start+2*time.Second, waiting)
	}
	if free, blocked := roomAfterASecond(waiting), roomAfterASecond(1); free < 5*leastDeferredRate || blocked != leastDeferredRate {
		t.Errorf("the rate has grown to %d, and to %d while it was not used", free, blocked)
	}
}
