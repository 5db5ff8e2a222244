//go:build !race

package main

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

// The heartbeats' allocations are taken off, as an idle cluster has them. What remains is the growth of the state and of buffers.
// One allocation for each check, query, update or entry would be at least twice the bound.
func TestNoPartOfACheckAllocates(t *testing.T) {
	const bound = 0.5
	// A collection, or a move to another processor, would empty the pools at a moment that chance picks.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l := load{shards: 24, accounts: 500, checksPerS: 2000, warmUp: time.Second, time: 2 * time.Second}
	c := l.start(t.TempDir())
	defer c.close()
	c.measure(l.time / 2) // fills the pools
	c.counts = counts{}
	allocations, checks := float64(c.measure(l.time/2)), l.checksPerS*l.time.Seconds()/2
	if float64(c.answers) < 3.5*checks || float64(c.updates) < 14*checks || float64(c.entries) < 1.9*bound*checks {
		t.Fatalf("%.0f checks had only %+v", checks, c.counts)
	}
	c.measure(time.Second / 4) // the last entries commit
	allocations -= float64(c.measure(l.time / 2))
	if t.Logf("%.2f allocations for a check, with %+v", allocations/checks, c.counts); allocations > bound*checks {
		t.Errorf("a check may have %.1f", bound)
	}
}
