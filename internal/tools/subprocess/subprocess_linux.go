package subprocess

import (
	"cmp"
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// EndWithThread has the kernel kill cmd when the thread that starts it ends.
func EndWithThread(cmd *exec.Cmd) {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
}

// ConfineThread moves a thread to cpus, if there are any. Thread 0 is the caller's.
func ConfineThread(thread int, cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(thread, &set); err != nil {
		return fmt.Errorf("using CPUs %v: %w", cpus, err)
	}
	return nil
}
