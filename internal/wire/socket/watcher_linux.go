package socket

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking a sleeping thread costs the sender and the receiver about as much as the datagram itself. So a busy watcher is paced: no
// datagram wakes it, and it looks at its sockets after each pollGap. It is busy if it has at least minPacedSockets, and would have found
// over minArrivals of them ready in each look of the last paceWindow. A lone client is never paced, since its callers may ask in turn.
const (
	pollGap, paceWindow          = 500 * time.Microsecond, 50 * time.Millisecond
	minPacedSockets, minArrivals = 8, 2
)

// watcher is a goroutine that receives for some of a process's clients.
//
// It sleeps in Go's scheduler, which watches the poller in the sockets' place. The scheduler would watch a socket for room too,
// and every datagram sent would wake one of its threads.
type watcher struct {
	poller *Poller[func()]
	// sockets changes under the lock of watchers. The watcher ends once it is zero.
	sockets atomic.Int64

	events Events
	ready  []func()
	// arrivals counts the reports of sockets since countedFrom.
	arrivals    int
	countedFrom time.Time
}

// watchers has at most one for each core.
var watchers struct {
	sync.Mutex
	running []*watcher
}

func watch(s *Stream, receive func()) (*watcher, error) {
	watchers.Lock()
	defer watchers.Unlock()
	if len(watchers.running) >= runtime.GOMAXPROCS(0) {
		w := slices.MinFunc(watchers.running, func(a, b *watcher) int { return cmp.Compare(a.sockets.Load(), b.sockets.Load()) })
		w.sockets.Add(1)
		return w, w.poller.Add(s, receive)
	}
	poller, err := NewPoller[func()]()
	if err != nil {
		return nil, err
	}
	w := &watcher{poller: poller, events: make(Events, 64), countedFrom: time.Now()}
	waker, err := w.openWaker(false)
	if err != nil {
		poller.Close()
		return nil, err
	}
	w.sockets.Add(1)
	watchers.running = append(watchers.running, w)
	go w.run(waker)
	return w, poller.Add(s, receive)
}

func (w *watcher) remove(s *Stream) {
	watchers.Lock()
	defer watchers.Unlock()
	w.poller.Remove(s)
	if w.sockets.Add(-1) == 0 {
		watchers.running = slices.DeleteFunc(watchers.running, func(other *watcher) bool { return other == w })
		w.poller.Wake()
	}
}

// openWaker returns what the watcher sleeps on: a timer if it is paced, and otherwise the poller.
func (w *watcher) openWaker(paced bool) (*os.File, error) {
	if !paced {
		fd, err := unix.FcntlInt(uintptr(w.poller.kernel.epoll), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, os.NewSyscallError("fcntl", err)
		}
		if err := unix.SetNonblock(fd, true); err != nil {
			return nil, errors.Join(err, unix.Close(fd))
		}
		return os.NewFile(uintptr(fd), "epoll"), nil
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return os.NewFile(uintptr(fd), "timer"), nil
}

func (w *watcher) run(waker *os.File) {
	defer w.poller.Close()
	for paced := false; waker != nil; paced = !paced {
		waker = w.runOn(waker, paced)
	}
}

// runOn receives until the other kind of waker would be cheaper, and returns one. It returns nil once no socket is left.
func (w *watcher) runOn(waker *os.File, paced bool) (next *os.File) {
	defer waker.Close()
	raw, _ := waker.SyscallConn() // this and Read fail only for a file that is closed
	_ = raw.Read(func(fd uintptr) bool {
		w.receive()
		if busy, judged := w.isBusy(paced); judged && busy != paced {
			next, _ = w.openWaker(busy) // without a free descriptor, the present waker will do
		}
		if paced {
			// At multiples of the gap, watchers share their wake-ups.
			due := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(pollGap) - time.Now().UnixNano()%int64(pollGap))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&due)), 0, 0, 0) // its arguments are valid
		}
		return next != nil || w.sockets.Load() == 0
	})
	return next
}

func (w *watcher) receive() {
	for more := true; more; {
		w.ready = w.poller.Wait(w.ready[:0], w.events, 0)
		w.arrivals += len(w.ready)
		for _, receive := range w.ready {
			receive()
		}
		more = len(w.ready) >= len(w.events)-1 // one event may have been a wake-up
		clear(w.ready)
	}
}

// isBusy counts a paced watcher's arrivals twice, since one look then finds several replies to a check in one socket.
func (w *watcher) isBusy(paced bool) (busy, judged bool) {
	passed := time.Since(w.countedFrom)
	if passed < paceWindow {
		return false, false
	}
	if paced {
		w.arrivals *= 2
	}
	busy = w.sockets.Load() >= minPacedSockets && time.Duration(w.arrivals)*pollGap > minArrivals*passed
	w.arrivals, w.countedFrom = 0, w.countedFrom.Add(passed)
	return busy, true
}
