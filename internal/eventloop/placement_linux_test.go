package eventloop

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALoopThatMovesKeepsAllItsCores(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.CPUSet
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		t.Fatal(err)
	}
	p := newPlacement(2)
	p.settle(0)
	p.settle(1) // on the same thread, so it finds its core taken
	if err := unix.SchedGetaffinity(0, &after); err != nil || after != before {
		t.Errorf("the thread may use %d cores of its %d: %v", after.Count(), before.Count(), err)
	}
	if core := int(p.cores[1].Load()); !before.IsSet(core) {
		t.Errorf("the loop is noted on core %d", core)
	}
}
