package probe

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

// Machine is what the whole machine spent in a stretch of time, whichever programs ran.
type Machine struct {
	Processor string `json:"processor"`
	// CoresUsed is the CPU time of all processes and kernel threads, for each second.
	CoresUsed float64 `json:"cores_used"`
	// CoresStolen is the time for which a hypervisor kept the CPUs waiting, for each second.
	CoresStolen float64 `json:"cores_stolen"`
}

// WatchMachine measures the machine from one time to another. It returns nil on a system without /proc.
func WatchMachine(ctx context.Context, from, to time.Time) *Machine {
	SleepUntil(ctx, from)
	usedBefore, stolenBefore := cpuByProcess(), StolenSeconds()
	SleepUntil(ctx, to)
	var used time.Duration
	for pid, cpu := range cpuByProcess() {
		used += max(cpu-usedBefore[pid], 0)
	}
	if used == 0 {
		return nil
	}
	seconds := to.Sub(from).Seconds()
	return &Machine{Processor: ProcessorName(), CoresUsed: used.Seconds() / seconds, CoresStolen: (StolenSeconds() - stolenBefore) / seconds}
}

// ProcessCPU returns the CPU time that a process has used, or 0 if it has ended.
func ProcessCPU(pid int) time.Duration {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // zero if it ended just now
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

func cpuByProcess() map[int]time.Duration {
	processes, _ := procfs.AllProcs() // none without /proc
	used := map[int]time.Duration{}
	for _, process := range processes {
		used[process.PID] = ProcessCPU(process.PID)
	}
	return used
}

// StolenSeconds returns the time for which a hypervisor has kept the CPUs waiting, since the machine started.
func StolenSeconds() float64 {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat() // zero without /proc
	return stat.CPUTotal.Steal
}

func touch(memory []byte) {
	for i := 0; i < len(memory); i += 4096 {
		memory[i] = 1
	}
}
