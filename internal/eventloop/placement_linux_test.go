package eventloop

import (
	"runtime"
	"slices"
	"testing"
	"time"
)

func threadCores() []int { return coresOf(0) }

// coresAfter returns a function that runs a step on one goroutine, and then lists its thread's cores.
func coresAfter(t *testing.T) func(step func()) []int {
	steps, results := make(chan func()), make(chan []int)
	t.Cleanup(func() { close(steps) })
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine, whatever its cores are then
		for step := range steps {
			step()
			results <- threadCores()
		}
	}()
	return func(step func()) []int {
		steps <- step
		return <-results
	}
}

func TestBusyLoopsDivideTheCoresAndGiveThemBack(t *testing.T) {
	all := threadCores()
	if len(all) < 2 {
		t.Skip("needs two cores")
	}
	p := placement{seats: make([]seat, 3)}
	loops := []func(func()) []int{coresAfter(t), coresAfter(t), coresAfter(t)}
	settle := func(loop, lanes int) []int { return loops[loop](func() { p.settle(loop, lanes) }) }

	first, second := settle(0, 2), settle(1, 2)
	if both := slices.Sorted(slices.Values(slices.Concat(first, second))); !slices.Equal(both, all) {
		t.Errorf("of the cores %v, two loops have %v and %v", all, first, second)
	}
	if cores := settle(2, 2); !slices.Equal(cores, all) {
		t.Errorf("a loop that stands in for a stuck one has only %v", cores)
	}
	if cores := settle(0, 1); !slices.Equal(cores, all) {
		t.Errorf("a loop that runs alone has only %v", cores)
	}
	loops[1](func() { setThreadCores(first) }) // as taskset -a does to each thread
	setCoresOf(unboundThread(), first)
	defer setCoresOf(unboundThread(), all)
	if cores := settle(1, 0); !slices.Equal(cores, first) {
		t.Errorf("a loop that an operator has moved to %v has %v", first, cores)
	}
}

func TestLoopsGetLanesOfTheirOwnWhereverTheyAre(t *testing.T) {
	for cores := 2; cores <= 9; cores++ {
		for lanes := 2; lanes <= cores; lanes++ {
			var all, dealt []int
			for core := range cores {
				all = append(all, 10+3*core)
			}
			p, current := placement{seats: make([]seat, lanes)}, all[cores-1]
			for i := range p.seats {
				p.seats[i].allowed = all
				lane := p.choose(&p.seats[i], lanes, current)
				if dealt = append(dealt, lane...); i == 0 && !slices.Contains(lane, current) {
					t.Errorf("the first of %d loops must leave its core for %v", lanes, lane)
				}
			}
			if slices.Sort(dealt); !slices.Equal(dealt, all) {
				t.Errorf("%d loops have %v of %v", lanes, dealt, all)
			}
		}
	}
}

func TestLoopsAreBoundOnlyWhileTheNodeIsBusyAndGetsItsCores(t *testing.T) {
	var g loopGroup
	g.running.Store(2)
	g.invitedAt.Store(int64(time.Hour))
	for second, c := range []struct {
		inTurns, ran, sinceInvited time.Duration
		limit                      int64
		lanes                      int
	}{
		{1700 * time.Millisecond, 1800 * time.Millisecond, 0, 8, 2},
		{3700 * time.Millisecond, 2800 * time.Millisecond, 0, 8, 0},
		{5000 * time.Millisecond, 3800 * time.Millisecond, 0, 8, 2},
		{5500 * time.Millisecond, 4400 * time.Millisecond, linger, 8, 0},
		{7500 * time.Millisecond, 5400 * time.Millisecond, 0, 2, 2},
	} {
		g.limit.Store(c.limit)
		if g.placement.measure(c.inTurns, c.ran); g.lanes(time.Hour+c.sinceInvited) != c.lanes {
			t.Errorf("after second %d, the cores aren't divided among %d loops", second+1, c.lanes)
		}
	}
}

// When a cpuset loses a core, the kernel takes that from each thread's own. When it gains one, threads that were ever bound don't get it.
func TestALoopDoesNotTakeWhatAChangedCpusetLeftItForAllCores(t *testing.T) {
	all := threadCores()
	if len(all) < 4 {
		t.Skip("needs four cores")
	}
	p, loop := placement{seats: make([]seat, 2)}, coresAfter(t)
	lane := loop(func() { p.settle(0, 2) })
	loop(func() { setThreadCores(lane[1:]) })
	if cores := loop(func() { p.settle(0, 0) }); !slices.Equal(cores, all) {
		t.Errorf("of the cores %v, a loop that was narrowed while it was bound gets back %v", all, cores)
	}
	loop(func() { setThreadCores(all[2:]) })
	if cores := loop(func() { p.settle(0, 2); p.settle(0, 0) }); !slices.Equal(cores, all) {
		t.Errorf("of the cores %v, a loop that began on a narrowed thread gets back %v", all, cores)
	}
}
