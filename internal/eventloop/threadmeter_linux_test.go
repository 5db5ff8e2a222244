package eventloop

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThreadThatMayPreemptGetsTheShortSlice(t *testing.T) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	if before, err := unix.SchedGetAttr(0, 0); err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skip("the kernel has no slice for each thread")
	}
	setThreadPreempting(unix.Gettid(), true)
	if after, err := unix.SchedGetAttr(0, 0); err != nil || time.Duration(after.Runtime) != kernelSlice {
		t.Errorf("the thread has %+v: %v", after, err)
	}
}

func TestTheMeterCountsEachThreadsTimeOnce(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cpu := func(clock int32) time.Duration {
		var used unix.Timespec
		if err := unix.ClockGettime(clock, &used); err != nil {
			t.Fatal(err)
		}
		return time.Duration(used.Nano())
	}
	const work = 30 * time.Millisecond
	var meter threadMeter
	defer meter.close()
	total, _ := meter.read()
	for range 3 {
		for until := cpu(unix.CLOCK_THREAD_CPUTIME_ID) + work; cpu(unix.CLOCK_THREAD_CPUTIME_ID) < until; {
		}
		ran, _ := meter.read()
		if total += ran; ran < work || total > cpu(unix.CLOCK_PROCESS_CPUTIME_ID) {
			t.Fatalf("after %v of work it read %v, and %v in all, of the process's %v", work, ran, total, cpu(unix.CLOCK_PROCESS_CPUTIME_ID))
		}
	}
}
