package node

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

func TestASystemWithoutControlGroupsHasNoLimit(t *testing.T) {
	if got, err := cgroupLimit(fstest.MapFS{}); got != noMemoryLimit || err != nil {
		t.Errorf("got %d and %v", got, err)
	}
}
