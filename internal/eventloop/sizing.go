package eventloop

import (
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// sizer measures the CPU that the node gets, and sizes its loops as flow.CoreShare says.
type sizer struct {
	share   flow.CoreShare
	threads threadMeter
	readAt  flow.Instant
	cpus    cpuSeconds
}

// resize runs about once a second. It leaves a small cluster's node at its full size, where pacing gains no capacity.
func (s *sizer) resize(n *Node) error {
	loops, paced, at := cores(), false, now().Mono
	arrivals, inFleet := n.loops.arrivals.Swap(0), flow.IsFleet(len(n.shards.Load().Nodes))
	if inFleet {
		ran, waited := s.threads.read()
		use := flow.CPUUse{Ran: ran, Waited: waited, Arrivals: arrivals, Idle: s.idleShare()}
		loops, paced = s.share.Next(use, max(at-s.readAt, 1), cores())
		s.readAt = at
	}
	n.loops.resize(loops, inFleet)
	n.loops.placement.measure(time.Duration(n.loops.busy.Load()), processCPUTime())
	hasChecks := n.server.HasChecks(at)
	processHasChecks.Store(paced || hasChecks)
	n.loops.choresGiveWay.Store(hasChecks && !paced)
	n.loops.crowded.Store(inFleet && s.share.Crowded())
	s.threads.setPreempting(!inFleet || !s.share.Crowded())
	return n.setPaced(paced)
}

// cpuSeconds are totals for the CPUs that the process may use. idle includes programs of low priority, and the time that the
// machine's host has stolen, of which pacing would win none back.
type cpuSeconds struct{ all, idle float64 }

// idleShare measures only where the answer matters: on a crowded node with several cores.
func (s *sizer) idleShare() float64 {
	if cores() == 1 || !s.share.Crowded() {
		return 0
	}
	before := s.cpus
	after, err := readCPUSeconds()
	if err != nil || after.all <= before.all {
		return 0
	}
	s.cpus = after
	return (after.idle - before.idle) / (after.all - before.all)
}

// threadsFor returns how many threads Go may run at once. A loop keeps its thread even while it sleeps. So beside one
// for each loop, Go needs as many to serve HTTP, and spare ones so that an fsync never waits for a thread.
func threadsFor(loops int) int { return 2*loops + 2 }

// reservedThreads has an entry for each node of this process, of which only tests run more than one.
var reservedThreads = struct {
	sync.Mutex
	byNode map[*loopGroup]int
}{byNode: map[*loopGroup]int{}}

// reserveThreads sets the threads that a node needs, which are none once it has stopped. Nodes of one process share all but one each.
func (g *loopGroup) reserveThreads(threads int) {
	r := &reservedThreads
	r.Lock()
	defer r.Unlock()
	if r.byNode[g] = threads; threads == 0 {
		delete(r.byNode, g)
	}
	if len(r.byNode) > 0 {
		runtime.GOMAXPROCS(slices.Max(slices.Collect(maps.Values(r.byNode))) + len(r.byNode) - 1)
	}
}

var processHasChecks atomic.Bool

// HasChecks reports whether the node has lately had checks, or is paced and so may hold up those of other nodes. It is for a process
// that runs one node.
func HasChecks() bool { return processHasChecks.Load() }

// CollectBesideLoops collects garbage with one thread more than the loops have. Go would mark on every spare one, and leave a loop only
// its equal share of a core. It is for a process whose own trigger is off, and returns once the marking has ended.
//
// It leaves the sweep to Go's background sweeper. runtime.GC would sweep on a second thread, and wake a third after each span
// (journal/collections.md).
func CollectBesideLoops() {
	reservedThreads.Lock()
	defer reservedThreads.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)/2, 2))) // see threadsFor
	debug.SetGCPercent(0)
	runtime.KeepAlive(make([]byte, 1<<20)) // Go looks at its trigger after each large allocation
	debug.SetGCPercent(-1)
}
