package eventloop

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

func currentCore() int {
	var core uint32
	if _, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0); errno != 0 {
		return noCore
	}
	return int(core)
}

// moveOffCores moves the calling thread to another of its cores, if it has one. It then allows them all again, since a
// thread that stayed bound couldn't escape a busy neighbour.
func moveOffCores(cores []int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	free := allowed
	for _, core := range cores {
		free.Clear(core)
	}
	if free.Count() > 0 && unix.SchedSetaffinity(0, &free) == nil {
		_ = unix.SchedSetaffinity(0, &allowed) // it includes the set that was just accepted
	}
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
