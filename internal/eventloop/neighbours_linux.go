package eventloop

import (
	"errors"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readCPUSeconds() (t cpuSeconds, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return t, err
	}
	var allowed unix.CPUSet
	var own unix.Timespec
	stat, err := proc.Stat()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed), unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own)); err != nil {
		return t, err
	}
	t.own = float64(own.Nano()) / 1e9
	uptime := now().Mono.Seconds()
	for id, cpu := range stat.CPU {
		if allowed.IsSet(int(id)) {
			t.add(cpu, uptime)
		}
	}
	return t, nil
}

// add counts all of a CPU's time as busy that the kernel doesn't account for otherwise. The kernel times idleness exactly, but only
// samples programs at its ticks, when paced nodes are nearly always asleep.
func (t *cpuSeconds) add(cpu procfs.CPUStat, uptime float64) {
	idle := cpu.Idle + cpu.Iowait + cpu.Nice
	t.all, t.idle, t.busy = t.all+uptime, t.idle+idle, t.busy+uptime-idle-cpu.IRQ-cpu.SoftIRQ
}
