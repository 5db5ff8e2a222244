package replicaset

import "github.com/latelydb/lately/internal/replica"

// A node that shares its core with a busy program still answers most pings promptly, and a node whose reads queue may merely be the
// first of a full cluster. So a node counts as slow for lack of CPU only by the kernel's accounts: other programs take a good part
// of its CPUs, they have no idle time left, and most of its peers have their CPUs to themselves.
const (
	sharedAbove, fullBelow = 0.25, 0.05
	// crowdedSamples in a row give the peers the time to find that they are crowded too.
	crowdedSamples = 3
)

// CPUUse gives the shares of a node's CPUs that other programs have lately used, and that were idle.
type CPUUse struct{ Others, Idle float64 }

type crowding struct {
	// ownsCPUs is false until it has been measured.
	ownsCPUs bool
	samples  int
}

// WantsCPUUse reports whether a prompt NoteCPUUse could change what this node or its peers decide.
func (h *Host) WantsCPUUse() bool { return h.crowding.ownsCPUs || h.peersOwnCPUs() }

func (h *Host) peersOwnCPUs() bool {
	return h.mostPeersSay(func(b *Heartbeat) bool { return b.OwnsCPUs })
}

// NoteCPUUse takes a measurement, and whether reads have lately waited. A node that has handed its shards over has no reads.
func (h *Host) NoteCPUUse(use CPUUse, delaysReads bool) {
	c := &h.crowding
	c.ownsCPUs = use.Others < sharedAbove
	if c.ownsCPUs || use.Idle >= fullBelow || !delaysReads && !h.slow() || !h.peersOwnCPUs() {
		c.samples = 0
	} else if c.samples++; c.samples >= crowdedSamples {
		h.extendSlowPeriod(replica.AnswersLate)
		h.tickAt = h.now.Mono
	}
}
