package replicaset

import (
	"time"
)

const (
	// routineHandoverGap spaces the handovers of a node that is well.
	routineHandoverGap = fastTick
	// handBackGap takes its place for the shards of a node that was slow, which may turn slow again under their load.
	handBackGap = 50 * time.Millisecond
	// clockGrace is how long the clock may disagree before primaries resign, so that none does when all clocks step together.
	clockGrace = 300 * time.Millisecond
)

// handOver starts the handovers that are due, and reports whether any is under way. A node that is slow or unfit starts them all at
// once, so that they share their frames and fsyncs. A primary whose clock is wrong resigns even without a successor.
func (h *Host) handOver() bool {
	clockWrong := h.clock.doubtedSince != 0 && h.now.Mono-h.clock.doubtedSince > clockGrace
	moving, isUrgent := 0, !h.fit() || h.slow()
	for _, g := range h.groups {
		begun := g.copy.Successor() != 0
		mayBegin := isUrgent || h.now.Mono >= h.nextHandoverAt && !h.keepsInherited(g)
		switch {
		case begun:
			moving++
		case mayBegin && g.copy.HandOver():
			moving++
			h.peer(g.copy.Successor()).fillVacancy(h.now.Mono)
			if h.nextHandoverAt = h.now.Mono + routineHandoverGap; g.work.inherited {
				h.nextHandoverAt = h.now.Mono + handBackGap
			}
			if h.closeAdmission(g); g.copy.AdmitsInHandover() {
				h.servingOn = append(h.servingOn, g)
			}
		case clockWrong:
			g.copy.Resign()
		}
	}
	h.counters.HandingOver = moving
	return moving > 0 || h.now.Mono < h.nextHandoverAt
}
