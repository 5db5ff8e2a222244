//go:build !linux

package subprocess

import (
	"errors"
	"os/exec"
)

// EndWithThread does nothing: only Linux ends a child with its parent.
func EndWithThread(*exec.Cmd) {}

// ConfineThread fails unless cpus is empty.
func ConfineThread(_ int, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("choosing CPUs needs Linux")
	}
	return nil
}
