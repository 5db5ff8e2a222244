package engine

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A waiter that spins on its core can't be stopped by the collector. If it shares that core, each of its turns lasts a
// time slice, and every other goroutine of the process waits for all of them.
func TestWaitingForAShardOnASharedCoreHoldsNoCollectionUp(t *testing.T) {
	var allowed, core unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; core.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			core.Set(cpu)
		}
	}
	for range 4 {
		neighbour := exec.CommandContext(t.Context(), "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := neighbour.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = neighbour.Wait() }) // the test's end kills it
		if err := unix.SchedSetaffinity(neighbour.Process.Pid, &core); err != nil {
			t.Fatal(err)
		}
	}

	var shard Shard
	shard.mu.Lock()
	pinned, done := make(chan error), make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so that the pinned thread ends with the goroutine
		pinned <- unix.SchedSetaffinity(0, &core)
		shard.mu.RLock()
		defer shard.mu.RUnlock()
	}()
	if err := <-pinned; err != nil {
		t.Error(err)
	}
	began := time.Now()
	time.Sleep(100 * time.Millisecond)
	runtime.GC()
	took := time.Since(began)
	shard.mu.Unlock()
	<-done
	if took > 5*time.Second {
		t.Errorf("the process stood still for %v", took)
	}
}
