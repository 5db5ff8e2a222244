package eventloop

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/pbnjay/memory"
)

const noMemoryLimit = math.MaxUint64

// memoryLimit returns how much memory this process can use without being killed or throttled: the least of the
// machine's memory and the limits of the process's control groups. A limit that exists but can't be read is an
// error, since the machine's size would then be a dangerous guess.
func memoryLimit() (uint64, error) {
	total := memory.TotalMemory()
	if total == 0 {
		return 0, errors.New("the system doesn't say how much memory it has")
	}
	limit, err := cgroupLimit(os.DirFS("/"))
	return min(total, limit), err
}

// cgroupHierarchy is a version of control groups.
type cgroupHierarchy struct {
	fileSystem string
	// controller is how /proc/self/cgroup and the mount's options name the hierarchy. Version 2 has no name.
	controller string
	files      []string
}

var (
	memoryLimitFiles = []cgroupHierarchy{
		// Above memory.high the kernel stalls the process, which is as bad as an outage.
		{"cgroup2", "", []string{"memory.max", "memory.high"}},
		{"cgroup", "memory", []string{"memory.limit_in_bytes"}},
	}
	cpuStatFiles = []cgroupHierarchy{
		{"cgroup2", "", []string{"cpu.stat"}},
		{"cgroup", "cpu", []string{"cpu.stat"}},
	}
)

func cgroupLimit(root fs.FS) (uint64, error) {
	files, err := cgroupFiles(root, memoryLimitFiles)
	if err != nil {
		return 0, err
	}
	least := uint64(noMemoryLimit)
	for _, name := range files {
		limit, err := readCgroupLimit(root, name)
		if err != nil {
			return 0, err
		}
		least = min(least, limit)
	}
	return least, nil
}

// throttledPeriods counts the scheduling periods in which the CPU quota of any of the process's control groups ran out.
// files are those of cpuStatFiles.
func throttledPeriods(root fs.FS, files []string) (uint64, error) {
	var total uint64
	for _, name := range files {
		stat, err := fs.ReadFile(root, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		for line := range strings.Lines(string(stat)) {
			if text, found := strings.CutPrefix(line, "nr_throttled "); found {
				periods, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
				if err != nil {
					return 0, fmt.Errorf("/%s: %w", name, err)
				}
				total += periods
			}
		}
	}
	return total, nil
}

// cgroupFiles gives the paths of the hierarchies' files in each group that binds the process. They need not exist.
func cgroupFiles(root fs.FS, hierarchies []cgroupHierarchy) ([]string, error) {
	groups, err := fs.ReadFile(root, "proc/self/cgroup")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	mounts, err := fs.ReadFile(root, "proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	var files []string
	for _, h := range hierarchies {
		for _, dir := range h.directories(string(groups), string(mounts)) {
			for _, name := range h.files {
				files = append(files, path.Join(".", dir, name))
			}
		}
	}
	return files, nil
}

// directories lists the process's group and those of its ancestors that are mounted, since each one's limit binds it.
func (h cgroupHierarchy) directories(groups, mounts string) []string {
	group, found := h.group(groups)
	if !found {
		return nil
	}
	var dirs []string
	for line := range strings.Lines(mounts) {
		// ID PARENT DEVICE ROOT MOUNT-POINT OPTIONS... - FILE-SYSTEM SOURCE OPTIONS; see proc_pid_mountinfo(5).
		before, after, _ := strings.Cut(line, " - ")
		where, what := strings.Fields(before), strings.Fields(after)
		if len(where) < 5 || len(what) < 2 || what[0] != h.fileSystem {
			continue
		}
		if h.controller != "" && !slices.Contains(strings.Split(what[len(what)-1], ","), h.controller) {
			continue
		}
		mountedGroup, mountPoint := unescapeMountPath(where[3]), unescapeMountPath(where[4])
		below, inside := strings.CutPrefix(group+"/", strings.TrimSuffix(mountedGroup, "/")+"/")
		if !inside {
			continue
		}
		for below = path.Clean("/" + below); below != "/"; below = path.Dir(below) {
			dirs = append(dirs, path.Join(mountPoint, below))
		}
		dirs = append(dirs, mountPoint)
	}
	return dirs
}

// group finds the process's group among lines of the form ID:CONTROLLERS:PATH.
func (h cgroupHierarchy) group(groups string) (string, bool) {
	for line := range strings.Lines(groups) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), h.controller) {
			return fields[2], true
		}
	}
	return "", false
}

// unescapeMountPath undoes the kernel's escaping of paths in mountinfo.
var unescapeMountPath = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

func readCgroupLimit(root fs.FS, name string) (uint64, error) {
	data, err := fs.ReadFile(root, name)
	text := strings.TrimSpace(string(data))
	if errors.Is(err, fs.ErrNotExist) || text == "max" {
		return noMemoryLimit, nil // the root group, and one without the memory controller, have no such file
	} else if err != nil {
		return 0, err
	}
	limit, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("/%s holds %q, which is no number of bytes", name, text)
	}
	return limit, nil
}
