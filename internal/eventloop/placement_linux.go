package eventloop

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// currentCore is negative if the kernel doesn't say.
func currentCore() int {
	var core uint32
	if _, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0); errno != 0 {
		return -1
	}
	return int(core)
}

// unboundThread returns a thread that sleeps for good, and so never runs a loop. Only such a one shows the process's cores once its cpuset
// has changed, since the kernel keeps each other thread within what that last asked for.
var unboundThread = sync.OnceValue(func() int {
	id := make(chan int)
	go func() {
		runtime.LockOSThread()
		id <- unix.Gettid()
		select {}
	}()
	return <-id
})

func processCores() []int { return coresOf(unboundThread()) }

// coresOf lists the cores on which a thread may run. It is empty if the kernel doesn't say.
func coresOf(thread int) (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(thread, &set)
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// setThreadCores binds the calling thread.
func setThreadCores(cores []int) { setCoresOf(0, cores) }

// setCoresOf ignores a failure, which only costs speed.
func setCoresOf(thread int, cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(thread, &set)
}

// setThreadPreempting moves a thread between the kernel's two ordinary policies, and leaves any other alone. A failure only costs speed.
func setThreadPreempting(thread int, preempts bool) {
	attributes, err := unix.SchedGetAttr(thread, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL && attributes.Policy != unix.SCHED_BATCH {
		return
	}
	wanted := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice}
	if preempts {
		wanted.Policy, wanted.Runtime = unix.SCHED_NORMAL, uint64(kernelSlice)
	}
	_ = unix.SchedSetAttr(thread, &wanted, 0)
}
