package eventloop

import (
	"testing"
	"testing/fstest"
)

func TestTheLeastLimitOfAnyEnclosingGroupCounts(t *testing.T) {
	const (
		version2 = "30 23 0:26 / /sys/fs/cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw,nsdelegate\n"
		version1 = "40 30 0:33 /docker/a1 /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n" +
			"41 30 0:34 /docker/a1 /sys/fs/cgroup/cpu ro - cgroup cgroup rw,cpu,cpuacct\n"
		service = "0::/system.slice/lately.service\n"
		failure = 0
	)
	for name, c := range map[string]struct {
		groups, mounts string
		files          map[string]string
		want           uint64
	}{
		"no limit":    {service, version2, map[string]string{"system.slice/lately.service/memory.max": "max\n"}, noMemoryLimit},
		"a container": {"0::/\n", version2, map[string]string{"memory.max": "4096\n", "memory.high": "max\n"}, 4096},
		"memory.high": {service, version2, map[string]string{
			"system.slice/lately.service/memory.max": "4096\n", "system.slice/lately.service/memory.high": "2048\n",
		}, 2048},
		"the parent's": {service, version2, map[string]string{
			"system.slice/lately.service/memory.max": "4096\n", "system.slice/memory.high": "1024\n", "user.slice/memory.max": "1\n",
		}, 1024},
		"version 1":   {"5:cpu,cpuacct:/docker/a1\n4:memory:/docker/a1\n", version1, map[string]string{"memory/memory.limit_in_bytes": "512\n"}, 512},
		"not mounted": {service, "", nil, noMemoryLimit},
		"garbled":     {"0::/\n", version2, map[string]string{"memory.max": "lots\n"}, failure},
		"unreadable":  {"0::/\n", version2, map[string]string{"memory.max/a-directory": ""}, failure},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}, "proc/self/mountinfo": {Data: []byte(c.mounts)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got, err := cgroupLimit(root); got != c.want || (err != nil) != (c.want == failure) {
			t.Errorf("%s: got %d and %v, want %d", name, got, err, c.want)
		}
	}
}

func TestThrottlingByAnyEnclosingGroupCounts(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }
	for name, root := range map[string]fstest.MapFS{
		"version 2": {
			"proc/self/cgroup":          file("0::/pod/app\n"),
			"proc/self/mountinfo":       file("30 23 0:26 / /cgroup rw - cgroup2 cgroup2 rw\n"),
			"cgroup/pod/app/cpu.stat":   file("usage_usec 9\nnr_periods 100\nnr_throttled 30\nthrottled_usec 5\n"),
			"cgroup/pod/cpu.stat":       file("nr_throttled 2\n"),
			"cgroup/cpu.stat":           file("usage_usec 9\n"),
			"cgroup/pod/other/cpu.stat": file("nr_throttled 1000\n"),
		},
		"version 1": {
			"proc/self/cgroup":    file("6:cpuset:/\n5:cpu,cpuacct:/docker/a1\n"),
			"proc/self/mountinfo": file("41 30 0:34 /docker/a1 /cgroup/cpu ro - cgroup cgroup rw,cpu,cpuacct\n"),
			"cgroup/cpu/cpu.stat": file("nr_periods 100\nnr_throttled 32\nthrottled_time 5\n"),
		},
	} {
		files, err := cgroupFiles(root, cpuStatFiles)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := throttledPeriods(root, files); got != 32 || err != nil {
			t.Errorf("%s: got %d and %v, want 32", name, got, err)
		}
	}
}

func TestASystemWithoutControlGroupsHasNoLimit(t *testing.T) {
	if got, err := cgroupLimit(fstest.MapFS{}); got != noMemoryLimit || err != nil {
		t.Errorf("got %d and %v", got, err)
	}
}
