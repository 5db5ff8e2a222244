package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestOnlyAHeapPastItsLimitIsCollected(t *testing.T) {
	const garbage = 128 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(4 * garbage))
	heapAfterWaiting := func() uint64 {
		AwaitRoom()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	runtime.KeepAlive(make([]byte, garbage))
	if heap := heapAfterWaiting(); heap < garbage {
		t.Errorf("a heap within its limit was collected, down to %d bytes", heap)
	}
	Set(garbage / 2)
	Set(4 * garbage) // the lower one stands
	if heap := heapAfterWaiting(); heap > garbage/2 {
		t.Errorf("the heap still has %d bytes", heap)
	}
}
