package flow

import "time"

// journal/sharing-cores.md has the measurements behind these numbers.
const (
	// PollInterval is the time between two looks at the sockets, on a node that is paced.
	PollInterval = 2 * time.Millisecond
	// Pacing saves wake-ups only if at least pacedArrivals packets come in each PollInterval.
	pacedArrivals = 2
)

// PacedTaskBytes bounds what a paced node applies at once of a shard's backlog. After a stall of the disk all the nodes of a core have
// one, and checks would wait while each in turn worked its own off. The share still grows with the backlog, so a node keeps up with any load.
func PacedTaskBytes(backlog uint64) uint64 {
	return max(backlog/8, uint64(MinSlice/applyTimePerByte/2))
}

// CPUUse is what a node did in a stretch of time.
type CPUUse struct {
	// Ran is its threads' time on a core, and Waited their time in the kernel's queue for one.
	Ran, Waited time.Duration
	// Arrivals counts its datagrams, and the times that a connection had new bytes.
	Arrivals int64
	// Idle is the share of the time in which its cores had no work at all. It is zero for a node with one core.
	Idle float64
}

// CoreShare sizes a fleet's node by the CPU that it gets, which is less than its cores if other processes run on them.
//
// A node is crowded once its threads wait for a core longer than they run. More threads would then only lengthen the kernel's
// queue, so it runs as few loops as its load needs. If that is one, and packets come often, it is also paced: no packet wakes
// it, and it looks at its sockets after each PollInterval. Its packets then share a wake-up, system calls and cache misses.
// That delays each check, so a node whose cores are mostly idle isn't paced.
type CoreShare struct {
	crowded bool
}

// Crowded reports what Next last found.
func (s *CoreShare) Crowded() bool { return s.crowded }

// Next takes the node's use of the last stretch, and returns how many loops may run in the next, and whether it is paced.
func (s *CoreShare) Next(use CPUUse, stretch time.Duration, cores int) (loops int, paced bool) {
	// The node stays crowded down to a quarter of that wait, since the smaller size shortens the wait too.
	s.crowded = use.Waited > use.Ran || s.crowded && use.Waited > use.Ran/4
	if !s.crowded {
		return cores, false
	}
	loops = min(1+int(2*use.Ran/stretch), cores) // each is at most half busy
	return loops, loops == 1 && use.Idle <= 0.5 && use.Arrivals >= int64(pacedArrivals*stretch/PollInterval)
}
