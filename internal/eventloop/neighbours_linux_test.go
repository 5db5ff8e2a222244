package eventloop

import (
	"testing"

	"github.com/prometheus/procfs"

	"github.com/latelydb/lately/internal/replicaset"
)

func TestNeighboursThatSleepAtEveryTickStillCount(t *testing.T) {
	before, after := cpuSeconds{own: 1}, cpuSeconds{own: 2}
	before.add(procfs.CPUStat{User: 10, Idle: 90}, 100)
	after.add(procfs.CPUStat{User: 10, Idle: 92}, 108)
	if use, want := after.since(before), (replicaset.CPUUse{Others: 5.0 / 8, Idle: 2.0 / 8}); use != want {
		t.Errorf("got %+v, want %+v", use, want)
	}
}
