package eventloop

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pause"
)

const (
	// pacerSlice is how long bulk work runs before it lets other goroutines have its thread, or takes the rest that its caller asks for.
	pacerSlice = 500 * time.Microsecond
	// A piece that has taken more than longestPiece has waited for the disk or the network.
	longestPiece = time.Millisecond
	// Go makes any sleep last for shortestSleep.
	shortestSleep = time.Millisecond
)

// spareMeter tells whether the process has CPU time to spare.
type spareMeter struct {
	mu         sync.Mutex
	measuredAt time.Time
	spare      flow.SpareTime
}

func (m *spareMeter) isShort(at time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if at.Sub(m.measuredAt) >= pacerSlice {
		m.measuredAt = at
		m.spare.Measure(now().Mono, processCPUTime(), cores())
	}
	return m.spare.IsShort()
}

// processCPUTime stays at zero where the system has no such clock.
func processCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}

// sharedPace is a flow.BulkPace for any number of goroutines.
type sharedPace struct {
	origin time.Time
	mu     sync.Mutex
	pace   flow.BulkPace
}

func newSharedPace(floor float64) *sharedPace {
	return &sharedPace{origin: time.Now(), pace: flow.BulkPace{Floor: floor}}
}

// spend returns how long to wait after a piece.
func (s *sharedPace) spend(piece time.Duration, checks flow.CheckDelays) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := time.Since(s.origin)
	return s.pace.Spend(at, min(piece, flow.BulkPiece), checks) - at
}

// pacer makes one goroutine's bulk work give way, by the rules in package flow (sparetime.go).
type pacer struct {
	meter  *spareMeter
	checks func(flow.Instant) flow.CheckDelays
	pace   *sharedPace
	floor  flow.BulkFloor
	// since is when the present piece began. The work has run for unshared since it last let other goroutines in, and for unrested since its last rest.
	since              time.Time
	unshared, unrested time.Duration
}

// newPacer is for work that is owed a share of the time.
func (n *Node) newPacer(share float64) *pacer {
	return &pacer{
		meter: &n.spare, checks: n.server.CheckDelays, pace: newSharedPace(share),
		floor: flow.BulkFloor{Share: share}, since: time.Now(),
	}
}

// newMovePacer is for writing, sending or loading a copy for another node. All of that has one pace, however many copies are on their way.
func (n *Node) newMovePacer() *pacer {
	p := n.newPacer(flow.MoveShare)
	p.pace = n.movePace
	return p
}

// newCatchUpPacer is for the work that flow.CatchUpShare names. All of that has one pace.
func (n *Node) newCatchUpPacer() *pacer {
	p := n.newPacer(flow.CatchUpShare)
	p.pace = n.catchUpPace
	return p
}

// NewPause is for one goroutine's bulk work outside this package.
func (n *Node) NewPause() pause.Func { return n.newPacer(flow.BulkShare).pause }

// pause is a pause.Func. A thread that wakes would otherwise wait for the end of the kernel's slice.
func (p *pacer) pause() {
	at := time.Now()
	piece := min(at.Sub(p.since), longestPiece)
	p.since, p.unshared, p.unrested = at, p.unshared+piece, p.unrested+piece
	givesWay, isShort := p.floor.Worked(piece), p.meter.isShort(at)
	switch wait := p.pace.spend(piece, p.checks(now().Mono)); {
	case wait > 0:
		time.Sleep(wait)
		p.since, p.unshared = time.Now(), 0
		return // the pace has its own floor
	case isShort && givesWay:
		p.unshared = 0
		time.Sleep(shortestSleep)
	default:
		if p.unshared >= pacerSlice {
			p.unshared = 0
			runtime.Gosched()
		}
		if givesWay {
			yieldCore()
		}
	}
	p.since = time.Now()
	p.floor.GaveWay(p.since.Sub(at))
}

// rest is pause for work that isn't due soon. It also sleeps for so long after each pacerSlice.
func (p *pacer) rest(length time.Duration) {
	if p.pause(); p.unrested >= pacerSlice {
		time.Sleep(length)
		p.since, p.unshared, p.unrested = time.Now(), 0, 0
	}
}
