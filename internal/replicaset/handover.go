package replicaset

import (
	"time"
)

const (
	// routineHandoverGap spaces the handovers of a node that is well.
	routineHandoverGap = fastTick
	// handBackGap takes its place for the shards of a node that was slow, which may turn slow again under their load.
	handBackGap = 50 * time.Millisecond
	// A stopping node starts a handover in each such gap for every so many of its copies. Successors that got all at once would fall behind.
	copiesPerStopHandover = 64
	// clockGrace is how long the clock may disagree before primaries resign, so that none does when all clocks step together.
	clockGrace = 300 * time.Millisecond
)

// handOver starts the handovers that are due, and reports whether any is under way. A node that fails its checks starts them all at
// once. A primary whose clock is wrong resigns even without a successor.
func (h *Host) handOver() bool {
	clockWrong := h.clock.doubtedSince != 0 && h.now.Mono-h.clock.doubtedSince > clockGrace
	moving, quota, isUrgent := 0, h.handoverQuota(), !h.works() || h.slow()
	for _, g := range h.groups {
		mayBegin := quota > 0 && !h.keepsInherited(g)
		if h.leaving {
			mayBegin = quota > 0 || !h.savesAfter(g)
		}
		switch {
		case g.copy.Successor() != 0:
			moving++
		case (isUrgent || mayBegin) && g.copy.HandOver():
			moving, quota = moving+1, quota-1
			h.beginHandover(g)
		case clockWrong:
			g.copy.Resign()
		}
	}
	h.counters.HandingOver = moving
	return moving > 0 || h.now.Mono < h.nextHandoverAt
}

// handoverQuota returns how many handovers a node that works well may start now.
func (h *Host) handoverQuota() int {
	switch {
	case h.now.Mono < h.nextHandoverAt:
		return 0
	case h.leaving:
		return 1 + len(h.groups)/copiesPerStopHandover
	}
	return 1
}

func (h *Host) beginHandover(g *group) {
	h.peer(g.copy.Successor()).fillVacancy(h.now.Mono)
	if h.nextHandoverAt = h.now.Mono + routineHandoverGap; g.work.inherited && !h.leaving {
		h.nextHandoverAt = h.now.Mono + handBackGap
	}
	if h.closeAdmission(g); g.copy.AdmitsInHandover() {
		h.servingOn = append(h.servingOn, g)
	}
}

// keepsRoster reports whether a primary hands over, or waits for its turn to. It must remain a holder for that, even if its node is stopping.
func (h *Host) keepsRoster(g *group) bool {
	return g.copy.Successor() != 0 || h.leaving && h.now.Mono < h.nextHandoverAt+beatInterval
}
