package dev

import "golang.org/x/sys/unix"

// awaitStop returns once all of a child's threads have stopped, or it has exited. The kernel gives SIGSTOP to one
// thread, and the others go on serving until that one gets a CPU.
func awaitStop(pid int) error {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}
