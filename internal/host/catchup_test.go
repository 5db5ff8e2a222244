package host

import (
	"testing"
	"time"
)

func TestABusyNodeCatchesAPeerUpMoreSlowlyButGoesOn(t *testing.T) {
	const entriesAtOnce = 100
	for slowdown, want := range map[float64]int{0: 100_000, 1: 100_000, 5: 20_000} {
		h := new(Host)
		h.SlowCatchUp(slowdown)
		e, entries := (*env)(&group{host: h}), 0
		for h.now.Mono = time.Minute; h.now.Mono < time.Minute+time.Second; h.now.Mono += time.Millisecond {
			for ; e.MayCatchUp(); entries += entriesAtOnce {
				e.CaughtUpBy(entriesAtOnce, 0, false)
			}
		}
		if entries < want || entries > want+want/50 {
			t.Errorf("a node that is slowed %v times read %d entries in a second, want %d", slowdown, entries, want)
		}
	}
}
