package eventloop

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// A loop that has had work for inviteAfter without a break starts another.
	inviteAfter = time.Millisecond
	// For linger after that, loops that run out of work sleep in the poller, and don't park.
	linger = 20 * time.Millisecond
	// If no loop has polled the sockets for stuckAfter, another starts. One may be waiting for a shard's lock or the disk.
	stuckAfter = 20 * time.Millisecond
	// A fleet's node with one loop looks for that only every fleetWatchInterval, since each look wakes a thread on a shared core.
	fleetWatchInterval = 100 * time.Millisecond
)

// cores is how many cores the process may use.
var cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// maxLoops has one loop for each core, and one that stands in for a stuck one.
func maxLoops() int { return cores() + 1 }

// loopGroup runs as few event loops as the node's load needs, and at most one for each core. One loop at a time sleeps
// in the poller until the next thing is due. On a node with little to do the others park, so it wakes one thread for all
// that is due. On a busy node they sleep in the poller too. Each then keeps its thread and its core, where a parked
// loop would resume on whichever thread Go wakes, often behind another loop on the same core.
type loopGroup struct {
	poller *socket.Poller[source]
	askers askerQueue
	links  linkQueue
	// polledAt is when a loop last looked at the sockets, and emptiedAt when one last took all that were ready.
	polledAt, emptiedAt atomic.Int64
	// busy is the time that all turns have taken.
	busy atomic.Int64
	// invitedAt is when a loop last had too much to do.
	invitedAt atomic.Int64
	// sleepUntil is when the sleeping loop will wake by itself, or zero if none sleeps.
	sleepUntil atomic.Int64
	// running counts the loops that aren't parked, and sleepers those of them that are in the poller.
	running, sleepers atomic.Int64
	// atChores counts those that are in doChores.
	atChores atomic.Int64
	// choresGiveWay says that the node has checks and is not paced. A paced node takes its next turn too late for that.
	choresGiveWay atomic.Bool
	invited       chan struct{}
	placement     placement
	// limit is how many loops may run, and paced says that they poll after each flow.PollInterval in place of sleeping in the poller.
	limit atomic.Int64
	paced atomic.Bool
	// crowded is what flow.CoreShare last found.
	crowded atomic.Bool
	// arrivals is that of flow.CPUUse.
	arrivals atomic.Int64
	// Each tick of the watchdog goes to one of the parked loops.
	watchdog *time.Ticker
	// growing says that a loop is faulting memory in.
	growing atomic.Bool
	// stopped is closed once every loop has ended, and so reads no connection.
	stopped chan struct{}
}

func (g *loopGroup) open() (err error) {
	g.invited, g.stopped = make(chan struct{}), make(chan struct{})
	g.limit.Store(int64(cores()))
	g.watchdog = time.NewTicker(stuckAfter)
	g.placement.seats = make([]seat, maxLoops())
	g.poller, err = socket.NewPoller[source]()
	return err
}

// run returns once the node has stopped.
func (g *loopGroup) run(n *Node) {
	defer close(g.stopped)
	defer context.AfterFunc(n.ctx, g.poller.Wake)()
	var loops sync.WaitGroup
	for i := range maxLoops() {
		loops.Go(func() {
			var l *loop
			for first := i == 0; first || g.park(n.ctx); first = false {
				if l == nil {
					l = newLoop(n, i)
				}
				l.run()
			}
			g.poller.Wake() // another loop may have taken the wake-up that was meant for a sleeping one
		})
	}
	loops.Wait()
}

// resize sets how many loops may run. Surplus loops park after their turn.
func (g *loopGroup) resize(loops int, inFleet bool) {
	g.reserveThreads(threadsFor(loops))
	g.limit.Store(int64(loops))
	if inFleet && loops == 1 {
		g.watchdog.Reset(fleetWatchInterval)
	} else {
		g.watchdog.Reset(stuckAfter)
	}
}

// park waits until the loop is needed, and reports false if the node stopped first.
func (g *loopGroup) park(ctx context.Context) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-g.invited:
			return true
		case <-g.watchdog.C:
			if g.sleepers.Load() == 0 && now().Mono-flow.Instant(g.polledAt.Load()) > stuckAfter/2 {
				return true
			}
		}
	}
}

// invite gets one more loop working, if a core is free for it.
func (g *loopGroup) invite(at flow.Instant) {
	g.invitedAt.Store(int64(at))
	if g.sleepers.Load() > 0 {
		g.poller.Wake()
	} else if g.running.Load() < g.limit.Load() {
		select {
		case g.invited <- struct{}{}:
		default:
		}
	}
}

