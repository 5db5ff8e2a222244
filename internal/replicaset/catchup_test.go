package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

func TestANodeWithLateChecksCatchesAPeerUpMoreSlowlyButGoesOn(t *testing.T) {
	const entriesAtOnce = 100
	for areLate, want := range map[bool]int{false: 100_000, true: 10_000} {
		h := new(Host)
		e, entries := (*env)(&group{host: h}), 0
		for h.now.Mono = time.Minute; h.now.Mono < time.Minute+time.Second; h.now.Mono += time.Millisecond {
			h.SlowCatchUp(flow.CheckDelays{HasChecks: areLate, Late: int64(h.now.Mono)}, false)
			for ; e.MayCatchUp(); entries += entriesAtOnce {
				e.CaughtUpBy(entriesAtOnce, 0, time.Second, false)
			}
		}
		if entries < want || entries > want+want/50 {
			t.Errorf("checks are late: %t, and the node read %d entries in a second, want %d", areLate, entries, want)
		}
	}
}

func TestANodeSendsLogsAtThreeTimesTheirSpeedOrAtItsLeastRate(t *testing.T) {
	const step = 16 << 10
	for written, want := range map[int]int{1 << 20: leastCatchUpRate, 8 << 20: 24 << 20} {
		h := new(Host)
		e, sent := (*env)(&group{host: h}), 0
		for h.now.Mono = time.Minute; h.now.Mono < time.Minute+time.Second; h.now.Mono += time.Millisecond {
			for ; e.MayCatchUp(); sent += step {
				e.CaughtUpBy(10, step, time.Second*step/time.Duration(written), false)
			}
		}
		if sent < want || sent > want+want/50 {
			t.Errorf("of a log that grew by %d bytes a second, the node sent %d in a second, want %d", written, sent, want)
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
	h.SlowCatchUp(flow.CheckDelays{}, true)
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
