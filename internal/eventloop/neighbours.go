package eventloop

import (
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

// A node measures what other programs take of its CPUs once in each cpuUseEvery. While its reads are delayed and its peers could
// take them over, it does so in each cpuUseSoon.
const cpuUseEvery, cpuUseSoon = 2 * time.Second, 150 * time.Millisecond

// cpuSeconds are totals for the CPUs that the process may use. busy leaves out interrupts, and programs of low priority.
type cpuSeconds struct{ all, idle, busy, own float64 }

func (t cpuSeconds) since(before cpuSeconds) replicaset.CPUUse {
	all := t.all - before.all
	return replicaset.CPUUse{Others: (t.busy - before.busy - (t.own - before.own)) / all, Idle: (t.idle - before.idle) / all}
}

// neighbourWatch schedules those measurements. All but due belongs to the node's lock.
type neighbourWatch struct {
	due signal
	// lookedAt is when delayedReads was read from the server.
	measuredAt, lookedAt time.Duration
	delayedReads         uint64
	delaysReads          bool
}

func (n *Node) scheduleCPUUse(h *replicaset.Host) {
	w, at := &n.neighbours, now().Mono
	if at-w.lookedAt < cpuUseSoon {
		return
	}
	delayed := n.server.DelayedReads()
	w.lookedAt, w.delayedReads, w.delaysReads = at, delayed, delayed > w.delayedReads
	// A paced node knows that it shares its CPUs. How much only matters if its peers don't.
	if due := at-w.measuredAt >= cpuUseEvery; due && !n.loops.paced.Load() || (due || w.delaysReads) && h.WantsCPUUse() {
		w.measuredAt = at
		w.due.raise()
	}
}

// watchNeighbours ends if the system doesn't give the counts. The node then neither gives nor takes shards for lack of CPU.
func (n *Node) watchNeighbours() {
	before, err := readCPUSeconds()
	for err == nil {
		select {
		case <-n.ctx.Done():
			return
		case <-n.neighbours.due:
		}
		var after cpuSeconds
		if after, err = readCPUSeconds(); err == nil && after.all > before.all {
			n.step(func(h *replicaset.Host) { h.NoteCPUUse(after.since(before), n.neighbours.delaysReads) })
		}
		before = after
	}
}
