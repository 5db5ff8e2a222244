package flow

import "time"

// Traffic is what a client of a small cluster has sent in a stretch of time. A packet costs both ends less as a datagram, but
// a large one has to be split into several (journal/three-nodes.md). Traffic that suits neither way stays as it is.
type Traffic struct {
	Packets, Operations uint64
	Stretch             time.Duration
}

// SuitsDatagrams reports whether the packets are many and small.
func (t Traffic) SuitsDatagrams() bool { return t.isBusy() && t.Operations <= smallPacketOps*t.Packets }

// SuitsTCP reports whether they are many and large.
func (t Traffic) SuitsTCP() bool { return t.isBusy() && t.Operations > largePacketOps*t.Packets }

func (t Traffic) isBusy() bool {
	return float64(t.Packets) >= busyPacketRate*max(t.Stretch, DecayTime/2).Seconds()
}
