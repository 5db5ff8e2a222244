package probe

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/tools/subprocess"
)

// AllowedCPUs returns the CPUs that this process may use.
func AllowedCPUs() (cpus CPUs) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // on failure the set stays empty, which pins nothing
	for cpu := range maxCPU + 1 {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// Pin moves a process to the given CPUs.
func (c CPUs) Pin(pid int) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // the kernel lists only numbers
		if err := subprocess.ConfineThread(id, c); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// ProcessorName adds the family and model, since a virtual machine often hides the rest of the name.
func ProcessorName() string {
	fs, _ := procfs.NewDefaultFS()
	cpus, err := fs.CPUInfo()
	if err != nil || len(cpus) == 0 {
		return runtime.GOARCH
	}
	return fmt.Sprintf("%d × %s (family %s, model %s)", len(cpus), cpus[0].ModelName, cpus[0].CPUFamily, cpus[0].Model)
}

func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }

// FaultIn touches memory, in huge pages if the kernel has them. Later faults take small pages, since a virtual machine
// holds a core for milliseconds to supply a huge one.
func FaultIn(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	touch(memory)
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
}
