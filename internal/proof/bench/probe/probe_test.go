package probe

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestWatchCountsOnlyWhatWasUsedMeanwhile(t *testing.T) {
	life := func(started, cpu float64) Readings {
		return Readings{"n1": {Started: started, Counters: Counters{CPUSeconds: cpu}}}
	}
	now := time.Now()
	justNow := float64(now.Unix())
	for name, script := range map[string][]Readings{
		"a restart":                         {life(1, 10), life(1, 12), {}, life(2, 3), life(2, 4)},
		"a node that was too busy at first": {{}, life(1, 500), life(1, 502), {}, life(1, 506)},
		"a node that was down at first":     {{}, {}, life(justNow, 1), life(justNow, 2), life(justNow, 6)},
	} {
		read := func(context.Context) (next Readings) {
			next, script = script[0], script[1:]
			return next
		}
		if u := Watch(t.Context(), read, now, now.Add(4*time.Millisecond), time.Millisecond); u.During.CPUSeconds != 6 {
			t.Errorf("%s: got %v CPU seconds, want 6", name, u.During.CPUSeconds)
		}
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
