//go:build !linux

package dev

import (
	"errors"
	"syscall"
)

// childAttributes keeps a terminal's Ctrl-C from the nodes.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func confineThread(cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("choosing CPUs needs Linux")
	}
	return nil
}

// awaitStop doesn't wait: only Linux offers a way that leaves the child for its other waiter.
func awaitStop(int) error { return nil }
