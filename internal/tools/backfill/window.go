package backfill

import (
	"slices"
	"sync"
)

// windowChunks is how far a job may run ahead of its oldest unanswered chunk. See journal/import-speed.md.
const windowChunks = 48

// window paces all of a job's shards by the slowest. A node that is behind with applying holds back the chunks of the
// shards that it leads, but must apply whatever other primaries commit, and its live writes then wait behind that.
type window struct {
	mu    sync.Mutex
	moved *sync.Cond
	next  uint64
	open  []uint64 // the numbers of the chunks that wait or are in flight, in order
}

func newWindow() *window {
	w := new(window)
	w.moved = sync.NewCond(&w.mu)
	return w
}

// enter waits until a chunk may be sent. The caller must pass the number to leave, whatever becomes of the chunk.
func (w *window) enter() (number uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	number = w.next
	w.next, w.open = number+1, append(w.open, number)
	for number >= w.open[0]+windowChunks {
		w.moved.Wait()
	}
	return number
}

func (w *window) leave(number uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := slices.Index(w.open, number)
	w.open = slices.Delete(w.open, at, at+1)
	if at == 0 {
		w.moved.Broadcast()
	}
}
