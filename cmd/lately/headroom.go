package main

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/latelydb/lately/internal/eventloop"
)

// collectionSpacing keeps collections out of the p99. A check meets up to four nodes, and each collection slows a busy one for about 30 ms.
const collectionSpacing = 20 * time.Second

// nodeHeadroom bounds the garbage of a node with checks, which makes about a megabyte a second. It is half of the working memory that
// grows with the budget.
func nodeHeadroom(budget int64) int64 { return min(budget/16, 512<<20) }

// worthReturning is how much unused heap is handed back at once when the load has gone.
const worthReturning = 8 << 20

// keepHeadroom spaces the process's garbage collections by time, not by the size of its heap, until ctx ends. Nodes and
// gateways keep a few megabytes on the Go heap and turn them over many times a second. Each collection holds a core for
// some milliseconds, so at Go's default they set the p99.
//
// It lets up to limit bytes of garbage gather, and never collects sooner than GOGC says. While hasChecks reports true, each collection
// costs some checks. It then waits until the garbage nears the limit, however long that takes, and starts the collection itself, since one of
// Go's would take the cores from a node's event loops. Only one may run in a process.
func keepHeadroom(ctx context.Context, spacing time.Duration, limit int64, hasChecks func() bool) {
	least := debug.SetGCPercent(100)
	debug.SetGCPercent(least)
	if least < 0 {
		return
	}
	defer debug.SetGCPercent(least)

	second := time.NewTicker(time.Second)
	defer second.Stop()
	collected := make(chan struct{}, 1)
	// The percentage is of the live heap, so it must follow each collection that finds that changed.
	watch := func() { runtime.AddCleanup(new([64]byte), func(c chan struct{}) { c <- struct{}{} }, collected) }
	watch()
	room := limit / 4                       // a node that returns gets its clients in its first second, and would collect eight times in that
	allocatedBefore := readHeap().allocated // the last collection
	for last, percent := readHeap(), least; ; {
		var now heapState
		select {
		case <-ctx.Done():
			return
		case <-collected:
			watch()
			now = readHeap()
			allocatedBefore = now.allocated
		case <-second.C:
			now = readHeap()
			wanted := min(int64(float64(now.allocated-last.allocated)*spacing.Seconds()/now.at.Sub(last.at).Seconds()), limit)
			room = max(wanted, room/4)
			idle, usualGarbage := room < worthReturning && !hasChecks(), max(now.live*int64(least)/100, worthReturning)
			if idle && now.held-now.live > usualGarbage+worthReturning {
				debug.FreeOSMemory()
				now = readHeap()
			}
			last = now
		}
		// Setting it stops the world, so small changes are skipped.
		next := max(least, int(100*room/max(now.live, 4<<20)))
		if hasChecks() {
			next = -1 // the memory limit still holds
		}
		largeChange, backToLeast := next > percent*5/4 || next < percent*4/5, next == least && percent != least
		if next != percent && (largeChange || backToLeast) {
			percent = next
			debug.SetGCPercent(percent)
		}
		if percent < 0 && now.allocated-allocatedBefore > limit*3/4 {
			allocatedBefore = now.allocated
			eventloop.CollectBesideLoops()
		}
	}
}

// heapState counts in bytes.
type heapState struct {
	at                             time.Time
	allocated, live, objects, held int64
}

func readHeap() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heapState{time.Now(), value(0), value(1), value(2), value(2) + value(3)}
}
