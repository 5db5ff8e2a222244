package eventloop

import "golang.org/x/sys/unix"

// yieldCore lets any thread that waits for this core run first. It returns at once if none does.
func yieldCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // it can't fail
