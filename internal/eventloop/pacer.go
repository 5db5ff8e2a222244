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
	return m.measure(at)
}

// seemsShort is isShort for the host, which must not wait for a thread that has lost its core.
func (m *spareMeter) seemsShort(at time.Time) bool {
	if !m.mu.TryLock() {
		return false
	}
	defer m.mu.Unlock()
	return m.measure(at)
}

func (m *spareMeter) measure(at time.Time) (isShort bool) {
	var used unix.Timespec
	// Where the system has no such clock, only the yields protect checks.
	if at.Sub(m.measuredAt) >= pacerSlice && unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) == nil {
		m.measuredAt = at
		m.spare.Measure(now().Mono, time.Duration(used.Nano()), cores(), HasChecks())
	}
	return m.spare.IsShort()
}

// pacer makes one goroutine's bulk work give way, by the rule in package flow (sparetime.go).
type pacer struct {
	meter *spareMeter
	floor flow.BulkFloor
	// since is when the present piece began. The work has run for unshared since it last let other goroutines in, and for unrested since its last rest.
	since              time.Time
	unshared, unrested time.Duration
}

// newPacer is for work that is owed a share of the time.
func (n *Node) newPacer(share float64) *pacer {
	return &pacer{meter: &n.spare, floor: flow.BulkFloor{Share: share}, since: time.Now()}
}

// NewPause is for one goroutine's bulk work outside this package.
func (n *Node) NewPause() pause.Func { return n.newPacer(flow.MoveShare).pause }

// pause is a pause.Func. A thread that wakes would otherwise wait for the end of the kernel's slice.
func (p *pacer) pause() {
	at := time.Now()
	piece := min(at.Sub(p.since), longestPiece)
	p.since, p.unshared, p.unrested = at, p.unshared+piece, p.unrested+piece
	givesWay := p.floor.Worked(piece)
	if p.meter.isShort(at) && givesWay {
		p.unshared = 0
		time.Sleep(shortestSleep)
	} else {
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
