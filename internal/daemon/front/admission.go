package front

import (
	"math"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/wire/socket"
)

// In an overload, callers hang up and connect again. Merely accepting and closing their connections can take all of the server's time. So while
// it is swamped, it shortens its listener's backlog, and takes only a few connections at a time. The kernel ignores the others at no cost
// to the server. The few are fresh and get a prompt reply, so their callers keep them.
const admittedPerCore, admissionGap = 4, time.Millisecond

type admission struct {
	// narrowed says that the backlog is short, and that a goroutine will restore it.
	narrowed atomic.Bool
	// admitted counts the live connections that were accepted meanwhile.
	admitted int
}

// paceAccepts runs after each accept, and returns when the next may follow.
func (s *Server) paceAccepts(accepted net.Conn) {
	if s.Swamped == nil || !s.Swamped() {
		return
	}
	a, few := &s.admission, admittedPerCore*runtime.GOMAXPROCS(0)
	if a.narrowed.CompareAndSwap(false, true) {
		socket.SetBacklog(accepted, few)
		go func() {
			for s.Swamped() && !s.closing.Load() {
				time.Sleep(10 * admissionGap)
			}
			socket.SetBacklog(accepted, math.MaxInt32)
			a.narrowed.Store(false)
		}()
	}
	if socket.HasHungUp(accepted) { // it is left from the long backlog, and keeps fresh ones out
		return
	}
	if a.admitted++; a.admitted%few == 0 {
		time.Sleep(admissionGap)
	}
}
