// Package subprocess starts programs that end with this process.
package subprocess

import (
	"os/exec"
	"runtime"
)

// Start runs cmd, confined to cpus if there are any. The channel gets the result of its Wait.
func Start(cmd *exec.Cmd, cpus []int) (<-chan error, error) { return StartWith(cmd, cpus, nil) }

// StartWith is Start, but first calls prepare, unless it is nil, on the thread that starts cmd. So cmd inherits what prepare
// gives that thread, such as a namespace or a priority.
func StartWith(cmd *exec.Cmd, cpus []int, prepare func() error) (<-chan error, error) {
	EndWithThread(cmd)
	started, ended := make(chan error), make(chan error, 1)
	go func() {
		// A child inherits its CPUs from the thread that forks it, and dies with that thread. So it gets a thread of
		// its own. Only a changed one ends with this goroutine, since the thread may have forked a command before.
		runtime.LockOSThread()
		if len(cpus) == 0 && prepare == nil {
			defer runtime.UnlockOSThread()
		}
		err := ConfineThread(0, cpus)
		if err == nil && prepare != nil {
			err = prepare()
		}
		if err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			ended <- cmd.Wait()
		}
	}()
	return ended, <-started
}
