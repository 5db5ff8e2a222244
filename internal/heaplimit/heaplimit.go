// Package heaplimit keeps a process's garbage within its memory bound.
package heaplimit

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Set makes the collector keep the heap within so many bytes. A lower GOMEMLIMIT stands.
func Set(bytes int64) { debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), bytes)) }

// AwaitRoom waits for a collection if the heap is past its limit. That limit is soft, so work that makes
// megabytes of garbage at a time would otherwise outrun the collector.
func AwaitRoom() {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(heap)
	if heap[0].Value.Uint64() > heap[1].Value.Uint64() {
		runtime.GC()
	}
}
