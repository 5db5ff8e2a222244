package replicaset

import (
	"testing"
	"time"
)

func TestABusyNodeCatchesAPeerUpMoreSlowlyButGoesOn(t *testing.T) {
	const entriesAtOnce = 100
	for slowdown, want := range map[float64]int{0: 100_000, 1: 100_000, 5: 20_000} {
		h := new(Host)
		h.SlowCatchUp(slowdown, false)
		e, entries := (*env)(&group{host: h}), 0
		for h.now.Mono = time.Minute; h.now.Mono < time.Minute+time.Second; h.now.Mono += time.Millisecond {
			for ; e.MayCatchUp(); entries += entriesAtOnce {
				e.CaughtUpBy(entriesAtOnce, 0, time.Second, false)
			}
		}
		if entries < want || entries > want+want/50 {
			t.Errorf("a node that is slowed %v times read %d entries in a second, want %d", slowdown, entries, want)
		}
	}
}

func TestANodeThatSharesItsCoresSendsLogsAtTwiceTheirSpeed(t *testing.T) {
	const led, step = 5, 100 * time.Millisecond
	h := new(Host)
	for i := range 3 * led {
		g := &group{host: h, view: new(View)}
		g.view.Leads, h.groups = i < led, append(h.groups, g)
	}
	h.SlowCatchUp(1, true)
	e, sent := (*env)(h.groups[0]), time.Duration(0)
	for h.now.Mono = time.Minute; h.now.Mono < time.Minute+time.Second; h.now.Mono += time.Millisecond {
		for ; e.MayCatchUp(); sent += step {
			e.CaughtUpBy(10, 0, step, false)
		}
	}
	if each := sent / led; each < 2*time.Second || each > 2*time.Second+step {
		t.Errorf("in a second, the node sent %v of each group's log", each)
	}
}
