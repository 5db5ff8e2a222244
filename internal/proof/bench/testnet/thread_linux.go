package testnet

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// isolatedEnv tells the program that Isolate has started it.
const isolatedEnv = "LATELY_BENCH_ISOLATED"

// Isolate starts this program over in a new network namespace, and returns nil only there. A running Go program can't move
// all its threads, and the namespace that it was started in must not get the test network's link.
func Isolate() error {
	self, err := os.Executable()
	if err != nil || os.Getenv(isolatedEnv) == fmt.Sprint(os.Getpid()) {
		return err
	}
	return OnOwnThread(func() error {
		if err := unshare(); err != nil {
			return err
		}
		return unix.Exec(self, os.Args, append(os.Environ(), fmt.Sprint(isolatedEnv, "=", os.Getpid())))
	})
}

func unshare() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("making a network namespace, which needs root: %w", err)
	}
	return nil
}

// openNamespace returns a new network namespace, or this process's own.
func openNamespace(isNew bool) (namespace *os.File, _ error) {
	err := OnOwnThread(func() (err error) {
		if isNew {
			err = unshare()
		}
		if err == nil {
			namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	return namespace, err
}

func enter(namespace *os.File) error {
	return os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
}

// RealTime lets the calling thread, and the programs that it starts, interrupt every ordinary program.
func RealTime() error {
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		return fmt.Errorf("taking a real-time priority: %w", err)
	}
	return nil
}

// Background gives the calling thread, and the programs that it starts, only the CPU time that others leave.
func Background() error {
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
}
