package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// placement gives each loop of a busy node a thread and cores of its own (journal/a-core-for-each-loop.md).
//
// In a virtual machine the kernel doesn't count a halted core as idle, so it often wakes a thread on a busy one. Two loops would then take
// turns of milliseconds there. Go would also resume a loop on another thread after each preemption, and so on any core.
//
// The process's cores are dealt into as many lanes as loops run. A loop is thus bound no more tightly than it must be, and on a larger
// machine it can still escape a busy neighbour.
type placement struct {
	mu    sync.Mutex
	seats []seat // by loop

	// isContended says that the loops have lately spent much of their turns off their cores, as where several busy nodes share them all.
	isContended atomic.Bool
	// inTurns and ran are the totals that measure last got.
	inTurns, ran time.Duration
}

// measure takes the time that all turns have lasted, and the process's CPU time. It is for one goroutine at a time. A busy neighbour on one
// core doesn't count as contention, since the loop on another core then works undisturbed.
func (p *placement) measure(inTurns, ran time.Duration) {
	p.isContended.Store(inTurns-p.inTurns > (ran-p.ran)*3/2)
	p.inTurns, p.ran = inTurns, ran
}

// seat is a loop's lane. Only that loop changes it.
type seat struct {
	// lanes is how many there were when the loop chose, or zero if it isn't bound. lane is negative if none was free.
	lane, lanes int
	// allowed are the cores that the process had then.
	allowed []int
}

// settle binds the calling loop to one of so many lanes. With fewer than two, it frees the loop.
func (p *placement) settle(loop, lanes int) {
	if lanes < 2 {
		lanes = 0
	}
	s := &p.seats[loop]
	if s.lanes == lanes {
		return
	}
	if s.allowed = processCores(); s.lanes == 0 {
		runtime.LockOSThread() // Go also makes no new thread from a locked one, so none inherits its cores
	}
	setThreadCores(p.choose(s, lanes, currentCore())) // outside the lock, since it may wait for the new core
	if lanes == 0 {
		runtime.UnlockOSThread()
	}
}

// choose returns the cores of a free lane, if possible the one that the loop is in. If there is none, it returns them all.
func (p *placement) choose(s *seat, lanes, current int) (cores []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.lane, s.lanes = -1, lanes
	usable, first := min(lanes, len(s.allowed)), max(slices.Index(s.allowed, current), 0)
	for i := range usable {
		if lane := (first + i) % usable; !p.isTaken(lane, lanes) {
			for s.lane = lane; lane < len(s.allowed); lane += usable {
				cores = append(cores, s.allowed[lane])
			}
			return cores
		}
	}
	return s.allowed
}

// isTaken ignores the loops that have chosen among another number of lanes, since they choose again before their next turn.
func (p *placement) isTaken(lane, lanes int) bool {
	for i := range p.seats {
		if s := &p.seats[i]; s.lanes == lanes && s.lane == lane {
			return true
		}
	}
	return false
}
