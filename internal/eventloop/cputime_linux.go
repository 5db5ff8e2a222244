package eventloop

import (
	"errors"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCPUSeconds takes the total from the clock, since the kernel times idleness exactly but only samples programs at its ticks.
func readCPUSeconds() (t cpuSeconds, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t, err
	}
	var allowed unix.CPUSet
	stat, err := proc.Stat()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return t, err
	}
	uptime := now().Mono.Seconds()
	for id, cpu := range stat.CPU {
		if allowed.IsSet(int(id)) {
			t.all, t.idle = t.all+uptime, t.idle+cpu.Idle+cpu.Iowait+cpu.Nice+cpu.Steal
		}
	}
	return t, nil
}
