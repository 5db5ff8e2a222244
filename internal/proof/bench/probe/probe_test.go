package probe

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestWatchCountsThroughARestart(t *testing.T) {
	life := func(started, cpu float64) Readings {
		return Readings{"n1": {Started: started, Counters: Counters{CPUSeconds: cpu}}}
	}
	script := []Readings{life(1, 10), life(1, 12), {}, life(2, 3), life(2, 4)}
	read := func(context.Context) (next Readings) {
		next, script = script[0], script[1:]
		return next
	}
	now := time.Now()
	if u := Watch(t.Context(), read, now, now.Add(4*time.Millisecond), time.Millisecond); u.During.CPUSeconds != 6 {
		t.Errorf("got %v CPU seconds, want 6", u.During.CPUSeconds)
	}
}

func FuzzCPUs(f *testing.F) {
	f.Add("0-5, 8,3")
	f.Fuzz(func(t *testing.T, text string) {
		var cpus, again CPUs
		if cpus.Set(text) == nil && (again.Set(cpus.String()) != nil || !slices.Equal(cpus, again)) {
			t.Errorf("%q gave %v, and then %v", text, cpus, again)
		}
	})
}
