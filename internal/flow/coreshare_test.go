package flow

import (
	"testing"
	"time"
)

func TestANodeIsSizedByTheCPUThatItGets(t *testing.T) {
	const cores = 8
	var share CoreShare
	for _, second := range []struct {
		what            string
		ranMs, waitedMs int64
		arrivals        int64
		loops           int
		paced           bool
	}{
		{"its cores are its own", 150, 10, 4000, cores, false},
		{"others use them a little", 150, 100, 4000, cores, false},
		{"it waits longer than it runs", 150, 200, 4000, 1, true},
		{"pacing has shortened the wait", 120, 60, 4000, 1, true},
		{"few packets come", 30, 60, 300, 1, false},
		{"a bot fills its one loop", 700, 300, 30_000, 2, false},
		{"it needs more loops than it has cores", 5000, 3000, 300_000, cores, false},
		{"the others have gone", 150, 10, 4000, cores, false},
		{"the system gives no figures", 0, 0, 4000, cores, false},
	} {
		use := CPUUse{Ran: time.Duration(second.ranMs) * time.Millisecond, Waited: time.Duration(second.waitedMs) * time.Millisecond, Arrivals: second.arrivals}
		if loops, paced := share.Next(use, time.Second, cores); loops != second.loops || paced != second.paced {
			t.Errorf("%s: %d loops and paced is %v, want %d and %v", second.what, loops, paced, second.loops, second.paced)
		}
	}
}

func TestANodeWhoseCoresAreMostlyIdleIsNotPaced(t *testing.T) {
	var share CoreShare
	for idle, want := range map[float64]bool{0.7: false, 0.3: true} {
		use := CPUUse{Ran: 130 * time.Millisecond, Waited: 150 * time.Millisecond, Arrivals: 2000, Idle: idle}
		if _, paced := share.Next(use, time.Second, 2); paced != want {
			t.Errorf("with %v of its cores idle, paced is %v", idle, paced)
		}
	}
}

func TestAPacedNodeWorksABacklogOffInSmallStepsAndKeepsUpWithAFlood(t *testing.T) {
	const afterAStall, floodPerPoll = 40 << 10, 30 << 10
	if step := time.Duration(PacedTaskBytes(afterAStall)) * applyTimePerByte; step > MinSlice {
		t.Errorf("a step after a stall takes %v", step)
	}
	var backlog uint64
	for range 1000 {
		backlog += floodPerPoll
		backlog -= PacedTaskBytes(backlog)
	}
	if lag := time.Duration(backlog/floodPerPoll) * PollInterval; lag > fleetRoundInterval {
		t.Errorf("a flood's entries wait for %v", lag)
	}
}
