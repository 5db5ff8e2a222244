package disk

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxBlockingReaders bounds the threads that a stalled disk can hold.
const maxBlockingReaders = 16

// ReadQueue runs reads for event loops, which must not block. It is safe for concurrent use.
//
// A read goes to the kernel's queue, which costs a fifth of the CPU that a goroutine does (journal/reads-from-disk.md). Whatever the
// kernel refuses, fails or could only do by blocking, a goroutine repeats, and that gives the result.
type ReadQueue struct {
	wake    func()
	pending atomic.Int64

	mu       sync.Mutex
	kernel   kernelQueue
	blocking []*Read // that wait for a goroutine
	readers  int
	finished []*Read
}

// NewReadQueue returns a queue that reports each finished read in one of two ways: it signals the eventfd, or calls wake.
func NewReadQueue(eventFD int, wake func()) *ReadQueue {
	return &ReadQueue{wake: wake, kernel: kernelQueue{eventFD: eventFD}}
}

// Submit starts prepared reads.
func (q *ReadQueue) Submit(reads []*Read) {
	q.pending.Add(int64(len(reads)))
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, r := range reads[q.kernel.submit(reads):] {
		q.runBlocking(r)
	}
}

// Collect appends the reads that have finished since its last call.
func (q *ReadQueue) Collect(dst []*Read) []*Read {
	if q.pending.Load() == 0 {
		return dst
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.kernel.collect(func(r *Read, bytes int) {
		if r.finish(bytes) {
			q.finished = append(q.finished, r)
		} else {
			q.runBlocking(r)
		}
	})
	q.pending.Add(-int64(len(q.finished)))
	dst = append(dst, q.finished...)
	q.finished = slices.Delete(q.finished, 0, len(q.finished))
	return dst
}

// runBlocking is called under mu.
func (q *ReadQueue) runBlocking(r *Read) {
	q.blocking = append(q.blocking, r)
	if q.readers < maxBlockingReaders {
		q.readers++
		go q.readUntilIdle()
	}
}

func (q *ReadQueue) readUntilIdle() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.blocking) > 0 {
		r := q.blocking[0]
		q.blocking = q.blocking[1:]
		q.mu.Unlock()
		r.Run()
		q.mu.Lock()
		q.finished = append(q.finished, r)
		q.wake()
	}
	q.readers--
}

// Close waits for the reads that the kernel has. Nothing may be submitted or collected afterwards.
func (q *ReadQueue) Close() { q.kernel.close() }