// hasFreeCore reports whether fewer loops are at work than may be.
func (g *loopGroup) hasFreeCore() bool { return g.running.Load()-g.sleepers.Load() < g.limit.Load() }

// leaveIfSurplus reports whether the caller is to park, since more loops are running than there are cores. The kernel
// would let those take turns of several milliseconds, each with claimed connections and locks. A loop that stands in for a
// stuck one stays for as long as no other polls.
func (g *loopGroup) leaveIfSurplus(othersPoll bool) bool {
	running := g.running.Load()
	return othersPoll && running > g.limit.Load() && g.running.CompareAndSwap(running, running-1)
}

// lanes returns among how many loops the cores are to be divided. A node that seldom needs a second loop leaves that to the kernel,
// and so does one with many cores that are contended. Two loops do better bound even then, and stolen time looks like contention.
func (g *loopGroup) lanes(at flow.Instant) int {
	if g.lingerFor(at) <= 0 || g.limit.Load() > 2 && g.placement.isContended.Load() {
		return 0
	}
	return int(min(g.running.Load(), g.limit.Load()))
}

// beginSleep reports whether the caller is now the one loop that wakes when something is due.
func (g *loopGroup) beginSleep() bool { return g.sleepUntil.CompareAndSwap(0, int64(flow.Never)) }

// planSleep returns how long to sleep. It asks what is due only now that wakeBy can see the sleeper, so none is missed.
func (g *loopGroup) planSleep(at flow.Instant, nextDue func() flow.Instant) time.Duration {
	due := max(nextDue(), at)
	g.sleepUntil.Store(int64(due))
	return due - at
}

func (g *loopGroup) endSleep() { g.sleepUntil.Store(0) }

// lingerFor returns how much longer surplus loops are to sleep in the poller.
func (g *loopGroup) lingerFor(at flow.Instant) time.Duration {
	return flow.Instant(g.invitedAt.Load()) + linger - at
}

// unwatched returns the due time, unless the sleeping loop will wake by then.
func (g *loopGroup) unwatched(due flow.Instant) flow.Instant {
	if until := flow.Instant(g.sleepUntil.Load()); until != 0 && until <= due {
		return flow.Never
	}
	return due
}

// wakeBy makes sure that a loop takes a turn by a time.
func (g *loopGroup) wakeBy(due flow.Instant) {
	if until := flow.Instant(g.sleepUntil.Load()); until > due {
		g.poller.Wake()
	}
}

// nextDue returns when a loop next has something to do, packets aside.
func (n *Node) nextDue() flow.Instant {
	if n.loops.askers.len() > 0 || n.choresAreDue() {
		return 0
	}
	return min(n.stepDue(), n.server.Due())
}

// wakeLoop is for a goroutine other than a running loop, after it has done something that may have given the loops work.
func (n *Node) wakeLoop() { n.loops.wakeBy(n.nextDue()) }

// source is a connection that loops read.
type source interface {
	reading() *readState
	joinQueue(l *loop)
}

// readState lets one goroutine at a time read a connection, and loses none of the poller's reports meanwhile.
type readState struct {
	stream *socket.Stream
	state  atomic.Int32
	// notBefore is the earliest that the connection's unread bytes can have arrived.
	notBefore flow.Instant
	// ended says that the connection has failed or was closed. A loop then raises returned, and keeps no claim on it.
	ended    bool
	returned signal
}

// The states of a connection.
const (
	unclaimed int32 = iota
	claimed
	// claimedAndReady says that more bytes came after it was claimed.
	claimedAndReady
)

func (r *readState) reading() *readState { return r }

// claim reports whether the caller is now the connection's reader. If not, the present reader will look again.
func (r *readState) claim(notBefore flow.Instant) bool {
	if r.state.Swap(claimedAndReady) != unclaimed {
		return false
	}
	r.notBefore = notBefore
	return true
}

// allow starts a read of up to so many bytes.
func (r *readState) allow(bytes int) {
	r.state.Store(claimed)
	r.stream.Allow(bytes)
}

// release gives up the claim, unless bytes are left to read.
func (r *readState) release() bool {
	if !r.stream.Drained() {
		return false
	}
	r.notBefore = 0 // it says nothing of later bytes, which the client's own clock then dates
	return r.state.CompareAndSwap(claimed, unclaimed)
}

// awaitReturn waits until a loop gives the connection back to its goroutine, and reports false if the loops stopped first.
func (g *loopGroup) awaitReturn(r *readState) bool {
	select {
	case <-r.returned:
		return true
	case <-g.stopped:
		return false
	}
}
