package eventloop

import (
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

// threadCores lists the cores on which the calling thread may run. It is empty if the kernel doesn't say.
func threadCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set)
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// setThreadCores binds the calling thread. A failure only costs speed.
func setThreadCores(cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(0, &set)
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
