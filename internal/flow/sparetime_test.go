package flow

import (
	"testing"
	"time"
)

func TestBulkWorkGetsWhatTheLoopsLeaveButHasAFloor(t *testing.T) {
	for _, c := range []struct {
		cores      int
		busy, want float64
	}{{1, 0, 1}, {2, 1, 1}, {1, 0.5, 2}, {2, 1.375, 4}, {1, 0.75, maxBulkSlowdown}, {2, 2, maxBulkSlowdown}, {1, 1.5, maxBulkSlowdown}} {
		var s SpareTime
		s.Slowdown(time.Minute, time.Second, c.cores)
		if got := s.Slowdown(time.Minute+time.Second, time.Duration((1+c.busy)*float64(time.Second)), c.cores); got != c.want {
			t.Errorf("%+v: the slowdown is %v", c, got)
		}
	}
}
